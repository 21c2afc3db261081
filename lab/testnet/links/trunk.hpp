// One TCP connection between two machines' labs, which carries all the links between their nodes.
//
// Between machines a packet costs far more than its bytes, and a link's emulated latency is time to spare. So
// what a node sends is stamped with when it left, and waits here for company until it must go. The far lab
// counts the latency from the stamp, which also hides the real network's delay inside the emulated one. What
// comes too late for that is counted as lateness.
//
// A link has at most `kWindow` bytes under way in each direction, so one whose receiver does not read holds
// up no other. All of a trunk, and its channels, belong to the thread of its socket.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "lab/scenario/format/units.hpp"
#include "lab/testnet/machine/lateness.hpp"
#include "lab/testnet/machine/workers.hpp"

namespace larkspur::lab {

class Trunk;

// One link's part of a trunk: a stream each way.
class Channel {
 public:
  static constexpr std::size_t kWindow = 128 << 10;

  struct Piece {
    std::size_t size = 0;  // 0 for the end
    Clock::time_point left;
  };

  // `on_news` is called when there may be more to read or room to write, and never from within a call.
  void listen(std::function<void()> on_news) { on_news_ = std::move(on_news); }
  // Adds up to `most` bytes, which left the sender together, to `into`.
  std::optional<Piece> read(boost::beast::flat_buffer& into, std::size_t most);
  // Returns how many there was room for. Once the far end has gone there is room for all.
  std::size_t write(Clock::time_point now, asio::const_buffer bytes);
  // The far end reads the end, behind all that was written.
  void close();

 private:
  friend Trunk;
  void tell();

  Trunk* trunk_ = nullptr;  // none once either end has closed
  std::uint32_t number_ = 0;
  Clock::duration latency_{};
  std::function<void()> on_news_;
  std::deque<Piece> pieces_;
  boost::beast::flat_buffer unread_;
  std::size_t room_ = kWindow;
  std::size_t owed_ = 0;  // room that reading has made, and that the far end has yet to hear of
};

class Trunk : public std::enable_shared_from_this<Trunk> {
 public:
  struct Call {
    NodeIndex from = 0, to = 0;
    Clock::time_point left;
  };
  // What all of a lab's trunks share.
  struct Site {
    Clock::time_point zero;  // the same moment on every machine
    Lateness& lateness;
    // None for a call that can't come from that machine to this one.
    std::function<std::optional<Clock::duration>(std::size_t machine, const Call&)> latency;
    std::function<void(const asio::any_io_executor&, std::shared_ptr<Channel>, const Call&)> on_call;
  };
  // An idle trunk speaks this often, and one that has not been heard for `kSilence` is presumed stuck.
  static constexpr std::chrono::milliseconds kHeartbeat{400}, kSilence{1000};

  Trunk(const Site& site, std::size_t machine, Socket socket, bool we_dialled);
  ~Trunk();

  Socket& socket() { return socket_; }
  // Once the socket is connected.
  void start();
  std::shared_ptr<Channel> call(const Call& call, Clock::duration latency);
  // Ends every channel.
  void close();

  bool started() const { return started_; }
  bool closed() const { return closed_; }
  bool idle() const { return channels_.empty(); }
  bool silent(Clock::time_point now) const { return now - heard_at_.value_or(made_at_) > kSilence; }
  bool has_been_silent(Clock::time_point now) const { return was_silent_ || silent(now); }
  bool lively(Clock::time_point now) const { return !closed_ && heard_at_ && !silent(now); }

 private:
  friend Channel;
  struct Frame {
    enum class Kind : std::uint32_t { kHeartbeat, kCall, kBytes, kRoom, kEnd };
    Kind kind = Kind::kHeartbeat;
    std::uint32_t channel = 0;
    std::uint32_t size = 0;  // of what follows, or of the room
    NodeIndex from = 0, to = 0;
    std::uint32_t unused = 0;
    Clock::duration left{};  // since zero
  };

  std::shared_ptr<Channel> add_channel(std::uint32_t number, Clock::duration latency);
  void queue(const Frame& frame, asio::const_buffer bytes = {});
  void send(const Channel& channel, Clock::time_point now, Frame frame, asio::const_buffer bytes = {});
  void made_room(Channel& channel, std::size_t size);
  void flush_by(Clock::time_point time);
  void flush();
  void read();
  void count_lateness(Clock::duration late);
  // False if the far lab broke the format.
  bool take_frames(Clock::time_point now);
  bool take(Clock::time_point now, const Frame& frame, asio::const_buffer bytes);
  void end(Channel& channel, Clock::time_point left);

  const Site& site_;
  std::size_t machine_;
  Socket socket_;
  asio::steady_timer timer_;
  std::uint32_t next_number_;  // odd from the lab that dialled, even from the other
  boost::unordered_flat_map<std::uint32_t, std::shared_ptr<Channel>> channels_;
  std::vector<std::uint32_t> owing_;  // channels whose room goes out with the next flush
  boost::beast::flat_buffer input_, output_;
  Clock::time_point made_at_ = Clock::now();
  std::optional<Clock::time_point> heard_at_, flushes_at_;
  bool started_ = false, closed_ = false, awaits_room_ = false, was_silent_ = false, held_up_ = false;
};

}  // namespace larkspur::lab
