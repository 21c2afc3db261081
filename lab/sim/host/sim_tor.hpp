// A simulated node's send proxy: the shell around its `ProxiedPayments`, and a model of Tor.
//
// docs/scenario-format.md states the model and its sources. The whole course of a visit is worked out here as
// it begins, from the plan. Only the payments travel, as one packet to the recipient.
#pragma once

#include <set>

#include "lab/scenario/plan/dice.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "lab/sim/host/line.hpp"
#include "proxied/proxied_payments.hpp"
#include "relay/containers/timers.hpp"

namespace larkspur::lab {

// How long this scenario's senders wait before they send a payment again.
Duration proxy_patience(const Scenario& scenario);

class SimTor {
 public:
  SimTor(Stage& stage, NodeIndex node, const HostClock& clock, Line& line);

  // The references must last until `stop`.
  void start(const Relay& relay, const Pool& pool, const Chain& chain, std::vector<Transaction> outbox);
  void stop();
  void wipe() { recipients_.clear(); }
  ProxiedPayments& payments() { return *payments_; }

  // Does whatever is due. Call it after any input too.
  void run();
  Duration next_due() const;

 private:
  struct Circuit {
    Duration built_at{};
    Duration round_trip{};
    bool spy_exit = false;
    bool stalls = false;
  };

  bool is_down(Duration at) const { return down_.contains(at); }
  const Circuit& circuit_for(const CircuitTag& tag);
  void begin(const ProxyVisit& visit);
  // These two take the moment at which the payments leave Tor.
  void deliver(const ProxyVisit& visit, const TorAddress& to, bool spy_exit, Duration at);
  void release_at_the_deadline(const wire::Stem& stem, Duration at);
  void retry_eagerly(const RawTx& raw);

  Stage& stage_;
  NodeIndex node_;
  const HostClock& clock_;
  Line& line_;
  Dice dice_;
  Span down_;
  bool spy_guard_;
  Bytes recipients_;
  std::unique_ptr<ProxiedPayments> payments_;
  std::map<CircuitTag, Circuit> circuits_;
  Timers<std::pair<VisitId, VisitResult>> endings_;
  Duration test_at_ = kForever;
  // Only without `Protection::kPatience`.
  Timers<RawTx> eager_retries_;
  std::set<TxId> sent_;
};

}  // namespace larkspur::lab
