#include "envelope.hpp"

#include "xdr_reader.hpp"

namespace stellar {
namespace {

// The values of Stellar's enumerations, under their own names.
constexpr std::uint32_t kEnvelopeTypeTx = 2;
constexpr std::uint32_t kKeyTypeEd25519 = 0, kKeyTypeMuxedEd25519 = 0x100;
constexpr std::uint32_t kPrecondTime = 1;
constexpr std::uint32_t kMemoNone = 0, kMemoText = 1, kMemoId = 2, kMemoHash = 3, kMemoReturn = 4;
constexpr std::uint32_t kPayment = 1;
constexpr std::uint32_t kAssetTypeNative = 0;

// A muxed account is a key and an id, such as that of an exchange's customer. The key alone owns the funds
// and the sequence number.
PublicKey read_muxed_account(XdrReader& reader) {
  const std::uint32_t type = reader.uint32();
  reader.require(type == kKeyTypeEd25519 || type == kKeyTypeMuxedEd25519);
  if (type == kKeyTypeMuxedEd25519) reader.uint64();
  return reader.opaque<32>();
}

void skip_memo(XdrReader& reader) {
  switch (reader.uint32()) {
    case kMemoNone:
      break;
    case kMemoText:
      reader.skip_string(28);
      break;
    case kMemoId:
      reader.uint64();
      break;
    case kMemoHash:
    case kMemoReturn:
      reader.opaque<32>();
      break;
    default:
      reader.require(false);
  }
}

void read_native_payment(XdrReader& reader, Envelope& envelope) {
  reader.require(reader.uint32() == 0);  // it has no source of its own, which would need a second signature
  reader.require(reader.uint32() == kPayment);
  envelope.destination = read_muxed_account(reader);
  reader.require(reader.uint32() == kAssetTypeNative);
  envelope.amount = reader.int64();
}

}  // namespace

std::optional<Envelope> parse_envelope(larkspur::ByteView bytes) {
  XdrReader reader(bytes);
  Envelope envelope;
  reader.require(reader.uint32() == kEnvelopeTypeTx);
  envelope.source = read_muxed_account(reader);
  envelope.fee = reader.uint32();
  envelope.sequence = reader.int64();
  reader.require(reader.uint32() == kPrecondTime);
  envelope.min_time = reader.uint64();
  envelope.max_time = reader.uint64();
  skip_memo(reader);
  reader.require(reader.uint32() == 1);  // one operation
  read_native_payment(reader, envelope);
  reader.require(reader.uint32() == 0);  // no extension
  envelope.hashed_size = reader.offset();

  reader.require(reader.uint32() == 1);  // one signature
  envelope.hint = reader.opaque<4>();
  reader.require(reader.uint32() == envelope.signature.size());
  envelope.signature = reader.opaque<64>();
  envelope.size = reader.offset();
  if (reader.failed()) return std::nullopt;
  return envelope;
}

}  // namespace stellar
