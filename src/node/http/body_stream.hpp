// A request's body of any size, on its way from the sockets' thread to a thread that reads it.
//
// It holds about `kRoom` bytes. Beyond that the socket is left unread, so the sender goes at the reader's
// pace.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <string>

namespace larkspur {

class BodyStream {
 public:
  static constexpr std::size_t kRoom = std::size_t{4} << 20;

  BodyStream() = default;
  // A body that has all come.
  explicit BodyStream(std::string whole);

  // Returns whether there is room for more. If not, the reader's thread calls `has_room` once there is.
  bool push(std::string piece, std::function<void()> has_room);
  void finish();
  // From any thread. The reader gets no more, and `has_room` is not called after this has returned.
  void break_off();

  // Waits for the next piece. Nothing once there will be no more.
  std::optional<std::string> read();
  // Whether that is because all of it has been read.
  bool is_whole() const;

 private:
  enum class State : std::uint8_t { kOpen, kFinished, kBroken };

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> pieces_;
  std::size_t bytes_ = 0;
  State state_ = State::kOpen;
  std::function<void()> has_room_;
};

}  // namespace larkspur
