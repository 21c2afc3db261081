// Tells whether a reader's `seq` is of this pool, or of one that has since been wiped or put back.
//
// Each start of the node is an *epoch*, with a random name. A file in the data folder lists the latest ones,
// and where the pool's log ended as each began. A wiped or restored folder lacks the reader's epoch. A pool
// that alone was removed or restored has since begun an epoch before the reader's `seq`.
//
// A file that lacked an epoch could mislead a reader, so a start that can't write it removes it. Should it be
// lost, a reader only starts again needlessly.
#pragma once

#include <filesystem>

#include "larkspur/pool.hpp"

namespace larkspur {

class PoolEpochs {
 public:
  static constexpr std::size_t kMost = 1024;
  static constexpr std::size_t kNameLength = 16;  // in hex

  // Call it once, before any reader comes. It waits for the disk.
  void begin(const std::filesystem::path& folder, Position end);

  std::string current() const;
  // Whether the entries up to `seq` are those that this epoch's readers were shown.
  bool continues(std::string_view epoch, std::uint64_t seq) const;

 private:
  struct Epoch {
    std::array<std::uint8_t, kNameLength / 2> name{};
    Position first = 0;
  };

  std::vector<Epoch> epochs_{1};  // the oldest first
};

}  // namespace larkspur
