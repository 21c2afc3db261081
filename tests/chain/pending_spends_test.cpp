#include "chain/pending_spends.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "tests/chain/most_pending_bytes.hpp"

namespace larkspur {
namespace {

// The header's definitions, worked out from scratch for every question.
struct NaivePending {
  std::size_t count(std::uint64_t nonce) const { return std::ranges::count(spends, nonce, &Spend::nonce); }
  static Exposure exposure(const std::vector<Spend>& some) {
    std::map<std::uint64_t, std::uint64_t> dearest;
    Exposure sum;
    for (const Spend& spend : some) {
      dearest[spend.nonce] = std::max(dearest[spend.nonce], spend.cost);
      sum.bytes += spend.size;
    }
    for (const auto& [nonce, cost] : dearest) sum.cost += cost;
    return sum;
  }
  bool fit(const std::vector<Spend>& some) const {
    return exposure(some).cost <= account.balance && exposure(some).bytes <= cap;
  }
  std::vector<Spend> below(std::uint64_t nonce) const {
    std::vector<Spend> lower = spends;
    std::erase_if(lower, [&](const Spend& spend) { return spend.nonce >= nonce; });
    return lower;
  }
  bool within_reach(std::uint64_t nonce) const {
    std::vector<Spend> run = below(nonce);
    for (std::uint64_t each = account.next_nonce; each < nonce; ++each) {
      if (count(each) == 0) run.push_back({each, min_size, min_size});
    }
    run.push_back({nonce, min_size, min_size});
    return fit(run);
  }
  bool takes(const Spend& spend) const {
    if (spend.nonce < account.next_nonce || spend.cost > account.balance || count(spend.nonce) >= 2)
      return false;
    std::vector<Spend> all = spends;
    all.push_back(spend);
    return within_reach(spend.nonce) || fit(all);
  }
  std::uint64_t covered_end() const {
    std::uint64_t end = account.next_nonce;
    while (end < UINT64_MAX && count(end) == 1 && fit(below(end + 1))) ++end;
    return end;
  }

  Account account;
  std::size_t cap = 0;
  std::uint32_t min_size = 0;
  std::vector<Spend> spends;
};

void expect_agreement_with_the_definitions(std::uint32_t min_size) {
  std::mt19937_64 dice(1);
  std::size_t beyond_the_limits = 0;
  std::size_t covered = 0;
  for (int round = 0; round < 600; ++round) {
    const std::uint64_t first = round % 5 == 0 ? UINT64_MAX - dice() % 8 : 1 + dice() % 100;
    NaivePending model{{dice() % 8000, first}, 500 + dice() % 6000, min_size};
    PendingSpends pending(model.account, model.cap, min_size);
    for (int step = 0; step < 50; ++step) {
      const auto size = static_cast<std::uint32_t>(min_size + (dice() % 3 == 0 ? dice() % 862 : 0));
      const Spend spend{first - 1 + dice() % (1 + dice() % 40), size + (dice() % 4 == 0 ? dice() % 2000 : 1),
                        size};
      ASSERT_EQ(pending.verdict(spend) == SpendVerdict::kTake, model.takes(spend)) << round << " " << step;
      if (!model.takes(spend)) continue;
      pending.add(spend, 0);
      model.spends.push_back(spend);
      ASSERT_EQ(pending.covered_end(), model.covered_end());
      ASSERT_EQ(pending.spends().total(), NaivePending::exposure(model.spends));
      beyond_the_limits += model.fit(model.spends) ? 0 : 1;
      covered += model.covered_end() - first;
    }
  }
  EXPECT_GT(std::min(beyond_the_limits, covered), 1000);
}

TEST(PendingSpends, AgreeWithTheDefinitionsWhateverTheOrderOfArrival) {
  expect_agreement_with_the_definitions(layout::kMinSize);
}

TEST(PendingSpends, AgreeWithThemOnAChainWhoseSmallestTransactionIsAnother) {
  expect_agreement_with_the_definitions(40);
  expect_agreement_with_the_definitions(250);
}

TEST(PendingSpends, TheWorstOrderComesCloseToTheStatedBoundAndStaysWithinIt) {
  constexpr std::size_t kCap = 512 << 10;
  for (const std::uint64_t balance : {std::uint64_t{163'000}, std::uint64_t{kCap}, UINT64_MAX}) {
    PendingSpends pending({balance, 0}, kCap, layout::kMinSize);
    for (std::uint64_t nonce = 10'000; nonce-- > 0;) {
      const Spend largest{nonce, layout::kMaxSize, layout::kMaxSize};
      while (pending.verdict(largest) == SpendVerdict::kTake) pending.add(largest, 0);
    }
    const std::size_t bound = most_pending_bytes(balance, kCap);
    EXPECT_LE(pending.spends().total().bytes, bound);
    EXPECT_GT(pending.spends().total().bytes, bound / 100 * 99);
    EXPECT_LT(bound, std::min<Coins>(7'200'000, Coins{15} * balance));
  }
}

TEST(SpendsByNonce, AgreeWithASumOverAllSpendsUnderRandomOperations) {
  std::mt19937_64 dice(1);
  SpendsByNonce commitments;
  std::map<std::uint64_t, Spend> model;
  for (std::uint64_t handle = 0; handle < 1000; ++handle) {
    commitments.add(model[handle] = {dice() % 8, dice(), static_cast<std::uint32_t>(dice() % 1024)}, handle);
    std::vector<Spend> all;
    for (const auto& [name, spend] : model) all.push_back(spend);
    ASSERT_EQ(commitments.total(), NaivePending::exposure(all));
  }
}

}  // namespace
}  // namespace larkspur
