// Orders keys and hashes as `<` does. Nearly all differ in their first eight bytes, and then it calls
// nothing.
#pragma once

#include <boost/endian/conversion.hpp>

namespace larkspur {

inline constexpr auto kByBytes = [](const auto& left, const auto& right) {
  const auto one = boost::endian::load_big_u64(left.data());
  const auto other = boost::endian::load_big_u64(right.data());
  return one != other ? one < other : left < right;
};

}  // namespace larkspur
