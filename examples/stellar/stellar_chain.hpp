// Stellar's payments, as a Larkspur `Chain`.
//
//   id            Stellar's transaction hash
//   sender        the source account's key
//   conflict key  the sequence number, which an account uses once
//   expiry        the upper time bound
//
// The hash leaves out the signature, so anyone can make a forgery with a real payment's id. The relay allows
// for that, because `id_covers_all_bytes` is false.
#pragma once

#include <larkspur/chain.hpp>

namespace stellar {

class StellarChain final : public larkspur::Chain {
 public:
  // Stellar names a network by a passphrase, which goes into every hash.
  StellarChain(larkspur::NetworkName network, std::string_view passphrase);

  std::optional<larkspur::Header> read(larkspur::ByteView bytes) const override;
  std::optional<larkspur::Invalid> check(const larkspur::RawTx& transaction) const override;
  bool verify(const larkspur::RawTx& transaction) const override;
  std::optional<larkspur::Recipient> recipient(const larkspur::RawTx& transaction) const override;
  void describe(const larkspur::RawTx& transaction, larkspur::JsonFields& fields) const override;

 private:
  larkspur::TxId hash(larkspur::ByteView unsigned_envelope) const;

  std::array<std::uint8_t, 32> network_id_{};
};

}  // namespace stellar
