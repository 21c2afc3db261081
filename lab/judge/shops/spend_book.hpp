// What the payers who could mislead a shop have signed, and which node held which of it when.
//
// It has only the spends that share a nonce with another, or that have an unusual expiry. No other spend can
// keep a payment that fits its payer's limits from being covered.
#pragma once

#include "lab/judge/deadlines/streams.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

class SpendBook {
 public:
  // Reads every honest node's stream, if there are any such spends.
  explicit SpendBook(const Evidence& evidence);

  // Those of this payment's payer, up to and with its nonce, in order of nonce.
  std::span<const TxIndex> up_to(TxIndex payment) const;

  // When the node's pool took it, on the disk that it had at `at`. kForever if it never did.
  Duration arrival(NodeIndex node, TxIndex spend, Duration at) const;
  // The last block that the node had been sent by then, and the last that it had answered for.
  BlockNumber last_sent(NodeIndex node, Duration at) const { return last_block(node, at, &Span::begin); }
  BlockNumber last_taken(NodeIndex node, Duration at) const { return last_block(node, at, &Span::end); }

 private:
  BlockNumber last_block(NodeIndex node, Duration at, Duration Span::* moment) const;
  std::uint64_t nonce_of(TxIndex tx) const { return spend_of(evidence_.plan, tx).nonce; }

  const Evidence& evidence_;
  std::map<Payer, std::vector<TxIndex>> spends_;
  std::vector<std::vector<Delivery>> arrivals_;  // by node, in order of transaction
};

}  // namespace larkspur::lab
