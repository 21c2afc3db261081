#include "link/frame_input.hpp"

#include <algorithm>
#include <utility>

#include "link/carried.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kSmallestInput = 2 << 10;

// Takes the first `count` transactions out of a message of this kind, if it has more than that.
template <typename Kind>
std::optional<wire::Message> split_off(wire::Message& message, std::size_t count) {
  auto* whole = std::get_if<Kind>(&message);
  if (whole == nullptr || whole->transactions.size() <= count) return std::nullopt;
  std::vector<RawTx>& all = whole->transactions;
  const auto end = all.begin() + std::ptrdiff_t(count);
  Kind part{{std::move_iterator(all.begin()), std::move_iterator(end)}};
  all.erase(all.begin(), end);
  if constexpr (std::is_same_v<Kind, wire::Stem>) part.hops = whole->hops;
  if constexpr (std::is_same_v<Kind, wire::Bodies>) {
    if (!whole->ends_a_request()) part.ends = whole->ends;
  }
  return part;
}

}  // namespace

std::span<std::uint8_t> FrameInput::make_room(std::size_t read_ahead, bool framed) {
  const ByteView partial = unread();
  const std::size_t frame = framed ? SecureChannel::frame_size(partial).value_or(0) : 0;
  const std::size_t wanted = std::max(frame, std::clamp(2 * usual_read_, kSmallestInput, read_ahead));
  if (buffer_.size() < wanted || buffer_.size() > 4 * wanted) {
    Bytes resized(wanted);
    std::copy_n(partial.data(), partial.size(), resized.data());
    buffer_.swap(resized);
  } else if (begin_ > 0) {
    std::memmove(buffer_.data(), partial.data(), partial.size());
  }
  begin_ = 0;
  end_ = partial.size();
  return std::span(buffer_).subspan(end_);
}

void FrameInput::filled(std::size_t size) {
  end_ += size;
  usual_read_ = std::max(size, usual_read_ - usual_read_ / 8);
}

ByteView FrameInput::first_frame(ByteView bytes) {
  const auto size = SecureChannel::frame_size(bytes);
  return size && *size <= bytes.size() ? bytes.first(*size) : ByteView();
}

void FrameInput::open(SecureChannel& channel, wire::LinkCodec& codec) noexcept {
  thread_local Bytes plain;
  try {
    ByteView rest = unread();
    for (std::size_t overhead = 0; overhead < unread().size();) {
      const ByteView frame = first_frame(rest);
      if (frame.empty()) return;
      if (!channel.unseal(frame, plain)) return void(failure_ = CloseReason::kBadFrame);
      auto message = codec.decode(plain);
      if (!message) return void(failure_ = CloseReason::kBadMessage);
      overhead += sizeof(Opened) + transactions_in(*message).size() * kMemoryPerTransaction;
      opened_.push({std::move(*message), frame.size()});
      rest = rest.subspan(frame.size());
    }
  } catch (...) {
    thrown_ = std::current_exception();
  }
}

tl::expected<wire::Message, CloseReason> FrameInput::take(std::size_t most_transactions) {
  if (opened_.empty() && failure_) return tl::unexpected(*failure_);
  if (opened_.empty()) std::rethrow_exception(thrown_);
  auto& [message, frame_size] = opened_.front();
  skip(std::exchange(frame_size, 0));
  if (auto part = split_off<wire::Stem>(message, most_transactions)) return std::move(*part);
  if (auto part = split_off<wire::Bodies>(message, most_transactions)) return std::move(*part);
  wire::Message whole = std::move(message);
  opened_.pop();
  return whole;
}

}  // namespace larkspur
