#include "store/outbox.hpp"

namespace larkspur::store {
namespace {

const char* const kOutboxFile = "outbox";
constexpr std::size_t kOutboxDeadAllowance = std::size_t{1} << 20;
constexpr std::size_t kMostBytesPerLiveByte = 4;
// How long retirements wait for a save to share a write with.
constexpr std::chrono::seconds kRetirementDelay{1};
// A fast disk would otherwise sync for every payment of a busy wallet, at twice the CPU of checking it.
constexpr std::chrono::milliseconds kCommitInterval{2};

// A record is one of these bytes, and then a transaction, an id, a `RouteMemory`, or a flag.
enum class OutboxRecordKind : std::uint8_t { kSave, kRetire, kRoutes, kProxied };

struct Encoder {
  RecordFile& file;

  void operator()(const Transaction& saved) const {
    file.add(bytes_of(OutboxRecordKind::kSave), saved.raw().bytes());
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
  if (kind == OutboxRecordKind::kSave) {
    RawTx raw(chain, Bytes(body.begin(), body.end()));
    if (raw.readable()) return Transaction::checked_earlier(std::move(raw));
  }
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

}  // namespace

Outbox::Outbox(const Chain& chain, Folder& folder, Alarm& alarm, std::function<void()> wake)
    : folder_(folder), alarm_(alarm), wake_(std::move(wake)) {
  try {
    file_ = RecordFile::recover(folder, kOutboxFile,
                                [&](std::size_t, ByteView record) { apply(decode_change(chain, record)); });
  } catch (const Damage& damage) {
    throw DiskError(
        std::string(damage.what()) +
        ". Removing it lets the node start, but wallets must then send again whatever had not got out");
  }
  if (!file_) {
    file_ = RecordFile::draft(folder, kOutboxFile);
    file_->sync();
  }
  thread_ = std::thread([this] { run(); });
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
  for (const auto& [id, payment] : live_) recovered.outbox.push_back(payment);
  return recovered;
}

void Outbox::save(const Transaction& transaction) { enqueue(transaction); }

// Only the calling thread changes `live_`, so it may read it without the lock.
const Transaction* Outbox::find(const TxId& id) const {
  const auto found = live_.find(id);
  return found == live_.end() ? nullptr : &found->second;
}

void Outbox::retire(const TxId& id) {
  if (live_.contains(id)) enqueue(id);
}

void Outbox::remember_routes(RouteMemory routes) { enqueue(std::move(routes)); }

void Outbox::set_proxied(bool proxied) {
  if (Proxied{proxied} != proxied_) enqueue(Proxied{proxied});
}

std::vector<TxId> Outbox::take_saved() {
  const std::lock_guard lock(mutex_);
  return std::exchange(saved_, {});
}

void Outbox::apply(const Change& change) {
  if (const auto* saved = std::get_if<Transaction>(&change)) {
    if (live_.insert_or_assign(saved->id(), *saved).second) live_bytes_ += saved->size();
  } else if (const auto* retired = std::get_if<TxId>(&change)) {
    const auto node = live_.extract(*retired);
    if (!node) return;
    live_bytes_ -= node.mapped().size();
  } else if (const auto* proxied = std::get_if<Proxied>(&change)) {
    proxied_ = *proxied;
  } else {
    routes_ = std::get<RouteMemory>(change);
  }
}

void Outbox::enqueue(Change change) {
  if (alarm_.raised()) return;
  std::unique_lock lock(mutex_);
  const bool urgent = !std::holds_alternative<TxId>(change);
  const bool is_news = pending_.empty() || (urgent && !needs_sync_);
  apply(change);
  pending_.push_back(std::move(change));
  needs_sync_ |= urgent;
  lock.unlock();
  if (is_news) changed_.notify_one();
}

std::vector<Outbox::Change> Outbox::snapshot() const {
  std::vector<Change> changes{routes_, proxied_};
  for (const auto& [id, payment] : live_) changes.emplace_back(payment);
  return changes;
}

void Outbox::run() {
  try {
    std::unique_lock lock(mutex_);
    while (true) {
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
  const bool rewrite = file_->size() > kOutboxDeadAllowance + kMostBytesPerLiveByte * live_bytes_;
  const bool needs_sync = std::exchange(needs_sync_, false) || rewrite;
  const std::vector<Change> everything = rewrite ? snapshot() : std::vector<Change>();
  lock.unlock();

  if (rewrite) file_ = RecordFile::draft(folder_, kOutboxFile);
  for (const Change& change : rewrite ? everything : changes) std::visit(Encoder{*file_}, change);
  file_->write();
  if (needs_sync) file_->sync();

  lock.lock();
  for (const Change& change : changes) {
    if (const auto* saved = std::get_if<Transaction>(&change)) saved_.push_back(saved->id());
  }
  if (saved_.empty()) return;
  lock.unlock();
  wake_();
  lock.lock();
}

}  // namespace larkspur::store
