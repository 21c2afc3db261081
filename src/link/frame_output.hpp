// A link's one write on its way out: from the endpoint's messages until the kernel has all their bytes.
//
// Nearly always the kernel takes them at once, and the link needs no buffer of its own.
#pragma once

#include <functional>

#include "larkspur/protocol/link_codec.hpp"
#include "larkspur/protocol/time.hpp"
#include "link/close_reason.hpp"
#include "link/secure_channel.hpp"

namespace larkspur {

class FrameOutput {
 public:
  using Source = std::function<std::optional<wire::Message>()>;
  struct Written {
    Time at{};
    std::size_t size = 0;                // that the kernel took
    std::optional<CloseReason> failure;  // after which it is never `empty` again
  };

  bool empty() const { return messages_.empty() && unsent_.empty() && !written_.failure; }
  // Takes messages until they have `enough` bytes, and returns how many they have. It must be `empty`.
  std::size_t pull(const Source& source, std::size_t enough);
  // From the next `write` on, the kernel takes no more while it has this many bytes unsent.
  void have_kernel_hold(std::size_t bytes) { wanted_hold_ = static_cast<int>(bytes); }
  // What the kernel has yet to take. A handshake appends to it.
  Bytes& unsent() { return unsent_; }

  // Encodes and seals what was pulled, and gives the kernel what it will take. Another thread may do this,
  // while the owner calls nothing.
  void write(int socket, SecureChannel& channel, wire::LinkCodec& codec) noexcept;
  // Call after each `write`, on the owner's thread. The messages are let go only here, so that one thread
  // counts all the references to a transaction.
  Written finish();

 private:
  std::vector<wire::Message> messages_;
  Bytes unsent_;
  Written written_;
  int wanted_hold_ = 0;
  int kernel_holds_ = 0;
};

}  // namespace larkspur
