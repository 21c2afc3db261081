#include "lab/scenario/plan/world.hpp"

#include <toml++/toml.h>

namespace larkspur::lab {
namespace {

constexpr std::string_view kWorldToml =
#include "world_toml.inc"
    ;

World parse_world() {
  const toml::table file = toml::parse(kWorldToml);
  const auto milliseconds = [](const toml::node& node) { return from_seconds(node.value_or(0.0) / 1000); };
  World parsed{.home_access = milliseconds(file.at("home_access_ms"))};
  for (const toml::node& name : *file["regions"].as_array()) parsed.names.emplace_back(name.value_or(""));
  for (const toml::node& share : *file["share"].as_array()) parsed.share.push_back(share.value_or(0.0));
  for (const toml::node& row : *file["round_trip_ms"].as_array()) {
    auto& one_way = parsed.one_way.emplace_back();
    for (const toml::node& round_trip : *row.as_array()) one_way.push_back(milliseconds(round_trip) / 2);
  }
  return parsed;
}

}  // namespace

const World& world() {
  static const World parsed = parse_world();
  return parsed;
}

}  // namespace larkspur::lab
