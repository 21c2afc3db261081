// What time it is, and what may be deleted. No one clock decides what can't be undone.
//
// There are three clocks:
//
//   - The *wall clock* is exact while it is right, but may leap either way.
//   - *Chain time* is the median of the last five fresh blocks' `time`, each plus the monotonic time since it
//     came. It is seconds off, and a chain need not give it.
//   - The *reckoning* is a time that was once agreed, plus the running time since. It follows a clock that
//     ticks or goes back. It follows one that steps ahead only after a probation, by the end of which all
//     that the pool held before has really expired. A start is such a step, from the minute last agreed.
//
// What can be undone goes by the wall clock, unless chain time is over a minute away. A block can come late
// but not early. So one block shows that the wall clock is slow, and it takes three to show that it is fast.
//
// The time *stands* once three blocks agree, or while a fresh one and the wall clock do. The monotonic clock
// carries it on through a halt of the chain, and through a restart unless the machine has booted. But that
// clock misses a pause of a virtual machine. So what it has carried does not stand against an old block that
// is ahead of it, nor after a restart against a wall clock that is. One block may be as old as a slow
// clock, so those two do not stand if most peers give a time that is minutes later.
//
// Otherwise the time is *in doubt*, if the node needs blocks and they give one. The node then deletes nothing
// by its wall clock, calls nothing expired by it, and vouches for nothing. It answers a wallet only if every
// time that is still possible gives the same answer. After a boot, no time is too late to be possible until
// the chain names its newest block.
//
// A transaction is *gone* once two clocks agree that it has expired. Until then it is at most *hidden*, and
// comes back if the time does. A leap hides nothing for two minutes, unless blocks bear it out. A start
// hides at once, or each restart would take back the answer `expired`.
//
// A node in doubt must still pass on what is valid, since it may be the only way to a shop. So if its
// outbound peers' clocks are all over a minute to one side of its own, it goes by the nearest. One honest
// peer is then enough to keep it from going wrong, even one that gives no time. Their word ends with their
// links, but for a minute one that has left still keeps the others from moving the time past its own. Peers
// bear nothing out, and have no say in what can't be undone: they never advance the reckoning. Holding back
// is safe, so for that it is enough that most have spoken.
#pragma once

#include <boost/container/static_vector.hpp>
#include <optional>

#include "larkspur/pool.hpp"
#include "larkspur/settings.hpp"

namespace larkspur {

class AgreedClock {
 public:
  // A clock is kept as its *offset*: the Unix time at which the monotonic clock showed zero.
  using Offset = Duration;
  static Offset offset_of(Now now);

  // Without chain time, a node that starts with no pool entry and no block has nothing to lose by its wall
  // clock.
  AgreedClock(Now wall, const Settings& settings, ClockMemory memory = {}, bool holds_nothing = false);

  // The time to go by.
  Now read(Now wall) const { return in_doubt() && peers_ ? read_with_peers(wall) : read_alone(wall); }
  // Whether they have any say.
  bool asks_peers() const { return in_doubt() || (expects_time() && !has_quorum_); }
  // The lowest and highest of the outbound peers' clocks, if most have given one, and whether all have.
  void hear_peers(Time now, std::optional<std::pair<Offset, Offset>> clocks, bool of_all);
  // Whether most of them call this wall clock minutes slow. That stands until the next call.
  void hear_majority(Now wall, bool is_slow) {
    called_slow_ = is_slow ? std::optional(offset_of(wall)) : std::nullopt;
  }
  bool heeds_peers() const { return peers_ && all_spoke_; }
  // A block has come. Any but a `fresh` one shows only that its time has passed.
  void hear(Now wall, std::optional<std::chrono::sys_seconds> time, bool fresh, bool repeats_newest = false);
  // Call it several times a second. Returns whether `expired` or `memory` has changed.
  bool follow(Now wall);

  // What expires by this minute is hidden, and by this one it is gone.
  Minute expired() const { return expired_; }
  Minute gone() const { return agreed_.minute; }
  ClockMemory memory() const { return agreed_; }

  // As of the last `follow`. The second also counts what the wall clock has done since.
  bool in_doubt() const { return expects_time() && !stands_; }
  bool in_doubt(Now wall) const { return in_doubt() || (expects_time() && !stands(wall)); }
  // Whether the time or the ledger may be far from the network's.
  bool lacks_blocks(Time now) const {
    return in_doubt() ||
           (needs_blocks_ && (newest_since_ == kNever || newest_since_ <= now - block_timeout_));
  }
  struct ForWallets {
    ExpiryRange possible;  // any other expiry is refused for good
    ExpiryRange sure;      // no other is acknowledged
  };
  ForWallets for_wallets(Now wall) const;
  // Whether chain time stands, and agrees with the time to go by.
  bool confirmed() const { return confirmed_; }
  // Only then. It is what peers are told: one that goes by it must not inherit this wall clock's error.
  Now chain_time(Time now) const { return Now::at(now, now.time_since_epoch() + chain_.value()); }
  // Whether a second clock has yet to bear that time out. An empty pool is no excuse here.
  bool may_be_ahead(Time now) const { return gone() < expired_ || (now < on_trust_until_ && !confirmed()); }
  ClockStatus status(Now wall) const;

 private:
  struct Lingering {
    Offset offset{};
    Time until = kLongAgo;
  };

  Now read_alone(Now wall) const {
    return overruled(wall) ? Now::at(wall.time, wall.time.time_since_epoch() + *chain_) : wall;
  }
  Now read_with_peers(Now wall) const;
  std::optional<Offset> by_peers(Now wall) const;
  ForWallets for_wallets_alone(Now wall) const;
  bool overruled(Now wall) const { return chain_ && disagrees(wall); }
  bool disagrees(Now wall) const;
  bool expects_time() const { return dated_ && needs_blocks_; }
  bool stands(Now wall) const;
  // Only the memory of an earlier run says that the wall clock is fast.
  bool is_contested(Now wall) const;
  bool has_halted(Time now) const { return blocks_.size() <= 1 && newest_since_ <= now - block_timeout_; }
  void take_median();

  Duration probation_;
  Duration block_timeout_;
  std::uint64_t boot_;
  bool needs_blocks_;
  boost::container::static_vector<Offset, tuning::kDatingBlocks> blocks_;  // the oldest first
  std::optional<Offset> chain_;
  std::chrono::sys_seconds latest_;  // of the blocks that chain time still goes by
  bool went_back_ = false;           // the newest is dated before that
  bool has_quorum_ = false;
  bool was_borne_out_ = false;  // chain time, by a quorum or by the wall clock
  bool stands_ = false;
  Time newest_since_ = kNever;                      // since when the chain has called one block its newest
  std::optional<Offset> passed_;                    // by the blocks, the time is no earlier than this
  bool dated_;                                      // the chain gives its time, as far as is known
  std::optional<std::pair<Offset, Offset>> peers_;  // in this spell of doubt
  Lingering lowest_, highest_;                      // the same, with those that have lately left
  std::optional<Offset> called_slow_;
  bool all_spoke_ = false;
  Time vetoed_until_ = kLongAgo;
  bool overruled_ = false;
  bool confirmed_ = false;

  Offset followed_;
  Offset believed_;
  Offset reckoning_;
  Time believed_from_;  // what `followed_` last leapt to
  Time on_trust_until_;
  Time step_stands_at_;
  Minute expired_ = 0;
  ClockMemory agreed_;
};

}  // namespace larkspur
