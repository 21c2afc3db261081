#include "store/lookup.hpp"

namespace larkspur::store {
namespace {

using Kind = LedgerVerdict::Kind;

// The relay learns a step's time only after its last piece.
Minute lapsed_through(const DurablePool& pool, const LedgerState& state) {
  return pool.clock_memory().dated && state.height() > 0 ? state.blocks.back().minute()
                                                         : pool.lapsed_through();
}

LedgerVerdict by_the_pool(const TxId& id, const DurablePool& pool, const DurableLedger& ledger) {
  if (const std::uint64_t height = ledger.height_of(id.fingerprint())) return {Kind::kConfirmed, height};
  const auto position = pool.find(id);
  const Fate fate = position ? entry_at(pool, *position).fate : Fate::kOpen;
  if (!is_settled(fate) || ledger.is_dropping(pool.height_at(*position))) return {};
  return {fate == Fate::kConfirmed ? Kind::kConfirmed : Kind::kReplaced, pool.height_at(*position)};
}

LedgerVerdict with_record(LedgerVerdict verdict, const Settlement& noted, const DurableLedger& ledger) {
  using Noted = Settlement::Kind;
  const bool stands =
      noted.height != 0 && !ledger.is_dropping(noted.height) && verdict.kind != Kind::kUnspent;
  if (stands && noted.kind == Noted::kConfirmed && !verdict.is_settled())
    return {Kind::kConfirmed, noted.height};
  if (stands && noted.kind == Noted::kReplaced && verdict.kind != Kind::kConfirmed)
    return {Kind::kReplaced, verdict.is_settled() ? std::min(noted.height, verdict.height) : noted.height};
  if (verdict.kind == Kind::kUnspentOrForgotten && noted == Settlement{}) return {Kind::kUnspent};
  return verdict;
}

// A sale's row is committed with each step.
LedgerVerdict with_sale(LedgerVerdict verdict, const ShopEvents::KnownSale& sale) {
  if (sale.state == Told::kReplaced && verdict.kind != Kind::kConfirmed && sale.height != 0)
    return {Kind::kReplaced, sale.height};
  if (verdict.is_settled()) return verdict;
  if (sale.is_unvouched || sale.state == Told::kUnknown) return {};
  if (sale.state == Told::kConfirmed) return {Kind::kConfirmed, sale.height};
  if (sale.state == Told::kReplaced) return {Kind::kReplaced, sale.height};
  return verdict.kind == Kind::kUnspentOrForgotten ? LedgerVerdict{Kind::kUnspent} : verdict;
}

// For a payment that no block is known to have settled.
void date(TxHistory& history, const std::optional<PaymentRecord>& record, bool has_expired, bool is_unspent) {
  using State = TxHistory::State;
  if (!has_expired) {
    if (record && history.state != State::kSyncing) history.state = State::kSeen;
    if (record && !record->is_witnessed()) history.state = State::kOwn;
    return;
  }
  // A wallet that has had 202 takes anything but `expired` for a success.
  const bool may_have_failed =
      record && record->own && !record->is_confirmed() && record->settlement.confirmed_at == 0;
  history.state = is_unspent || may_have_failed ? State::kExpired : State::kUnknown;
}

}  // namespace

TxHistory look_up(const TxId& id, const std::optional<PaymentRecord>& record, PaymentRecords& records,
                  const ShopEvents& events, const DurablePool& pool, const DurableLedger& ledger) {
  TxHistory history = pool.history(id);
  if (const auto body = !history.raw && record && record->own ? records.body(*record) : std::nullopt) {
    history.raw = body->raw();
    history.conflicts = pool.conflicting_ids(body->raw());
  }
  history.rival_is_syncing = std::ranges::any_of(
      history.conflicts, [&](const TxId& rival) { return pool.find(rival) >= pool.synced(); });
  history.hosted = record && record->own && record->own->hosted;

  const auto sale = record || history.raw ? std::nullopt : events.find_sale(id);
  auto header = history.raw ? history.raw->header() : record ? record->header() : pool.expired_header(id);
  if (!header && sale) header = sale->header;
  LedgerVerdict verdict = header ? ledger.verdict(*header) : LedgerVerdict{};
  if (const LedgerVerdict pooled = verdict.is_settled() ? verdict : by_the_pool(id, pool, ledger);
      pooled.is_settled())
    verdict = pooled;
  if (record) verdict = with_record(verdict, record->settlement, ledger);
  if (sale) verdict = with_sale(verdict, *sale);

  const bool is_confirmed = verdict.kind == Kind::kConfirmed;
  history.fate = !verdict.is_settled() ? Fate::kOpen : is_confirmed ? Fate::kConfirmed : Fate::kReplaced;
  const bool is_exact =
      !ledger.lists_several_blocks(verdict.height) &&
      !(record && record->settlement.is_upper_bound && record->settlement.height == verdict.height);
  history.height = is_confirmed && is_exact ? verdict.height : 0;
  history.is_final = verdict.is_settled() && verdict.height <= ledger.committed().head.final_height;
  if (verdict.is_settled() || !header) return history;
  const bool has_expired =
      header->expiry <= lapsed_through(pool, ledger.committed()) ||
      (verdict.kind != Kind::kUnspent && pool.clock_memory().dated && header->expiry <= pool.gone_through());
  history.is_undecided = has_expired && (record || sale) && verdict.kind != Kind::kUnspent;
  if (sale) history.state = TxHistory::State::kSeen;
  date(history, record, has_expired, verdict.kind == Kind::kUnspent);
  if (record && record->own && history.state != TxHistory::State::kSeen && !record->own->witnessed &&
      !records.own_log().is_synced(record->own->body))
    history.state = TxHistory::State::kSaving;
  return history;
}

}  // namespace larkspur::store
