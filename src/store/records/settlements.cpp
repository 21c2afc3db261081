#include "store/records/settlements.hpp"

namespace larkspur::store {

using SettlementKind = Settlement::Kind;

Settlements::Settlements(const Chain& chain, PaymentRecords& records, const DurablePool& pool,
                         const DurableLedger& ledger, std::function<Minute()> wall_minute,
                         std::function<void(Fingerprint)> changed, std::function<void()> wake)
    : chain_(chain),
      records_(records),
      pool_(pool),
      ledger_(ledger),
      wall_minute_(std::move(wall_minute)),
      changed_(std::move(changed)),
      wake_(std::move(wake)) {}

void Settlements::check_branches() {
  const auto oldest = ledger_.oldest_kept();
  if (!oldest) return;
  const LedgerState& state = ledger_.committed();
  // A ledger that has begun anew has none of the blocks below its oldest. Or the fork was among those.
  const auto floor_for = [&](BlockMark branch) {
    const bool has_begun_anew = state.head.era != 0 && branch.mark >> 32 != state.head.era;
    return has_begun_anew || (branch.height < *oldest && !state.may_have_had(branch)) ? 0 : *oldest - 1;
  };
  // Only an older release can have left this note of a rollback.
  const std::uint64_t fork = records_.notes().fork;
  const auto [height, mark] = records_.own_branch();
  if (records_.own_log().loss() || !state.may_have_had({height, mark}) || fork != PaymentRecords::kNoFork)
    check_log(records_.own_log(), height == 0 ? *oldest - 1 : floor_for({height, mark}));
}

void Settlements::check_log(const KeyedLog& log, std::uint64_t above) {
  boost::unordered_flat_map<Fingerprint, std::uint64_t, FreshHasher> listed_at;
  for (LogWalk walk(log, [&](const KeyedLog::Summary& file) { return file.height > above; }); !walk.done();) {
    if (const auto item = walk.next(); item && item->height > above) listed_at[item->id] = 0;
  }
  if (listed_at.empty()) return;
  ledger_.read_listed([&](std::uint64_t height, Fingerprint id) {
    if (const auto found = listed_at.find(id); found != listed_at.end() && found->second == 0)
      found->second = height;
  });
  fork_ = above;
  is_reset_ = false;
  for (const auto& [id, height] : listed_at) {
    const auto record = records_.find(id);
    if (!record) continue;
    const Settlement& verdict = record->settlement;
    if (record->is_confirmed() ? verdict.height == height
                               : height == 0 && verdict.mark != 0 && verdict.mark == mark_at(verdict.height))
      continue;
    erase(*record);
    if (height != 0) confirmed(id, height);
  }
}

void Settlements::note_own_branch() {
  if (undoing_) return;  // at a start, there may be no ledger yet
  const std::uint64_t height = ledger_.committed().height();
  const BlockMark newest{height, ledger_.mark_at(height)};
  if (std::exchange(own_branch_, newest) != newest) records_.set_own_branch({newest.height, newest.mark});
}

void Settlements::start() {
  begin_erasing(ledger_.height(), /*is_reset=*/!ledger_.oldest_kept());
  while (!walks_.empty()) erase_next();
  undoing_ = false;
  queue_.clear();
  for (const Fingerprint id :
       records_.select([](const PaymentRecord& record) { return !record.is_confirmed(); }))
    review(id);
  // An earlier release left no note.
  const bool has_verdicts = std::ranges::any_of(records_.own_log().files(),
                                                [](const auto& file) { return file.second.height > 0; });
  const auto [height, mark] = records_.own_branch();
  if (records_.own_log().has_unsealed() ||
      (has_verdicts && (height == 0 || !ledger_.committed().may_have_had({height, mark}))))
    note_own_branch();
}

Settlement Settlements::confirmation(std::uint64_t height) const {
  return {height, wall_minute_(), SettlementKind::kConfirmed, ledger_.lists_several_blocks(height)};
}

bool Settlements::may_be_spent_unseen(const PaymentRecord& record) const {
  if (chain_.accounts_show_spends()) return false;
  // The ledger keeps a snapshot only until the payments that it may hide have expired.
  return ledger_.spent_unlisted(record.header()) ||
         (record.settlement.kind == SettlementKind::kUnjudged && ledger_.height() != 0 &&
          record.expiry <= pool_.lapsed_through());
}

Settlement Settlements::verdict_at(SettlementKind kind, std::uint64_t height) const {
  if (height == 0) height = ledger_.committed().height();
  return kind == SettlementKind::kConfirmed
             ? confirmation(height)
             : Settlement{.height = height, .kind = kind, .mark = mark_at(height)};
}

Settlement Settlements::judge(const PaymentRecord& record) const {
  using enum SettlementKind;
  const Settlement& so_far = record.settlement;
  if (undoing_ || (so_far.kind == kConfirmed && so_far.height != 0)) return so_far;
  // Memory knows of a confirmation sooner than the spends show it. An imported block has no spends at all.
  const auto position = pool_.find(record.id.fingerprint());
  const Fate fate = position ? entry_at(pool_, *position).fate : Fate::kOpen;
  if (const std::uint64_t height = ledger_.height_of(record.id.fingerprint()))
    return verdict_at(kConfirmed, height);
  if (fate == Fate::kConfirmed && !ledger_.busy()) return verdict_at(kConfirmed, pool_.height_at(*position));
  const Header header = record.header();
  if (const auto spend = ledger_.spend_of(header))
    return verdict_at(spend->confirms(record.id) ? kConfirmed : kReplaced, spend->height);
  if (fate == Fate::kConfirmed) return verdict_at(kConfirmed, pool_.height_at(*position));
  const bool is_spent = chain_.is_spent(header, ledger_.account(record.sender));
  // A verdict outlasts its block's spends, but not a snapshot that takes the account back.
  if (so_far.kind >= kUnknown && so_far.height != 0 &&
      (is_spent || ledger_.busy() || !ledger_.trusts_accounts()))
    return so_far;
  // On some chains, only the policy can tell that a nonce is spent. It knows of no block before a reset.
  const bool by_policy = fate == Fate::kReplaced && so_far.confirmed_at == 0;
  if (!by_policy && !is_spent) return {.kind = may_be_spent_unseen(record) ? kUnjudged : kNone};
  const bool unlisted = ledger_.spent_unlisted(header);
  if (by_policy && !unlisted) return verdict_at(kReplaced, pool_.height_at(*position));
  if (so_far.kind != kNone) return {.kind = kUnjudged};
  return verdict_at(unlisted ? kUnknown : kReplaced, 0);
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

Minute Settlements::confirmed_long_ago(const PaymentRecord& record) const {
  const Minute noted = record.settlement.confirmed_at;
  if ((noted == 0 && !record.is_confirmed()) || record.expiry > wall_minute_()) return 0;
  // The clock may have been wrong then, but a block can take a payment only during its life.
  const Minute born = record.expiry - std::min(record.expiry, ExpiryRange::from_peer(0).latest);
  return std::clamp(noted, born, record.expiry) + kRecentMinutes < wall_minute_() ? std::max(noted, 1U) : 0;
}

void Settlements::review_soon(Fingerprint id) {
  if (queue_.empty() && !undoing_) wake_();
  queue_.push_back(id);
}

void Settlements::settle(PaymentRecord record, const Settlement& settlement) {
  if (std::exchange(record.settlement, settlement) == settlement) return;
  if (record.own) note_own_branch();
  records_.update(record);
  changed_(record.id.fingerprint());
}

void Settlements::review(Fingerprint id) {
  const PaymentRecord* record = records_.active(id);
  if (record == nullptr) return;
  Settlement verdict = judge(*record);
  if (verdict.kind != SettlementKind::kConfirmed) verdict.confirmed_at = confirmed_long_ago(*record);
  settle(*record, verdict);
}

PaymentRecord Settlements::new_record(const Header& header) {
  PaymentRecord record = PaymentRecord::unjudged(header);
  record.settlement = judge(record);
  if (record.settlement.height != 0) note_own_branch();
  if (undoing_) review_soon(header.id.fingerprint());
  return record;
}

PaymentRecord Settlements::brought_up_to_date(PaymentRecord expired) {
  Settlement& verdict = expired.settlement;
  if (verdict.kind == SettlementKind::kNone && !ledger_.remembers_since(expired.expiry))
    verdict.kind = SettlementKind::kUnjudged;
  verdict = judge(expired);
  return expired;
}

void Settlements::confirmed(Fingerprint id, std::uint64_t height) {
  const PaymentRecord* record = records_.active(id);
  // It may have the height of a snapshot that only listed it again.
  if (record != nullptr && (!record->is_confirmed() || height < record->settlement.height))
    settle(*record, confirmation(height));
}

void Settlements::entry_changed(Fingerprint id) {
  if (const PaymentRecord* record = records_.active(id); record != nullptr && !record->is_confirmed())
    review_soon(id);
}

void Settlements::taken(const Block& piece) {
  records_.prefetch(piece);
  for (const TxId& id : piece.confirmed) confirmed(id.fingerprint(), piece.height);
  std::vector<Fingerprint> spent;
  for (const auto* bodies : {&piece.transactions, &piece.failed}) {
    for (const RawTx& raw : *bodies)
      records_.visit_unsettled(
          raw.header(), [&](const PaymentRecord& record) { spent.push_back(record.id.fingerprint()); });
  }
  for (const Fingerprint id : std::exchange(spent, {}))
    settle(*records_.active(id), verdict_at(SettlementKind::kReplaced, piece.height));
  for (const AccountUpdate& update : piece.accounts) {
    records_.visit_unsettled(update.key, [&](const PaymentRecord& record) {
      if (chain_.is_spent(record.header(), update.account)) spent.push_back(record.id.fingerprint());
    });
  }
  for (const Fingerprint id : spent) review(id);
  if (piece.partial || std::exchange(snapshots_, ledger_.snapshots()) == ledger_.snapshots()) return;
  for (const Fingerprint id : records_.select([](const PaymentRecord& each) { return !each.is_confirmed(); }))
    review_soon(id);
}

void Settlements::undone(const Rollback& piece) {
  undoing_ = true;
  if (piece.partial) return;
  begin_erasing(piece.height);
}

void Settlements::begin_erasing(std::uint64_t above, bool is_reset) {
  fork_ = above;
  is_reset_ = is_reset;
  walks_.emplace_back(records_.own_log(), [&](const KeyedLog::Summary& file) { return file.height > above; });
  for (const Fingerprint id :
       records_.select([&](const PaymentRecord& record) { return record.settlement.height > above; }))
    erase(*records_.active(id));
  // Their nonces may be unspent now.
  for (const Fingerprint id : records_.select(
           [](const PaymentRecord& record) { return record.settlement.kind == SettlementKind::kUnjudged; }))
    review_soon(id);
}

void Settlements::erase(const PaymentRecord& record) {
  if (record.settlement.height <= fork_) return;
  const LedgerState& state = ledger_.committed();
  const bool may_be_spent =
      !ledger_.trusts_accounts() || chain_.is_spent(record.header(), ledger_.account(record.sender));
  if (record.settlement.height <= state.head.inherited_through && may_be_spent) return;
  review_soon(record.id.fingerprint());
  // The ledger may have skipped its block, and then says nothing of it.
  const bool is_skipped =
      state.at(record.settlement.height) == nullptr && record.settlement.height <= state.height();
  const bool may_stand = is_reset_ || (is_skipped && may_be_spent);
  const bool is_dropped = record.is_confirmed() && !may_stand;
  Settlement left{.confirmed_at = is_dropped ? 0 : confirmed_long_ago(record)};
  // No clock can make it live again, so it need not come back to memory.
  if (record.is_confirmed() && left.confirmed_at != 0 && record.expiry <= pool_.gone_through())
    left.kind = SettlementKind::kConfirmed;
  settle(record, left);
}

void Settlements::erase_next() {
  const auto item = walks_.back().next();
  if (walks_.back().done()) walks_.pop_back();
  if (!item || item->height <= fork_) return;
  const auto record = records_.find(item->id, item->expiry);
  if (item->kind == ItemKind::kOwn && !(record && record->own)) records_.erase_given_up(*item);
  if (record) erase(*record);
}

bool Settlements::work(bool reviewing) {
  for (std::size_t done = 0; done < kRecordsAtOnce && !walks_.empty(); ++done) erase_next();
  if (!walks_.empty()) return true;
  if (undoing_ && (reviewing || ledger_.is_rolling_back())) return false;
  if (std::exchange(undoing_, false)) {
    unjudged_ = queue_.size();
    note_own_branch();
    records_.set_notes(records_.notes());  // so that a file with no payment does not stay beside theirs
    records_.own_log().write(/*urgent=*/true);
  }
  for (std::size_t done = 0; done < kRecordsAtOnce && !queue_.empty(); ++done) {
    review(queue_.front());
    queue_.pop_front();
    if (unjudged_ > 0) --unjudged_;
  }
  if (const Minute before = std::exchange(minute_, wall_minute_()); before != minute_) {
    // The pool may have brought back entries that settle some.
    for (const Fingerprint id :
         records_.select([&](const PaymentRecord& each) { return minute_ < before && !each.is_confirmed(); }))
      review_soon(id);
  }
  return !queue_.empty();
}

}  // namespace larkspur::store
