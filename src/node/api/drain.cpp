#include "node/api/drain.hpp"

#include <fmt/format.h>

#include "node/service/logging.hpp"

namespace larkspur {

Drain::Drain(boost::asio::io_context& io, const Store& store, const Relay& relay, std::function<void()> begin,
             std::function<void()> refuse_wallets)
    : store_(store),
      relay_(relay),
      begin_(std::move(begin)),
      refusals_alarm_(io, std::move(refuse_wallets)),
      answers_alarm_(io, [this] { answer_due(); }) {}

void Drain::ask(HttpReply reply) {
  const Time now = monotonic_time();
  waiting_.emplace_back(now + kAnswersAfter, std::move(reply));
  answers_alarm_.ring_by(now + kAnswersAfter);
  if (!begin_) return;
  std::exchange(begin_, {})();
  refusals_alarm_.ring_by(now + kServesWallets);
  log_event(spdlog::level::info, "draining", {},
            "draining: it will refuse new payments until it is restarted");
}

void Drain::guest_retired() { retired_unheard_ = relay_.ready(read_clocks()) ? 0 : retired_unheard_ + 1; }

void Drain::answer_due() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const auto& [due, reply] = waiting_.front();
    if (due > monotonic_time()) return answers_alarm_.ring_by(due);
    reply(outcome());
  }
}

HttpResponse Drain::outcome() const {
  const std::size_t own = store_.unsent(/*for_guests=*/false);
  const std::size_t guests =
      store_.unsent(/*for_guests=*/true) + (relay_.ready(read_clocks()) ? 0 : retired_unheard_);
  if (own + guests == 0) return {.status = 204};
  return HttpResponse::problem(
      503, "draining",
      fmt::format(
          "Acknowledged payments have not been seen to get out ({} of them). They are on disk, and go "
          "on after a restart.",
          own + guests),
      {{"remaining", own + guests}, {"remaining_for_guests", guests}});
}

}  // namespace larkspur
