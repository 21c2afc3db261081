#include "chain/account_policy.hpp"

#include "chain/fees.hpp"

namespace larkspur {

AccountPolicy::AccountPolicy(const Context& context)
    : Policy(context), payers_(0, SaltedHasher{context.secret}) {}

void AccountPolicy::reload() {
  payers_.clear();
  if (started_ || settings().chain_ledger || ledger().height() > 0) start();
}

void AccountPolicy::start() {
  started_ = true;
  for (Position position = pool().begin(); position < pool().end(); ++position) {
    const PoolEntry entry = entry_at(pool(), position);
    const auto raw = entry.present && !is_settled(entry.fate) ? pool().body(position) : std::nullopt;
    if (!raw) continue;
    Policy::appended(position, raw->header());
    const Terms terms = Terms::of(*raw);
    enrol(terms.payer).add_other(terms, position);
    note_coverage_change(position);
  }
  expired(~Minute{0});  // which reviews every payer
}

PendingSpends AccountPolicy::nothing_pending(const PublicKey& key) const {
  return {account(key), settings().sender_cap};
}

const AccountPolicy::Payer* AccountPolicy::find(const PublicKey& key) const {
  const auto found = payers_.find(key);
  return found == payers_.end() ? nullptr : &found->second;
}

AccountPolicy::Payer& AccountPolicy::enrol(const PublicKey& key) {
  const auto found = payers_.find(key);
  return (found != payers_.end() ? found : payers_.emplace(key, Payer{nothing_pending(key)}).first)->second;
}

SpendVerdict AccountPolicy::affords(const Terms& terms) const {
  const Payer* payer = find(terms.payer);
  return payer != nullptr ? payer->pending.verdict(terms) : nothing_pending(terms.payer).verdict(terms);
}

Verdict AccountPolicy::judge(const Header& header) const {
  if (!settings().chain_ledger) {
    const bool spent = started_ && header.conflict_key < account(header.sender).next_nonce;
    return spent ? Verdict::kReject : Policy::judge(header);
  }
  const Terms terms = Terms::of(header);
  const SpendVerdict found = affords(terms);
  if (!pays(terms, kChainFeePerByte) || found == SpendVerdict::kSpent) return Verdict::kReject;
  // A third spend too: it may be a covered payment's rival, behind two decoys that expire sooner.
  if (found != SpendVerdict::kTake) return Verdict::kDefer;
  return any_settled(pool().conflicts(header)) ? Verdict::kReject : Verdict::kAccept;
}

SpendVerdict AccountPolicy::room_for(const Terms& terms, const InFlight& in_flight) const {
  Exposure more{terms.cost, terms.size};
  for (auto each = in_flight.begin(); each != in_flight.end();) {
    std::uint64_t dearest = 0;
    for (const std::uint64_t nonce = each->first; each != in_flight.end() && each->first == nonce; ++each) {
      dearest = std::max(dearest, Terms::of(each->second).cost);
      more.bytes += each->second.size;
    }
    more.cost += dearest;
  }
  // A conflict with a stem may not be refused, and the chain will take only one of the two.
  if (in_flight.contains(terms.nonce)) more.cost = terms.cost;
  const Payer* payer = find(terms.payer);
  return payer != nullptr ? payer->pending.room_for(more) : nothing_pending(terms.payer).room_for(more);
}

std::optional<Refusal> AccountPolicy::judge_own(const Header& header, const InFlight& in_flight) const {
  const Terms terms = Terms::of(header);
  const bool chained = settings().chain_ledger;
  if (chained && !pays(terms, kChainFeePerByte)) return kFeeTooLow;
  if (terms.nonce < account(terms.payer).next_nonce) return Busy::kConflict;
  if (const auto conflict = Policy::judge_own(header, in_flight)) return conflict;
  SpendVerdict found = chained ? affords(terms) : SpendVerdict::kTake;
  if (chained && found == SpendVerdict::kTake) found = room_for(terms, in_flight);
  if (found == SpendVerdict::kUnfunded) return kUnfunded;
  if (found != SpendVerdict::kTake) return Busy::kQueueFull;
  // No fee gets a payment into a pool that is full, and the relay says so itself.
  const bool has_room = pool().bytes() < settings().pool_bytes - settings().headroom();
  if (has_room && !pays(terms, min_fee())) return kFeeTooLow;
  return std::nullopt;
}

std::uint64_t AccountPolicy::min_fee() const { return least_fee(settings(), pool().bytes()); }

std::vector<bool> AccountPolicy::fit_together(std::span<const Header> headers) const {
  const Payer* payer = find(headers.front().sender);
  PendingSpends trial = payer != nullptr ? payer->pending : nothing_pending(headers.front().sender);
  std::vector<bool> fits;
  for (const Header& header : headers) {
    const Terms terms = Terms::of(header);
    fits.push_back(trial.verdict(terms) == SpendVerdict::kTake);
    if (fits.back()) trial.add(terms, 0);
  }
  return fits;
}

// Or could before the latest blocks.
std::size_t AccountPolicy::most_in_a_pool(const Header& header) const {
  if (!settings().chain_ledger) return SIZE_MAX;
  if (!pays(Terms::of(header), kChainFeePerByte)) return 0;
  const PublicKey& key = header.sender;
  const Payer* payer = find(key);
  // What is set aside shows that the payer lately had at least the fees for it.
  const std::uint64_t lately =
      payer != nullptr ? payer->others.size() * layout::kMinSize * kChainFeePerByte : 0;
  return PendingSpends::most_bytes(std::max(account(key).balance, lately), settings().sender_cap);
}

std::size_t AccountPolicy::most_in_stems(const PublicKey& key) const {
  if (!settings().chain_ledger) return SIZE_MAX;
  return PendingSpends::kMostSpends *
         std::min<std::uint64_t>(settings().sender_cap, account(key).balance / kChainFeePerByte);
}

bool AccountPolicy::covered(const TxId& id) const {
  const auto position = settings().chain_ledger ? pool().find(id) : std::nullopt;
  const auto raw = position && fate_of(*position) == Fate::kOpen ? pool().body(*position) : std::nullopt;
  if (!raw) return false;
  const Terms terms = Terms::of(*raw);
  const Payer* payer = find(terms.payer);
  return payer != nullptr && terms.nonce < payer->pending.covered_end();
}

void AccountPolicy::note_coverage_change(Position position) {
  if (coverage_changes_) coverage_changes_->insert(position);
}

std::optional<Position> AccountPolicy::poll_coverage_change() {
  if (!settings().chain_ledger) return std::nullopt;
  if (!coverage_changes_) {
    coverage_changes_.emplace();
    for (const auto& [key, payer] : payers_) {
      for (const auto& [nonce, entry] : payer.pending.spends().entries()) note_coverage_change(entry.handle);
      for (const SpendsByNonce::Entry& entry : payer.others) note_coverage_change(entry.handle);
    }
  }
  if (coverage_changes_->empty()) return std::nullopt;
  return coverage_changes_->extract(coverage_changes_->begin()).value();
}

void AccountPolicy::change_fate(Position position, Fate fate) {
  if (!is_settled(fate) && fate != fate_of(position)) note_coverage_change(position);
  set_fate(position, fate);
}

void AccountPolicy::appended(Position position, const Header& header) {
  if (!started_) return;
  Policy::appended(position, header);
  const Terms terms = Terms::of(header);
  if (terms.nonce < account(terms.payer).next_nonce) return;
  Payer& payer = enrol(terms.payer);
  payer.review_at = std::min(payer.review_at, header.expiry);
  if (settings().chain_ledger && payer.pending.verdict(terms) != SpendVerdict::kTake &&
      fate_of(position) == Fate::kOpen) {
    change_fate(position, Fate::kDeferred);
    return payer.add_other(terms, position);
  }
  const std::uint64_t before = payer.pending.covered_end();
  payer.pending.add(terms, position);
  if (!coverage_changes_) return;
  const std::uint64_t after = payer.pending.covered_end();
  const SpendsByNonce::Entries& entries = payer.pending.spends().entries();
  const auto last = entries.lower_bound(std::max(before, after));
  for (auto each = entries.lower_bound(std::min(before, after)); each != last; ++each)
    note_coverage_change(each->second.handle);
}

Fate AccountPolicy::fate_after_review(Fate fate, const Spend& spend, const PendingSpends& lower) const {
  if (is_settled(fate)) return fate;
  const SpendVerdict found = lower.verdict(spend);
  if (found == SpendVerdict::kSpent) return Fate::kReplaced;
  if (found == SpendVerdict::kTake || !settings().chain_ledger) return Fate::kOpen;
  // The cap keeps a spend out, but evicts none.
  return found == SpendVerdict::kOverCap ? fate : Fate::kDeferred;
}

void AccountPolicy::review(const PublicKey& key) {
  const auto found = payers_.find(key);
  if (found == payers_.end()) return;
  Payer& payer = found->second;
  const std::uint64_t was_covered_end = payer.pending.covered_end();
  std::vector<SpendsByNonce::Entry> all = std::move(payer.others);
  for (const auto& [nonce, entry] : payer.pending.spends().entries()) all.push_back(entry);
  // Within a nonce, what is open keeps its place.
  const auto rank = [&](Position position) { return std::pair(fate_of(position), position); };
  std::ranges::sort(all, [&](const SpendsByNonce::Entry& one, const SpendsByNonce::Entry& other) {
    if (one.spend.nonce != other.spend.nonce) return one.spend.nonce < other.spend.nonce;
    return rank(one.handle) < rank(other.handle);
  });
  all.erase(std::ranges::unique(all, {}, &SpendsByNonce::Entry::handle).begin(), all.end());

  payer = Payer{nothing_pending(key)};
  const std::uint64_t next_nonce = payer.pending.covered_end();
  Minute last_aside = 0;
  for (const auto& [spend, position] : all) {
    const PoolEntry entry = entry_at(pool(), position);
    if (!entry.present) continue;
    const Fate fate = fate_after_review(entry.fate, spend, payer.pending);
    change_fate(position, fate);
    if (fate == Fate::kReplaced || spend.nonce < next_nonce) continue;
    if (fate == Fate::kDeferred) {
      payer.add_other(spend, position);
      last_aside = std::max(last_aside, entry.expiry);
    } else {
      payer.pending.add(spend, position);
      payer.review_at = std::min(payer.review_at, entry.expiry);
    }
  }
  if (!payer.others.empty()) payer.review_at = std::min(payer.review_at, last_aside);
  payer.others.shrink_to_fit();
  const SpendsByNonce::Entries& kept = payer.pending.spends().entries();
  for (const auto& [nonce, entry] : kept) {
    if ((nonce < was_covered_end) != (nonce < payer.pending.covered_end()))
      note_coverage_change(entry.handle);
  }
  if (kept.empty() && payer.others.empty()) payers_.erase(found);
}

void AccountPolicy::block_added(const Block& block) {
  if (!started_) start();
  Policy::block_added(block);
  for (const AccountUpdate& update : block.accounts) review(update.key);
}

void AccountPolicy::rolled_back(const Rollback& rollback) {
  if (!started_) start();
  const auto has_fate = [&](Position position, Fate fate) { return fate_of(position) == fate; };
  const auto reopen = [&](Position position, const Terms& terms) {
    change_fate(position, Fate::kOpen);
    enrol(terms.payer).add_other(terms, position);
  };
  std::set<PublicKey> payers;
  std::vector<Position> in_doubt;
  for (const AccountUpdate& update : rollback.accounts) payers.insert(update.key);
  // No index leads from a payer to its replaced entries, and reorganisations are too rare to keep one.
  if (!payers.empty()) {
    scan(pool(), pool().begin(), pool().end(), [&](Position position, const PoolEntry& entry) {
      if (entry.fate == Fate::kReplaced) in_doubt.push_back(position);
      return true;
    });
  }
  for (const TxId& id : rollback.unconfirmed) {
    const auto position = pool().find(id);
    const auto raw =
        position && has_fate(*position, Fate::kConfirmed) ? pool().body(*position) : std::nullopt;
    if (!raw) continue;
    reopen(*position, Terms::of(*raw));
    payers.insert(Terms::of(*raw).payer);
    std::ranges::copy(pool().conflicts(raw->header()), std::back_inserter(in_doubt));
  }
  const auto is_confirmed = [&](Position rival) { return has_fate(rival, Fate::kConfirmed); };
  for (const Position position : in_doubt) {
    const auto raw = has_fate(position, Fate::kReplaced) ? pool().body(position) : std::nullopt;
    if (!raw) continue;
    const Terms terms = Terms::of(*raw);
    if (payers.contains(terms.payer) && terms.nonce >= account(terms.payer).next_nonce &&
        std::ranges::none_of(pool().conflicts(raw->header()), is_confirmed))
      reopen(position, terms);
  }
  for (const PublicKey& payer : payers) review(payer);
}

void AccountPolicy::expired(Minute minute) {
  std::vector<PublicKey> due;
  for (const auto& [key, payer] : payers_) {
    if (payer.review_at <= minute) due.push_back(key);
  }
  for (const PublicKey& key : due) review(key);
  if (coverage_changes_)
    coverage_changes_->erase(coverage_changes_->begin(), coverage_changes_->lower_bound(pool().begin()));
}

}  // namespace larkspur
