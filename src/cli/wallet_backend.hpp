// A wallet's way to the network: the user's own node, or other people's gateways.
//
// Whatever signs a payment is written against this, so that it is written once.
#pragma once

#include "cli/api_client.hpp"
#include "cli/nonces.hpp"

namespace larkspur {

// A block that confirmed a payment at the last moment may take this long to reach a node.
inline constexpr Minute kLateBlocks = 5;
inline constexpr int kSubmitAttempts = 4;
inline constexpr std::chrono::seconds kRetryPause{1};

// What it takes to sign a payment.
struct PaymentTerms {
  Minute minute = 0;  // before anybody was asked
  bool chained = false;
  NonceQuery nonces;
  boost::json::value account;      // as `/v1/accounts` has it
  boost::json::value fees;         // as `/v1/fees` has it
  std::int64_t minutes_ahead = 0;  // the backend's clock, of this machine's

  // A node that is not `watching` may only lack peers. Gateways and older nodes don't say.
  bool may_be_old() const;
  // The minute may have turned on the way.
  void set_minutes_ahead(std::int64_t ahead) { minutes_ahead = std::abs(ahead) > 1 ? ahead : 0; }

  static PaymentTerms of(Minute minute, Network network, const boost::json::value& account,
                         const boost::json::value& fees);
};

enum class Submission : std::uint8_t { kNew, kReplace };

// What is said of a payment.
struct Report {
  std::string state = "unknown";
  bool is_final = false;   // no fork can change that state
  bool is_current = true;  // if not, the ledger that settled it may lack a fork
  std::vector<TxId> conflicts{};
  std::optional<RawTx> payment{};          // if the node has its bytes
  std::vector<std::string> reported_by{};  // the gateways whose word it is. Nothing proves it.
};

class WalletBackend {
 public:
  virtual ~WalletBackend() = default;

  // If not, any answer may be a lie.
  virtual bool is_trusted() const = 0;
  virtual tl::expected<PaymentTerms, std::string> terms(const PublicKey& payer) = 0;
  // Gives its state afterwards. It sends the same bytes every time, so that a retry can never pay twice.
  // After any error it may be on its way all the same.
  virtual tl::expected<Report, ApiError> submit(const RawTx& payment, Submission kind) = 0;
  // `unknown` if no such payment is known.
  virtual tl::expected<Report, ApiError> look_up(const TxId& id) = 0;
  // One cheap try, which shows nobody more than paying did.
  virtual Report glance(const RawTx& payment) { return look_up(payment.id()).value_or(Report()); }
  // What may keep an acknowledged payment from leaving, after a line break. Empty if nothing is known.
  virtual std::string why_held_up() { return ""; }
};

class NodeBackend final : public WalletBackend {
 public:
  explicit NodeBackend(ApiClient node) : node_(std::move(node)) {}

  const ApiClient& api() const { return node_; }
  bool is_trusted() const override { return true; }
  tl::expected<PaymentTerms, std::string> terms(const PublicKey& payer) override;
  tl::expected<Report, ApiError> submit(const RawTx& payment, Submission kind) override;
  tl::expected<Report, ApiError> look_up(const TxId& id) override;
  std::string why_held_up() override;

 private:
  ApiClient node_;
};

}  // namespace larkspur
