#include "lab/adversary/hostile_peer.hpp"

#include <gtest/gtest.h>

#include "chain/signing_key.hpp"
#include "lab/adversary/listening_peer.hpp"
#include "relay/links/long_id.hpp"
#include "tests/adversary/puppet.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::lab {
namespace {

constexpr PeerId kPeer{0}, kAccomplice{1};

RawTx payment() { return SigningKey({}).sign({.expiry = 20}); }

template <typename Type>
bool is(const std::optional<wire::Message>& message) {
  return message && std::holds_alternative<Type>(*message);
}

// An adversary around a puppet in the place of its relay.
struct Cast {
  explicit Cast(Behaviour behaviour, std::uint8_t seed = 0)
      : peer({}, behaviour, {relay, pool, {}},
             {.heard = [this](Now, PeerId, const wire::Message&) { ++reports; },
              .wants_echo = [this](Now, PeerId, const RawTx&) { ++echoes_wanted; },
              .is_accomplice = [](PeerId id) { return id == kAccomplice; }},
             {seed}) {
    for (const PeerId id : {kPeer, kAccomplice}) {
      peer.connected(now, id, {Direction::kInbound});
      opening = out(wire::Hello{}, id);
    }
  }
  // What its relay gets of a message that comes in, other than a keep-alive.
  std::optional<wire::Message> in(wire::Message message) {
    relay.heard.clear();
    peer.receive(now, kPeer, std::move(message));
    if (relay.heard.empty() || is<wire::KeepAlive>(relay.heard.back())) return std::nullopt;
    return relay.heard.back();
  }
  // What goes out after this wait, other than keep-alives.
  std::vector<wire::Message> after(Duration wait, PeerId to = kPeer) {
    now.time += wait;
    peer.tick(now);
    std::vector<wire::Message> messages;
    while (messages.size() < 8) {
      const auto message = peer.poll_transmit(now, to);
      if (!message) break;
      if (!is<wire::KeepAlive>(message)) messages.push_back(*message);
    }
    return messages;
  }
  // What goes out at once when its relay says this.
  std::vector<wire::Message> out(wire::Message message, PeerId to = kPeer) {
    relay.says.push(std::move(message));
    return after({}, to);
  }

  Now now{};
  Puppet relay;
  testing::NaivePool pool;
  int reports = 0;
  int echoes_wanted = 0;
  HostilePeer peer;
  std::vector<wire::Message> opening;
};

template <typename Type>
Type only(const std::vector<wire::Message>& messages) {
  EXPECT_EQ(messages.size(), 1U);
  return std::get<Type>(messages.at(0));
}

wire::Request request_for(const RawTx& raw) { return {.ids = {raw.id().short_id()}}; }

TEST(HostilePeer, ASpyRelaysAndReportsEverythingAndAsksToBeOfferedEverything) {
  Cast spy({.role = Role::kSpy});
  EXPECT_TRUE(std::get<wire::Hello>(spy.opening.at(0)).listens);
  EXPECT_EQ(std::get<wire::Subscribe>(spy.opening.at(1)), wire::Subscribe{.offer = wire::kAllSlices});
  EXPECT_EQ(only<wire::Subscribe>(spy.out(wire::Subscribe{.push = wire::kAllSlices})),
            (wire::Subscribe{wire::kAllSlices, wire::kAllSlices}));
  EXPECT_TRUE(is<wire::Stem>(spy.in(wire::Stem{{payment()}})));
  EXPECT_TRUE(is<wire::Bodies>(spy.in(wire::Bodies{{payment()}})));
  EXPECT_EQ(spy.reports, 2);
  only<wire::Stem>(spy.out(wire::Stem{{payment()}}));
}

TEST(HostilePeer, ASpysRelaySeesOnlyWhatItAskedFor) {
  Cast spy({.role = Role::kSpy, .greedy = true});
  EXPECT_EQ(std::get<wire::Subscribe>(spy.opening.at(1)).push, wire::kAllSlices);
  EXPECT_FALSE(spy.in(wire::Offer{{payment().id().short_id()}}));
  EXPECT_FALSE(spy.in(wire::Bodies{{payment()}}));
  spy.out(wire::Subscribe{.offer = wire::kAllSlices});
  EXPECT_TRUE(is<wire::Offer>(spy.in(wire::Bodies{{payment()}})));
  spy.out(request_for(payment()));
  EXPECT_TRUE(is<wire::Bodies>(spy.in(wire::Bodies{{payment()}})));
}

TEST(HostilePeer, BlackHolesAndDroppingSpiesSwallowStemsSilentlyAndRelayFluff) {
  for (const Behaviour behaviour : {Behaviour{Role::kBlackHole}, Behaviour{Role::kSpy, true}}) {
    Cast hole(behaviour);
    EXPECT_FALSE(hole.in(wire::Stem{{payment()}}));
    EXPECT_TRUE(hole.after(1s).empty());
    EXPECT_EQ(hole.echoes_wanted, 0);
    only<wire::Bodies>(hole.out(wire::Bodies{{payment()}}));
    hole.pool.append(Transaction::checked_earlier(testing::payment(1)), false);
    hole.in(request_for(testing::payment(1)));
    const auto answer = only<wire::Bodies>(hole.after({}));
    EXPECT_EQ(answer.transactions.size(), 1U);
    EXPECT_EQ(answer.ends, wire::Bodies::Ends::kFreshRequest);
  }
}

TEST(HostilePeer, AnEchoReachesItsVictimAloneByEveryWayIntoAPool) {
  Cast hole({.role = Role::kBlackHole, .echoes = true});
  hole.in(wire::Hello{.salt = 5});
  hole.in(wire::Stem{{payment()}});
  EXPECT_EQ(hole.echoes_wanted, 1);
  hole.peer.echo(kPeer, payment());
  EXPECT_TRUE(hole.after({}, kAccomplice).empty());
  const std::vector<wire::Message> shown = hole.after({});
  EXPECT_TRUE(is<wire::Bodies>(shown.at(0)) && is<wire::Offer>(shown.at(1)) &&
              is<wire::Inventory>(shown.at(2)));

  const Fingerprint id = payment().id().fingerprint();
  hole.in(wire::GetTally{});
  EXPECT_EQ(only<wire::Tally>(hole.out(wire::Tally{})).buckets, std::vector{salted_hash(id, 5)});
  hole.in(wire::Itemize{{0}});
  EXPECT_EQ(only<wire::Inventory>(hole.after({})).ids, std::vector{long_id(id, 5)});
  hole.in(request_for(payment()));
  EXPECT_EQ(only<wire::Bodies>(hole.after({})).transactions.size(), 1U);
}

TEST(HostilePeer, AWithholderOffersButHandsNothingOverAndEndsItsAnswersLateOrNever) {
  std::set<std::size_t> ends;
  for (std::uint8_t seed = 0; seed < 16; ++seed) {
    Cast withholder({.role = Role::kWithholder, .echoes = true}, seed);
    only<wire::Offer>(withholder.out(wire::Bodies{{payment()}}));
    EXPECT_TRUE(withholder.out(wire::Stem{{payment()}}).empty());
    withholder.peer.echo(kPeer, payment());
    EXPECT_TRUE(std::ranges::none_of(withholder.after({}), is<wire::Bodies>));
    withholder.in(request_for(payment()));
    EXPECT_TRUE(withholder.after(100ms).empty());
    const std::vector<wire::Message> answer = withholder.after(10s);
    for (const wire::Message& end : answer) EXPECT_TRUE(std::get<wire::Bodies>(end).transactions.empty());
    ends.insert(answer.size());
  }
  EXPECT_EQ(ends, (std::set<std::size_t>{0, 1}));
}

TEST(HostilePeer, ADelayingSpyPushesSomeAndLateAndShowsNothingInTallies) {
  Cast spy({.role = Role::kSpy, .delays = true});
  EXPECT_FALSE(spy.in(wire::Stem{{payment()}}));
  spy.in(wire::GetTally{});
  EXPECT_TRUE(only<wire::Tally>(spy.after({})).buckets.empty());
  for (int push = 0; push < 100; ++push) {
    spy.out(wire::Bodies{testing::payments(0, 10)});
    spy.after(1s);
  }
  const wire::Bodies push{testing::payments(0, 500)};
  EXPECT_TRUE(spy.out(push).empty());
  EXPECT_TRUE(spy.after(tuning::kGrace - 1ms).empty());
  EXPECT_NEAR(static_cast<double>(only<wire::Bodies>(spy.after(1ms)).transactions.size()), 300, 40);
  EXPECT_EQ(only<wire::Bodies>(spy.out(push, kAccomplice)).transactions.size(), 500U);
}

TEST(HostilePeer, TraitorsAttackTheirVictimsAndSpareEachOther) {
  std::size_t attacks = 0;
  for (std::uint8_t seed = 0; seed < 16; ++seed) {
    Cast traitor({.role = Role::kTraitor}, seed);
    attacks += traitor.after(10s).size();
    EXPECT_TRUE(traitor.after({}, kAccomplice).empty());
    EXPECT_FALSE(traitor.peer.poll_drop());
  }
  EXPECT_GT(attacks, 16U);
}

TEST(HostilePeer, AFlooderNeverRunsOutOfInvalidTransactionsRepeatsAndFalseOffers) {
  Cast flooder({.role = Role::kFlooder});
  flooder.in(wire::Bodies{{payment()}});
  int invalid = 0, repeats = 0, offers = 0;
  for (int link = 0; link < 60; ++link) {
    flooder.peer.connected({}, kPeer, {});
    flooder.relay.says.push(wire::Hello{});
    flooder.peer.poll_transmit({}, kPeer);
    const wire::Message message = flooder.peer.poll_transmit({}, kPeer).value();
    if (const auto* offer = std::get_if<wire::Offer>(&message)) {
      offers += !offer->ids.empty();
      continue;
    }
    if (const auto* inventory = std::get_if<wire::Inventory>(&message)) {
      offers += !inventory->ids.empty();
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
  supernode.receive({}, kPeer, request_for(payment()));
  EXPECT_EQ(reports, 3);
  for (const PeerId peer : {kPeer, PeerId{1}}) EXPECT_EQ(supernode.poll_transmit({}, peer), std::nullopt);
}

}  // namespace
}  // namespace larkspur::lab
