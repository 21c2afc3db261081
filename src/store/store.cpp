#include "store/store.hpp"

#include <fmt/format.h>

#include "store/disk/ballast.hpp"
#include "store/disk/data_folder.hpp"
#include "store/events/shop_events.hpp"
#include "store/ledger/durable_ledger.hpp"
#include "store/lookup.hpp"
#include "store/marks/mark_log.hpp"
#include "store/migrations/migrations.hpp"
#include "store/records/outbox.hpp"
#include "store/repairs.hpp"

namespace larkspur {

std::int64_t system_wall_ms() {
  using namespace std::chrono;
  return duration_cast<milliseconds>(system_clock::now().time_since_epoch()).count();
}

Time system_monotonic_time() {
  return Time{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

// News goes one way: from the ledger and the pool to the settlements and the shops' events, and from the
// first three to the outbox.
struct Store::Parts final : store::PoolListener {
  Parts(const Chain& its_chain, std::unique_ptr<store::Folder> opened, const StoreOptions& options)
      : chain(its_chain),
        wall_ms(options.wall_ms),
        wake(options.wake),
        folder(std::move(opened)),
        alarm(options.wake),
        records(chain, *folder, alarm, {options.wake, options.monotonic}),
        events(chain, *folder, alarm, tables, pool, ledger,
               {options.wake, wall_ms, options.kept_event_bytes, options.monotonic, options.needs_ledger}),
        settlements(records, pool, ledger, [this](Fingerprint id) { look_again(id); }),
        pool(chain, *folder, alarm,
             {.wake = options.wake,
              .recent_bytes = options.recent_bytes,
              .fresh_bytes = options.fresh_bytes,
              .segment_bytes = options.segment_bytes,
              .most_set_aside = options.most_set_aside,
              .most_expired = options.most_expired,
              .warm_segments = options.warm_segments},
             wall_ms, this),
        ledger(tables, pool, alarm, options.wake,
               {options.most_strays, options.most_accounts, options.needs_ledger,
                [this] { return events.makes_way(); }, options.account_bytes / store::kBytesForAnAccount}) {
    ledger.restore_pool();
    if (options.pool_is_shown) pool.drop_own_too();
    if (options.makes_blocks) {
      marks.emplace(chain, *folder, alarm,
                    store::MarkLog::Options{
                        .wake = wake, .repaired = options.repaired, .prepare = [this](const auto& read) {
                          fetch_accounts_of(read);
                        }});
    }
    settlements.start();
    events.start();
    outbox.emplace(*folder, records, settlements, pool, alarm, /*has_ledger=*/ledger.height() > 0, wake);
    settlements.work();
    records.own_log().flush();
  }

  void fetch_accounts_of(const std::vector<Mark>& read) const {
    std::vector<Sender> senders(read.size());
    std::ranges::transform(read, senders.begin(), [](const Mark& mark) { return mark.payment.sender(); });
    ledger.accounts().fetch_now(std::move(senders));
  }
  store::Lookup lookup() { return {pool, ledger, records, settlements, events}; }
  void look_again(Fingerprint id) {
    if (outbox) outbox->look_again(id);
  }
  // Tells the ledger once the pool and the outbox have on disk what its blocks have brought.
  void note_heard() {
    if (hearing && pool.synced() >= hearing->pool && records.own_log().is_synced_up_to(hearing->own))
      ledger.heard(std::exchange(hearing, std::nullopt)->block);
    if (!hearing && !ledger.busy() && settlements.idle())
      hearing = {ledger.newest_mark(), pool.end(), records.own_log().end()};
  }

  void recovered(Position position, const Transaction& transaction, store::PoolLog::Age age) override {
    events.recovered(position, transaction, age);
  }
  bool needs_bodies(Position end, bool some_expired) const override {
    return events.needs_bodies(end, some_expired);
  }
  void appended(const Transaction& transaction) override { events.appended(transaction); }
  void changed(Fingerprint id) override {
    if (outbox) settlements.entry_changed(id);
    events.changed(id);
    look_again(id);
  }
  void confirmed_after_drop(const Transaction& transaction) override {
    events.confirmed_outside_pool(transaction.id());
  }
  void confirmed_without_room(const Transaction& transaction) override {
    events.confirmed_outside_pool(transaction.id());
  }

  const Chain& chain;
  std::function<std::int64_t()> wall_ms;
  std::function<void()> wake;
  std::unique_ptr<store::Folder> folder;
  store::Alarm alarm;
  store::LedgerTables tables{*folder};
  std::optional<store::Outbox> outbox;
  store::PaymentRecords records;
  store::ShopEvents events;
  store::Settlements settlements;
  store::DurablePool pool;
  store::DurableLedger ledger;
  std::optional<store::MarkLog> marks;  // its thread reads the ledger
  std::uint64_t reported_marks = 0;
  struct Hearing {
    store::BlockMark block;
    Position pool = 0;
    store::Place own;
  };
  std::optional<Hearing> hearing;
  // Until the relay has reviewed the rest of the step. What is set aside meanwhile may be funded on both
  // branches.
  bool has_rolled_back = false;
  std::pair<Position, Minute> reported_synced{pool.synced(), pool.synced_expiry()};
  std::optional<std::string> reported_loss = records.own_log().loss();
};

tl::expected<std::unique_ptr<Store>, std::string> Store::open(const Chain& chain,
                                                              const StoreOptions& options) {
  std::unique_ptr<store::Folder> folder;
  try {
    folder = store::open_data_folder(options.folder);
  } catch (const store::DiskError& error) {
    return tl::unexpected<std::string>(error.what());
  }
  try {
    if (const auto loss = store::migrate(chain, *folder, std::bind_front(options.repaired, "events-lost")))
      options.repaired("outbox-damaged", *loss);
    store::drop_or_renew_ballast(*folder);
    return store::start_with_repairs(
        chain, std::move(folder), [&] { return store::open_data_folder(options.folder); }, options);
  } catch (const store::DiskError& error) {
    return tl::unexpected(fmt::format("in {}: {}", options.folder.string(), error.what()));
  }
}

Store::Store(const Chain& chain, std::unique_ptr<store::Folder> folder, const StoreOptions& options)
    : parts_(std::make_unique<Parts>(chain, std::move(folder), options)) {}
Store::~Store() = default;

std::optional<std::string> Store::loss() const { return parts_->records.own_log().loss(); }
std::optional<std::string> Store::torn_tail() const { return parts_->records.own_log().torn_tail(); }
const Chain& Store::chain() const { return parts_->chain; }
Pool& Store::pool() { return parts_->pool; }
const Ledger& Store::ledger() const { return parts_->ledger; }
Recovered Store::recovered() {
  return {.outbox = parts_->outbox->payments(/*proxied=*/false),
          .routes = parts_->records.notes().routes,
          .guests = parts_->outbox->payments(/*proxied=*/false, /*for_guests=*/true),
          .maker = parts_->marks ? parts_->marks->take_memory() : MakerMemory{}};
}
std::vector<Transaction> Store::proxied_outbox() const { return parts_->outbox->payments(/*proxied=*/true); }
std::size_t Store::unsent(bool for_guests) const { return parts_->outbox->unsent(for_guests); }
std::vector<Minute> Store::needing_proxy() const { return parts_->outbox->needing_proxy(); }
void Store::set_outbox_proxied(bool proxied) { parts_->outbox->set_proxied(proxied); }

void Store::save(const Transaction& transaction) { parts_->outbox->save(transaction); }
void Store::save_marks(MarksToSave save) { parts_->marks.value().save(std::move(save)); }
void Store::flush_marks() { parts_->marks.value().flush(); }
void Store::save_for_guest(const Transaction& transaction) { parts_->outbox->save_for_guest(transaction); }
void Store::witness(const TxId& id) { parts_->outbox->witness(id); }
void Store::retire(const action::Retire& retire) {
  parts_->outbox->retire(retire.id, retire.witnessed, retire.for_guest);
}
tl::expected<Accepted, Refusal> Store::claim(const TxId& id) { return parts_->outbox->claim(id); }
bool Store::claiming(const TxId& id) const { return parts_->outbox->claiming(id); }
bool Store::has_acknowledged(const RawTx& raw, bool searches_disk, bool to_guest) const {
  return (searches_disk || parts_->records.active(raw.id().fingerprint())) &&
         parts_->outbox->has_acknowledged(raw, to_guest);
}
void Store::prefetch_own(const Header& header) const {
  parts_->records.prefetch(header);
  parts_->pool.prefetch(header.id);
  parts_->pool.prefetch_conflicts(header);
  parts_->ledger.prefetch(header.sender);
}

void Store::remember_routes(RouteMemory routes) { parts_->outbox->remember_routes(std::move(routes)); }

StepTaker& Store::steps() { return parts_->ledger; }
bool Store::ledger_busy() const { return parts_->ledger.busy(); }
ChainHead Store::head() const { return parts_->ledger.whole_head(); }
bool Store::has_accounts_on_disk() const { return !parts_->ledger.accounts().is_resident(); }
void Store::fetch_accounts(std::vector<Sender> keys, bool for_stranger, std::function<void()> done) const {
  parts_->ledger.accounts().fetch(std::move(keys), for_stranger, std::move(done));
}
bool Store::is_saving_clock() const { return parts_->pool.is_saving_clock(); }

void Store::hurry_pool() { parts_->pool.hurry(); }
void Store::set_pool_watched(bool watched) { parts_->pool.set_watched(watched); }

void Store::wake() { parts_->wake(); }

StoreNews Store::poll(bool reviewing) {
  Parts& parts = *parts_;
  const bool sweeping = parts.pool.sweep();
  const std::pair synced(parts.pool.synced(), parts.pool.synced_expiry());
  parts.settlements.work();
  parts.has_rolled_back &= reviewing || parts.ledger.busy();
  if (!parts.has_rolled_back) parts.pool.limit_set_aside();
  parts.note_heard();
  auto [undone, taken] = parts.ledger.poll(!reviewing && !sweeping);
  StoreNews news{.undone = std::move(undone), .taken = std::move(taken)};
  parts.has_rolled_back |= news.undone.has_value();
  parts.events.poll();
  if (news.taken) parts.events.taken(*news.taken);
  if (news.taken) parts.settlements.taken(*news.taken);
  store::Outbox::News kept = parts.outbox->poll();
  news.saved = std::move(kept.saved);
  news.claimed = std::move(kept.claimed);
  news.returned = std::move(kept.returned);
  news.saved_for_guests = std::move(kept.saved_for_guests);
  news.returned_for_guests = std::move(kept.returned_for_guests);
  news.given_up = std::move(kept.given_up);
  news.withheld = kept.withheld;
  news.failure = parts.alarm.take();
  if (parts.marks && parts.marks->synced() > parts.reported_marks)
    news.marks_synced = parts.reported_marks = parts.marks->synced();
  if (parts.marks) news.recalled = parts.marks->poll_recalled();
  if (parts.reported_loss != parts.records.own_log().loss()) news.loss = parts.reported_loss = loss();
  if (std::exchange(parts.reported_synced, synced) != synced) news.pool_synced = synced.first;
  // After a piece, to look at what the relay sets aside for it.
  if (sweeping || news.taken || news.undone) wake();
  return news;
}

store::ShopEvents& Store::events() { return parts_->events; }

void Store::update_events(const std::function<bool(const TxId&)>& covered) { parts_->events.update(covered); }

store::DetachedBodies Store::detach(std::span<const Position> positions) const {
  return parts_->pool.detach(positions);
}

bool Store::has_forgotten_drops() const { return parts_->pool.has_forgotten_drops(); }
std::uint64_t Store::seq_base() const { return parts_->pool.seq_base(); }
Page Store::page(const PageQuery& query) const { return parts_->pool.page(query); }

TxHistory Store::history(const TxId& id, const store::SaleRows* rows) const {
  return parts_->lookup().history(id, rows);
}
std::shared_ptr<const store::SaleRows> Store::read_ahead(const TxId& id) const {
  return parts_->lookup().read_ahead(id);
}

}  // namespace larkspur
