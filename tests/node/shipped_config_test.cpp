// packaging/node.toml, which an operator reads as the list of keys and of their defaults.
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <regex>

#include "chain/larkspur_node.hpp"
#include "node/service/config.hpp"

namespace larkspur {
namespace {

constexpr const char* kShipped = LARKSPUR_SOURCE_DIR "/packaging/node.toml";
const std::regex kKeyLine(R"(#?(\w+) = .*)");

std::vector<std::string> shipped_lines() {
  std::ifstream file(kShipped);
  std::vector<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.push_back(line);
  return lines;
}

tl::expected<NodeConfig, std::string> uncommented(bool examples_too, const NodeFlags& flags = {},
                                                  std::string_view except = "none") {
  const std::string path = testing::TempDir() + std::to_string(getpid()) + "-shipped.toml";
  std::ofstream file(path);
  for (const std::string& line : shipped_lines()) {
    const bool wanted = line.starts_with('#') && std::regex_match(line, kKeyLine) &&
                        (examples_too || !line.ends_with("# example")) && !line.starts_with(except);
    file << line.substr(wanted ? 1 : 0) << '\n';
  }
  file.close();
  auto config = make_config(larkspur_node(), path, flags);
  std::filesystem::remove(path);
  return config;
}

TEST(ShippedConfig, HasEveryKeyOnceAndNoOther) {
  std::vector<std::string> known = protocol_key_names();
  for (const NodeOption& option : node_options(larkspur_node())) known.emplace_back(option.key);
  std::vector<std::string> shipped;
  for (const std::string& line : shipped_lines()) {
    if (std::smatch match; std::regex_match(line, match, kKeyLine)) shipped.push_back(match[1]);
  }
  EXPECT_THAT(shipped, testing::UnorderedElementsAreArray(known));
}

TEST(ShippedConfig, ShowsTheRealDefaults) {
  const NodeConfig plain = make_config(larkspur_node(), std::nullopt,
                                       {{"data", {"/var/lib/larkspur"}}, {"api", {kUsualApi.text()}}})
                               .value();
  EXPECT_TRUE(make_config(larkspur_node(), kShipped, {}) == plain);
  EXPECT_TRUE(uncommented(false) == plain);
}

TEST(ShippedConfig, ItsExamplesAreAccepted) {
  for (const std::string_view left_out : {"#first_hop", "#send_proxy"}) {
    const auto config = uncommented(true, {{"network", {"test"}}}, left_out);
    ASSERT_TRUE(config) << config.error();
    EXPECT_TRUE(config->listen && config->proxy && !config->seeds.empty());
    EXPECT_EQ(!config->first_hop, left_out == "#first_hop");
    EXPECT_EQ(!config->send_proxy, left_out == "#send_proxy");
  }
}

}  // namespace
}  // namespace larkspur
