// Names the pool's log, so that no reader passes from one log to another unawares. No id comes twice in one.
//
// A folder can't know that it has been put back. So each start of the node is an *epoch*, with a random name.
// A file in the data folder lists the epochs of the present log, and where the log ended as each began. A
// wiped or restored folder lacks the reader's epoch. A pool that alone was removed or restored has since
// begun an epoch before the reader's `seq`.
//
// A file that lacked an epoch could mislead a reader, so a start that can't write it must remove it. Should
// it be lost, a new log begins, and readers only start again needlessly.
#pragma once

#include <filesystem>

#include "larkspur/pool.hpp"

namespace larkspur {

class PoolEpochs {
 public:
  static constexpr std::size_t kMost = 1024;
  static constexpr std::size_t kNameLength = 16;  // in hex

  // Call it once, before any reader comes. It waits for the disk. False if an old file is left in place.
  [[nodiscard]] bool begin(const std::filesystem::path& folder, Position end, bool is_new_log);
  // Every reader must start again. It waits for the disk too. If that fails, the next start resumes the old
  // log.
  void begin_log(Position end);

  std::string current() const;
  // Whether the entries up to `seq` are those that this epoch's readers were shown.
  bool continues(std::string_view epoch, std::uint64_t seq) const;
  // The entries up to this `seq` were there when the log began, so each is the first with its id.
  std::uint64_t inherited() const { return epochs_.front().first; }

 private:
  struct Epoch {
    std::array<std::uint8_t, kNameLength / 2> name{};
    Position first = 0;
  };

  bool add_epoch(Position end);

  std::filesystem::path path_;
  std::vector<Epoch> epochs_{1};  // the oldest first
};

}  // namespace larkspur
