// Makes the visits through the proxy: those that carry payments, those that ask a seed for addresses, and
// those that test a proxy that seems down. A probe has a circuit to itself, and so has each `SeedAsk`.
//
// While the proxy is down, nothing waits here. The caller sends its payments again once it is up.
#pragma once

#include <memory>

#include "proxied/handovers.hpp"
#include "proxied/key_routes.hpp"
#include "proxied/proxy_health.hpp"
#include "proxied/proxy_queue.hpp"
#include "proxied/seed_ask.hpp"

namespace larkspur {

class Visitor {
 public:
  // A visit that has had no answer for this long stays open, but its payments try elsewhere too.
  static constexpr Duration kStalledAfter = KeyRoutes::kPatience;

  Visitor(Time now, std::size_t seeds, bool local_addresses, std::size_t most_open, ByteView saved,
          const RandomSeed& seed);
  Visitor(const Visitor&) = delete;

  Recipients& recipients() { return recipients_; }
  KeyRoutes& routes() { return routes_; }
  Handovers& handovers() { return handovers_; }
  bool proxy_down() const { return health_.down(); }
  // Whether the proxy is clogged, the way is backed up, or payments have been waiting a while for a socket.
  bool congested(Time now) const;
  std::uint64_t answered() const { return answered_; }
  std::uint64_t failed() const { return failed_; }

  // Begins the visits that are due. Call it after any change.
  void tick(Time now);
  Time deadline() const;
  std::optional<ProxyVisit> poll() { return begun_.pop(); }
  void ended(Time now, VisitId id, const VisitResult& result);
  void proxy_wanted(Time now) { health_.wanted(now); }
  void proxy_tested(bool answers) { health_.reached(answers); }

 private:
  struct Probe {};
  using Ask = std::shared_ptr<SeedAsk>;
  using Errand = std::variant<KeyRoutes::Delivery, Ask, Probe>;

  struct Open {
    Errand errand;
    Destination to;
    Time began{};
    std::vector<TxId> carried;  // a delivery that stalls gives up its parcels
  };

  void begin(Time now, Errand errand, ProxyVisit visit, bool new_circuit = true);
  // Returns whether there was one.
  bool begin_next(Time now);
  // Seeds can call for hundreds of further visits, and let them hang.
  bool has_room_to_ask() const { return 2 * open_.size() < most_open_; }
  void ask_ended(Time now, const Ask& ask, const VisitResult& result);

  Random random_;
  Recipients recipients_;
  KeyRoutes routes_{recipients_, random_};
  ProxyHealth health_;
  ProxyQueue queue_;
  Handovers handovers_;
  std::size_t most_open_;
  std::map<VisitId, Open> open_;
  Timers<VisitId> stalls_;
  Fifo<VisitId> stalled_;  // and perhaps only waiting their turn
  Timers<Ask> further_asks_;
  bool clogged_ = false;  // at the last `tick`
  Fifo<ProxyVisit> begun_;
  std::uint64_t next_id_ = 0;
  std::uint64_t answered_ = 0;
  std::uint64_t failed_ = 0;
};

}  // namespace larkspur
