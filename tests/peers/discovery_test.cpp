#include "peers/discovery.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>
#include "chain/larkspur_chain.hpp"
#include "larkspur/protocol/codec.hpp"

#include "tests/peers/addresses.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using Purpose = wire::Introduce::Purpose;
using Kind = wire::Addresses::Kind;
using testing::ElementsAre;
using testing::IsEmpty;

// Notes which peers it has been shown.
struct FakeRelay final : Endpoint {
  void connected(Now /*now*/, PeerId peer, LinkInfo link) override {
    addresses.push_back(link.address);
    EXPECT_TRUE(peers.insert(peer).second);
  }
  void disconnected(Now /*now*/, PeerId peer) override {
    peers.erase(peer);
    std::erase(stalled, peer);
  }
  void receive(Now /*now*/, PeerId peer, wire::Message&& /*message*/) override {
    EXPECT_TRUE(peers.contains(peer));
  }
  bool receive_visit(Now /*now*/, const wire::Stem& stem) override {
    visitors_transactions += stem.transactions.size();
    return !finds_forgery;
  }
  void expect_peers(std::size_t count) override { expected = count; }
  void tick(Now /*now*/) override {}
  Time deadline() const override { return kNever; }
  std::optional<PeerId> poll_ready() override { return std::nullopt; }
  std::optional<wire::Message> poll_transmit(Now /*now*/, PeerId /*peer*/) override { return std::nullopt; }
  std::optional<Drop> poll_drop() override { return std::exchange(drop, std::nullopt); }
  std::span<const PeerId> replaceable() const override { return stalled; }

  std::set<PeerId> peers;
  std::vector<PeerId> stalled;
  std::vector<AddressKey> addresses;
  std::optional<Drop> drop;
  std::size_t visitors_transactions = 0;
  std::size_t expected = 0;
  bool finds_forgery = false;
};

SavedBook book_of(unsigned tried) {
  SavedBook book;
  for (unsigned group = 0; group < tried; ++group) book.entries.push_back({in_group(5000 + group)});
  return book;
}

struct Node {
  explicit Node(Discovery::Options options = {.max_inbound = 4, .listens = true}, unsigned tried = 100)
      : discovery(now.time, relay, options, book_of(tried), {1}) {}

  PeerId accept(const NetAddress& from) {
    const auto peer = static_cast<PeerId>(next_peer++);
    discovery.connected(now, peer, {.direction = Direction::kInbound, .remote = from});
    return peer;
  }
  wire::Addresses introduce(PeerId peer, Purpose purpose) {
    discovery.receive(now, peer, wire::Introduce{purpose, wire::kMaxAddresses});
    return std::get<wire::Addresses>(discovery.poll_transmit(now, peer).value());
  }
  Kind ask_in(const NetAddress& from, Purpose purpose = Purpose::kLink) {
    return introduce(accept(from), purpose).kind;
  }
  // A peer that behaves as a node does.
  PeerId settle_in(const NetAddress& from) {
    const PeerId peer = accept(from);
    EXPECT_EQ(introduce(peer, Purpose::kLink).kind, Kind::kWelcome);
    discovery.receive(now, peer, wire::GetTally{});
    return peer;
  }
  // Whether a whole visit with this many transactions is heard out.
  bool visit(PeerId peer, std::size_t transactions = 1) {
    for (std::size_t count = 0; count < transactions; ++count)
      discovery.receive(now, peer, wire::Stem{{RawTx(larkspur_chain(), Bytes(1))}});
    discovery.receive(now, peer, wire::Introduce{Purpose::kVisit});
    return discovery.poll_transmit(now, peer).has_value();
  }
  // Completes its next dial, and returns what it said.
  std::pair<PeerId, wire::Introduce> dial() {
    const Dial dial = discovery.poll_dial(now.time).value();
    const auto peer = static_cast<PeerId>(next_peer++);
    discovery.connected(now, peer, {.remote = dial.address, .ticket = dial.ticket});
    return {peer, std::get<wire::Introduce>(discovery.poll_transmit(now, peer).value())};
  }
  void wait(Duration duration) {
    now.time += duration;
    discovery.tick(now);
  }
  std::vector<PeerId> dropped() {
    std::vector<PeerId> peers;
    while (const auto drop = discovery.poll_drop()) peers.push_back(drop->peer);
    return peers;
  }

  Now now;
  FakeRelay relay;
  Discovery discovery;
  unsigned next_peer = 0;
};

TEST(Discovery, ALinkThatSeemsToBeDeadLosesItsSlotOnlyOnceAnotherIsUp) {
  Node node({.outbound = 1}, 2);
  const PeerId first = node.dial().first;
  node.discovery.receive(node.now, first, wire::Addresses{Kind::kWelcome});
  ASSERT_FALSE(node.discovery.poll_dial(node.now.time));
  node.relay.stalled = {first};
  const PeerId second = node.dial().first;
  EXPECT_THAT(node.dropped(), IsEmpty());
  node.discovery.receive(node.now, second, wire::Addresses{Kind::kWelcome});
  EXPECT_THAT(node.dropped(), ElementsAre(first));
  EXPECT_THAT(node.relay.peers, ElementsAre(second));
}

TEST(Discovery, APeerThatWasReplacedForLackingALedgerComesStraightBackOnlyIfItIsNeeded) {
  Node node({.outbound = 1}, 2);
  const auto asks_for_a_link = [&] {
    bool asks = false;
    while (const auto dial = node.discovery.poll_dial(node.now.time)) asks |= !dial->visit;
    return asks;
  };
  const PeerId first = node.dial().first;
  node.discovery.receive(node.now, first, wire::Addresses{Kind::kWelcome});
  node.discovery.receive(node.now, first, wire::LedgerStatus{.lacking = true});
  node.relay.stalled = {first};
  const PeerId second = node.dial().first;
  node.discovery.receive(node.now, second, wire::Addresses{Kind::kWelcome});
  ASSERT_THAT(node.dropped(), ElementsAre(first));
  node.wait(2s);
  EXPECT_FALSE(asks_for_a_link());
  node.relay.stalled = {second};
  EXPECT_TRUE(asks_for_a_link());
}

TEST(Discovery, TheRelayIsToldHowManyPeersToExpectBeforeItIsShownTheFirst) {
  EXPECT_EQ(Node({}, 7).relay.expected, 7);
  EXPECT_EQ(Node({}, 100).relay.expected, 8);
  EXPECT_EQ(Node({.discovers = false}, 100).relay.expected, 0);

  Node node({.listens = true}, 1);
  for (unsigned group = 1; group < 20; ++group) {
    const PeerId caller = node.accept(in_group(group));
    node.discovery.receive(node.now, caller, wire::Introduce{Purpose::kVisit, 0, in_group(group)});
  }
  node.discovery.receive(node.now, node.dial().first,
                         wire::Addresses{Kind::kWelcome, {in_group(100), in_group(101), in_group(102)}});
  EXPECT_EQ(node.relay.expected, 4);
}

TEST(Discovery, AVisitorGetsAddressesNeverReachesTheRelayAndCannotStay) {
  Node node;
  const PeerId visitor = node.accept(in_group(1));
  EXPECT_EQ(node.introduce(visitor, Purpose::kVisit).addresses.size(), 100);
  EXPECT_THAT(node.relay.peers, IsEmpty());
  node.wait(3s);
  EXPECT_THAT(node.dropped(), ElementsAre(visitor));
}

TEST(Discovery, AFullNodeTakesAVisitorsStemsAndNoPeerLosesItsSlot) {
  Node node;
  for (unsigned group = 0; group < 4; ++group) node.settle_in(in_group(group));
  EXPECT_TRUE(node.visit(node.accept(in_group(9)), 3));
  EXPECT_EQ(node.relay.visitors_transactions, 3);
  EXPECT_EQ(node.relay.peers.size(), 4);
  EXPECT_THAT(node.dropped(), IsEmpty());
}

TEST(Discovery, AVisitEndsAtItsLimitOfTransactions) {
  Node node;
  EXPECT_TRUE(node.visit(node.accept(in_group(1)), Discovery::kMostInAVisit));
  EXPECT_FALSE(node.visit(node.accept(in_group(1)), 2 * Discovery::kMostInAVisit));
  EXPECT_EQ(node.relay.visitors_transactions, 2 * Discovery::kMostInAVisit);
}

TEST(Discovery, AForgeryEndsAVisitAndCostsOthersAtItsAddressNothing) {
  Node node;
  node.relay.finds_forgery = true;
  EXPECT_FALSE(node.visit(node.accept(in_group(1)), 5));
  EXPECT_EQ(node.relay.visitors_transactions, 1);
  node.discovery.misbehaved(node.now, node.accept(in_group(1)));
  node.relay.finds_forgery = false;
  EXPECT_TRUE(node.visit(node.accept(in_group(1))));
  node.settle_in(in_group(1));
}

TEST(Discovery, NeitherABannedPeerNorACrowdAtAVisitorsAddressKeepsItOut) {
  Node node({.listens = true});
  for (int count = 0; count < 14; ++count) node.settle_in(in_group(1));
  node.discovery.misbehaved(node.now, node.settle_in(in_group(1)));
  const PeerId visitor = node.accept(in_group(1));
  for (std::size_t count = 1; count < Discovery::kMostPending; ++count) node.accept(in_group(1));
  EXPECT_TRUE(node.visit(visitor));
}

TEST(Discovery, AHomeNodeSaysNothingOfItselfAndAPublicOneNoPrivateAddress) {
  Node home(Discovery::Options{});
  EXPECT_EQ(home.dial().second.listens_at, NetAddress{});
  Node node;
  for (const NetAddress& own : {NetAddress::v4({0, 0, 0, 0}, 7), NetAddress::v4({10, 0, 0, 1}, 7)}) {
    node.discovery.advertise(own);
    EXPECT_EQ(node.dial().second.listens_at, NetAddress{.port = 7});
  }
}

TEST(Discovery, AFullNodeOfWorkingPeersPointsANewcomerElsewhere) {
  Node node;
  for (unsigned group = 0; group < 4; ++group) node.settle_in(in_group(group));
  node.wait(1min);
  const wire::Addresses answer = node.introduce(node.accept(in_group(9)), Purpose::kLink);
  EXPECT_EQ(answer.kind, Kind::kGoodbye);
  EXPECT_EQ(answer.addresses.size(), 32);
  EXPECT_THAT(node.dropped(), IsEmpty());
}

TEST(Discovery, AnIdleLinkLosesItsSlotToANewcomer) {
  Node node;
  const PeerId idle = node.accept(in_group(0));
  node.discovery.receive(node.now, idle, wire::Hello{});
  for (unsigned group = 1; group < 4; ++group) node.settle_in(in_group(group));
  node.wait(3s);
  node.discovery.receive(node.now, idle, wire::KeepAlive{});
  node.discovery.receive(node.now, idle, wire::Unknown{});
  EXPECT_EQ(node.ask_in(in_group(9)), Kind::kWelcome);
  EXPECT_THAT(node.dropped(), ElementsAre(idle));
}

TEST(Discovery, UnknownMessagesAreSkippedWhilePendingAndDoNotExtendAStay) {
  Node node;
  const PeerId newer = node.accept(in_group(1));
  const PeerId dawdler = node.accept(in_group(2));
  node.wait(2s);
  for (const PeerId peer : {newer, dawdler}) node.discovery.receive(node.now, peer, wire::Unknown{});
  EXPECT_EQ(node.introduce(newer, Purpose::kLink).kind, Kind::kWelcome);
  EXPECT_THAT(node.dropped(), IsEmpty());
  node.wait(1s);
  EXPECT_THAT(node.dropped(), ElementsAre(dawdler));
}

TEST(Discovery, UnknownMessagesWhilePendingAreChargedByTheirSize) {
  Node node;
  const PeerId peer = node.accept(in_group(1));
  const auto say = [&] {
    node.discovery.receive(node.now, peer, wire::Unknown{.fields = Bytes(wire::kMaxMessageSize / 2)});
  };
  say();
  EXPECT_THAT(node.dropped(), IsEmpty());
  say();
  EXPECT_THAT(node.dropped(), ElementsAre(peer));
}

// It stays just long enough to be dialled again soon, and then fails a few dials. No budget pays for those.
TEST(Discovery, APeerThatPadsEachDialAndHangsUpCostsAHomeNodeLittle) {
  for (const std::size_t padding : {1000, 60'000}) {
    Node node({.outbound = 2}, 2);
    std::optional<PeerId> linked;
    Time linked_at{};
    std::size_t dials = 0;
    std::size_t bytes = 0;
    for (const Time end = node.now.time + 1h; node.now.time < end; node.wait(50ms), node.dropped()) {
      if (linked && node.now.time - linked_at > 10s)
        node.discovery.disconnected(node.now, *std::exchange(linked, {}));
      const auto dial = node.discovery.poll_dial(node.now.time);
      if (!dial) continue;
      const bool hostile = dial->address == in_group(5000);
      const auto peer = static_cast<PeerId>(node.next_peer++);
      node.discovery.connected(node.now, peer, {.remote = dial->address, .ticket = dial->ticket});
      if (hostile) node.discovery.receive(node.now, peer, wire::Unknown{.fields = Bytes(padding)});
      bytes += hostile ? padding : 0;
      if (hostile && dials++ % 5 != 0) {
        node.discovery.disconnected(node.now, peer);
        continue;
      }
      node.discovery.receive(node.now, peer, wire::Addresses{dial->visit ? Kind::kGoodbye : Kind::kWelcome});
      if (hostile && !dial->visit) std::tie(linked, linked_at) = std::pair(peer, node.now.time);
    }
    EXPECT_LT(24 * bytes, 100'000'000) << "a link's budget leaves little of the 2 GB a day";
  }
}

TEST(Discovery, OneMachineGetsAnEighthOfTheSlotsAndIsThenPointedElsewhere) {
  for (const NetAddress& machine : {in_group(1), NetAddress::v4({127, 9, 9, 9}, 7)}) {
    Node node({.listens = true});
    for (int count = 0; count < 15; ++count) node.settle_in(machine);
    EXPECT_EQ(node.ask_in(machine, Purpose::kLinkUrgently), Kind::kGoodbye);
    const PeerId plain = node.accept(machine);
    node.discovery.receive(node.now, plain, wire::Hello{});
    EXPECT_THAT(node.dropped(), ElementsAre(plain));
    EXPECT_EQ(node.ask_in(in_group(1, 2)), Kind::kWelcome);
    node.discovery.disconnected(node.now, PeerId{0});
    EXPECT_EQ(node.ask_in(machine), Kind::kWelcome);
  }
}

TEST(Discovery, OneMachineThatOpensManyPendingLinksPushesOutOnlyItself) {
  Node node({.listens = true});
  const PeerId honest = node.accept(in_group(2));
  for (int count = 0; count < 1000; ++count) node.accept(in_group(1));
  EXPECT_EQ(node.dropped().size(), 1000 + 1 - Discovery::kMostPending);
  EXPECT_EQ(node.introduce(honest, Purpose::kLink).kind, Kind::kWelcome);
}

TEST(Discovery, AnAddressThatMayBeTheOperatorsGatewayCanFillEverySlot) {
  for (const NetAddress& gateway : {NetAddress::v4({127, 0, 0, 1}, 7), NetAddress::v4({172, 17, 0, 1}, 7)}) {
    Node node({.listens = true});
    for (int count = 0; count < 120; ++count) node.settle_in(gateway);
    EXPECT_EQ(node.relay.peers.size(), 120);
  }
}

TEST(Discovery, AGroupWithManySlotsLosesOneButCannotTakeOne) {
  Node node;
  node.settle_in(in_group(0));
  node.settle_in(in_group(1, 1));
  node.settle_in(in_group(1, 2));
  node.wait(1s);
  const PeerId youngest = node.settle_in(in_group(1, 3));
  node.discovery.receive(node.now, youngest, wire::Stem{});  // which anyone can send, so it earns nothing
  EXPECT_EQ(node.ask_in(in_group(1, 4)), Kind::kGoodbye);
  EXPECT_EQ(node.ask_in(in_group(9)), Kind::kWelcome);
  EXPECT_THAT(node.dropped(), ElementsAre(youngest));
}

TEST(Discovery, StrangersWithAGroupEachCannotUnseatOldPeersThatShareOne) {
  Node node({.max_inbound = 12, .listens = true});
  for (std::uint8_t machine = 1; machine <= 3; ++machine) node.settle_in(in_group(0, machine));
  node.wait(1s);
  for (unsigned group = 1; group <= 9; ++group) node.settle_in(in_group(group));
  EXPECT_EQ(node.ask_in(in_group(10)), Kind::kGoodbye);
  EXPECT_THAT(node.dropped(), IsEmpty());
}

TEST(Discovery, UrgentNewcomersGetInButNeverUnseatTheOlderHalf) {
  Node node;
  std::vector<PeerId> peers;
  for (unsigned group = 0; group < 4; ++group) {
    peers.push_back(node.settle_in(in_group(group)));
    node.wait(1s);
  }
  int admitted = 0;
  for (unsigned second = 0; second < 60; ++second) {
    const PeerId newcomer = node.accept(in_group(100 + second));
    if (node.introduce(newcomer, Purpose::kLinkUrgently).kind == Kind::kWelcome) {
      ++admitted;
      node.discovery.receive(node.now, newcomer, wire::Stem{});
    }
    node.wait(1s);
  }
  EXPECT_NEAR(admitted, 2 * 60 / 10, 2);
  EXPECT_TRUE(node.relay.peers.contains(peers[0]) && node.relay.peers.contains(peers[1]));
}

TEST(Discovery, StrangersThatTakeEveryTokenByRediallingKeepNewcomersOutOnlyByTheirNumberOfGroups) {
  constexpr unsigned kStrangers = 150;
  Node node({.listens = true});
  const auto siege = [&](int rounds) {
    for (unsigned dial = 0; dial < rounds * kStrangers; ++dial) {
      const PeerId peer = node.accept(in_group(dial % kStrangers));
      node.discovery.receive(node.now, peer, wire::Hello{});
      node.discovery.receive(node.now, peer, wire::Stem{});
      node.dropped();
      node.wait(10ms);
    }
  };
  siege(10);
  int kept = 0;
  for (unsigned honest = 0; honest < 20; ++honest) {
    const PeerId peer = node.accept(in_group(200 + honest));
    node.discovery.receive(node.now, peer, wire::Hello{});
    node.discovery.receive(node.now, peer, wire::GetTally{});
    siege(2);
    kept += node.discovery.is_relaying(peer) ? 1 : 0;
    node.discovery.disconnected(node.now, peer);
  }
  EXPECT_GE(kept, 7) << "about 55 of the 90 groups that compete for the younger half hold a slot";
}

TEST(Discovery, StrangersThatTakeFreeSlotsUrgentlyAreNotSafeFromEviction) {
  Node node({.max_inbound = 8, .listens = true});
  for (unsigned group = 0; group < 8; ++group) {
    const PeerId stranger = node.accept(in_group(group));
    ASSERT_EQ(node.introduce(stranger, Purpose::kLinkUrgently).kind, Kind::kWelcome);
    node.discovery.receive(node.now, stranger, wire::GetTally{});
    node.wait(10ms);
  }
  EXPECT_EQ(node.ask_in(in_group(100), Purpose::kLinkUrgently), Kind::kWelcome);
}

TEST(Discovery, AnUrgentNewcomerAtOnceUnseatsAPeerThatHadAChoiceButNotOneThatHadNone) {
  Node node({.max_inbound = 2, .listens = true});
  node.settle_in(in_group(0));
  node.wait(1s);
  const PeerId young = node.settle_in(in_group(1));
  EXPECT_EQ(node.ask_in(in_group(2), Purpose::kLinkUrgently), Kind::kWelcome);
  EXPECT_THAT(node.dropped(), ElementsAre(young));
  EXPECT_EQ(node.ask_in(in_group(3), Purpose::kLinkUrgently), Kind::kGoodbye);
}

// A node with 120 slots, and strangers who call from 5,000 network groups in turn.
struct Besieged : Node {
  Besieged() : Node({.listens = true}) {}

  // With `hang_up`, each leaves at once, and so has a place of its own.
  void siege(Duration duration, bool hang_up = false) {
    for (const Time end = now.time + duration; now.time < end; wait(5ms)) {
      const PeerId peer = accept(in_group(1000 + dials++ % 5000));
      const bool welcome = introduce(peer, Purpose::kLinkUrgently).kind == Kind::kWelcome;
      if (welcome) discovery.receive(now, peer, wire::GetTally{});
      if (!welcome) --next_peer;
      if (!welcome || hang_up) discovery.disconnected(now, peer);
      dropped();
    }
  }

  unsigned dials = 0;
};

TEST(Discovery, StrangersWithThousandsOfAddressesKeepNoRestartedPeerOut) {
  Besieged node;
  PeerId peer = node.settle_in(in_group(0));
  node.wait(1s);
  for (const bool hang_up : {true, false, false}) {
    node.discovery.disconnected(node.now, peer);
    node.siege(30s, hang_up);
    node.siege(30s);
    peer = node.settle_in(in_group(0));
    node.siege(30s);
    ASSERT_TRUE(node.discovery.is_relaying(peer));
  }
}

// Nothing tells it from one more stranger: journal/bugs/no-place-for-a-returning-peer.md.
TEST(KnownIssue, StrangersWithThousandsOfAddressesKeepNoNewcomerOut) {
  Besieged node;
  node.siege(60s);
  bool admitted = false;
  for (int dial = 0; dial < 15; ++dial, node.siege(2s))
    admitted |= node.ask_in(in_group(0), Purpose::kLinkUrgently) == Kind::kWelcome;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(admitted), "admitted");
}

// Whether a caller is still pending after a thousand other machines have called and said nothing.
bool outlasts_a_crowd(Node& node, const NetAddress& from) {
  const PeerId caller = node.accept(from);
  for (unsigned group = 1000; group < 2000; ++group) node.accept(in_group(group));
  return std::ranges::count(node.dropped(), caller) == 0;
}

TEST(Discovery, ACrowdOfMachinesPushesOutNoPeerThatReturns) {
  Besieged node;
  const PeerId peer = node.settle_in(in_group(0));
  node.wait(1s);
  node.discovery.disconnected(node.now, peer);
  node.siege(10s, true);
  EXPECT_TRUE(outlasts_a_crowd(node, in_group(0)));
}

TEST(Discovery, ThreePeersOfOneGroupAreNotHalfOfTheSixGroupsThatItKnows) {
  SavedBook book = book_of(1);
  for (const std::uint8_t machine : {2, 3}) book.entries.push_back({in_group(5000, machine)});
  for (unsigned group = 0; group < 5; ++group)
    book.entries.push_back({in_group(6000 + group), SavedBook::Role::kFallback});
  const Now now;
  FakeRelay relay;
  Discovery discovery(now.time, relay, {}, book, {1});
  for (unsigned peer = 0; peer < 3; ++peer) {
    const Dial dial = discovery.poll_dial(now.time).value();
    discovery.connected(now, static_cast<PeerId>(peer), {.remote = dial.address, .ticket = dial.ticket});
    discovery.receive(now, static_cast<PeerId>(peer), wire::Addresses{Kind::kWelcome});
    EXPECT_LT(2 * relay.peers.size(), relay.expected);
  }
  EXPECT_EQ(relay.peers.size(), 3);
}

// A node is `watching` only once it has reached half of the peers that it expects.
TEST(Discovery, DeadAddressesStopCountingThoughTheNodeRestartsDaily) {
  const auto expected_after = [](int days) {
    const NetAddress alive = in_group(5000);
    SavedBook book;
    book.entries.push_back({alive});
    for (unsigned group = 0; group < 7; ++group)
      book.entries.push_back(
          {in_group(6000 + group), group < 2 ? SavedBook::Role::kAnchor : SavedBook::Role::kFallback});
    for (int day = 0; day < days; ++day) {
      Now now;
      FakeRelay relay;
      Discovery discovery(now.time, relay, {}, book, {1});
      for (int next_peer = 0, hour = 0; hour < 24; ++hour, now.time += 1h) {
        while (const auto dial = discovery.poll_dial(now.time)) {
          if (dial->address != alive) {
            discovery.dial_failed(now.time, dial->ticket, DialFailure::kAbsent);
            continue;
          }
          const auto peer = static_cast<PeerId>(next_peer++);
          discovery.connected(now, peer, {.remote = dial->address, .ticket = dial->ticket});
          discovery.receive(now, peer, wire::Addresses{dial->visit ? Kind::kGoodbye : Kind::kWelcome});
        }
      }
      book = SavedBook::decode(discovery.save().encode()).value();
    }
    FakeRelay relay;
    const Discovery last(Time{}, relay, {}, book, {2});
    return relay.expected;
  };
  EXPECT_EQ(expected_after(2), 8U);
  EXPECT_EQ(expected_after(7), 1U);
}

TEST(Discovery, AddressesThatNeverAnsweredStopCountingAsPeersToExpect) {
  SavedBook book = book_of(1);
  for (unsigned group = 0; group < 7; ++group)
    book.entries.push_back({in_group(6000 + group), SavedBook::Role::kFallback});
  Now now;
  FakeRelay relay;
  Discovery discovery(now.time, relay, {}, book, {1});
  for (unsigned next_peer = 0, hour = 0; hour < 7 * 24; ++hour, now.time += 1h) {
    if (hour == 2 * 24) {
      EXPECT_EQ(relay.expected, 8U);  // it may still be a partition
    }
    while (const auto dial = discovery.poll_dial(now.time)) {
      if (dial->address != in_group(5000)) {
        discovery.dial_failed(now.time, dial->ticket, DialFailure::kAbsent);
        continue;
      }
      const auto peer = static_cast<PeerId>(next_peer++);
      discovery.connected(now, peer, {.remote = dial->address, .ticket = dial->ticket});
      discovery.receive(now, peer, wire::Addresses{dial->visit ? Kind::kGoodbye : Kind::kWelcome});
    }
  }
  ASSERT_EQ(relay.peers.size(), 1U);
  FakeRelay restarted;
  const Discovery again(now.time, restarted, {}, discovery.save(), {2});
  EXPECT_EQ(restarted.expected, 1U);
}

// Until it speaks, nothing tells it from the crowd. A flood through its own Tor exit does the same.
TEST(KnownIssue, ACrowdOfMachinesPushesOutNoSlowVisitor) {
  Node node;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(outlasts_a_crowd(node, in_group(0))), "outlasts_a_crowd");
}

// As behind a carrier's NAT. A stranger there can also leave it a debt, or take all of that address's slots.
TEST(KnownIssue, AStrangerAtANodesOwnAddressGetsItBannedNowhere) {
  Node node;
  node.discovery.misbehaved(node.now, node.settle_in(in_group(0)));
  const Kind answer = node.ask_in(in_group(0), Purpose::kLinkUrgently);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answer, Kind::kWelcome), "answer");
}

TEST(Discovery, StrangersThatCalledBrieflyLongAgoUnseatNoPeerOfStanding) {
  Besieged node;
  node.siege(5s, true);
  std::vector<PeerId> honest;
  for (unsigned group = 0; group < 60; ++group) honest.push_back(node.settle_in(in_group(group)));
  node.wait(KeptPlaces::kMostAbsenceCounted + 1s);
  node.siege(60s);
  for (const PeerId peer : honest) EXPECT_TRUE(node.discovery.is_relaying(peer));
}

// One spare slot is enough to get a place for each address.
TEST(Discovery, StrangersOfOneGroupThatHaveManyPlacesUnseatNoPeerOfTheOlderHalf) {
  Besieged node;
  for (std::uint8_t machine = 1; machine <= 120; ++machine)
    node.discovery.disconnected(node.now, node.settle_in(in_group(999, machine)));
  std::vector<PeerId> honest;
  for (unsigned group = 0; group < 120; ++group) {
    node.wait(1s);
    honest.push_back(node.settle_in(in_group(group)));
  }
  const auto unseated = [&](std::size_t oldest) {
    return oldest - std::ranges::count_if(std::span(honest).first(oldest),
                                          [&](PeerId peer) { return node.discovery.is_relaying(peer); });
  };
  for (std::uint8_t machine = 1; machine <= 120; ++machine) node.ask_in(in_group(999, machine));
  EXPECT_LE(unseated(120), 2) << "without a token";
  for (std::uint8_t machine = 1; machine <= 120; ++machine, node.wait(2s)) {
    const PeerId peer = node.accept(in_group(999, machine));
    if (node.introduce(peer, Purpose::kLinkUrgently).kind == Kind::kWelcome)
      node.discovery.receive(node.now, peer, wire::GetTally{});
  }
  EXPECT_EQ(unseated(58), 0);
}

TEST(Discovery, TwoPeersAtOneAddressBothReturnToTheirPlaces) {
  Besieged node;
  const std::array peers{node.settle_in(in_group(0)), node.settle_in(in_group(0))};
  node.wait(1s);
  for (const PeerId peer : peers) node.discovery.disconnected(node.now, peer);
  node.siege(30s);
  const std::array returned{node.settle_in(in_group(0)), node.settle_in(in_group(0))};
  node.siege(30s);
  for (const PeerId peer : returned) EXPECT_TRUE(node.discovery.is_relaying(peer));
}

TEST(Discovery, AnEvictedPeerAndAGatewayKeepNoPlace) {
  Node node({.max_inbound = 2, .listens = true});
  const NetAddress gateway = NetAddress::v4({127, 0, 0, 1}, 7400);
  node.discovery.disconnected(node.now, node.settle_in(gateway));
  for (unsigned group = 0; group < 2; ++group, node.wait(1s)) node.settle_in(in_group(group));
  const PeerId urgent = node.accept(in_group(2));
  ASSERT_EQ(node.introduce(urgent, Purpose::kLinkUrgently).kind, Kind::kWelcome);
  node.discovery.receive(node.now, urgent, wire::GetTally{});
  node.wait(kEvictionGrace);
  EXPECT_EQ(node.ask_in(in_group(1)), Kind::kGoodbye);
  EXPECT_EQ(node.ask_in(gateway), Kind::kGoodbye);
}

TEST(Discovery, AMachineThatMisbehavedIsKeptOutForAWhileButNotLocalhost) {
  for (const NetAddress& address : {in_group(1), NetAddress::v4({127, 0, 0, 1}, 1)}) {
    Node node({.listens = true});
    const PeerId peer = node.settle_in(address);
    node.relay.drop = Drop{peer, Drop::Why::kMisbehaved};
    EXPECT_THAT(node.dropped(), ElementsAre(peer));
    node.settle_in(in_group(1, 2));
    node.wait(599s);
    EXPECT_EQ(node.ask_in({address.ip, 2}, Purpose::kLinkUrgently),
              is_localhost(address) ? Kind::kWelcome : Kind::kGoodbye);
    node.discovery.receive(node.now, node.accept({address.ip, 3}), wire::Hello{});
    EXPECT_EQ(node.dropped().size(), is_localhost(address) ? 0 : 1);
    node.wait(1s);
    node.settle_in(address);
  }
}

TEST(Discovery, AGroupThatKeepsAskingGetsShortAnswersAndOthersDoNot) {
  Node node({.listens = true}, 512);
  std::size_t sent = 0;
  for (int visit = 0; visit < 100; ++visit)
    sent += node.introduce(node.accept(in_group(1, visit)), Purpose::kVisit).addresses.size();
  EXPECT_EQ(sent, 8 * 512 + 92 * 32);
  EXPECT_EQ(node.introduce(node.accept(in_group(2)), Purpose::kVisit).addresses.size(), 512);
}

TEST(Discovery, AddressesThatWereNotAskedForEndTheLinkOnceTheNewsIsUsedUp) {
  Node node;
  const PeerId inbound = node.settle_in(in_group(1));
  node.discovery.receive(node.now, inbound, wire::Addresses{Kind::kNews, {in_group(2)}});
  EXPECT_THAT(node.dropped(), ElementsAre(inbound));

  const PeerId outbound = node.dial().first;
  node.discovery.receive(node.now, outbound, wire::Addresses{Kind::kWelcome});
  for (unsigned sent = 0; sent <= wire::kMaxNews; ++sent) {
    EXPECT_TRUE(node.relay.peers.contains(outbound));
    node.discovery.receive(node.now, outbound, wire::Addresses{Kind::kNews, {in_group(sent)}});
  }
  EXPECT_THAT(node.dropped(), ElementsAre(outbound));
}

wire::Message random_message(Random& dice) {
  switch (dice.below(6)) {
    case 0:
      return wire::Hello{};
    case 1:
      return wire::GetTally{};
    case 2:
    case 3:
      return wire::Introduce{static_cast<Purpose>(dice.below(3)), static_cast<std::uint16_t>(dice.bits()),
                             in_group(dice.below(50))};
    default:
      return wire::Addresses{static_cast<Kind>(dice.below(3)), {dice.below(3), in_group(dice.below(5000))}};
  }
}

TEST(Discovery, UnderRandomEventsTheRelayHasOnlyOpenLinksAndNoMoreThanTheLimits) {
  Node node({.seeds = 2, .outbound = 3, .max_inbound = 4, .listens = true});
  Random dice({3});
  std::map<PeerId, bool> open;  // true if outbound
  std::size_t most = 0;
  for (int step = 0; step < 200'000; ++step) {
    const auto peer = static_cast<PeerId>(dice.below(24));
    if (open.contains(peer) && dice.below(8) == 0) {
      node.discovery.disconnected(node.now, peer);
      open.erase(peer);
    } else if (open.contains(peer)) {
      node.discovery.receive(node.now, peer, random_message(dice));
    } else if (const auto dial = node.discovery.poll_dial(node.now.time); dial && dice.below(4) == 0) {
      node.discovery.dial_failed(node.now.time, dial->ticket,
                                 dice.below(9) == 0 ? DialFailure::kLasting : DialFailure::kAbsent);
    } else {
      LinkInfo link{.direction = Direction::kInbound, .remote = in_group(dice.below(9000))};
      if (dial) link = {.remote = dial->seed ? link.remote : dial->address, .ticket = dial->ticket};
      open[peer] = dial.has_value();
      node.discovery.connected(node.now, peer, link);
    }
    node.wait(std::chrono::milliseconds(dice.below(40)));
    for (const PeerId dropped : node.dropped()) ASSERT_EQ(open.erase(dropped), 1);
    while (const auto ready = node.discovery.poll_ready()) node.discovery.poll_transmit(node.now, *ready);

    const std::size_t outbound =
        std::ranges::count_if(node.relay.peers, [&](PeerId id) { return open.at(id); });
    ASSERT_EQ(outbound, node.discovery.outbound().size());
    ASSERT_LE(outbound, 3);
    ASSERT_LE(node.relay.peers.size() - outbound, 4);
    most = std::max(most, node.relay.peers.size());
  }
  EXPECT_EQ(most, 3 + 4);
}

TEST(Discovery, TellsTheRelayWhichInboundLinksComeFromOneMachineUnlessThatMayBeAGateway) {
  Node node;
  for (const NetAddress& from : {NetAddress::v4({8, 8, 8, 8}, 1), NetAddress::v4({8, 8, 8, 8}, 2),
                                 NetAddress::v4({8, 8, 8, 9}, 1), NetAddress::v4({127, 0, 0, 1}, 1)})
    node.settle_in(from);
  const std::vector<AddressKey>& keys = node.relay.addresses;
  ASSERT_EQ(keys.size(), 4);
  EXPECT_EQ(keys[0], keys[1]);
  EXPECT_NE(keys[0], keys[2]);
  EXPECT_EQ(keys[3], AddressKey{});
}

}  // namespace
}  // namespace larkspur
