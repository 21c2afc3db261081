#include "lab/sim/host/sim_pool.hpp"

namespace larkspur::lab {

using std::chrono::milliseconds;

void SimPool::format() {
  log_.clear();
  log_.reserve(catalogue_.ordinary());
  places_.assign(catalogue_.ordinary(), 0);
  stamps_.clear();
  spam_places_.clear();
  contests_.clear();
  last_expired_.clear();
  were_open_.clear();
  begin_ = stamped_ = count_ = bytes_ = audited_ = expired_through_ = 0;
  clock_ = {};
}

std::uint32_t SimPool::place_of_spam(TxIndex tx) const {
  const auto found = spam_places_.find(tx);
  return found == spam_places_.end() ? 0 : found->second;
}

void SimPool::set_place(TxIndex tx, std::uint32_t place) {
  (tx < places_.size() ? places_[tx] : spam_places_[tx]) = place;
  const TxIndex contest = catalogue_.contest(tx);
  if (contest == kUnknownTx) return;
  std::erase(contests_[contest], tx);
  if (place != 0) contests_[contest].push_back(tx);
}

void SimPool::add_stamp(Duration at) {
  stamped_ = log_.size();
  const Stamp stamp{static_cast<std::uint32_t>(stamped_),
                    static_cast<std::int32_t>(ceil<milliseconds>(at).count())};
  if (!stamps_.empty() && stamps_.back().milliseconds == stamp.milliseconds) stamps_.pop_back();
  stamps_.push_back(stamp);
}

Position SimPool::synced_by(Duration at) const {
  const auto synced = std::ranges::find_if(stamps_.rbegin(), stamps_.rend(), [&](const Stamp& stamp) {
    return milliseconds(stamp.milliseconds) + kSyncLag <= at;
  });
  return synced == stamps_.rend() ? 0 : synced->end;
}

void SimPool::close(Logged logged) {
  if (!logged.open()) return;
  --count_;
  bytes_ -= catalogue_.bytes(logged.tx);
}

void SimPool::remove(Logged& logged) {
  if (!logged.present) return;
  close(logged);
  logged.present = false;
  set_place(logged.tx, 0);
}

void SimPool::settle(Position position, Fate fate) {
  if (notes_fate_changes_) fate_changes_.push_back(position);
  Logged& logged = log_[position];
  close(logged);
  logged.fate = static_cast<std::uint32_t>(fate);
  if (!logged.open()) return;
  ++count_;
  bytes_ += catalogue_.bytes(logged.tx);
  were_open_.clear();
  audited_ = 0;
}

void SimPool::forget_fates() {
  for (Logged& logged : log_) {
    if (!logged.present || logged.open()) continue;
    logged.fate = static_cast<std::uint32_t>(Fate::kOpen);
    ++count_;
    bytes_ += catalogue_.bytes(logged.tx);
  }
  were_open_.clear();
  audited_ = 0;
}

std::vector<TxIndex> SimPool::open_entries() {
  for (; audited_ < log_.size(); ++audited_) were_open_.push_back(audited_);
  std::erase_if(were_open_, [&](std::uint32_t position) { return !log_[position].open(); });
  std::vector<TxIndex> open;
  open.reserve(were_open_.size());
  for (const std::uint32_t position : were_open_) open.push_back(log_[position].tx);
  return open;
}

std::vector<TxIndex> SimPool::logged(Position from, Position to) const {
  std::vector<TxIndex> entries;
  for (; from < to; ++from) entries.push_back(log_[from].tx);
  return entries;
}

void SimPool::lose_unsynced(Duration at) {
  stamped_ = synced_by(at);
  for (std::size_t position = stamped_; const Stamp& stamp : stamps_) {
    for (; position < stamp.end; ++position) {
      if (log_[position].open())
        unshown_.push_back({{log_[position].tx, disk_, milliseconds(stamp.milliseconds)}, at});
    }
  }
  for (; log_.size() > stamped_; log_.pop_back()) remove(log_.back());
  while (!stamps_.empty() && stamps_.back().end > stamped_) stamps_.pop_back();
  begin_ = std::min<Position>(begin_, log_.size());
  were_open_.clear();
  audited_ = 0;
}

void SimPool::wipe(Duration at) {
  lose_unsynced(at);
  std::vector<Delivery> all;
  deliveries(all);
  on_earlier_disks_ = std::move(all);
  ++disk_;
  format();
}

void SimPool::deliveries(std::vector<Delivery>& out) const {
  out.insert(out.end(), on_earlier_disks_.begin(), on_earlier_disks_.end());
  std::size_t position = 0;
  for (const Stamp& stamp : stamps_) {
    for (; position < stamp.end; ++position)
      out.push_back({log_[position].tx, disk_, milliseconds(stamp.milliseconds)});
  }
}

void SimPool::read(Position from, std::span<PoolEntry> out) const {
  prefetch_bytes(log_.data() + from + out.size(), out.size() * sizeof(Logged));  // a scan goes on there
  for (PoolEntry& entry : out) {
    const Logged logged = log_[from++];
    entry.id = catalogue_.id(logged.tx);
    entry.expiry = catalogue_.expiry(logged.tx);
    entry.present = logged.present;
    entry.backlog = logged.backlog;
    entry.fate = static_cast<Fate>(logged.fate);
  }
}

std::optional<Position> SimPool::find(const TxId& id) const {
  const TxIndex tx = catalogue_.find(id);
  return tx == kUnknownTx || place(tx) == 0 ? std::nullopt : std::optional<Position>(place(tx) - 1);
}

std::optional<PoolMatch> SimPool::find(ShortId id) const {
  TxIndex oldest = kUnknownTx;
  std::size_t count = 0;
  for (TxIndex tx = catalogue_.first(id); tx != kUnknownTx; tx = catalogue_.next(tx)) {
    count += place(tx) != 0 ? 1 : 0;
    if (place(tx) != 0 && (oldest == kUnknownTx || place(tx) < place(oldest))) oldest = tx;
  }
  if (oldest == kUnknownTx) return std::nullopt;
  return PoolMatch{place(oldest) - 1, catalogue_.id(oldest), count};
}

std::vector<Position> SimPool::find_all(ShortId id) const {
  std::vector<Position> positions;
  for (TxIndex tx = catalogue_.first(id); tx != kUnknownTx; tx = catalogue_.next(tx)) {
    if (place(tx) != 0) positions.push_back(place(tx) - 1);
  }
  std::ranges::sort(positions);
  return positions;
}

std::optional<RawTx> SimPool::body(Position position) const {
  const Logged logged = log_[position];
  return logged.present ? std::optional(catalogue_.raw(logged.tx)) : std::nullopt;
}

std::vector<Position> SimPool::conflicts(const Header& header) const {
  std::vector<Position> positions;
  // An offer of evidence names no transaction.
  if (header.id == TxId{}) {
    for (const TxIndex spend : catalogue_.spends_like(header)) {
      if (place(spend) != 0) positions.push_back(place(spend) - 1);
    }
    return positions;
  }
  const TxIndex tx = contests_.empty() ? kUnknownTx : catalogue_.find(header.id);
  const auto contest = tx == kUnknownTx ? contests_.end() : contests_.find(catalogue_.contest(tx));
  if (contest == contests_.end()) return {};
  for (const TxIndex rival : contest->second) {
    if (rival != tx) positions.push_back(place(rival) - 1);
  }
  return positions;
}

void SimPool::append(const Transaction& transaction, bool backlog) {
  const TxIndex tx = catalogue_.find(transaction.id());
  if (tx == kUnknownTx)
    throw std::logic_error("a simulated node accepted a transaction that no wallet signed");
  log_.push_back({tx, true, backlog});
  set_place(tx, static_cast<std::uint32_t>(log_.size()));
  ++count_;
  bytes_ += transaction.size();
}

void SimPool::expire(Minute minute) {
  for (Logged& logged : std::span(log_).subspan(begin_)) {
    if (!logged.present || catalogue_.expiry(logged.tx) > minute) continue;
    expired_through_ = std::max(expired_through_, catalogue_.expiry(logged.tx));
    if (catalogue_.contest(logged.tx) != kUnknownTx) {
      const Header header = catalogue_.raw(logged.tx).header();
      Minute& last = last_expired_[{header.sender, header.conflict_key}];
      last = std::max(last, header.expiry);
    }
    remove(logged);
  }
  while (begin_ < log_.size() && !log_[begin_].present) ++begin_;
}

Minute SimPool::last_expired(const Sender& sender, std::uint64_t conflict_key) const {
  const auto found = last_expired_.find({sender, conflict_key});
  return found == last_expired_.end() ? 0 : found->second;
}

}  // namespace larkspur::lab
