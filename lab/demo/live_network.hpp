// A local network with no script: a user makes the payments and the faults, a chain confirms the payments,
// and the judge looks on. The page and the terminal are two views of it.
//
// A running node can't turn its stem off. So a copy of the network runs beside it without one, and gets the
// same payments and faults. The copy is there only for its spies' guesses. It has no chain, and is not
// judged.
//
// Like the `LocalNetwork`s inside, it belongs to the main thread, and throws when a node or the lab fails.
#pragma once

#include "lab/demo/payers.hpp"
#include "lab/demo/scorekeeper.hpp"
#include "lab/demo/till.hpp"
#include "lab/dev/live_chain.hpp"
#include "lab/testnet/machine/conditions.hpp"

namespace larkspur::lab {

class LiveNetwork {
 public:
  // The scenario has no load or faults, and no adversaries but spies. The loop must be run between steps.
  LiveNetwork(const Scenario& scenario, const LocalNetwork::Options& options, asio::io_context& loop);

  // Time 0 is when it returns. False if `give_up` was set.
  bool start(const std::atomic<bool>& give_up);
  // Call it every few milliseconds.
  void step();
  // Whether every payment of the lab's has spread, or has had the time in which to.
  bool at_rest() const { return oldest_on_its_way() == kForever; }
  // Ends the watch, and judges all that was sent.
  Result conclude();

  const WatchedNetwork& with_stem() const { return with_stem_; }
  const WatchedNetwork& without_stem() const { return without_stem_; }
  const Plan& plan() const { return with_stem_.plan; }
  Duration now() const { return stopwatch_.now(); }
  Duration unix_time_at_start() const { return stopwatch_.unix_time_at_start(); }
  const Logbook& logbook() const { return with_stem_.logbook; }
  FaultPanel& fault_panel() { return with_stem_.fault_panel; }
  const FaultPanel& fault_panel() const { return with_stem_.fault_panel; }
  Payers& payers() { return payers_; }
  const Payers& payers() const { return payers_; }
  const Till& till() const { return till_; }
  tl::expected<TxId, std::string> buy(Till::Trick trick) { return till_.buy(trick, chain_.ledger()); }
  // The node of each key on the roster.
  std::map<MakerKey, NodeIndex> listed_makers() const;
  std::uint64_t height() const { return chain_.height(); }
  const Standing& standing() const { return scorekeeper_.standing(); }
  // The share of all the machine's cores that was in use over the last few seconds.
  double machine_busy() const { return machine_busy_; }

  // The node for outside wallets: the last honest one that is running, which is a home node if any is.
  std::optional<NodeIndex> wallet_node() const;
  // A shell command that pays through it, from a wallet made for the purpose. Empty if there is no such node.
  std::string pay_command() const;

 private:
  Balances first_balances() const;
  void step_chain();
  void mark(Duration at);
  Duration oldest_on_its_way() const;
  void judge(Duration watched_until, Duration settled_until);

  asio::io_context& loop_;
  std::filesystem::path programs_;
  Stopwatch stopwatch_;
  WatchedNetwork with_stem_, without_stem_;
  Payers payers_;
  Till till_;
  Scorekeeper scorekeeper_;
  PublicKey wallet_key_;
  LiveChain chain_;
  CpuGauge cpu_;
  double machine_busy_ = 0;
  Duration next_mark_{};
};

}  // namespace larkspur::lab
