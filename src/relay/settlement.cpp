#include "relay/settlement.hpp"

#include "relay/fees.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kMostSpends = 2;
// First spends of the least size, each with a second of the largest, rounded up.
constexpr std::size_t kMostInflation = 2 + layout::kMaxSize / layout::kMinSize;

}  // namespace

Settlement::Settlement(Context context, const Ledger& ledger, PoolSummary& summary)
    : context_(context), ledger_(ledger), summary_(summary), open_(context.random.table_salt()) {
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

Verdict Settlement::verdict(const RawTx& raw, const Exposure& besides) const {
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
  if (rivals.empty()) return affords(terms, besides);
  return terms.cost <= account.balance ? Verdict::kTake : Verdict::kUnfunded;
}

Verdict Settlement::affords(const Terms& terms, const Exposure& besides) const {
  const Account account = ledger_.account(terms.payer);
  if (terms.nonce < account.next_nonce) return Verdict::kSpent;
  if (terms.cost > account.balance) return Verdict::kUnfunded;
  if (const std::size_t rivals = open_.spends(terms.payer).count(terms.nonce); rivals > 0)
    return rivals < kMostSpends ? Verdict::kTake : Verdict::kThirdSpend;
  Exposure exposure = open_.exposure(terms.payer);
  exposure += besides;
  if (exposure.cost + terms.cost > account.balance) return Verdict::kOverdrawn;
  return exposure.bytes + terms.size > context_.settings.payer_cap ? Verdict::kOverCap : Verdict::kTake;
}

std::size_t Settlement::quota(const PublicKey& payer) const {
  return std::min<std::uint64_t>(context_.settings.payer_cap,
                                 ledger_.account(payer).balance / kChainFeePerByte);
}

std::size_t Settlement::most_held(const PublicKey& payer) const {
  return context_.settings.chain_ledger ? kMostInflation * quota(payer) : SIZE_MAX;
}

std::size_t Settlement::most_in_stems(const PublicKey& payer) const {
  return context_.settings.chain_ledger ? kMostSpends * quota(payer) : SIZE_MAX;
}

bool Settlement::takes_pair(const PublicKey& payer) const {
  const Exposure exposure = open_.exposure(payer);
  return exposure.double_spends == 0 && exposure.bytes <= quota(payer);
}

void Settlement::appended(Position position, const Transaction& transaction) {
  if (!started_) return;
  const Terms terms = Terms::of(transaction.raw());
  open_.add(terms, position);
  if (ledger_.confirmed(transaction.id())) {
    confirm(position);
  } else if (spent(terms, {}, context_.pool.conflicts(transaction.raw()))) {
    settle(position, Fate::kReplaced);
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
  bool revived = false;
  Coins owed = 0;  // for the lower nonces
  std::uint64_t last_nonce = 0;
  std::uint64_t last_cost = 0;
  for (const auto& [nonce, spend] : open_.spends(payer)) {
    if (nonce < account.next_nonce) {
      replaced.push_back(spend.handle);
      continue;
    }
    if (!context_.settings.chain_ledger) break;
    if (std::exchange(last_nonce, nonce) != nonce) owed += std::exchange(last_cost, 0);
    last_cost = std::max(last_cost, spend.cost);
    if (owed + spend.cost > account.balance) {
      stranded_.insert(spend.handle);
    } else {
      revived |= stranded_.erase(spend.handle) > 0;
    }
  }
  for (const Position position : replaced) settle(position, Fate::kReplaced);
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

void Settlement::expired() {
  const auto gone = [&](Position position) { return !entry_at(context_.pool, position).present; };
  open_.remove_if(gone);
  boost::unordered::erase_if(stranded_, gone);
}

}  // namespace larkspur
