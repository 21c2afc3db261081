#include "store/safekeeping.hpp"

namespace larkspur::store {

Safekeeping::Safekeeping(DurablePool& pool, Outbox& outbox, const Alarm& alarm, bool has_ledger,
                         std::function<Time()> monotonic)
    : pool_(pool), outbox_(outbox), alarm_(alarm), monotonic_(std::move(monotonic)) {
  outbox_.filter_claims([&](const Outbox::Claim& claim) {
    const auto position = pool_.find(claim.id);
    if (position && !claim.secret) pool_.mark_own(*position);
    return position.has_value();
  });
  // A pool that has been removed starts again from position 0.
  const Position spared = outbox_.spared() <= pool_.end() ? outbox_.spared() : 0;
  const bool lost_claims = outbox_.lost_records() || outbox_.spared() == Outbox::kAllSpared;
  outbox_.set_spared(has_ledger && !lost_claims ? spared : pool_.end());
  pool_.drop_nothing_before(outbox_.spared());
  pool_.set_owner(this);
}

void Safekeeping::save(const Transaction& transaction) {
  saving_.insert(transaction.id());
  outbox_.save(transaction);
}

void Safekeeping::retire(const TxId& id) {
  const Outbox::Saved* saved = outbox_.saved(id);
  if (saved == nullptr) return;
  const auto position = pool_.find(id.fingerprint());
  // No hurry: until the claim is on disk, neither is the retirement.
  if (position && !is_claimed(*position, saved->proxied))
    outbox_.claim(mark(*position, saved->proxied), /*urgent=*/false);
  outbox_.retire(id);
}

tl::expected<Accepted, Refusal> Safekeeping::claim(const TxId& id) {
  const auto position = pool_.find(id.fingerprint());
  if (!position) return Accepted::kDurable;
  // What was kept for a send proxy would not be sent by a node that has none.
  const bool in_outbox = outbox_.proxied() ? outbox_.find(id) != nullptr : is_own(id);
  const bool claimed = is_claimed(*position, outbox_.proxied());
  if ((in_outbox && !saving_.contains(id)) || (claimed && !claiming(id))) return Accepted::kDurable;
  if (alarm_.raised()) return tl::unexpected(Busy::kDiskFailed);
  if (!claiming(id)) {
    if (pool_.short_of_disk() && !pool_.takes_more()) return tl::unexpected(Busy::kPoolFull);
    outbox_.claim(mark(*position, outbox_.proxied()), /*urgent=*/true);
    claiming_[id.fingerprint()] = {id, *position, outbox_.changes_begun()};
  }
  return Accepted::kAfterSync;
}

bool Safekeeping::is_claimed(Position position, bool secret_will_do) const {
  const PoolEntry entry = entry_at(pool_, position);
  return pool_.is_own(position) || (secret_will_do && outbox_.has_claim(entry.id, entry.expiry));
}

Outbox::Claim Safekeeping::mark(Position position, bool secret) {
  if (!secret) pool_.mark_own(position);
  const PoolEntry entry = entry_at(pool_, position);
  return {entry.id, entry.expiry, secret};
}

bool Safekeeping::is_own(const TxId& id) const {
  const Outbox::Saved* saved = outbox_.saved(id);
  return saved != nullptr && !saved->proxied;
}

void Safekeeping::dropping(const RawTx& raw) {
  const TxId& id = raw.id();
  const Outbox::Saved* saved = outbox_.saved(id);
  const bool on_disk = saved != nullptr && !saved->reserve && !saving_.contains(id);
  if (on_disk || !outbox_.has_claim(id.fingerprint(), raw.header().expiry)) return;
  give_back({.transaction = Transaction::checked_earlier(raw), .proxied = true});
}

void Safekeeping::give_back(Outbox::Saved saved) {
  saving_.insert(saved.transaction.id());
  returning_.insert(saved.transaction.id());
  saved.reserve = false;
  outbox_.save(std::move(saved));
}

void Safekeeping::expiring(Minute minute, Minute now) {
  if (const Minute before = std::exchange(minute_, minute); before != 0 && minute > before + 1) {
    doubted_until_ = monotonic_() + tuning::kLongestLifetime;
    doubted_before_ = pool_.end();
  }
  const bool in_doubt = monotonic_() < doubted_until_;
  if (!in_doubt || minute < first_left_out_) first_left_out_ = kNoneLeftOut;
  review_unsent(now, in_doubt);
  if (in_doubt) reserve(minute);
}

void Safekeeping::expired(Minute minute) {
  first_left_out_ = kNoneLeftOut;
  outbox_.forget_claims(minute);
}

void Safekeeping::reserve(Minute minute) {
  const auto leave_out = [&](Minute expiry) { first_left_out_ = std::min(first_left_out_, expiry); };
  std::vector<Position> due;
  Minute latest = 0;
  scan(pool_, pool_.begin(), doubted_before_, [&](Position position, const PoolEntry& entry) {
    if (entry.expiry > minute || !is_claimed(position, /*secret_will_do=*/true)) return true;
    entry.fate == Fate::kConfirmed ? leave_out(entry.expiry) : due.push_back(position);
    latest = std::max(latest, entry.expiry);
    return true;
  });
  if (due.empty()) return;
  std::size_t places = make_places(due.size(), latest);
  std::size_t room = outbox_.space().available / 4;
  for (auto position = due.rbegin(); position != due.rend(); ++position) {
    auto raw = places > 0 ? pool_.body(*position) : std::nullopt;
    if (raw && outbox_.find(raw->id()) != nullptr) continue;
    if (!raw || raw->size() > room) {
      leave_out(entry_at(pool_, *position).expiry);
      places = 0;
      continue;
    }
    room -= raw->size();
    --places;
    outbox_.save({Transaction::checked_earlier(std::move(*raw)), !pool_.is_own(*position), /*reserve=*/true});
    reserved_by_ = outbox_.changes_begun();
  }
}

// A node that never runs for long never ends its doubt, and its reserve would stay full of the first
// payments.
std::size_t Safekeeping::make_places(std::size_t wanted, Minute latest_expiry) {
  std::vector<Outbox::Saved> reserved = outbox_.all();
  std::erase_if(reserved, [](const Outbox::Saved& saved) { return !saved.reserve; });
  std::size_t count = reserved.size();
  for (const Outbox::Saved& saved : reserved) {
    if (count + wanted <= kMostReserved) break;
    if (ExpiryRange::from_peer(saved.transaction.expiry()).latest > latest_expiry) continue;
    outbox_.retire(saved.transaction.id());
    --count;
  }
  return kMostReserved - std::min(count, kMostReserved);
}

void Safekeeping::review_unsent(Minute now, bool in_doubt) {
  for (const Outbox::Saved& saved : outbox_.all()) {
    const Transaction& payment = saved.transaction;
    const bool withheld = saved.proxied && !outbox_.proxied();
    if (payment.expiry() > now) {
      if (saved.reserve) pool_.find(payment.id()) ? retire(payment.id()) : give_back(saved);
    } else if (!in_doubt && (saved.reserve || withheld)) {
      outbox_.retire(payment.id());
    }
  }
}

Safekeeping::News Safekeeping::poll(Position pool_synced) {
  News news{.saved = outbox_.take_saved()};
  for (const TxId& id : news.saved) {
    saving_.erase(id);
    const Outbox::Saved* saved = returning_.erase(id) > 0 ? outbox_.saved(id) : nullptr;
    if (saved != nullptr && saved->proxied == outbox_.proxied()) news.returned.push_back(saved->transaction);
  }
  const std::uint64_t synced = outbox_.changes_synced();
  std::erase_if(claiming_, [&](const auto& each) {
    const bool done = each.second.change <= synced && each.second.position < pool_synced;
    if (done) news.claimed.push_back(each.second.id);
    return done;
  });
  if (!news.saved.empty() || !news.claimed.empty()) pool_.measure_disk_soon();
  return news;
}

}  // namespace larkspur::store
