// POST /v1/drain: a node gets ready to stop, so that no wallet notices. Only a restart undoes it.
//
// It is at once not ready, and its peers take their transactions from others. It still serves the wallets
// that are sent to it before that is noticed, and then refuses new payments. Those that it has leave as
// they would have, and the answer comes at a fixed time. So nobody can tell whether it had any.
#pragma once

#include <deque>

#include "link/clock.hpp"
#include "node/http/http.hpp"
#include "store/store.hpp"

namespace larkspur {

class Drain {
 public:
  static constexpr std::chrono::seconds kServesWallets{5};
  static constexpr std::chrono::seconds kAnswersAfter{15};

  // Each callback runs once: at the first request, and `kServesWallets` later.
  Drain(boost::asio::io_context& io, const Store& store, const Relay& relay, std::function<void()> begin,
        std::function<void()> refuse_wallets);

  void ask(HttpReply reply);
  // The outbox lets go of a guest's payment once the pool has it, even if no peer is there to get it.
  void guest_retired();

 private:
  void answer_due();
  HttpResponse outcome() const;

  const Store& store_;
  const Relay& relay_;
  std::size_t retired_unheard_ = 0;  // guests' payments, since the node last had peers
  std::function<void()> begin_;
  Alarm refusals_alarm_;
  Alarm answers_alarm_;
  std::deque<std::pair<Time, HttpReply>> waiting_;  // with when each is answered
};

}  // namespace larkspur
