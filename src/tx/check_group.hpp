// Gathers transactions until they fill a chain's lanes, checks their signatures together, and leaves each
// verdict in its `RawTx`.
//
// Copies of a `RawTx` share one check. Whichever thread comes first makes it, and it takes no lane elsewhere.
//
// An exception is no verdict. The relay then checks for itself, in the turn of the connection that is to
// blame. Here it would end the process, or leave others waiting for the verdict for ever.
#pragma once

#include "larkspur/chain.hpp"

namespace larkspur {

class CheckGroup {
 public:
  static std::size_t lanes_of(const Chain& chain) {
    return std::clamp<std::size_t>(chain.lanes(), 1, Chain::kMostLanes);
  }

  explicit CheckGroup(const Chain& chain);

  // Sets `invalid` if the transaction is, now or by the end of `finish`. Both must last until then.
  void add(const RawTx& raw, bool& invalid);
  // Checks what has been gathered, however little. Other threads may be waiting for that.
  void finish();

 private:
  const Chain& chain_;
  std::size_t lanes_;
  std::vector<RawTx> claimed_;
  std::array<bool*, Chain::kMostLanes> invalid_{};  // for each of those
};

}  // namespace larkspur
