// The arithmetic of tx/lanes against plain big integers, with limbs that no signature is likely to bring.
#ifdef __x86_64__
#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#include "tx/lanes/verifier.hpp"

namespace larkspur::lanes {
namespace {

using Big = boost::multiprecision::uint1024_t;

Big prime() { return (Big(1) << 255) - 19; }

LANES_FUNCTION Big value(const Loose& number, std::size_t lane) {
  Big sum;
  for (std::size_t i = 0; i < kLimbs; ++i) sum += Big(std::uint64_t{number.limb[i][lane]}) << (kLimbBits * i);
  return sum;
}

// Lane 0 has every limb at its bound, and lane 1 is within 20 of p. The others mix edges with random limbs.
LANES_FUNCTION Element edgy(std::mt19937_64& random) {
  constexpr std::uint64_t kBound = 2 * kLimbMask + 1;
  Element element{};
  for (Words& limb : element.limb) {
    for (std::size_t lane = 2; lane < kLanes; ++lane) {
      const std::array<std::uint64_t, 6> edges{0, 1, kLimbMask, kLimbMask + 1, kBound, random() & kBound};
      limb[lane] = edges[random() % edges.size()];
    }
    limb[0] = kBound;
    limb[1] = kLimbMask;
  }
  element.limb[0][1] -= random() % 39;
  return element;
}

LANES_FUNCTION void check_field(std::mt19937_64& random) {
  const Element a = edgy(random);
  const Element b = edgy(random);
  const Loose ab = a * b;
  const Loose thrice = ab + ab + ab;
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    const Big x = value(a, lane);
    const Big xy = x * value(b, lane);
    EXPECT_EQ(value(canonical(a), lane), x % prime());
    EXPECT_EQ(value(canonical(ab), lane), xy % prime());
    EXPECT_EQ(value(canonical(square(a)), lane), x * x % prime());
    EXPECT_EQ((value(canonical(Loose{} - thrice), lane) + 3 * xy) % prime(), 0);
    EXPECT_EQ(value(canonical(square(carry(thrice + thrice + thrice + ab - Loose{}))), lane),
              100 * (xy % prime()) * xy % prime());
    EXPECT_EQ(value(inverse(a), lane) * x % prime(), x % prime() != 0 ? 1 : 0);
  }
}

struct Lanes : ::testing::Test {
  void SetUp() override {
    if (!Verifier::runs_here()) GTEST_SKIP() << "this processor has no AVX-512 IFMA";
  }
};

TEST_F(Lanes, PassTheirSelfTestAndAreUsed) { EXPECT_EQ(ed25519::lanes(), kLanes); }

TEST_F(Lanes, ReckonExactlyWithLimbsAtTheirBounds) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    check_field(random);
  }
}

TEST_F(Lanes, HashMessagesOfEveryLengthSideBySide) {
  Bytes text(700);
  randombytes_buf_deterministic(text.data(), text.size(), Digest{}.data());
  for (std::size_t size = 0; size < 300; ++size) {
    std::array<Hashed, kLanes> messages{};
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      messages[lane] = {load<Digest>(text, 0),
                        ByteView(text).subspan(sizeof(Digest), (size + 77 * lane) % 600)};
    const auto digests = sha512(messages);
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      Digest expected{};
      crypto_hash_sha512(expected.data(), text.data(), messages[lane].size());
      EXPECT_EQ(digests[lane], expected) << messages[lane].size();
    }
  }
}

}  // namespace
}  // namespace larkspur::lanes
#endif
