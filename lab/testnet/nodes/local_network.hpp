// This machine's share of a plan's network: its nodes, the links between them, and the wallets and readers
// around them.
//
// It must be made, used and destroyed on the main thread, since the nodes die with the thread that started
// them. Whatever goes wrong with the lab or a node's process is thrown, as a sentence for the user.
#pragma once

#include <future>

#include "lab/judge/record/graph.hpp"
#include "lab/testnet/nodes/honest_node.hpp"
#include "lab/testnet/nodes/hostile_node.hpp"

namespace larkspur::lab {

class LocalNetwork {
 public:
  struct Options {
    std::filesystem::path programs;             // holds `larkspur` and the shim
    std::optional<std::filesystem::path> keep;  // for data and logs, in place of a folder that is removed
    std::size_t watched_live = 8;               // pools, spread over the honest nodes
    PoolReader::OnDelivery on_delivery;
    Share share;
    HostileNode::OnOverheard on_overheard;
  };

  LocalNetwork(const Plan& plan, const Options& options, const Stopwatch& stopwatch);
  ~LocalNetwork();

  // Starts every node, and waits until each has its links and has caught up. False if `give_up` was set.
  bool settle(const std::atomic<bool>& give_up);
  // For one machine of several: starts its nodes by the timetable, or at once if that is past, and returns
  // when they serve.
  bool start_on_time(const std::atomic<bool>& give_up);
  // Waits until about a second before time 0, and tells how many nodes had not settled by then.
  std::size_t count_unsettled(const std::atomic<bool>& give_up);
  // With discovery: each node's outbound peers, or its hops, as it tells them now; and how long the peers
  // took.
  Graph graph(bool quiet = false);
  Duration formed_after() const { return formed_after_; }
  // Throws if a node has died or has broken the API's format, or the emulator has failed.
  void check_health();
  // Waits until every running node's pool has been read as it is now, and then stops wallets, readers and
  // adversaries.
  void stop_observing();

  const std::filesystem::path& folder() const { return site_.folder; }
  const Placement& placement() const { return share_.placement; }
  const Share& share() const { return share_; }
  LinkEmulator& links() { return links_; }
  SentTransactions& sent() { return sent_; }
  Wallets& wallets() { return wallets_; }
  const std::vector<std::unique_ptr<Member>>& members() const { return members_; }
  const std::vector<HonestNode*>& honest() const { return honest_; }
  HostileNode::Gang& gang() { return gang_; }
  const Lateness& live_lag() const { return live_lag_; }
  std::size_t watched_live() const { return watched_live_; }

 private:
  void start_public_nodes();
  void start(NodeKind kind);
  void add_members(std::size_t watched_live);
  bool form(const std::atomic<bool>& give_up, Clock::time_point started);
  std::future<std::string> ask(const HonestNode& node, const char* target);
  void stop_threads();
  std::optional<std::string> why_unsettled(const HonestNode& node);

  const Plan& plan_;
  const Stopwatch& stopwatch_;
  const Share share_;
  std::optional<ScratchFolder> scratch_;
  LinkEmulator links_;
  SentTransactions sent_;
  Lateness live_lag_;
  Workers workers_;
  Workers reading_workers_;  // so that a queue of wallets does not make a node's pool seem late
  Wallets wallets_;
  ApiClient status_client_;
  PoolReader::Shared reading_;
  HonestNode::Site site_;
  HostileNode::Gang gang_;
  std::deque<PoolReader> readers_;
  std::vector<std::unique_ptr<Member>> members_;  // by NodeIndex
  std::vector<HonestNode*> honest_;
  std::size_t watched_live_ = 0;
  Duration formed_after_ = kForever;
};

}  // namespace larkspur::lab
