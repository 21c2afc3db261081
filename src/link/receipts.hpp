// The receipts that one socket owes its endpoint. See `Endpoint::wants_receipt`.
//
// The kernel does not say when bytes are acknowledged, only how many are still out. So it is asked now and
// then, and only while a receipt is owed. A write is reported to have taken until the last look at which it
// was still out. That is too little by one interval at most, and leaves out any pause of this process.
// If the kernel won't say, a write counts as arrived once the kernel has it. TCP alone then sets the pace.
#pragma once

#include <linux/sockios.h>
#include <sys/ioctl.h>

#include "larkspur/protocol/time.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

class Receipts {
 public:
  static constexpr Duration kBetweenLooks = std::chrono::milliseconds(10);

  // `end` counts all the bytes of the stream, up to the last of this write.
  void owe(Time now, std::uint64_t end) { owed_.push({now, end}); }
  bool any_owed() const { return !owed_.empty(); }

  // The kernel has been given `sent` bytes in all. Calls `give(took)` for each write that has arrived.
  void look(Time now, int socket, std::uint64_t sent, const auto& give) {
    if (owed_.empty()) return;
    int out = 0;
    if (::ioctl(socket, SIOCOUTQ, &out) != 0) out = 0;
    for (; !owed_.empty() && owed_.front().end + static_cast<std::uint64_t>(out) <= sent; owed_.pop())
      give(std::max(looked_at_, owed_.front().at) - owed_.front().at);
    looked_at_ = now;
  }

 private:
  struct Write {
    Time at;
    std::uint64_t end;
  };

  Fifo<Write> owed_;
  Time looked_at_ = kLongAgo;
};

}  // namespace larkspur
