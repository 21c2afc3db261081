#include "lab/sim/tcp/tcp_receiver.hpp"

#include <algorithm>

namespace larkspur::lab {
namespace {

constexpr Duration kDelayedAcknowledgement = std::chrono::milliseconds(40);
constexpr std::size_t kSpareBuffer = std::size_t{16} * Segment::kMostPayload;
constexpr std::size_t kLargestBuffer = 3 << 20;

}  // namespace

void TcpReceiver::receive(Duration now, const Segment& segment) {
  if (segment.sequence <= acknowledged_) echo_ = std::max(echo_, segment.sent_at);
  if (segment.purpose == Segment::Purpose::kAskWindow) due_ = now;
  if (segment.length == 0) return;
  // A whole packet was hardly kept waiting by its program, so its echo is fresh.
  if (segment.length == Segment::kMostPayload && segment.echo != Duration::min())
    round_trip_ += (now - segment.echo - round_trip_) / (round_trip_ == Duration{} ? 1 : 8);

  const bool in_order = segment.sequence == received_ && beyond_hole_.empty();
  Segment::Range joined{segment.sequence, segment.sequence + segment.length};
  std::erase_if(beyond_hole_, [&](const Segment::Range& other) {
    if (other.end < joined.begin || joined.end < other.begin) return false;
    joined = {std::min(joined.begin, other.begin), std::max(joined.end, other.end)};
    return true;
  });
  if (joined.begin <= received_) {
    received_ = std::max(received_, joined.end);
  } else {
    beyond_hole_.insert(beyond_hole_.begin(), joined);
  }

  const bool at_once = !in_order || received_ - acknowledged_ > Segment::kMostPayload || prompt_left_ > 0;
  prompt_left_ = std::max(prompt_left_ - 1, 0);
  due_ = std::min(due_, at_once ? now : now + kDelayedAcknowledgement);
}

void TcpReceiver::read(Duration now, std::size_t bytes) {
  unread_ -= bytes;
  if (now >= round_ends_) {
    read_in_round_ = 0;
    round_ends_ = now + round_trip_;
  }
  read_in_round_ += bytes;
  buffer_ = std::clamp(2 * read_in_round_ + kSpareBuffer, buffer_, kLargestBuffer);

  // Unasked, it tells only of a window that has doubled.
  const StreamOffset possible = possible_window_end();
  if (possible >= window_end_ + Segment::kMostPayload && possible + received_ >= 2 * window_end_)
    due_ = std::min(due_, now);
}

StreamOffset TcpReceiver::possible_window_end() const {
  return received_ + std::min(clamp_, buffer_ - std::min(buffer_, unread_));
}

void TcpReceiver::acknowledge(Segment& segment) {
  segment.acknowledged = acknowledged_ = received_;
  segment.window_end = window_end_ = std::max(window_end_, possible_window_end());
  segment.echo = echo_;
  std::copy_n(beyond_hole_.begin(), std::min(beyond_hole_.size(), segment.selective.size()),
              segment.selective.begin());
  due_ = kForever;
}

}  // namespace larkspur::lab
