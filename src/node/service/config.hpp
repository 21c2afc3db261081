// What an operator tells a node, by flags or in a TOML file. One table of options serves both.
#pragma once

#include <filesystem>

#include "larkspur/node.hpp"
#include "link/address.hpp"
#include "link/link_key.hpp"
#include "node/service/logging.hpp"
#include "peers/banned_ranges.hpp"
#include "relay/boundary/protocol_keys.hpp"

namespace larkspur {

// Where the API listens unless told otherwise, and so where wallets look first.
inline const Address kUsualApi{"127.0.0.1", 7401};

struct NodeConfig {
  std::string network;
  const Chain* chain = nullptr;  // of that network
  bool for_tests = false;        // the program says so of that network
  std::filesystem::path data;
  std::optional<Address> api;  // if not given: the usual one, or any free port if that is taken
  // Lets web pages from these origins use the API. Off, since they can then do all that a wallet can, and
  // tell which payments are ours. Turn it on for a page of your own. The gain was not measured.
  // journal/bugs/web-page-uses-the-api.md has what a page did with such access.
  std::vector<std::string> allowed_origins;
  // Makes this a public node, which gives others a peer to dial. That gain was not measured. Off, since it
  // takes an open port and about 9 Mbit/s of upload (docs/operators/operating.md). Turn it on if the machine
  // has both, and stays up. journal/node-cost.md
  std::optional<Address> listen;
  // Makes a public node a gateway, so that wallets with no node can pay through it. One serves 10,000 of
  // them. Off, since it opens a port on which strangers make the node write to its disk. Turn it on if the
  // node stays up, and you want to serve phones. journal/gateway.md
  std::optional<Address> public_api;
  std::size_t public_api_rate = 50;  // a second, for each caller
  // These may say who their callers are, so that each has a limit of its own. Off, since a proxy that passes
  // headers on unchanged would let callers choose their names. Turn it on behind nginx or Tor, set up as in
  // docs/operators/gateway.md. journal/gateway.md
  std::vector<NetAddress> trusted_proxies;
  // Dials only these peers, so the operator chooses them. That gain was not measured. Off, since the node
  // then can't find others when they fail. Turn it on for a fixed network or a test. journal/discovery.md has
  // the default that it replaces.
  std::vector<Address> connect;
  std::vector<Address> seeds;
  PinnedKeys pinned_keys;  // of the nodes that were named as KEY@HOST:PORT
  // Own payments leave by this node first. That avoids the one chance in ten that the first hop is a spy, if
  // a tenth of public nodes spy. The gain was not measured. Off, since only the operator knows whom to trust.
  // Turn it on if you run a public node, or trust one. journal/readable-first-hop.md
  std::optional<Address> first_hop;
  // Keeps quiet links to these, and draws no hops of its own. Without them, a node that has `connect` sends
  // by its peers, which spies can trace. Off, since discovery draws hops that nobody else knows. Turn it on
  // for a fixed network or a test. journal/quiet-discovery.md
  std::vector<Address> quiet_hops;
  // These two let peers reach a public node whose address they would get wrong. That gain was not measured.
  // Off, since the address that peers see is usually right. Set the first behind a forwarded port, and the
  // second on a machine with several networks. No journal entry covers them; docs/operators/node.md does.
  std::optional<Address> advertise;
  std::optional<boost::asio::ip::address> dial_from;
  // Lets a scenario's supernode reach a home node. That gain was not measured. Off, since it hands a spy a
  // link. Turn it on only in a test network. No journal entry covers it; docs/operators/node.md does.
  std::vector<Address> dial_as_inbound;
  // Puts every dial behind Tor, which hides that you run a node, and when. That gain was not measured. Off,
  // since it needs Tor, sends 12 GB a day through it (docs/operators/tor.md), and adds half a Tor round trip
  // to a payment. Turn it on if your uptime could give you away. journal/real-tor.md
  std::optional<Tcp::endpoint> proxy;
  // Own payments leave only through Tor. In tor.toml, spies named 0.2 to 1.1% of such senders, and 41 to 48%
  // of the others. Off, since it needs Tor, adds one and a half Tor round trips, and refuses wallets while
  // Tor is down. Turn it on if somebody is after you in particular. journal/send-proxy.md,
  // journal/real-tor.md
  std::optional<Tcp::endpoint> send_proxy;
  // Keeps known spies from every link. That gain was not measured. Off, since only the operator knows whose
  // list to trust, and a false one could leave only spies. Give one that you trust.
  // journal/operating-a-fleet.md
  std::filesystem::path ban_list;
  BannedRanges banned;  // what that file has, once `with_ban_list` has read it
  std::size_t outbound = 8;
  std::size_t max_inbound = 120;
  std::optional<std::size_t> signature_threads;  // if not given, it follows from the cores
  LogOptions log;
  Settings settings;
  NodeProgram::OptionValues chain_options;  // only until `NodeProgram::set_up` has had them

  bool discovers() const { return connect.empty(); }
  // Those that discovery can reach. The others are onion addresses, for the send proxy alone.
  std::vector<Address> dialled_seeds() const;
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
// The two halves of that. Only the second calls `NodeProgram::set_up`.
tl::expected<NodeConfig, std::string> read_config(const NodeProgram& program,
                                                  const std::optional<std::filesystem::path>& file,
                                                  const NodeFlags& flags, SettingsMaker protocol);
tl::expected<NodeConfig, std::string> with_chain(const NodeProgram& program, NodeConfig config);
tl::expected<NodeConfig, std::string> with_ban_list(NodeConfig config);
// What is allowed, but is unlikely to be what the operator wants of a send proxy.
std::vector<std::string> send_proxy_warnings(const NodeConfig& config);

}  // namespace larkspur
