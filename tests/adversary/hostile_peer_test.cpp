#include "lab/adversary/hostile_peer.hpp"

#include <gtest/gtest.h>

#include "chain/signing_key.hpp"
#include "lab/adversary/listening_peer.hpp"
#include "tests/adversary/puppet.hpp"

namespace larkspur::lab {
namespace {

constexpr PeerId kPeer{0};

RawTx payment() { return SigningKey({}).sign({.expiry = 20}); }

template <typename Type>
bool is(const std::optional<wire::Message>& message) {
  return message && std::holds_alternative<Type>(*message);
}

// An adversary around a puppet in the place of its relay.
struct Cast {
  explicit Cast(Behaviour behaviour)
      : peer(behaviour, relay,
             {.heard = [this](Now, PeerId, const wire::Message&) { ++reports; },
              .wants_echo = [this](Now, PeerId, const RawTx&) { ++echoes_wanted; }},
             {}) {
    for (const PeerId id : {kPeer, PeerId{1}}) peer.connected({}, id, {});
  }
  // What its relay gets of a message that comes in.
  wire::Message in(wire::Message message) {
    peer.receive({}, kPeer, std::move(message));
    return relay.heard.back();
  }
  // What goes out when its relay says this.
  std::optional<wire::Message> out(wire::Message message) {
    relay.says.push(std::move(message));
    return peer.poll_transmit({}, kPeer);
  }

  Puppet relay;
  int reports = 0;
  int echoes_wanted = 0;
  HostilePeer peer;
};

TEST(HostilePeer, ASpyRelaysAndReportsEverythingAndAsksToBeOfferedEverything) {
  Cast spy({.role = Role::kSpy});
  EXPECT_TRUE(is<wire::Stem>(spy.in(wire::Stem{{payment()}})));
  EXPECT_TRUE(is<wire::Bodies>(spy.in(wire::Bodies{{payment()}})));
  EXPECT_EQ(spy.reports, 2);
  EXPECT_TRUE(is<wire::Stem>(spy.out(wire::Stem{{payment()}})));
  EXPECT_EQ(std::get<wire::Subscribe>(spy.out(wire::Subscribe{.push = 3}).value()),
            (wire::Subscribe{.push = 3, .offer = wire::kAllSlices}));
}

TEST(HostilePeer, BlackHolesAndDroppingSpiesSwallowStemsSilentlyAndRelayFluff) {
  for (const Behaviour behaviour : {Behaviour{Role::kBlackHole}, Behaviour{Role::kSpy, true}}) {
    Cast hole(behaviour);
    EXPECT_TRUE(is<wire::KeepAlive>(hole.in(wire::Stem{{payment()}})));
    EXPECT_EQ(hole.peer.poll_transmit({}, kPeer), std::nullopt);
    EXPECT_EQ(hole.echoes_wanted, 0);
    EXPECT_TRUE(is<wire::Bodies>(hole.in(wire::Bodies{{payment()}})));
    EXPECT_TRUE(is<wire::Bodies>(hole.out(wire::Bodies{{payment()}})));
  }
}

TEST(HostilePeer, AnEchoIsPushedOfferedAndHandedOverToItsVictimAlone) {
  Cast hole({.role = Role::kBlackHole, .echoes = true});
  hole.in(wire::Stem{{payment()}});
  EXPECT_EQ(hole.echoes_wanted, 1);
  hole.peer.echo(kPeer, payment());
  EXPECT_EQ(hole.peer.poll_transmit({}, PeerId{1}), std::nullopt);
  EXPECT_EQ(hole.peer.poll_ready(), kPeer);
  EXPECT_TRUE(is<wire::Bodies>(hole.peer.poll_transmit({}, kPeer)));
  EXPECT_TRUE(is<wire::Offer>(hole.peer.poll_transmit({}, kPeer)));
  hole.in(wire::Request{.ids = {payment().id()}});
  EXPECT_TRUE(is<wire::Bodies>(hole.peer.poll_transmit({}, kPeer)));
}

TEST(HostilePeer, AWithholdersEchoIsAnOfferThatItNeverHonours) {
  Cast withholder({.role = Role::kWithholder, .echoes = true});
  EXPECT_TRUE(is<wire::KeepAlive>(withholder.in(wire::Stem{{payment()}})));
  EXPECT_EQ(withholder.echoes_wanted, 1);
  withholder.peer.echo(kPeer, payment());
  EXPECT_TRUE(is<wire::Offer>(withholder.peer.poll_transmit({}, kPeer)));
  withholder.in(wire::Request{.ids = {payment().id()}});
  EXPECT_EQ(withholder.peer.poll_transmit({}, kPeer), std::nullopt);
}

TEST(HostilePeer, AWithholderOffersAndStaysAliveButHandsNothingOver) {
  Cast withholder({.role = Role::kWithholder});
  EXPECT_TRUE(is<wire::Offer>(withholder.out(wire::Offer{.ids = {payment().id()}})));
  EXPECT_TRUE(is<wire::KeepAlive>(withholder.out(wire::Bodies{{payment()}})));
  EXPECT_TRUE(is<wire::KeepAlive>(withholder.out(wire::Stem{{payment()}})));
  EXPECT_EQ(std::get<wire::Subscribe>(withholder.in(wire::Subscribe{.push = 3})),
            wire::Subscribe{.offer = 3});
}

TEST(HostilePeer, AFlooderNeverRunsOutOfInvalidTransactionsRepeatsAndFalseOffers) {
  Cast flooder({.role = Role::kFlooder});
  flooder.in(wire::Bodies{{payment()}});
  int invalid = 0, repeats = 0, offers = 0;
  for (int link = 0; link < 60; ++link) {
    flooder.peer.connected({}, kPeer, {});
    const wire::Message message = flooder.peer.poll_transmit({}, kPeer).value();
    if (const auto* offer = std::get_if<wire::Offer>(&message)) {
      offers += !offer->short_ids.empty();
      continue;
    }
    const RawTx raw = (is<wire::Stem>(message) ? std::get<wire::Stem>(message).transactions
                                               : std::get<wire::Bodies>(message).transactions)
                          .at(0);
    repeats += raw.id() == payment().id();
    invalid += !larkspur_chain().verify(raw);
  }
  EXPECT_EQ(invalid + repeats + offers, 60);
  EXPECT_GT(std::min({invalid, repeats, offers}), 0);
}

TEST(HostilePeer, AGreedySpyAsksForEveryBodyAndShowsItsRelayOnlyThoseThatItCanUse) {
  Cast spy({.role = Role::kSpy, .greedy = true});
  const auto shown = [&] {
    return std::get<wire::Bodies>(spy.in(wire::Bodies{{payment()}})).transactions.size();
  };
  EXPECT_EQ(std::get<wire::Subscribe>(spy.out(wire::Subscribe{}).value()).push, wire::kAllSlices);
  EXPECT_EQ(shown(), 1);
  EXPECT_EQ(shown(), 0);
  spy.out(wire::Request{.ids = {payment().id()}});
  EXPECT_EQ(shown(), 1);
}

TEST(ListeningPeer, AsksToBeOfferedEverythingAndPassesNothingOn) {
  int reports = 0;
  ListeningPeer supernode({.heard = [&](Now, PeerId, const wire::Message&) { ++reports; }});
  for (const PeerId peer : {kPeer, PeerId{1}}) {
    supernode.connected({}, peer, {});
    EXPECT_TRUE(is<wire::Hello>(supernode.poll_transmit({}, peer)));
    EXPECT_EQ(std::get<wire::Subscribe>(supernode.poll_transmit({}, peer).value()).offer, wire::kAllSlices);
  }
  supernode.receive({}, kPeer, wire::Stem{{payment()}});
  supernode.receive({}, kPeer, wire::Bodies{{payment()}});
  supernode.receive({}, kPeer, wire::Request{.ids = {payment().id()}});
  EXPECT_EQ(reports, 3);
  for (const PeerId peer : {kPeer, PeerId{1}}) EXPECT_EQ(supernode.poll_transmit({}, peer), std::nullopt);
}

}  // namespace
}  // namespace larkspur::lab
