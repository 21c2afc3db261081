#include "stellar_chain.hpp"

#include <sodium.h>

#include "envelope.hpp"

namespace stellar {
namespace {

// Stellar's least fee for one operation, in stroops.
constexpr std::uint32_t kBaseFee = 100;

// The usual envelope, with plain accounts and no memo. Any other is still carried, and merely saves less.
larkspur::Layout usual_layout() {
  using enum larkspur::Field::Kind;
  return {.fields = {{kSteady, 8},   // the types of the envelope and of the source
                     {kKey, 32},     // source
                     {kSmall, 4},    // fee
                     {kSmall, 8},    // sequence number
                     {kSteady, 12},  // the type of precondition, and the lower time bound
                     {kClose, 8},    // the upper time bound
                     {kSteady, 20},  // no memo, and one payment
                     {kKey, 32},     // destination
                     {kSteady, 4},   // asset
                     {kSmall, 8},    // amount
                     {kSteady, 8}},  // no extension, and one signature
          .big_endian = true};
}

}  // namespace

StellarChain::StellarChain(larkspur::NetworkName network, std::string_view passphrase)
    : Chain({.network = network,
             .min_size = Envelope::kMinSize,
             .max_size = Envelope::kMaxSize,
             .id_covers_all_bytes = false,
             .layout = usual_layout()}) {
  const larkspur::Bytes text(passphrase.begin(), passphrase.end());
  crypto_hash_sha256(network_id_.data(), text.data(), text.size());
}

// Stellar hashes the network's id, the envelope's type and the transaction. An envelope begins with the
// last two.
larkspur::TxId StellarChain::hash(larkspur::ByteView unsigned_envelope) const {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  crypto_hash_sha256_update(&state, network_id_.data(), network_id_.size());
  crypto_hash_sha256_update(&state, unsigned_envelope.data(), unsigned_envelope.size());
  larkspur::TxId id;
  crypto_hash_sha256_final(&state, id.bytes.data());
  return id;
}

std::optional<larkspur::Header> StellarChain::read(larkspur::ByteView bytes) const {
  const auto envelope = parse_envelope(bytes);
  if (!envelope) return std::nullopt;
  // To Stellar, an upper bound of 0 means never. Here it is long past, so such a payment is refused.
  return larkspur::Header{.id = hash(bytes.first(envelope->hashed_size)),
                          .sender = envelope->source,
                          .conflict_key = static_cast<std::uint64_t>(envelope->sequence),
                          .expiry = larkspur::minute_of(envelope->max_time),
                          .size = static_cast<std::uint32_t>(envelope->size)};
}

// Stellar would refuse these whatever its ledger held.
std::optional<larkspur::Invalid> StellarChain::check(const larkspur::RawTx& transaction) const {
  const Envelope envelope = parse_envelope(transaction.bytes()).value();
  if (envelope.amount <= 0 || envelope.sequence <= 0 || envelope.fee < kBaseFee)
    return larkspur::Invalid::kMalformed;
  if (envelope.min_time > envelope.max_time) return larkspur::Invalid::kBadExpiry;
  return std::nullopt;
}

// Neither the hash nor the signature covers the hint. If it went unchecked, a peer could spoil it, and pools
// would hold a payment that Stellar refuses under the id of one that it accepts.
bool StellarChain::verify(const larkspur::RawTx& transaction) const {
  const Envelope envelope = parse_envelope(transaction.bytes()).value();
  const auto& id = transaction.id().bytes;
  return std::ranges::equal(envelope.hint, std::span(envelope.source).last<4>()) &&
         crypto_sign_verify_detached(envelope.signature.data(), id.data(), id.size(),
                                     envelope.source.data()) == 0;
}

std::optional<larkspur::Recipient> StellarChain::recipient(const larkspur::RawTx& transaction) const {
  return parse_envelope(transaction.bytes()).value().destination;
}

void StellarChain::describe(const larkspur::RawTx& transaction, larkspur::JsonFields& fields) const {
  const Envelope envelope = parse_envelope(transaction.bytes()).value();
  fields.hex("source", envelope.source);
  fields.hex("destination", envelope.destination);
  fields.number("sequence", static_cast<std::uint64_t>(envelope.sequence));
  fields.number("stroops", static_cast<std::uint64_t>(envelope.amount));
}

}  // namespace stellar
