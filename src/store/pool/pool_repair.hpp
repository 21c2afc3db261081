// Mends a pool whose files are damaged, since a node that won't start would keep its own acknowledged
// payments from the network.
//
// No position ever changes its meaning, and no entry its position. A record with one wrong byte is put right.
// Otherwise a segment keeps its records up to its first damage, and those after its last if their positions
// can be worked out. The rest becomes a gap. A lost manifest is made anew from its spare.
//
// No id is delivered twice either. Nothing says which ids a gap stands for, so it notes the latest expiry
// that they can have had: `Pool::lost_through`. The manifest has that, so no clock is needed. It closes the
// pool for up to 70 minutes.
//
// If the spare is lost too, only the segments' names are left. Whole segments may then be missing unseen, so
// the pool is closed until the operator removes it. Only the clock could say when they expire, and it may be
// wrong.
#pragma once

#include <functional>

#include "larkspur/chain.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

// A `Pool::lost_through` that no clock reaches.
inline constexpr Minute kClosedForGood = INT32_MAX;

// The pool's files are damaged, and `repair_pool` may help.
class DamagedPool : public DiskError {
 public:
  using DiskError::DiskError;
};

// An entry that can be read, and whose position is unknown. Nothing has checked it: it may be a forgery from
// inside a lost one.
struct StrayEntry {
  RawTx raw;
  bool own = false;
};

// No pool may be open on the folder. `rescue` is given the strays before any leaves the disk. After a crash,
// the pool is either mended or still found damaged.
void repair_pool(const Chain& chain, Folder& folder, Minute now,
                 const std::function<void(std::span<const StrayEntry>)>& rescue);

}  // namespace larkspur::store
