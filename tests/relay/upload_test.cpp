// What a node serves to others on an upload that can't carry it: relay/links/scheduler.hpp.
#include <numeric>

#include "tests/relay/star.hpp"

namespace larkspur::testing {
namespace {

// A public node with one upload for all its links, and strangers who have dialled it.
struct Served {
  Served(std::size_t bytes_per_second, std::size_t count)
      : line{bytes_per_second}, strangers(star.network.scripts(star.leaf, Direction::kInbound, count)) {
    for (TestLink* link : star.feeds) link->out.line = &line;
    for (TestLink* link : strangers) link->out.line = &line;
  }
  void subscribe(wire::Subscribe subscription) {
    for (TestLink* stranger : strangers) star.network.say(*stranger, subscription);
  }
  // Whether a payment of its own gets out this soon, under load.
  bool pays_within(Duration time) {
    const RawTx own = payment(9'000'000 + star.nonce);
    EXPECT_TRUE(star.network.submit(star.leaf, own));
    star.load(time);
    return star.hubs.front()->has(own);
  }

  // A stranger sends stems at this rate, for this long.
  void stem(std::size_t per_second, Duration time) {
    for (const Time end = star.network.time() + time; star.network.time() < end; star.load(100ms, 100))
      star.network.say(*strangers[1], wire::Stem{payments(stemmed += per_second / 10, per_second / 10), 1});
  }

  std::uint64_t stemmed = 7'000'000;
  Star star{listening()};
  Line line;
  std::vector<TestLink*> strangers;
};

TEST(PublicUpload, ThatIsAskedToPushMoreThanItCarriesStillSendsOwnPaymentsPromptly) {
  Served world(125'000, 16);
  world.subscribe({.push = wire::kAllSlices});
  world.star.load(12s);
  EXPECT_TRUE(world.pays_within(1s));
  EXPECT_TRUE(world.star.keeps_up());
}

TEST(PublicUpload, ThatIsAskedForMoreThanItCarriesAnswersEveryoneInTurnAndKeepsItsLineClear) {
  Served world(125'000, 16);
  const auto held = world.star.load(5s);
  for (TestLink* stranger : world.strangers) world.star.network.say(*stranger, request_for(held));
  world.star.load(12s);
  std::vector<std::size_t> before;
  for (const TestLink* stranger : world.strangers) before.push_back(bodies_in(stranger->out));
  for (int second = 0; second < 10; ++second) EXPECT_TRUE(world.pays_within(1500ms)) << second;
  for (std::size_t index = 0; index < before.size(); ++index)
    EXPECT_GT(bodies_in(world.strangers[index]->out), before[index] + 100);
  EXPECT_TRUE(world.star.network.nobody_was_dropped());
}

TEST(PublicUpload, PushesAgainOnceItHasRoom) {
  Served world(125'000, 16);
  world.subscribe({.push = wire::kAllSlices});
  world.star.load(10s);
  world.line.bytes_per_second = 25'000'000;
  world.star.network.run(kSettle);
  const std::size_t before = bodies_in(world.strangers[0]->out);
  const std::size_t sent = world.star.load(2s).size();
  EXPECT_GT(bodies_in(world.strangers[0]->out), before + sent * 9 / 10);
}

TEST(PublicUpload, IsNotTakenToBeShortForStrangersAndAMinorityOfPeersThatReadSlowly) {
  Served world(25'000'000, 16);
  for (TestLink* link : std::span(world.strangers).subspan(1)) link->out = {.bytes_per_second = 20'000};
  for (TestLink* link : std::span(world.star.feeds).first(3)) link->out.latency = 1s;
  world.subscribe({.push = wire::kAllSlices});
  const std::size_t sent = world.star.load(15s).size();
  world.star.network.run(1s);
  EXPECT_EQ(bodies_in(world.strangers[0]->out), sent);
  EXPECT_TRUE(world.strangers[0]->out.all<wire::Offer>().empty());
}

TEST(PublicUpload, ThatIsFastDropsNoStemAfterItsPeersWereLateForAWhile) {
  for (const Duration delay : {700ms, 1200ms}) {
    Served world(25'000'000, 6);
    world.subscribe({.push = wire::kAllSlices});
    world.star.load(5s, 100);
    for (TestLink* link : world.star.feeds) link->back.latency += delay;
    world.star.load(4s, 100);
    for (TestLink* link : world.star.feeds) link->back.latency -= delay;
    world.star.load(5s, 100);
    world.stem(500, 4s);
    std::size_t relayed = 0;
    for (const TestLink* link : world.star.feeds) {
      for (const wire::Stem& stem : link->out.all<wire::Stem>()) relayed += stem.transactions.size();
    }
    EXPECT_EQ(relayed, 4 * 500);
  }
}

TEST(PublicUpload, ThatIsThinIsBackedUpNoMoreOftenWhenItsRoutesHaveGrownLonger) {
  const auto time_backed_up = [](Duration farther) {
    Served world(125'000, 16);
    const auto held = world.star.load(10s);
    for (TestLink* stranger : world.strangers) world.star.network.say(*stranger, request_for(held));
    world.subscribe({.push = wire::kAllSlices});
    world.star.load(15s, 100);
    for (TestLink* link : world.star.feeds) link->out.latency = link->back.latency += farther;
    Duration time{};
    for (int step = 0; step < 400; ++step, world.star.load(100ms, 100))
      time += world.line.free_at - world.star.network.time() >= tuning::kBackedUp ? 100ms : 0ms;
    return time;
  };
  const Duration when_near = time_backed_up(0ms);
  for (const Duration farther : {300ms, 450ms}) EXPECT_LE(time_backed_up(farther), when_near);
}

// A thin upload that strangers keep at its limit, and that another program then uses too.
struct Shared : Served {
  struct Spell {
    std::size_t served_a_second = 0;
    Duration longest_queue{};
  };

  Shared() : Served(125'000, 16) {
    const auto held = star.load(10s);
    for (TestLink* stranger : strangers) star.network.say(*stranger, request_for(held));
    star.load(18s, 100);
  }
  // Every 100 ms, the other program's bytes turn one queue into another.
  Spell run(std::chrono::seconds time, const std::function<Duration(Duration)>& with_others) {
    const std::size_t before = served();
    Duration longest{};
    for (int step = 0; step < time / 100ms; ++step, star.load(100ms, 100)) {
      const Duration queue = with_others(std::max(line.free_at - star.network.time(), Duration{}));
      line.free_at = star.network.time() + queue;
      longest = std::max(longest, queue);
    }
    return {(served() - before) / static_cast<std::size_t>(time.count()), longest};
  }
  std::size_t served() const {
    std::size_t bytes = 0;
    for (const TestLink* stranger : strangers) bytes += stranger->out.bytes;
    return bytes;
  }
};

TEST(PublicUpload, ThatAnotherProgramTakesHalfOfIsServedLessUntilItsQueueHasGone) {
  Shared world;
  const auto takes_half = [](Duration queue) { return queue + 50ms; };
  ASSERT_GT(world.run(3s, std::identity{}).served_a_second, 100'000);
  EXPECT_LT(world.run(15s, takes_half).longest_queue, 2500ms);
  const Shared::Spell later = world.run(6s, takes_half);
  EXPECT_LT(later.longest_queue, tuning::kBackedUp);
  EXPECT_GT(later.served_a_second, 15'000);
  EXPECT_TRUE(world.star.network.nobody_was_dropped());
}

// The queue soon passes for distance. The node must not then add much to that queue.
TEST(PublicUpload, AddsLittleToASteadyQueueThatAnotherProgramMakes) {
  for (const Duration steady : {700ms, 1200ms}) {
    Shared world;
    const auto keeps_a_queue = [&](Duration queue) { return std::max(queue, steady); };
    world.run(3s, std::identity{});
    world.run(6s, keeps_a_queue);
    EXPECT_LT(world.run(36s, keeps_a_queue).longest_queue, steady + tuning::kBackedUp);
    EXPECT_TRUE(world.star.network.nobody_was_dropped());
  }
}

TEST(PublicUpload, ThatAStrangerSwampsWithStemsStillRelaysThoseOfAQuietSender) {
  Served world(125'000, 4);
  world.stem(450, 8s);
  std::vector<RawTx> quiet;
  for (; quiet.size() < 10; world.stem(450, 1s)) {
    quiet.push_back(make({.nonce = quiet.size(), .payer = 7}));
    world.star.network.say(*world.strangers[0], wire::Stem{{quiet.back()}, 1});
  }
  world.star.network.run(3s);
  for (const RawTx& raw : quiet) EXPECT_FALSE(stemmed_to(world.star.feeds, raw).empty());
}

// A peer's kernel can acknowledge what it has yet to receive. Its program can't answer that.
TEST(PublicUpload, IsKeptClearThoughAPeerAndAStrangerAcknowledgeEverythingAtOnce) {
  Served world(125'000, 16);
  world.star.feeds[3]->out.acknowledges_early = world.strangers[0]->out.acknowledges_early = true;
  const auto held = world.star.load(5s);
  for (TestLink* stranger : world.strangers) world.star.network.say(*stranger, request_for(held));
  world.subscribe({.push = wire::kAllSlices});
  world.star.load(12s);
  for (int second = 0; second < 10; ++second) EXPECT_TRUE(world.pays_within(1500ms)) << second;
  EXPECT_TRUE(world.star.network.nobody_was_dropped());
}

TEST(PublicUpload, ServesStrangersInFullThoughAllItsOwnPeersHaveStoppedReading) {
  Served world(25'000'000, 16);
  world.subscribe({.push = wire::kAllSlices});
  for (TestLink* link : world.star.feeds) link->out.latency = 1min;
  const std::size_t sent = world.star.load(3s).size();
  world.star.network.run(1s);
  EXPECT_GT(bodies_in(world.strangers[0]->out), sent * 9 / 10);
}

// Their sockets alone would take seven seconds of the line.
TEST(PublicUpload, ThatIsThinLosesNoPeerWhenAHundredStrangersSubscribeAtOnce) {
  Served world(125'000, 110);
  world.star.load(3s);
  world.subscribe({.push = wire::kAllSlices});
  world.star.load(12s);
  const auto lost = std::ranges::count(world.star.feeds, false, &TestLink::open);
  EXPECT_EQ(lost, 0);
}

// After a reorganisation, every peer asks for lists at once.
TEST(HomeUpload, ThatIsBackedUpIsNotKeptFullByListsOfThePool) {
  Star star(home(), tuning::kOutboundLinks, payments(1'000'000, 10'000));
  Line line{30'000};
  for (TestLink* feed : star.feeds) {
    feed->out.line = &line;
    // The test asks in the hub's place, and hears the answers.
    feed->out.tamper = [&, feed](wire::Message& message) {
      const auto* page = std::get_if<wire::Inventory>(&message);
      const auto* tally = std::get_if<wire::Tally>(&message);
      if (tally == nullptr && (page == nullptr || page->kind == wire::Inventory::Kind::kUnasked)) return true;
      wire::Itemize next{std::vector<std::uint16_t>(tally != nullptr ? tally->buckets.size() : 0)};
      std::iota(next.buckets.begin(), next.buckets.end(), 0);
      const std::size_t size = wire::encoded_size(message);
      feed->out.free_at = line.free_at =
          std::max(line.free_at, star.network.time()) + Duration(1s) * size / line.bytes_per_second;
      feed->back.in_flight.push_back({line.free_at, next});
      std::ranges::stable_sort(feed->back.in_flight, {}, &Pipe::Sent::at);
      return false;
    };
    star.network.say(*feed, wire::GetTally{true});
  }
  Duration longest{};
  for (int step = 0; step < 300; ++step, star.network.run(100ms))
    longest = std::max(longest, line.free_at - star.network.time());
  EXPECT_LT(longest, 2500ms);
  EXPECT_TRUE(star.network.nobody_was_dropped());
}

}  // namespace
}  // namespace larkspur::testing
