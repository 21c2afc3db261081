// Larkspur's own transaction and its validity, as docs/interfaces.md fixes them.
#pragma once

#include "chain/account.hpp"
#include "larkspur/accounts.hpp"

namespace larkspur {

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

class LarkspurChain : public AccountChain {
 public:
  // The simulator raises `max_size`, to model other chains.
  explicit LarkspurChain(Network network = Network::kLark, std::size_t max_size = layout::kMaxSize);

  std::optional<Header> read(ByteView bytes) const override;
  std::optional<Invalid> check(const RawTx& transaction) const override;
  // The simulator overrides this, to remember verdicts and charge the time instead.
  bool verify(const RawTx& transaction) const override;

  std::optional<Recipient> recipient(const RawTx& transaction) const override {
    return payee_of(transaction);
  }
};

const LarkspurChain& larkspur_chain(Network network = Network::kLark);
// Both networks read bytes alike.
inline RawTx larkspur_tx(Bytes bytes) { return {larkspur_chain(), std::move(bytes)}; }

}  // namespace larkspur
