#include "relay/settlement/settlement.hpp"

#include "relay/settlement/fees.hpp"

namespace larkspur {

Settlement::Settlement(Context context, const Ledger& ledger, PoolSummary& summary)
    : context_(context),
      ledger_(ledger),
      summary_(summary),
      payers_(0, SaltedHasher{context.random.table_salt()}) {
  if (context.settings.chain_ledger || ledger.height() > 0) start();
}

void Settlement::start() {
  started_ = true;
  const Pool& pool = context_.pool;
  for (Position position = pool.begin(); position < pool.end(); ++position) {
    const PoolEntry entry = entry_at(pool, position);
    const auto raw = entry.present && !is_settled(entry.fate) ? pool.body(position) : std::nullopt;
    if (!raw) continue;
    settle_latecomer(position, *raw);
    const Terms terms = Terms::of(*raw);
    enrol(terms.payer).add_other(terms, position);
    note_coverage_change(position);
  }
  expired(~Minute{0});  // which reviews every payer
}

PendingSpends Settlement::nothing_pending(const PublicKey& key) const {
  return {ledger_.account(key), context_.settings.payer_cap};
}

const Settlement::Payer* Settlement::find(const PublicKey& key) const {
  const auto found = payers_.find(key);
  return found == payers_.end() ? nullptr : &found->second;
}

Settlement::Payer& Settlement::enrol(const PublicKey& key) {
  const auto found = payers_.find(key);
  return (found != payers_.end() ? found : payers_.emplace(key, Payer{nothing_pending(key)}).first)->second;
}

PendingSpends Settlement::pending(const PublicKey& key) const {
  const Payer* payer = find(key);
  return payer != nullptr ? payer->pending : nothing_pending(key);
}

bool Settlement::any_settled(std::span<const Position> positions) const {
  return std::ranges::any_of(
      positions, [&](Position position) { return is_settled(entry_at(context_.pool, position).fate); });
}

Verdict Settlement::verdict(const RawTx& raw) const {
  const std::vector<Position> rivals = context_.pool.conflicts(raw);
  const Verdict by_count = rivals.size() < PendingSpends::kMostSpends ? Verdict::kTake : Verdict::kThirdSpend;
  if (!started_) return by_count;
  if (ledger_.confirmed(raw.id())) return Verdict::kConfirmed;
  const bool chained = context_.settings.chain_ledger;
  if (chained && !pays(raw, kChainFeePerByte)) return Verdict::kFeeTooLow;
  if (any_settled(rivals)) return Verdict::kSpent;
  const Terms terms = Terms::of(raw);
  if (chained) return affords(terms);
  return terms.nonce < ledger_.account(terms.payer).next_nonce ? Verdict::kSpent : by_count;
}

Verdict Settlement::affords(const Terms& terms) const {
  const Payer* payer = find(terms.payer);
  return payer != nullptr ? payer->pending.verdict(terms) : nothing_pending(terms.payer).verdict(terms);
}

Verdict Settlement::wallet_verdict(const RawTx& raw, const Commitments& on_the_way) const {
  const Verdict found = verdict(raw);
  if (found != Verdict::kTake || !context_.settings.chain_ledger) return found;
  const Terms terms = Terms::of(raw);
  Exposure more = on_the_way.total() + Exposure{terms.cost, terms.size};
  // A conflict with a stem may not be refused, and the chain will take only one of the two.
  if (on_the_way.entries().contains(terms.nonce)) more.cost = terms.cost;
  const Payer* payer = find(terms.payer);
  return payer != nullptr ? payer->pending.room_for(more) : nothing_pending(terms.payer).room_for(more);
}

std::size_t Settlement::most_held(const PublicKey& key) const {
  if (!context_.settings.chain_ledger) return SIZE_MAX;
  const Payer* payer = find(key);
  // What is set aside shows that the payer lately had at least the fees for it.
  const std::uint64_t lately =
      payer != nullptr ? payer->others.size() * layout::kMinSize * kChainFeePerByte : 0;
  return PendingSpends::most_bytes(std::max(ledger_.account(key).balance, lately),
                                   context_.settings.payer_cap);
}

std::size_t Settlement::most_in_stems(const PublicKey& key) const {
  if (!context_.settings.chain_ledger) return SIZE_MAX;
  return PendingSpends::kMostSpends *
         std::min<std::uint64_t>(context_.settings.payer_cap,
                                 ledger_.account(key).balance / kChainFeePerByte);
}

bool Settlement::covered(const TxId& id) const {
  const Pool& pool = context_.pool;
  const auto position = context_.settings.chain_ledger ? pool.find(id) : std::nullopt;
  const auto raw =
      position && entry_at(pool, *position).fate == Fate::kOpen ? pool.body(*position) : std::nullopt;
  if (!raw) return false;
  const Terms terms = Terms::of(*raw);
  const Payer* payer = find(terms.payer);
  return payer != nullptr && terms.nonce < payer->pending.covered_end();
}

void Settlement::note_coverage_change(Position position) {
  if (coverage_changes_) coverage_changes_->insert(position);
}

std::optional<Position> Settlement::poll_coverage_change() {
  if (!context_.settings.chain_ledger) return std::nullopt;
  if (!coverage_changes_) {
    coverage_changes_.emplace();
    for (const auto& [key, payer] : payers_) {
      for (const auto& [nonce, entry] : payer.pending.spends().entries()) note_coverage_change(entry.handle);
      for (const Commitments::Entry& entry : payer.others) note_coverage_change(entry.handle);
    }
  }
  if (coverage_changes_->empty()) return std::nullopt;
  return coverage_changes_->extract(coverage_changes_->begin()).value();
}

void Settlement::set_fate(Position position, Fate fate) {
  const PoolEntry entry = entry_at(context_.pool, position);
  if (entry.fate == fate) return;
  if (entry.fate == Fate::kOpen) summary_.removed(entry);
  if (fate == Fate::kOpen) summary_.added(position, entry.id, entry.expiry);
  if (!is_settled(fate)) note_coverage_change(position);
  revived_ |= entry.fate == Fate::kUnaffordable && fate == Fate::kOpen;
  context_.pool.settle(position, fate);
}

void Settlement::confirm(Position position) {
  set_fate(position, Fate::kConfirmed);
  const auto raw = context_.pool.body(position);
  if (!raw) return;
  for (const Position rival : context_.pool.conflicts(*raw)) {
    if (is_settled(entry_at(context_.pool, rival).fate)) continue;
    const auto other = context_.pool.body(rival);
    if (other && !ledger_.confirmed(other->id())) set_fate(rival, Fate::kReplaced);
  }
}

void Settlement::settle_latecomer(Position position, const RawTx& raw) {
  if (ledger_.confirmed(raw.id())) {
    confirm(position);
  } else if (any_settled(context_.pool.conflicts(raw))) {
    set_fate(position, Fate::kReplaced);
  }
}

void Settlement::appended(Position position, const Transaction& transaction) {
  if (!started_) return;
  settle_latecomer(position, transaction.raw());
  const Terms terms = Terms::of(transaction.raw());
  if (terms.nonce < ledger_.account(terms.payer).next_nonce) return;
  Payer& payer = enrol(terms.payer);
  payer.review_at = std::min(payer.review_at, transaction.expiry());
  if (context_.settings.chain_ledger && payer.pending.verdict(terms) != Verdict::kTake &&
      entry_at(context_.pool, position).fate == Fate::kOpen) {
    set_fate(position, Fate::kUnaffordable);
    return payer.add_other(terms, position);
  }
  const std::uint64_t before = payer.pending.covered_end();
  payer.pending.add(terms, position);
  if (!coverage_changes_) return;
  const std::uint64_t after = payer.pending.covered_end();
  const Commitments::Entries& entries = payer.pending.spends().entries();
  const auto last = entries.lower_bound(std::max(before, after));
  for (auto each = entries.lower_bound(std::min(before, after)); each != last; ++each)
    note_coverage_change(each->second.handle);
}

Fate Settlement::fate_after_review(Fate fate, const Spend& spend, const PendingSpends& lower) const {
  if (is_settled(fate)) return fate;
  const Verdict found = lower.verdict(spend);
  if (found == Verdict::kSpent) return Fate::kReplaced;
  if (found == Verdict::kTake || !context_.settings.chain_ledger) return Fate::kOpen;
  // The cap keeps a spend out, but evicts none.
  return found == Verdict::kOverCap ? fate : Fate::kUnaffordable;
}

void Settlement::review(const PublicKey& key) {
  const auto found = payers_.find(key);
  if (found == payers_.end()) return;
  Payer& payer = found->second;
  const std::uint64_t was_covered_end = payer.pending.covered_end();
  std::vector<Commitments::Entry> all = std::move(payer.others);
  for (const auto& [nonce, entry] : payer.pending.spends().entries()) all.push_back(entry);
  // Within a nonce, what is open keeps its place.
  const auto rank = [&](Position position) {
    return std::pair(entry_at(context_.pool, position).fate, position);
  };
  std::ranges::sort(all, [&](const Commitments::Entry& one, const Commitments::Entry& other) {
    if (one.spend.nonce != other.spend.nonce) return one.spend.nonce < other.spend.nonce;
    return rank(one.handle) < rank(other.handle);
  });
  all.erase(std::ranges::unique(all, {}, &Commitments::Entry::handle).begin(), all.end());

  payer = Payer{nothing_pending(key)};
  const std::uint64_t next_nonce = payer.pending.covered_end();
  Minute last_aside = 0;
  for (const auto& [spend, position] : all) {
    const PoolEntry entry = entry_at(context_.pool, position);
    if (!entry.present) continue;
    const Fate fate = fate_after_review(entry.fate, spend, payer.pending);
    set_fate(position, fate);
    if (fate == Fate::kReplaced || spend.nonce < next_nonce) continue;
    if (fate == Fate::kUnaffordable) {
      payer.add_other(spend, position);
      last_aside = std::max(last_aside, entry.expiry);
    } else {
      payer.pending.add(spend, position);
      payer.review_at = std::min(payer.review_at, entry.expiry);
    }
  }
  if (!payer.others.empty()) payer.review_at = std::min(payer.review_at, last_aside);
  payer.others.shrink_to_fit();
  const Commitments::Entries& kept = payer.pending.spends().entries();
  for (const auto& [nonce, entry] : kept) {
    if ((nonce < was_covered_end) != (nonce < payer.pending.covered_end()))
      note_coverage_change(entry.handle);
  }
  if (kept.empty() && payer.others.empty()) payers_.erase(found);
}

void Settlement::apply(const Block& block) {
  if (!started_) start();
  for (const TxId& id : block.confirmed) {
    if (const auto position = context_.pool.find(id)) confirm(*position);
  }
  for (const AccountUpdate& update : block.accounts) review(update.key);
}

void Settlement::undo(const Rollback& rollback) {
  if (!started_) start();
  const Pool& pool = context_.pool;
  const auto has_fate = [&](Position position, Fate fate) { return entry_at(pool, position).fate == fate; };
  const auto reopen = [&](Position position, const Terms& terms) {
    set_fate(position, Fate::kOpen);
    enrol(terms.payer).add_other(terms, position);
  };
  std::set<PublicKey> payers;
  std::vector<Position> in_doubt;
  for (const AccountUpdate& update : rollback.accounts) payers.insert(update.key);
  // No index leads from a payer to its replaced entries, and reorganisations are too rare to keep one.
  if (!payers.empty()) {
    scan(pool, pool.begin(), pool.end(), [&](Position position, const PoolEntry& entry) {
      if (entry.fate == Fate::kReplaced) in_doubt.push_back(position);
      return true;
    });
  }
  for (const TxId& id : rollback.unconfirmed) {
    const auto position = pool.find(id);
    const auto raw = position && has_fate(*position, Fate::kConfirmed) ? pool.body(*position) : std::nullopt;
    if (!raw) continue;
    reopen(*position, Terms::of(*raw));
    payers.insert(Terms::of(*raw).payer);
    std::ranges::copy(pool.conflicts(*raw), std::back_inserter(in_doubt));
  }
  const auto is_confirmed = [&](Position rival) { return has_fate(rival, Fate::kConfirmed); };
  for (const Position position : in_doubt) {
    const auto raw = has_fate(position, Fate::kReplaced) ? pool.body(position) : std::nullopt;
    if (!raw) continue;
    const Terms terms = Terms::of(*raw);
    if (payers.contains(terms.payer) && terms.nonce >= ledger_.account(terms.payer).next_nonce &&
        std::ranges::none_of(pool.conflicts(*raw), is_confirmed))
      reopen(position, terms);
  }
  for (const PublicKey& payer : payers) review(payer);
}

void Settlement::recount() {
  if (!started_) return;
  payers_.clear();
  start();
}

void Settlement::expired(Minute minute) {
  std::vector<PublicKey> due;
  for (const auto& [key, payer] : payers_) {
    if (payer.review_at <= minute) due.push_back(key);
  }
  for (const PublicKey& key : due) review(key);
  if (coverage_changes_)
    coverage_changes_->erase(coverage_changes_->begin(),
                             coverage_changes_->lower_bound(context_.pool.begin()));
}

}  // namespace larkspur
