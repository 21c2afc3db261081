#include "lab/testnet/chain/cover_poller.hpp"

#include <boost/json.hpp>

#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kBetweenStatuses = 100ms;
constexpr Duration kBetweenReadings = 500ms;
constexpr std::size_t kMostReadingsAtOnce = 16;

// Null if there is no answer, or it has no such field.
boost::json::value field_of(const std::optional<ApiClient::Reply>& reply, std::string_view name) {
  ErrorCode unreadable;
  const boost::json::value document = boost::json::parse(reply ? reply->body : "", unreadable);
  const boost::json::value* field = document.is_object() ? document.get_object().if_contains(name) : nullptr;
  return field != nullptr ? *field : boost::json::value();
}

}  // namespace

void CoverPoller::step(std::uint16_t port) {
  if (port == 0) return;
  const Duration now = stopwatch_.now();
  if (now >= status_at_) ask_status(port);
  for (auto& [tx, payment] : covered_) {
    if (now >= payment.ask_at && unanswered_ < kMostReadingsAtOnce) ask_payment(port, tx, payment);
  }
}

Duration CoverPoller::answered_from(Duration asked) const {
  return std::min(stopwatch_.now(), plan_.faults.running_from(node_, asked));
}

void CoverPoller::ask_status(std::uint16_t port) {
  status_at_ = kForever;
  client_.get(port, "/v1/status", [this](const std::optional<ApiClient::Reply>& reply) {
    const Duration now = stopwatch_.now();
    status_at_ = now + kBetweenStatuses;
    const bool was_watching = std::exchange(watching_, field_of(reply, "watching") == true);
    if (!watching_) return;
    if (!was_watching || now > vigil_.watching.back().end + kAnswerLimit)
      vigil_.watching.push_back({now, now});
    vigil_.watching.back().end = now;
  });
}

void CoverPoller::ask_payment(std::uint16_t port, TxIndex tx, Payment& payment) {
  payment.ask_at = kForever;
  ++unanswered_;
  client_.get(port, "/v1/transactions/" + payment.id,
              [this, tx, asked = stopwatch_.now()](const std::optional<ApiClient::Reply>& reply) {
                --unanswered_;
                const boost::json::value field = field_of(reply, "covered_for_ms");
                const Duration at = answered_from(asked),
                               covered_for =
                                   field.is_int64() ? std::chrono::milliseconds(field.get_int64()) : 0ms;
                if (covered_for > Duration{})
                  vigil_.readings.push_back({tx, at - covered_for, {at, at + Duration{1}}});
                const auto still = covered_.find(tx);
                if (still == covered_.end()) return;
                if (!spend_of(plan_, tx).payer.honest()) {
                  still->second.ask_at = at + kBetweenReadings;
                } else if (covered_for < kShopsWait) {
                  still->second.ask_at = at + kShopsWait - covered_for;
                }
              });
}

}  // namespace larkspur::lab
