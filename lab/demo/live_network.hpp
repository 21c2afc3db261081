// A local network with no script: a user makes the payments and the faults, and the judge looks on. The page
// and the terminal are two views of it.
//
// Like the `LocalNetwork` inside, it belongs to the main thread, and throws when a node or the lab fails.
#pragma once

#include "lab/demo/payers.hpp"
#include "lab/demo/scorekeeper.hpp"
#include "lab/testnet/machine/conditions.hpp"

namespace larkspur::lab {

class LiveNetwork {
 public:
  // The plan has only honest nodes, and no submissions or faults. The loop must be run between steps.
  LiveNetwork(const Plan& plan, LocalNetwork::Options options, asio::io_context& loop);

  // Time 0 is when it returns. False if `give_up` was set.
  bool start(const std::atomic<bool>& give_up);
  // Call it every few milliseconds.
  void step();
  // Whether every payment of the lab's has spread, or has had the time in which to.
  bool at_rest() const { return oldest_on_its_way() == kForever; }
  // Ends the watch, and judges all that was sent.
  Result conclude();

  const Plan& plan() const { return plan_; }
  Duration now() const { return stopwatch_.now(); }
  Duration unix_time_at_start() const { return stopwatch_.unix_time_at_start(); }
  const Logbook& logbook() const { return logbook_; }
  Switchboard& switchboard() { return switchboard_; }
  const Switchboard& switchboard() const { return switchboard_; }
  Payers& payers() { return payers_; }
  const Payers& payers() const { return payers_; }
  const Standing& standing() const { return scorekeeper_.standing(); }
  // The share of all the machine's cores that was in use over the last few seconds.
  double machine_busy() const { return machine_busy_; }

  // The node for outside wallets: the last that is running, which is a home node if any is.
  std::optional<NodeIndex> wallet_node() const;
  // A shell command that pays through it, from a wallet made for the purpose. Empty if there is no such node.
  std::string pay_command() const;

 private:
  LocalNetwork::Options watching_every_pool(LocalNetwork::Options options);
  void mark(Duration at);
  Duration oldest_on_its_way() const;
  void judge(Duration watched_until, Duration settled_until);

  const Plan& plan_;
  asio::io_context& loop_;
  std::filesystem::path programs_;
  Stopwatch stopwatch_;
  Logbook logbook_;
  LocalNetwork network_;
  Switchboard switchboard_;
  Payers payers_;
  Scorekeeper scorekeeper_;
  std::string payee_;
  CpuGauge cpu_;
  double machine_busy_ = 0;
  Duration next_mark_{};
};

}  // namespace larkspur::lab
