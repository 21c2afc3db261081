// Evidence of a rival, with real signatures.
#include <gtest/gtest.h>
#include <sodium.h>

#include "chain/signing_key.hpp"
#include "tx/validity.hpp"

namespace larkspur {
namespace {

using Element = std::array<std::uint8_t, 32>;  // a point or a scalar

const LarkspurChain& chain() { return larkspur_chain(Network::kTest); }

RawTx pay(std::uint8_t payer, std::uint64_t nonce, Minute expiry, std::size_t memo = 0) {
  return SigningKey({payer}).sign({.nonce = nonce, .expiry = expiry, .memo = Bytes(memo, 7)});
}

Element element(std::string_view hex) { return load<Element>(from_hex(hex).value(), 0); }

Element sum(const Element& one, const Element& other) {
  Element point{};
  EXPECT_EQ(crypto_core_ed25519_add(point.data(), one.data(), other.data()), 0);
  return point;
}

Element multiple_of_base(const Element& scalar) {
  Element point{};
  EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()), 0);
  return point;
}

// As a cheat can sign: with any nonce, and under any key whose large part has this secret.
RawTx sign_by_hand(const RawTx& model, const Element& key, const Element& secret, const Element& nonce) {
  Bytes bytes(model.bytes().begin(), model.bytes().end() - layout::kSignatureSize);
  std::ranges::copy(key, &bytes[layout::kPayer]);
  const Element r = multiple_of_base(nonce);
  Bytes hashed(r.begin(), r.end());
  hashed.insert(hashed.end(), key.begin(), key.end());
  hashed.insert(hashed.end(), bytes.begin(), bytes.end());
  std::array<std::uint8_t, 64> hash{};
  crypto_hash_sha512(hash.data(), hashed.data(), hashed.size());
  Element h{};
  Element product{};
  Element s{};
  crypto_core_ed25519_scalar_reduce(h.data(), hash.data());
  crypto_core_ed25519_scalar_mul(product.data(), h.data(), secret.data());
  crypto_core_ed25519_scalar_add(s.data(), nonce.data(), product.data());
  for (const Element& half : {r, s}) bytes.insert(bytes.end(), half.begin(), half.end());
  return larkspur_tx(std::move(bytes));
}

constexpr std::string_view kOfOrderEight = "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05";

TEST(Evidence, ProvesARivalOfAnySizeAndAnyDate) {
  for (const std::size_t memo : {0, 137, 861}) {
    for (const Minute expiry : {0U, 30'000'000U, UINT32_MAX})
      EXPECT_EQ(chain().rival_in(chain().evidence_of(pay(1, 5, expiry, memo)), pay(1, 5, 9)), expiry);
  }
}

TEST(Evidence, ProvesNothingAgainstItsOwnTransactionOrAnotherNonceOrAnotherPayer) {
  const Bytes evidence = chain().evidence_of(pay(1, 5, 9));
  for (const RawTx& held : {pay(1, 5, 9), pay(1, 6, 10), pay(2, 5, 10)})
    EXPECT_FALSE(chain().rival_in(evidence, held));
}

TEST(Evidence, OfAnotherNetworksPaymentProvesNothing) {
  const RawTx elsewhere = SigningKey({1}).sign({.network = Network::kLark, .nonce = 5});
  EXPECT_FALSE(chain().rival_in(chain().evidence_of(elsewhere), pay(1, 5, 9)));
}

// The second turns an honest payment into what would be its own rival.
TEST(Evidence, IsRefusedWithAnyBitChangedOrAnyOtherLength) {
  for (const RawTx& held : {pay(1, 5, 9), pay(1, 5, 10)}) {
    Bytes evidence = chain().evidence_of(pay(1, 5, 10));
    for (std::size_t bit = 0; bit < 8 * evidence.size(); ++bit) {
      evidence[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(chain().rival_in(evidence, held)) << bit;
      evidence[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(chain().rival_in(ByteView(evidence).first(bit / 8), held)) << bit;
    }
    evidence.push_back(0);
    EXPECT_FALSE(chain().rival_in(evidence, held));
  }
}

TEST(Evidence, IsNoTransactionAndHoldsNoSignature) {
  const RawTx rival = pay(1, 5, 10);
  const Bytes evidence = chain().evidence_of(rival);
  EXPECT_FALSE(validate(chain(), larkspur_tx(evidence), {0, UINT32_MAX}));
  EXPECT_TRUE(std::ranges::search(evidence, rival.bytes().last(32)).empty());
  for (std::size_t from = 0; from + layout::kSignatureSize <= evidence.size(); ++from) {
    Bytes rebuilt(rival.bytes().begin(), rival.bytes().end() - layout::kSignatureSize);
    std::copy_n(&evidence[from], layout::kSignatureSize, std::back_inserter(rebuilt));
    ASSERT_FALSE(chain().verify(larkspur_tx(rebuilt))) << from;
  }
}

// With one nonce for two proofs, anybody could work out a relation between their signatures.
TEST(Evidence, OfEachTransactionIsAlwaysTheSameAndHasANonceOfItsOwn) {
  const auto commitment = [](const RawTx& raw) {
    return load<Element>(chain().evidence_of(raw), raw.size() - 32);
  };
  EXPECT_EQ(chain().evidence_of(pay(1, 5, 10)), chain().evidence_of(pay(1, 5, 10)));
  EXPECT_NE(commitment(pay(1, 5, 10)), commitment(pay(1, 5, 11)));
}

TEST(Evidence, TellsApartTwoSignaturesOfTheSameBytes) {
  const Element key = multiple_of_base({3});
  const RawTx one = sign_by_hand(pay(1, 5, 9), key, {3}, {4});
  const RawTx other = sign_by_hand(pay(1, 5, 9), key, {3}, {5});
  ASSERT_TRUE(chain().verify(one) && chain().verify(other));
  EXPECT_EQ(chain().rival_in(chain().evidence_of(one), other), 9);
}

// One signature in eight under such a key is valid.
TEST(Evidence, ProvesARivalWhoseKeyHasAPartOfSmallOrder) {
  const Element key = sum(multiple_of_base({3}), element(kOfOrderEight));
  ASSERT_EQ(crypto_core_ed25519_is_valid_point(key.data()), 0);
  std::vector<RawTx> valid;
  for (std::uint8_t nonce = 1; valid.size() < 2 && nonce != 0; ++nonce) {
    const RawTx raw = sign_by_hand(pay(1, 5, 9), key, {3}, {nonce});
    if (chain().verify(raw)) valid.push_back(raw);
  }
  EXPECT_EQ(chain().rival_in(chain().evidence_of(valid.at(0)), valid.at(1)), 9);
}

// The factor of 8 removes that part from R, so only the hash tells the two apart.
TEST(Evidence, CannotBeMadeAgainstAnHonestPaymentByAddingAPointOfSmallOrder) {
  const RawTx honest = pay(1, 5, 9);
  Bytes bytes(honest.bytes().begin(), honest.bytes().end());
  const std::size_t r = bytes.size() - layout::kSignatureSize;
  std::ranges::copy(sum(load<Element>(bytes, r), element(kOfOrderEight)), &bytes[r]);
  EXPECT_FALSE(chain().rival_in(chain().evidence_of(larkspur_tx(bytes)), honest));
}

TEST(Evidence, UnderAKeyOfSmallOrderProvesNothing) {
  const RawTx anybodys = sign_by_hand(pay(1, 5, 9), element(kOfOrderEight), {}, {4});
  const RawTx held = sign_by_hand(pay(1, 5, 10), element(kOfOrderEight), {}, {4});
  EXPECT_FALSE(chain().rival_in(chain().evidence_of(anybodys), held));
}

// The signature is that of test 1 in RFC 8032. The proof was worked out apart from this code, with plain
// integers.
TEST(Evidence, HasTheBytesThatTheProtocolSays) {
  const auto key = element("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
  const Bytes signature = from_hex(
                              "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
                              "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b")
                              .value();
  const SignatureProof proof = prove_signature(key, {}, load<Ed25519Signature>(signature, 0));
  EXPECT_EQ(to_hex(proof),
            "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
            "ca76948b6e8b90bea618f23fae825cd76fede85b70f12256a429584b098dc32d"
            "9ee109eeb156f4064a77cf9ecefa9533f82356f8e4e7beb27dc5e9406f883701");
  EXPECT_TRUE(proves_signature(key, {}, proof));
}

}  // namespace
}  // namespace larkspur
