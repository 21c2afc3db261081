// Mends a pool whose files are damaged, since a node that won't start would keep its own acknowledged
// payments from the network.
//
// No position ever changes its meaning, and no entry its position. A record with one wrong byte is put right.
// Otherwise a segment keeps its records up to its first damage, and those after its last if their positions
// can be worked out. The rest becomes a gap. A lost manifest is made anew from its spare.
//
// Nothing says which ids a gap stands for, and peers will bring them again. No reader may take those for new.
// So before a gap is written, the manifest's `seq_base` leaps beyond every `seq` that was ever shown. A
// reader that goes on from one of those is told to start again.
//
// If the spare is lost too, only the segments' names are left, and whole segments may be missing unseen. The
// last base is unknown then, which is why a leap is random.
#pragma once

#include <functional>

#include "larkspur/chain.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

// Over three years of entries, at 10,000 a second. JavaScript's numbers have room for 4,000 leaps.
inline constexpr std::uint64_t kLeastLeapOfSeq = std::uint64_t{1} << 40;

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
// the pool is either mended or still found damaged. Returns whether it may have lost entries.
bool repair_pool(const Chain& chain, Folder& folder,
                 const std::function<void(std::span<const StrayEntry>)>& rescue);

}  // namespace larkspur::store
