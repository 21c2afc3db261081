// What every fuzz target is made of: bytes read as a series of choices.
#pragma once

#include <algorithm>

#include "fuzz/require.hpp"
#include "larkspur/tx_id.hpp"

namespace larkspur::fuzz {

// Once it runs out it gives zeros, so every string of bytes means something.
class Input {
 public:
  explicit Input(ByteView bytes) : rest_(bytes) {}

  bool empty() const { return rest_.empty(); }

  ByteView take(std::size_t most) {
    const ByteView taken = rest_.first(std::min(most, rest_.size()));
    rest_ = rest_.subspan(taken.size());
    return taken;
  }
  ByteView rest() { return take(SIZE_MAX); }
  // Bytes with their length in front.
  ByteView piece() { return take(number<std::uint16_t>()); }

  template <typename Number>
  Number number() {
    std::array<std::uint8_t, sizeof(Number)> bytes{};
    std::ranges::copy(take(bytes.size()), bytes.begin());
    return std::bit_cast<Number>(bytes);
  }
  // `bound` is at most 65,536.
  std::size_t below(std::size_t bound) {
    return (bound <= 256 ? number<std::uint8_t>() : number<std::uint16_t>()) % bound;
  }
  bool flag() { return below(2) == 1; }
  auto& one_of(auto& choices) { return choices[below(choices.size())]; }

 private:
  ByteView rest_;
};

inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Each target defines this.
void run(Input input);

}  // namespace larkspur::fuzz

// NOLINTNEXTLINE(misc-definitions-in-headers): a target is one source file
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  larkspur::fuzz::run(larkspur::fuzz::Input({data, size}));
  return 0;
}
