// The ways by which each key's payments go through the proxy, and what waits to go by each.
//
// A *route* is a recipient and a circuit. It serves one key only, so no circuit carries two keys. Each route
// has a circuit of its own, so one bad exit spoils one route. A busy key keeps its circuits, and its payments
// share visits.
//
// A key has four routes, and every payment goes by all of them. If that is not enough, the key is *widened*:
// it gains eight more routes, and routes to the seeds in case a liar has filled the list with spies. It then
// stays wide. A recipient that fails to answer is replaced by the next in the key's order. A route keeps
// trying until one answers, since nodes that are away may return at any moment.
//
// A key is *stranded* while none of its routes gets an answer. Most nodes may then be away. So it turns first
// to the recipients that have answered any visit of this node in the last few seconds. Those may see that two
// keys share a node, so older answers don't count. A key is also widened if most of its routes hang while
// another is answered, since that one may lead to a spy.
//
// Spies can see which payment widened a key, and which nodes lacked that one. The more payments could have
// done so, the fewer nodes fit. So only a key's first eight may. After those it gains the routes to the
// seeds, and sends every payment twice, needed or not. So does a wide key, and one with fewer than twelve
// recipients takes a second route to each. A recipient drops a payment if it has yet to hear of the block
// that funds it. So the second time is when it must have heard, and widening does not stand in for that.
//
// A payment's *first tries* are those by its key's first four routes, as it is sent and after each failure.
// A stranded key's visit has failed once it hangs while later ones are answered.
// All other visits are *spare*, and wait behind them. They can be held back, unless their circuit is there
// from an earlier payment. A stranded key's are the first to go again. What has waited until its time is up
// is dropped.
//
// This class is never told whether a payment has come back. What was queued is sent, however soon it does.
#pragma once

#include <map>
#include <set>

#include "proxied/recipients.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/timers.hpp"

namespace larkspur {

class KeyRoutes {
 public:
  static constexpr std::size_t kUsualRoutes = 4;
  static constexpr std::size_t kWideRoutes = 12;
  static constexpr std::size_t kMostSeedRoutes = 4;
  static constexpr std::size_t kPaymentsThatMayWiden = 8;
  // A payment that is not back after this long widens its key.
  static constexpr Duration kPatience = std::chrono::seconds(4);
  // The chain posts a block to every node within this time.
  static constexpr Duration kRepeatAfter = std::chrono::seconds(5);
  // Between the visits of one route.
  static constexpr Duration kPace = std::chrono::milliseconds(500);
  // A key that is idle for this long gives up its circuits.
  static constexpr Duration kIdleKept = std::chrono::minutes(2);

  struct Parcel {
    RawTx raw;
    Time until{};  // a route gives it up then
  };
  // What one visit carries.
  struct Delivery {
    Sender key{};
    std::size_t route = 0;
    Destination to;
    CircuitTag circuit{};
    bool new_circuit = false;
    bool spare = false;
    std::vector<Parcel> parcels;
  };

  // Both must outlive it.
  KeyRoutes(const Recipients& recipients, Random& random) : recipients_(recipients), random_(random) {}

  // Returns whether the payment may widen its key.
  bool send(Time now, const RawTx& raw);
  // All of the key's recent payments are sent again. Choosing among them would show which are back.
  void widen(Time now, const Sender& key);
  // For a key whose payments have waited for the proxy, and have no time left for patience.
  void hurry(Time now, const Sender& key);
  // Replaces a few of the key's routes, unless that has just been done. For when none of them has worked.
  void renew(Time now, const Sender& key);

  // The caller must report each one's end. If it falls behind, every key's first route goes before any
  // second.
  std::optional<Delivery> poll(Time now, bool spare_too);
  void delivered(Time now, const Delivery& delivery);
  void failed(Time now, const Delivery& delivery);
  // Queues its payments again, without waiting for the visit to fail.
  void stalled(Time now, Delivery& delivery);
  // It has stalled, and not in any queue of the proxy. For a stranded key that is as good as a failure.
  void hangs_alone(Time now, const Delivery& delivery);
  // How any visit went, with payments or without.
  void heard_from(Time now, const Destination& to, bool answered);
  // When to call `poll`, or since when it has had something.
  Time next_due(bool spare_too) const;
  // Drops whatever waits, and every circuit.
  void clear();
  CircuitTag new_circuit();
  std::uint64_t circuits() const { return circuits_; }

 private:
  // In the order in which they begin.
  enum class Turn : std::uint8_t { kFirstTry, kHasCircuit, kStranded, kLast };

  struct Route {
    Destination to;
    CircuitTag circuit{};
    bool keeps_recipient = false;
    bool used = false;               // its circuit
    bool reused = false;             // it was used before the key's latest payment
    std::map<TxId, Parcel> waiting;  // it is due or ready unless this is empty
    bool spare = true;               // none of those is a first try
    Time free_at = kLongAgo;
    Time ready_at = kLongAgo;
    Turn turn = Turn::kLast;  // while it is ready
    Time stuck_at = kNever;   // unless a visit is answered first
    unsigned failures = 0;    // in a row
  };
  struct Key {
    std::vector<Route> routes;
    std::uint64_t last_rank = 0;  // of the recipient that was chosen last
    Fifo<std::pair<Time, RawTx>> recent;
    Time used_at{};
    Time stranded_at = kNever;  // unless a visit is answered first
    Time renewed_at = kLongAgo;
    std::size_t renewed = 0;
  };

  // A route that has come due.
  struct Ready {
    Turn turn{};
    std::size_t route = 0;
    Time since{};
    Sender key{};
    bool may_be_held() const { return turn >= Turn::kStranded; }
    auto operator<=>(const Ready&) const = default;
  };

  // What outlasts a key's circuits.
  struct History {
    std::size_t sent = 0;
    bool wide = false;
    bool may_widen() const { return !wide && sent <= kPaymentsThatMayWiden; }
  };

  History& history_of(const Sender& sender);
  std::optional<Destination> next_recipient(Time now, const Sender& sender, Key& key) const;
  void add_routes(Time now, const Sender& sender, Key& key);
  void replace(Time now, const Sender& sender, Key& key, Route& route);
  void enqueue(Time now, Key& key, std::size_t index, const Parcel& parcel);
  Key& enqueue_by_all_routes(Time now, const RawTx& raw);
  static Turn turn_of(Time now, const Key& key, const Route& route);
  // Gives each of the key's ready routes the turn that it has now.
  void reorder(Time now, const Sender& sender, Key& key);
  Key* key_of(const Delivery& delivery);
  void forget_idle_keys(Time now);
  // Returns whether nothing is left.
  static bool drop_stale(Time now, Route& route);

  const Recipients& recipients_;
  Random& random_;
  std::map<Sender, Key> keys_;
  Timers<std::pair<Sender, std::size_t>> due_;
  std::set<Ready> ready_;
  Time ready_since_ = kNever;  // without a break
  Timers<RawTx> repeats_;
  std::map<Sender, History> histories_;
  Fifo<Sender> oldest_histories_;
  std::vector<std::pair<Destination, Time>> answering_;  // and when; the latest first
  Time swept_at_ = kLongAgo;
  std::uint64_t circuits_ = 0;
};

}  // namespace larkspur
