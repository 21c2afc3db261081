// One simulated machine: the shell around a relay, as `larkspur node` is on a real one.
//
// This class is the machine's event loop. It gives each packet and chore to the part that deals with it, and
// lets faults kill, freeze and restart the process. No part calls back into it.
#pragma once

#include "lab/sim/host/adversary_hooks.hpp"
#include "lab/sim/host/charging_chain.hpp"
#include "lab/sim/host/host_links.hpp"
#include "lab/sim/host/self_audit.hpp"
#include "lab/sim/host/sim_ledger.hpp"
#include "lab/sim/host/sim_maker.hpp"
#include "lab/sim/host/sim_shop.hpp"
#include "lab/sim/host/sim_tor.hpp"
#include "lab/sim/host/sim_wallet.hpp"

namespace larkspur::lab {

class Host {
 public:
  Host(Stage& stage, HostIndex index, Duration start);

  void will_submit(TxIndex submission);

  // A host's turn in a window: `use`, each of its packets in order, and then `run_until` the window's end.
  void use(Mailbag& mailbag) { line_.use(mailbag); }
  void arrive(Packet&& packet);
  void run_until(Duration end);
  // When it next has something to do of its own accord.
  Duration next_due() const { return std::min(next_due_, line_.kernel_due()); }
  // Whether its pool has grown since the last call.
  bool poll_delivered() { return std::exchange(delivered_, false); }

  // Three steps towards having the cache hold what a turn needs. Each reads what the one before fetched.
  void prefetch_shell() const;
  void prefetch_relay() const;
  void prefetch_for(const Packet& packet);

  std::uint64_t steps() const { return steps_; }
  const SimPool& pool() const { return pool_; }
  const WireWitness::Testimony& testimony() const { return testimony_; }
  // The outbound peers that it has discovered.
  std::vector<NodeIndex> outbound() const;
  // Nothing unless it discovers, and would answer a stranger now.
  const SimDiscovery* answering() const {
    return state_ == NodeState::kRunning ? process_.discovery() : nullptr;
  }
  const std::vector<OutboundLink>& outbound_history(bool quiet) const {
    return links_.outbound_history(quiet);
  }
  const Settlements::Hearings& heard() const { return ledger_.heard(); }
  SimMaker* maker() { return maker_.get(); }
  SimShop* shop() { return shop_.get(); }
  // Testifies against itself for each open entry that a block which it has taken has settled.
  void audit_pool();
  LineTraffic& traffic() { return line_.traffic(); }

 private:
  // The frame that the processor has in hand.
  struct Reading {
    Duration from;
    Journey::Passage so_far;
  };

  void step(Duration at);
  // A packet that has come down the line, or through TCP.
  void deliver(Packet&& packet);
  void run(const Chore& chore);
  void read(Packet&& packet);
  void take_visit(const Packet& packet);
  void take_guest(const Packet& packet);
  OwnSide own_side();
  void submit(TxIndex submission);
  void await_block();
  void take_block();
  Journey::Passage passage(const Reading& reading) const;
  void note_deliveries(NodeIndex from, const std::optional<Reading>& reading = std::nullopt);
  // Polls the process for output after any input, and works out when it is next due.
  void poll_process();
  void perform(const Action& action);

  void apply_faults(std::optional<std::uint32_t> begun);
  void strike(FaultKind kind);
  void resume();
  void start_process();
  void stop_process(bool silently);

  Stage& stage_;
  HostIndex index_;
  NodeState state_ = NodeState::kDown;
  bool delivered_ = false;
  bool has_wallet_work_ = false;
  HostClock clock_;
  Duration next_due_;
  Duration endpoint_due_ = kForever;
  Duration turn_ends_at_ = Duration::min();
  Duration resumed_at_ = Duration::min();
  std::uint64_t steps_ = 0;
  HostProcess process_;
  Chores chores_;
  std::unique_ptr<SimShop> shop_;
  std::unique_ptr<SimMaker> maker_;
  std::unique_ptr<SimTor> tor_;  // if it has a send proxy
  SimPool pool_;
  Line line_;
  ChargingChain chain_{stage_.catalogue, clock_, line_};
  HostLinks links_{stage_, index_, clock_, chores_, line_, process_};

  // Few turns need the rest.
  std::vector<Packet> while_paused_;
  std::vector<Chore> chores_while_paused_;
  const NodePlan& plan_;
  bool powered_ = true;             // a machine without power sends no resets
  Duration stopped_at_ = kForever;  // by a kill or a pause; a process that is not running syncs nothing
  RouteMemory routes_;
  std::optional<SimDiscovery::Saved> saved_book_;
  WireWitness::Testimony testimony_;
  SimLedger ledger_{stage_, index_, clock_};
  SimWallet wallet_{stage_, clock_, chores_, pool_, ledger_.age()};
  SelfAudit audit_{stage_, index_, clock_, testimony_};
  AdversaryHooks hooks_{stage_, index_, clock_, line_};
};

}  // namespace larkspur::lab
