// `Transaction::check` against the rules of docs/interfaces.md, written out again with their own numbers.
#include <sodium.h>

#include "chain/larkspur_chain.hpp"
#include "fuzz/input.hpp"
#include "tx/validity.hpp"

namespace larkspur::fuzz {
namespace {

constexpr Minute kNow = 30'000'000;

bool valid_by_the_document(ByteView bytes) {
  if (bytes.size() < 163 || bytes.size() > 1024 || text_of(bytes.first(5)) != "\1test") return false;
  const auto amount = load<std::uint64_t>(bytes, 69);
  const auto expiry = load<std::uint32_t>(bytes, 93);
  const std::size_t signed_size = 99 + load<std::uint16_t>(bytes, 97);
  return signed_size + 64 == bytes.size() && amount > 0 &&
         load<std::uint64_t>(bytes, 77) <= UINT64_MAX - amount && expiry > kNow && expiry <= kNow + 70 &&
         crypto_sign_verify_detached(&bytes[signed_size], bytes.data(), signed_size, &bytes[5]) == 0;
}

// No mutation finds a signature, so the input may ask for one.
void sign(Bytes& bytes) {
  const std::array<std::uint8_t, crypto_sign_SEEDBYTES> seed{};
  std::array<std::uint8_t, crypto_sign_SECRETKEYBYTES> secret{};
  crypto_sign_seed_keypair(&bytes[layout::kPayer], secret.data(), seed.data());
  const std::size_t size = bytes.size() - layout::kSignatureSize;
  crypto_sign_detached(&bytes[size], nullptr, bytes.data(), size, secret.data());
}

}  // namespace

void run(Input input) {
  const bool signs = input.flag();
  const ByteView given = input.rest();
  Bytes bytes(given.begin(), given.end());
  if (signs && bytes.size() >= layout::kMinSize) sign(bytes);

  const auto checked =
      validate(larkspur_chain(Network::kTest), larkspur_tx(bytes), ExpiryRange::from_peer(kNow));
  require(checked.has_value() == valid_by_the_document(bytes), "valid means what the document says");
  if (checked) require(TxId::parse(checked->id().hex()) == TxId::of(bytes), "an id survives its hex form");
  if (!checked) require(!code(checked.error()).empty(), "every refusal has a code");
  if (const auto decoded = from_hex(text_of(given)))
    require(from_hex(to_hex(*decoded)) == decoded && decoded->size() * 2 == given.size(), "hex is exact");
}

}  // namespace larkspur::fuzz
