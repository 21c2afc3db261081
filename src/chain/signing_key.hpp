// A wallet's side of a transaction: laying out a payment and signing it.
#pragma once

#include "chain/larkspur_chain.hpp"

namespace larkspur {

struct Payment {
  Network network = Network::kTest;
  PublicKey payee{};
  std::uint64_t amount = 1;
  std::uint64_t fee = 0;
  std::uint64_t nonce = 0;
  Minute expiry = 0;
  Bytes memo;
};

class SigningKey {
 public:
  using Seed = std::array<std::uint8_t, 32>;
  explicit SigningKey(const Seed& seed);

  const PublicKey& public_key() const { return public_; }
  // Signs whatever it is given, so that tests can make invalid transactions too.
  RawTx sign(const Payment& payment) const;
  // A hash of the text that only the key's owner can work out.
  TxId secret_hash(std::string_view text) const;

 private:
  PublicKey public_{};
  std::array<std::uint8_t, 64> secret_{};
};

}  // namespace larkspur
