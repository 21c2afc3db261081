#include "chain/account_policy.hpp"

#include "chain/fees.hpp"

namespace larkspur {
namespace {

// What other work costs, in reviews of one spend.
constexpr std::size_t kCostOfPayer = 4;
constexpr std::size_t kCostOfBody = 16;
constexpr std::size_t kLooksForOne = 16;  // at an entry or a payer, in passing

// Whether it fills the first gap in its payer's nonces, or replaces a spend before that gap, and fits the cap
// together with the lower nonces. The higher ones wait for it, so it is they that are the surplus.
bool frees_its_payer(const Terms& terms, const InFlight& in_flight, const PendingSpends& pending) {
  const SpendsByNonce::Entries& entries = pending.spends().entries();
  if (entries.lower_bound(terms.nonce) == entries.end() &&
      in_flight.lower_bound(terms.nonce) == in_flight.end())
    return false;
  std::size_t bytes = terms.size;
  for (std::uint64_t nonce = pending.next_nonce(); nonce < terms.nonce && bytes <= pending.cap(); ++nonce) {
    std::size_t held = pending.spends().at(nonce).bytes;
    for (auto [each, end] = in_flight.equal_range(nonce); each != end; ++each) held += each->second.size;
    if (held == 0) return false;
    bytes += held;
  }
  return bytes <= pending.cap() && pending.verdict(terms) == SpendVerdict::kTake;
}

// Whether the balance pays for it together with the lower nonces.
bool affords_with_lower(const Terms& terms, const InFlight& in_flight, const PendingSpends& pending) {
  std::map<std::uint64_t, Coins> dearest;  // of each lower nonce
  const auto count = [&](const Spend& spend) {
    if (spend.nonce >= pending.next_nonce() && spend.nonce < terms.nonce)
      dearest[spend.nonce] = std::max<Coins>(dearest[spend.nonce], spend.cost);
  };
  for (const auto& [nonce, entry] : pending.spends().entries()) count(entry.spend);
  for (const auto& [nonce, header] : in_flight) count(Terms::of(header));
  Coins cost = terms.cost;
  for (const auto& [nonce, each] : dearest) cost += each;
  return cost <= pending.balance();
}

}  // namespace

AccountPolicy::AccountPolicy(const Context& context, const Chain& chain)
    : Policy(context),
      chain_(chain),
      heard_(context.secret),
      payers_(context.secret),
      market_(context.settings.chain_ledger, chain.traits().min_size),
      rolled_back_(SaltedHasher{context.secret}) {}

void AccountPolicy::reload() {
  payers_.clear();
  market_ = FeeMarket(settings().chain_ledger, chain_.traits().min_size);
  queue_.clear();
  unsorted_.clear();
  previews_.clear();
  next_place_.reset();
  if (started_ || settings().chain_ledger || ledger().height() > 0) start();
}

void AccountPolicy::start() {
  started_ = true;
  loading_ = whole_pool();
  loaded_ = loading_.done();
}

std::size_t AccountPolicy::load_next() {
  const Position position = std::exchange(loading_.next, pool().skip_confirmed(loading_.next + 1));
  const PoolEntry entry = entry_at(pool(), position);
  const auto raw = entry.present && !is_settled(entry.fate) ? pool().body(position) : std::nullopt;
  if (!raw) return 1;
  Policy::appended(position, raw->header());
  heard_.remove(raw->header());
  const Terms terms = Terms::of(*raw);
  enrol(terms.payer).add_other(terms, position);
  review_later(terms.payer);
  note_coverage_change(position);
  return kCostOfBody;
}

PendingSpends AccountPolicy::nothing_pending(const PublicKey& key) const {
  const Account settled = account(key);
  return {settled, cap_of(settled, settings().sender_cap), chain_.traits().min_size};
}

AccountPolicy::Payer& AccountPolicy::enrol(const PublicKey& key) {
  Payer* payer = payers_.find(key);
  if (payer != nullptr) return *payer;
  if (const auto place = payers_.soon_taken()) {
    payers_.prefetch(*place);
    market_.prefetch(*place);
  }
  return payers_.insert(key, nothing_pending(key));
}

void AccountPolicy::doubt_if_rival_expired(const PublicKey& key, Payer& payer, std::uint64_t nonce) const {
  const Minute expiry = settings().chain_ledger ? pool().last_expired(key, nonce) : 0;
  if (expiry == 0 || !counts_as_rival(expiry, by_both_clocks())) return;
  payer.first_in_doubt = std::min(payer.first_in_doubt, nonce);
  payer.review_at = std::min(payer.review_at, expiry + kMinutesRivalsLinger);
}

SpendVerdict AccountPolicy::verdict_for_peers(const PendingSpends& pending, const Spend& spend) const {
  const SpendVerdict found = pending.verdict_past_decoys(spend, now().minute);
  const bool allowed = may_lag_ && found == SpendVerdict::kOverCap && pending.fits_if_ledger_lags(spend);
  return allowed ? SpendVerdict::kTake : found;
}

SpendVerdict AccountPolicy::affords(const Terms& terms) const {
  const Payer* payer = find(terms.payer);
  // The ledger shows all of a block's accounts before the last of its pieces has come.
  if (payer != nullptr && terms.nonce < account(terms.payer).next_nonce) return SpendVerdict::kSpent;
  return payer != nullptr ? verdict_for_peers(payer->pending, terms)
                          : nothing_pending(terms.payer).verdict(terms);
}

bool AccountPolicy::would_be_shown(const Terms& terms) const {
  const Payer* payer = find(terms.payer);
  return payer != nullptr && terms.nonce < payer->pending.covered_end() &&
         (!payer->lowest_aside || terms.nonce < payer->lowest_aside->conflict_key);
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
  if (found != SpendVerdict::kTake && !would_be_shown(terms)) return Verdict::kDefer;
  return any_settled(pool().conflicts(header)) ? Verdict::kReject : Verdict::kAccept;
}

void AccountPolicy::prefetch(const Header& header) const {
  Policy::prefetch(header);
  if (!started_) return;
  ledger().prefetch(header.sender);
  payers_.prefetch_place(header.sender);
}

void AccountPolicy::prefetch_payer(const PublicKey& key) const {
  payers_.likely_places(key, [this](PayerTable::Place place) {
    payers_.prefetch(place);
    market_.prefetch(place);
  });
}

SpendVerdict AccountPolicy::room_for_all(const Terms& terms, const InFlight& in_flight,
                                         const PendingSpends& pending) {
  if (const SpendVerdict alone = pending.verdict(terms); alone != SpendVerdict::kTake) return alone;
  Exposure more = pending.spends().added_by(terms);
  // The balance is already without what the lower nonces spent.
  for (auto each = in_flight.lower_bound(pending.next_nonce()); each != in_flight.end();) {
    // By a rival that is counted already. The chain will take only one of the two.
    const Coins held =
        std::max<Coins>(pending.spends().at(each->first).cost, each->first == terms.nonce ? terms.cost : 0);
    Coins dearest = held;
    for (const std::uint64_t nonce = each->first; each != in_flight.end() && each->first == nonce; ++each) {
      const Terms other = Terms::of(each->second);
      // No pool holds a rival that its payer can no longer afford, so that may be cancelled.
      if (nonce != terms.nonce || affords_with_lower(other, in_flight, pending))
        dearest = std::max<Coins>(dearest, other.cost);
      more.bytes += each->second.size;
    }
    more.cost += dearest - held;
  }
  return pending.room_for(more);
}

SpendVerdict AccountPolicy::room_for(const Terms& terms, const InFlight& in_flight,
                                     const PendingSpends& pending) {
  const SpendVerdict found = room_for_all(terms, in_flight, pending);
  const bool is_crowded_out =
      found == SpendVerdict::kUnfunded && affords_with_lower(terms, in_flight, pending);
  if (found != SpendVerdict::kOverCap && !is_crowded_out) return found;
  // Nothing waits for a replacement, so it may not take the money of higher nonces.
  const bool replaces = !pending.spends().of(terms.nonce).empty() || in_flight.contains(terms.nonce);
  const bool frees = !(is_crowded_out && replaces) && frees_its_payer(terms, in_flight, pending);
  return frees ? SpendVerdict::kTake : SpendVerdict::kOverCap;
}

SpendVerdict AccountPolicy::affords_own(const Terms& terms, const InFlight& in_flight) const {
  const Payer* payer = find(terms.payer);
  if (payer == nullptr) return room_for(terms, in_flight, nothing_pending(terms.payer));
  const SpendVerdict found = room_for(terms, in_flight, payer->pending);
  if (found == SpendVerdict::kTake || !(payer->queued || is_overdue(*payer))) return found;
  // That was by the balance of another block, or with spends that have expired. The review will find this.
  return room_for(terms, in_flight, preview(terms.payer, *payer));
}

const PendingSpends& AccountPolicy::preview(const PublicKey& key, const Payer& payer) const {
  if (const auto known = previews_.find(key); known != previews_.end()) return known->second;
  PendingSpends reviewed = nothing_pending(key);
  for (const SpendsByNonce::Entry& each : in_review_order(payer)) {
    const PoolEntry entry = entry_at(pool(), each.handle);
    if (!entry.present || each.spend.nonce < reviewed.next_nonce()) continue;
    const Fate fate = fate_after_review(entry.fate, each.spend, reviewed);
    if (fate == Fate::kOpen || fate == Fate::kConfirmed) reviewed.add(each.spend, each.handle);
  }
  return previews_.emplace(key, std::move(reviewed)).first->second;
}

std::optional<Refusal> AccountPolicy::judge_own(const Header& header, const InFlight& in_flight) const {
  return judge_terms(Terms::of(header), in_flight, Policy::judge_own(header, in_flight));
}

std::optional<Refusal> AccountPolicy::judge_replacement(const Header& header,
                                                        const InFlight& in_flight) const {
  return judge_terms(Terms::of(header), in_flight, judge_rivals(header, in_flight));
}

std::optional<Refusal> AccountPolicy::judge_rivals(const Header& replacement,
                                                   const InFlight& in_flight) const {
  const Terms terms = Terms::of(replacement);
  const std::vector<Position> entries = pool().conflicts(replacement);
  if (any_settled(entries)) return Busy::kConflict;
  std::map<TxId, std::uint64_t> fees;
  for (const Position position : entries) {
    if (const auto raw = pool().body(position)) fees[raw->id()] = Terms::of(*raw).fee;
  }
  for (auto [each, end] = in_flight.equal_range(terms.nonce); each != end; ++each)
    fees[each->second.id] = Terms::of(each->second).fee;
  if (fees.empty()) return std::nullopt;
  const bool has_another = counts_as_rival(pool().last_expired(terms.payer, terms.nonce), now().minute) ||
                           heard_.has_rival_to(replacement, fees.begin()->first);
  if (fees.size() > 1 || has_another) return kReplacedAlready;
  const Coins needed = 2 * Coins{fees.begin()->second};
  if (terms.fee >= needed) return std::nullopt;
  PolicyRefusal refusal = kFeeNotDoubled;
  refusal.needed = static_cast<std::uint64_t>((needed + terms.size - 1) / terms.size);
  return refusal;
}

std::optional<Refusal> AccountPolicy::judge_terms(const Terms& terms, const InFlight& in_flight,
                                                  std::optional<Refusal> by_rivals) const {
  const bool chained = settings().chain_ledger;
  if (chained && !pays(terms, kChainFeePerByte)) return kFeeTooLow;
  if (terms.nonce < account(terms.payer).next_nonce) return Busy::kConflict;
  if (by_rivals) return by_rivals;
  const SpendVerdict found = chained ? affords_own(terms, in_flight) : SpendVerdict::kTake;
  if (found == SpendVerdict::kUnfunded) return kUnfunded;
  if (found != SpendVerdict::kTake) return Busy::kQueueFull;
  // No fee gets a payment into a pool that is full, and the relay says so itself.
  const bool has_room = pool().bytes() < settings().pool_bytes - settings().headroom();
  if (has_room && !pays(terms, min_fee())) return kFeeTooLow;
  return std::nullopt;
}

std::uint64_t AccountPolicy::min_fee() const { return least_fee(settings(), pool().bytes()); }

void AccountPolicy::sort_for_survey() {
  sorts_again_at_ = now().time;
  for (const PublicKey& key : unsorted_) {
    const Payer& payer = *find(key);
    sorts_again_at_ +=
        kRestPerSortedSpend * (std::ssize(payer.pending.spends().entries()) + std::ssize(payer.others));
    review_later(key);
  }
  surveying_ = true;
}

bool AccountPolicy::survey() {
  if (!started_) {
    start();
    surveying_ = true;
  }
  if (!surveying_ && !unsorted_.empty() && now().time >= sorts_again_at_) sort_for_survey();
  if (surveying_) work();
  surveying_ &= has_work();
  return !surveying_ && loaded_;
}

PolicyData AccountPolicy::pending_account(const PublicKey& key, const Unsettled& counted) const {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> costs;  // with their nonces
  const auto count = [&](const SpendsByNonce::Entry& entry) {
    if (entry.handle < counted.before && entry.spend.expiry > expired_through_)
      costs.emplace_back(entry.spend.nonce, entry.spend.cost);
  };
  if (const Payer* payer = find(key)) {
    for (const auto& [nonce, entry] : payer->pending.spends().entries()) count(entry);
    if (!settings().chain_ledger) std::ranges::for_each(payer->others, count);  // they only await a review
  }
  for (const auto& [nonce, header] : counted.in_flight) costs.emplace_back(nonce, Terms::of(header).cost);
  if (!std::ranges::is_sorted(costs)) std::ranges::sort(costs);

  const Account settled = account(key);
  Account pending = settled;
  for (auto each = costs.begin(); each != costs.end(); ++each) {
    const auto [nonce, cost] = *each;
    if (nonce < settled.next_nonce || (each + 1 != costs.end() && each[1].first == nonce)) continue;
    pending.balance -= std::min(pending.balance, cost);
    if (nonce == pending.next_nonce && nonce < UINT64_MAX) ++pending.next_nonce;
  }
  return pending;
}

std::optional<std::vector<Position>> AccountPolicy::best_at(std::size_t bytes, Now latest) const {
  const Minute soon = latest.minute + (latest.rest_of_minute() <= tuning::kPromisedSpread ? 1 : 0);
  const bool reviewed = !has_work() && soon <= now().minute + 1;
  return market_.best(payers_, bytes, std::max(soon, expired_through_), reviewed);
}

std::optional<PolicyData> AccountPolicy::account_after(const Header& header,
                                                       const PolicyData& account) const {
  const Terms terms = Terms::of(header);
  const auto [balance, next_nonce] = Account::of(account);
  const bool is_paid_for = !settings().chain_ledger || (terms.cost <= balance && !terms.underpaid);
  if (terms.nonce != next_nonce || next_nonce == UINT64_MAX || !is_paid_for) return std::nullopt;
  return Account{balance - std::min(balance, terms.cost), next_nonce + 1};
}

double AccountPolicy::bid(const Header& header) const {
  return static_cast<double>(Terms::of(header).fee) / header.size;
}

std::vector<bool> AccountPolicy::fit_together(std::span<const Header> headers) const {
  const Payer* payer = find(headers.front().sender);
  PendingSpends trial = payer != nullptr ? payer->pending : nothing_pending(headers.front().sender);
  std::vector<bool> fits;
  for (const Header& header : headers) {
    const Terms terms = Terms::of(header);
    fits.push_back(verdict_for_peers(trial, terms) == SpendVerdict::kTake);
    if (fits.back()) trial.add(terms, 0);
  }
  return fits;
}

std::size_t AccountPolicy::most_in_stems(const PublicKey& key) const {
  if (!settings().chain_ledger) return SIZE_MAX;
  const PendingSpends limits = nothing_pending(key);
  return PendingSpends::kMostSpends *
         std::min<std::uint64_t>(limits.cap(), limits.balance() / kChainFeePerByte);
}

std::optional<Time> AccountPolicy::covered_since(const TxId& id) const {
  const auto position = settings().chain_ledger ? pool().find(id) : std::nullopt;
  const auto raw = position && fate_of(*position) == Fate::kOpen ? pool().body(*position) : std::nullopt;
  const Payer* payer = raw ? find(raw->header().sender) : nullptr;
  if (payer == nullptr) return std::nullopt;
  const SpendsByNonce::Entries& entries = payer->pending.spends().entries();
  const auto found = entries.find(raw->header().conflict_key);
  if (found == entries.end() || found->second.covered_since == kNever) return std::nullopt;
  const auto in_time = [&](const auto& each) {
    return Payer::in_time_for_cover(each.second.spend, now().minute);
  };
  if (is_overdue(*payer) && !std::all_of(entries.begin(), std::next(found), in_time)) return std::nullopt;
  return found->second.covered_since;
}

bool AccountPolicy::wants_to_hear(const Header& header) const {
  if (!settings().chain_ledger || header.expiry > now().minute + tuning::kFurthestRival ||
      !counts_as_rival(header.expiry, now().minute))
    return false;
  const Account payer = account(header.sender);
  return payer != Account{} && header.conflict_key >= payer.next_nonce &&
         pays(Terms::of(header), kChainFeePerByte) && !heard_.has(header);
}

void AccountPolicy::heard(const Header& header) {
  heard_.add(header);
  Payer* payer = payers_.find(header.sender);
  if (payer == nullptr) return;
  if (!payer->queued) show_or_set_aside(header.sender, *payer);
  update_cover(header.sender, *payer);
}

void AccountPolicy::set_covered(const SpendsByNonce::Entry& entry, bool covered) {
  if (covered == (entry.covered_since != kNever)) return;
  entry.covered_since = covered ? now().time : kNever;
  note_coverage_change(entry.handle);
}

void AccountPolicy::show_or_set_aside(const PublicKey& key, const Payer& payer) {
  if (!payer.lowest_aside) return;
  const auto [nonce, position] = *payer.lowest_aside;
  const PoolEntry entry = entry_at(pool(), position);
  const bool may_be_covered_elsewhere =
      pool().dropped(key) != nullptr && heard_.first_in_doubt(key, payer.pending.next_nonce()) <= nonce;
  const bool shown = nonce < payer.pending.covered_end() || may_be_covered_elsewhere;
  if (entry.present && !is_settled(entry.fate)) change_fate(position, shown ? Fate::kOpen : Fate::kDeferred);
}

void AccountPolicy::update_cover(const PublicKey& key, Payer& payer) {
  const std::uint64_t next_nonce = payer.pending.next_nonce();
  std::uint64_t end =
      std::min({payer.pending.covered_end(), payer.first_in_doubt, heard_.first_in_doubt(key, next_nonce)});
  if (const DroppedRange* dropped = pool().dropped(key);
      dropped != nullptr && counts_as_rival(dropped->expiry, by_both_clocks())) {
    end = std::min(end, first_nonce_in(*dropped, next_nonce));
    payer.review_at = std::min(payer.review_at, static_cast<Minute>(dropped->expiry) + kMinutesRivalsLinger);
  }
  end = std::min(end, payer.first_untimely);
  const std::uint64_t before = std::exchange(payer.covered_end, end);
  const SpendsByNonce::Entries& entries = payer.pending.spends().entries();
  const auto last = entries.lower_bound(std::max(before, end));
  for (auto each = entries.lower_bound(std::min(before, end)); each != last; ++each)
    set_covered(each->second, each->first < end);
}

bool AccountPolicy::counts_against(const PublicKey& key, Position position) const {
  const Payer* payer = find(key);
  return payer != nullptr && std::ranges::any_of(payer->pending.spends().entries(), [&](const auto& each) {
           return each.second.handle == position;
         });
}

void AccountPolicy::note_coverage_change(Position position) {
  if (coverage_changes_) coverage_changes_->insert(position);
}

std::optional<Position> AccountPolicy::poll_coverage_change() {
  if (!settings().chain_ledger) return std::nullopt;
  if (!coverage_changes_) {
    coverage_changes_.emplace();
    naming_ = whole_pool();
  }
  if (!coverage_changes_->empty()) return coverage_changes_->extract(coverage_changes_->begin()).value();
  while (!naming_.done()) {
    const Position position = std::exchange(naming_.next, pool().skip_confirmed(naming_.next + 1));
    if (const PoolEntry entry = entry_at(pool(), position); entry.present && !is_settled(entry.fate))
      return position;
  }
  return std::nullopt;
}

void AccountPolicy::change_fate(Position position, Fate fate) {
  if (!is_settled(fate) && fate != fate_of(position)) note_coverage_change(position);
  set_fate(position, fate);
}

void AccountPolicy::appended(Position position, const Header& header) {
  if (!started_) return;
  previews_.erase(header.sender);
  Policy::appended(position, header);
  Terms terms = Terms::of(header);
  terms.settled = is_settled(fate_of(position));
  heard_.remove(header);  // even if it is settled, since its block may be dropped
  // A step's accounts follow its blocks, and show each of those nonces as spent. Nobody has fetched this one.
  if (settings().chain_ledger && fate_of(position) == Fate::kConfirmed) return;
  if (terms.nonce < account(terms.payer).next_nonce) {
    if (terms.settled) return;
    enrol(terms.payer).add_other(terms, position);
    return loading_.done() ? review(terms.payer) : review_later(terms.payer);
  }
  // A review now would miss the payer's spends that have yet to be loaded.
  if (settings().chain_ledger && !loading_.done()) {
    if (fate_of(position) == Fate::kOpen) change_fate(position, Fate::kDeferred);
    enrol(terms.payer).add_other(terms, position);
    return review_later(terms.payer);
  }
  if (const Payer* waiting = queue_.empty() ? nullptr : find(terms.payer);
      waiting != nullptr && waiting->queued)
    review(terms.payer);
  Payer& payer = enrol(terms.payer);
  if (settings().chain_ledger && verdict_for_peers(payer.pending, terms) != SpendVerdict::kTake &&
      fate_of(position) == Fate::kOpen) {
    change_fate(position, Fate::kDeferred);
    payer.add_aside(terms, position);
  } else if (!settings().chain_ledger && payer.pending.spends().entries().size() >= kMostSortedOnArrival) {
    payer.add_other(terms, position);
    unsorted_.insert(terms.payer);
  } else {
    payer.add_pending(terms, position, now().minute);
    market_.added(payer, terms);
    doubt_if_rival_expired(terms.payer, payer, terms.nonce);
  }
  // The pool may have dropped the entry that is to be shown.
  if (payer.lowest_aside && !entry_at(pool(), payer.lowest_aside->position).present)
    return review(terms.payer);
  show_or_set_aside(terms.payer, payer);
  update_cover(terms.payer, payer);
}

Fate AccountPolicy::fate_after_review(Fate fate, const Spend& spend, const PendingSpends& lower) const {
  if (is_settled(fate)) return fate;
  const SpendVerdict found = lower.verdict_past_decoys(spend, now().minute);
  if (found == SpendVerdict::kSpent) return Fate::kReplaced;
  if (!settings().chain_ledger) return Fate::kOpen;
  // An open ledger took it, or a block that has been dropped.
  if (spend.underpaid) return Fate::kDeferred;
  if (found == SpendVerdict::kTake) return Fate::kOpen;
  // The cap keeps a spend out, but evicts none.
  return found == SpendVerdict::kOverCap ? fate : Fate::kDeferred;
}

AccountPolicy::Spends AccountPolicy::in_review_order(const Payer& payer) const {
  Spends all(payer.others.begin(), payer.others.end());
  all.reserve(all.size() + payer.pending.spends().entries().size());
  for (const auto& [nonce, entry] : payer.pending.spends().entries()) all.push_back(entry);
  const auto nonce_of = [](const SpendsByNonce::Entry& entry) { return entry.spend.nonce; };
  if (std::ranges::adjacent_find(all, std::greater_equal(), nonce_of) == all.end()) return all;
  // Within a nonce, what is open keeps its place. An entry that was reopened may be here twice, and has had a
  // break in its cover.
  const auto rank = [&](const SpendsByNonce::Entry& entry) {
    return std::tuple(fate_of(entry.handle), entry.handle, entry.covered_since != kNever);
  };
  std::ranges::sort(all, [&](const SpendsByNonce::Entry& one, const SpendsByNonce::Entry& other) {
    return one.spend.nonce != other.spend.nonce ? one.spend.nonce < other.spend.nonce
                                                : rank(one) < rank(other);
  });
  all.erase(std::ranges::unique(all, {}, &SpendsByNonce::Entry::handle).begin(), all.end());
  return all;
}

void AccountPolicy::review(const PublicKey& key) {
  previews_.erase(key);
  unsorted_.erase(key);
  Payer& payer = *payers_.find(key);
  const Spends all = in_review_order(payer);
  for (const SpendsByNonce::Entry& each : all) pool().prefetch(each.handle);
  market_.withdraw(payer);
  static_cast<PayerSpends&>(payer) = {.pending = nothing_pending(key)};
  const std::uint64_t next_nonce = payer.pending.next_nonce();
  for (auto [spend, position, covered_since] : all) {
    const PoolEntry entry = entry_at(pool(), position);
    if (!entry.present) continue;
    const Fate fate = fate_after_review(entry.fate, spend, payer.pending);
    if (fate != Fate::kDeferred || payer.lowest_aside) change_fate(position, fate);
    if (spend.nonce < next_nonce && fate_of(position) == Fate::kDeferred) payer.add_spent(spend, position);
    if (fate == Fate::kReplaced || spend.nonce < next_nonce) continue;
    if (fate == Fate::kDeferred) {
      payer.add_aside(spend, position);
    } else {
      spend.settled = is_settled(fate);
      payer.add_pending(spend, position, now().minute).covered_since = covered_since;
      doubt_if_rival_expired(key, payer, spend.nonce);
    }
  }
  market_.enter(payer);
  payer.others.shrink_to_fit();
  show_or_set_aside(key, payer);
  update_cover(key, payer);
  const SpendsByNonce::Entries& kept = payer.pending.spends().entries();
  for (auto each = kept.lower_bound(payer.covered_end); each != kept.end(); ++each)
    set_covered(each->second, false);
  if (kept.empty() && payer.others.empty()) payers_.erase(payer);
}

bool AccountPolicy::is_done(const Payer& payer, const Account& account) const {
  const SpendsByNonce::Entries& entries = payer.pending.spends().entries();
  return payer.others.empty() && !payer.queued && entries.lower_bound(account.next_nonce) == entries.end() &&
         std::ranges::all_of(entries,
                             [&](const auto& each) { return is_settled(fate_of(each.second.handle)); });
}

void AccountPolicy::block_added(const Block& block) {
  if (!started_) start();
  if (!block.partial) {
    const Duration took = block_at_ == kLongAgo ? Duration{} : now().time - block_at_;
    const Duration before = std::exchange(block_took_, took);
    // One long wait may be an outage. Two in a row are the chain's pace.
    block_due_ = now().time + (may_lag_ ? std::min(took, before) : took) + tuning::kKeepingUp;
    block_at_ = now().time;
    may_lag_ = false;
  }
  previews_.clear();
  Policy::block_added(block);
  for (const AccountUpdate& update : block.accounts) {
    const AccountUpdate& soon = some_way_after(update, block.accounts);
    const AccountUpdate& next = some_way_after(soon, block.accounts);
    payers_.prefetch_place(some_way_after(next, block.accounts).key);
    prefetch_payer(next.key);
    if (const Payer* coming = find(soon.key);
        coming != nullptr && !coming->pending.spends().entries().empty())
      pool().prefetch(coming->pending.spends().entries().begin()->second.handle);
    Payer* payer = payers_.find(update.key);
    if (payer == nullptr) continue;
    if (!is_done(*payer, Account::of(update.account))) {
      review_later(update.key);
      continue;
    }
    market_.withdraw(*payer);
    payers_.erase(*payer);
  }
  if (!settings().chain_ledger) review_payers_of(block);
  // A snapshot that confirms a dropped payment again need not name its payer, whom the rollback has enrolled.
  for (const RawTx& raw : follows_rollback_ ? std::span(block.transactions) : std::span<const RawTx>())
    review_later(raw.header().sender);
  follows_rollback_ &= block.partial;
  confirmed_in_block_ += block.confirmed.size();
  block_is_whole_ = !block.partial;
  if (!block.partial) work();
}

// With an open ledger, a chain need not state the accounts that its block has changed.
void AccountPolicy::review_payers_of(const Block& block) {
  for (const TxId& id : block.confirmed) {
    const auto position = pool().find(id);
    if (const auto raw = position ? pool().body(*position) : std::nullopt) review_later(raw->header().sender);
  }
}

void AccountPolicy::rolled_back(const Rollback& rollback) {
  if (!started_) start();
  follows_rollback_ |= !rollback.unconfirmed.empty();
  for (const AccountUpdate& update : rollback.accounts) {
    rolled_back_.insert(update.key, true);
    review_later(update.key);
  }
  // No index leads from a payer to its replaced entries, and reorganisations are too rare to keep one.
  if (!rollback.accounts.empty()) reopening_ = whole_pool();
  std::vector<Position> rivals;
  for (const TxId& id : rollback.unconfirmed) {
    const auto position = pool().find(id);
    const auto raw =
        position && fate_of(*position) == Fate::kConfirmed ? pool().body(*position) : std::nullopt;
    if (!raw) continue;
    rolled_back_.insert(raw->header().sender, true);
    reopen(*position, Terms::of(*raw));
    std::ranges::copy(pool().conflicts(raw->header()), std::back_inserter(rivals));
  }
  for (const Position position : still_replaced(rollback)) {
    if (const auto raw = pool().body(position)) rolled_back_.insert(raw->header().sender, true);
    rivals.push_back(position);
  }
  for (const Position rival : rivals) reopen_if_replaced_by_dropped(rival, /*named=*/true);
  if (!rollback.partial) work();  // or each piece would have the same payers reviewed again
}

void AccountPolicy::reopen(Position position, const Terms& terms) {
  change_fate(position, Fate::kOpen);
  enrol(terms.payer).add_other(terms, position);
  review_later(terms.payer);
}

void AccountPolicy::reopen_if_replaced_by_dropped(Position position, bool named) {
  const auto raw = fate_of(position) == Fate::kReplaced ? pool().body(position) : std::nullopt;
  if (!raw) return;
  const Terms terms = Terms::of(*raw);
  const auto is_confirmed = [&](Position rival) { return fate_of(rival) == Fate::kConfirmed; };
  const bool needs_rival =
      terms.nonce >= account(terms.payer).next_nonce || (named && ledger().spent_unlisted(raw->header()));
  if (rolled_back_.find(terms.payer) != nullptr && needs_rival &&
      std::ranges::none_of(pool().conflicts(raw->header()), is_confirmed))
    reopen(position, terms);
}

std::size_t AccountPolicy::reopen_next() {
  std::size_t cost = 1;
  reopening_.next = pool().skip_confirmed(reopening_.next);
  const Position to = std::min<Position>(reopening_.end, reopening_.next + kLooksForOne);
  reopening_.next = scan(pool(), reopening_.next, to, [&](Position position, const PoolEntry& entry) {
    if (entry.fate != Fate::kReplaced) return true;
    reopen_if_replaced_by_dropped(position, /*named=*/false);
    cost += kCostOfBody;
    return true;
  });
  return cost;
}

void AccountPolicy::review_later(const PublicKey& key) {
  previews_.erase(key);
  Payer* payer = payers_.find(key);
  if (payer != nullptr && !std::exchange(payer->queued, true)) queue_.push_back(payer->place);
}

std::size_t AccountPolicy::review_next() {
  const Payer* payer = payers_.at(queue_.front());
  queue_.pop_front();
  if (queue_.size() > 2) payers_.prefetch(queue_[2]);
  if (const Payer* next = queue_.empty() ? nullptr : payers_.at(queue_.front())) ledger().prefetch(next->key);
  if (payer == nullptr || !payer->queued) return 1;
  const std::size_t spends = payer->pending.spends().entries().size() + payer->others.size();
  review(payer->key);
  return kCostOfPayer + spends;
}

void AccountPolicy::review_due(Minute minute) {
  if (payers_.empty()) return;
  due_by_ = has_work() ? std::max(due_by_, minute) : minute;
  next_place_ = 0;
  work();
}

std::size_t AccountPolicy::sweep_next() {
  const PayerTable::Place from = next_place_.value();
  const auto to =
      static_cast<PayerTable::Place>(std::min<std::size_t>(from + kLooksForOne, payers_.places()));
  next_place_ = to < payers_.places() ? std::optional(to) : std::nullopt;
  const std::size_t queued_before = queue_.size();
  for (PayerTable::Place place = from; place < to; ++place) {
    const Payer* payer = payers_.at(place);
    // Only a review forgets what the pool has dropped.
    if (payer != nullptr &&
        (payer->review_at <= due_by_ || (!payer->others.empty() && pool().dropped(payer->key) != nullptr)))
      review_later(payer->key);
  }
  return 1 + queue_.size() - queued_before;
}

bool AccountPolicy::is_overdue(const Payer& payer) const { return has_work() && payer.review_at <= due_by_; }

bool AccountPolicy::has_work() const {
  return !loading_.done() || !reopening_.done() || next_place_ || !queue_.empty() || loosened_ ||
         block_is_overdue();
}

// Reviews come after the passes over the pool, which may give one payer more to review again and again.
void AccountPolicy::work() {
  may_lag_ |= block_is_overdue();
  loosened_ = false;
  for (std::size_t cost = 0; cost < settings().reviewed_at_once && has_work();) {
    cost += !loading_.done()     ? load_next()
            : !reopening_.done() ? reopen_next()
            : !queue_.empty()    ? review_next()
                                 : sweep_next();
  }
  loaded_ |= !has_work();
  if (reopening_.done() && !rolled_back_.empty()) rolled_back_.clear();
  if (!has_work() && std::exchange(block_is_whole_, false))
    market_.block_ended(std::exchange(confirmed_in_block_, 0));
}

void AccountPolicy::forget_old_rivals() {
  for (const PublicKey& key : heard_.expire(by_both_clocks())) review_later(key);
}

void AccountPolicy::minute_changed() {
  const bool went_back = now().minute < std::exchange(latest_minute_, now().minute);
  forget_old_rivals();
  review_due(went_back ? ~Minute{0} : now().minute);
}

void AccountPolicy::expired(Minute minute) {
  expired_through_ = minute;
  previews_.clear();
  forget_old_rivals();
  review_due(minute);
  if (coverage_changes_)
    coverage_changes_->erase(coverage_changes_->begin(), coverage_changes_->lower_bound(pool().begin()));
}

}  // namespace larkspur
