// The payments of a gateway's *guests*: wallets that have no node.
//
// The gateway is such a wallet's first hop. So the payment goes on like a stem that came by a quiet link: to
// the next hop of its sender, and into the fluff here if that does not bring it back. It never takes the
// node's own first hops, or a spy could pay here and trace them. Unlike a stem it is on disk before it
// leaves, and is kept until the pool has it on disk.
//
// Strangers can submit, and so must learn nothing from it. A payment is judged by the pool and the ledger
// alone, and every submission is saved, even a repeat. Nothing here can see own payments or peers' stems.
//
// So a sender can be acknowledged more than it can afford. Whatever the pool would not take is *stuck*: it is
// kept until it expires, and goes on if a block makes room for it. That costs its sender nothing. Once
// `tuning::kMostShelved` are stuck, a sender's further surplus is refused. Only a cheat can notice that.
// Beyond twice as many, they are left to the disk. The pool's log keeps those that are deferred, and the
// shell restores a rejected one if the chain drops its rival's block.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/admission/admission.hpp"
#include "relay/admission/repeats.hpp"
#include "relay/containers/payments_in_flight.hpp"
#include "relay/containers/timers.hpp"

namespace larkspur {

class GuestPayments {
 public:
  // All that it knows of stems.
  struct Ways {
    // Returns how long to wait for its return, or nothing if there is no next hop.
    std::function<std::optional<Duration>(Time, const Transaction&)> pass_on;
    std::function<void(Now, const Transaction&)> launch;
  };

  GuestPayments(Context context, Admission& admission, const Repeats& repeats, Fifo<Action>& actions,
                Ways ways);

  std::size_t count() const { return payments_.size(); }
  std::size_t on_their_way() const { return payments_.size() - stuck_; }
  bool has_room_for(const Header& header) const;

  void save(Time now, const Transaction& transaction);
  void synced(Time now, const TxId& id);
  // It waits a little, so that a node which has just started has its next hops again.
  void restore(Time now, const Transaction& transaction);
  void give_up(std::span<const TxId> ids);

  void tick(Now now);
  Time deadline() const { return timers_.deadline(); }

 private:
  struct Payment {
    Transaction transaction;
    Time kept_until{};  // a wall clock may be wrong, so it must have expired by the monotonic one too
    Time stemmed_at = kLongAgo;
    bool durable = false;
    bool stuck = false;
  };

  void add(Time now, const Transaction& transaction);
  void set_stuck(Payment& payment, bool stuck);
  void forget(const TxId& id);
  // These return when to look at it again.
  Time send(Now now, Payment& payment);
  std::optional<Time> look_at(Now now, Payment& payment);

  Context context_;
  Admission& admission_;
  const Repeats& repeats_;
  Fifo<Action>& actions_;
  Ways ways_;
  boost::unordered_flat_map<TxId, Payment, SaltedHasher> payments_;
  PaymentsInFlight by_sender_;
  Timers<TxId> timers_;  // one for each durable payment
  std::size_t stuck_ = 0;
};

}  // namespace larkspur
