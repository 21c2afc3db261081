#include "relay/settlement/excess_spends.hpp"

#include <random>

#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

using Kept = std::map<PublicKey, std::vector<std::uint64_t>>;

ExcessSpends::Exhibit lone(std::uint64_t payer, std::uint64_t nonce) {
  return {Transaction::checked_earlier(spend(payer, nonce))};
}

// Each payer's nonces, the most urgent first.
Kept kept_by(const ExcessSpends& spends) {
  Kept kept;
  std::size_t round = 0;
  for (const ExcessSpends::Slot slot : spends.by_urgency()) {
    const Transaction& spend = spends[slot].value().spend;
    std::vector<std::uint64_t>& nonces = kept[spend.payer()];
    EXPECT_GE(nonces.size(), std::exchange(round, nonces.size())) << "payers take turns";
    nonces.push_back(spend.nonce());
  }
  return kept;
}

TEST(ExcessSpends, KeepEachPayersLowestNoncesInEvenSharesWhateverTheOrderOfArrival) {
  constexpr std::size_t kMost = 40;
  std::mt19937_64 dice(1);
  for (int history = 0; history < 50; ++history) {
    ExcessSpends spends(kMost);
    std::map<PublicKey, std::set<std::uint64_t>> brought;
    for (int step = 0; step < 300; ++step) {
      const ExcessSpends::Exhibit exhibit = lone(std::min(dice() % 5, dice() % 5), dice() % 200);
      const bool foreseen = spends.has_room_for(Terms::of(exhibit.spend.raw()));
      ASSERT_EQ(spends.keep(exhibit).has_value(), foreseen);
      brought[exhibit.spend.payer()].insert(exhibit.spend.nonce());
      Kept kept = kept_by(spends);
      std::size_t distinct = 0;
      for (const auto& [payer, nonces] : brought) {
        distinct += nonces.size();
        ASSERT_GE(kept[payer].size(), std::min(nonces.size(), kMost / brought.size()));
        ASSERT_TRUE(std::equal(kept[payer].begin(), kept[payer].end(), nonces.begin()));
      }
      ASSERT_EQ(spends.count(), std::min(distinct, kMost));
    }
  }
}

TEST(ExcessSpends, AProofTakesThePlaceOfAllItsPayersOthersUntilItGoes) {
  ExcessSpends spends;
  for (const std::uint64_t nonce : {1, 2, 3}) spends.keep(lone(1, nonce));
  spends.keep(lone(2, 1));
  spends.keep({lone(1, 9).spend, Transaction::checked_earlier(spend(1, 9, 1))});
  EXPECT_FALSE(spends.keep(lone(1, 0)));
  EXPECT_EQ(kept_by(spends), (Kept{{key(1), {9}}, {key(2), {1}}}));
  spends.erase_if([](const ExcessSpends::Exhibit& exhibit) { return exhibit.rival.has_value(); });
  EXPECT_TRUE(spends.keep(lone(1, 0)));
}

}  // namespace
}  // namespace larkspur::testing
