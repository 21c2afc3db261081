// A wallet beside a simulated node, and the outbox on the node's disk that keeps its payments. It submits the
// plan's payments, and records the answers. If its phase says so, it tries again each second after a 503
// or a crash. It does the same for the light wallets that use the node as their gateway, but they retry by
// themselves.
#pragma once

#include <map>
#include <set>

#include "lab/sim/host/chores.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "lab/sim/host/sim_pool.hpp"
#include "proxied/proxied_payments.hpp"
#include "relay/containers/fifo.hpp"
#include "watch/ledger_age.hpp"

namespace larkspur::lab {

// The part of a node that deals with its wallet.
using OwnSide = std::variant<Relay*, ProxiedPayments*>;

class SimWallet {
 public:
  SimWallet(Stage& stage, const HostClock& clock, Chores& chores, const SimPool& pool,
            const LedgerAge& ledger_age)
      : stage_(stage), clock_(clock), chores_(chores), pool_(pool), ledger_age_(ledger_age) {}

  // `process` tags the chores that say when something has reached the disk.
  void submit(TxIndex submission, OwnSide node, std::uint32_t process);
  void save(const action::Save& save, std::uint32_t process);
  void retire(const action::Retire& retire) {
    outbox_.erase({stage_.catalogue.find(retire.id), retire.for_guest});
  }
  void acknowledge(const TxId& id);
  void submit_for_guest(const RawTx& raw, Relay& relay, std::uint32_t process);
  // Submits what the relay no longer holds back.
  void look_at_held(bool of_guests, Relay& relay, std::uint32_t process);
  void guest_synced(TxIndex tx, Relay& relay);
  // Whether any payment is in the outbox or waits for an answer.
  bool busy() const {
    return !outbox_.empty() || !unanswered_.empty() || !held_[0].empty() || !held_[1].empty();
  }

  // What a process that starts finds in the outbox.
  void recover(Recovered& recovered) const;
  void process_stopped();
  void lose_unsynced(Duration at);
  void wipe() { outbox_.clear(); }

 private:
  struct Held {
    TxIndex submission;
    Time arrived;
  };

  void hold(TxIndex submission, bool of_guest, Relay& relay, std::uint32_t process);
  void judge(TxIndex submission, OwnSide node, std::uint32_t process);
  // Schedules all of a submission's retries at once, so that they go on if its node is down for some.
  void try_again(TxIndex submission);

  Stage& stage_;
  const HostClock& clock_;
  Chores& chores_;
  const SimPool& pool_;
  const LedgerAge& ledger_age_;
  // By payment, and whether it is a guest's: the time that it is synced by.
  std::map<std::pair<TxIndex, bool>, Duration> outbox_;
  Duration commit_starts_ = Duration::min();
  std::multimap<TxIndex, TxIndex> unanswered_;  // submissions, by transaction
  std::array<Fifo<Held>, 2> held_;              // by whether they are guests'
  std::set<TxIndex> to_retry_;                  // submissions whose last try got a 503, or was cut off
};

}  // namespace larkspur::lab
