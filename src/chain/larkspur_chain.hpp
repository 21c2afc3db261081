// Larkspur's own transaction and its validity, as docs/interfaces.md fixes them.
//
// In its `Header`, the sender is the payer and the conflict key is the nonce. `Terms` reads the rest.
#pragma once

#include "larkspur/chain.hpp"

namespace larkspur {

using PublicKey = Sender;

enum class Network : std::uint8_t { kLark, kTest };
std::string_view name(Network network);
std::optional<Network> parse_network(std::string_view text);

namespace layout {
inline constexpr std::uint8_t kCurrentVersion = 1;
inline constexpr std::size_t kNetwork = 1, kPayer = 5, kPayee = 37, kAmount = 69, kFee = 77, kNonce = 85,
                             kExpiry = 93, kMemoLength = 97, kMemo = 99;
inline constexpr std::size_t kSignatureSize = 64, kMinSize = kMemo + kSignatureSize, kMaxSize = 1024;
}  // namespace layout

// These take a readable transaction.
inline PublicKey payee_of(const RawTx& raw) { return load<PublicKey>(raw.bytes(), layout::kPayee); }
inline std::uint64_t amount_of(const RawTx& raw) { return load<std::uint64_t>(raw.bytes(), layout::kAmount); }
inline std::uint64_t fee_of(const RawTx& raw) { return load<std::uint64_t>(raw.bytes(), layout::kFee); }

// What the ledger keeps for each key.
struct Account {
  std::uint64_t balance = 0;
  std::uint64_t next_nonce = 0;  // every nonce below this is spent

  static Account of(const PolicyData& data) { return {data[0], data[1]}; }
  operator PolicyData() const { return {balance, next_nonce}; }  // NOLINT(google-explicit-constructor)
  bool operator==(const Account&) const = default;
};

class LarkspurChain : public Chain {
 public:
  // The simulator raises `max_size`, to model other chains.
  explicit LarkspurChain(Network network = Network::kLark, std::size_t max_size = layout::kMaxSize);

  std::optional<Header> read(ByteView bytes) const override;
  std::optional<Invalid> check(const RawTx& transaction) const override;
  // The simulator overrides this, to remember verdicts and charge the time instead.
  bool verify(const RawTx& transaction) const override;
  // An `AccountPolicy`.
  std::unique_ptr<Policy> make_policy(const Policy::Context& context) const override;

  std::optional<Recipient> recipient(const RawTx& transaction) const override {
    return payee_of(transaction);
  }
  void describe(const RawTx& transaction, JsonFields& fields) const override;
  bool is_spent(const Header& header, const PolicyData& account) const override;
};

const LarkspurChain& larkspur_chain(Network network = Network::kLark);
// Both networks read bytes alike.
inline RawTx larkspur_tx(Bytes bytes) { return {larkspur_chain(), std::move(bytes)}; }

}  // namespace larkspur
