#include "store/records/settlements.hpp"

namespace larkspur::store {
namespace {

using NoteKind = Settlement::Kind;
using VerdictKind = LedgerVerdict::Kind;

// No ledger has it.
constexpr BlockMark kNoBranch{UINT64_MAX, 0};

}  // namespace

void Settlements::start() {
  const auto [height, mark] = records_.own_branch();
  noted_branch_ = {height, mark};
  branch_ = height != 0 && !records_.own_log().loss() ? noted_branch_ : kNoBranch;
  follow_branch();
  if (queue_.empty()) review_all();
}

bool Settlements::stands(const Settlement& note) const {
  const LedgerState& state = ledger_.committed();
  if (note.height == 0) return false;
  if (note.mark != 0) return state.may_have_had({note.height, note.mark});
  return note.height <= (state.head.needs_snapshot ? state.height() : state.head.inherited_through) &&
         note.height <= records_.notes().fork;
}

LedgerVerdict Settlements::verdict(const PaymentRecord& record) const {
  const LedgerVerdict found = ledger_.verdict(record.header());
  const Settlement& note = record.settlement;
  if (found.kind == VerdictKind::kUnspent && ledger_.trusts_accounts()) return found;
  if (stands(note)) {
    const LedgerVerdict noted{record.is_confirmed() ? VerdictKind::kConfirmed : VerdictKind::kReplaced,
                              note.height};
    return found.is_settled() && (found.kind != noted.kind || found.height < noted.height) ? found : noted;
  }
  const bool has_heard_all =
      note.kind == NoteKind::kNone && records_.active(record.id.fingerprint()) != nullptr;
  return found.kind == VerdictKind::kUnspentOrForgotten && has_heard_all
             ? LedgerVerdict{VerdictKind::kUnspent}
             : found;
}

bool Settlements::is_spent(const PaymentRecord& record) const {
  return verdict(record).is_settled() ||
         pool_.chain().is_spent(record.header(), ledger_.account(record.sender));
}

bool Settlements::may_be_on_disk(const Header& header) const {
  return !walks_.empty() || ledger_.is_dropping(ledger_.whole_head().height) ||
         ledger_.verdict(header).kind != VerdictKind::kUnspent;
}

Settlement Settlements::note_of(NoteKind kind, std::uint64_t height) const {
  const LedgerState& state = ledger_.committed();
  const bool is_imported = state.head.needs_snapshot || height <= state.head.inherited_through;
  return {height, kind, is_imported ? 0 : ledger_.mark_at(height), ledger_.lists_several_blocks(height)};
}

Settlement Settlements::next_note(const PaymentRecord& record) const {
  const Settlement& note = record.settlement;
  const LedgerVerdict found = verdict(record);
  if (found.is_settled()) {
    const NoteKind kind = found.kind == VerdictKind::kConfirmed ? NoteKind::kConfirmed : NoteKind::kReplaced;
    return kind == note.kind && found.height == note.height && stands(note) ? note
                                                                            : note_of(kind, found.height);
  }
  if (found.kind == VerdictKind::kUnspent) return {};
  // No clock can make it live again, so it need not come back to memory.
  if (record.is_confirmed() && record.expiry <= pool_.gone_through()) return {.kind = NoteKind::kConfirmed};
  return {.kind = std::min(note.kind, NoteKind::kUnjudged)};
}

Minute Settlements::verdicts_over_through() const {
  const KeptBlock* then = ledger_.committed().older_than(std::chrono::hours(1));
  const auto is_younger = [&](const auto& file) {
    return file.second.height > (then != nullptr ? then->final_height : 0);
  };
  if (ledger_.height() == 0 || std::ranges::none_of(records_.own_log().files(), is_younger))
    return ~Minute{0};
  return then != nullptr ? then->final_minute : 0;
}

// Without a ledger there is nothing to judge by, and the snapshot will confirm most records again.
void Settlements::follow_branch() {
  const LedgerState& state = ledger_.committed();
  if (state.height() == 0 && ledger_.is_lacking()) return void(branch_ = kNoBranch);
  const BlockMark newest{state.height(), ledger_.mark_at(state.height())};
  if (state.may_have_had(std::exchange(branch_, newest))) return;
  walks_.emplace_back(records_.own_log(), [fork = ledger_.kept_height()](const KeyedLog::Summary& file) {
    return file.height > fork;
  });
  if (walks_.back().done()) walks_.pop_back();
  review_all();
}

void Settlements::note_branch() {
  const BlockMark branch = walks_.empty() ? branch_ : kNoBranch;
  if (std::exchange(noted_branch_, branch) != branch) records_.set_own_branch({branch.height, branch.mark});
}

void Settlements::settle(PaymentRecord record, const Settlement& note) {
  if (std::exchange(record.settlement, note) == note) return;
  note_branch();
  records_.update(record);
}

void Settlements::review(Fingerprint id) {
  const PaymentRecord* record = records_.active(id);
  if (record == nullptr || branch_ == kNoBranch) return;
  const Settlement note = next_note(*record);
  // One that is out may have waited for its nonce to be unspent again.
  const bool is_news = note != record->settlement || !record->own.in_outbox;
  settle(*record, note);
  if (is_news) changed_(id);
}

void Settlements::review_all() {
  std::ranges::copy(records_.select([](const PaymentRecord&) { return true; }), std::back_inserter(queue_));
}

PaymentRecord Settlements::new_record(const Header& header) {
  follow_branch();
  PaymentRecord record = PaymentRecord::of(header, {.kind = NoteKind::kUnjudged});
  record.settlement = next_note(record);
  if (record.settlement.height != 0) note_branch();
  return record;
}

void Settlements::entry_changed(Fingerprint id) {
  if (const PaymentRecord* record = records_.active(id); record != nullptr && !record->is_confirmed())
    queue_.push_back(id);
}

void Settlements::taken(const Block& piece) {
  follow_branch();
  records_.prefetch(piece);
  for (const TxId& id : piece.confirmed) {
    if (const PaymentRecord* record = records_.active(id.fingerprint()))
      settle(*record, note_of(NoteKind::kConfirmed, piece.height));
  }
  const auto review_soon = [&](const PaymentRecord& record) { queue_.push_back(record.id.fingerprint()); };
  for (const auto* bodies : {&piece.transactions, &piece.failed}) {
    for (const RawTx& raw : *bodies) records_.visit_unsettled(raw.header(), review_soon);
  }
  for (const AccountUpdate& update : piece.accounts) {
    records_.visit_unsettled(update.key, [&](const PaymentRecord& record) {
      if (pool_.chain().is_spent(record.header(), update.account)) review_soon(record);
    });
  }
  if (!piece.partial && std::exchange(snapshots_, ledger_.snapshots()) != ledger_.snapshots()) review_all();
}

void Settlements::recall(Minute now) {
  walks_.emplace_back(records_.own_log(), [&](const KeyedLog::Summary& file) { return file.expiry > now; });
}

void Settlements::revisit(const Item& item) {
  const auto is_due = [&](const Settlement& note) {
    return note.height != 0 ? !stands(note)
                            : note.kind != NoteKind::kConfirmed && item.expiry > pool_.minute();
  };
  if (item.kind != ItemKind::kOwn || records_.active(item.id) != nullptr ||
      !is_due(PaymentRecords::note_in(item)))
    return;
  auto record = records_.find(item.id, item.expiry);
  if (!record || !is_due(record->settlement)) return;
  if (record->settlement == Settlement{}) record->settlement.kind = NoteKind::kUnjudged;
  record->settlement = next_note(*record);
  note_branch();
  records_.update(*record);
  changed_(item.id);
}

void Settlements::work() {
  follow_branch();
  for (std::size_t done = 0; done < kRecordsAtOnce && !walks_.empty(); ++done) {
    if (const auto item = walks_.back().next()) revisit(*item);
    if (walks_.back().done()) walks_.pop_back();
  }
  for (std::size_t done = 0; done < kRecordsAtOnce && !queue_.empty(); ++done, queue_.pop_front())
    review(queue_.front());
  if (walks_.empty() && noted_branch_ != BlockMark{} && !ledger_.committed().may_have_had(noted_branch_))
    note_branch();
}

}  // namespace larkspur::store
