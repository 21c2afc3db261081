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

tl::expected<PaymentTerms, std::string> NodeBackend::terms(const PublicKey& payer) {
  const Minute minute = read_clocks().minute;
  const auto status = node_.get("/v1/status");
  const auto account =
      status.and_then([&](const auto&) { return node_.get("/v1/accounts/" + to_hex(payer)); });
  if (!account) return tl::unexpected(account.error().message);
  const auto network = parse_network(text(status->at("network")));
  if (!network) return tl::make_unexpected("the node is on a network that this version does not know");
  auto fees = node_.get("/v1/fees");
  if (!fees && fees.error().status == 404)  // the node, or a proxy's list of paths, is older
    fees = boost::json::object{{"min_fee", status->at("min_fee")}, {"suggested", status->at("min_fee")}};
  if (!fees) return tl::unexpected(fees.error().message);
  PaymentTerms terms = PaymentTerms::of(minute, *network, *account, *fees);
  if (const boost::json::value* theirs = status->as_object().if_contains("minute"))  // older nodes lack it
    terms.set_minutes_ahead(theirs->to_number<std::int64_t>() - minute);
  return terms;
}

tl::expected<Report, ApiError> NodeBackend::submit(const RawTx& payment, Submission kind) {
  for (int attempt = 1;; ++attempt, std::this_thread::sleep_for(kRetryPause)) {
    const auto answer = node_.submit(payment, kind == Submission::kReplace);
    if (answer) return look_up(payment.id());  // a node repeats its 202 whatever has become of the payment
    const ApiError& error = answer.error();
    if ((error.is_final() && error.status != 503) || attempt == kSubmitAttempts) return tl::unexpected(error);
  }
}

tl::expected<Report, ApiError> NodeBackend::look_up(const TxId& id) {
  auto answer = node_.get("/v1/transactions/" + id.hex());
  if (!answer && answer.error().code == "not-found") return Report();
  if (!answer) return tl::unexpected(answer.error());
  boost::json::object& found = answer->as_object();
  Report report{.state = found["outcome"] == "unknown" ? "unknown" : text(found.at("state")),
                .is_final = found["final"] == true,
                .is_current = found["current"] != false};
  if (const RawTx raw = larkspur_tx(from_hex(text(found["hex"])).value_or(Bytes())); raw.readable())
    report.payment = raw;
  if (const boost::json::array* conflicts = found["conflicts"].if_array()) {
    for (const boost::json::value& rival : *conflicts)
      report.conflicts.push_back(TxId::parse(text(rival)).value());
  }
  return report;
}

std::string NodeBackend::why_held_up() { return node_.get("/v1/status").map(send_proxy_line).value_or(""); }

}  // namespace larkspur
