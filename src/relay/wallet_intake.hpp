// Decides whether a wallet's payment is taken, held for a moment or refused, be it the node's own or a
// guest's. larkspur/relay.hpp says what each call means. Each `Now` is the machine's own.
#pragma once

#include "relay/guests/guest_payments.hpp"
#include "relay/lag.hpp"
#include "relay/overload.hpp"
#include "relay/readiness.hpp"
#include "relay/stem/held_back.hpp"
#include "relay/stem/stem_phase.hpp"

namespace larkspur {

class WalletIntake {
 public:
  WalletIntake(Time now, Context context, const Chain& chain, const Ledger& ledger, const AgreedClock& clock,
               Admission& admission, Fluff& fluff, const Uplink& uplink, StemPhase& stems,
               GuestPayments& guests, Repeats& repeats, Lag& lag, const Readiness& readiness)
      : context_(context),
        chain_(chain),
        ledger_(ledger),
        clock_(clock),
        admission_(admission),
        fluff_(fluff),
        uplink_(uplink),
        stems_(stems),
        guests_(guests),
        repeats_(repeats),
        lag_(lag),
        readiness_(readiness),
        overload_(now, context.settings),
        guests_overload_(now, context.settings) {}

  tl::expected<Accepted, Refusal> submit(Now now, RawTx raw, Intent intent);
  std::optional<Refusal> submit_for_guest(Now now, RawTx raw, Intent intent);
  std::optional<Time> holds(Time now, Time arrived, std::size_t ahead, bool of_guest) const;
  bool sheds(Time now, const RawTx& raw, std::size_t ahead = 0, bool of_guest = false);
  tl::expected<Transaction, Refusal> vet(Now now, RawTx raw, const InFlight& in_flight,
                                         std::size_t bytes_to_come, Intent intent = Intent::kPay) const;
  // Wallets are refused, here and at our peers, while there is still room for what others acknowledged.
  bool full_for_wallets() const {
    return context_.pool.bytes() >= context_.settings.pool_bytes - context_.settings.headroom() ||
           context_.pool.short_of_disk() || admission_.awaits_lost();
  }

  void review() { held_back_.review(stems_.first_hops().connected_at(), stems_.own->in_flight().bytes()); }
  // Measures the lag, and moves the windows by it.
  void follow_load(Time now);
  // The node is level with its peers, and none has had anything to give it.
  void found_idle() {
    overload_.found_idle();
    guests_overload_.found_idle();
  }

 private:
  // Whether the node's upload, and the network, can carry this payment too.
  bool can_carry(Time now, const Transaction& payment);

  Context context_;
  const Chain& chain_;
  const Ledger& ledger_;
  const AgreedClock& clock_;
  Admission& admission_;
  Fluff& fluff_;
  const Uplink& uplink_;
  StemPhase& stems_;
  GuestPayments& guests_;
  Repeats& repeats_;
  Lag& lag_;
  const Readiness& readiness_;
  Overload overload_;
  Overload guests_overload_;  // apart, or a refusal would show how much the node itself pays
  HeldBack held_back_;
};

}  // namespace larkspur
