#include "chain/fee_market.hpp"

#include <queue>

namespace larkspur {
namespace {

using Rivals = std::span<const SpendsByNonce::Entries::value_type>;

double rate_of(const Spend& spend) { return static_cast<double>(spend.fee) / spend.size; }
FeeBand band_of(const Spend& spend) { return larkspur::band_of(spend.fee / spend.size); }
// Rounded up, since a bid of 10.1 goes before a payment at a suggested 10, however late it comes.
FeeBand band_to_match(const Spend& spend) {
  return spend.fee == 0 ? 0 : larkspur::band_of((spend.fee - 1) / spend.size) + 1;
}

// The spend of a nonce that the chain has settled already, or else the best-paying that `may_go`.
const SpendsByNonce::Entry* choose_among(Rivals rivals, const auto& may_go) {
  const SpendsByNonce::Entry* best = nullptr;
  for (const auto& [nonce, each] : rivals) {
    if (!may_go(each)) continue;
    if (each.spend.settled) return &each;
    if (best == nullptr ||
        std::pair(rate_of(each.spend), best->handle) > std::pair(rate_of(best->spend), each.handle))
      best = &each;
  }
  return best;
}

}  // namespace

// The payers, in the order of their first bids. It sorts only as many as a block is likely to need.
class FeeMarket::Openings {
 public:
  struct Opening : Bid {
    PayerTable::Place place = 0;
  };

  Openings(std::span<const Bid> all, const PayerTable& payers, std::size_t likely)
      : all_(all), payers_(payers), wanted_(likely) {}

  // Null if no more fit in this room, which never grows.
  const Opening* peek(std::size_t room) {
    if (next_ == sorted_.size() && more_) sort_next(room);
    return next_ < sorted_.size() ? &sorted_[next_] : nullptr;
  }
  void pop() {
    const Opening& soon = some_way_after(sorted_[next_++], sorted_);
    if (!soon.plain) payers_.prefetch(soon.place);
  }

 private:
  void sort_next(std::size_t room) {
    const Bid last = sorted_.empty() ? Bid{.rate = std::numeric_limits<double>::max()}
                                     : Bid{sorted_.back().rate, sorted_.back().position};
    Bid bar{.rate = -1};  // `wanted_` others are known to beat it
    const auto cut = [&] {
      const auto end = sorted_.begin() + static_cast<std::ptrdiff_t>(wanted_);
      std::ranges::nth_element(sorted_, end, kBetter);
      bar = {end->rate, end->position};
      sorted_.erase(end, sorted_.end());
      more_ = true;
    };
    sorted_.clear();
    more_ = false;
    for (PayerTable::Place place = 0; place < all_.size(); ++place) {
      const Bid& bid = all_[place];
      if (!bid.beats(bar) || bid.size == 0 || bid.size > room || !last.beats(bid)) continue;
      sorted_.push_back({bid, place});
      if (sorted_.size() == 2 * wanted_) cut();
    }
    if (sorted_.size() > wanted_) cut();
    std::ranges::sort(sorted_, kBetter);
    next_ = 0;
    wanted_ *= 2;
  }

  static constexpr auto kBetter = [](const Bid& one, const Bid& other) { return one.beats(other); };
  std::span<const Bid> all_;
  const PayerTable& payers_;
  std::size_t wanted_;
  std::vector<Opening> sorted_;
  std::size_t next_ = 0;
  bool more_ = true;
};

FeeMarket::Bid FeeMarket::Bid::of(const SpendsByNonce::Entry& entry) {
  return {rate_of(entry.spend), entry.handle & (UINT64_MAX >> 16), entry.spend.size & 0x7fffU};
}

bool FeeMarket::affords(const Payer& payer, std::uint64_t spent, const Spend& spend) const {
  return !checks_balances_ || spend.cost <= payer.pending.balance() - spent;
}

void FeeMarket::extend(Payer& payer, std::int64_t sign, bool news, const SpendsByNonce::Entry* unseen) {
  PayerSpends::Run& run = payer.run;
  const auto may_go = [&](const SpendsByNonce::Entry& entry) {
    return &entry != unseen && affords(payer, run.spent, entry.spend);
  };
  const SpendsByNonce::Entries& entries = payer.pending.spends().entries();
  for (auto next = entries.lower_bound(payer.pending.next_nonce() + run.length); next != entries.end();
       ++run.length) {
    const auto first = next;
    std::uint32_t smallest = UINT16_MAX;
    for (; next != entries.end() && next->first == payer.pending.next_nonce() + run.length; ++next)
      smallest = std::min<std::uint32_t>(smallest, next->second.spend.size);
    const auto* chosen = choose_among({&*first, static_cast<std::size_t>(next - first)}, may_go);
    if (chosen == nullptr) return;
    run.spent += chosen->spend.cost;
    if (chosen->spend.settled) continue;
    if (run.lowest == PayerSpends::Run::kNoBid) {
      if (payer.place >= openings_.size()) openings_.resize(payer.place + 1);
      openings_[payer.place] = Bid::of(*chosen);
      openings_[payer.place].size = sign > 0 ? smallest & 0x7fffU : 0;
      openings_[payer.place].plain = entries.size() == 1 && payer.first_untimely == UINT64_MAX;
    }
    run.lowest = std::min(run.lowest, band_to_match(chosen->spend));
    estimator_.add(run.lowest, sign * chosen->spend.size, news);
  }
}

void FeeMarket::count(const Spend& spend, std::int64_t sign) {
  if (!spend.settled) histogram_.add(band_of(spend), sign * spend.size);
}

void FeeMarket::added(Payer& payer, const Spend& spend) {
  usual_size_ += (spend.size - usual_size_) / 256;
  count(spend, 1);
  if (payer.place < openings_.size()) openings_[payer.place].plain = false;
  if (spend.nonce - payer.pending.next_nonce() < payer.run.length) {  // a rival, which is last of its nonce
    payer.run = {};
    extend(payer, -1, /*news=*/true, &payer.pending.spends().of(spend.nonce).back().second);
    payer.run = {};
  }
  extend(payer, 1, /*news=*/true);
}

void FeeMarket::recount(Payer& payer, std::int64_t sign) {
  for (const auto& [nonce, entry] : payer.pending.spends().entries()) count(entry.spend, sign);
  payer.run = {};
  extend(payer, sign, /*news=*/false);
}

void FeeMarket::block_ended(std::size_t confirmed) {
  estimator_.block_ended(static_cast<std::int64_t>(static_cast<double>(confirmed) * usual_size_));
}

std::vector<Position> FeeMarket::best(const PayerTable& payers, std::size_t bytes, Minute expired,
                                      bool reviewed) const {
  struct Candidate : Bid {
    const Payer* payer;
    const Spend* spend;
    std::uint64_t spent;  // before it

    bool operator<(const Candidate& other) const { return other.beats(*this); }
  };
  std::priority_queue<Candidate> candidates;
  const auto offer = [&](const Payer& payer, std::uint64_t nonce, std::uint64_t spent) {
    const auto may_go = [&](const SpendsByNonce::Entry& entry) {
      const Spend& spend = entry.spend;
      return affords(payer, spent, spend) &&
             (spend.settled || (spend.size <= bytes && spend.expiry > expired));
    };
    // No account could move past the very last nonce.
    for (; nonce < UINT64_MAX; ++nonce) {
      const auto* chosen = choose_among(payer.pending.spends().of(nonce), may_go);
      if (chosen == nullptr) return;
      if (!chosen->spend.settled) return candidates.push({Bid::of(*chosen), &payer, &chosen->spend, spent});
      spent += chosen->spend.cost;
    }
  };

  std::vector<Position> block;
  const auto take = [&](const Bid& bid) {
    block.push_back(bid.position);
    bytes -= bid.size;
  };
  Openings openings(openings_, payers, bytes / static_cast<std::size_t>(usual_size_) * 9 / 8 + 1);
  while (bytes >= min_size_) {
    const Openings::Opening* opening = openings.peek(bytes);
    if (opening != nullptr && (candidates.empty() || opening->beats(candidates.top()))) {
      if (opening->size <= bytes && opening->plain && reviewed) {
        take(*opening);  // which saves a visit to its payer, and several cache misses
      } else if (opening->size <= bytes) {
        const Payer& payer = *payers.at(opening->place);
        offer(payer, payer.pending.next_nonce(), 0);
      }
      openings.pop();
      continue;
    }
    if (candidates.empty()) break;
    const Candidate next = candidates.top();
    candidates.pop();
    if (next.size > bytes) {
      offer(*next.payer, next.spend->nonce, next.spent);  // its rival may fit
      continue;
    }
    take(next);
    offer(*next.payer, next.spend->nonce + 1, next.spent + next.spend->cost);
  }
  return block;
}

}  // namespace larkspur
