// SHA-512 of a message in each lane, as in FIPS 180-4. They may differ in length.
#pragma once

#include <algorithm>
#include <cstring>

#include "larkspur/tx_id.hpp"
#include "tx/lanes/words.hpp"

namespace larkspur::lanes::LANES_KIND {

inline constexpr std::array<std::uint64_t, 8> kFirstHash{
    0x6A09E667F3BCC908, 0xBB67AE8584CAA73B, 0x3C6EF372FE94F82B, 0xA54FF53A5F1D36F1,
    0x510E527FADE682D1, 0x9B05688C2B3E6C1F, 0x1F83D9ABFB41BD6B, 0x5BE0CD19137E2179};
inline constexpr std::array<std::uint64_t, 80> kRoundConstants{
    0x428A2F98D728AE22, 0x7137449123EF65CD, 0xB5C0FBCFEC4D3B2F, 0xE9B5DBA58189DBBC, 0x3956C25BF348B538,
    0x59F111F1B605D019, 0x923F82A4AF194F9B, 0xAB1C5ED5DA6D8118, 0xD807AA98A3030242, 0x12835B0145706FBE,
    0x243185BE4EE4B28C, 0x550C7DC3D5FFB4E2, 0x72BE5D74F27B896F, 0x80DEB1FE3B1696B1, 0x9BDC06A725C71235,
    0xC19BF174CF692694, 0xE49B69C19EF14AD2, 0xEFBE4786384F25E3, 0x0FC19DC68B8CD5B5, 0x240CA1CC77AC9C65,
    0x2DE92C6F592B0275, 0x4A7484AA6EA6E483, 0x5CB0A9DCBD41FBD4, 0x76F988DA831153B5, 0x983E5152EE66DFAB,
    0xA831C66D2DB43210, 0xB00327C898FB213F, 0xBF597FC7BEEF0EE4, 0xC6E00BF33DA88FC2, 0xD5A79147930AA725,
    0x06CA6351E003826F, 0x142929670A0E6E70, 0x27B70A8546D22FFC, 0x2E1B21385C26C926, 0x4D2C6DFC5AC42AED,
    0x53380D139D95B3DF, 0x650A73548BAF63DE, 0x766A0ABB3C77B2A8, 0x81C2C92E47EDAEE6, 0x92722C851482353B,
    0xA2BFE8A14CF10364, 0xA81A664BBC423001, 0xC24B8B70D0F89791, 0xC76C51A30654BE30, 0xD192E819D6EF5218,
    0xD69906245565A910, 0xF40E35855771202A, 0x106AA07032BBD1B8, 0x19A4C116B8D2D0C8, 0x1E376C085141AB53,
    0x2748774CDF8EEB99, 0x34B0BCB5E19B48A8, 0x391C0CB3C5C95A63, 0x4ED8AA4AE3418ACB, 0x5B9CCA4F7763E373,
    0x682E6FF3D6B2B8A3, 0x748F82EE5DEFB2FC, 0x78A5636F43172F60, 0x84C87814A1F0AB72, 0x8CC702081A6439EC,
    0x90BEFFFA23631E28, 0xA4506CEBDE82BDE9, 0xBEF9A3F7B2C67915, 0xC67178F2E372532B, 0xCA273ECEEA26619C,
    0xD186B8C721C0C207, 0xEADA7DD6CDE0EB1E, 0xF57D4F7FEE6ED178, 0x06F067AA72176FBA, 0x0A637DC5A2C898A6,
    0x113F9804BEF90DAE, 0x1B710B35131C471B, 0x28DB77F523047D84, 0x32CAAB7B40C72493, 0x3C9EBE0A15C9BEBC,
    0x431D67C49C100D4C, 0x4CC5D4BECB3E42B6, 0x597F299CFC657E2A, 0x5FCB6FAB3AD6FAEC, 0x6C44198C4A475817};

// A message in two parts, which is how a signature's is hashed.
struct Hashed {
  static constexpr std::size_t kBlockSize = 128;
  static constexpr std::size_t kLengthSize = 16;
  using Block = std::array<std::uint64_t, kBlockSize / 8>;

  std::array<std::uint8_t, 64> head{};
  ByteView rest;

  std::size_t size() const { return head.size() + rest.size(); }
  std::size_t blocks() const { return (size() + kLengthSize) / kBlockSize + 1; }
  // With the padding.
  Block block(std::size_t index) const {
    std::array<std::uint8_t, kBlockSize> bytes{};
    const std::size_t start = index * kBlockSize;
    if (index == 0) std::ranges::copy(head, bytes.begin());
    const std::size_t from = std::max(start, head.size());
    const std::size_t to = std::min(start + kBlockSize, size());
    if (from < to) std::memcpy(&bytes[from - start], &rest[from - head.size()], to - from);
    if (size() / kBlockSize == index) bytes[size() - start] = 0x80;
    auto block = load<Block>(bytes, 0);
    for (std::uint64_t& word : block) word = __builtin_bswap64(word);
    if (index + 1 == blocks()) block.back() = 8 * size();
    return block;
  }
};

using State = std::array<Words, 8>;

LANES_INLINE Words rotate(Words a, unsigned bits) { return a >> bits | a << (64 - bits); }

// The 80 rounds. `w` begins as a block, and always has the last 16 words of its schedule.
LANES_INLINE State rounds(const State& hash, std::array<Words, 16> w) {
  State s = hash;
  for (std::size_t first = 0; first < kRoundConstants.size(); first += w.size()) {
    LANES_UNROLL for (std::size_t i = 0; i < 16; ++i) {
      const auto [a, b, c, d, e, f, g, h] = s;
      const Words t1 = h + (rotate(e, 14) ^ rotate(e, 18) ^ rotate(e, 41)) + ((e & f) ^ (~e & g)) +
                       kRoundConstants[first + i] + w[i];
      const Words t2 = (rotate(a, 28) ^ rotate(a, 34) ^ rotate(a, 39)) + ((a & b) ^ (a & c) ^ (b & c));
      s = {t1 + t2, a, b, c, d + t1, e, f, g};
      const Words x = w[(i + 1) % 16];
      const Words y = w[(i + 14) % 16];
      w[i] +=
          (rotate(x, 1) ^ rotate(x, 8) ^ x >> 7) + w[(i + 9) % 16] + (rotate(y, 19) ^ rotate(y, 61) ^ y >> 6);
    }
  }
  return s;
}

using Digest = std::array<std::uint8_t, 64>;

LANES_FUNCTION std::array<Digest, kLanes> sha512(const std::array<Hashed, kLanes>& messages) {
  State hash{};
  Words blocks{};
  for (std::size_t i = 0; i < hash.size(); ++i) hash[i] = in_all(kFirstHash[i]);
  for (std::size_t lane = 0; lane < kLanes; ++lane) blocks[lane] = messages[lane].blocks();
  for (std::size_t index = 0; less(in_all(index), blocks) != 0; ++index) {
    std::array<Words, 16> schedule{};
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const Hashed::Block block = messages[lane].block(index);
      for (std::size_t i = 0; i < block.size(); ++i) schedule[i][lane] = block[i];
    }
    const Mask unfinished = less(in_all(index), blocks);
    const State mixed = rounds(hash, schedule);
    for (std::size_t i = 0; i < hash.size(); ++i) hash[i] = choose(unfinished, hash[i] + mixed[i], hash[i]);
  }
  std::array<std::array<std::uint64_t, 8>, kLanes> digests{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) {
    for (std::size_t i = 0; i < hash.size(); ++i) digests[lane][i] = __builtin_bswap64(hash[i][lane]);
  }
  return std::bit_cast<std::array<Digest, kLanes>>(digests);
}

}  // namespace larkspur::lanes::LANES_KIND
