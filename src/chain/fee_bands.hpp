// Fees for each byte, rounded down to two significant digits, and the bytes that wait at each.
#pragma once

#include <algorithm>
#include <cstdint>
#include <numeric>
#include <vector>

namespace larkspur {

// Bands 0 to 99 are those fees. Then come 100, 110, and so on. No fee is beyond band 1,700.
using FeeBand = std::uint16_t;

constexpr FeeBand band_of(std::uint64_t fee_per_byte) {
  std::uint64_t below = 0;
  for (; fee_per_byte >= 100; fee_per_byte /= 10) below += 90;
  return static_cast<FeeBand>(below + fee_per_byte);
}

constexpr std::uint64_t least_in(FeeBand band) {
  std::uint64_t scale = 1;
  for (; band >= 100; band -= 90) scale *= 10;
  return band * scale;
}

// It grows with the highest band that it has seen, since the simulator has thousands.
class BytesByBand {
 public:
  FeeBand end() const { return static_cast<FeeBand>(bytes_.size()); }
  std::int64_t operator[](FeeBand band) const { return band < end() ? bytes_[band] : 0; }
  std::int64_t total() const { return total_; }

  void add(FeeBand band, std::int64_t bytes) {
    if (band >= end()) bytes_.resize(band + 1U);
    bytes_[band] += bytes;
    total_ += bytes;
  }
  std::int64_t below(FeeBand band) const {
    return std::reduce(bytes_.begin(), bytes_.begin() + std::min(band, end()));
  }
  // The band that lies this many bytes below the best-paying one.
  FeeBand at_depth(std::int64_t bytes) const {
    FeeBand band = end();
    while (band > 0 && bytes >= 0) bytes -= bytes_[--band];
    return band;
  }

 private:
  std::vector<std::int64_t> bytes_;
  std::int64_t total_ = 0;
};

}  // namespace larkspur
