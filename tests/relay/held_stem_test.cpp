// Answering differently for a held stem. Two worlds differ only in whether the node holds `kSecret`. In both,
// its peers probe it, and all but the stem's next hop must hear the same bytes at the same moments.
#include <numeric>

#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

enum class Holder : std::uint8_t { kHomeSender, kPublicSender, kRelay };

// The design "slow" is the default with timers so long that tallies and timeouts run their course many times.
class HeldStem : public ::testing::TestWithParam<std::tuple<std::string, Holder>> {
 protected:
  // What it returns is an answer that did not come over a link.
  using Probe = std::function<std::string(Watched&, TestLink&)>;

  static Probe says(const std::vector<wire::Message>& messages) {
    return [messages](Watched& world, TestLink& prober) {
      for (const wire::Message& message : messages) world.network.say(prober, message);
      return "";
    };
  }

  static void expect_no_difference(const Probe& probe) {
    const auto& [name, holder] = GetParam();
    Settings settings = design(name == "slow" ? "default" : name);
    settings.listens = holder != Holder::kHomeSender;
    const Duration embargo = name == "default" ? tuning::kLongestEmbargo : 5 * settings.tally_period;
    settings.relay_embargo = settings.origin_embargo = embargo;
    if (name != "default") lab::plug_in_embargo(settings, Delay::between(embargo, embargo + 1s));
    settings.restems = 0;
    Watched holding(settings);
    Watched ignorant(settings);
    const std::string answers = play(holding, true, probe, embargo);
    EXPECT_EQ(answers, play(ignorant, false, probe, embargo));

    const TestLink* hop = stemmed_to(holding.peers, kSecret).at(0);
    for (std::size_t index = 0; index < holding.peers.size(); ++index) {
      if (holding.peers[index] == hop) continue;
      EXPECT_TRUE(holding.peers[index]->open);
      EXPECT_TRUE(transcript(*holding.peers[index]) == transcript(*ignorant.peers[index]))
          << "peer " << index;
    }
    holding.await_fluff(kSecret, 3s);  // so it really was held
  }

  static std::string play(Watched& world, bool holds, const Probe& probe, Duration embargo) {
    TestNetwork& network = world.network;
    // The textbook draws routes when they are first used. Either world is as likely to draw any, so both
    // draw theirs now.
    std::uint64_t nonce = 2000;
    for (TestLink* peer : world.peers) network.say(*peer, wire::Stem{{payment(nonce++)}, 1});
    network.run(embargo + 2s);

    const Time ends = network.time() + embargo - 200ms;
    if (holds && std::get<Holder>(GetParam()) == Holder::kRelay) {
      network.say(*world.peers[0], wire::Stem{{kSecret}, 1});
    } else if (holds) {
      EXPECT_TRUE(network.submit(world.node, kSecret));
    }
    std::string answers;
    for (int round = 0; network.time() < ends; ++round) {
      network.run(100ms);
      // Other traffic keeps the timers drawing.
      const wire::Bodies other{{payment(nonce++)}};
      for (TestLink* peer : world.peers) network.say(*peer, other);
      if (round % 20 != 0) continue;
      for (TestLink* peer : std::span(world.peers).subspan(1)) answers += probe(world, *peer);
    }
    return answers;
  }
};

TEST_P(HeldStem, DoesNotChangeTheAnswerToARequest) {
  const ShortId id = kSecret.id().short_id();
  expect_no_difference(says({wire::Request{false, {id}}, wire::Request{true, {id}}}));
}

TEST_P(HeldStem, DoesNotChangeTheAnswerToAnOfferOrAnInventory) {
  expect_no_difference(says({offer_of({kSecret})}));
  expect_no_difference([](Watched& world, TestLink& prober) {
    world.network.say(prober, wire::Inventory{wire::Inventory::Kind::kUnasked, long_ids(prober, {kSecret})});
    return "";
  });
}

TEST_P(HeldStem, DoesNotChangeWhatANewSubscriptionReachesBackTo) {
  expect_no_difference(says({wire::Subscribe{}, wire::Subscribe{.push = wire::kAllSlices}}));
}

TEST_P(HeldStem, DoesNotChangeATallyThatTheNodeSendsOrItsListing) {
  for (const bool whole : {false, true}) {
    expect_no_difference([&](Watched& world, TestLink& prober) {
      world.network.say(prober, wire::GetTally{whole});
      world.network.run(1ms);
      wire::Itemize all{std::vector<std::uint16_t>(prober.out.all<wire::Tally>().back().buckets.size())};
      std::iota(all.buckets.begin(), all.buckets.end(), 0);
      world.network.say(prober, all);
      return "";
    });
  }
}

TEST_P(HeldStem, DoesNotChangeWhatBecomesOfATallyThatListsIt) {
  for (const bool whole : {false, true}) {
    expect_no_difference([&](Watched& world, TestLink& prober) {
      world.give(prober, {kSecret});
      if (whole) world.network.say(prober, wire::ResyncHint{});
      return "";
    });
  }
}

TEST_P(HeldStem, DoesNotChangeWhatBecomesOfAConflictingTransaction) {
  const RawTx rival = make({.nonce = 1, .memo = 1});
  expect_no_difference(says({wire::Stem{{rival}, 0}}));
  expect_no_difference(says({wire::Stem{{rival}, 1}}));
  expect_no_difference(says({wire::Bodies{{rival}}}));
  expect_no_difference([&](Watched& world, TestLink&) {
    world.node.disk_works = false;  // the answer is what matters here, so the rival goes no further
    const auto answer = world.network.submit(world.node, rival);
    return std::string(answer ? "accepted" : code(answer.error()));
  });
}

TEST_P(HeldStem, DoesNotChangeWhatBecomesOfAReplayOrAnEchoOfIt) {
  expect_no_difference(says({wire::Stem{{kSecret}, 0}}));
  expect_no_difference(says({wire::Stem{{kSecret}, 1}}));
  expect_no_difference(says({wire::Bodies{{kSecret}}}));
}

TEST_P(HeldStem, DoesNotChangeTheStatusOrThePoolThatMetricsAreMadeOf) {
  expect_no_difference([](Watched& world, TestLink&) {
    const RelayStatus status = world.node.relay->status(world.network.now(world.node));
    std::ostringstream text;
    text << status.ready << status.behind << world.node.pool.count() << ' ' << world.node.pool.bytes();
    for (const PeerStatus& peer : status.peers) text << ' ' << peer.slices_pushed << peer.catching_up;
    return text.str();
  });
}

std::string case_name(const ::testing::TestParamInfo<HeldStem::ParamType>& test) {
  const auto& [name, holder] = test.param;
  return name +
         std::array{"_home_own", "_public_own", "_public_relayed"}.at(static_cast<std::size_t>(holder));
}

INSTANTIATE_TEST_SUITE_P(Leaks, HeldStem,
                         ::testing::Combine(::testing::Values("default", "slow", "textbook"),
                                            ::testing::Values(Holder::kHomeSender, Holder::kPublicSender,
                                                              Holder::kRelay)),
                         case_name);

}  // namespace
}  // namespace larkspur::testing
