#include "node/http/body_stream.hpp"

#include <utility>

namespace larkspur {

BodyStream::BodyStream(std::string whole) : bytes_(whole.size()), state_(State::kFinished) {
  pieces_.push_back(std::move(whole));
}

bool BodyStream::push(std::string piece, std::function<void()> has_room) {
  const std::scoped_lock lock(mutex_);
  if (state_ != State::kOpen || piece.empty()) return true;
  bytes_ += piece.size();
  pieces_.push_back(std::move(piece));
  changed_.notify_one();
  if (bytes_ < kRoom) return true;
  has_room_ = std::move(has_room);
  return false;
}

void BodyStream::finish() {
  const std::scoped_lock lock(mutex_);
  if (state_ == State::kOpen) state_ = State::kFinished;
  has_room_ = nullptr;
  changed_.notify_one();
}

void BodyStream::break_off() {
  const std::scoped_lock lock(mutex_);
  state_ = State::kBroken;
  pieces_.clear();
  has_room_ = nullptr;
  changed_.notify_one();
}

std::optional<std::string> BodyStream::read() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !pieces_.empty() || state_ != State::kOpen; });
  if (pieces_.empty()) return std::nullopt;
  std::string piece = std::move(pieces_.front());
  pieces_.pop_front();
  bytes_ -= piece.size();
  if (has_room_ && bytes_ <= kRoom / 2) std::exchange(has_room_, nullptr)();
  return piece;
}

bool BodyStream::is_whole() const {
  const std::scoped_lock lock(mutex_);
  return state_ == State::kFinished && pieces_.empty();
}

}  // namespace larkspur
