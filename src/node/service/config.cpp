#include "node/service/config.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

using Outcome = tl::expected<void, std::string>;
using Kind = NodeOption::Kind;
using Text = const std::string&;

Outcome set_number(std::size_t& number, Text text, std::size_t least, std::size_t most) {
  const auto parsed = parse_decimal(text, least, most);
  if (!parsed)
    return tl::unexpected(fmt::format("'{}' is not a whole number from {} to {}", text, least, most));
  number = *parsed;
  return {};
}

Outcome set_address(std::optional<Address>& address, Text text) {
  return Address::parse(text).map([&](const Address& parsed) { address = parsed; });
}

Outcome add_peer(std::vector<Address>& peers, Text text) {
  return Address::parse(text).and_then([&](const Address& address) -> Outcome {
    if (address.port == 0) return tl::unexpected(fmt::format("'{}' needs a port above 0", text));
    peers.push_back(address);
    return {};
  });
}

// Looking up its name would be a look-up, which is what a proxy's user is promised never happens.
Outcome set_proxy(NodeConfig& config, Text text) {
  return Address::parse(text).and_then([&](Address address) -> Outcome {
    if (address.host == "localhost") address.host = "127.0.0.1";
    config.proxy = address.literal();
    if (config.proxy && address.port != 0) return {};
    return tl::unexpected(fmt::format("'{}' needs an IP address or localhost, and a port above 0", text));
  });
}

Outcome set_data(NodeConfig& config, Text text) {
  config.data = text;
  return {};
}

Outcome set_network(NodeConfig& config, Text text) {
  const auto network = parse_network(text);
  if (!network) return tl::unexpected(fmt::format("'{}' is neither lark nor test", text));
  config.network = *network;
  return {};
}

Outcome set_pool_mb(NodeConfig& config, Text text) {
  const auto mb = parse_decimal<double>(text, 0.01, 65'536);
  if (!mb) return tl::unexpected(fmt::format("'{}' is not a number from 0.01 to 65536", text));
  config.settings.pool_bytes = static_cast<std::size_t>(*mb * (1 << 20));
  return {};
}

Outcome set_advertise(NodeConfig& config, Text text) {
  return set_address(config.advertise, text).and_then([&]() -> Outcome {
    if (config.advertise->literal() && config.advertise->port != 0) return {};
    return tl::unexpected(fmt::format("'{}' needs an IP address, and a port above 0", text));
  });
}

Outcome set_dial_from(NodeConfig& config, Text text) {
  boost::system::error_code error;
  config.dial_from = boost::asio::ip::make_address(text, error);
  return error ? tl::unexpected(fmt::format("'{}' is not an IP address", text)) : Outcome();
}

Outcome set_ledger(NodeConfig& config, Text text) {
  config.settings.chain_ledger = text == "chain";
  if (config.settings.chain_ledger || text == "open") return {};
  return tl::unexpected(fmt::format("'{}' is neither open nor chain", text));
}

Outcome set_log_format(NodeConfig& config, Text text) {
  config.log.json = text == "json";
  if (config.log.json || text == "text") return {};
  return tl::unexpected(fmt::format("'{}' is neither text nor json", text));
}

Outcome set_log_level(NodeConfig& config, Text text) {
  config.log.level = spdlog::level::from_str(text);
  if (config.log.level >= spdlog::level::debug && config.log.level <= spdlog::level::err) return {};
  return tl::unexpected(fmt::format("'{}' is not debug, info, warning or error", text));
}

constexpr std::array<NodeOption, 16> kOptions{{
    {"data", Kind::kText, "DIR", "The node's folder, made if it is missing (required)", set_data},
    {"network", Kind::kText, "lark|test", "The network to join (default lark)", set_network},
    {"api", Kind::kText, "HOST:PORT",
     "Serve the HTTP API here (default 127.0.0.1:7401, or a free port if that is taken)",
     [](NodeConfig& config, Text text) { return set_address(config.api, text); }},
    {"pool_mb", Kind::kNumber, "N", "MiB of transactions that the pool may hold (default 512)", set_pool_mb},
    {"listen", Kind::kText, "HOST:PORT", "Accept peers here; without it, a home node",
     [](NodeConfig& config, Text text) { return set_address(config.listen, text); }},
    {"connect", Kind::kList, "HOST:PORT", "A peer to dial; repeat it for more, and for spares",
     [](NodeConfig& config, Text text) { return add_peer(config.connect, text); }},
    {"seed_node", Kind::kList, "HOST:PORT",
     "Discover the network from here; repeat it for more. Ignored with --connect",
     [](NodeConfig& config, Text text) { return add_peer(config.seeds, text); }},
    {"advertise", Kind::kText, "IP:PORT", "Where others reach this public node, if not at --listen",
     set_advertise},
    {"dial_from", Kind::kText, "IP", "Make outbound links from this address of the machine", set_dial_from},
    {"ledger", Kind::kText, "open|chain",
     "chain: payers must be funded by its blocks; open (the default on test networks): all are", set_ledger},
    {"proxy", Kind::kText, "HOST:PORT", "Dial only through this SOCKS5 proxy, such as Tor's 127.0.0.1:9050",
     set_proxy},
    {"outbound", Kind::kNumber, "N", "Outbound links to keep (default 8)",
     [](NodeConfig& config, Text text) { return set_number(config.outbound, text, 0, 64); }},
    {"max_inbound", Kind::kNumber, "N", "Inbound links to accept (default 120)",
     [](NodeConfig& config, Text text) { return set_number(config.max_inbound, text, 0, 20'000); }},
    {"log_format", Kind::kText, "text|json", "Lines for people (the default), or a JSON object a line",
     set_log_format},
    {"log_level", Kind::kText, "LEVEL", "debug, info (the default), warning or error", set_log_level},
    {"dial_as_inbound", Kind::kList, "HOST:PORT",
     "Test networks only: an extra link, dialled but treated as inbound",
     [](NodeConfig& config, Text text) { return add_peer(config.dial_as_inbound, text); }},
}};

std::string located(const toml::source_region& source, std::string_view key, std::string_view problem) {
  return fmt::format("{}:{}: {}: {}", *source.path, source.begin.line, key, problem);
}

std::optional<std::string> as_text(const toml::node& value) {
  if (const auto* text = value.as_string()) return text->get();
  if (const auto* integer = value.as_integer()) return fmt::to_string(integer->get());
  if (const auto* real = value.as_floating_point()) return fmt::to_string(real->get());
  if (const auto* boolean = value.as_boolean()) return fmt::to_string(boolean->get());
  return std::nullopt;
}

tl::expected<Settings, std::string> read_protocol(const toml::node* node, SettingsMaker protocol) {
  if (node && !node->is_table())
    return tl::unexpected(located(node->source(), "protocol", "must be a table"));
  const toml::table none;
  const toml::table& table = node ? *node->as_table() : none;
  const auto blame = [&](const BadSetting& bad) {
    const toml::node* culprit = table.contains(bad.key) ? table.get(bad.key) : node;
    return culprit ? located(culprit->source(), "protocol." + bad.key, bad.problem) : bad.problem;
  };
  ProtocolKeys keys;
  for (const auto& [key, value] : table) {
    const auto text = as_text(value);
    if (!text) return tl::unexpected(blame({std::string(key), "must be a string, a number or a boolean"}));
    keys.emplace(key, *text);
  }
  return protocol(keys).map_error(blame);
}

Outcome apply_value(NodeConfig& config, const NodeOption& option, const toml::node& value) {
  if (option.kind == Kind::kText && !value.is_string()) return tl::make_unexpected("must be a string");
  if (option.kind == Kind::kNumber && !value.is_number()) return tl::make_unexpected("must be a number");
  if (option.kind != Kind::kList) return option.apply(config, *as_text(value));
  if (!value.is_array()) return tl::make_unexpected("must be a list of strings");
  for (const toml::node& item : *value.as_array()) {
    if (!item.is_string()) return tl::make_unexpected("must be a list of strings");
    if (auto applied = option.apply(config, *as_text(item)); !applied) return applied;
  }
  return {};
}

Outcome apply_file(NodeConfig& config, const toml::table& table, const NodeFlags& flags,
                   SettingsMaker protocol) {
  const auto settings = read_protocol(table.get("protocol"), protocol);
  if (!settings) return tl::unexpected(settings.error());
  config.settings = *settings;
  for (const auto& [key, value] : table) {
    if (key == "protocol" || flags.contains(key.str())) continue;
    const auto* option = std::ranges::find(kOptions, key.str(), &NodeOption::key);
    const Outcome applied =
        option == kOptions.end() ? tl::make_unexpected("unknown key") : apply_value(config, *option, value);
    if (!applied) return tl::unexpected(located(key.source(), key, applied.error()));
  }
  return {};
}

tl::expected<toml::table, std::string> parse(const std::filesystem::path& file) {
  std::error_code ignored;
  if (std::filesystem::is_directory(file, ignored)) return tl::unexpected(file.string() + ": is a folder");
  try {
    return toml::parse_file(file.string());
  } catch (const toml::parse_error& error) {
    const auto line = error.source().begin.line;
    return tl::unexpected(
        fmt::format("{}{}: {}", file.string(), line ? fmt::format(":{}", line) : "", error.description()));
  }
}

}  // namespace

std::string NodeOption::flag() const {
  std::string name = fmt::format("--{}", key);
  std::ranges::replace(name, '_', '-');
  return name;
}

std::span<const NodeOption> node_options() { return kOptions; }

tl::expected<NodeConfig, std::string> make_config(const std::optional<std::filesystem::path>& file,
                                                  const NodeFlags& flags, SettingsMaker protocol) {
  NodeConfig config;
  const auto table = file ? parse(*file) : toml::table();
  if (!table) return tl::unexpected(table.error());
  if (auto applied = apply_file(config, *table, flags, protocol); !applied)
    return tl::unexpected(applied.error());
  for (const NodeOption& option : kOptions) {
    const auto given = flags.find(option.key);
    if (given == flags.end()) continue;
    for (const std::string& value : given->second) {
      const Outcome applied = option.apply(config, value);
      if (!applied) return tl::unexpected(fmt::format("{}: {}", option.flag(), applied.error()));
    }
  }
  // Without the ledger, anyone can fill every pool for nothing.
  if (!flags.contains("ledger") && !table->contains("ledger"))
    config.settings.chain_ledger = config.network == Network::kLark;
  if (config.data.empty()) return tl::make_unexpected("--data is required");
  if (!config.dial_as_inbound.empty() && config.network != Network::kTest) {
    return tl::make_unexpected("--dial-as-inbound is only for --network test");
  }
  if (config.advertise && !config.listen) return tl::make_unexpected("--advertise needs --listen");
  config.settings.listens = config.listen.has_value();
  return config;
}

}  // namespace larkspur
