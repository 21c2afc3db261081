#include "store/migrations/to_records.hpp"

#include "store/migrations/old_own_payments.hpp"
#include "store/migrations/old_verdicts.hpp"
#include "store/records/records.hpp"

namespace larkspur::store {
namespace {

// What waits for the disk is in memory.
constexpr std::size_t kMigratedAtOnce = 8192;

class ToRecords {
 public:
  explicit ToRecords(const Migration& migration)
      : migration_(migration),
        old_own_(migration),
        old_events_(migration),
        verdicts_(migration),
        // No clock is asked, so nothing counts as over. The running time starts again from 0.
        records_(migration.chain, migration.folder, alarm_, {.monotonic = [] { return Time{}; }}) {}

  void run() {
    old_events_.copy_to(shops_, [this](const Event& event) { after_event(event); });
    if (migration_.from == 1) find_senders();
    for (const auto& [id, sale] : old_events_.sales()) verdicts_.want(id);
    for (const auto& [id, payment] : old_own_.outbox()) verdicts_.want_from_outbox(payment.body.header());
    old_own_.visit_retired(
        [this](const OldOwnPayments::Payment& payment) { verdicts_.want(payment.body.id().fingerprint()); });
    verdicts_.read_ledger();
    write_sales();
    write_own();
    old_events_.remove_files();
    old_own_.remove_files();
  }

 private:
  void after_event(const Event& event) {
    using enum EventType;
    had_ledger_ |=
        event.type == kCovered || event.type == kConfirmed || event.type == kReplaced || event.type == kGap;
  }

  void find_senders() {
    visit_old_pool(migration_, [&sales = old_events_.sales()](const RawTx& body, bool) {
      const auto found = sales.find(body.id().fingerprint());
      if (found == sales.end()) return;
      found->second.sender = body.header().sender;
      found->second.conflict_key = body.header().conflict_key;
    });
  }

  PaymentRecord record_of(const Header& header) {
    const auto found = old_events_.sales().find(header.id.fingerprint());
    const OldSale* sale = found != old_events_.sales().end() ? &found->second : nullptr;
    PaymentRecord record = PaymentRecord::of(header);
    record.settlement = verdicts_.of(header, sale);
    return record;
  }

  void write_sales() {
    for (const auto& [id, old] : old_events_.sales()) {
      Sale sale{old.id, old.sender, old.conflict_key, old.expiry, shops_.log().head(old.payee).name};
      const Settlement found = verdicts_.of(sale.header(), &old);
      // The first start judges the others.
      if (found.kind == Settlement::Kind::kConfirmed)
        sale.verdict = {SaleVerdict::Kind::kConfirmed, found.height};
      if (found.kind == Settlement::Kind::kReplaced)
        sale.verdict = {SaleVerdict::Kind::kReplaced, found.height};
      if (found.kind < Settlement::Kind::kReplaced) sale.verdict = {SaleVerdict::Kind::kUnknown};
      sale.tellings = {{.stream = old.payee, .told = static_cast<Told>(old.told), .rival = old.rival}};
      had_ledger_ |= sale.verdict.height != 0;
      shops_.add(std::move(sale));
    }
    const OldEventNotes old = old_events_.notes().value_or(
        OldEventNotes{.skip = verdicts_.height(), .had_ledger = had_ledger_ ? 1U : 0U});
    const auto logged_before = old.logged_before != 0 ? static_cast<Minute>(old.logged_before)
                                                      : old_pool_horizon(migration_.folder) + 1;
    // The start looks at the whole pool. What had expired from it by then is no news.
    ShopNotes& notes = shops_.log().notes();
    notes.skipped_below = std::min(old.skip, verdicts_.height());
    notes.pool.logged_before = logged_before;
    notes.rested_through =
        std::max({notes.rested_through, static_cast<Minute>(old.forgotten_through), logged_before - 1});
    shops_.finish(old.had_ledger != 0);
  }

  void write_own() {
    KeyedLog& log = records_.own_log();
    records_.set_notes({.routes = old_own_.routes(), .spared = old_own_.spared()});
    std::size_t room = migration_.folder.space().available;
    const auto write = [&](const OldOwnPayments::Payment& payment, bool in_outbox) {
      PaymentRecord record = record_of(payment.body.header());
      record.own = {.proxied = payment.proxied, .in_outbox = in_outbox, .witnessed = !in_outbox};
      records_.update(record, Transaction::checked_earlier(payment.body));
      const bool is_tight = log.end().offset > room / 4;
      if (!batch_is_full() && !is_tight) return;
      // They are kept twice, if the disk has the room.
      if (is_tight) log.begin_file();
      records_.set_notes(records_.notes());
      for (const auto& [number, file] : log.files()) {
        if (is_tight && number != log.open_file()) log.remove_copy(number);
      }
      log.flush();
      room = migration_.folder.space().available;
    };
    old_own_.visit_retired(
        [&](const OldOwnPayments::Payment& payment) { write(payment, /*in_outbox=*/false); });
    for (const auto& [id, payment] : old_own_.outbox()) write(payment, /*in_outbox=*/true);
    records_.set_notes(records_.notes());  // the newest file has them
    log.flush();
  }

  bool batch_is_full() { return ++written_ % kMigratedAtOnce == 0; }

  const Migration& migration_;
  OldOwnPayments old_own_;
  OldEvents old_events_;
  OldVerdicts verdicts_;
  Alarm alarm_{[] {}};
  PaymentRecords records_;
  ShopImport shops_{migration_};
  std::size_t written_ = 0;
  bool had_ledger_ = false;  // format 1 has no note of that, but only a block can have caused some events
};

}  // namespace

void migrate_to_records(const Migration& migration) { ToRecords(migration).run(); }

}  // namespace larkspur::store
