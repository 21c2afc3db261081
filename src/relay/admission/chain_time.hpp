// What the chain's blocks say the time is, and whether that corrects the wall clock.
//
// Chain time is the median of the last five fresh blocks' `time`, each plus the monotonic time since it came.
// A block is *fresh* if we lacked it and the chain knows of no later one. The wall clock is exact while it is
// right, so it is in charge unless chain time is over a minute away. A block can come late but not early. So
// one block shows that the wall clock is slow, and it takes three to show that it is fast.
//
// The time *stands* once three blocks agree, or while a fresh one and the wall clock do. The monotonic clock
// carries it through a halt of the chain, and through a restart unless the machine has booted. That clock
// misses a pause of a virtual machine. So what it has carried does not stand against an old block that is
// ahead of it, nor after a restart against a wall clock that is.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "larkspur/pool.hpp"
#include "larkspur/settings.hpp"

namespace larkspur {

// A clock is kept as its *offset*: the Unix time at which the monotonic clock showed zero.
Duration clock_offset(Time now, Duration unix_time);
inline Duration clock_offset(Now now) {
  return clock_offset(now.time, std::chrono::minutes(now.minute) + std::chrono::seconds(now.second));
}
inline Now read_offset(Time now, Duration offset) { return Now::at(now, now.time_since_epoch() + offset); }

class ChainTime {
 public:
  ChainTime(Now wall, std::uint64_t boot, ClockMemory memory);

  // Any but a `fresh` block shows only that its time has passed.
  void hear(Now wall, std::chrono::sys_seconds time, bool fresh);
  // Call it several times a second.
  void follow(Now wall);
  // Adds what a restart in this boot can carry on from.
  void remember(Now wall, ClockMemory& memory) const;

  // Whether a fresh block has come since the machine booted, and nothing has shown that time was lost since.
  bool is_known() const { return was_borne_out_ || !blocks_.empty(); }
  // Only then is it more than a time that has passed.
  Now read(Time now) const { return read_offset(now, chain_.value_or(-now.time_since_epoch())); }
  std::optional<Duration> offset() const { return chain_; }
  bool overrules(Now wall) const;
  bool stands(Now wall) const;

 private:
  void take_median();

  std::uint64_t boot_;
  boost::container::static_vector<Duration, tuning::kDatingBlocks> blocks_;  // offsets, the oldest first
  std::optional<Duration> chain_;
  std::optional<Duration> passed_;   // by the blocks, the time is no earlier than this
  std::chrono::sys_seconds latest_;  // of the blocks that chain time still goes by
  bool went_back_ = false;           // the newest is dated before that
  bool has_quorum_ = false;
  bool was_borne_out_ = false;  // by a quorum, or by the wall clock
  bool overruled_ = false;
};

}  // namespace larkspur
