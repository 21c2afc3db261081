// Where a relay sends a stem: relay/stem/stem_routes.hpp, and the baselines' routes.
#include "tests/relay/router.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

constexpr PeerId kInboundPeer{Router::kFirstInbound};

std::vector<PeerId> ways_of_keys(Router& router, std::uint64_t payers = 800) {
  std::vector<PeerId> ways;
  for (std::uint64_t payer = 0; payer < payers; ++payer)
    ways.push_back(router.next_hop(kInboundPeer, payer).value());
  return ways;
}

TEST(Routes, KeysAreSharedEvenlyAmongNearOutboundPeersAndNeverTurnBack) {
  Router router(listening());
  std::map<PeerId, int> counts;
  for (std::size_t payer = 0; payer < 1000 * tuning::kNearHops; ++payer) {
    ++counts[router.next_hop(kInboundPeer, payer).value()];
    EXPECT_NE(router.next_hop(PeerId{0}, payer).value(), PeerId{0});
  }
  EXPECT_EQ(counts.size(), tuning::kNearHops);
  for (const auto& [hop, count] : counts) {
    EXPECT_TRUE(router.links[hop].outbound());
    EXPECT_NEAR(count, 1000, 120);
  }
}

TEST(Routes, AKeysWayDependsOnTheRelaysSecretAndNotOnThePaymentTheLinkOrTheTime) {
  Router router(listening());
  const std::vector<PeerId> ways = ways_of_keys(router);
  router.time += 1000h;
  for (std::uint64_t payer = 0; payer < ways.size(); ++payer)
    EXPECT_EQ(router.next_hop(router.links.inbound()[payer % 20], payer), ways[payer]);
  Router other(listening(), 1);
  EXPECT_NE(ways_of_keys(other), ways);
}

// Only the keys of the peer that left have moved.
void expect_moved_only_from(PeerId left, const std::vector<PeerId>& before,
                            const std::vector<PeerId>& after) {
  ASSERT_GT(std::ranges::count(before, left), 0);
  for (std::size_t payer = 0; payer < before.size(); ++payer)
    EXPECT_EQ(after[payer] != before[payer], before[payer] == left) << "payer " << payer;
}

TEST(Routes, AnAbsentNextHopKeepsItsKeysAndANewcomerDrawsNoOthers) {
  Router router(listening());
  const std::vector<PeerId> before = ways_of_keys(router);
  for (int absence = 0; absence < 3; ++absence) {
    router.links.close(PeerId{3});
    router.open(50);
    expect_moved_only_from(PeerId{3}, before, ways_of_keys(router));
    router.time += tuning::kNextHopKept - 1ms;
    expect_moved_only_from(PeerId{3}, before, ways_of_keys(router));
    router.open(3);
    EXPECT_EQ(ways_of_keys(router), before);
    router.links.close(PeerId{50});
  }
}

TEST(Routes, ADetourIsNotMovedByThePeerThatReplacesTheAbsentOne) {
  Router router(listening());
  ways_of_keys(router);
  router.links.close(PeerId{3});
  const std::vector<PeerId> detours = ways_of_keys(router);
  router.open(50);
  EXPECT_EQ(ways_of_keys(router), detours);
  for (std::uint16_t number = 0; number < tuning::kOutboundLinks; ++number)
    router.links.close(PeerId{number});
  EXPECT_EQ(router.next_hop(kInboundPeer), PeerId{50});
}

TEST(Routes, ANextHopThatStaysAwayIsReplacedForGood) {
  Router router(listening());
  const std::vector<PeerId> before = ways_of_keys(router);
  router.routes->poll_memory();
  router.links.close(PeerId{3});
  router.open(50);
  ways_of_keys(router);
  EXPECT_FALSE(router.routes->poll_memory());

  router.time += tuning::kNextHopKept;
  router.links[PeerId{50}].round_trip = 1ms;
  const std::vector<PeerId> after = ways_of_keys(router);
  EXPECT_NEAR(std::ranges::count(after, PeerId{50}), 200, 40);
  for (std::size_t payer = 0; payer < before.size(); ++payer)
    EXPECT_TRUE(after[payer] == before[payer] || before[payer] == PeerId{3} || after[payer] == PeerId{50});
  const std::vector<AddressKey> saved = router.routes->poll_memory().value().next_hops;
  EXPECT_EQ(std::ranges::count(saved, Router::address_of(PeerId{3})), 0);
  EXPECT_EQ(std::ranges::count(saved, Router::address_of(PeerId{50})), 1);
  router.open(3);
  EXPECT_EQ(ways_of_keys(router), after);
}

TEST(Routes, NextHopsLastThroughARestartAfterWhichANewcomerIsInOnesPlace) {
  Router router(listening());
  const std::vector<PeerId> before = ways_of_keys(router);
  Router restarted(listening(), 1, router.routes->poll_memory().value());
  restarted.links.close(PeerId{3});
  restarted.open(50);
  expect_moved_only_from(PeerId{3}, before, ways_of_keys(restarted));
  restarted.open(3);
  EXPECT_EQ(ways_of_keys(restarted), before);
}

TEST(Routes, AStemThatGoesRoundAnAbsentNextHopNearItsEndIsLonger) {
  Router router(listening());
  const Header header = kSecret.header();
  const PeerId usual = router.routes->next_hop({}, kInboundPeer, header, 1).value().peer;
  EXPECT_EQ(router.routes->next_hop({}, usual, header, 1).value().hops, 0);  // it only must not turn back
  router.links.close(usual);
  for (std::uint8_t hops = 1; hops <= wire::kMaxStemHops; ++hops) {
    const StemHop detour = router.routes->next_hop({}, kInboundPeer, header, hops).value();
    EXPECT_NE(detour.peer, usual);
    EXPECT_EQ(detour.hops, hops - 1 + (hops <= tuning::kStemHops ? tuning::kDetourHops : 0));
    EXPECT_LE(detour.hops, wire::kMaxStemHops);
  }
}

TEST(Routes, AKeysWaySurvivesARestartAfterWhichPeersConnectInAnotherOrder) {
  Watched world(listening());
  const auto addresses = [&](std::uint64_t nonce, bool reversed) {
    std::vector<std::size_t> found;
    for (std::uint64_t payer = 1; payer <= 40; ++payer) {
      const RawTx raw = make({.nonce = nonce, .payer = payer});
      world.network.say(*world.peers[8], wire::Stem{{raw}, 1});
      world.network.run(1ms);
      const std::size_t index = world.index_of(stemmed_to(world.peers, raw).at(0));
      found.push_back(reversed ? Watched::kOutbound - index : index + 1);
    }
    return found;
  };
  const auto before = addresses(0, false);
  world.network.restart(world.node);
  world.peers.clear();
  for (std::uint64_t address = Watched::kOutbound; address > 0; --address)
    world.add(Direction::kOutbound, address);
  world.add(Direction::kInbound, 99);
  EXPECT_EQ(addresses(1, true), before);
}

TEST(Routes, AStemEndsWhenNoHopsFollowOrThereIsNoWayOnward) {
  Router router(listening());
  const Header header = kSecret.header();
  EXPECT_FALSE(router.routes->next_hop({}, kInboundPeer, header, 0));
  for (std::uint8_t hops = 1; hops <= wire::kMaxStemHops; ++hops)
    EXPECT_EQ(router.routes->next_hop({}, kInboundPeer, header, hops).value().hops, hops - 1);
  while (router.links.outbound().size() > 1) router.links.close(router.links.outbound().back());
  EXPECT_FALSE(router.next_hop(PeerId{0}));
}

TEST(Routes, APublicSendersStemIsTwoHopsLongerThanAHomeNodes) {
  for (unsigned links = tuning::kStemHops; links <= wire::kMaxStemHops; ++links) {
    Settings settings;
    settings.stem_hops = links;
    EXPECT_EQ(Router(home(settings)).routes->first_hop({}, {}).value().hops, links - 1);
    EXPECT_EQ(Router(listening(settings)).routes->first_hop({}, {}).value().hops,
              std::min<unsigned>(links + 1, wire::kMaxStemHops));
  }
}

TEST(TextbookRoutes, EachPeerIsPinnedToOneOfTwoOutboundRelaysForTheEpoch) {
  Settings settings = listening(design("textbook"));
  lab::StemDesign never_ends_a_stem = lab::stem_design(settings);
  never_ends_a_stem.fluff_chance = 0;
  lab::plug_in(settings, never_ends_a_stem);
  Router router(settings);
  std::set<PeerId> ever;
  for (int epoch = 0; epoch < 50; ++epoch, router.time += 1000h) {
    std::set<PeerId> relays{router.first_hop().value()};
    for (const PeerId from : router.links.inbound()) {
      const PeerId hop = router.next_hop(from).value();
      for (std::uint64_t payer = 1; payer < 20; ++payer) EXPECT_EQ(router.next_hop(from, payer), hop);
      relays.insert(hop);
    }
    EXPECT_EQ(relays.size(), 2);
    ever.merge(relays);
  }
  EXPECT_EQ(std::vector(ever.begin(), ever.end()), router.links.outbound());
}

TEST(TextbookRoutes, APublicNodeEndsOthersStemsInItsShareOfEpochsAndNeverItsOwn) {
  Router router(listening(design("textbook")));
  int ended = 0;
  for (int epoch = 0; epoch < 5000; ++epoch, router.time += 1000h) {
    ended += router.next_hop(kInboundPeer) ? 0 : 1;
    ASSERT_TRUE(router.first_hop());
  }
  EXPECT_NEAR(ended / 5000.0, lab::stem_design(router.settings).fluff_chance, 0.025);
}

}  // namespace
}  // namespace larkspur::testing
