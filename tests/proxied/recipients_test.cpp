#include "proxied/recipients.hpp"

#include <gtest/gtest-spi.h>

#include "tests/proxied/proxied_node.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

struct List {
  explicit List(std::size_t seeds, ByteView saved = {}, std::uint64_t seed = 1)
      : random(seed_of(seed)), recipients({}, seeds, false, saved, random) {}

  // Runs everybody's next round. `answers` are what this seed's circuits bring, by turns; other seeds fail.
  void hear_by_turns(std::uint16_t seed, const std::vector<std::vector<NetAddress>>& answers) {
    now += 1000h;
    std::vector<SeedIndex> asked;
    while (const auto next = recipients.poll_seed(now)) asked.push_back(*next);
    std::size_t turn = 0;
    for (const SeedIndex each : asked) {
      each == SeedIndex{seed} ? recipients.answered(now, each, answers[turn++ % answers.size()])
                              : recipients.failed(now, each);
    }
  }
  void hear(std::uint16_t seed, const std::vector<NetAddress>& addresses) {
    hear_by_turns(seed, {addresses});
  }
  // Once round the key's circle.
  std::vector<Destination> order(const Sender& sender = {}) const {
    std::vector<Destination> found;
    for (auto next = recipients.next(sender, 0, found); next;
         next = recipients.next(sender, next->rank, found))
      found.push_back(next->to);
    return found;
  }
  std::set<Destination> all() const {
    const auto found = order();
    return {found.begin(), found.end()};
  }

  Time now{};
  Random random;
  Recipients recipients;
};

std::set<Destination> as_set(const std::vector<NetAddress>& addresses) {
  return {addresses.begin(), addresses.end()};
}

TEST(Recipients, OneLyingSeedCanAddNoAddressOfItsOwnAndRemoveNoneThatTwoOthersName) {
  List list(3);
  auto tags = public_addresses(1000, 200);
  tags.insert(tags.end(), 5, tags.front());
  list.hear(0, tags);
  list.hear(1, public_addresses(0, 100));
  list.hear(2, public_addresses(50, 100));
  EXPECT_EQ(list.all(), as_set(public_addresses(50, 50)));
}

TEST(Recipients, OnlyTheSeedsAreUsedUntilMostOfThemHaveAnswered) {
  for (const auto& [seeds, quorum] : {std::pair(3, 3), std::pair(6, 4)}) {
    List list(seeds);
    for (int answered = 0; answered < quorum; ++answered) {
      EXPECT_EQ(list.recipients.size(), seeds);
      list.hear(answered, public_addresses(0, 100));
    }
    EXPECT_EQ(list.recipients.size(), 100);
  }
}

TEST(Recipients, ALoneSeedIsBelievedButNotAboutPrivateAddressesOrThisNode) {
  List list(1);
  auto named = public_addresses(0, 50);
  named.push_back(NetAddress::v4({192, 168, 0, 1}, 80));
  list.hear(0, named);
  list.recipients.exclude(public_address(0));
  EXPECT_EQ(list.all(), as_set(public_addresses(1, 49)));
}

TEST(Recipients, BadExitsCanNeitherAddToASeedsAnswerNorCutItDown) {
  const auto honest = public_addresses(0, 100);
  const auto forged = public_addresses(70, 300);
  List list(1);
  list.hear_by_turns(0, {forged, forged, forged, honest, honest});
  EXPECT_EQ(list.all(), std::set<Destination>{SeedIndex{0}});
  list.hear_by_turns(0, {forged, honest, honest, honest, honest});
  EXPECT_EQ(list.all(), as_set(honest));
  list.hear_by_turns(0, {honest, forged, honest, forged, honest});
  EXPECT_EQ(list.all(), as_set(honest));
}

TEST(Recipients, OneLyingSeedAndOneRoundOfBadExitsAddNoRecipient) {
  const auto honest = public_addresses(0, 100);
  const auto tags = public_addresses(1000, 500);
  List list(6);
  list.hear(0, tags);
  list.hear_by_turns(1, {tags, tags, tags, tags, honest});
  for (const std::uint16_t seed : {2, 3, 4}) list.hear(seed, honest);
  ASSERT_TRUE(list.all().contains(honest.front()));
  EXPECT_EQ(list.all(), as_set(honest));
}

TEST(Recipients, TwoLiarsAmongTheFirstFourListsCannotFillTheList) {
  const auto honest = public_addresses(0, 100);
  List list(6);
  for (const std::uint16_t seed : {0, 1}) list.hear(seed, public_addresses(1000, 500));
  for (const std::uint16_t seed : {2, 3}) list.hear(seed, honest);
  EXPECT_EQ(list.all(), as_set(honest));
}

TEST(Recipients, ALiarThatNamesNothingUsefulGetsNoHonestPairDropped) {
  for (const std::uint16_t seeds : {4, 5}) {
    List list(seeds);
    Random chance(seed_of(seeds));
    std::map<NetAddress, int> votes;
    std::set<Destination> named_twice;
    for (std::uint16_t seed = 1; seed < seeds; ++seed) {
      std::set<NetAddress> named;
      while (named.size() < wire::kMaxAddresses) named.insert(public_address(chance.below(4000)));
      for (const NetAddress& address : named) {
        if (++votes[address] == 2) named_twice.insert(address);
      }
      list.hear(seed, {named.begin(), named.end()});
    }
    list.hear(0, public_addresses(5000, 500));
    EXPECT_EQ(list.all(), named_twice);
  }
}

TEST(KnownIssue, TwoLiarsThatAddOnlyAFewRecipientsAreFoundOut) {
  List list(6);
  for (const std::uint16_t seed : {0, 1}) list.hear(seed, public_addresses(1000, 100));
  for (const std::uint16_t seed : {2, 3, 4}) list.hear(seed, public_addresses(0, 100));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(list.all().contains(public_address(1000))), "");
}

TEST(Recipients, ASeedCannotMakeItsListLastByFallingSilent) {
  List list(4);
  list.hear(0, public_addresses(0, 100));
  for (int rounds = 0; rounds < 2; ++rounds) {
    list.hear(1, public_addresses(0, 200));
    for (const int seed : {2, 3}) list.hear(seed, public_addresses(100, 100));
    EXPECT_EQ(list.recipients.size(), rounds == 0 ? 200 : 100);
  }
}

TEST(Recipients, AStrangerWhoHasEverySeedsAnswersCutShortErasesNoList) {
  List list(3);
  for (const std::uint16_t seed : {0, 1, 2}) list.hear(seed, public_addresses(0, 200));
  std::vector<std::vector<NetAddress>> samples;
  while (samples.size() < Recipients::kAsksInARound)
    samples.push_back(public_addresses(32 * samples.size(), 32));
  for (int rounds = 0; rounds < 10; ++rounds) {
    for (const std::uint16_t seed : {0, 1, 2}) list.hear_by_turns(seed, samples);
  }
  EXPECT_EQ(list.all(), as_set(public_addresses(0, 200)));
}

TEST(Recipients, AKeysOrderLastsAcrossRestartsAndIsItsOwn) {
  List list(1);
  list.hear(0, public_addresses(0, 100));
  const Bytes saved = list.recipients.poll_save().value();
  EXPECT_FALSE(list.recipients.poll_save());
  EXPECT_EQ(List(1, saved, 2).order(key(1)), list.order(key(1)));
  EXPECT_NE(list.order(key(2)), list.order(key(1)));
  List other(1, {}, 3);
  other.hear(0, public_addresses(0, 100));
  EXPECT_NE(other.order(key(1)), list.order(key(1)));
}

TEST(Recipients, KeysSpreadEvenlyOverTheList) {
  List list(1);
  list.hear(0, public_addresses(0, 40));
  std::map<Destination, int> firsts;
  for (std::uint64_t payer = 0; payer < 8000; ++payer) ++firsts[list.recipients.next(key(payer), 0, {})->to];
  ASSERT_EQ(firsts.size(), 40);
  for (const auto& [to, count] : firsts) EXPECT_NEAR(count, 200, 60);
}

TEST(Recipients, ADamagedListOrOneForOtherSeedsCountsAsNone) {
  List list(1);
  list.hear(0, public_addresses(0, 100));
  Bytes saved = list.recipients.poll_save().value();
  EXPECT_EQ(List(2, saved).recipients.size(), 2);
  EXPECT_EQ(List(1, ByteView(saved).first(20)).recipients.size(), 1);
  saved[40] ^= 1;
  EXPECT_EQ(List(1, saved).recipients.poll_seed({}), SeedIndex{0});
}

TEST(Recipients, TheFirstListIsReplacedSoonAndLaterOnesAtTimesThatSayNothing) {
  int first_within_10_minutes = 0;
  int later_within_the_mean = 0;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    List list(1, {}, seed);
    list.hear(0, public_addresses(0, 40));
    first_within_10_minutes += list.recipients.deadline() < list.now + 10min ? 1 : 0;
    list.hear(0, public_addresses(0, 40));
    later_within_the_mean += list.recipients.deadline() < list.now + Recipients::kMeanRefresh ? 1 : 0;
  }
  EXPECT_GT(first_within_10_minutes, 980);
  EXPECT_NEAR(later_within_the_mean, 632, 50);  // as for an exponential wait
}

}  // namespace
}  // namespace larkspur::testing
