// Promise 4's exceptions for a valid payment that conflicts, or whose payer cheats by the refusing node's
// ledger.
#pragma once

#include "lab/judge/deadlines/earned_cap.hpp"
#include "lab/judge/deadlines/streams.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

class LedgerRefusals {
 public:
  // `stream` has read this node.
  LedgerRefusals(const Evidence& evidence, NodeIndex node, const Stream& stream)
      : evidence_(evidence), node_(node), stream_(stream) {}

  // Whether this node had a right to this refusal of the submission.
  bool excuses(TxIndex submission, const Answer& answer);

 private:
  // A payer's, on one disk of the node's.
  struct Standing {
    Occupancy unsettled;
    EarnedCap cap;
  };

  bool conflicts(TxIndex tx, const Answer& answer) const;
  bool may_doubt_the_time(const Answer& answer) const;
  // Whether the node that gave this answer still lacked, `at` that time, a block that was `made_by` then.
  bool lacked_block(const Answer& answer, Duration made_by, Duration at) const;
  // One that was signed on a block which that node lacked.
  bool holds_higher_nonce(TxIndex tx, const Answer& answer);
  bool was_sent(TxIndex tx, Duration by) const;
  bool stops_soon(const Answer& answer) const;
  // What any node had taken from this payer by then, and this node did not know to be settled.
  std::size_t bytes_out(Payer payer, Duration at);
  std::span<const std::pair<Payer, TxIndex>> sent_by(Payer payer);
  // While it counts towards its payer's cap on this disk of the node's.
  Span held(TxIndex tx, std::size_t disk);
  const Standing& standing_of(Payer payer, std::size_t disk);

  const Evidence& evidence_;
  NodeIndex node_;
  const Stream& stream_;
  bool answers_read_ = false;
  std::map<std::pair<TxIndex, std::size_t>, Duration> taken_here_;  // by transaction and disk
  std::vector<std::pair<Payer, TxIndex>> by_payer_;                 // all that were sent, once it is needed
  std::map<std::pair<Payer, std::size_t>, Standing> standings_;
};

}  // namespace larkspur::lab
