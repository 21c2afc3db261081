#include "lab/adversary/censor.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

namespace larkspur::lab {
namespace {

// A censor, and a node that lets in `slots` of its links and then says only what a test tells it to.
struct Siege {
  struct Link {
    bool open = true;
    bool subscribed = false;
    std::set<ShortId> offered;
  };

  explicit Siege(std::size_t room) : slots(room) { run_for(3s); }

  void run_for(Duration duration) {
    for (const Time end = now.time + duration; now.time < end; now.time += 1ms) {
      heard.publish();
      if (now.time >= censor.deadline()) censor.tick(now);
      while (const auto drop = censor.poll_drop()) links.at(drop->peer).open = false;
      while (const auto peer = censor.poll_ready()) {
        while (const auto message = censor.poll_transmit(now, *peer)) take(links.at(*peer), *message);
      }
      while (censor.poll_dial(now.time)) answer_dial();
    }
  }
  void answer_dial() {
    if (open_links() == slots) {
      ++refusals;
      return censor.dial_failed(now.time);
    }
    const auto peer = static_cast<PeerId>(links.size());
    links[peer] = {};
    censor.connected(now, peer, {});
    censor.receive(now, peer, wire::Hello{});
  }
  static void take(Link& link, const wire::Message& message) {
    EXPECT_FALSE(std::holds_alternative<wire::Bodies>(message));
    if (const auto* subscription = std::get_if<wire::Subscribe>(&message))
      link.subscribed = subscription->offer == wire::kAllSlices;
    if (const auto* inventory = std::get_if<wire::Inventory>(&message)) {
      for (const wire::LongId id : inventory->ids) link.offered.insert(wire::short_id(id));
    }
  }

  std::vector<PeerId> where(auto suits) const {
    std::vector<PeerId> found;
    for (const auto& [peer, link] : links) {
      if (link.open && suits(link)) found.push_back(peer);
    }
    return found;
  }
  std::size_t open_links() const {
    return where([](const Link&) { return true; }).size();
  }
  std::vector<PeerId> offering() const {
    return where([](const Link& link) { return !link.offered.empty(); });
  }

  std::size_t slots;
  int refusals = 0;
  Now now{};
  Settings settings;
  HeardIds heard;
  Censor censor{now.time, settings, Role::kHonest, heard, {}, {}};
  std::map<PeerId, Link> links;
};

constexpr ShortId kId{7};

TEST(Censor, TakesEverySlotThatItIsGivenAndKeepsAskingForMore) {
  Siege siege(10);
  EXPECT_EQ(siege.open_links(), 10);
  EXPECT_LT(siege.refusals, 3);
  siege.slots = 12;
  siege.run_for(2s);
  EXPECT_EQ(siege.open_links(), 12);
}

TEST(Censor, OffersWhatOneNodeToldItToAnotherAndKeepsItsListenerAndSparesClean) {
  Siege siege(10);
  Censor elsewhere(siege.now.time, siege.settings, Role::kHonest, siege.heard, {}, {});
  elsewhere.connected(siege.now, {}, {});
  wire::Offer offer;
  for (std::uint32_t id = 0; id < 100; ++id) offer.ids.push_back(ShortId{id});
  elsewhere.receive(siege.now, {}, offer);

  siege.run_for(25ms);
  ASSERT_EQ(siege.offering().size(), 3);
  const Siege::Link& decoy = siege.links.at(siege.offering().front());
  EXPECT_GT(decoy.offered.size(), 70);
  EXPECT_LT(decoy.offered.size(), 100) << "some are held back";
  siege.run_for(siege.settings.request_timeout + 25ms);
  EXPECT_EQ(decoy.offered.size(), 100);
  const auto listeners = siege.where([](const Siege::Link& link) { return link.subscribed; });
  ASSERT_EQ(listeners.size(), 1);
  EXPECT_TRUE(siege.links.at(listeners.front()).offered.empty());
}

TEST(Censor, LearnsNothingFromAFlooder) {
  HeardIds heard;
  Censor censor({}, {}, Role::kFlooder, heard, {}, {});
  censor.connected({}, {}, {});
  censor.receive({}, {}, wire::Offer{.ids = {kId}});
  heard.publish();
  EXPECT_TRUE(heard.read().empty());
}

TEST(Censor, HangsUpJustBeforeEachRequestTimesOutAndOffersTheIdOnACleanLink) {
  Siege siege(4);
  siege.heard.add(kId);
  siege.run_for(800ms);
  const Duration timeout = siege.settings.request_timeout;
  for (int round = 0; round < 5; ++round) {
    ASSERT_EQ(siege.offering().size(), 1);
    const PeerId decoy = siege.offering().front();
    EXPECT_EQ(siege.links.at(decoy).offered, std::set{kId});
    siege.censor.receive(siege.now, decoy, wire::Request{.ids = {kId}});
    siege.run_for(timeout - 100ms);
    EXPECT_TRUE(siege.links.at(decoy).open);
    siege.run_for(90ms);
    EXPECT_FALSE(siege.links.at(decoy).open);
    EXPECT_EQ(siege.open_links(), 4);
    for (const auto& [peer, link] : siege.links) siege.censor.receive(siege.now, peer, wire::KeepAlive{});
  }
}

}  // namespace
}  // namespace larkspur::lab
