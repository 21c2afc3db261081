#include "lab/scenario/format/scenario.hpp"

#include <gmock/gmock.h>

#include "lab/scenario/random_scenario.hpp"

namespace larkspur::lab {
namespace {

using testing::StartsWith;

std::string problem_with(std::string_view toml, const Overrides& overrides = {}) {
  const auto scenario = parse_scenario(toml, "x.toml", overrides);
  return scenario ? "none" : scenario.error();
}

TEST(Scenario, AnEmptyFileIsTheDefaults) { EXPECT_EQ(parse_scenario("", "x.toml").value(), Scenario{}); }

TEST(Scenario, EachKindOfTableAndValueIsRead) {
  constexpr std::string_view kToml = R"(
    [network]
    latency = "world"
    home_mbit = [30, 6.5]
    [[slow]]
    [[load]]
    size = [200, 400]
    [[adversary]]
    role = "black-hole"
    drops_stem = false
    echoes = true
    [[fault]]
    kind = "power-loss"
  )";
  const Scenario scenario = parse_scenario(kToml, "x.toml").value();
  EXPECT_EQ(scenario.network.home_mbit, (Bandwidth{30, 6.5}));
  EXPECT_EQ(scenario.slow, std::vector<Scenario::Slow>(1));
  EXPECT_EQ(scenario.load.at(0).max_size, 400);
  EXPECT_EQ(scenario.adversaries.at(0).behaviour, (Behaviour{.role = Role::kBlackHole, .echoes = true}));
  EXPECT_EQ(scenario.faults.at(0).kind, FaultKind::kPowerLoss);
}

TEST(Scenario, EveryShippedScenarioIsAccepted) {
  int files = 0;
  for (const auto& file : std::filesystem::recursive_directory_iterator(LARKSPUR_SOURCE_DIR "/scenarios")) {
    if (file.path().extension() != ".toml") continue;
    const auto scenario = read_scenario(file.path());
    EXPECT_TRUE(scenario) << scenario.error();
    ++files;
  }
  EXPECT_GE(files, 10);
}

TEST(Scenario, AnErrorNamesTheFileTheLineAndTheKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\n\nnmae = 1", "x.toml:3: nmae: unknown key"},
      {"[network]\nhome = -1", "x.toml:2: network.home: must be a whole number"},
      {"[network]\nhome = 1.5", "x.toml:2: network.home: must be a whole number"},
      {"[network]\nhome = 3e34", "x.toml:2: network.home: must be a whole number"},
      {"[network]\njitter = nan", "x.toml:2: network.jitter: must be a number"},
      {"[network]\nlatency = 'mars'", "x.toml:2: network.latency: must be a number or \"world\""},
      {"[network]\npublic = 1", "x.toml:1: network.max_inbound: the public nodes have too few"},
      {"[load]\nrate = 1", "x.toml:1: load: must be a list of tables"},
      {"[[load]]\n[[load]]\nsize = [400, 300]", "x.toml:3: load.1.size: the least size"},
      {"[[load]]\nsize = [100, 300]", "x.toml:2: load.0.size: must be a whole number from 163"},
      {"[[fault]]\nkind = 'fire'", "x.toml:2: fault.0.kind: must be one of crash, "},
      {"[[adversary]]\nrole = 'supernode'\nshare = 1", "x.toml:3: adversary.0.share: unknown key"},
      {"[[adversary]]\nrole = 'censor'\namong = 'all'", "x.toml:3: adversary.0.among: unknown key"},
      {"[[adversary]]\nrole = 'censor'\n[[adversary]]\nrole = 'censor'",
       "x.toml:4: adversary.1.role: there is only one censor"},
      {"[[adversary]]\nrole = 'censor'\n[[adversary]]\nrole = 'searcher'",
       "x.toml:4: adversary.1.role: there may be a censor or a searcher, but not both"},
      {"[[adversary]]\nrole = 'searcher'\nprogram = 'xy'",
       "x.toml:3: adversary.0.program: must be hexadecimal"},
      {"[[adversary]]\nshare = 0.6\n[[adversary]]\nshare = 0.6",
       "x.toml:4: adversary.1.share: a node has one"},
      {"[[load]]\nkeys = 'two'", "x.toml:2: load.0.keys: must be one of one, fresh"},
      {"[[adversary]]\nrole = 'black-hole'\ndelays = true",
       "x.toml:3: adversary.0.delays: is only for a spy"},
      {"[[adversary]]\nrole = 'traitor'\namong = 'home'",
       "x.toml:3: adversary.0.among: a traitor is a public"},
      {"[protocol]\ndesign = [1]", "x.toml:2: protocol.design: "},
      {"seed = \n", "x.toml:1: "},
  };
  for (const auto& [toml, problem] : cases) EXPECT_THAT(problem_with(toml), StartsWith(problem));
}

TEST(Scenario, AMissingFileIsAnError) {
  EXPECT_THAT(read_scenario("no/such.toml").error(), StartsWith("no/such.toml: "));
}

TEST(Scenario, AnOverrideReachesEveryEntryOrTheOneThatItNumbers) {
  const Overrides overrides = {"load.rate=3000",
                               "load.1.seconds=2",
                               "adversary.0.share=0.2",
                               "adversary.1.role=supernode",
                               "network.home_mbit=[3, 1]",
                               "protocol.design=textbook",
                               "seed=7"};
  const Scenario scenario = parse_scenario("[[load]]\n[[load]]\n[[adversary]]", "x.toml", overrides).value();
  EXPECT_THAT(scenario.load,
              testing::ElementsAre(Scenario::Load{.rate = 3000}, Scenario::Load{.seconds = 2, .rate = 3000}));
  EXPECT_EQ(scenario.adversaries.at(0).share, 0.2);
  EXPECT_EQ(scenario.adversaries.at(1).behaviour.role, Role::kSupernode);
  EXPECT_EQ(scenario.network.home_mbit, (Bandwidth{3, 1}));
  EXPECT_EQ(scenario.protocol_keys(), (ProtocolKeys{{"design", "textbook"}, {"epoch", "600"}}));
  EXPECT_EQ(scenario.seed, 7);
}

TEST(Scenario, ABadOverrideIsBlamedOnTheOverride) {
  EXPECT_THAT(problem_with("[network]\nhome = 1", {"network.home=many"}),
              StartsWith("x.toml (--set): network.home: "));
  EXPECT_THAT(problem_with("", {"load.5.rate=1"}), StartsWith("--set load.5.rate=1: the entry must"));
  EXPECT_THAT(problem_with("", {"seed"}), StartsWith("--set seed: must be KEY=VALUE"));
  EXPECT_THAT(problem_with("", {"name=caf\xe9"}), testing::EndsWith("must be UTF-8"));
  EXPECT_TRUE(parse_scenario("", "x.toml", {"name=caf\xc3\xa9"}));
}

TEST(Scenario, ARandomScenarioIsPrintedAndReadBackUnchanged) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    Scenario scenario = random_scenario(seed);
    scenario.name = "a \"quoted\"\nname";
    const auto read_back = parse_scenario(to_toml(scenario), "x.toml");
    ASSERT_TRUE(read_back) << read_back.error();
    ASSERT_EQ(*read_back, scenario) << to_toml(scenario);
  }
}

TEST(ScenarioFile, TheDefaultLoadNeedsHonestNodesToo) {
  const std::string text = "name = \"a\"\n[[adversary]]\nrole = \"spy\"\nshare = ";
  EXPECT_TRUE(parse_scenario(text + "0.5", "a.toml").has_value());
  EXPECT_FALSE(parse_scenario(text + "1.0", "a.toml").has_value());
}

}  // namespace
}  // namespace larkspur::lab
