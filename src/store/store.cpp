#include "store/store.hpp"

#include <fmt/format.h>

#include "store/disk/data_folder.hpp"
#include "store/events/shop_events.hpp"
#include "store/ledger/durable_ledger.hpp"
#include "store/ledger/missed_queue.hpp"
#include "store/migrations/migrations.hpp"
#include "store/pool/pool_repair.hpp"
#include "store/safekeeping.hpp"
#include "tx/validity.hpp"

namespace larkspur {
namespace {

// Gives the outbox those of a damaged pool's strays that it knew as this node's own.
void rescue_own(const Chain& chain, store::Folder& folder, std::span<const store::StrayEntry> strays) {
  store::Alarm alarm([] {});
  {
    store::Outbox outbox(chain, folder, alarm, [] {});
    for (const store::StrayEntry& stray : strays) {
      if (!stray.own || outbox.find(stray.raw.id()) != nullptr) continue;
      if (const auto payment = validate(chain, stray.raw, {.earliest = 0, .latest = UINT32_MAX}))
        outbox.save(*payment);
    }
  }
  if (const auto failure = alarm.take()) throw store::DiskError(*failure);
}

}  // namespace

std::int64_t system_wall_ms() {
  using namespace std::chrono;
  return duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count();
}

Time system_monotonic_time() {
  return Time{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

struct Store::Parts {
  Parts(const Chain& its_chain, std::unique_ptr<store::Folder> opened, const StoreOptions& options)
      : chain(its_chain),
        wall_ms(options.wall_ms),
        wake(options.wake),
        folder(std::move(opened)),
        alarm(options.wake),
        events(chain, *folder, alarm, {.wake = options.wake}, options.wall_ms),
        pool(chain, *folder, alarm,
             {.wake = options.wake,
              .recent_bytes = options.recent_bytes,
              .most_set_aside = options.most_set_aside,
              .most_expired = options.most_expired},
             options.wall_ms, &events),
        outbox(chain, *folder, alarm, options.wake),
        ledger(*folder, pool, alarm, options.wake,
               {.most_strays = options.most_strays,
                .spared = [this] { return own_ids(); },
                .crowded_out = std::bind_front(&Parts::keep_recovered, this),
                .lowest_unread = [this] { return missed.lowest_unread(); }}),
        safekeeping(chain, *folder, pool, outbox, alarm,
                    {.has_ledger = ledger.height() > 0,
                     .wake = options.wake,
                     .monotonic = options.monotonic,
                     .settled = [this](const Transaction& own) { return fate_of(own) != Fate::kOpen; }}) {
    events.ledger_recovered(ledger);
    retire_confirmed_and_expired();
  }

  // A crash has kept these in the outbox, which would remember them for longer than the pool knows their
  // fate.
  void retire_confirmed_and_expired() {
    for (const auto& [payment, proxied] : outbox.all()) {
      if (payment.expiry() <= pool.minute() && pool.has_confirmed(payment.id().fingerprint()))
        safekeeping.retire(payment.id());
    }
  }

  void keep_recovered(const MissedPayment& payment) {
    if (events.follows_any()) missed.push(payment);
  }

  std::vector<TxId> own_ids() const {
    std::vector<TxId> ids;
    for (const store::Outbox::Saved& saved : outbox.all()) ids.push_back(saved.transaction.id());
    return ids;
  }

  // Of an own payment that is not in the pool, and is not known to have expired from it.
  Fate fate_of(const Transaction& own) const {
    if (ledger.confirmed(own.id())) return Fate::kConfirmed;
    // Soon after its expiry, its own confirmation may be too old for the ledger's memory.
    // If the pool had it, the confirmation may be forgotten at once. Only a confirmed rival then shows that
    // the nonce went to another payment.
    const Minute earliest_confirmation =
        own.expiry() - std::min(own.expiry(), ExpiryRange::from_wallet(0).latest);
    const Minute known_until =
        pool.forgets_expired() ? own.expiry() : earliest_confirmation + store::DurableLedger::kKeptMinutes;
    const bool would_know = std::max(pool.minute(), pool.expired_through()) < known_until;
    const bool account_tells = would_know && !ledger.spent_unlisted(own.header());
    const auto shows_it = [&](Position rival) {
      const Fate fate = entry_at(pool, rival).fate;
      return account_tells ? is_settled(fate) : fate == Fate::kConfirmed;
    };
    const bool spent = (account_tells && chain.is_spent(own.header(), ledger.account(own.sender()))) ||
                       std::ranges::any_of(pool.conflicts(own.header()), shows_it);
    return spent ? Fate::kReplaced : Fate::kOpen;
  }

  const Chain& chain;
  std::function<std::int64_t()> wall_ms;
  std::function<void()> wake;
  std::unique_ptr<store::Folder> folder;
  store::Alarm alarm;
  store::ShopEvents events;
  store::DurablePool pool;
  store::Outbox outbox;
  store::MissedQueue missed;
  store::DurableLedger ledger;
  store::Safekeeping safekeeping;
  Position reported_synced = pool.synced();
};

tl::expected<std::unique_ptr<Store>, std::string> Store::open(const Chain& chain,
                                                              const StoreOptions& options) {
  std::unique_ptr<store::Folder> folder;
  try {
    folder = store::open_data_folder(options.folder);
  } catch (const store::DiskError& error) {
    return tl::unexpected<std::string>(error.what());
  }
  const auto start = [&] {
    return std::unique_ptr<Store>(new Store(std::make_unique<Parts>(chain, std::move(folder), options)));
  };
  try {
    store::migrate(chain, *folder);
    try {
      return start();
    } catch (const store::DamagedPool& damage) {
      folder = store::open_data_folder(options.folder);
      store::repair_pool(chain, *folder, static_cast<Minute>(options.wall_ms() / 60'000),
                         [&](auto strays) { rescue_own(chain, *folder, strays); });
      options.pool_repaired(damage.what());
      return start();
    }
  } catch (const store::DamagedPool& damage) {
    return tl::unexpected(
        fmt::format("in {}: {}. Removing every pool-* file lets the node start and refill its pool from its "
                    "peers, but the pool's readers must then start again from seq 1",
                    options.folder.string(), damage.what()));
  } catch (const store::DiskError& error) {
    return tl::unexpected(fmt::format("in {}: {}", options.folder.string(), error.what()));
  }
}

Store::Store(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Store::~Store() = default;

std::optional<std::string> Store::loss() const {
  return parts_->outbox.loss() ? parts_->outbox.loss() : parts_->safekeeping.loss();
}
const Chain& Store::chain() const { return parts_->chain; }
Pool& Store::pool() { return parts_->pool; }
const Ledger& Store::ledger() const { return parts_->ledger; }
Recovered Store::recovered() {
  Recovered recovered = parts_->outbox.contents();
  recovered.missed = parts_->ledger.take_missed();
  return recovered;
}
std::vector<Transaction> Store::proxied_outbox() const {
  std::vector<Transaction> payments;
  for (const store::Outbox::Saved& saved : parts_->outbox.all()) {
    if (saved.proxied) payments.push_back(saved.transaction);
  }
  return payments;
}
bool Store::outbox_is_proxied() const { return parts_->outbox.proxied(); }
void Store::set_outbox_proxied(bool proxied) { parts_->outbox.set_proxied(proxied); }

void Store::save(const Transaction& transaction) { parts_->safekeeping.save(transaction); }

void Store::retire(const TxId& id) {
  const auto* payment = parts_->outbox.find(id);
  if (payment == nullptr) return;
  store::DurablePool& pool = parts_->pool;
  const bool expired = payment->expiry() <= std::max(pool.minute(), pool.expired_through());
  if (expired && !pool.find(id.fingerprint())) {
    const Fate fate = parts_->fate_of(*payment);
    if (fate == Fate::kReplaced && !is_settled(pool.history(id).fate))
      parts_->ledger.note_unrecorded(id.fingerprint());
    pool.note_expired(id, fate);
  }
  parts_->safekeeping.retire(id);
}

tl::expected<Accepted, Refusal> Store::claim(const TxId& id) { return parts_->safekeeping.claim(id); }
bool Store::claiming(const TxId& id) const { return parts_->safekeeping.claiming(id); }

void Store::report_gap(const action::ReportGap& gap) {
  if (!parts_->events.follows_any()) return;
  gap.may_be_held_until ? parts_->missed.push({gap.height, gap.id, *gap.may_be_held_until})
                        : parts_->events.missed(gap.height, gap.id);
}

bool Store::keeps_missed() const { return !parts_->missed.empty(); }

std::vector<MissedPayment> Store::take_missed(bool relay_has_room) {
  const Minute now = parts_->pool.minute();
  std::vector<MissedPayment> taken = parts_->missed.take(parts_->ledger, relay_has_room ? ~Minute{0} : now);
  if (!taken.empty()) wake();
  std::erase_if(taken, [&](const MissedPayment& each) {
    if (parts_->pool.find(each.id) || parts_->ledger.came_late(each.id.fingerprint())) return true;
    if (each.expired_by <= now) parts_->events.missed(each.height, each.id);
    return each.expired_by <= now;
  });
  return taken;
}

void Store::remember_routes(RouteMemory routes) { parts_->outbox.remember_routes(std::move(routes)); }

bool Store::ledger_busy() const { return parts_->ledger.busy(); }
store::Placement Store::place_block(const Block& block) const { return parts_->ledger.place(block); }
std::optional<BlockHash> Store::tip() const { return parts_->ledger.tip(); }
void Store::reorganise(std::uint64_t height, Block block) {
  if (parts_->events.follows_any()) parts_->ledger.stop_being_new();
  parts_->ledger.reorganise(height, std::move(block));
}
void Store::save_part(Block part) { parts_->ledger.save_part(std::move(part)); }
void Store::save_block(Block block) {
  if (parts_->events.follows_any()) parts_->ledger.stop_being_new();
  parts_->ledger.save(std::move(block));
}
std::uint64_t Store::ledger_writes_begun() const { return parts_->ledger.writes_begun(); }
std::uint64_t Store::ledger_writes_done() const { return parts_->ledger.writes_done(); }

void Store::hurry_pool() { parts_->pool.hurry(); }
void Store::set_pool_watched(bool watched) { parts_->pool.set_watched(watched); }

void Store::wake() { parts_->wake(); }

StoreNews Store::poll(bool reviewing) {
  const bool sweeping = parts_->pool.sweep();
  const Position synced = parts_->pool.synced();
  store::Safekeeping::News kept = parts_->safekeeping.poll(synced);
  parts_->pool.limit_set_aside();
  StoreNews news{.undone = parts_->ledger.take_undone(!reviewing && !sweeping),
                 .taken = parts_->ledger.take_piece(),
                 .saved = std::move(kept.saved),
                 .claimed = std::move(kept.claimed),
                 .returned = std::move(kept.returned),
                 .failure = parts_->alarm.take()};
  if (std::exchange(parts_->reported_synced, synced) != synced) news.pool_synced = synced;
  if (news.undone) parts_->missed.forget_above(news.undone->height);
  if (news.undone) parts_->events.undone(*news.undone);
  if (news.undone && !news.undone->partial) parts_->safekeeping.rolled_back();
  if (news.taken) parts_->events.taken(*news.taken);
  // After a piece, to look at what the relay sets aside for it.
  if (sweeping || news.taken || news.undone) wake();
  return news;
}

store::ShopEvents& Store::events() { return parts_->events; }

void Store::update_events(const std::function<bool(const TxId&)>& covered) {
  if (!parts_->ledger.busy()) parts_->events.update(parts_->pool, covered);
}

Page Store::page(const PageQuery& query) const { return parts_->pool.page(query); }

TxHistory Store::history(const TxId& id) const {
  using State = TxHistory::State;
  TxHistory history = parts_->pool.history(id);
  if (const auto* own = parts_->outbox.find(id); own && history.state == State::kUnknown) {
    return {.state = State::kOwn,
            .fate = parts_->fate_of(*own),
            .conflicts = parts_->pool.conflicting_ids(own->raw()),
            .raw = own->raw()};
  }
  if (parts_->ledger.confirmed(id)) history.fate = Fate::kConfirmed;
  // A fast clock has been put right. Some of what it expired is still live, and the pool can't tell which.
  if (history.state == State::kExpired && parts_->pool.gone_through() > parts_->pool.minute())
    history.state = State::kUnknown;
  // The pool's files may outlast the block that settled it.
  if (history.state == State::kExpired && !is_settled(history.fate) &&
      parts_->ledger.has_dropped_old_blocks() && parts_->pool.was_old_at_start(id.fingerprint()))
    history.state = State::kUnknown;
  return history;
}

}  // namespace larkspur
