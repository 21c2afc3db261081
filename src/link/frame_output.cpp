#include "link/frame_output.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "larkspur/protocol/tuning.hpp"
#include "link/clock.hpp"

namespace larkspur {

std::size_t FrameOutput::pull(const Source& source, std::size_t enough) {
  std::size_t size = 0;
  while (size < enough) {
    auto message = source();
    if (!message) break;
    if (messages_.empty()) messages_.reserve(1 + (enough / tuning::kBodyBatchBytes));
    size += wire::encoded_size(messages_.emplace_back(std::move(*message))) + wire::kFrameOverhead;
  }
  return size;
}

void FrameOutput::write(int socket, SecureChannel& channel, wire::LinkCodec& codec) noexcept {
  thread_local Bytes plain;
  thread_local Bytes frames;
  try {
    frames.clear();
    for (const wire::Message& message : messages_) {
      plain.clear();
      codec.encode(message, plain);
      if (plain.size() > wire::kMaxMessageSize) return void(written_.failure = CloseReason::kOversizedOutput);
      channel.seal(plain, frames);
    }
    if (std::exchange(kernel_holds_, wanted_hold_) != wanted_hold_)
      ::setsockopt(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kernel_holds_, sizeof kernel_holds_);
    const ByteView bytes = messages_.empty() ? unsent_ : frames;
    const ssize_t size = ::send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
    if (size < 0 && errno != EAGAIN) written_.failure = CloseReason::kHungUp;
    written_.size = static_cast<std::size_t>(std::max<ssize_t>(size, 0));
    written_.at = monotonic_time();
    const ByteView rest = bytes.subspan(written_.size);
    unsent_ = Bytes(rest.begin(), rest.end());
  } catch (...) {
    written_.failure = CloseReason::kException;
  }
}

FrameOutput::Written FrameOutput::finish() {
  messages_ = std::vector<wire::Message>();
  return std::exchange(written_, {.failure = written_.failure});
}

}  // namespace larkspur
