// What a node serves to others on an upload that can't carry it: relay/links/upload.hpp.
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
  world.star.network.run(tuning::kLimitKept + kSettle);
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
      line.free_at =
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
