// One turn of the links: read, tick, write.
#include "link/peer_links.hpp"
//
#include <boost/asio/post.hpp>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// How long reading, and then writing, may go on in one turn. When the rest of the event loop takes longer
// than this between turns, the links get as long, so that a crowd of wallets can't starve them either.
constexpr Duration kShortestShare = 2ms;
constexpr Duration kLongestShare = 50ms;
// Counted in bytes, or a peer that sends single stems would get a hundredth of one that sends batches.
constexpr std::size_t kBytesPerVisit = 4 << 10;
// Strangers can fill every inbound slot, and the eight peers that we chose still get half of the reading.
constexpr std::size_t kBytesPerOutboundVisit = 16 * kBytesPerVisit;

// Waking this late means that we were frozen or starved, and that peers which look silent may not be. The
// tick then waits for the sockets to be polled, and for what they hold to be read, within reason.
constexpr Duration kStall = 250ms;
constexpr Duration kPollAfterStall = 20ms;
constexpr Duration kReadAfterStall = 200ms;

}  // namespace

void PeerLinks::wake() {
  if (std::exchange(*turn_posted_, true)) return;
  boost::asio::post(io_, [this, weak = std::weak_ptr(turn_posted_)] {
    if (!weak.expired()) turn();
  });
}

void PeerLinks::readable(PeerSocket& link) {
  readable_.push_back(share(link));
  wake();
}

void PeerLinks::writable(PeerSocket& link) {
  queue_write(static_cast<Peer&>(link));
  wake();
}

void PeerLinks::queue_write(Peer& peer) {
  if (peer.has_room() && !std::exchange(peer.awaits_write, true)) writable_.push_back(share(peer));
}

void PeerLinks::turn() {
  *turn_posted_ = true;  // what happens in this turn is seen to in this turn
  const Time start = monotonic_time();
  const Duration share = std::clamp(start - cut_short_at_.value_or(start), kShortestShare, kLongestShare);

  read_until(start + share);
  const Now now = read_clocks();
  tick_if_due(now);
  if (options_.after_input) options_.after_input(now);
  poll_endpoint();
  write_until(monotonic_time() + share);
  dial(outbound_, now.time);
  dial(as_inbound_, now.time);
  dial_discovered(now.time);

  *turn_posted_ = false;
  cut_short_at_.reset();
  if (!readable_.empty() || !writable_.empty()) {
    cut_short_at_ = monotonic_time();
    wake();
  }
  due_ = std::max(now.time, resumed_at_ ? *resumed_at_ + kPollAfterStall : endpoint_.deadline());
  alarm_.ring_by(std::min({due_, outbound_.dialer.deadline(), as_inbound_.dialer.deadline()}));
}

void PeerLinks::read_until(Time limit) {
  while (!readable_.empty()) {
    const Now now = read_clocks();
    if (now.time > limit) return;
    const PeerPtr peer = std::move(readable_.front());
    readable_.pop_front();
    const bool visit_is_over = read_from(*peer, now, limit);
    if (peer->closed() || !peer->has_message()) continue;
    visit_is_over ? readable_.push_back(peer) : readable_.push_front(peer);
  }
}

bool PeerLinks::read_from(Peer& peer, Now now, Time limit) {
  const std::size_t share = peer.list ? kBytesPerOutboundVisit : kBytesPerVisit;
  std::size_t taken = peer.overdrawn;
  while (taken < share && !peer.closed() && peer.has_message()) {
    taken += peer.frame_size();
    auto message = peer.take();
    if (!message) {
      close(peer, message.error());
      return true;
    }
    endpoint_.receive(now, *peer.id, std::move(*message));
    poll_endpoint();
    // A long visit goes on in the next turn. On a slow core, a wallet can't wait for several of them.
    if (taken < share && !peer.closed() && peer.has_message() && monotonic_time() > limit) {
      peer.overdrawn = taken;
      return false;
    }
  }
  peer.overdrawn = taken - std::min(taken, share);
  return true;
}

void PeerLinks::tick_if_due(Now now) {
  if (!resumed_at_ && now.time - kStall > due_) resumed_at_ = now.time;
  if (resumed_at_) {
    if (now.time < *resumed_at_ + (readable_.empty() ? kPollAfterStall : kReadAfterStall)) return;
    resumed_at_.reset();
  }
  if (now.time >= endpoint_.deadline()) endpoint_.tick(now);
}

void PeerLinks::poll_endpoint() {
  while (const auto drop = endpoint_.poll_drop()) {
    constexpr std::array kEndings{Ending::kSilent, Ending::kMisbehaved, Ending::kNoRoom};
    const Ending why = kEndings.at(static_cast<std::size_t>(drop->why));
    if (Peer* peer = find(drop->peer)) close(*peer, why);
  }
  while (const auto ready = endpoint_.poll_ready()) {
    if (Peer* peer = find(*ready)) queue_write(*peer);
  }
}

void PeerLinks::write_until(Time limit) {
  while (!writable_.empty()) {
    const Now now = read_clocks();
    if (now.time > limit) return;
    const PeerPtr peer = std::move(writable_.front());
    writable_.pop_front();
    peer->awaits_write = false;
    if (peer->closed()) continue;
    const auto more = peer->send([&] { return endpoint_.poll_transmit(now, *peer->id); });
    if (!more) close(*peer, more.error());
    if (more.value_or(false)) queue_write(*peer);
    poll_endpoint();
  }
}

}  // namespace larkspur
