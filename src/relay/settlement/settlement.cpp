#include "relay/settlement/settlement.hpp"

#include <set>

#include "relay/settlement/fees.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kMostSpends = 2;
// First spends of the least size, each with a second of the largest, rounded up.
constexpr std::size_t kMostInflation = 2 + layout::kMaxSize / layout::kMinSize;
constexpr std::size_t kOverdraftNonces = 3;

// What the highest nonces cost, among these spends and one of a new nonce.
Coins overdraft_for(const Commitments::Spends& spends, const Terms& terms) {
  Coins cost = 0;
  bool counted = false;
  auto spend = spends.rbegin();
  for (std::size_t nonces = 0; nonces < kOverdraftNonces; ++nonces) {
    if (!counted && (spend == spends.rend() || spend->first < terms.nonce)) {
      cost += terms.cost;
      counted = true;
    } else if (spend != spends.rend()) {
      std::uint64_t dearest = 0;
      for (const std::uint64_t nonce = spend->first; spend != spends.rend() && spend->first == nonce; ++spend)
        dearest = std::max(dearest, spend->second.cost);
      cost += dearest;
    }
  }
  return cost;
}

}  // namespace

Settlement::Settlement(Context context, const Ledger& ledger, PoolSummary& summary)
    : context_(context),
      ledger_(ledger),
      summary_(summary),
      open_(context.random.table_salt()),
      latest_pairs_(0, SaltedHasher{context.random.table_salt()}) {
  if (context.settings.chain_ledger || ledger.height() > 0) start();
}

void Settlement::start() {
  started_ = true;
  const Pool& pool = context_.pool;
  boost::unordered_flat_set<PublicKey, SaltedHasher> payers(0, SaltedHasher{context_.random.table_salt()});
  for (Position position = pool.begin(); position < pool.end(); ++position) {
    const PoolEntry entry = entry_at(pool, position);
    if (!entry.present || entry.fate != Fate::kOpen) continue;
    if (const auto raw = pool.body(position)) {
      appended(position, Transaction::checked_earlier(*raw));
      payers.insert(Terms::of(*raw).payer);
    }
  }
  for (const PublicKey& payer : payers) review(payer);
}

bool Settlement::spent(const Terms& terms, const Account& account, std::span<const Position> rivals) const {
  return terms.nonce < account.next_nonce ||
         std::ranges::any_of(
             rivals, [&](Position rival) { return entry_at(context_.pool, rival).fate != Fate::kOpen; });
}

Verdict Settlement::verdict(const RawTx& raw, const Exposure& besides, Overdraft overdraft) const {
  const std::vector<Position> rivals = context_.pool.conflicts(raw);
  if (!started_) return rivals.size() < kMostSpends ? Verdict::kTake : Verdict::kThirdSpend;
  if (ledger_.confirmed(raw.id())) return Verdict::kConfirmed;
  const bool chained = context_.settings.chain_ledger;
  if (chained && !pays(raw, kChainFeePerByte)) return Verdict::kFeeTooLow;
  const Terms terms = Terms::of(raw);
  const Account account = ledger_.account(terms.payer);
  if (spent(terms, account, rivals)) return Verdict::kSpent;
  if (rivals.size() >= kMostSpends) return Verdict::kThirdSpend;
  if (!chained) return Verdict::kTake;
  if (rivals.empty()) return affords(terms, besides, overdraft);
  return terms.cost <= account.balance ? Verdict::kTake : Verdict::kUnfunded;
}

Verdict Settlement::affords(const Terms& terms, const Exposure& besides, Overdraft overdraft) const {
  const Account account = ledger_.account(terms.payer);
  if (terms.nonce < account.next_nonce) return Verdict::kSpent;
  if (terms.cost > account.balance) return Verdict::kUnfunded;
  const Commitments::Spends& spends = open_.spends(terms.payer);
  if (const std::size_t rivals = spends.count(terms.nonce); rivals > 0)
    return rivals < kMostSpends ? Verdict::kTake : Verdict::kThirdSpend;
  Exposure exposure = open_.exposure(terms.payer);
  exposure += besides;
  const Coins credit = overdraft == Overdraft::kAllowed ? overdraft_for(spends, terms) : 0;
  if (exposure.cost + terms.cost > account.balance + credit) return Verdict::kOverdrawn;
  return exposure.bytes + terms.size > context_.settings.payer_cap ? Verdict::kOverCap : Verdict::kTake;
}

std::size_t Settlement::paid_for(const PublicKey& payer) const {
  return std::min<std::uint64_t>(context_.settings.payer_cap,
                                 ledger_.account(payer).balance / kChainFeePerByte);
}

std::size_t Settlement::quota(const PublicKey& payer) const {
  const std::size_t bytes = paid_for(payer);
  return std::min(context_.settings.payer_cap, bytes + kOverdraftNonces * std::min(bytes, layout::kMaxSize));
}

std::size_t Settlement::most_held(const PublicKey& payer) const {
  return context_.settings.chain_ledger ? kMostInflation * quota(payer) : SIZE_MAX;
}

std::size_t Settlement::most_in_stems(const PublicKey& payer) const {
  return context_.settings.chain_ledger ? kMostSpends * paid_for(payer) : SIZE_MAX;
}

bool Settlement::takes_pair(const PublicKey& payer) const {
  const Exposure exposure = open_.exposure(payer);
  if (exposure.double_spends > 0) return false;
  if (exposure.bytes <= quota(payer)) return true;
  // A block that took its money has put it there, unless a pair did.
  const auto latest = latest_pairs_.find(payer);
  return exposure.bytes <= context_.settings.payer_cap &&
         (latest == latest_pairs_.end() || !any_open(latest->second));
}

bool Settlement::any_open(std::span<const Position> positions) const {
  return std::ranges::any_of(positions, [&](Position position) {
    const PoolEntry entry = entry_at(context_.pool, position);
    return entry.present && entry.fate == Fate::kOpen;
  });
}

std::optional<std::pair<Transaction, Transaction>> Settlement::double_spend(const PublicKey& payer) const {
  if (open_.exposure(payer).double_spends == 0) return std::nullopt;
  const Commitments::Spends& spends = open_.spends(payer);
  const auto find_within = [&](std::uint64_t balance) {
    return std::ranges::adjacent_find(spends, [&](const auto& one, const auto& next) {
      return one.first == next.first && std::max(one.second.cost, next.second.cost) <= balance;
    });
  };
  auto found = find_within(ledger_.account(payer).balance);
  if (found == spends.end()) found = find_within(UINT64_MAX);
  if (found == spends.end()) return std::nullopt;
  auto first = context_.pool.body(found->second.handle);
  auto second = context_.pool.body(std::next(found)->second.handle);
  if (!first || !second) return std::nullopt;
  return std::pair(Transaction::checked_earlier(std::move(*first)),
                   Transaction::checked_earlier(std::move(*second)));
}

void Settlement::appended(Position position, const Transaction& transaction) {
  if (!started_) return;
  const Terms terms = Terms::of(transaction.raw());
  open_.add(terms, position);
  if (ledger_.confirmed(transaction.id())) {
    confirm(position);
  } else if (const auto rivals = context_.pool.conflicts(transaction.raw()); spent(terms, {}, rivals)) {
    settle(position, Fate::kReplaced);
  } else if (!rivals.empty() && context_.settings.chain_ledger) {
    latest_pairs_[terms.payer] = {rivals.front(), position};
    if (open_.exposure(terms.payer).double_spends > kOverdraftNonces) return;
    for (const Position rival : rivals) stranded_.erase(rival);
  }
}

void Settlement::settle(Position position, Fate fate) {
  const PoolEntry entry = entry_at(context_.pool, position);
  if (entry.fate == Fate::kConfirmed || entry.fate == fate) return;
  if (entry.fate == Fate::kOpen) {
    summary_.removed(entry);
    stranded_.erase(position);
    if (const auto raw = context_.pool.body(position)) {
      const Terms terms = Terms::of(*raw);
      open_.remove(terms.payer, terms.nonce, position);
    }
  }
  context_.pool.settle(position, fate);
}

void Settlement::confirm(Position position) {
  settle(position, Fate::kConfirmed);
  const auto raw = context_.pool.body(position);
  if (!raw) return;
  for (const Position rival : context_.pool.conflicts(*raw)) {
    const auto other = context_.pool.body(rival);
    if (other && !ledger_.confirmed(other->id())) settle(rival, Fate::kReplaced);
  }
}

bool Settlement::review(const PublicKey& payer) {
  const Account account = ledger_.account(payer);
  std::vector<Position> replaced;
  for (const auto& [nonce, spend] : open_.spends(payer)) {
    if (nonce >= account.next_nonce) break;
    replaced.push_back(spend.handle);
  }
  const bool revived = context_.settings.chain_ledger && strand_unpayable(payer, account);
  for (const Position position : replaced) settle(position, Fate::kReplaced);
  return revived;
}

bool Settlement::strand_unpayable(const PublicKey& payer, const Account& account) {
  const Commitments::Spends& spends = open_.spends(payer);
  bool revived = false;
  Coins owed = 0;  // for the lower nonces
  std::size_t overdrawn = 0;
  std::size_t double_spends = 0;
  for (auto first = spends.lower_bound(account.next_nonce), last = first; first != spends.end();
       first = last) {
    std::uint64_t dearest = 0;
    std::size_t affordable = 0;  // by themselves: no pool would take another
    for (; last != spends.end() && last->first == first->first; ++last) {
      dearest = std::max(dearest, last->second.cost);
      affordable += last->second.cost <= account.balance ? 1 : 0;
    }
    const bool spared =
        affordable > 0 && owed + dearest > account.balance &&
        (overdrawn++ < kOverdraftNonces || (affordable > 1 && double_spends++ < kOverdraftNonces));
    for (auto spend = first; spend != last; ++spend) {
      if ((spared ? 0 : owed) + spend->second.cost > account.balance) {
        stranded_.insert(spend->second.handle);
      } else {
        revived |= stranded_.erase(spend->second.handle) > 0;
      }
    }
    owed += dearest;
  }
  return revived;
}

bool Settlement::apply(const Block& block) {
  if (!started_) start();
  for (const TxId& id : block.confirmed) {
    if (const auto position = context_.pool.find(id)) confirm(*position);
  }
  bool revived = false;
  for (const AccountUpdate& update : block.accounts) revived |= review(update.key);
  return revived;
}

void Settlement::reopen(Position position, const Terms& terms) {
  const PoolEntry entry = entry_at(context_.pool, position);
  context_.pool.settle(position, Fate::kOpen);
  summary_.added(position, entry.id, entry.expiry);
  open_.add(terms, position);
}

void Settlement::undo(const Rollback& rollback) {
  if (!started_) start();
  const Pool& pool = context_.pool;
  const auto has_fate = [&](Position position, Fate fate) { return entry_at(pool, position).fate == fate; };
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
  open_.remove_if([](Position) { return true; });
  stranded_.clear();
  start();
}

void Settlement::expired() {
  const auto gone = [&](Position position) { return !entry_at(context_.pool, position).present; };
  open_.remove_if(gone);
  boost::unordered::erase_if(stranded_, gone);
  boost::unordered::erase_if(latest_pairs_, [&](const auto& each) { return !any_open(each.second); });
}

}  // namespace larkspur
