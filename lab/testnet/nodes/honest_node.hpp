// An honest node of a testnet: the real `larkspur node`, in a process and a data folder of its own.
//
// It keeps the links, the wallet and the pool reader told of where the node listens, which changes at each
// start because the kernel picks the ports. So any number of testnets can share a machine.
#pragma once

#include "lab/testnet/clients/pool_reader.hpp"
#include "lab/testnet/clients/wallets.hpp"
#include "lab/testnet/links/link_emulator.hpp"
#include "lab/testnet/machine/child_process.hpp"
#include "lab/testnet/nodes/member.hpp"

namespace larkspur::lab {

class HonestNode final : public Member {
 public:
  struct Site {
    const Plan& plan;
    std::filesystem::path programs;  // holds `larkspur` and the shim
    std::filesystem::path folder;    // for every node's data and log
    LinkEmulator& links;
    Wallets& wallets;
    bool has_disks = false;  // from an earlier lab
  };

  HonestNode(const Site& site, NodeIndex node, PoolReader& reader);

  void run() override;
  void pause() override;
  void kill(FaultKind kind) override;
  bool poll_up() override;

  NodeIndex index() const { return node_; }
  PoolReader& reader() const { return reader_; }
  std::uint16_t api_port() const { return api_port_; }
  const std::filesystem::path& folder() const { return data_; }
  double private_mib() const;
  // Times over all its lives, and the most memory that any call has found it using.
  ChildProcess::Usage measure();
  // Ends the run, with the end of this node's log.
  [[noreturn]] void fail(const std::string& what) const;

 private:
  ChildProcess::Command command() const;
  void prepare_disk();
  void announce();

  const Site& site_;
  NodeIndex node_;
  PoolReader& reader_;
  std::filesystem::path data_;
  bool may_lose_power_;

  std::optional<ChildProcess> process_;
  NodeState state_ = NodeState::kDown;
  Clock::time_point running_since_;
  std::uint16_t api_port_ = 0;  // 0 until it serves
  bool disk_is_blank_ = true, disk_lost_power_ = false, was_killed_ = false;
  ChildProcess::Usage earlier_;  // the times of earlier lives, and the most memory so far
};

// Beside a static node, into which nothing can be preloaded: `larkspur-baseline` with the shim linked in.
inline constexpr const char* kShimmedNode = "larkspur-shimmed";
inline constexpr const char* kShim = "liblarkspur-shim.so";

// The released node if it accepts the scenario's [protocol] keys, and otherwise one that runs the baselines.
std::filesystem::path node_program(const Plan& plan, const std::filesystem::path& programs);

// Writes the configuration file that all of a site's nodes read.
void write_node_configuration(const HonestNode::Site& site);

}  // namespace larkspur::lab
