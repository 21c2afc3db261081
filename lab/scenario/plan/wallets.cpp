// The bytes that the plan's wallets send.
#include <fmt/format.h>
#include <sodium.h>

#include <cmath>

#include "chain/signing_key.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

std::array<std::uint8_t, 32> derive(std::string_view purpose, std::uint64_t seed, std::uint32_t index) {
  const std::string text = fmt::format("{} {} {}", purpose, seed, index);
  return TxId::of(Bytes(text.begin(), text.end())).bytes;
}

// For flaws that no `Payment` can express. The signature stays good, so that only one rule is broken.
RawTx sign_again(Bytes bytes, const SigningKey::Seed& seed) {
  PublicKey public_key;
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret_key;
  crypto_sign_seed_keypair(public_key.data(), secret_key.data(), seed.data());
  const std::size_t signed_size = bytes.size() - layout::kSignatureSize;
  crypto_sign_detached(&bytes[signed_size], nullptr, bytes.data(), signed_size, secret_key.data());
  return larkspur_tx(std::move(bytes));
}

SigningKey::Seed seed_of(const Plan& plan, Payer payer) {
  constexpr auto kPurposes = std::to_array<std::string_view>(
      {"wallet", "hand to mouth", "double spender", "spammer", "pauper", "overspender", "pool filler"});
  return derive(kPurposes.at(static_cast<std::size_t>(payer.kind)), plan.scenario.seed, payer.number);
}

PublicKey payee_of(const Plan& plan, TxIndex tx, const SigningKey& payer) {
  const bool spams = spend_of(plan, tx).payer.kind == Payer::Kind::kSpammer;
  if (spams && plan.scenario.spam.kind == SpamKind::kSelfPayments) return payer.public_key();
  const auto shop = shop_paid_by(plan, tx);
  return shop ? shop_key(plan, *shop) : derive("payee", plan.scenario.seed, tx);
}

// On an open ledger nobody counts the money, so amounts can be as varied as real ones: log-uniform.
std::uint64_t amount_of(const Plan& plan, TxIndex tx, const Spend& spend) {
  constexpr double kLargestAmount = 1e9;
  if (plan.settings.chain_ledger) return spend.amount;
  const double uniform = load<std::uint32_t>(derive("amount", plan.scenario.seed, tx), 0) * 0x1p-32;
  return static_cast<std::uint64_t>(std::pow(kLargestAmount, uniform));
}

Bytes memo_of(const Plan& plan, TxIndex tx) {
  Bytes memo(plan.submission(tx).size - layout::kMinSize);
  if (!memo.empty())
    randombytes_buf_deterministic(memo.data(), memo.size(), derive("memo", plan.scenario.seed, tx).data());
  return memo;
}

}  // namespace

PublicKey key_of(const Plan& plan, Payer payer) { return SigningKey(seed_of(plan, payer)).public_key(); }

PublicKey shop_key(const Plan& plan, std::uint32_t shop) { return derive("shop", plan.scenario.seed, shop); }

RawTx sign_unrelayed(const Plan& plan, BlockNumber block, Minute minute) {
  return SigningKey(derive("unrelayed", plan.scenario.seed, block))
      .sign({.network = Network::kTest,
             .payee = shop_key(plan, 0),
             .amount = Spend::kAmount,
             .fee = layout::kMinSize,
             .expiry = minute + kWalletExpiry});
}

RawTx sign_planned(const Plan& plan, TxIndex tx, Minute minute) {
  const Flaw flaw = plan.submission(tx).flaw;
  const Spend spend = spend_of(plan, tx);
  const SigningKey::Seed seed = seed_of(plan, spend.payer);
  const SigningKey key(seed);
  Payment payment{.network = flaw == Flaw::kNetwork ? Network::kLark : Network::kTest,
                  .payee = payee_of(plan, tx, key),
                  .amount = flaw == Flaw::kZeroAmount ? 0 : amount_of(plan, tx, spend),
                  .fee = spend.fee,
                  .nonce = spend.nonce,
                  .expiry = minute + spend.lives,
                  .memo = memo_of(plan, tx)};
  if (flaw == Flaw::kOverflow) payment.amount = std::numeric_limits<std::uint64_t>::max();
  if (flaw == Flaw::kExpired) payment.expiry = minute - kWalletExpiry;
  if (flaw == Flaw::kExpiresTooLate) payment.expiry = minute + 6 * kWalletExpiry;

  RawTx raw = key.sign(payment);
  if (flaw != Flaw::kSignature && flaw != Flaw::kVersion && flaw != Flaw::kTruncated) return raw;

  Bytes bytes(raw.bytes().begin(), raw.bytes().end());
  if (flaw == Flaw::kSignature) {
    bytes[bytes.size() - layout::kSignatureSize] ^= 1;
    return larkspur_tx(std::move(bytes));
  }
  if (flaw == Flaw::kVersion) ++bytes[0];
  if (flaw == Flaw::kTruncated) bytes[layout::kMemoLength + 1] += 1;  // claims a longer memo than it has
  return sign_again(std::move(bytes), seed);
}

}  // namespace larkspur::lab
