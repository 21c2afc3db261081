// An adversary of a testnet: a peer of lab/adversary on a thread of the lab, with real encrypted links.
//
// To the nodes it is a peer like any other. Faults reach it too: a pause stops its thread, and a kill closes
// its sockets. Its disk loses nothing in a power loss, since no promise rests on it.
#pragma once

#include "lab/adversary/hostile_peer.hpp"
#include "lab/adversary/spy_ring.hpp"
#include "lab/adversary/wire_witness.hpp"
#include "lab/blocks/block_history.hpp"
#include "lab/testnet/clients/sent_transactions.hpp"
#include "lab/testnet/clients/spam_stock.hpp"
#include "lab/testnet/links/link_emulator.hpp"
#include "lab/testnet/machine/stopwatch.hpp"
#include "lab/testnet/nodes/member.hpp"
#include "link/peer_links.hpp"

namespace larkspur::lab {

class HostileNode final : public Member {
 public:
  // Is given each message that a spy hears, on that spy's thread.
  using OnOverheard = std::function<void(Duration at, NodeIndex spy, NodeIndex from, const wire::Message&)>;

  // What the adversaries share. Pause them all before destroying any.
  struct Gang {
    const Plan& plan;
    const Stopwatch& stopwatch;
    const SentTransactions& sent;
    LinkEmulator& links;
    OnOverheard on_overheard;
    SpyRing spies{plan, sent};
    std::vector<HostileNode*> members;
    SpamStock spam{plan};
  };

  HostileNode(Gang& gang, NodeIndex node, std::filesystem::path folder);
  ~HostileNode() override;

  void run() override;
  void pause() override;
  void kill(FaultKind kind) override;
  bool poll_up() override { return running_; }

  // From any thread, in order of height. No fault keeps a block from an adversary for longer than it is
  // stopped.
  void hear(const MadeBlock& block);

  NodeIndex index() const { return node_; }
  // Read it only while it is paused or down.
  const WireWitness::Testimony& testimony() const { return testimony_; }
  // The outbound peers that it has discovered. Safe from any thread.
  std::vector<NodeIndex> outbound() const;

 private:
  struct Life;
  void start_life();
  void start_censor();
  std::unique_ptr<Endpoint> make_adversary();
  Endpoint& discover(LinkOptions& options);
  Hooks hooks();
  // From any thread: shows this as fluff to `victim`, if there is a link to it.
  void echo(NodeIndex victim, const RawTx& raw);

  Gang& gang_;
  NodeIndex node_;
  std::filesystem::path folder_;
  WireWitness::Testimony testimony_;
  mutable std::mutex outbound_mutex_;
  std::vector<NodeIndex> outbound_;
  BlockHistory blocks_;
  LedgerView ledger_{blocks_};
  asio::io_context loop_{1};
  std::unique_ptr<Life> life_;  // none while it is down
  std::atomic<bool> running_ = false;
  std::jthread thread_;
};

}  // namespace larkspur::lab
