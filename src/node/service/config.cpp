#include "node/service/config.hpp"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>

#include "link/clock.hpp"
#include "link/proxy_address.hpp"
#include "node/service/ban_file.hpp"
#include "program/text_file.hpp"
#include "program/typed_path.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

using Outcome = tl::expected<void, std::string>;
using Kind = NodeOption::Kind;
using Text = const std::string&;

constexpr std::size_t kSeedsToOutvoteALiar = 3;  // proxied/recipients.hpp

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

// For an address that somebody will dial.
Outcome set_peer(std::optional<Address>& address, Text text) {
  return set_address(address, text).and_then([&]() -> Outcome {
    if (address->port != 0) return {};
    return tl::unexpected(fmt::format("'{}' needs a port above 0", text));
  });
}

// For a node that the operator names. Its key and an @ may come first.
Outcome set_named(NodeConfig& config, std::optional<Address>& address, Text text) {
  const std::size_t mark = text.find('@');
  if (mark == std::string::npos) return set_peer(address, text);
  const auto key = TxId::parse(text.substr(0, mark));
  if (!key)
    return tl::unexpected(
        fmt::format("'{}' needs the 64 hex digits of that node's link.pub before its @", text));
  return set_peer(address, text.substr(mark + 1)).and_then([&]() -> Outcome {
    if (config.pinned_keys.emplace(address->text(), key->bytes).first->second == key->bytes) return {};
    return tl::unexpected(fmt::format("{} is given with two different keys", address->text()));
  });
}

Outcome add_peer(NodeConfig& config, std::vector<Address>& peers, Text text) {
  std::optional<Address> peer;
  return set_named(config, peer, text).map([&] {
    if (std::ranges::count(peers, *peer) == 0) peers.push_back(*peer);
  });
}

Outcome set_proxy(std::optional<Tcp::endpoint>& proxy, Text text) {
  return parse_proxy(text).map([&](const Tcp::endpoint& endpoint) { proxy = endpoint; });
}

Outcome set_data(NodeConfig& config, Text text) {
  return typed_path(text).map([&](std::filesystem::path path) { config.data = std::move(path); });
}

Outcome set_ban_list(NodeConfig& config, Text text) {
  return typed_path(text).map([&](std::filesystem::path path) { config.ban_list = std::move(path); });
}

Outcome set_block_timeout(NodeConfig& config, Text text) {
  const auto seconds = parse_decimal<double>(text, 0.1, 86'400);
  if (!seconds) return tl::unexpected(fmt::format("'{}' is not a number from 0.1 to 86400", text));
  config.settings.block_timeout = std::chrono::round<Duration>(std::chrono::duration<double>(*seconds));
  return {};
}

Outcome set_make_blocks(NodeConfig& config, Text text) {
  const auto bytes = parse_decimal<std::size_t>(text, 1, std::size_t{1} << 30);
  if (!bytes) return tl::unexpected(fmt::format("'{}' is not a whole number from 1 to 1073741824", text));
  config.settings.block_bytes = *bytes;
  return {};
}

Outcome set_pool_mb(NodeConfig& config, Text text) {
  const auto mb = parse_decimal<double>(text, 0.01, 65'536);
  if (!mb) return tl::unexpected(fmt::format("'{}' is not a number from 0.01 to 65536", text));
  config.settings.pool_bytes = static_cast<std::size_t>(*mb * (1 << 20));
  return {};
}

// A browser's Origin header is compared with it byte for byte, so any other spelling would never match.
Outcome add_origin(NodeConfig& config, Text text) {
  const std::size_t host = text.find("://") + 3;
  const bool well_formed =
      host > 3 && host < text.size() && text.find('/', host) == std::string::npos &&
      text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789+-_.:/[]") == std::string::npos;
  if (!well_formed)
    return tl::unexpected(
        fmt::format("'{}' is not like https://shop.example:8443, in lower case and with no path", text));
  config.allowed_origins.push_back(text);
  return {};
}

Outcome set_dial_from(NodeConfig& config, Text text) {
  boost::system::error_code error;
  config.dial_from = boost::asio::ip::make_address(text, error);
  return error ? tl::unexpected(fmt::format("'{}' is not an IP address", text)) : Outcome();
}

Outcome add_trusted_proxy(NodeConfig& config, Text text) {
  const auto proxy = Address{text}.literal();
  if (!proxy) return tl::unexpected(fmt::format("'{}' is not an IP address", text));
  config.trusted_proxies.push_back(net_address(*proxy));
  return {};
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

Outcome check_choice(const std::vector<std::string>& choices, Text text) {
  if (choices.empty() || std::ranges::count(choices, text) > 0) return {};
  if (choices.size() == 2)
    return tl::unexpected(fmt::format("'{}' is neither {} nor {}", text, choices[0], choices[1]));
  return tl::unexpected(fmt::format("'{}' is not {}", text, fmt::join(choices, " or ")));
}

NodeOption network_option(const NodeProgram& program) {
  std::vector<std::string> names;
  for (const NodeProgram::Network& network : program.networks) names.push_back(network.name);
  return {"network", Kind::kText, fmt::to_string(fmt::join(names, "|")),
          fmt::format("The network to join (default {})", names.at(0)),
          [names](NodeConfig& config, Text text) {
            config.network = text;
            return check_choice(names, text);
          }};
}

NodeOption chain_option(const NodeProgram::Option& option) {
  return {option.key, Kind::kText,
          option.choices.empty() ? "TEXT" : fmt::to_string(fmt::join(option.choices, "|")), option.help,
          [option](NodeConfig& config, Text text) {
            config.chain_options[option.key] = text;
            return check_choice(option.choices, text);
          }};
}

std::vector<NodeOption> basic_options(const NodeProgram& program) {
  return {
      {"data", Kind::kText, "DIR", "The node's folder, made if it is missing (required)", set_data},
      network_option(program),
      {"api", Kind::kText, "HOST:PORT",
       "Serve the HTTP API here (default 127.0.0.1:7401, or a free port if that is taken)",
       [](NodeConfig& config, Text text) { return set_address(config.api, text); }},
      {"pool_mb", Kind::kNumber, "N", "MiB of transactions that the pool may hold (default 512)",
       set_pool_mb},
      {"block_timeout", Kind::kNumber, "SECONDS",
       "Stop watching for shops once no block has come for this long (default 60)", set_block_timeout},
      {"make_blocks", Kind::kNumber, "BYTES",
       "Be the node of a maker whose blocks have room for this many bytes of payments, and pledge them",
       set_make_blocks},
      {"listen", Kind::kText, "HOST:PORT", "Accept peers here; without it, a home node",
       [](NodeConfig& config, Text text) { return set_address(config.listen, text); }},
      {"connect", Kind::kList, "HOST:PORT", "A peer to dial; repeat it for more, and for backups",
       [](NodeConfig& config, Text text) { return add_peer(config, config.connect, text); }},
      {"seed_node", Kind::kList, "HOST:PORT",
       "Discover the network from here; repeat it for more. Ignored with --connect",
       [](NodeConfig& config, Text text) { return add_peer(config, config.seeds, text); }},
      {"first_hop", Kind::kText, "HOST:PORT", "A public node that you trust; own payments leave by it first",
       [](NodeConfig& config, Text text) { return set_named(config, config.first_hop, text); }},
      {"send_proxy", Kind::kText, "HOST:PORT",
       "Own payments leave only through this SOCKS5 proxy, such as Tor",
       [](NodeConfig& config, Text text) { return set_proxy(config.send_proxy, text); }},
      {"advertise", Kind::kText, "HOST:PORT", "Where others reach this public node, if not at --listen",
       [](NodeConfig& config, Text text) { return set_peer(config.advertise, text); }},
      {"dial_from", Kind::kText, "IP", "Make outbound links from this address of the machine", set_dial_from},
  };
}

std::vector<NodeOption> gateway_options() {
  return {
      {"public_api", Kind::kText, "HOST:PORT", "Be a gateway: serve anybody's wallets here, with no token",
       [](NodeConfig& config, Text text) { return set_address(config.public_api, text); }},
      {"public_api_rate", Kind::kNumber, "N",
       "Requests a second that each caller of the gateway may make (default 50)",
       [](NodeConfig& config, Text text) { return set_number(config.public_api_rate, text, 1, 1'000'000); }},
      {"trusted_proxy", Kind::kList, "IP",
       "A proxy in front of the gateway, which may say who its callers are", add_trusted_proxy},
  };
}

std::vector<NodeOption> further_options() {
  return {
      {"proxy", Kind::kText, "HOST:PORT", "Dial only through this SOCKS5 proxy, such as Tor's 127.0.0.1:9050",
       [](NodeConfig& config, Text text) { return set_proxy(config.proxy, text); }},
      {"allow_origin", Kind::kList, "ORIGIN", "Let web pages from here use the API; repeat it for more",
       add_origin},
      {"outbound", Kind::kNumber, "N", "Outbound links to keep (default 8)",
       [](NodeConfig& config, Text text) { return set_number(config.outbound, text, 0, 64); }},
      {"quiet_hop", Kind::kList, "HOST:PORT",
       "Keep a quiet link here for own payments, and draw no hops; give two",
       [](NodeConfig& config, Text text) { return add_peer(config, config.quiet_hops, text); }},
      {"max_inbound", Kind::kNumber, "N", "Inbound links to accept (default 120)",
       [](NodeConfig& config, Text text) { return set_number(config.max_inbound, text, 0, 20'000); }},
      {"ban_list", Kind::kText, "FILE",
       "Neither dial nor admit these: an address or a CIDR range on each line", set_ban_list},
      {"signature_threads", Kind::kNumber, "N",
       "Threads that check signatures under load (default: one a core, up to 16)",
       [](NodeConfig& config, Text text) {
         return set_number(config.signature_threads.emplace(), text, 0, 64);
       }},
      {"log_format", Kind::kText, "text|json", "Lines for people (the default), or a JSON object a line",
       set_log_format},
      {"log_level", Kind::kText, "LEVEL", "debug, info (the default), warning or error", set_log_level},
      {"dial_as_inbound", Kind::kList, "HOST:PORT",
       "Test networks only: an extra link, dialled but treated as inbound",
       [](NodeConfig& config, Text text) { return add_peer(config, config.dial_as_inbound, text); }},
  };
}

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

Outcome apply_file(NodeConfig& config, std::span<const NodeOption> options, const toml::table& table,
                   const NodeFlags& flags, SettingsMaker protocol) {
  const auto settings = read_protocol(table.get("protocol"), protocol);
  if (!settings) return tl::unexpected(settings.error());
  config.settings = *settings;
  for (const auto& [key, value] : table) {
    if (key == "protocol" || flags.contains(key.str())) continue;
    const auto option = std::ranges::find(options, key.str(), &NodeOption::key);
    const Outcome applied =
        option == options.end() ? tl::make_unexpected("unknown key") : apply_value(config, *option, value);
    if (!applied) return tl::unexpected(located(key.source(), key, applied.error()));
  }
  return {};
}

tl::expected<toml::table, std::string> parse(const std::filesystem::path& file) {
  const auto text = read_text_file(file);
  if (!text) return tl::unexpected(text.error());
  try {
    return toml::parse(*text, file.string());
  } catch (const toml::parse_error& error) {
    return tl::unexpected(
        fmt::format("{}:{}: {}", file.string(), error.source().begin.line, error.description()));
  }
}

Outcome check_dial_as_inbound(const NodeProgram& program, const NodeConfig& config) {
  if (config.dial_as_inbound.empty() || config.for_tests) return {};
  std::vector<std::string> allowed;
  for (const NodeProgram::Network& network : program.networks) {
    if (network.for_tests) allowed.push_back(network.name);
  }
  if (allowed.empty()) return tl::make_unexpected("--dial-as-inbound is only for test networks");
  return tl::unexpected(
      fmt::format("--dial-as-inbound is only for --network {}", fmt::join(allowed, " or ")));
}

// An onion address that the node could never use would otherwise only fail, again and again.
Outcome check_onions(const NodeConfig& config) {
  const auto listed = [](const std::optional<Address>& one) {
    return one ? std::vector{*one} : std::vector<Address>();
  };
  const std::string_view for_links = config.proxy ? "" : "needs --proxy";
  const std::string_view for_seeds = config.proxy || config.send_proxy ? "" : "needs --proxy or --send-proxy";
  constexpr std::string_view kForListeners = "is Tor's to serve; give the address that Tor forwards to";
  for (const auto& [flag, addresses, problem] :
       {std::tuple("--connect", config.connect, for_links),
        {"--first-hop", listed(config.first_hop), for_links},
        {"--quiet-hop", config.quiet_hops, for_links},
        {"--dial-as-inbound", config.dial_as_inbound, for_links},
        {"--seed-node", config.seeds, for_seeds},
        {"--listen", listed(config.listen), kForListeners},
        {"--api", listed(config.api), kForListeners},
        {"--public-api", listed(config.public_api), kForListeners},
        {"--advertise", listed(config.advertise),
         "can't be passed on, since peers take only IP addresses"}}) {
    const auto onion = std::ranges::find_if(addresses, &Address::is_onion);
    if (onion != addresses.end() && !problem.empty())
      return tl::unexpected(fmt::format("{}: the onion address {} {}", flag, onion->text(), problem));
  }
  return {};
}

}  // namespace

std::vector<Address> NodeConfig::dialled_seeds() const {
  std::vector<Address> reachable = seeds;
  if (!proxy) std::erase_if(reachable, std::mem_fn(&Address::is_onion));
  return reachable;
}

std::string NodeOption::flag() const {
  std::string name = fmt::format("--{}", key);
  std::ranges::replace(name, '_', '-');
  return name;
}

std::vector<NodeOption> node_options(const NodeProgram& program) {
  std::vector<NodeOption> options = basic_options(program);
  std::ranges::transform(program.options, std::back_inserter(options), chain_option);
  std::ranges::move(gateway_options(), std::back_inserter(options));
  std::ranges::move(further_options(), std::back_inserter(options));
  return options;
}

tl::expected<NodeConfig, std::string> make_config(const NodeProgram& program,
                                                  const std::optional<std::filesystem::path>& file,
                                                  const NodeFlags& flags, SettingsMaker protocol) {
  return read_config(program, file, flags, protocol)
      .and_then(std::bind_front(with_chain, std::cref(program)));
}

tl::expected<NodeConfig, std::string> read_config(const NodeProgram& program,
                                                  const std::optional<std::filesystem::path>& file,
                                                  const NodeFlags& flags, SettingsMaker protocol) {
  const std::vector<NodeOption> options = node_options(program);
  NodeConfig config{.network = program.networks.at(0).name};
  const auto table = file ? parse(*file) : toml::table();
  if (!table) return tl::unexpected(table.error());
  if (auto applied = apply_file(config, options, *table, flags, protocol); !applied)
    return tl::unexpected(applied.error());
  for (const NodeOption& option : options) {
    const auto given = flags.find(option.key);
    if (given == flags.end()) continue;
    for (const std::string& value : given->second) {
      const Outcome applied = option.apply(config, value);
      if (!applied) return tl::unexpected(fmt::format("{}: {}", option.flag(), applied.error()));
    }
  }
  if (config.data.empty()) return tl::make_unexpected("--data is required");
  config.for_tests =
      std::ranges::find(program.networks, config.network, &NodeProgram::Network::name)->for_tests;
  if (auto allowed = check_dial_as_inbound(program, config); !allowed) return tl::unexpected(allowed.error());
  if (auto usable = check_onions(config); !usable) return tl::unexpected(usable.error());
  if (config.public_api && !config.listen) return tl::make_unexpected("--public-api needs --listen");
  if (!config.trusted_proxies.empty() && !config.public_api)
    return tl::make_unexpected("--trusted-proxy needs --public-api");
  if (config.advertise && !config.listen) return tl::make_unexpected("--advertise needs --listen");
  if (config.advertise && !config.advertise->literal() && config.proxy)
    return tl::make_unexpected(
        "--advertise needs an IP address with --proxy, since the node then looks up no names");
  if (config.first_hop && config.send_proxy)
    return tl::make_unexpected("--first-hop and --send-proxy each say how own payments leave; give only one");
  config.settings.listens = config.listen.has_value();
  config.settings.takes_guests = config.public_api.has_value();
  config.settings.lends_bodies = true;
  config.settings.named_peers = std::min<std::size_t>(config.connect.size(), config.outbound);
  config.settings.dials_one_peer = config.connect.size() == 1 || config.outbound == 1;
  if (config.first_hop) config.settings.trusted_hop = config.first_hop->key();
  return config;
}

tl::expected<NodeConfig, std::string> with_ban_list(NodeConfig config) {
  return read_ban_list(config.ban_list).map([&](const BannedRanges& ranges) {
    config.banned = ranges;
    return std::move(config);
  });
}

tl::expected<NodeConfig, std::string> with_chain(const NodeProgram& program, NodeConfig config) {
  const NodeProgram::Setup setup = program.set_up(config.network, std::exchange(config.chain_options, {}));
  if (setup.chain == nullptr) return tl::make_unexpected("the program has no chain for these options");
  config.chain = setup.chain;
  config.settings.chain_ledger = setup.checks_accounts;
  config.settings.dated_blocks = setup.checks_accounts;
  config.settings.boot = this_boot();
  return config;
}

std::vector<std::string> send_proxy_warnings(const NodeConfig& config) {
  std::vector<std::string> warnings;
  if (!config.send_proxy) return warnings;
  if (!config.send_proxy->address().is_loopback())
    warnings.emplace_back(
        "--send-proxy is not on this machine, and whoever is on the way can see when the node pays");
  if (config.discovers() && !config.seeds.empty() && config.dialled_seeds().empty())
    warnings.emplace_back(
        "onion seeds serve only --send-proxy, so the node needs another seed to find its own peers");
  if (config.seeds.empty() && config.connect.empty()) {
    warnings.emplace_back("without --seed-node, --send-proxy can find nobody to send payments to");
  } else if (config.seeds.empty()) {
    warnings.emplace_back(
        "without --seed-node, --send-proxy starts from the --connect peers, who may guess that the visitor "
        "is this node");
  } else if (config.seeds.size() < kSeedsToOutvoteALiar) {
    warnings.emplace_back("--send-proxy needs --seed-node three times or more to outvote a seed that lies");
  }
  return warnings;
}

}  // namespace larkspur
