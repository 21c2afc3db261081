// One simulated machine: the shell around a relay, as `larkspur node` is on a real one. It has a line, a
// disk, one processor, a wallet, and a process that faults kill and freeze.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "lab/adversary/caller.hpp"
#include "lab/adversary/hostile_peer.hpp"
#include "lab/adversary/poisoner.hpp"
#include "lab/adversary/wire_witness.hpp"
#include "lab/sim/host/line.hpp"
#include "lab/sim/host/sim_shop.hpp"
#include "peers/dialer.hpp"
#include "peers/discovery.hpp"
#include "relay/containers/timers.hpp"
#include "relay/relay.hpp"

namespace larkspur::lab {

class Host final {
 public:
  Host(Stage& stage, HostIndex index, Duration start);

  void will_submit(TxIndex submission);

  // A host's turn in a window: `use`, each of its packets in order, and then `run_until` the window's end.
  void use(Mailbag& mailbag) { line_.use(mailbag); }
  void arrive(Packet&& packet);
  void run_until(Duration end);
  // When it next has something to do of its own accord.
  Duration next_due() const { return next_due_; }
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
  const Settlements::Hearings& heard() const { return heard_; }
  SimShop* shop() { return shop_.get(); }
  // Testifies against itself for each open entry that a block which it has taken has settled.
  void audit_pool();
  LineTraffic& traffic() { return line_.traffic(); }

 private:
  struct Chore {
    enum class Kind : std::uint8_t {
      kFault,
      kSubmit,
      kOutboxSynced,
      kPoolSynced,
      kDialTimeout,
      kWritable,
      kBlock
    };
    Kind kind;
    std::uint32_t subject = 0;  // a fault, a submission or a socket
    std::uint32_t tag = 0;      // the process or the connection that it is meant for
  };

  // host.cpp: links, and the loop
  Now now() const;
  void schedule(Duration at, Chore chore) { chores_.set(Time(at), chore); }
  void step(Duration at);
  void run(const Chore& chore);
  void await_dial(PeerId socket, std::size_t candidate);
  bool has_slot_for(HostIndex dialler);
  void answer_dial(const Packet& dial);
  void dial_accepted(const Packet& accept);
  void connected(PeerId socket, LinkInfo link);
  void read(Packet&& packet);
  void echo(const Packet& packet);
  void hang_up(PeerId socket, bool misbehaved);
  void write(PeerId socket);
  void wake(PeerId socket, Socket::Awaits what);
  void write_ready();
  void note_deliveries(NodeIndex from);
  // Polls the endpoint and the dialer after any input.
  void settle();
  // Charges the time of a signature check, and looks its result up.
  struct ChargingChain final : LarkspurChain {
    explicit ChargingChain(Host& owner) : LarkspurChain(Network::kTest), host(owner) {}
    bool verify(const RawTx& raw) const override { return host.verify(raw); }
    Host& host;
  };
  bool verify(const RawTx& raw);

  // host_process.cpp: faults, the wallet and the disk
  void apply_faults(std::optional<std::uint32_t> begun);
  void strike(FaultKind kind);
  void resume();
  void start_process();
  void stop_process(bool silently);
  Hooks hooks();
  void submit(TxIndex submission);
  void perform(const Action& action);

  // host_chain.cpp
  void take_block();
  // What a real ledger would recover from its disk.
  std::vector<MissedPayment> missed_payments() const;
  void await_block();
  SpamPump::Supply spam_supply();
  void note_drop(const Drop& drop);

  // host_discovery.cpp
  void start_discovery(const RandomSeed& seed, const RandomSeed& poison_seed);
  void stop_discovery();
  void dial_discovered();
  void describe_for_discovery(PeerId socket, LinkInfo& link);

  Stage& stage_;
  Endpoint* endpoint_ = nullptr;  // none while it is down
  ChargingChain chain_{*this};
  Duration clock_;  // runs ahead of events while the processor is busy
  Duration next_due_;
  Duration endpoint_due_ = kForever;
  Duration dialer_due_ = kForever;
  Duration wall_offset_;
  std::uint64_t steps_ = 0;
  NodeState state_ = NodeState::kDown;
  bool dialer_stale_ = false;
  bool delivered_ = false;
  bool has_wallet_work_ = false;
  std::optional<Relay> relay_;
  Timers<Chore> chores_;
  HostIndex index_;
  std::unique_ptr<Endpoint> adversary_;
  Caller* caller_ = nullptr;              // if `adversary_` is one, it has no dialer
  std::unique_ptr<Discovery> discovery_;  // if there is one, the dialer is idle
  std::unique_ptr<SimShop> shop_;
  Duration resumed_at_ = Duration::min();
  SimPool pool_;
  Line line_;

  // Few turns need the rest.
  std::vector<Packet> while_paused_;
  const NodePlan& plan_;
  std::optional<WireWitness> witness_;
  WireWitness::Testimony testimony_;
  std::vector<NodeIndex> candidates_;
  std::optional<Dialer> dialer_;
  std::unique_ptr<Poisoner> poisoner_;
  std::size_t max_inbound_ = stage_.plan.scenario.network.max_inbound;
  std::uint32_t inbound_ = 0;
  std::uint32_t process_ = 0;       // counts starts
  bool powered_ = true;             // a machine without power sends no resets
  Duration stopped_at_ = kForever;  // by a kill or a pause; a process that is not running syncs nothing
  std::vector<Chore> chores_while_paused_;

  std::map<TxIndex, Duration> outbox_;  // with the time that each is synced by
  Duration commit_starts_ = Duration::min();
  std::vector<AddressKey> first_hops_;
  std::optional<SavedBook> saved_book_;
  std::multimap<TxIndex, TxIndex> unanswered_;  // submissions, by transaction

  LedgerView ledger_{stage_.blocks};
  Settlements::Hearings heard_{1};
  Duration block_awaited_at_ = kForever;
  std::vector<TxIndex> spam_;  // a spammer's
  std::size_t spam_made_ = 0;
};

}  // namespace larkspur::lab
