#include "store/lookup.hpp"

namespace larkspur::store {
namespace {

using Kind = LedgerVerdict::Kind;
using State = TxHistory::State;

// So long after its expiry, a snapshot may still have a payment's block.
constexpr Minute kMinutesListedAgain = 60;

// The relay learns a step's time only after its last piece.
Minute lapsed_through(const DurablePool& pool, const LedgerState& state) {
  return pool.clock_memory().dated && state.height() > 0 ? state.blocks.back().minute()
                                                         : pool.lapsed_through();
}

// A sale's row is committed with each step.
LedgerVerdict with_sale(LedgerVerdict verdict, const ShopEvents::KnownSale& sale) {
  if (sale.state == Told::kReplaced && verdict.kind != Kind::kConfirmed &&
      (sale.height != 0 || !verdict.is_settled()))
    return {Kind::kReplaced, sale.height};
  if (verdict.is_settled()) return verdict;
  if (sale.is_unvouched || sale.state == Told::kUnknown) return {};
  if (sale.state == Told::kConfirmed) return {Kind::kConfirmed, sale.height};
  return verdict.kind == Kind::kUnspentOrForgotten ? LedgerVerdict{Kind::kUnspent} : verdict;
}

void settle(TxHistory& history, LedgerVerdict verdict, const Settlement& note, const DurableLedger& ledger) {
  const bool is_exact =
      !ledger.lists_several_blocks(verdict.height) && !(note.is_upper_bound && note.height == verdict.height);
  history.fate = verdict.kind == Kind::kConfirmed ? Fate::kConfirmed : Fate::kReplaced;
  history.height = verdict.kind == Kind::kConfirmed && is_exact ? verdict.height : 0;
  history.is_final = verdict.height <= ledger.committed().head.final_height;
}

}  // namespace

std::shared_ptr<const SaleRows> Lookup::read_ahead(const TxId& id) const {
  const auto state = ledger.settled_state();
  if (!state || !events.follows_any() || pool.find(id.fingerprint()) ||
      records.active(id.fingerprint()) != nullptr)
    return nullptr;
  const auto rows = std::make_shared<SaleRows>(state);
  events.read_sale(id, [rows, state, &chain = pool.chain(), trusts = ledger.trusts_accounts()](auto sale) {
    if (sale)
      rows->verdict = verdict_of(*state, chain, sale->header, state->account(sale->header.sender), trusts);
    rows->sale = std::move(sale);
    rows->is_read = true;
  });
  return rows;
}

TxHistory Lookup::history(const TxId& id, const SaleRows* rows) const {
  if (rows != nullptr && (!rows->is_read || ledger.busy() || rows->ledger.lock() != ledger.settled_state()))
    rows = nullptr;
  TxHistory history = pool.history(id);
  auto record = records.find(id.fingerprint());
  if (record && record->id != id) record.reset();
  if (const auto body = record && !history.raw ? records.body(*record) : std::nullopt) {
    history.raw = body->raw();
    history.conflicts = pool.conflicting_ids(body->raw());
  }
  history.rival_is_syncing = std::ranges::any_of(
      history.conflicts, [&](const TxId& rival) { return pool.find(rival) >= pool.synced(); });
  history.hosted = record && record->own.hosted;

  const auto sale = record || history.raw ? std::nullopt
                    : rows != nullptr     ? rows->sale
                                          : events.find_sale(id);
  auto header = history.raw ? history.raw->header() : record ? record->header() : pool.expired_header(id);
  if (!header && sale) header = sale->header;
  const bool is_read = rows != nullptr && sale && sale->header.sender == header->sender;
  LedgerVerdict verdict = record   ? settlements.verdict(*record)
                          : header ? ledger.verdict(*header, is_read ? rows->verdict : std::nullopt)
                                   : ledger.verdict(id);
  if (sale) verdict = with_sale(verdict, *sale);
  // Only its account shows that, so nothing says whether it is final. A stranger's expired one may be
  // forgotten.
  if (verdict.kind == Kind::kReplaced && !record && !sale && !history.raw && header &&
      ledger.committed().head.forgotten_through != 0 && !ledger.spend_of(*header))
    verdict = {};
  history.fate = Fate::kOpen;
  history.height = 0;
  if (verdict.is_settled()) settle(history, verdict, record ? record->settlement : Settlement{}, ledger);
  if (verdict.is_settled() || !header) return history;

  const bool is_unspent = verdict.kind == Kind::kUnspent;
  const bool is_tracked = record || sale;
  if (header->expiry <= lapsed_through(pool, ledger.committed()) ||
      (!is_unspent && pool.clock_memory().dated && header->expiry <= pool.gone_through())) {
    // A wallet that has had 202 takes anything but `expired` for a success. That is right if it was
    // confirmed, too long ago for a snapshot to tell.
    const bool stays_paid =
        record && record->is_confirmed() && record->expiry + kMinutesListedAgain < pool.minute();
    history.state = is_unspent || (record && !stays_paid) ? State::kExpired : State::kUnknown;
    history.is_undecided = is_tracked && !is_unspent;
  } else if (record && (!record->own.witnessed || record->set_aside)) {
    history.state = State::kOwn;
  } else if (is_tracked && history.state != State::kSyncing) {
    history.state = State::kSeen;
  }
  if (record && !record->own.witnessed && !records.own_log().is_synced(record->own.body))
    history.state = State::kSaving;
  return history;
}

}  // namespace larkspur::store
