#include "lab/adversary/search/searching_peer.hpp"

#include <gmock/gmock.h>

#include "larkspur/protocol/codec.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::lab {
namespace {

using Action = AttackStep::Action;
using Source = AttackContents::Source;
using Trigger = AttackRule::Trigger;
using ::testing::ElementsAre;

// One victim that accepts every dial at once, and says only what the test tells it to.
class Victim {
 public:
  explicit Victim(AttackProgram program)
      : peer_(now_.time, std::move(program), 1, [this](Now, std::uint8_t) -> std::optional<RawTx> {
          if (signed_ == 100) return std::nullopt;
          return testing::make({.nonce = ++signed_, .size = layout::kMaxSize});
        }) {
    run({});
  }

  void run(Duration duration) {
    for (const Time end = now_.time + duration; peer_.deadline() <= end;) {
      now_.time = std::max(now_.time, peer_.deadline());
      peer_.tick(now_);
      take_output();
    }
  }
  void say(std::size_t link, wire::Message message) {
    peer_.receive(now_, static_cast<PeerId>(link), std::move(message));
    run({});
  }
  void hang_up(std::size_t link) { peer_.disconnected(now_, static_cast<PeerId>(link)); }

  template <typename M>
  std::vector<M> all(std::size_t link) const {
    std::vector<M> found;
    for (const wire::Message& message : heard.at(link)) {
      if (const auto* said = std::get_if<M>(&message)) found.push_back(*said);
    }
    return found;
  }

  std::vector<std::vector<wire::Message>> heard;  // for each link that there ever was
  std::vector<PeerId> closed;

 private:
  void take_output() {
    while (const auto drop = peer_.poll_drop()) closed.push_back(drop->peer);
    while (peer_.poll_dial()) {
      peer_.connected(now_, static_cast<PeerId>(heard.size()), {});
      heard.emplace_back();
    }
    while (const auto link = peer_.poll_ready()) {
      while (auto message = peer_.poll_transmit(now_, *link))
        heard[static_cast<std::size_t>(*link)].push_back(std::move(*message));
    }
  }

  Now now_{Time{}, testing::kToday};
  std::uint64_t signed_ = 0;
  SearchingPeer peer_;
};

AttackProgram program_of(std::vector<AttackRule> rules) {
  return {.bytes_per_second = 32'000, .rules = std::move(rules)};
}

AttackStep offer_of(Source source, std::size_t count) {
  return {.type = kTypeOf<wire::Offer>, .contents = {.source = source, .count = count}};
}

TEST(SearchingPeer, KeepsItsLinksAliveAndDialsAgainWhenOneEnds) {
  Victim victim({.links_to_first = 3});
  victim.hang_up(1);
  victim.run(3s);
  ASSERT_EQ(victim.heard.size(), 4U);
  EXPECT_TRUE(std::holds_alternative<wire::Hello>(victim.heard[3].front()));
  EXPECT_EQ(victim.all<wire::KeepAlive>(0).size(), 3U);
}

TEST(SearchingPeer, CarriesWhatItOverheardToTheLinkThatReplacesAnother) {
  Victim victim(program_of({{.trigger = Trigger::kNewId,
                             .wait = 300ms,
                             .steps = {{.action = Action::kReconnect}, offer_of(Source::kNewestHeard, 8)}}}));
  victim.say(0, wire::Offer{.ids = {ShortId{7}}});
  victim.say(0, wire::Offer{.ids = {ShortId{7}}});
  victim.run(299ms);
  EXPECT_TRUE(victim.closed.empty());
  victim.run(2s);
  EXPECT_THAT(victim.closed, ElementsAre(PeerId{0}));
  ASSERT_EQ(victim.all<wire::Offer>(1).size(), 1U);
  EXPECT_THAT(victim.all<wire::Offer>(1).front().ids, ElementsAre(ShortId{7}));
}

TEST(SearchingPeer, CanOfferItsOwnTransactionsAndThenSupplyThem) {
  Victim victim(program_of({{.trigger = Trigger::kConnected, .steps = {offer_of(Source::kNewOwn, 2)}},
                            {.trigger = Trigger::kMessage,
                             .type = kTypeOf<wire::Request>,
                             .steps = {{.action = Action::kReply, .contents = {.count = 8}}}}}));
  const ShortId second = victim.all<wire::Offer>(0).at(0).ids.at(1);
  victim.say(0, wire::Request{.ids = {second}});
  ASSERT_EQ(victim.all<wire::Bodies>(0).at(0).transactions.size(), 1U);
  EXPECT_EQ(victim.all<wire::Bodies>(0).at(0).transactions.front().id().short_id(), second);
}

TEST(SearchingPeer, AGreedyRuleKeepsToItsBudgetAndStarvesNoOther) {
  Victim victim(program_of(
      {{.trigger = Trigger::kPeriod, .wait = 20ms, .steps = {offer_of(Source::kInvented, 4000)}},
       {.trigger = Trigger::kPeriod, .wait = 1s, .steps = {{.type = kTypeOf<wire::ResyncHint>}}}}));
  victim.run(10s);
  // Two offers a second, and eight seconds' worth saved up.
  EXPECT_NEAR(static_cast<double>(victim.all<wire::Offer>(0).size()), 36, 1);
  EXPECT_EQ(victim.all<wire::ResyncHint>(0).size(), 10U);
}

TEST(SearchingPeer, ADiscreetOneNeitherHangsUpNorAnswersWhatWasNotAsked) {
  const std::vector<AttackStep> steps{{.type = kTypeOf<wire::Tally>},
                                      {.type = kTypeOf<wire::GetTally>, .times = 3},
                                      {.action = Action::kReconnect}};
  AttackProgram program = program_of({{.trigger = Trigger::kConnected, .steps = steps}});
  program.discreet = true;
  const Victim victim(program);
  EXPECT_TRUE(victim.closed.empty());
  EXPECT_TRUE(victim.all<wire::Tally>(0).empty());
  EXPECT_EQ(victim.all<wire::GetTally>(0).size(), 1U);
}

TEST(MessageForge, AFloodOfIdsTakesBoundedMemory) {
  MessageForge forge(0, {});
  for (std::uint32_t next = 0; next < 200'000;) {
    wire::Offer offer;
    while (offer.ids.size() < wire::kMaxIds) offer.ids.push_back(ShortId{next++});
    forge.overhear(offer);
  }
  EXPECT_EQ(forge.overheard().size(), 65'536U);
}

TEST(SearchingPeer, RandomProgramsSendEveryTypeOfMessageAndEachIsWellFormed) {
  Random random({1});
  std::set<MessageType> types;
  for (int programs = 0; programs < 150; ++programs) {
    Bytes bytes(AttackProgram::kMostBytes);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random.bits()); });
    const AttackProgram program = AttackProgram::decode(bytes);
    Victim victim(program);
    victim.say(0, wire::Bodies{testing::payments(1 << 20, 20)});
    victim.run(500ms);
    for (const auto& link : victim.heard) {
      for (const wire::Message& message : link) {
        Bytes encoded;
        wire::encode(message, encoded);
        ASSERT_TRUE(encoded.size() <= wire::kMaxMessageSize && wire::decode(larkspur_chain(), encoded))
            << program.describe();
        types.insert(message.index());
      }
    }
  }
  EXPECT_EQ(types.size(), std::variant_size_v<wire::Message>) << ::testing::PrintToString(types);
}

}  // namespace
}  // namespace larkspur::lab
