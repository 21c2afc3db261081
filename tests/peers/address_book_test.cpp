#include "peers/address_book.hpp"

#include <gmock/gmock.h>

#include <set>

#include "peers/address_server.hpp"
#include "peers/saved_book.hpp"
#include "tests/peers/addresses.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Time kNow{};
constexpr std::size_t kCapacity = 16;

std::set<NetAddress> new_addresses_in(const AddressBook& book) {
  std::set<NetAddress> all;
  for (const auto& bucket : book.buckets()) {
    for (const NewAddress& candidate : bucket.addresses) all.insert(candidate.address);
  }
  return all;
}

TEST(AddressBook, ASourcesBucketHoldsItsBestRankedGroupsWhateverTheOrderOrRepetition) {
  Random random({1});
  AddressBook book({2}, kCapacity);
  std::map<unsigned, std::set<Rank>> told;
  for (int step = 0; step < 300; ++step) {
    const auto source = static_cast<unsigned>(random.below(5));
    std::vector<NetAddress> addresses(1 + random.below(6));
    for (NetAddress& address : addresses) {
      address = in_group(random.below(200), random.below(250));
      told[source].insert(book.rank_of(address));
    }
    book.hear(kNow, in_group(source, random.below(250)), addresses);

    const auto bucket =
        std::ranges::find(book.buckets(), book.rank_of(in_group(source)), &AddressBook::Bucket::source);
    std::vector<Rank> expected(told[source].begin(), told[source].end()), kept;
    expected.resize(std::min(expected.size(), kCapacity / 2));
    for (const NewAddress& candidate : bucket->addresses) kept.push_back(candidate.rank);
    ASSERT_EQ(kept, expected);
  }
}

TEST(AddressBook, AFloodOfFalseAddressesCrowdsOutNothingThatAnotherToldOf) {
  AddressBook book({3}, kCapacity);
  book.hear(kNow, in_group(0), std::array{in_group(1)});
  for (unsigned group = 100; group < 10'000; ++group) {
    book.hear(kNow, in_group(2, group % 250), std::array{in_group(group)});
    book.hear_caller(kNow, in_group(group), in_group(group));
  }
  EXPECT_TRUE(new_addresses_in(book).contains(in_group(1)));
  EXPECT_LE(new_addresses_in(book).size(), 1 + kCapacity / 2 + kCapacity);
}

TEST(AddressBook, OnlyAnAddressThatHasAnsweredIsPassedOnAndOnlyWhileItIsUp) {
  Random random({4});
  AddressBook book({4}, kCapacity);
  book.hear(kNow, in_group(0), std::array{in_group(1), in_group(2)});
  EXPECT_THAT(book.sample(9, in_group(5), random), IsEmpty());
  book.prove(kNow, in_group(1), std::nullopt);
  book.prove(kNow, NetAddress::v4({10, 0, 0, 1}, 1), std::nullopt);
  EXPECT_THAT(book.sample(9, in_group(5), random), ElementsAre(in_group(1)));
  book.find(in_group(1))->state = TriedAddress::State::kDown;
  EXPECT_THAT(book.sample(9, in_group(5), random), IsEmpty());
}

TEST(AddressServer, NamesNoCallerAndNoNodeThatIsDownThoughItKnowsOfNoneThatIsUp) {
  Random random({4});
  AddressBook book({4}, kCapacity);
  AddressServer server(book, random, true);
  const NetAddress local = NetAddress::v4({10, 0, 0, 1}, 1);
  book.hear(kNow, in_group(0), std::array{in_group(6)});
  for (const NetAddress& caller : {in_group(1), in_group(2), local}) book.hear_caller(kNow, caller, caller);
  book.disprove(kNow, in_group(2), AddressBook::kCallers);
  book.prove(kNow, in_group(3), std::nullopt)->state = TriedAddress::State::kDown;
  EXPECT_THAT(server.answer(kNow, in_group(5), 9, false), IsEmpty());
  book.prove(kNow, in_group(4), std::nullopt);
  EXPECT_THAT(server.answer(kNow, in_group(5), 9, false), ElementsAre(in_group(4)));
}

TEST(AddressBook, ATriedAddressHoldsItsGroupUntilItIsDown) {
  AddressBook book({5}, kCapacity);
  for (unsigned group = 1; group <= kFewestLinks; ++group) book.prove(kNow, in_group(group, 1), std::nullopt);
  EXPECT_EQ(book.prove(kNow, in_group(1, 2), std::nullopt), nullptr);
  book.find(in_group(1, 1))->state = TriedAddress::State::kDown;
  EXPECT_NE(book.prove(kNow, in_group(1, 2), std::nullopt), nullptr);
  EXPECT_EQ(book.tried().size(), kFewestLinks);
}

TEST(AddressBook, AmongFewGroupsEachOtherMachineIsOneSpareThatRanksBehindEveryGroup) {
  AddressBook book({5}, kCapacity);
  book.prove(kNow, in_group(1, 1), std::nullopt);
  NetAddress spare = in_group(1, 2);
  ASSERT_NE(book.prove(kNow, spare, std::nullopt), nullptr);
  book.prove(kNow, in_group(2), std::nullopt);
  EXPECT_EQ(book.tried().back().address, spare);
  EXPECT_EQ(book.groups_known(8), 2);
  ++spare.port;
  EXPECT_EQ(book.prove(kNow, spare, std::nullopt), nullptr);
}

TEST(AddressBook, AFullBookKeepsItsAnchors) {
  AddressBook book({6}, kCapacity);
  book.prove(kNow, in_group(0), std::nullopt)->anchor = true;
  for (unsigned group = 1; group < 2000; ++group) book.prove(kNow, in_group(group), std::nullopt);
  EXPECT_EQ(book.tried().size(), kCapacity);
  EXPECT_NE(book.find(in_group(0)), nullptr);
}

TEST(AddressBook, ACallerOnTheInternetCanNameOnlyItsOwnGroupAndIsIgnoredAfterALie) {
  AddressBook book({7}, kCapacity);
  book.hear_caller(kNow, in_group(1), in_group(2));
  EXPECT_THAT(new_addresses_in(book), ElementsAre(in_group(1)));
  book.disprove(kNow, in_group(1), AddressBook::kCallers);
  book.hear_caller(kNow + 59s, in_group(1, 2), in_group(1, 2));
  EXPECT_THAT(new_addresses_in(book), IsEmpty());
  book.hear_caller(kNow + 61s, in_group(1, 2), {.port = 7400});
  EXPECT_THAT(new_addresses_in(book), ElementsAre(in_group(1, 2)));
}

TEST(AddressBook, TheFirstCallFromAnAddressThatHasJustFailedHasItTriedAgainAndTheSecondDoesNot) {
  AddressBook book({7}, kCapacity);
  TriedAddress& entry = *book.prove(kNow, in_group(1), std::nullopt);
  entry.state = TriedAddress::State::kDown;
  for (const Time expected : {kLongAgo, kNow}) {
    entry.tried_at = kNow;
    book.hear_caller(kNow + 100ms, in_group(1), in_group(1));
    EXPECT_EQ(entry.tried_at, expected);
  }
}

TEST(AddressBook, TheOrderOfAnAnswerDoesNotShowTheRanks) {
  Random random({8});
  AddressBook book({8}, kCapacity);
  for (unsigned group = 0; group < 4; ++group) book.prove(kNow, in_group(group), std::nullopt);
  std::map<NetAddress, int> first;
  for (int draw = 0; draw < 4000; ++draw) ++first[book.sample(4, in_group(9), random).front()];
  for (unsigned group = 0; group < 4; ++group) EXPECT_NEAR(first[in_group(group)], 1000, 120);
}

TEST(SavedBook, ComesBackTheSameUnlessAnyByteIsChangedOrMissing) {
  const SavedBook book{{9}, {{in_group(1), SavedBook::Role::kFirstHop}, {in_group(2)}}};
  const Bytes bytes = book.encode();
  EXPECT_EQ(SavedBook::decode(bytes), book);
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    Bytes damaged = bytes;
    damaged[at] ^= 1;
    EXPECT_FALSE(SavedBook::decode(damaged));
    EXPECT_FALSE(SavedBook::decode(ByteView(bytes).first(at)));
  }
}

}  // namespace
}  // namespace larkspur
