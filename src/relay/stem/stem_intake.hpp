// Takes the stems of others: a peer's, a visitor's that came through a proxy, and a guest's. Each is passed
// on under an embargo, launched here, or declined.
#pragma once

#include <map>
#include <set>

#include "relay/stem/stem_phase.hpp"

namespace larkspur {

class StemIntake {
 public:
  StemIntake(Context context, const Chain& chain, const Ledger& ledger, Admission& admission, Fluff& fluff,
             StemPhase& stems)
      : context_(context),
        chain_(chain),
        ledger_(ledger),
        admission_(admission),
        fluff_(fluff),
        stems_(stems) {}

  void take_stem(Now now, PeerId peer, const wire::Stem& stem);
  // As `Endpoint::receive_visit`.
  bool receive_visit(Now now, const wire::Stem& stem);
  // Tells a sender which of the payments that it has handed over were in the pool already.
  void decline_held(PeerId peer, const wire::Bodies& bodies);
  // These two are `GuestPayments::Ways`. The second also ends an embargo.
  std::optional<Duration> pass_on_for_guest(Time now, const Transaction& payment);
  void launch_overdue(Now now, const Transaction& stem);
  // As `Relay::would_check`.
  bool would_check(Now now, PeerId from, const RawTx& raw, bool as_stem) const;

 private:
  using Objections = std::map<wire::Declined::Why, std::set<ShortId>>;
  void decline(PeerId peer, const Objections& objections);

  Context context_;
  const Chain& chain_;
  const Ledger& ledger_;
  Admission& admission_;
  Fluff& fluff_;
  StemPhase& stems_;
};

}  // namespace larkspur
