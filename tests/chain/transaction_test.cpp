#include <gmock/gmock.h>

#include <boost/json.hpp>
#include <fstream>
#include <sstream>

#include "chain/signing_key.hpp"
#include "tx/validity.hpp"

namespace larkspur {
namespace {

std::string text(const boost::json::value& object, const char* key) {
  return object.at(key).as_string().c_str();
}
RawTx raw_of(const boost::json::value& vector) { return larkspur_tx(from_hex(text(vector, "hex")).value()); }

boost::json::value read_vectors() {
  std::stringstream contents;
  contents << std::ifstream(LARKSPUR_SOURCE_DIR "/tests/data/transaction-vectors.json").rdbuf();
  return boost::json::parse(contents.str());
}

class Transactions : public testing::Test {
 protected:
  std::string_view verdict(const RawTx& raw) { return verdict(raw, ExpiryRange::from_wallet(now)); }
  std::string_view verdict(const RawTx& raw, ExpiryRange expiry) {
    const auto checked = validate(larkspur_chain(Network::kTest), raw, expiry);
    return checked ? "valid" : code(checked.error());
  }

  const boost::json::value vectors = read_vectors();
  const Minute now = vectors.at("now_minutes").to_number<Minute>();
  const SigningKey payer{load<SigningKey::Seed>(from_hex(text(vectors, "payer_seed")).value(), 0)};
};

TEST_F(Transactions, EveryValidVectorIsAcceptedUnderItsId) {
  ASSERT_EQ(vectors.at("valid").as_array().size(), 3U);
  for (const auto& vector : vectors.at("valid").as_array()) {
    const RawTx raw = raw_of(vector);
    EXPECT_EQ(verdict(raw), "valid");
    EXPECT_EQ(raw.id().hex(), text(vector, "id"));
    EXPECT_EQ(raw.size(), vector.at("bytes").to_number<std::size_t>());
  }
}

TEST_F(Transactions, EveryInvalidVectorIsRefusedWithItsCode) {
  ASSERT_EQ(vectors.at("invalid").as_array().size(), 11U);
  for (const auto& vector : vectors.at("invalid").as_array()) {
    EXPECT_EQ(verdict(raw_of(vector)), text(vector, "code")) << text(vector, "why");
  }
}

TEST_F(Transactions, SigningTheFieldsOfAVectorReproducesItsBytes) {
  for (const auto& vector : vectors.at("valid").as_array()) {
    const auto given = Transaction::checked_earlier(raw_of(vector));
    const ByteView memo = given.raw().bytes().subspan(layout::kMemo, given.size() - layout::kMinSize);
    EXPECT_EQ(given.sender(), payer.public_key());
    EXPECT_EQ(amount_of(given.raw()), 1000U);
    EXPECT_EQ(fee_of(given.raw()), 1'000'000U);
    const RawTx made = payer.sign({.payee = payee_of(given.raw()),
                                   .amount = amount_of(given.raw()),
                                   .fee = fee_of(given.raw()),
                                   .nonce = given.conflict_key(),
                                   .expiry = given.expiry(),
                                   .memo = Bytes(memo.begin(), memo.end())});
    EXPECT_EQ(to_hex(made.bytes()), text(vector, "hex"));
  }
}

TEST_F(Transactions, NoByteCanBeAlteredAndNoneCutOff) {
  const RawTx valid = raw_of(vectors.at("valid").at(1));
  for (std::size_t at = 0; at < valid.size(); ++at) {
    Bytes bytes(valid.bytes().begin(), valid.bytes().end());
    bytes[at] ^= 1 << at % 8;
    EXPECT_NE(verdict(larkspur_tx(bytes)), "valid") << at;
    bytes.resize(at);
    EXPECT_EQ(verdict(larkspur_tx(bytes)), "malformed") << at;
  }
}

TEST_F(Transactions, AWalletsExpiryLiesFiveToSixtyMinutesAheadAndAPeersUpToSeventy) {
  for (int ahead = -1; ahead <= 71; ++ahead) {
    const RawTx raw = payer.sign({.expiry = now + ahead});
    EXPECT_EQ(verdict(raw), ahead >= 5 && ahead <= 60 ? "valid" : "bad-expiry") << ahead;
    EXPECT_EQ(verdict(raw, ExpiryRange::from_peer(now)), ahead >= 1 && ahead <= 70 ? "valid" : "bad-expiry")
        << ahead;
  }
}

TEST_F(Transactions, AmountAndFeeMayFillSixtyFourBitsExactly) {
  EXPECT_EQ(verdict(payer.sign({.amount = UINT64_MAX - 5, .fee = 5, .expiry = now + 10})), "valid");
  EXPECT_EQ(verdict(payer.sign({.amount = UINT64_MAX - 5, .fee = 6, .expiry = now + 10})), "malformed");
}

TEST(TxIds, OnlySixtyFourHexDigitsParse) {
  const TxId id = TxId::of(Bytes{1, 2, 3});
  EXPECT_EQ(TxId::parse(id.hex()), id);
  for (const std::string& bad : {std::string(), id.hex().substr(1), id.hex().substr(2), id.hex() + "00",
                                 "zz" + id.hex().substr(2), id.hex().substr(2) + "zz"}) {
    EXPECT_EQ(TxId::parse(bad), std::nullopt) << bad;
  }
}

TEST(TxIds, TheShortIdAndTheFingerprintAreItsFirstBytes) {
  const TxId id = TxId::parse("000102030405060708090a0b0c0d0e0f" + std::string(32, 'f')).value();
  EXPECT_EQ(id.short_id(), ShortId{0x03020100});
  EXPECT_EQ(id.fingerprint(), (Fingerprint{0x0706050403020100, 0x0f0e0d0c0b0a0908}));
}

}  // namespace
}  // namespace larkspur
