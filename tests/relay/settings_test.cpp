#include "tests/relay/test_node.hpp"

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
    EXPECT_EQ(make_settings({{"relay_embargo", text}}).value().relay_embargo, delay) << text;
  }
}

TEST(Settings, ABadValueIsRefusedByTheNameOfItsKey) {
  const std::map<std::string, std::vector<std::string>> bad{
      {"relay_embargo",
       {"", "-1", "nan", "inf", "1e99", "2..1", "..", "1..", "exp(", "exp()", "exp(0)", "2exp(3)", "+exp(3)",
        "8+exp(3)..7", "4s"}},
      {"design", {"", "fastest"}},
      {"routes", {"Woven"}},
      {"fluff_chance", {"-0.1", "1.1", "nan"}},
      {"restems", {"-1", "1.5", "1000"}},
      {"tally_period", {"0", "soon"}},
      {"short_ids", {"1", "yes"}},
      {"dead_after", {"0.01"}},
      {"no_such_key", {"1"}}};
  for (const auto& [key, values] : bad) {
    for (const std::string& value : values) {
      const auto settings = make_settings({{key, value}});
      ASSERT_FALSE(settings) << key << " = " << value;
      EXPECT_EQ(settings.error().key, key);
      EXPECT_FALSE(settings.error().problem.empty());
    }
  }
}

TEST(Settings, KeysApplyOnTopOfTheDesign) {
  const Settings settings =
      make_settings({{"design", "textbook"}, {"restems", "3"}, {"short_ids", "true"}, {"epoch", "1.5"}})
          .value();
  EXPECT_EQ(settings.routes, Settings::Routes::kTextbook);
  EXPECT_EQ(settings.restems, 3);
  EXPECT_TRUE(settings.short_ids);
  EXPECT_EQ(settings.epoch, 1500ms);
}

TEST(Settings, TheBaselinesAreThePapers) {
  const Settings textbook = design("textbook");
  EXPECT_EQ(textbook.fluff_chance, 0.2);
  EXPECT_EQ(textbook.origin_embargo, Delay::exponential(39s));
  EXPECT_EQ(textbook.outbound_delay, Delay::exponential(2s));
  EXPECT_EQ(textbook.inbound_delay, Delay::exponential(5s));
  EXPECT_EQ(textbook.fluff, Settings::Fluff::kOffers);
  EXPECT_FALSE(textbook.short_ids || textbook.one_offer_timer || textbook.lasting_first_hop);
  EXPECT_EQ(design("diffusion").routes, Settings::Routes::kNone);
}

TEST(Settings, EveryRelayFiresBeforeTheOriginAndTheOriginWithinThePromise) {
  const Settings settings;
  EXPECT_LT(longest(settings.relay_embargo), settings.origin_embargo.least);
  EXPECT_LT(longest(settings.home_embargo), settings.origin_embargo.least);
  EXPECT_LT((settings.restems + 1) * longest(settings.origin_embargo), 10s);
}

}  // namespace
}  // namespace larkspur::testing
