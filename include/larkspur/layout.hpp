// What a chain may tell the relay about its transactions' first bytes, so that links can send fewer of them.
//
// A layout is only a guess. Bytes that do not behave as it says are sent as they are. So whatever it says,
// the receiver gets the original bytes back, and ids and signatures are never affected. A wholly wrong layout
// costs one byte for each transaction, or two if it has more than eight fields.
//
// A chain may add a layout in a later release, since a link uses it only if both ends have one. It must not
// change one that has been released: nodes with different layouts would misread each other.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace larkspur {

struct Field {
  enum class Kind : std::uint8_t {
    kSteady,  // usually the same as in the last transaction, such as a version
    kSmall,   // an integer that is usually far below its limit, such as an amount
    kClose,   // an integer that is usually close to the last transaction's, such as an expiry
    kKey,     // often the same as in some recent transaction. A link remembers 2,048 for each such field.
  };
  Kind kind = Kind::kSteady;
  std::uint8_t size = 0;  // in bytes: 1 to 8 for an integer, and at least 3 for a key
};

struct Layout {
  static constexpr std::size_t kMostFields = 16;
  static constexpr std::size_t kMostBytes = 256;

  // From the transaction's first byte on, with no gaps. They must fit the chain's smallest transaction.
  std::vector<Field> fields;
  bool big_endian = false;

  std::size_t size() const {
    std::size_t total = 0;
    for (const Field& field : fields) total += field.size;
    return total;
  }
};

}  // namespace larkspur
