// A link's bytes on their way in: from the socket's reads to whole messages.
//
// The buffer follows the size of recent reads, so an idle link holds 2 KiB.
#pragma once

#include <exception>

#include "larkspur/protocol/link_codec.hpp"
#include "link/close_reason.hpp"
#include "link/secure_channel.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

class FrameInput {
 public:
  // Where the next read should go. The buffer grows to `read_ahead` at most, or to one frame if it is
  // `framed`.
  std::span<std::uint8_t> make_room(std::size_t read_ahead, bool framed);
  void filled(std::size_t size);
  // What has come, and has not been taken or skipped.
  ByteView unread() const { return ByteView(buffer_).subspan(begin_, end_ - begin_); }
  void skip(std::size_t size) { begin_ += size; }

  bool has_frame() const { return !first_frame(unread()).empty(); }
  // Unseals and decodes whole frames, until their messages take about twice the memory of all that is unread.
  // Those from before must have been taken. Another thread may do this, while the owner calls only `unread`.
  void open(SecureChannel& channel, wire::LinkCodec& codec) noexcept;

  bool has_opened() const { return !opened_.empty() || failure_ || thrown_; }
  // The next of those, or the first `most_transactions` of it. After the last it gives whatever stopped
  // `open`, and throws what that caught.
  tl::expected<wire::Message, CloseReason> take(std::size_t most_transactions);

 private:
  struct Opened {
    wire::Message message;
    std::size_t frame_size = 0;
  };

  // Empty unless it is whole.
  static ByteView first_frame(ByteView bytes);

  Bytes buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t usual_read_ = 0;  // the largest lately
  Fifo<Opened> opened_;
  std::optional<CloseReason> failure_;
  std::exception_ptr thrown_;
};

}  // namespace larkspur
