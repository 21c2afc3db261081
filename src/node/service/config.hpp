// What an operator tells a node, by flags or in a TOML file. One table of options serves both.
#pragma once

#include <filesystem>

#include "larkspur/node.hpp"
#include "link/address.hpp"
#include "node/service/logging.hpp"
#include "relay/boundary/protocol_keys.hpp"

namespace larkspur {

// Where the API listens unless told otherwise, and so where wallets look first.
inline const Address kUsualApi{"127.0.0.1", 7401};

struct NodeConfig {
  std::string network;
  const Chain* chain = nullptr;  // of that network
  std::filesystem::path data;
  std::optional<Address> api;  // if not given: the usual one, or any free port if that is taken
  std::vector<std::string> allowed_origins;
  std::optional<Address> listen;
  std::vector<Address> connect;
  std::vector<Address> seeds;
  std::optional<Address> first_hop;
  std::optional<Address> advertise;
  std::optional<boost::asio::ip::address> dial_from;
  std::vector<Address> dial_as_inbound;
  std::optional<Tcp::endpoint> proxy;
  std::optional<Tcp::endpoint> send_proxy;
  std::size_t outbound = 8;
  std::size_t max_inbound = 120;
  std::optional<std::size_t> signature_threads;  // if not given, it follows from the cores
  LogOptions log;
  Settings settings;
  NodeProgram::OptionValues chain_options;  // only until `NodeProgram::set_up` has had them

  bool discovers() const { return connect.empty(); }
  bool operator==(const NodeConfig&) const = default;
};

struct NodeOption {
  enum class Kind : std::uint8_t { kText, kNumber, kList };
  // Its error is a phrase for the operator.
  using Apply = std::function<tl::expected<void, std::string>(NodeConfig&, const std::string& value)>;

  std::string key;  // in the file; the flag has dashes for underscores
  Kind kind;
  std::string value_name;
  std::string help;
  Apply apply;

  std::string flag() const;
};
// The library's options and the chain's own, in the order of `--help`.
std::vector<NodeOption> node_options(const NodeProgram& program);

// The values given on the command line, by key.
using NodeFlags = std::map<std::string, std::vector<std::string>, std::less<>>;

// A flag replaces the file's value, lists included. The error names the flag, or the file, line and key.
tl::expected<NodeConfig, std::string> make_config(const NodeProgram& program,
                                                  const std::optional<std::filesystem::path>& file,
                                                  const NodeFlags& flags,
                                                  SettingsMaker protocol = make_settings);
// What is allowed, but is unlikely to be what the operator wants of a send proxy.
std::vector<std::string> send_proxy_warnings(const NodeConfig& config);

}  // namespace larkspur
