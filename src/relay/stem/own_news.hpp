// Reads in peers' messages what has become of own payments, and tells `OwnPayments`.
#pragma once

#include "relay/stem/own_payments.hpp"

namespace larkspur {

class OwnNews {
 public:
  OwnNews(Context context, const Fluff& fluff, OwnPayments& own)
      : context_(context), fluff_(fluff), own_(own) {}

  // Finds the transactions that this message of the fluff shows the peer to hold.
  void look_for_own(Time now, PeerId peer, const wire::Message& message, bool pool_grew);
  // Returns whether the message is one of `wire::kDeclines`, on an outbound link that has that feature.
  bool take_hops_word(PeerId peer, const wire::Message& message);

 private:
  Context context_;
  const Fluff& fluff_;
  OwnPayments& own_;
};

}  // namespace larkspur
