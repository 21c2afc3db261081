// The chain's software beside one node. It sends each block once the timetable has it due, dropped ones too,
// and each in a step of its own. Only busy blocks share one, as with the clients' feeders. After a restart it
// sends again those that got no answer, and after a wipe all. A step is not the `newest` while more are due.
//
// Whenever the node is up to date, it also looks for what should not be: a settled transaction among the
// oldest in the pool, a peer dropped for misbehaviour when all are honest, and under spam with no faults, any
// link between honest nodes that has not lasted.
#pragma once

#include "lab/blocks/stand_in_chain.hpp"
#include "lab/testnet/chain/chain_feeder.hpp"
#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

// For its loop's thread only.
class BlockFeed {
 public:
  struct Shared {
    const Plan& plan;
    const Stopwatch& stopwatch;
    LocalNetwork& network;
    const StandInChain& chain;
    std::function<void(std::string)> fail;  // a node has broken the API's format
    Timetable timetable{plan};
    BlockHistory blocks{};
    std::vector<Witnessed> witnessed{};
  };

  BlockFeed(Shared& shared, const HonestNode& node, asio::io_context& loop);

  // Call it every few milliseconds.
  void step();
  NodeIndex node() const { return node_.index(); }
  NodeDoor door() const { return {shared_.network.wallets().port(node()), node_.folder()}; }
  BlockNumber taken() const { return taken_; }
  const Settlements::Hearings& heard() const { return heard_; }

 private:
  BlockNumber blocks_due() const;
  // Runs `take` unless the disk has been wiped since, and then goes on to the next thing.
  ApiClient::Handler awaiting(std::function<void(const ApiClient::Reply&)> take);
  void check_height(std::uint64_t height);
  BlockNumber end_of_step(BlockNumber after) const;
  void post_blocks();
  void tell_hearing(BlockNumber block) const;
  void audit_pool();
  void audit_drops();
  void audit_links();
  void witness(Witnessed::What what, TxIndex tx, std::string detail);

  Shared& shared_;
  const HonestNode& node_;
  ApiClient client_;
  ChainFeeder feeder_{client_};
  LedgerView view_{shared_.blocks, shared_.plan.scenario.chain.idle_accounts};
  std::uint16_t port_ = 0;
  bool is_checked_ = false;  // this life of the node has taken a step
  BlockNumber taken_ = 0;
  BlockNumber pool_audited_ = 0, drops_audited_ = 0;
  std::map<NodeIndex, Duration> linked_;  // honest peers, and when each was last seen
  bool busy_ = false;
  Settlements::Hearings heard_{1};
};

}  // namespace larkspur::lab
