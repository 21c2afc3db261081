// A plan's spam, signed before the run, since signing it as fast as it is sent would take several cores.
#pragma once

#include "lab/adversary/spam_pump.hpp"
#include "lab/judge/record/record.hpp"
#include "lab/testnet/clients/sent_transactions.hpp"
#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {

// Each node's share is for one thread at a time.
class SpamStock {
 public:
  explicit SpamStock(const Plan& plan);

  // On all cores. The run must start within minutes.
  void sign(SentTransactions& sent);

  // The next that this node is to send, if it is due by `now`.
  std::optional<TxIndex> poll_due(NodeIndex node, Duration now);
  const RawTx& raw(TxIndex tx) const { return *signed_[tx - plan_.submissions.size()]; }
  Answer& answer(TxIndex tx) { return answers_[tx - plan_.submissions.size()]; }
  SpamPump::Supply supply(NodeIndex spammer, const Stopwatch& stopwatch, const TxDirectory& sent);

  const std::vector<Answer>& answers() const { return answers_; }

 private:
  const Plan& plan_;
  std::vector<std::optional<RawTx>> signed_;
  std::vector<Answer> answers_;
  std::vector<std::vector<TxIndex>> to_send_;  // by node, the next one last
};

}  // namespace larkspur::lab
