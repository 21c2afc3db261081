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
  std::int64_t minutes_ahead = 0;  // gateways' clocks, of this machine's

  // A node that is not `watching` may only lack peers. Gateways and older nodes don't say.
  bool may_be_old() const;

  static PaymentTerms of(Minute minute, Network network, const boost::json::value& account,
                         const boost::json::value& fees);
};

enum class Submission : std::uint8_t { kNew, kReplace };

struct Unsent {
  ApiError error;
  bool may_travel = false;  // some attempt lacks the final word of the only node that could take it
};

class WalletBackend {
 public:
  virtual ~WalletBackend() = default;

  // If not, any answer may be a lie, and whatever was submitted may come out at any time until it expires.
  virtual bool is_trusted() const = 0;
  virtual tl::expected<PaymentTerms, std::string> terms(const PublicKey& payer) = 0;
  // It sends the same bytes every time, so that a retry can never pay twice.
  virtual std::optional<Unsent> submit(const RawTx& payment, Submission kind) = 0;
  // `unknown` if no such payment is known.
  virtual tl::expected<std::string, ApiError> state_of(const TxId& id) = 0;
  // Whether its own answer says that this state comes from a current ledger. Gateways don't say.
  virtual bool is_firmly(const RawTx& /*payment*/, std::string_view /*state*/) { return true; }
  // One cheap try, which shows nobody more than paying did.
  virtual bool is_plainly_confirmed(const RawTx& payment) { return state_of(payment.id()) == "confirmed"; }
  // Whether a fork took its confirmation back. Nodes know that long after they have forgotten the payment.
  tl::expected<bool, ApiError> was_undone(const RawTx& payment);
  // Asks the node or gateway that may know the wallet's key. It may take `wait` longer than usual.
  virtual ApiClient::Answer ask_own(const std::string& target, std::chrono::seconds wait) = 0;
  // What may keep an acknowledged payment from leaving, after a line break. Empty if nothing is known.
  virtual std::string why_held_up() { return ""; }
};

class NodeBackend final : public WalletBackend {
 public:
  explicit NodeBackend(ApiClient node) : node_(std::move(node)) {}

  const ApiClient& api() const { return node_; }
  bool is_trusted() const override { return true; }
  tl::expected<PaymentTerms, std::string> terms(const PublicKey& payer) override;
  std::optional<Unsent> submit(const RawTx& payment, Submission kind) override;
  tl::expected<std::string, ApiError> state_of(const TxId& id) override;
  bool is_firmly(const RawTx& payment, std::string_view state) override;
  bool is_plainly_confirmed(const RawTx& payment) override { return is_firmly(payment, "confirmed"); }
  ApiClient::Answer ask_own(const std::string& target, std::chrono::seconds wait) override {
    return node_.get(target, wait);
  }
  std::string why_held_up() override;

 private:
  ApiClient node_;
  std::string run_;  // of the node that last told the account. Older ones don't say.
};

}  // namespace larkspur
