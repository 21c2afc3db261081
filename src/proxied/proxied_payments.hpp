// The own payments of a node that has a send proxy, from the wallet's submission until they come back.
//
// It is a pure state machine that stands beside the relay, and takes over the relay's dealings with wallets.
// It can only read the relay and the pool. So the relay first hears of such a payment when a peer brings it,
// and nothing on the direct links can depend on whose it is.
//
// A payment is acknowledged once the outbox has synced it. It then goes by each of its key's routes
// (key_routes.hpp) to a recipient, which starts its fluff. It is *back* when the pool has it. That is enough,
// since the pool is durable and spreads whatever it holds. It is never fluffed here, and has no other way
// out.
//
// Spies would like to keep it from some nodes for a while, and see whether it is sent again. So what is sent
// within the promised 10 s depends on a return at most once for each key: if one of its first eight payments
// is not back after 4 s, the key is widened. That has nine outcomes, however many payments follow. After
// those 10 s, a payment is sent again every 20 s until it is back or has expired.
//
// While the proxy is down (proxy_health.hpp), new payments are refused, and the others wait. When it is back,
// their keys are widened at once, since noticing that has used up their patience.
//
// After any input the shell drains `poll_action` and `poll_visit`, and sets a timer to `deadline`.
#pragma once

#include "larkspur/relay.hpp"
#include "peers/banned_ranges.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

class ProxiedPayments {
 public:
  struct Options {
    std::size_t seeds = 0;  // how many the shell has: its seeds, or else the peers that it was told to dial
    bool local_addresses = false;  // it believes loopback and private addresses, as a test network needs
    std::size_t most_visits = ProxyVisit::kMostOpen;  // at once; fewer if the shell is short of sockets
  };
  // What the disk held at start-up. The relay must not be given this outbox.
  struct Saved {
    std::vector<Transaction> outbox;
    Bytes recipients;  // what `poll_save` last gave; empty or damaged bytes count as none
  };
  struct Status {
    bool proxy_down = false;     // new payments are refused
    std::size_t recipients = 0;  // the public nodes that it knows of
    std::size_t waiting = 0;     // acknowledged payments that have not come back
    std::uint64_t visits_answered = 0;
    std::uint64_t visits_failed = 0;
    std::uint64_t circuits = 0;  // the different `CircuitTag`s that it has used
  };

  // The references must outlive it. `seed` must be secret and fresh at each start.
  ProxiedPayments(Now now, Options options, const Relay& relay, const Pool& pool, const Chain& chain,
                  const RandomSeed& seed, const Saved& saved);
  ~ProxiedPayments();

  // These stand in for `Relay`'s calls of the same names. The relay still needs `pool_synced` too.
  tl::expected<Accepted, Refusal> submit(Now now, RawTx raw, Intent intent = Intent::kPay);
  const InFlight& in_flight(const Sender& sender) const;
  void outbox_synced(Now now, const TxId& id);
  void restore(Now now, const Transaction& payment);
  void pool_synced(Position end);
  void give_up(std::span<const TxId> ids);
  void disk_failed();
  std::optional<Action> poll_action();  // only `Save`, `Retire` and `Acknowledge`
  bool relaying(const TxId& id) const;
  bool witnessed(const TxId& id) const;  // only a peer can have brought it to the pool
  bool lapsed(const TxId& id) const;
  std::optional<OwnTrace> trace(const TxId& id) const;

  // Each visit must end in exactly one `visit_ended`.
  std::optional<ProxyVisit> poll_visit();
  void visit_ended(Now now, VisitId id, const VisitResult& result);
  // Whether the proxy answers a SOCKS5 greeting. The shell tests that every second or so, since an idle node
  // makes no visits. Nothing leaves the machine for it.
  void proxy_tested(Now now, bool answers);
  // Where this node listens, so that it does not pick itself as a recipient.
  void advertise(const NetAddress& address);
  // It picks none of these either. The shell must fail any visit that still goes to one.
  void ban(const BannedRanges& ranges);
  // The recipients, if they have changed since the last call. They are secret. No sync is needed.
  std::optional<Bytes> poll_save();

  // Call at `deadline`; earlier is harmless.
  void tick(Now now);
  Time deadline() const;
  Status status() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace larkspur
