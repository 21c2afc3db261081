#include "lab/scenario/format/scenario.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <sstream>

#include "lab/scenario/format/keys.hpp"

namespace larkspur::lab {
namespace {

std::string quote(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

class KeyPrinter {
 public:
  void text(std::string_view key, const std::string& value) { line(key, quote(value)); }
  void flag(std::string_view key, bool value) { line(key, value); }
  void number(std::string_view key, double value, Limits) { line(key, value); }
  void whole(std::string_view key, std::uint64_t value, Limits) { line(key, value); }
  void choice(std::string_view key, auto value) { text(key, std::string(name(value))); }
  void pair(std::string_view key, auto first, auto second, Limits) {
    line(key, fmt::format("[{}, {}]", first, second));
  }
  void number_or(std::string_view key, const std::string& word, std::optional<double> value, Limits) {
    value ? line(key, *value) : text(key, word);
  }

  void heading(std::string_view heading) { printed_ += fmt::format("\n{}\n", heading); }
  template <typename Table>
  void table_if_changed(std::string_view key, Table& table) {
    if (table == Table()) return;
    heading(fmt::format("[{}]", key));
    walk_keys(*this, table);
  }
  void tables(std::string_view key, auto& entries) {
    for (auto& entry : entries) {
      heading(fmt::format("[[{}]]", key));
      walk_keys(*this, entry);
    }
  }

  const std::string& printed() const { return printed_; }

 private:
  void line(std::string_view key, const auto& value) { printed_ += fmt::format("{} = {}\n", key, value); }

  std::string printed_;
};

}  // namespace

std::string_view name(Among among) { return spellings(among)[static_cast<std::size_t>(among)]; }
std::string_view name(Protection protection) {
  return spellings(protection)[static_cast<std::size_t>(protection)];
}
std::string_view name(Role role) { return spellings(role)[static_cast<std::size_t>(role)]; }
std::string_view name(FaultKind kind) { return spellings(kind)[static_cast<std::size_t>(kind)]; }
std::string_view name(WalletKeys keys) { return spellings(keys)[static_cast<std::size_t>(keys)]; }
std::string_view name(LedgerKind kind) { return spellings(kind)[static_cast<std::size_t>(kind)]; }
std::string_view name(SpamKind kind) { return spellings(kind)[static_cast<std::size_t>(kind)]; }
std::string_view name(SpamRoute route) { return spellings(route)[static_cast<std::size_t>(route)]; }
std::string_view name(Race race) { return spellings(race)[static_cast<std::size_t>(race)]; }
std::string_view name(Transport transport) {
  return spellings(transport)[static_cast<std::size_t>(transport)];
}

ProtocolKeys Scenario::protocol_keys() const {
  ProtocolKeys keys = protocol;
  // Only a baseline has epochs, and the node itself knows no such key.
  if (!make_settings(keys)) keys.emplace("epoch", fmt::format("{}", network.epoch));
  return keys;
}

std::size_t Scenario::size_limit() const {
  std::size_t limit = layout::kMaxSize;
  for (const Load& phase : load) limit = std::max<std::size_t>(limit, phase.max_size);
  return limit;
}

std::string to_toml(const Scenario& scenario) {
  Scenario walked = scenario;
  KeyPrinter keys;
  walk_keys(keys, walked);
  keys.heading("[network]");
  walk_keys(keys, walked.network);
  keys.table_if_changed("discovery", walked.discovery);
  keys.table_if_changed("tor", walked.tor);
  keys.table_if_changed("chain", walked.chain);
  keys.table_if_changed("spam", walked.spam);
  if (!walked.protocol.empty()) keys.heading("[protocol]");
  for (const auto& [key, value] : walked.protocol) keys.text(key, value);
  keys.tables("slow", walked.slow);
  keys.tables("line", walked.lines);
  keys.tables("load", walked.load);
  keys.tables("adversary", walked.adversaries);
  keys.tables("overspender", walked.overspenders);
  keys.tables("fault", walked.faults);
  return keys.printed();
}

}  // namespace larkspur::lab
