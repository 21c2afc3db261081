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
      wake_(std::move(wake)) {
  // The ledger is about to name again what its blocks above that height confirm.
  if (records_.notes().fork != PaymentRecords::kNoFork) begin_erasing(records_.notes().fork);
  while (!walks_.empty()) erase_next();
}

void Settlements::check_branches(BlockMark shops_branch, const ReadListed& read_listed) {
  const auto oldest = ledger_.oldest_kept();
  if (!oldest) return;
  height_ = ledger_.height();
  const auto [height, mark] = records_.own_branch();
  if (records_.own_log().loss() || !ledger_.may_have_had({height, mark}))
    check_log(records_.own_log(), *oldest - 1, read_listed);
  if (shops_branch.height != 0 && shops_branch.height + 1 < *oldest) {
    // It lacks blocks that the ledger has forgotten too, and any of those may have forked or paid a sale.
    check_log(records_.shop_log(), 0, read_listed);
    for (const Fingerprint id : records_.select([](const PaymentRecord& each) {
           return each.sale && each.settlement.kind == SettlementKind::kNone;
         }))
      settle(*records_.active(id), {.kind = SettlementKind::kUnjudged});
  } else if (!ledger_.may_have_had(shops_branch)) {
    check_log(records_.shop_log(), *oldest - 1, read_listed);
  }
}

void Settlements::check_log(const KeyedLog& log, std::uint64_t above, const ReadListed& read_listed) {
  boost::unordered_flat_map<Fingerprint, std::uint64_t, FreshHasher> listed_at;
  for (LogWalk walk(log, [&](const KeyedLog::Summary& file) { return file.height > above; }); !walk.done();) {
    if (const auto item = walk.next(); item && item->height > above) listed_at[item->id] = 0;
  }
  if (listed_at.empty()) return;
  read_listed([&](std::uint64_t height, Fingerprint id) {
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

void Settlements::note_own_branch(std::uint64_t height) {
  if (undoing_) return;  // at a start, there may be no ledger yet
  height = std::max(height, height_);
  const BlockMark newest{height, ledger_.mark_at(height)};
  if (std::exchange(own_branch_, newest) != newest) records_.set_own_branch({newest.height, newest.mark});
}

void Settlements::start() {
  height_ = ledger_.height();
  begin_erasing(height_, /*is_reset=*/!ledger_.oldest_kept());
  while (!walks_.empty()) erase_next();
  undoing_ = false;
  queue_.clear();
  for (const Fingerprint id :
       records_.select([](const PaymentRecord& record) { return !record.is_confirmed(); }))
    review(id);
  // An earlier release left no note.
  const bool has_verdicts = std::ranges::any_of(records_.own_log().files(),
                                                [](const auto& file) { return file.second.height > 0; });
  if (records_.own_log().has_unsealed() || (has_verdicts && records_.own_branch()[0] == 0)) note_own_branch();
  records_.put_sales();
  erased_by_ = {records_.own_log().end(), records_.shop_log().end()};
}

Settlement Settlements::confirmation(std::uint64_t height) const {
  return {height, wall_minute_(), SettlementKind::kConfirmed, ledger_.lists_several_blocks(height)};
}

bool Settlements::may_be_spent_unseen(const PaymentRecord& record) const {
  if (chain_.accounts_show_spends()) return false;
  // The ledger keeps a snapshot only until the payments that it may hide have expired.
  return ledger_.spent_unlisted(record.header()) || (record.settlement.kind == SettlementKind::kUnjudged &&
                                                     height_ != 0 && record.expiry <= pool_.lapsed_through());
}

Settlement Settlements::judge(const PaymentRecord& record) {
  using enum SettlementKind;
  const Settlement& so_far = record.settlement;
  if (undoing_ || (so_far.kind == kConfirmed && so_far.height != 0)) return so_far;
  const auto at = [&](SettlementKind kind, std::uint64_t height) {
    height = height != 0 ? std::min(height, height_) : height_;
    return kind == kConfirmed ? confirmation(height)
                              : Settlement{.height = height, .kind = kind, .mark = mark_at(height)};
  };
  const Header header = record.header();
  const auto position = pool_.find(record.id.fingerprint());
  const Fate fate = position ? entry_at(pool_, *position).fate : Fate::kOpen;
  if (fate == Fate::kConfirmed) return at(kConfirmed, pool_.height_at(*position));
  if (const std::uint64_t height = ledger_.height_of(record.id)) return at(kConfirmed, height);
  if (so_far.kind == kReplaced) return so_far;
  for (const Position rival : pool_.conflicts(header)) {
    const PoolEntry entry = entry_at(pool_, rival);
    if (entry.fate == Fate::kConfirmed) return at(kReplaced, pool_.height_at(rival));
    rivals_.emplace(entry.id, record.id.fingerprint());
  }
  if (so_far.kind == kUnknown) return so_far;
  // On some chains, only the policy can tell that a nonce is spent. It knows of no block before a reset.
  const bool by_policy = fate == Fate::kReplaced && so_far.confirmed_at == 0;
  if (!by_policy && !chain_.is_spent(header, ledger_.account(record.sender)))
    return {.kind = may_be_spent_unseen(record) ? kUnjudged : kNone};
  const bool unlisted = ledger_.spent_unlisted(header);
  if (by_policy && !unlisted) return at(kReplaced, pool_.height_at(*position));
  if (so_far.kind != kNone) return {.kind = kUnjudged};
  return unlisted ? at(kUnknown, ledger_.last_incomplete().height) : at(kReplaced, height_);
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
  if (record.own) note_own_branch(settlement.height);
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

void Settlements::appended(const Header& header) {
  records_.visit_unsettled(header, [&](const PaymentRecord& record) {
    if (record.id != header.id) review_soon(record.id.fingerprint());
  });
}

void Settlements::entry_changed(Fingerprint id) {
  if (const PaymentRecord* record = records_.active(id); record != nullptr && !record->is_confirmed())
    review_soon(id);
  for (auto each = rivals_.lower_bound({id, {}}); each != rivals_.end() && each->first == id; ++each)
    review_soon(each->second);
}

void Settlements::taken(const Block& piece) {
  height_ = piece.height;
  records_.prefetch(piece);
  for (const TxId& id : piece.confirmed) confirmed(id.fingerprint(), piece.height);
  std::vector<Fingerprint> spent;
  for (const AccountUpdate& update : piece.accounts) {
    records_.visit_unsettled(update.key, [&](const PaymentRecord& record) {
      if (chain_.is_spent(record.header(), update.account)) spent.push_back(record.id.fingerprint());
    });
  }
  for (const Fingerprint id : spent) review(id);
  if (piece.complete || piece.partial || chain_.accounts_show_spends()) return;
  for (const Fingerprint id : records_.select([](const PaymentRecord& each) { return !each.is_confirmed(); }))
    review_soon(id);
}

void Settlements::undone(const Rollback& piece) {
  undoing_ = true;
  if (piece.partial) return;
  height_ = piece.height;
  erased_by_.reset();
  note_fork(std::min(records_.notes().fork, piece.height));
  fork_noted_by_ = records_.own_log().end();
  begin_erasing(piece.height);
}

void Settlements::note_fork(std::uint64_t height) {
  records_.set_notes({records_.notes().routes, records_.notes().spared, height});
  records_.own_log().write(/*urgent=*/true);
}

void Settlements::begin_erasing(std::uint64_t above, bool is_reset) {
  fork_ = above;
  is_reset_ = is_reset;
  for (const KeyedLog* log : {&records_.own_log(), &records_.shop_log()})
    walks_.emplace_back(*log, [&](const KeyedLog::Summary& file) { return file.height > above; });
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
  has_erased_ = true;
  review_soon(record.id.fingerprint());
  const bool shop_knows = !record.sale || record.sale->told() == Told::kConfirmed;
  const bool is_dropped = record.is_confirmed() && !(is_reset_ && shop_knows);
  Settlement left{.confirmed_at = is_dropped ? 0 : confirmed_long_ago(record)};
  // Its nonce stays spent if the dropped block only listed it again. The ledger may have forgotten on what.
  if (is_dropped && height_ != 0 && chain_.is_spent(record.header(), ledger_.account(record.sender)) &&
      !ledger_.spent_unlisted(record.header()))
    left.kind = SettlementKind::kUnjudged;
  // No clock can make it live again, so it need not come back to memory.
  if (record.is_confirmed() && left.confirmed_at != 0 && record.expiry <= pool_.gone_through())
    left.kind = SettlementKind::kConfirmed;
  PaymentRecord erased = record;
  // Nothing more is said of it, even if a snapshot lists it again.
  if (erased.sale && left.kind == SettlementKind::kConfirmed) {
    for (Telling& telling : erased.sale->tellings) telling.reached = UINT64_MAX;
  }
  if (erased.sale && is_dropped) {
    for (Telling& telling : erased.sale->tellings) telling.block_dropped = telling.told == Told::kConfirmed;
  }
  settle(erased, left);
  if (erased.own) records_.note_erasure();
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
  // Each is judged by the blocks that stand, before the new branch's first one.
  if (undoing_ && (reviewing || height_ != ledger_.height())) return false;
  if (std::exchange(undoing_, false)) {
    unjudged_ = queue_.size();
    note_own_branch();
    records_.own_log().write(/*urgent=*/true);
    records_.put_sales();
    erased_by_ = {records_.own_log().end(), records_.shop_log().end()};
  }
  for (std::size_t done = 0; done < kRecordsAtOnce && !queue_.empty(); ++done) {
    review(queue_.front());
    queue_.pop_front();
    if (unjudged_ > 0) --unjudged_;
  }
  if (records_.notes().fork != PaymentRecords::kNoFork && erased_by_ &&
      records_.own_log().is_synced_up_to(erased_by_->first) &&
      records_.shop_log().is_synced_up_to(erased_by_->second))
    note_fork(PaymentRecords::kNoFork);
  if (const Minute before = std::exchange(minute_, wall_minute_()); before != minute_) {
    std::erase_if(rivals_, [&](const auto& each) { return records_.active(each.second) == nullptr; });
    // The pool may have brought back entries that settle some.
    for (const Fingerprint id :
         records_.select([&](const PaymentRecord& each) { return minute_ < before && !each.is_confirmed(); }))
      review_soon(id);
  }
  return !queue_.empty();
}

}  // namespace larkspur::store
