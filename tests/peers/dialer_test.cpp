#include "peers/dialer.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>
#include <set>

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;
using Candidate = Dialer::Candidate;

constexpr Time kStart{};

std::vector<Candidate> dials(Dialer& dialer, Time now) {
  std::vector<Candidate> candidates;
  while (const auto candidate = dialer.poll_dial(now)) candidates.push_back(*candidate);
  return candidates;
}

TEST(Dialer, TheFirstCandidatesFillTheSlotsAndABackupReplacesOneThatCloses) {
  Dialer dialer(5, 2);
  EXPECT_THAT(dials(dialer, kStart), ElementsAre(0, 1));
  EXPECT_TRUE(dialer.connected(kStart, 0));
  EXPECT_TRUE(dialer.connected(kStart, 1));
  EXPECT_EQ(dialer.deadline(), kNever);
  dialer.closed(kStart + 1min, 0, false);
  EXPECT_THAT(dials(dialer, kStart + 1min), ElementsAre(2));
}

TEST(Dialer, BackupsAreDialledForLinksThatSeemToBeDead) {
  Dialer dialer(5, 3);
  for (const Candidate primary : dials(dialer, kStart)) EXPECT_TRUE(dialer.connected(kStart, primary));
  dialer.set_replaceable(3);
  EXPECT_THAT(dials(dialer, kStart), ElementsAre(3, 4));
  EXPECT_TRUE(dialer.full());
}

TEST(Dialer, WithNoCandidatesItWaitsForEver) {
  Dialer dialer(0, 8);
  EXPECT_THAT(dials(dialer, kStart), IsEmpty());
  EXPECT_EQ(dialer.deadline(), kNever);
}

TEST(Dialer, WaitsDoubleUpToASecondUntilALinkHasLasted) {
  Dialer dialer(1, 1);
  Time now = kStart;
  const auto wait_after = [&](std::optional<Duration> link_lasts) {
    EXPECT_THAT(dials(dialer, now), ElementsAre(0));
    EXPECT_TRUE(!link_lasts || dialer.connected(now, 0));
    now += link_lasts.value_or(0s);
    dialer.closed(now, 0, false);
    EXPECT_THAT(dials(dialer, dialer.deadline() - 1us), IsEmpty());
    const Duration wait = dialer.deadline() - now;
    now += wait;
    return wait;
  };
  for (const Duration wait : {125ms, 250ms, 500ms, 1000ms, 1000ms}) EXPECT_EQ(wait_after(std::nullopt), wait);
  EXPECT_EQ(wait_after(9s), 1s);
  EXPECT_EQ(wait_after(10s), 125ms);
}

TEST(Dialer, APeerThatMisbehavedIsLeftAloneForHalfAMinute) {
  Dialer dialer(1, 1);
  EXPECT_THAT(dials(dialer, kStart), ElementsAre(0));
  EXPECT_TRUE(dialer.connected(kStart, 0));
  dialer.closed(kStart, 0, true);
  EXPECT_EQ(dialer.deadline(), kStart + 30s);
}

TEST(Dialer, AfterAFailedAttemptItTriesSeveralAtOnceAndKeepsOnlyWhatFits) {
  Dialer dialer(20, 1);
  EXPECT_THAT(dials(dialer, kStart), ElementsAre(0));
  dialer.closed(kStart, 0, false);
  EXPECT_THAT(dials(dialer, kStart), ElementsAre(1, 2, 3, 4, 5, 6, 7, 8, 9));
  EXPECT_TRUE(dialer.connected(kStart, 5));
  EXPECT_FALSE(dialer.connected(kStart, 1));
}

TEST(Dialer, WithNoLinkAndALongListItTriesSixtyFourAtOnce) {
  Dialer dialer(1000, 8);
  for (const Candidate primary : dials(dialer, kStart)) dialer.closed(kStart, primary, false);
  EXPECT_EQ(dials(dialer, kStart).size(), 64);
}

// Peers come and go at random, and an attempt at one that is down takes the whole timeout.
class FlakyNetwork {
 public:
  static constexpr std::size_t kCandidates = 30;
  static constexpr std::size_t kSlots = 8;

  void flip(Candidate candidate) {
    if (up.insert(candidate).second) return;
    up.erase(candidate);
    if (links.erase(candidate) != 0) dialer_.closed(now_, candidate, false);
  }

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += 25ms) {
      std::erase_if(attempts_, [&](const auto& attempt) { return finish(attempt.first, attempt.second); });
      const bool due = dialer_.deadline() <= now_;
      const auto candidates = dials(dialer_, now_);
      ASSERT_EQ(due, !candidates.empty());
      for (const Candidate candidate : candidates) {
        ASSERT_TRUE(!links.contains(candidate) && attempts_.emplace(candidate, now_).second);
      }
      ASSERT_LE(links.size(), kSlots);
      ASSERT_LE(std::ranges::count_if(attempts_, [](auto& attempt) { return attempt.first >= kSlots; }),
                2 * kSlots);
    }
  }

  std::set<Candidate> up;
  std::set<Candidate> links;

 private:
  bool finish(Candidate candidate, Time started) {
    if (up.contains(candidate)) {
      const bool kept = dialer_.connected(now_, candidate);
      EXPECT_EQ(kept, links.size() < kSlots || candidate < kSlots);
      if (kept) links.insert(candidate);
      const auto backup = dialer_.poll_surplus();
      EXPECT_EQ(backup.has_value(), links.size() > kSlots);
      if (backup) {
        EXPECT_TRUE(*backup >= kSlots && links.erase(*backup) == 1);
      }
      return true;
    }
    if (now_ - started < Dialer::kDialTimeout) return false;
    dialer_.closed(now_, candidate, false);
    return true;
  }

  Dialer dialer_{kCandidates, kSlots};
  Time now_ = kStart;
  std::map<Candidate, Time> attempts_;
};

TEST(Dialer, HoweverPeersComeAndGoItFindsThoseThatAreUpWithinTenSeconds) {
  std::mt19937_64 random(1);
  FlakyNetwork network;
  for (int round = 0; round < 300; ++round) {
    for (auto flips = random() % 20; flips > 0; --flips) {
      const Candidate candidate = random() % FlakyNetwork::kCandidates;
      if (network.up.contains(candidate) || random() % 3 == 0) network.flip(candidate);
      network.run_for(random() % 500 * 1ms);
    }
    network.run_for(10s);
    ASSERT_EQ(network.links.size(), std::min(network.up.size(), FlakyNetwork::kSlots)) << round;
    for (Candidate primary = 0; primary < FlakyNetwork::kSlots; ++primary) {
      ASSERT_EQ(network.links.contains(primary), network.up.contains(primary)) << round;
    }
  }
}

}  // namespace
}  // namespace larkspur
