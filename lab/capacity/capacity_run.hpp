// How many payments a second real nodes carry on one machine, with a chain, and with every answer checked.
#pragma once

#include "lab/capacity/absent_node.hpp"
#include "lab/capacity/question_load.hpp"
#include "lab/capacity/stand_in_peers.hpp"

namespace larkspur::lab {

struct CapacityOptions {
  enum class Shape : std::uint8_t {
    kNetwork,  // three public nodes and some home nodes, with wallets at each
    kRelay,    // a peer feeds a source, which feeds the public node under test; a home node and stand-ins
               // listen to that
    kWallets,  // one public node and its wallets; a home node listens
    kGateway,  // the same, but they are light wallets, at its public port
    kAlone,    // one public node, to which stand-ins push and listen. So only one ledger takes up the disk
  };

  Shape shape = Shape::kNetwork;
  Workload::Options load;
  std::filesystem::path program;
  std::vector<std::string> node_flags;
  std::size_t homes = 2;  // in `kNetwork`
  std::size_t peers = 8;  // of the node under test in `kRelay` and `kAlone`
  double questions = 0;   // a second, to the first node
  double block_seconds = 2;
  double confirm_after_seconds = 2;
  double drain_seconds = 30;
  // These measure a node on cores of its own, wallets that post one payment at a time, a restart, and a node
  // whose files the kernel has no memory for. They gain nothing but that figure, so they are off. Turn one on
  // for its row in journal/capacity-benchmark.md.
  std::size_t cores = 0;
  bool one_at_a_time = false;
  bool restart = false;
  bool cold = false;
  // One more home node is down for this long from the start. It takes memory for the blocks that it misses,
  // so it is off but for the figure in journal/falling-behind.md.
  double away_seconds = 0;
};

struct CapacityResult {
  struct Node {
    std::string role;
    PoolAudit::Verdict pool;
    // For each payment that was acknowledged.
    double main_thread_us = 0;
    double other_threads_us = 0;
    double written_bytes = 0;
    double most_private_mib = 0;
    double most_cached_mib = 0;  // of its files, in a cold run
    double disk_mib = 0;
  };

  std::size_t sent = 0;
  std::size_t acknowledged = 0;
  std::size_t in_time_everywhere = 0;
  std::size_t confirmed = 0;
  std::map<std::string, std::size_t> refused;
  std::set<std::uint32_t> refused_payers;     // if it is only the busiest, that has met its own cap
  std::optional<Percentiles> answer_seconds;  // from when a wallet's payment was due
  std::optional<Percentiles> from_first_try;  // from then until every node had it; infinite if one never did
  std::optional<Percentiles> block_seconds;   // from a block's making to a node's answer
  Unexcused unexcused;
  ByBlockOnly by_block_only;
  std::optional<Listened> stand_ins;
  std::optional<QuestionFigures> questions;
  double lab_cores = 0;                   // that this program kept busy during the load
  double snapshot_seconds = 0;            // until every node had all accounts
  std::optional<double> restart_seconds;  // of the first node, after a kill, until it answers
  std::optional<AbsentNode::Return> returned;
  std::vector<Node> nodes;

  // Refusals break none here, since the load may be meant to be too much.
  bool kept_promises() const;
};

// Throws if a node fails.
CapacityResult measure_capacity(const CapacityOptions& options);

}  // namespace larkspur::lab
