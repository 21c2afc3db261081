#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

TEST(Settings, EveryFormOfDelayIsRead) {
  const std::map<std::string, Delay> forms{{"4", {4s}},
                                           {"0", {}},
                                           {"0.3..1", Delay::between(300ms, 1s)},
                                           {"exp(39)", Delay::exponential(39s)},
                                           {"2+exp(3)", {2s, {}, 3s}},
                                           {"2+exp(3)..7", {2s, {}, 3s, 7s}}};
  for (const auto& [text, delay] : forms) {
    EXPECT_EQ(lab::make_lab_settings({{"home_delay", text}}).value().home_delay, delay) << text;
  }
}

TEST(Settings, ABadValueIsRefusedByTheNameOfItsKey) {
  const std::map<std::string, std::vector<std::string>> bad{
      {"relay_embargo", {"0", "1..2"}},
      {"stem_hops", {"0", "2.5", "8"}},
      {"pushers", {"0", "9"}},
      {"home_delay",
       {"", "-1", "nan", "inf", "1e99", "2..1", "..", "1..", "exp(", "exp()", "exp(0)", "2exp(3)", "+exp(3)",
        "8+exp(3)..7", "4s"}},
      {"design", {"", "fastest"}},
      {"routes", {"Keyed"}},
      {"fluff_chance", {"-0.1", "1.1", "nan"}},
      {"restems", {"-1", "1.5", "1000"}},
      {"tally_period", {"0", "soon"}},
      {"dead_after", {"0.01"}},
      {"no_such_key", {"1"}}};
  for (const auto& [key, values] : bad) {
    for (const std::string& value : values) {
      EXPECT_FALSE(make_settings({{key, value}})) << key << " = " << value;
      const auto settings = lab::make_lab_settings({{key, value}});
      ASSERT_FALSE(settings) << key << " = " << value;
      EXPECT_EQ(settings.error().key, key);
      EXPECT_FALSE(settings.error().problem.empty());
    }
  }
}

TEST(Settings, NoKeyOfTheReleasedNodeTurnsTheStemOff) {
  const std::map<std::string, std::vector<std::string>> refused{
      {"design", {"no-stem", "diffusion", "textbook"}},
      {"stem_hops", {"1"}},
      {"relay_embargo", {"0.001", std::to_string(tuning::kRelayEmbargo / 2.1s)}},
      {"origin_embargo", {"0.001", std::to_string(tuning::kOriginEmbargo / 2.1s)}}};
  for (const auto& [key, values] : refused) {
    for (const std::string& value : values) {
      const auto settings = make_settings({{key, value}});
      ASSERT_FALSE(settings) << key << " = " << value;
      EXPECT_EQ(settings.error().key, key);
      EXPECT_NE(settings.error().problem.find("no setting that turns the stem off"), std::string::npos);
      EXPECT_TRUE(lab::make_lab_settings({{key, value}}));
    }
  }
  EXPECT_FALSE(make_settings({{"routes", "none"}}));
  EXPECT_FALSE(make_settings({{"fluff_chance", "0.5"}}));
  EXPECT_FALSE(make_settings({{"embargo", "0"}}));
}

// Whatever keys are added later: each is tried at values from tiny to huge, on top of the weakest stem
// allowed.
TEST(Settings, WithAnyValueThatTheReleasedNodeAcceptsStemsAreSentAndHeld) {
  const auto half_of = [](Duration embargo) { return std::to_string(embargo / 2.0s); };
  int accepted = 0;
  for (const std::string& key : protocol_key_names()) {
    for (const char* value : {"0", "0.01", "0.5", "1", "16", "100000", "true", "false", "none"}) {
      ProtocolKeys keys{{"restems", "0"},
                        {"origin_embargo", half_of(tuning::kOriginEmbargo)},
                        {"relay_embargo", half_of(tuning::kRelayEmbargo)}};
      keys[key] = value;
      const auto settings = make_settings(keys);
      if (!settings) continue;
      ++accepted;
      SCOPED_TRACE(key + " = " + value);
      Watched world(listening(*settings));
      const RawTx relayed = payment(2);
      world.network.submit(world.node, kSecret);
      world.network.say(*world.peers[8], wire::Stem{{relayed}, 1});
      world.network.run(tuning::kRelayEmbargo / 2);
      for (const RawTx& raw : {kSecret, relayed}) {
        EXPECT_EQ(stemmed_to(world.peers, raw).size(), 1);
        EXPECT_FALSE(world.node.has(raw));
      }
    }
  }
  EXPECT_GT(accepted, 50);
}

TEST(Settings, TheFirstHopsTimerFiresBeforeTheSendersAndTheSendersWithinThePromise) {
  for (const Settings& settings : {home(), listening()}) {
    Watched sender(settings);
    const auto hops = static_cast<std::uint8_t>(hops_after(sender.pay(kSecret), kSecret));
    Watched relay(listening());
    relay.network.say(*relay.peers[8], wire::Stem{{kSecret}, hops});
    sender.network.run(relay.await_fluff(kSecret) + kSlack);
    EXPECT_EQ(sender.given(kSecret).size(), 1);
  }
  EXPECT_LE((tuning::kRestems + 1) * tuning::kLongestEmbargo + tuning::kUsualSpread, kPromised);
}

}  // namespace
}  // namespace larkspur::testing
