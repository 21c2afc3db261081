// Mends a pool whose files are damaged, at the cost of the entries that can't be read. Peers hold those too,
// and a node that won't start would keep its own acknowledged payments from them.
//
// No position ever changes its meaning. What is lost becomes a gap. A segment keeps its records up to its
// first damage and after its last. Those after it keep their positions if these can be worked out, and
// otherwise get later ones that nothing can have had. A lost manifest is made anew from the segments' names.
//
// An id that was lost or moved may be delivered a second time. Nothing else may.
#pragma once

#include "store/disk/disk.hpp"

namespace larkspur::store {

// The pool's files are damaged, and `repair_pool` may help.
class DamagedPool : public DiskError {
 public:
  using DiskError::DiskError;
};

// No pool may be open on the folder. A crash leaves each file as it was, or mended.
void repair_pool(Folder& folder);

}  // namespace larkspur::store
