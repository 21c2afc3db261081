#include "store/events/sales.hpp"

namespace larkspur::store {
namespace {

using SaleKind = SaleVerdict::Kind;

// As after a reset, or an import.
bool rests_on_no_block(const SaleVerdict& verdict) {
  return verdict.kind == SaleKind::kConfirmed && verdict.height == 0;
}

// Takes one step from what the shop knows towards the truth, unless they agree. At most three are needed.
std::optional<EventType> next_event(Telling& sale, Told truth, std::span<const TxId> rivals) {
  const auto tell = [&](EventType type, Told told) {
    sale.told = told;
    return type;
  };
  if (sale.told != truth && !sale.is_open() && (sale.told < Told::kExpired || truth <= Told::kCovered))
    return tell(EventType::kUnsettled, Told::kOpen);
  if (sale.told == Told::kCovered && truth == Told::kOpen) return tell(EventType::kUncovered, truth);
  std::uint64_t named = 0;
  for (const TxId& rival : rivals) named += rival.fingerprint().low;
  if (sale.is_open() && !rivals.empty() && std::exchange(sale.rival, named) != named)
    return EventType::kConflict;
  if (sale.told == truth) return std::nullopt;
  if (truth == Told::kCovered) return tell(EventType::kCovered, truth);
  if (truth == Told::kConfirmed) return tell(EventType::kConfirmed, truth);
  if (truth == Told::kUnknown) return tell(EventType::kUnknown, truth);
  return tell(truth == Told::kReplaced ? EventType::kReplaced : EventType::kExpired, truth);
}

}  // namespace

Told state_of(const Sale& sale, Minute lapsed_through, bool lacks_ledger) {
  if (sale.is_confirmed()) return Told::kConfirmed;
  if (sale.verdict.kind == SaleKind::kReplaced) return Told::kReplaced;
  if (sale.expiry > lapsed_through) return Told::kOpen;
  return sale.verdict.kind == SaleKind::kUnspent && !lacks_ledger ? Told::kExpired : Told::kUnknown;
}

std::optional<Recipient> Sales::payee_of(const RawTx& raw) const {
  const auto key = chain_.recipient(raw);
  return key && keys_.contains(*key) ? key : std::nullopt;
}

Sales::Held* Sales::note(const RawTx& raw, bool may_be_closed) {
  const Header& header = raw.header();
  const auto payee = payee_of(raw);
  Held* sale = table_.find(header.id.fingerprint(), /*reads=*/payee && may_be_closed);
  if (!payee) return sale;
  keys_.visit_streams(*payee, [&](StreamNumber stream) {
    if (log_.head(stream).has_ended()) return;
    if (sale == nullptr)
      sale = &table_.add({header.id, header.sender, header.conflict_key, header.expiry, *payee});
    if (std::ranges::count(sale->tellings, stream, &Telling::stream) == 0)
      tell(*sale, sale->tellings.emplace_back(Telling{stream}), {.type = EventType::kSeen, .payment = raw});
  });
  if (sale != nullptr && std::exchange(sale->lacks_sender, false))
    std::tie(sale->sender, sale->conflict_key) = std::tie(header.sender, header.conflict_key);
  return sale;
}

void Sales::meet(const PoolWord& word, const SaleJudge& judge) {
  if (!word.raw) return;
  const Header& header = word.raw->header();
  const bool was_held = table_.find(word.id.fingerprint(), /*reads=*/false) != nullptr;
  const PolicyData account = word.account ? *word.account : judge.account(header.sender);
  Held* sale =
      note(*word.raw, /*may_be_closed=*/judge.may_be_spent(header, account) ||
                          word.fate != SaleKind::kUnspent || header.expiry <= log_.notes().rested_through);
  if (sale == nullptr || was_held) return;
  // It has heard of no block so far, or of none since it came to rest.
  if (sale->verdict.kind == SaleKind::kUnspent) sale->verdict.kind = SaleKind::kUnknown;
  settle(*sale, judge.of(*sale, account));
}

bool Sales::hear(const PoolWord& word, const SaleJudge& judge) {
  Held* sale = table_.find(word.id.fingerprint(), /*reads=*/false);
  if (sale == nullptr) return false;
  if (word.fate > sale->verdict.kind && word.height != 0 &&
      (word.fate == SaleKind::kConfirmed || sale->expiry > judge.ledger().skipped_through()))
    settle(*sale, judge.at(word.fate, word.height));
  sale->is_tracked = true;
  table_.report(*sale);
  tell(*sale, &word);
  return true;
}

void Sales::bring(std::uint64_t height, std::span<const RawTx> transactions, std::span<const RawTx> failed,
                  const SaleJudge& judge) {
  std::vector<Held*> sales;
  for (const auto& [bodies, kind] :
       {std::pair(transactions, SaleKind::kConfirmed), std::pair(failed, SaleKind::kReplaced)}) {
    for (const RawTx& raw : bodies) {
      Held* sale = note(raw, /*may_be_closed=*/true);
      if (sale == nullptr) continue;
      if (kind > sale->verdict.kind || judge.is_dropped(sale->verdict) || rests_on_no_block(sale->verdict))
        settle(*sale, judge.at(kind, height));
      sales.push_back(sale);
    }
  }
  for (Held* sale : sales) tell(*sale);
}

void Sales::review(Fingerprint id, const SaleJudge& judge) {
  Held* sale = table_.find(id, /*reads=*/true);
  if (sale == nullptr) return;
  if (!sale->is_confirmed() || judge.is_dropped(sale->verdict))
    settle(*sale, judge.of(*sale, judge.account(sale->sender)));
  tell(*sale);
}

void Sales::follow_time() {
  for (const Fingerprint id : table_.select([&](const Sale& sale) {
         const Told truth = state_of(sale, log_.notes().lapsed_through, lacks_ledger_);
         return std::ranges::any_of(sale.tellings, [&](const Telling& each) {
           return each.is_open() ? truth != Told::kOpen : truth != each.told;
         });
       }))
    tell(*table_.find(id, /*reads=*/false));
}

void Sales::settle(Held& sale, const SaleVerdict& verdict) {
  const SaleVerdict before = std::exchange(sale.verdict, verdict);
  if (before == verdict) return;
  table_.change(sale);
  const bool has_other_height =
      before.height != verdict.height && !rests_on_no_block(before) && !rests_on_no_block(verdict);
  const bool has_moved = has_other_height || (before.hash != BlockHash{} && before.hash != verdict.hash);
  for (Telling& telling : sale.tellings) telling.has_moved |= has_moved && telling.told == Told::kConfirmed;
}

void Sales::tell(Held& sale, Telling& telling, Event event) {
  event.stream = telling.stream;
  event.id = sale.id;
  event.payee = sale.payee;
  event.previous = telling.last;
  telling.last = add_(std::move(event));
  telling.reached = log_.notes().reached;
  table_.change(sale);
}

void Sales::tell(Held& sale, const PoolWord* word) {
  const Told state = state_of(sale, log_.notes().lapsed_through, lacks_ledger_);
  const std::span<const TxId> rivals = word != nullptr ? word->rivals : std::span<const TxId>();
  for (Telling& telling : sale.tellings) {
    const bool is_watch = log_.head(telling.stream).kind == StreamHead::Kind::kWatch;
    // A reader from a height would miss a replacement that has moved above that.
    const bool is_overtaken =
        is_watch && telling.told == Told::kReplaced && sale.verdict.height > telling.reached;
    if (std::exchange(telling.has_moved, false) || is_overtaken) {
      telling.told = Told::kOpen;
      tell(sale, telling, {.type = EventType::kUnsettled});
    }
    const bool covered = word != nullptr ? word->covered : telling.told == Told::kCovered;
    const Told truth = state == Told::kOpen && covered ? Told::kCovered : state;
    while (const auto type = next_event(telling, truth, rivals)) {
      Event event{.type = *type};
      if (type == EventType::kConflict) event.others.assign(rivals.begin(), rivals.end());
      if (type == EventType::kConfirmed) event.height = sale.verdict.height;
      if (type == EventType::kConfirmed && sale.verdict.hash != BlockHash{}) event.hash = sale.verdict.hash;
      tell(sale, telling, std::move(event));
    }
    telling.safe &= truth == Told::kCovered;
    if (word == nullptr || !telling.is_open()) continue;
    if (word->pledged && !std::exchange(telling.pledged, true))
      tell(sale, telling, {.type = EventType::kPledged});
    // Shops that read a key's own stream take any event after `covered` for the end of that.
    if (is_watch && word->safe && covered && !std::exchange(telling.safe, true))
      tell(sale, telling, {.type = EventType::kSafe});
  }
}

}  // namespace larkspur::store
