// A chain to develop against: three gateways that make the blocks, a home node that serves the developer,
// funded accounts, and blocks. The nodes are the real program, on loopback, in a folder that goes when the
// lab does.
//
// It belongs to the main thread, and throws when a node fails.
#pragma once

#include "chain/signing_key.hpp"
#include "lab/dev/live_chain.hpp"
#include "lab/testnet/machine/child_process.hpp"

namespace larkspur::lab {

class DevNetwork {
 public:
  static constexpr std::uint64_t kBalance = 1'000'000'000;
  static constexpr std::size_t kPublicNodes = 3;

  struct Options {
    std::filesystem::path node_program;
    std::string api = "127.0.0.1:7401";  // of the home node
    std::vector<std::string> gateways;   // of the first public nodes. The others take free ports
    // The node's own switch, which node/service/config.hpp explains.
    std::vector<std::string> allowed_origins;
    Duration confirm_after{};
    BlockPace blocks{.makers = kPublicNodes};
  };
  // The same in every run, so that a tutorial or a test can name them.
  struct FundedAccount {
    SigningKey::Seed seed{};
    PublicKey key{};
    std::filesystem::path wallet;  // for `larkspur wallet`
  };

  // Starts the nodes.
  explicit DevNetwork(const Options& options);

  // Runs the chain for a few milliseconds.
  void step();
  // Whether every node keeps up with its peers, and has the newest block.
  bool watching() const;

  const std::vector<FundedAccount>& accounts() const { return accounts_; }
  const std::vector<std::string>& gateways() const { return gateways_; }
  // The home node comes last.
  const std::vector<LiveChain::Node>& nodes() const { return nodes_; }

 private:
  void start_node(const Options& options, std::vector<std::string> flags);
  void check_health();
  bool all_say(std::string_view status_field) const;

  ScratchFolder folder_;
  std::vector<FundedAccount> accounts_;
  std::deque<ChildProcess> processes_;
  std::vector<LiveChain::Node> nodes_;
  std::vector<std::string> gateways_;
  asio::io_context loop_{1};
  LiveChain chain_;
};

}  // namespace larkspur::lab
