#include "cli/wallet_backend.hpp"

#include <thread>

#include "cli/commands.hpp"
#include "link/clock.hpp"

namespace larkspur {

bool PaymentTerms::may_be_old() const {
  const boost::json::value* current = account.as_object().if_contains("current");
  return nonces.is_stale && (current == nullptr || *current != true);
}

PaymentTerms PaymentTerms::of(Minute minute, Network network, const boost::json::value& account,
                              const boost::json::value& fees) {
  const boost::json::value* watching = account.as_object().if_contains("watching");
  // A ledger that is catching up may not have come to the block that spent a nonce.
  const bool current = watching != nullptr && *watching == true;
  const auto next_nonce = account.at("next_nonce").to_number<std::uint64_t>();
  const boost::json::value* pending =
      account.as_object().if_contains("pending_nonce");  // older nodes lack it
  return {.minute = minute,
          .chained = watching != nullptr,
          .nonces = {.next_nonce = next_nonce,
                     .pending_nonce =
                         std::max(next_nonce, pending != nullptr ? pending->to_number<std::uint64_t>() : 0),
                     .dead_through = current ? minute - kLateBlocks : 0,
                     .is_stale = watching != nullptr && !current,
                     .network = network},
          .account = account,
          .fees = fees};
}

tl::expected<bool, ApiError> WalletBackend::was_undone(const RawTx& payment) {
  const auto answer =
      ask_own("/v1/accounts/" + to_hex(payment.header().sender) + "?payment=" + payment.id().hex(), {});
  if (answer) return answer->as_object().contains("undone") && answer->at("undone") == true;
  if (answer.error().status == 400) return false;  // it is older
  return tl::unexpected(answer.error());
}

tl::expected<PaymentTerms, std::string> NodeBackend::terms(const PublicKey& payer) {
  const Minute minute = read_clocks().minute;
  const auto status = node_.get("/v1/status");
  const auto account =
      status.and_then([&](const auto&) { return node_.get("/v1/accounts/" + to_hex(payer)); });
  if (!account) return tl::unexpected(account.error().message);
  run_ = account->as_object().contains("run") ? text(account->at("run")) : "";
  const auto network = parse_network(text(status->at("network")));
  if (!network) return tl::make_unexpected("the node is on a network that this version does not know");
  auto fees = node_.get("/v1/fees");
  if (!fees && fees.error().status == 404)  // the node, or a proxy's list of paths, is older
    fees = boost::json::object{{"min_fee", status->at("min_fee")}, {"suggested", status->at("min_fee")}};
  if (!fees) return tl::unexpected(fees.error().message);
  return PaymentTerms::of(minute, *network, *account, *fees);
}

std::optional<Unsent> NodeBackend::submit(const RawTx& payment, Submission kind) {
  bool may_travel = false;
  std::string run = run_;
  for (int attempt = 1;; ++attempt) {
    auto answer = node_.submit(payment, kind == Submission::kReplace, run);
    if (!answer && answer.error().field == "run" && !run.empty()) {  // from another node
      run.clear();
      answer = node_.submit(payment, kind == Submission::kReplace);
    }
    if (answer) return std::nullopt;
    const ApiError& error = answer.error();
    may_travel |= !error.is_final() || run.empty() || error.run != run;
    if ((error.is_final() && error.status != 503) || attempt == kSubmitAttempts)
      return Unsent{error, may_travel};
    std::this_thread::sleep_for(kRetryPause);
  }
}

tl::expected<std::string, ApiError> NodeBackend::state_of(const TxId& id) {
  const auto answer = node_.get("/v1/transactions/" + id.hex());
  if (answer) return text(answer->at("state"));
  if (answer.error().code == "not-found") return "unknown";
  return tl::unexpected(answer.error());
}

bool NodeBackend::is_firmly(const RawTx& payment, std::string_view state) {
  const auto answer = node_.get("/v1/transactions/" + payment.id().hex());
  return answer && text(answer->at("state")) == state && !answer->as_object().contains("current");
}

std::string NodeBackend::why_held_up() { return node_.get("/v1/status").map(send_proxy_line).value_or(""); }

}  // namespace larkspur
