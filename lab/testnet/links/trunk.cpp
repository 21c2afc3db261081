#include "lab/testnet/links/trunk.hpp"

#include <cstring>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using boost::beast::flat_buffer;

// How long before it is due a packet leaves: for the real network, the labs' own lateness, and their clocks.
constexpr Clock::duration kHeadStart = 10ms;
// This much goes at once, whether it is bytes or room. Less room than `kRoomWorthTelling` waits for more.
constexpr std::size_t kFullPacket = Channel::kWindow / 4, kRoomWorthTelling = Channel::kWindow / 16;
constexpr std::size_t kLargestTrunkRead = 64 << 10;
// The clocks agree only to a few milliseconds, which one direction gains and the other must lose.
constexpr Clock::duration kFurthestAhead = 100ms;

void append(flat_buffer& buffer, asio::const_buffer bytes) {
  buffer.commit(asio::buffer_copy(buffer.prepare(bytes.size()), bytes));
}

}  // namespace

std::optional<Channel::Piece> Channel::read(flat_buffer& into, std::size_t most) {
  if (pieces_.empty() || most == 0) return std::nullopt;
  const Piece piece{std::min(pieces_.front().size, most), pieces_.front().left};
  append(into, asio::buffer(unread_.data(), piece.size));
  unread_.consume(piece.size);
  pieces_.front().size -= piece.size;
  if (pieces_.front().size == 0) pieces_.pop_front();
  if (trunk_) trunk_->made_room(*this, piece.size);
  return piece;
}

std::size_t Channel::write(Clock::time_point now, asio::const_buffer bytes) {
  if (!trunk_) return bytes.size();
  const auto size = static_cast<std::uint32_t>(std::min(bytes.size(), room_));
  room_ -= size;
  if (size > 0) {
    trunk_->send(*this, now, {.kind = Trunk::Frame::Kind::kBytes, .size = size}, asio::buffer(bytes, size));
  }
  return size;
}

void Channel::close() {
  on_news_ = nullptr;
  Trunk* trunk = std::exchange(trunk_, nullptr);
  if (!trunk) return;
  trunk->send(*this, Clock::now(), {.kind = Trunk::Frame::Kind::kEnd});
  trunk->channels_.erase(number_);
}

void Channel::tell() {
  // A copy, since it may close the channel.
  if (const auto on_news = on_news_) on_news();
}

Trunk::Trunk(const Site& site, std::size_t machine, Socket socket, bool we_dialled)
    : site_(site),
      machine_(machine),
      socket_(std::move(socket)),
      timer_(socket_.get_executor()),
      next_number_(we_dialled ? 1 : 2) {}

Trunk::~Trunk() {
  for (const auto& [number, channel] : channels_) {
    channel->trunk_ = nullptr;
    channel->on_news_ = nullptr;
  }
}

void Trunk::start() {
  started_ = true;
  ErrorCode ignored;  // a broken socket says so when it is read
  socket_.set_option(Tcp::no_delay(true), ignored);
  socket_.non_blocking(true, ignored);
  flush();
  read();
}

void Trunk::close() {
  if (std::exchange(closed_, true)) return;
  ErrorCode ignored;
  if (output_.size() > 0) socket_.write_some(output_.data(), ignored);  // a link's last words
  socket_.close(ignored);
  timer_.cancel();
  while (!channels_.empty()) end(*std::shared_ptr(channels_.begin()->second), Clock::now());
}

void Trunk::end(Channel& channel, Clock::time_point left) {
  channels_.erase(channel.number_);
  channel.trunk_ = nullptr;
  channel.pieces_.push_back({0, left});
  channel.tell();
  channel.on_news_ = nullptr;
}

std::shared_ptr<Channel> Trunk::add_channel(std::uint32_t number, Clock::duration latency) {
  auto channel = std::make_shared<Channel>();
  channel->trunk_ = this;
  channel->number_ = number;
  channel->latency_ = latency;
  return channels_[number] = channel;
}

std::shared_ptr<Channel> Trunk::call(const Call& call, Clock::duration latency) {
  auto channel = add_channel(std::exchange(next_number_, next_number_ + 2), latency);
  send(*channel, call.left, {.kind = Frame::Kind::kCall, .from = call.from, .to = call.to});
  return channel;
}

void Trunk::queue(const Frame& frame, asio::const_buffer bytes) {
  append(output_, asio::buffer(&frame, sizeof frame));
  append(output_, bytes);
}

void Trunk::send(const Channel& channel, Clock::time_point now, Frame frame, asio::const_buffer bytes) {
  frame.channel = channel.number_;
  frame.left = now - site_.zero;
  queue(frame, bytes);
  flush_by(output_.size() >= kFullPacket ? now : now + channel.latency_ - kHeadStart);
}

void Trunk::made_room(Channel& channel, std::size_t size) {
  const std::size_t before = std::exchange(channel.owed_, channel.owed_ + size);
  if (before < kRoomWorthTelling && channel.owed_ >= kRoomWorthTelling) owing_.push_back(channel.number_);
  if (channel.owed_ >= kFullPacket) flush_by(Clock::now());
}

void Trunk::flush_by(Clock::time_point time) {
  if (closed_ || awaits_room_ || (flushes_at_ && *flushes_at_ <= time)) return;
  flushes_at_ = time;
  timer_.expires_at(next_beat(time));
  timer_.async_wait([self = shared_from_this(), time](ErrorCode cancelled) {
    if (!cancelled && self->flushes_at_ == time) self->flush();
  });
}

void Trunk::flush() {
  if (closed_) return;
  flushes_at_.reset();
  for (const std::uint32_t number : owing_) {
    const auto found = channels_.find(number);
    if (found == channels_.end()) continue;
    const auto room = static_cast<std::uint32_t>(std::exchange(found->second->owed_, 0));
    queue({.kind = Frame::Kind::kRoom, .channel = number, .size = room});
  }
  owing_.clear();
  if (output_.size() == 0) queue({});
  ErrorCode error;
  output_.consume(socket_.write_some(output_.data(), error));
  if (error && error != asio::error::would_block) return close();
  awaits_room_ = output_.size() > 0;
  if (!awaits_room_) return flush_by(Clock::now() + kHeartbeat);
  socket_.async_wait(Socket::wait_write, [self = shared_from_this()](ErrorCode) { self->flush(); });
}

void Trunk::read() {
  socket_.async_read_some(input_.prepare(kLargestTrunkRead),
                          [self = shared_from_this()](ErrorCode error, std::size_t size) {
                            if (self->closed_) return;
                            self->input_.commit(size);
                            self->was_silent_ = self->has_been_silent(Clock::now());
                            self->heard_at_ = Clock::now();
                            error || !self->take_frames(*self->heard_at_) ? self->close() : self->read();
                          });
}

void Trunk::count_lateness(Clock::duration late) {
  // A hold-up counts once, or an outage would pass for an overloaded machine.
  const bool was_held_up = std::exchange(held_up_, late >= kSilence);
  if (late > 0s && !(held_up_ && was_held_up)) site_.lateness.add(late);
}

bool Trunk::take_frames(Clock::time_point now) {
  while (input_.size() >= sizeof(Frame)) {
    Frame frame;
    std::memcpy(&frame, input_.data().data(), sizeof frame);
    const std::size_t size = frame.kind == Frame::Kind::kBytes ? frame.size : 0;
    if (size > Channel::kWindow) return false;
    if (input_.size() < sizeof frame + size) break;
    if (!take(now, frame, asio::buffer(input_.data() + sizeof frame, size))) return false;
    input_.consume(sizeof frame + size);
  }
  return true;
}

bool Trunk::take(Clock::time_point now, const Frame& frame, asio::const_buffer bytes) {
  const Clock::time_point left = site_.zero + std::min(frame.left, now + kFurthestAhead - site_.zero);
  const auto found = channels_.find(frame.channel);
  if (frame.kind == Frame::Kind::kCall) {
    const Call call{frame.from, frame.to, left};
    const auto latency = site_.latency(machine_, call);
    if (!latency || found != channels_.end() || frame.channel % 2 == next_number_ % 2) return false;
    site_.on_call(socket_.get_executor(), add_channel(frame.channel, *latency), call);
    return true;
  }
  if (found == channels_.end()) return true;  // a heartbeat, or we have closed it
  const std::shared_ptr<Channel> channel = found->second;
  if (frame.kind == Frame::Kind::kEnd) {
    end(*channel, left);
    return true;
  }
  if (frame.kind == Frame::Kind::kRoom) {
    channel->room_ += frame.size;
  } else if (bytes.size() > 0 && channel->unread_.size() + bytes.size() <= Channel::kWindow) {
    append(channel->unread_, bytes);
    // What comes late can't have used the downlink earlier.
    channel->pieces_.push_back({bytes.size(), std::max(left, now - channel->latency_)});
    count_lateness(now - left - channel->latency_);
  } else {
    return false;
  }
  channel->tell();
  return true;
}

}  // namespace larkspur::lab
