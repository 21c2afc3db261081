#include "node/service/config.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "chain/larkspur_node.hpp"

namespace larkspur {
namespace {

using testing::HasSubstr;

tl::expected<NodeConfig, std::string> configure(std::string_view toml,
                                                const NodeFlags& flags = {{"data", {"d"}}}) {
  const std::string file = testing::TempDir() + std::to_string(getpid()) + "-node.toml";
  std::ofstream(file) << toml;
  auto config = make_config(larkspur_node(), file, flags);
  std::filesystem::remove(file);
  return config;
}

std::string error_of(const tl::expected<NodeConfig, std::string>& config) {
  return config ? "" : config.error();
}

TEST(Config, WithOnlyAFolderIsAHomeNodeOnTheMainNetwork) {
  const NodeConfig config = make_config(larkspur_node(), std::nullopt, {{"data", {"d"}}}).value();
  EXPECT_EQ(config.network, "lark");
  EXPECT_FALSE(config.settings.listens);
  EXPECT_EQ(config.settings.pool_bytes, std::size_t{512} << 20);
  EXPECT_EQ(config.settings.variant, Variant{});
  EXPECT_EQ(config.outbound, 8U);
  EXPECT_EQ(config.max_inbound, 120U);
}

TEST(Config, APeerThatIsNamedAgainCountsOnce) {
  const NodeConfig config =
      configure("connect = ['192.0.2.1:7400', '192.0.2.1:7400', '192.0.2.1:7400']").value();
  EXPECT_EQ(config, configure("connect = ['192.0.2.1:7400']").value());
}

TEST(Config, TheLedgerIsTheChainsOnTheMainNetworkUnlessItIsSaidToBeOpen) {
  EXPECT_TRUE(configure("")->settings.chain_ledger);
  EXPECT_FALSE(configure("network = 'test'")->settings.chain_ledger);
  EXPECT_FALSE(configure("ledger = 'open'")->settings.chain_ledger);
  EXPECT_FALSE(make_config(larkspur_node(), std::nullopt, {{"data", {"d"}}, {"ledger", {"open"}}})
                   ->settings.chain_ledger);
}

TEST(Config, ReadsEveryKeyFromTheFile) {
  const NodeConfig config = configure(R"(
    data = "folder"
    network = "test"
    api = "[::1]:1"
    listen = "0.0.0.0:2"
    connect = ["a:3", "b:4"]
    dial_as_inbound = ["c:5"]
    pool_mb = 1.5
    ledger = "open"
    outbound = 2
    max_inbound = 7
    [protocol]
    design = "default"
    tally_period = 0.5
    stem_hops = 3
  )",
                                      {})
                                .value();
  EXPECT_EQ(config.data, "folder");
  EXPECT_EQ(config.api, (Address{"::1", 1}));
  EXPECT_EQ(config.connect, (std::vector<Address>{{"a", 3}, {"b", 4}}));
  EXPECT_EQ(config.dial_as_inbound, (std::vector<Address>{{"c", 5}}));
  EXPECT_EQ(config.outbound, 2U);
  EXPECT_EQ(config.max_inbound, 7U);
  EXPECT_TRUE(config.settings.listens);
  EXPECT_EQ(config.network, "test");
  EXPECT_EQ(config.settings.pool_bytes, std::size_t{3} << 19);
  EXPECT_EQ(config.settings.tally_period, 500ms);
  EXPECT_EQ(config.settings.stem_hops, 3);
}

TEST(Config, AFlagReplacesTheFilesValueListsIncluded) {
  const NodeConfig config =
      configure("data = 'a'\noutbound = 1\nconnect = ['a:1']", {{"data", {"b"}}, {"connect", {"b:2"}}})
          .value();
  EXPECT_EQ(config.data, "b");
  EXPECT_EQ(config.outbound, 1U);
  EXPECT_EQ(config.connect, (std::vector<Address>{{"b", 2}}));
}

TEST(Config, AnErrorInTheFileNamesFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"\npool-mb = 1", "node.toml:2: pool-mb: unknown key"},
      {"[limits]", "node.toml:1: limits: unknown key"},
      {"pool_mb = '1'", "node.toml:1: pool_mb: must be a number"},
      {"pool_mb = 0", "node.toml:1: pool_mb: '0' is not a number from 0.01"},
      {"outbound = 1.5", "node.toml:1: outbound: '1.5' is not a whole number"},
      {"listen = 7400", "node.toml:1: listen: must be a string"},
      {"connect = 'a:1'", "node.toml:1: connect: must be a list"},
      {"connect = [1]", "node.toml:1: connect: must be a list"},
      {"connect = ['a:0']", "node.toml:1: connect: 'a:0' needs a port above 0"},
      {"protocol = 1", "node.toml:1: protocol: must be a table"},
      {"[protocol]\n\ngrac = 1", "node.toml:3: protocol.grac: "},
      {"[protocol]\nstem_hops = 8", "node.toml:2: protocol.stem_hops: "},
      {"[protocol]\ngrace = [1]", "node.toml:2: protocol.grace: "},
      {"\n\nnot toml", "node.toml:3: "},
  };
  for (const auto& [toml, message] : cases) EXPECT_THAT(error_of(configure(toml)), HasSubstr(message));
}

TEST(Config, DiallingAsInboundIsOnlyForTestNetworks) {
  EXPECT_THAT(error_of(configure("dial_as_inbound = ['a:1']")), HasSubstr("--network test"));
}

}  // namespace
}  // namespace larkspur
