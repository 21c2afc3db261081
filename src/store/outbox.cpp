#include "store/outbox.hpp"

#include <fmt/format.h>

#include "tx/validity.hpp"

namespace larkspur::store {
namespace {

const char* const kOutboxFile = "outbox";
const char* const kDamagedOutboxFile = "outbox.damaged";
// Of any record but a save.
constexpr std::size_t kLargestOutboxNote = 4096;
constexpr std::size_t kOutboxDeadAllowance = std::size_t{1} << 20;
constexpr std::size_t kMostBytesPerLiveByte = 4;
// How long retirements wait for a save to share a write with, and the file's mark for one to share a sync
// with.
constexpr std::chrono::seconds kRetirementDelay{1};

// A record is one of these bytes, and then a transaction, an id, a `RouteMemory`, a flag or a position.
// Only a node from before the archive wrote the kinds that are called old.
enum class OutboxRecordKind : std::uint8_t {
  kSave,
  kRetire,
  kRoutes,
  kProxied,
  kSaveProxied,
  kOldClaim,
  kSpared,
  kOldSave,
  kOldSaveProxied
};

struct Encoder {
  RecordFile& file;

  void operator()(const Outbox::Saved& saved) const {
    const auto kind = saved.proxied ? OutboxRecordKind::kSaveProxied : OutboxRecordKind::kSave;
    file.add(bytes_of(kind), saved.transaction.raw().bytes());
  }
  void operator()(Outbox::Spared before) const {
    file.add(bytes_of(OutboxRecordKind::kSpared), bytes_of(before));
  }
  void operator()(const TxId& retired) const { file.add(bytes_of(OutboxRecordKind::kRetire), retired.bytes); }
  void operator()(Outbox::Proxied proxied) const {
    file.add(bytes_of(OutboxRecordKind::kProxied), bytes_of(proxied));
  }
  void operator()(const RouteMemory& routes) const {
    Bytes body(routes.secret.begin(), routes.secret.end());
    body.push_back(routes.first_is_proven ? 1 : 0);
    body.push_back(static_cast<std::uint8_t>(routes.next_hops.size()));
    for (const auto* hops : {&routes.next_hops, &routes.first_hops}) {
      for (const AddressKey& hop : *hops) std::ranges::copy(bytes_of(hop), std::back_inserter(body));
    }
    file.add(bytes_of(OutboxRecordKind::kRoutes), body);
  }
};

Outbox::Change decode_change(const Chain& chain, ByteView record) {
  if (record.empty()) throw Damage(kOutboxFile, "it has an empty record");
  const OutboxRecordKind kind{record[0]};
  const ByteView body = record.subspan(1);
  const bool proxied = kind == OutboxRecordKind::kSaveProxied || kind == OutboxRecordKind::kOldSaveProxied;
  if (kind == OutboxRecordKind::kSave || kind == OutboxRecordKind::kOldSave || proxied) {
    RawTx raw(chain, Bytes(body.begin(), body.end()));
    if (raw.readable()) return Outbox::Saved{Transaction::checked_earlier(std::move(raw)), proxied};
  }
  if (kind == OutboxRecordKind::kSpared && body.size() == sizeof(Position))
    return load<Outbox::Spared>(body, 0);
  if (kind == OutboxRecordKind::kRetire && body.size() == sizeof(TxId))
    return TxId{load<decltype(TxId::bytes)>(body, 0)};
  if (kind == OutboxRecordKind::kProxied && body.size() == 1) return Outbox::Proxied{body[0] != 0};
  if (kind != OutboxRecordKind::kRoutes || body.size() < sizeof(RandomSeed) + 2)
    throw Damage(kOutboxFile, "it has a record of no known kind");
  RouteMemory routes{.secret = load<RandomSeed>(body, 0), .first_is_proven = body[sizeof(RandomSeed)] != 0};
  for (std::size_t at = sizeof(RandomSeed) + 2; at + sizeof(AddressKey) <= body.size();
       at += sizeof(AddressKey))
    (routes.next_hops.size() < body[sizeof(RandomSeed) + 1] ? routes.next_hops : routes.first_hops)
        .push_back(load<AddressKey>(body, at));
  return routes;
}

bool is_signed_save(const Chain& chain, ByteView record) {
  try {
    const Outbox::Change change = decode_change(chain, record);
    const auto* saved = std::get_if<Outbox::Saved>(&change);
    return saved != nullptr &&
           validate(chain, saved->transaction.raw(), {.earliest = 0, .latest = UINT32_MAX});
  } catch (const Damage&) {
    return false;
  }
}

}  // namespace

Outbox::Outbox(const Chain& chain, Folder& folder, Alarm& alarm, std::function<void()> wake)
    : folder_(folder), alarm_(alarm), wake_(std::move(wake)) {
  try {
    recover(chain);
  } catch (const Damage& damage) {
    throw DiskError(
        std::string(damage.what()) +
        ". Removing it lets the node start, but wallets must then send again whatever had not got out");
  }
  thread_ = std::thread([this] { run(); });
}

void Outbox::recover(const Chain& chain) {
  const auto old = folder_.open(kOutboxFile);
  const Bytes contents = old ? old->read(0, old->size()) : Bytes();
  RecordFile::Survey survey;
  if (old) {
    survey = RecordFile::salvage(
        kOutboxFile, contents, std::max(kLargestOutboxNote, 1 + chain.traits().max_size),
        [&](std::size_t, ByteView record) {
          const bool old_claim =
              !record.empty() && OutboxRecordKind{record[0]} == OutboxRecordKind::kOldClaim;
          had_claims_ |= old_claim;
          if (!old_claim) apply(decode_change(chain, record));
        },
        [&] { proxied_ = Proxied::kNo; },  // that may have been the change; each save has its own flag
        [&](ByteView record) { return is_signed_save(chain, record); });
  }
  if (survey.damaged) {
    const auto copy = folder_.create(kDamagedOutboxFile);
    copy->write(0, contents);
    copy->sync();
    folder_.sync();
  }
  if (old && !survey.damaged && !survey.has_holes) {
    file_ = RecordFile::recover(folder_, kOutboxFile, [](std::size_t, ByteView) {});
  } else {
    file_ = RecordFile::draft(folder_, kOutboxFile);
    for (const Change& change : old ? snapshot() : std::vector<Change>()) std::visit(Encoder{*file_}, change);
    file_->sync();
  }

  const char* const advice = "Wallets must send again any payment that the node no longer knows";
  if (survey.damaged) {
    loss_ = fmt::format(
        "{} is damaged: {} bytes are unreadable, and {} payments were recovered. {}. Suspect the disk, and "
        "then remove {}",
        kOutboxFile, survey.lost_bytes, live_.size(), advice, kDamagedOutboxFile);
  } else if (survey.lost_bytes > 0) {
    loss_ = fmt::format(
        "the end of {} is torn or damaged: {} bytes are unreadable. A crash in the middle of a write does "
        "that, and costs nothing. A bad disk may too. {}",
        kOutboxFile, survey.lost_bytes, advice);
  } else if (folder_.open(kDamagedOutboxFile)) {
    loss_ = fmt::format("{} was found damaged at an earlier start. {}. Suspect the disk, and then remove {}",
                        kOutboxFile, advice, kDamagedOutboxFile);
  }
}

Outbox::~Outbox() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

Recovered Outbox::contents() const {
  const std::lock_guard lock(mutex_);
  Recovered recovered{.routes = routes_};
  for (const auto& [id, saved] : live_) {
    if (!saved.proxied) recovered.outbox.push_back(saved.transaction);
  }
  return recovered;
}

std::vector<Outbox::Saved> Outbox::all() const {
  std::vector<Saved> all;
  for (const auto& [id, saved] : live_) all.push_back(saved);
  return all;
}

void Outbox::save(Saved saved) { enqueue(std::move(saved)); }

// Only the calling thread changes `live_`, so it may read it without the lock.
const Outbox::Saved* Outbox::saved(const TxId& id) const {
  const auto found = live_.find(id);
  return found == live_.end() ? nullptr : &found->second;
}

const Transaction* Outbox::find(const TxId& id) const {
  const Saved* found = saved(id);
  return found == nullptr ? nullptr : &found->transaction;
}

void Outbox::retire(const TxId& id) {
  if (live_.contains(id)) enqueue(id, /*urgent=*/false);
}

void Outbox::set_spared(Position before) {
  if (Spared{before} != spared_) enqueue(Spared{before});
}

void Outbox::remember_routes(RouteMemory routes) { enqueue(std::move(routes)); }

void Outbox::set_proxied(bool proxied) {
  if (Proxied{proxied} != proxied_) enqueue(Proxied{proxied});
}

std::vector<TxId> Outbox::take_saved() {
  const std::lock_guard lock(mutex_);
  return std::exchange(newly_saved_, {});
}

void Outbox::apply(const Change& change) {
  if (const auto* saved = std::get_if<Saved>(&change)) {
    const auto [place, is_new] = live_.insert_or_assign(saved->transaction.id(), *saved);
    place->second.proxied |= proxied();
    if (is_new) saved_bytes_ += saved->transaction.size();
  } else if (const auto* retired = std::get_if<TxId>(&change)) {
    const auto node = live_.extract(*retired);
    if (!node) return;
    saved_bytes_ -= node.mapped().transaction.size();
  } else if (const auto* proxied = std::get_if<Proxied>(&change)) {
    proxied_ = *proxied;
    for (auto& [id, held] : live_) held.proxied |= proxied_ == Proxied::kYes;
  } else if (const auto* before = std::get_if<Spared>(&change)) {
    spared_ = *before;
  } else {
    routes_ = std::get<RouteMemory>(change);
  }
}

void Outbox::enqueue(Change change, bool urgent) {
  if (alarm_.raised()) return;
  std::unique_lock lock(mutex_);
  const bool is_news = pending_.empty() || (urgent && !needs_sync_);
  apply(change);
  pending_.push_back(std::move(change));
  needs_sync_ |= urgent;
  lock.unlock();
  if (is_news) changed_.notify_one();
}

std::vector<Outbox::Change> Outbox::snapshot() const {
  std::vector<Change> changes{routes_, proxied_, spared_};
  for (const auto& [id, saved] : live_) changes.emplace_back(saved);
  return changes;
}

void Outbox::run() {
  try {
    std::unique_lock lock(mutex_);
    while (true) {
      if (!file_->mark_is_synced() &&
          !changed_.wait_for(lock, kRetirementDelay, [&] { return stopping_ || needs_sync_; }) &&
          !alarm_.raised()) {
        lock.unlock();
        file_->sync_mark();
        lock.lock();
      }
      changed_.wait(lock, [&] { return stopping_ || !pending_.empty(); });
      changed_.wait_for(lock, kRetirementDelay, [&] { return stopping_ || needs_sync_; });
      if (pending_.empty() || alarm_.raised()) return;
      const auto next_commit = std::chrono::steady_clock::now() + kCommitInterval;
      commit(lock);
      lock.unlock();
      std::this_thread::sleep_until(next_commit);
      lock.lock();
    }
  } catch (const DiskError& error) {
    alarm_.raise(error.what());
  }
}

void Outbox::commit(std::unique_lock<std::mutex>& lock) {
  const std::vector<Change> changes = std::exchange(pending_, {});
  const std::size_t live = saved_bytes_;
  // With the records' own bytes, the new file is less than twice `live`.
  const auto has_room = [&] { return folder_.space().available > 2 * live + kLargestOutboxNote; };
  const bool rewrite = file_->size() > kOutboxDeadAllowance + kMostBytesPerLiveByte * live && has_room();
  const bool needs_sync = std::exchange(needs_sync_, false) || rewrite;
  const std::vector<Change> everything = rewrite ? snapshot() : std::vector<Change>();
  lock.unlock();

  for (const Change& change : changes) std::visit(Encoder{*file_}, change);
  file_->write();
  if (rewrite && has_room()) {
    RecordFile old = std::exchange(*file_, RecordFile::draft(folder_, kOutboxFile));
    for (const Change& change : everything) std::visit(Encoder{*file_}, change);
    file_->sync_and_replace(std::move(old));
  } else if (needs_sync) {
    file_->sync();
  }

  lock.lock();
  if (!needs_sync) return;
  bool awaited = false;
  for (const Change& change : changes) {
    const auto* saved = std::get_if<Saved>(&change);
    if (saved != nullptr) newly_saved_.push_back(saved->transaction.id());
    awaited |= saved != nullptr;
  }
  if (!awaited) return;
  lock.unlock();
  wake_();
  lock.lock();
}

}  // namespace larkspur::store
