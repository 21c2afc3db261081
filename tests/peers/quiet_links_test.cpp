// A node's discovery among scripted public nodes, and strangers who dial it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "peers/discovery.hpp"
#include "tests/peers/addresses.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::SizeIs;
using AddressSet = std::set<NetAddress>;

struct PayingRelay final : Endpoint {
  void connected(Now /*now*/, PeerId peer, LinkInfo link) override { links[peer] = link; }
  void disconnected(Now /*now*/, PeerId peer) override { links.erase(peer); }
  void receive(Now /*now*/, PeerId /*peer*/, wire::Message&& /*message*/) override {}
  void expect_hops(std::size_t count) override { expected = count; }
  bool wants_reserve(Time /*now*/) const override { return stranded; }
  void tick(Now /*now*/) override {}
  Time deadline() const override { return kNever; }
  std::optional<PeerId> poll_ready() override { return std::nullopt; }
  std::optional<wire::Message> poll_transmit(Now /*now*/, PeerId /*peer*/) override { return wire::Stem{}; }
  std::optional<Drop> poll_drop() override { return std::exchange(drop, std::nullopt); }

  std::map<PeerId, LinkInfo> links;
  std::size_t expected = 0;
  bool stranded = false;
  std::optional<Drop> drop;
};

struct QuietNode {
  explicit QuietNode(unsigned public_nodes, std::uint8_t seed = 1) {
    for (unsigned group = 0; group < public_nodes; ++group) named.push_back(in_group(group));
    discovery.emplace(now().time, relay, kOptions, std::nullopt, RandomSeed{seed});
  }

  Now now() const { return Now::at(Time{} + elapsed, 500'000h + elapsed); }
  void restart(const std::optional<SavedHops>& hops) {
    const SavedBook book = discovery->save();
    relay.links.clear();
    discovery.emplace(now().time, relay, kOptions, book, RandomSeed{9, ++starts}, hops);
  }
  void restart() { restart(SavedHops::decode(discovery->save_hops().encode())); }

  PeerId free_id() const {
    unsigned id = 0;
    while (relay.links.contains(static_cast<PeerId>(id))) ++id;
    return static_cast<PeerId>(id);
  }
  void complete(const Dial& dial) {
    const NetAddress address = dial.seed ? named.front() : dial.address;
    if (!QuietHops::owns(dial.ticket)) visible_dials.emplace_back(elapsed, address);
    if (const auto failure = fails(address)) return discovery->dial_failed(now().time, dial.ticket, *failure);
    const PeerId peer = free_id();
    discovery->connected(now(), peer, {.remote = address, .ticket = dial.ticket});
    if (QuietHops::owns(dial.ticket)) return;
    const auto asked = std::get<wire::Introduce>(discovery->poll_transmit(now(), peer).value());
    using enum wire::Addresses::Kind;
    wire::Addresses answer{dial.visit ? kGoodbye : kWelcome, named};
    answer.addresses.resize(std::min<std::size_t>(named.size(), asked.wanted));
    discovery->receive(now(), peer, std::move(answer));
  }
  void run(Duration duration) {
    for (const Duration end = elapsed + duration; elapsed < end;) {
      discovery->tick(now());
      while (const auto dial = discovery->poll_dial(now().time)) complete(*dial);
      while (discovery->poll_drop()) {
      }
      elapsed = std::clamp(discovery->deadline() - Time{}, elapsed + 1us, end);
    }
  }

  AddressSet linked(bool quiet) const {
    AddressSet addresses;
    for (const auto& [peer, link] : relay.links) {
      if (link.quiet == quiet && link.direction == Direction::kOutbound) addresses.insert(link.remote);
    }
    return addresses;
  }
  AddressSet hops() const { return linked(true); }
  AddressSet peers() const { return linked(false); }
  // Finds its hops, and gives each a payment.
  AddressSet pay() {
    run(5s);
    for (const PeerId peer : discovery->quiet_links()) discovery->poll_transmit(now(), peer);
    return hops();
  }
  void cut_quiet_links() {
    for (const PeerId peer : discovery->quiet_links()) discovery->disconnected(now(), peer);
  }
  // Each quiet link is admitted, and lost at the next turn. Returns how many there were.
  unsigned evict_every(Duration turn, unsigned turns) {
    unsigned evicted = 0;
    for (; turns > 0; --turns) {
      for (const PeerId peer : discovery->quiet_links()) discovery->receive(now(), peer, wire::Hello{});
      evicted += hops().size();
      cut_quiet_links();
      run(turn);
    }
    return evicted;
  }
  void knock_out_hops() {
    down.merge(hops());
    cut_quiet_links();
  }

  // Nothing if it was refused.
  std::optional<PeerId> call_from(const NetAddress& from, wire::Features features = wire::kQuiet) {
    const PeerId peer = free_id();
    discovery->connected(now(), peer, {.direction = Direction::kInbound, .remote = from});
    discovery->receive(now(), peer, wire::Hello{.features = features});
    return relay.links.contains(peer) ? std::optional(peer) : std::nullopt;
  }
  std::vector<NetAddress> gives_out() {
    const PeerId peer = free_id();
    discovery->connected(now(), peer, {.direction = Direction::kInbound, .remote = in_group(19'000)});
    discovery->receive(now(), peer, wire::Introduce{.wanted = wire::kMaxAddresses});
    auto answer = std::get<wire::Addresses>(discovery->poll_transmit(now(), peer).value());
    discovery->disconnected(now(), peer);
    return answer.addresses;
  }

  static constexpr Discovery::Options kOptions{.seeds = 1, .max_inbound = 4, .hops = 2};
  Duration elapsed{};
  std::uint8_t starts = 0;
  std::vector<NetAddress> named;  // in every answer
  AddressSet down;
  std::function<std::optional<DialFailure>(const NetAddress&)> fails = [this](const NetAddress& address) {
    return down.contains(address) ? std::optional(DialFailure::kAbsent) : std::nullopt;
  };
  std::vector<std::pair<Duration, NetAddress>> visible_dials;
  PayingRelay relay;
  std::optional<Discovery> discovery;
};

TEST(QuietHops, ANodeHasSixPeersAndTwoHopsThatAreNoPeers) {
  for (std::uint8_t seed = 0; seed < 50; ++seed) {
    QuietNode node(QuietHops::kSmallestNetwork, seed);
    node.run(100ms);
    EXPECT_THAT(node.peers(), SizeIs(6));
    EXPECT_THAT(node.hops(), SizeIs(2));
    for (const NetAddress& hop : node.hops()) EXPECT_FALSE(node.peers().contains(hop));
    EXPECT_EQ(node.relay.expected, 2);
  }
}

TEST(QuietHops, OnATinyNetworkTheRelayIsToldToExpectNone) {
  QuietNode node(QuietHops::kSmallestNetwork - 1);
  node.run(1min);
  EXPECT_THAT(node.hops(), IsEmpty());
  EXPECT_EQ(node.relay.expected, 0);
}

TEST(QuietHops, ALiarCannotMakeTheRelayWaitForHopsOnATinyNetwork) {
  QuietNode node(6);
  node.run(5s);
  const AddressSet real(node.named.begin(), node.named.end());
  for (unsigned group = 1000; group < 1100; ++group) node.named.push_back(in_group(group));
  std::size_t in_vain = 0;
  node.fails = [&](const NetAddress& address) {
    EXPECT_EQ(node.relay.expected, 0);
    in_vain += 1 - real.count(address);
    return real.contains(address) ? std::nullopt : std::optional(DialFailure::kAbsent);
  };
  node.run(20s);
  EXPECT_GE(in_vain, QuietHops::kFromAnAnswer);
}

TEST(QuietHops, ManyAddressesInOneGroupGetOneHopAtMostAndNoMoreOftenThanOne) {
  std::size_t drawn = 0;
  for (std::uint8_t seed = 0; seed < 200; ++seed) {
    QuietNode node(20, seed);
    for (std::uint8_t machine = 1; machine <= 200; ++machine) node.named.push_back(in_group(500, machine));
    const AddressSet hops = node.pay();
    ASSERT_THAT(hops, SizeIs(2));
    const auto in_it = std::ranges::count(hops, network_group(in_group(500)), network_group);
    ASSERT_LE(in_it, 1);
    drawn += in_it;
  }
  EXPECT_NEAR(static_cast<double>(drawn), 200.0 * 2 / 21, 12);
}

TEST(QuietHops, ThoseThatWereNamedFirstStayOnlyIfTheyWereUsed) {
  for (const bool used : {false, true}) {
    QuietNode node(20);
    node.run(5s);
    const AddressSet first = used ? node.pay() : node.hops();
    for (unsigned group = 20; group < 500; ++group) node.named.push_back(in_group(group));
    node.run(1min);
    EXPECT_THAT(node.hops(), SizeIs(2));
    EXPECT_EQ(node.hops() == first, used);
  }
}

TEST(QuietHops, FalseAddressesOnlyDelayTheDraw) {
  QuietNode node(40);
  const std::vector<NetAddress> real = node.named;
  unsigned next_false = 1000;
  node.fails = [&](const NetAddress& address) -> std::optional<DialFailure> {
    if (std::ranges::count(real, address) == 0) return DialFailure::kAbsent;
    node.named = real;
    while (address.ip[13] % 2 == 1 && node.named.size() < 512) node.named.push_back(in_group(next_false++));
    return std::nullopt;
  };
  EXPECT_THAT(node.pay(), SizeIs(2));
}

TEST(QuietHops, AFloodOfHandshakesDoesNotChangeTheDraw) {
  for (std::uint8_t seed = 0; seed < 20; ++seed) {
    const AddressSet drawn = QuietNode(200, seed).pay();
    QuietNode node(200, seed);
    std::map<NetAddress, unsigned> tries;
    node.fails = [&](const NetAddress& address) {
      const bool pushed_out = drawn.contains(address) && ++tries[address] < QuietHops::kTriesWhenBusy;
      return pushed_out ? std::optional(DialFailure::kBusy) : std::nullopt;
    };
    while (node.hops().size() < 2) node.run(10ms);
    EXPECT_EQ(node.hops(), drawn);
  }
}

TEST(QuietHops, TheyAreDialledAtOnceAfterARestartAndSoonAfterTheirOwn) {
  QuietNode node(200);
  const AddressSet hops = node.pay();
  node.restart();
  EXPECT_EQ(node.relay.expected, 2);
  node.run(1ms);
  EXPECT_EQ(node.hops(), hops);

  node.knock_out_hops();
  node.run(8s);
  EXPECT_THAT(node.hops(), IsEmpty());
  node.down.clear();
  node.run(300ms);
  EXPECT_EQ(node.hops(), hops);
}

TEST(QuietHops, ANodeThatHasABookAndNoHopsDrawsThemAtOnce) {
  QuietNode node(200);
  node.run(1min);
  const AddressSet peers = node.peers();
  node.restart(std::nullopt);
  node.run(100ms);
  EXPECT_EQ(node.peers(), peers);
  EXPECT_THAT(node.hops(), SizeIs(2));
}

TEST(QuietHops, KnockingOutEveryHopGainsOneDrawAWeekHoweverOftenTheNodeRestarts) {
  QuietNode node(200);
  node.pay();
  node.knock_out_hops();
  for (int start = 0; start < 5; ++start) {
    node.run(11min);
    node.restart();
  }
  EXPECT_THAT(node.pay(), IsEmpty());
  node.run(15min);
  EXPECT_THAT(node.pay(), SizeIs(1));
  EXPECT_EQ(node.relay.expected, 1);

  node.knock_out_hops();
  node.elapsed += 6 * 24h;
  node.restart();
  node.run(2h);
  EXPECT_THAT(node.hops(), IsEmpty());
  EXPECT_EQ(node.relay.expected, 0);
  node.elapsed += 24h;
  EXPECT_THAT(node.pay(), SizeIs(1));
}

TEST(QuietHops, ASpyInTheGroupOfAHopThatItKnockedOutHasNoBetterChanceThanOthers) {
  std::size_t won = 0;
  for (std::uint8_t seed = 0; seed < 20; ++seed) {
    QuietNode node(200, seed);
    AddressSet spies;
    for (NetAddress beside : node.pay()) {
      ++beside.ip.back();
      spies.insert(beside);
    }
    node.named.insert(node.named.begin() + 1, spies.begin(), spies.end());
    node.knock_out_hops();
    node.run(2h);
    ASSERT_THAT(node.hops(), SizeIs(1));
    won += spies.count(*node.hops().begin());
  }
  EXPECT_LE(won, 2);
}

TEST(QuietHops, ANodeWhoseOwnLineIsDownGivesUpNoHop) {
  QuietNode node(20);
  const AddressSet hops = node.pay();
  node.down.insert(node.named.begin(), node.named.end());
  node.restart();
  node.run(2h);
  node.down = hops;
  node.run(1min);
  EXPECT_THAT(node.peers(), SizeIs(6));
  EXPECT_THAT(node.hops(), IsEmpty());
  node.down.clear();
  node.run(2s);
  EXPECT_EQ(node.hops(), hops);
}

TEST(QuietHops, NothingOnAQuietLinkChangesOtherDialsOrTheAddressesThatAreGivenOut) {
  QuietNode calm(30), troubled(30);
  for (unsigned round = 0; round < 100; ++round) {
    calm.run(20s);
    troubled.run(20s);
    for (const PeerId peer : troubled.discovery->quiet_links()) {
      if (round % 40 == 5) troubled.discovery->misbehaved(troubled.now(), peer);
    }
    troubled.cut_quiet_links();
    troubled.relay.stranded = round % 3 == 0;
    for (unsigned caller = 0; caller < 5; ++caller) troubled.call_from(in_group(1000 + 5 * round + caller));
    ASSERT_EQ(calm.gives_out(), troubled.gives_out());
  }
  EXPECT_EQ(calm.visible_dials, troubled.visible_dials);
  EXPECT_EQ(calm.discovery->save(), troubled.discovery->save());
}

TEST(QuietHops, AReserveIsKeptOnlyWhileItIsWantedAndIsTheSameAfterARestart) {
  QuietNode node(200);
  node.pay();
  node.knock_out_hops();
  node.relay.stranded = true;
  const AddressSet reserve = node.pay();
  ASSERT_THAT(reserve, SizeIs(1));
  EXPECT_FALSE(node.peers().contains(*reserve.begin()));
  EXPECT_TRUE(node.relay.links.at(node.discovery->quiet_links().at(0)).reserve);

  node.relay.stranded = false;
  for (unsigned group = 200; group < 500; ++group) node.named.push_back(in_group(group));
  node.run(1min);
  EXPECT_THAT(node.hops(), IsEmpty());
  node.restart();
  node.relay.stranded = true;
  EXPECT_EQ(node.pay(), reserve);
  EXPECT_EQ(node.relay.expected, 2);
}

TEST(QuietHops, HopsThatEvictTheNodeForHoursAreKeptAndAreSoonDialledAgain) {
  QuietNode node(200);
  const AddressSet hops = node.pay();
  EXPECT_EQ(node.evict_every(1s, 7200), 2 * 7200);
  EXPECT_EQ(node.hops(), hops);
  EXPECT_LE(node.evict_every(10ms, 1000), 2 * 21) << "two dials a second at most";
}

AddressSet use_a_reserve(QuietNode& node) {
  node.pay();
  node.knock_out_hops();
  node.relay.stranded = true;
  return node.pay();
}

// As the shell does it.
void ban_all(QuietNode& node, const AddressSet& addresses) {
  std::vector<BannedRanges::Range> ranges;
  for (const NetAddress& address : addresses) ranges.push_back({address, 112});
  for (const auto& [peer, link] : std::map(node.relay.links)) {
    if (addresses.contains(link.remote)) node.discovery->disconnected(node.now(), peer);
  }
  node.discovery->exclude(node.now().time, BannedRanges(ranges));
  node.fails = [&node, addresses](const NetAddress& address) {
    EXPECT_TRUE(!addresses.contains(address) || address == node.named.front()) << "only a seed is dialled";
    return node.down.contains(address) || addresses.contains(address) ? std::optional(DialFailure::kAbsent)
                                                                      : std::nullopt;
  };
}

TEST(BanList, UsedHopsAndPeersAreReplacedAtOnceAndNeverDialledOrPassedOnAgain) {
  for (std::uint8_t seed = 1; seed <= 20; ++seed) {
    QuietNode node(200, seed);
    AddressSet banned = node.pay();
    banned.merge(node.peers());
    if (seed % 2 == 0) node.restart();
    for (unsigned group = 1; group < 200; group += 2) banned.insert(in_group(group));
    banned.erase(node.named.front());
    ban_all(node, banned);
    node.run(10s);
    EXPECT_THAT(node.hops(), SizeIs(2)) << +seed;
    EXPECT_THAT(node.peers(), SizeIs(6)) << +seed;
    node.run(1h);
    for (const NetAddress& address : node.gives_out()) EXPECT_FALSE(banned.contains(address));
  }
}

TEST(BanList, AReserveGetsASuccessor) {
  QuietNode node(200);
  const AddressSet reserve = use_a_reserve(node);
  ban_all(node, reserve);
  EXPECT_THAT(node.pay(), testing::AllOf(SizeIs(1), testing::Ne(reserve)));
}

TEST(QuietHops, EvictionsDoNotMoveTheNodeToAnotherReserve) {
  QuietNode node(200);
  const AddressSet reserve = use_a_reserve(node);
  EXPECT_EQ(node.evict_every(1s, 600), 600);
  EXPECT_EQ(node.hops(), reserve);
}

TEST(QuietHops, AReserveThatTheRelayDropsAsOfNoUseHasALastingSuccessorButASilentOneHasNone) {
  QuietNode node(200);
  const AddressSet reserve = use_a_reserve(node);
  node.relay.drop = {node.discovery->quiet_links().at(0), Drop::Why::kSilent};
  EXPECT_EQ(node.pay(), reserve);

  node.relay.drop = {node.discovery->quiet_links().at(0), Drop::Why::kUnwanted};
  const AddressSet successor = node.pay();
  ASSERT_THAT(successor, SizeIs(1));
  EXPECT_NE(successor, reserve);
  EXPECT_FALSE(node.peers().contains(*successor.begin()));
  node.restart();
  EXPECT_EQ(node.pay(), successor);
}

TEST(QuietHops, ReservesThatWereDroppedAreNoLikelierThanOthersToBeDrawnAgain) {
  QuietNode node(400);
  AddressSet reserves = use_a_reserve(node);
  for (int round = 0; round < 4; ++round) {
    if (round == 2) node.restart();
    node.run(11min);
    node.relay.drop = {node.discovery->quiet_links().at(0), Drop::Why::kUnwanted};
    reserves.merge(node.pay());
  }
  EXPECT_THAT(reserves, SizeIs(5));
}

TEST(QuietHops, UsedOnesAndAUsedReserveOutlastAFewSecondsOfWrongGreetings) {
  for (const bool reserve : {false, true}) {
    QuietNode node(200);
    const AddressSet used = reserve ? use_a_reserve(node) : node.pay();
    const auto usually = node.fails;
    node.fails = [&](const NetAddress& address) {
      return used.contains(address) ? DialFailure::kLasting : usually(address);
    };
    node.cut_quiet_links();
    node.run(3s);
    node.fails = usually;
    node.relay.stranded = false;
    node.run(1min);
    node.relay.stranded = reserve;
    EXPECT_EQ(node.pay(), used);
  }
}

TEST(QuietHops, AReserveThatWasOutOfReachIsKeptUnlessAnotherHasServed) {
  QuietNode node(200);
  const AddressSet reserve = use_a_reserve(node);
  const AddressSet hops = std::exchange(node.down, {node.named.begin(), node.named.end()});
  node.cut_quiet_links();
  node.run(4s);
  node.down = hops;
  EXPECT_EQ(node.pay(), reserve);

  node.knock_out_hops();
  const AddressSet successor = node.pay();
  ASSERT_THAT(successor, SizeIs(1));
  node.down = hops;
  node.restart();
  EXPECT_EQ(node.pay(), successor);
  EXPECT_THAT(node.discovery->save_hops().hops, SizeIs(3));
}

TEST(QuietHops, ANodeThatFindsNoReserveDialsEverMoreRarely) {
  QuietNode node(200);
  use_a_reserve(node);
  std::size_t dials = 0;
  node.fails = [&](const NetAddress& /*address*/) {
    ++dials;
    return DialFailure::kAbsent;
  };
  node.cut_quiet_links();
  node.run(5min);
  dials = 0;
  node.visible_dials.clear();
  node.run(800s);
  EXPECT_LE(dials - node.visible_dials.size(), 4 * 101) << "both hops, the last reserve and a new one";
}

// Returns the nodes that have been given a payment.
AddressSet knock_out_reserves(QuietNode& node, int count) {
  node.run(1min);
  AddressSet used = node.pay();
  node.restart();
  node.run(1s);
  node.relay.stranded = true;
  for (int round = 0; round <= count; ++round) {
    node.knock_out_hops();
    used.merge(node.pay());
  }
  return used;
}

TEST(QuietHops, AReserveThatIsKnockedOutIsFollowedByAnotherThatIsNoPeer) {
  QuietNode node(200);
  const AddressSet used = knock_out_reserves(node, 3);
  EXPECT_THAT(used, SizeIs(6));
  for (const NetAddress& hop : used) EXPECT_FALSE(node.peers().contains(hop));
}

TEST(KnownIssue, SpiesThatKnockOutEveryHopGetNoThirdDraw) {
  QuietNode node(200);
  const std::size_t draws = knock_out_reserves(node, 3).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(draws, 2), "draws");
}

TEST(QuietHops, DamageToTheSavedHopsIsNoticed) {
  QuietNode node(20);
  node.pay();
  const Bytes whole = node.discovery->save_hops().encode();
  EXPECT_EQ(SavedHops::decode(whole), node.discovery->save_hops());
  for (std::size_t place = 0; place < whole.size(); ++place) {
    Bytes damaged = whole;
    damaged[place] ^= 1;
    EXPECT_FALSE(SavedHops::decode(damaged));
    EXPECT_FALSE(SavedHops::decode(ByteView(whole).first(place)));
  }
}

TEST(QuietPlaces, QuietLinksAndSlotsDoNotCompete) {
  QuietNode node(1);
  for (unsigned group = 100; group < 1100; ++group) ASSERT_TRUE(node.call_from(in_group(group)));
  EXPECT_LE(node.relay.links.size(), QuietPlaces::most_beside(4));
  for (unsigned group = 0; group < 4; ++group) EXPECT_TRUE(node.call_from(in_group(group), 0));
  EXPECT_TRUE(node.call_from(in_group(50)));
  EXPECT_EQ(node.discovery->slots().taken(), 4);
}

TEST(QuietPlaces, ASendersRestartChangesNothingThatOthersCouldSee) {
  QuietNode node(1);
  PeerId sender = node.call_from(in_group(1)).value();
  for (unsigned group = 100; group < 700; ++group) {
    node.elapsed += 1s;
    node.call_from(in_group(group));
    const std::size_t taken = node.discovery->quiet_places().taken(), links = node.relay.links.size();
    node.discovery->disconnected(node.now(), sender);
    ASSERT_EQ(node.discovery->quiet_places().taken(), taken);
    sender = node.call_from(in_group(1)).value();
    ASSERT_EQ(node.discovery->quiet_places().taken(), taken);
    ASSERT_EQ(node.relay.links.size(), links);
  }
}

TEST(QuietPlaces, ASpyCannotTellHowManyMoreWillFit) {
  QuietPlaces places(256, Random({1}));
  std::set<std::size_t> limits, levels;
  for (unsigned group = 0; group < 10'000; ++group) {
    const std::size_t before = places.taken();
    if (places.admit({}, static_cast<PeerId>(group), in_group(group)).evicted.empty()) continue;
    limits.insert(before);
    levels.insert(places.taken());
  }
  EXPECT_GT(limits.size(), 50);
  EXPECT_GT(levels.size(), 50);
  EXPECT_LE(*limits.rbegin(), 256);
  EXPECT_GT(*levels.begin(), 128);
}

TEST(QuietPlaces, ASpyCannotWaitNearTheLimit) {
  QuietNode node(1);
  for (unsigned group = 100; node.relay.links.size() < 240; ++group) node.call_from(in_group(group));
  node.run(20s);
  EXPECT_LE(node.discovery->quiet_places().taken(), 192);
}

// Spies dial one table, from these many groups in turn. Twenty senders come meanwhile, and dial again at once
// if they are evicted.
struct Flood {
  static constexpr unsigned kSenders = 20;

  Flood(unsigned groups, unsigned senders_come_at, unsigned first_group_of_senders)
      : senders_group(first_group_of_senders) {
    for (unsigned call = 0; call < 3000; ++call) {
      for (unsigned sender = 0; sender < kSenders && call == senders_come_at; ++sender)
        dial_as_sender(sender);
      dial(kSenders + call, in_group(call % groups, static_cast<std::uint8_t>(2 + call / groups)));
    }
  }
  // NOLINTBEGIN(misc-no-recursion): a batch makes room for all that it evicts
  void dial_as_sender(unsigned sender) { dial(sender, in_group(senders_group + sender, 1)); }
  void dial(unsigned link, const NetAddress& from) {
    now += 10ms;
    for (const PeerId evicted : places.admit(now, static_cast<PeerId>(link), from).evicted) {
      const auto lost = static_cast<unsigned>(evicted);
      (lost < kSenders ? senders_losses : spies_losses).push_back(lost);
      if (lost < kSenders) dial_as_sender(lost);
    }
  }
  // NOLINTEND(misc-no-recursion)

  unsigned senders_group;
  QuietPlaces places{256, Random({1})};
  Time now{};
  std::vector<unsigned> senders_losses, spies_losses;
};

TEST(QuietPlaces, SpiesLoseTheSameLinksWhereverTheSendersLive) {
  for (const unsigned senders_come_at : {0, 64, 1000}) {
    const Flood among_spies(48, senders_come_at, 0), elsewhere(48, senders_come_at, 2000);
    EXPECT_GT(among_spies.spies_losses.size(), 2000);
    EXPECT_EQ(among_spies.spies_losses, elsewhere.spies_losses);
  }
}

TEST(QuietPlaces, NoFloodEvictsASenderThatCameBeforeHalfOfThePlacesWereTaken) {
  for (const unsigned groups : {48, 1000}) EXPECT_THAT(Flood(groups, 100, 0).senders_losses, IsEmpty());
}

TEST(KnownIssue, AFloodOfQuietLinksEvictsNoSenderThatCameAfterIt) {
  const std::size_t losses = Flood(48, 1000, 2000).senders_losses.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(losses, 0), "losses");
}

TEST(QuietPlaces, OneMachineGetsOnlyAFew) {
  QuietNode node(1);
  for (unsigned call = 0; call < 100; ++call) node.call_from(in_group(1));
  EXPECT_THAT(node.relay.links, SizeIs(QuietPlaces::kForOneMachine));
}

}  // namespace
}  // namespace larkspur
