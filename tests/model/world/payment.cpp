#include "tests/model/world/payment.hpp"

#include <sodium.h>

namespace larkspur::model {
namespace {

constexpr std::uint64_t kFee = 200;

struct Keys {
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
  PublicKey key{};
  std::string hex;
};

const Keys& keys_of(std::size_t payer) {
  static const auto kAll = [] {
    std::array<Keys, kPayers> all;
    for (std::array<std::uint8_t, crypto_sign_SEEDBYTES> seed{}; Keys & keys : all) {
      ++seed[0];
      crypto_sign_seed_keypair(keys.key.data(), keys.secret.data(), seed.data());
      keys.hex = to_hex(keys.key);
    }
    return all;
  }();
  return kAll.at(payer);
}

PublicKey key_of_payee(std::size_t payee) { return {0x50, static_cast<std::uint8_t>(payee)}; }

RawTx sign(const Payment& terms) {
  const auto memo = static_cast<std::uint8_t>(terms.number);
  Bytes bytes(layout::kMinSize + sizeof memo);
  const auto put = [&](std::size_t offset, auto value) { std::memcpy(&bytes[offset], &value, sizeof value); };
  put(0, layout::kCurrentVersion);
  put(layout::kNetwork, larkspur_chain().traits().network);
  put(layout::kPayer, keys_of(terms.payer).key);
  put(layout::kPayee, key_of_payee(terms.payee));
  put(layout::kAmount, terms.cost - kFee);
  put(layout::kFee, kFee);
  put(layout::kNonce, terms.nonce);
  put(layout::kExpiry, static_cast<Minute>(terms.expiry / std::chrono::minutes(1)));
  put(layout::kMemoLength, std::uint16_t{sizeof memo});
  put(layout::kMemo, memo);
  const std::size_t body = bytes.size() - layout::kSignatureSize;
  crypto_sign_detached(&bytes[body], nullptr, bytes.data(), body, keys_of(terms.payer).secret.data());
  return larkspur_tx(std::move(bytes));
}

}  // namespace

SignedPayment::SignedPayment(const Payment& terms) : Payment(terms), raw(sign(terms)), id(raw.id().hex()) {}

const std::string& payer_key(std::size_t payer) { return keys_of(payer).hex; }
std::string payee_key(std::size_t payee) { return to_hex(key_of_payee(payee)); }

}  // namespace larkspur::model
