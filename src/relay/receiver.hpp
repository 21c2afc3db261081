// Charges a peer for each message, holds it to the order of the handshake, and hands the message to its part.
#pragma once

#include "relay/link_changes.hpp"
#include "relay/stem/own_news.hpp"
#include "relay/stem/stem_intake.hpp"
#include "relay/wallet_intake.hpp"

namespace larkspur {

class Receiver {
 public:
  Receiver(Context context, Fluff& fluff, Pledges& pledges, Lag& lag, HopTalk& talk, StemIntake& stem_intake,
           OwnNews& own_news, LinkChanges& link_changes, Readiness& readiness, WalletIntake& wallets)
      : context_(context),
        fluff_(fluff),
        pledges_(pledges),
        lag_(lag),
        talk_(talk),
        stem_intake_(stem_intake),
        own_news_(own_news),
        link_changes_(link_changes),
        readiness_(readiness),
        wallets_(wallets) {}

  // The link must be open.
  void receive(Now now, PeerId peer, const wire::Message& message);

 private:
  void take_quietly(Now now, PeerId peer, const wire::Message& message);

  Context context_;
  Fluff& fluff_;
  Pledges& pledges_;
  Lag& lag_;
  HopTalk& talk_;
  StemIntake& stem_intake_;
  OwnNews& own_news_;
  LinkChanges& link_changes_;
  Readiness& readiness_;
  WalletIntake& wallets_;
};

}  // namespace larkspur
