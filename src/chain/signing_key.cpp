#include "chain/signing_key.hpp"

#include <sodium.h>

#include <algorithm>

namespace larkspur {

SigningKey::SigningKey(const Seed& seed) {
  crypto_sign_seed_keypair(public_.data(), secret_.data(), seed.data());
}

RawTx SigningKey::sign(const Payment& payment) const {
  Bytes bytes(layout::kMinSize + payment.memo.size());
  const auto put = [&](std::size_t offset, const auto& value) {
    std::memcpy(&bytes[offset], &value, sizeof value);
  };
  bytes[0] = layout::kCurrentVersion;
  std::ranges::copy(name(payment.network), &bytes[layout::kNetwork]);
  put(layout::kPayer, public_);
  put(layout::kPayee, payment.payee);
  put(layout::kAmount, payment.amount);
  put(layout::kFee, payment.fee);
  put(layout::kNonce, payment.nonce);
  put(layout::kExpiry, payment.expiry);
  put(layout::kMemoLength, static_cast<std::uint16_t>(payment.memo.size()));
  std::ranges::copy(payment.memo, &bytes[layout::kMemo]);
  const std::size_t signed_size = bytes.size() - layout::kSignatureSize;
  crypto_sign_detached(&bytes[signed_size], nullptr, bytes.data(), signed_size, secret_.data());
  return larkspur_tx(std::move(bytes));
}

TxId SigningKey::secret_hash(std::string_view text) const {
  Bytes bytes(sizeof(Seed) + text.size());
  crypto_sign_ed25519_sk_to_seed(bytes.data(), secret_.data());
  std::ranges::copy(text, bytes.begin() + sizeof(Seed));
  return TxId::of(bytes);
}

}  // namespace larkspur
