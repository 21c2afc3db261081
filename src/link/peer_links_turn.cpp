// One turn of the links: read, tick, write.
#include "link/peer_links.hpp"
//
#include <boost/asio/post.hpp>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// How long the inbound links may take in one turn, and the outbound links to read and then to write. When the
// rest of the event loop takes longer than this between turns, the links get as long, so that a crowd of
// wallets can't starve them either.
constexpr Duration kShortestShare = 2ms;
constexpr Duration kLongestShare = 50ms;
// A step that seems to take longer than this was probably interrupted, which is not the link's fault.
constexpr Duration kLongestCharge = 100ms;
// Of an inbound link. Their signatures take 2 ms, where a whole frame's would keep wallets waiting for 20.
constexpr std::size_t kMostTransactionsInAStep = 32;
// With this many connections yet to be answered, further ones wait in the kernel.
constexpr std::size_t kMostUnanswered = 64;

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

void PeerLinks::accept(Tcp::socket socket) {
  newcomers_.queue.push(add(std::move(socket)));
  if (++unanswered_ >= kMostUnanswered) {
    for (const auto& listener : listeners_) listener->pause();
  }
  wake();
}

void PeerLinks::readable(PeerSocket& link) {
  const PeerPtr peer = share(link);
  const bool admitted =
      peer->id && (options_.discovery == nullptr || options_.discovery->is_relaying(*peer->id));
  (peer->list ? outbound_reads_ : admitted ? inbound_reads_ : newcomers_).queue.push(peer);
  wake();
}

void PeerLinks::writable(PeerSocket& link) {
  const PeerPtr peer = share(link);
  if (peer->has_room()) (peer->list ? outbound_writes_ : inbound_writes_).queue.push(peer);
  wake();
}

void PeerLinks::failed(PeerSocket& link, Ending why) {
  const PeerPtr peer = share(link);
  const Time start = monotonic_time();
  close(*peer, why);
  if (!peer->list) newcomers_.overrun += std::min(monotonic_time() - start, kLongestCharge);
}

void PeerLinks::turn() {
  *turn_posted_ = true;  // what happens in this turn is seen to in this turn
  const Time start = monotonic_time();
  const Duration share = std::clamp(start - cut_short_at_.value_or(start), kShortestShare, kLongestShare);

  serve(outbound_reads_, &PeerLinks::read_step, share);
  serve(newcomers_, &PeerLinks::read_step, share / 3);
  serve(inbound_reads_, &PeerLinks::read_step, share / 3);
  const Now now = read_clocks();
  tick_if_due(now);
  if (options_.after_input) options_.after_input(now);
  poll_endpoint();

  serve(outbound_writes_, &PeerLinks::write_step, share);
  serve(inbound_writes_, &PeerLinks::write_step, share / 3);
  dial(outbound_, now.time);
  dial(as_inbound_, now.time);
  dial_discovered(now.time);
  if (unanswered_ < kMostUnanswered) {
    for (const auto& listener : listeners_) listener->resume();
  }

  *turn_posted_ = false;
  cut_short_at_.reset();
  if (std::ranges::any_of(duties(), [](const Duty* duty) { return !duty->queue.empty(); })) {
    cut_short_at_ = monotonic_time();
    wake();
  }
  due_ = std::max(now.time, resumed_at_ ? *resumed_at_ + kPollAfterStall : endpoint_.deadline());
  alarm_.ring_by(std::min({due_, outbound_.dialer.deadline(), as_inbound_.dialer.deadline()}));
}

void PeerLinks::serve(Duty& duty, void (PeerLinks::*step)(Peer&, Now), Duration share) {
  duty.overrun -= share;
  Now now = read_clocks();
  while (!duty.queue.empty() && duty.overrun < Duration{}) {
    const PeerPtr peer = duty.queue.pop();
    (this->*step)(*peer, now);
    poll_endpoint();
    const Time began = std::exchange(now, read_clocks()).time;
    const Duration cost = std::min(now.time - began, kLongestCharge);
    duty.queue.charge(peer, cost);
    duty.overrun += cost;
  }
  duty.overrun = std::max(duty.overrun, Duration{});
}

void PeerLinks::read_step(Peer& peer, Now now) {
  if (!peer.list && !std::exchange(peer.answered, true)) return answer(peer);
  auto message = peer.take(peer.list ? wire::kMaxBodies : kMostTransactionsInAStep);
  if (!message) return close(peer, message.error());
  if (*message) endpoint_.receive(now, *peer.id, std::move(**message));
  if (!peer.closed() && peer.has_message()) readable(peer);
}

void PeerLinks::write_step(Peer& peer, Now now) {
  if (!peer.has_room()) return;  // it says so when it has
  const auto more = peer.send([&] { return endpoint_.poll_transmit(now, *peer.id); });
  if (!more) return close(peer, more.error());
  if (*more) writable(peer);
}

void PeerLinks::tick_if_due(Now now) {
  if (!resumed_at_ && now.time - kStall > due_) resumed_at_ = now.time;
  if (resumed_at_) {
    const bool all_read =
        outbound_reads_.queue.empty() && inbound_reads_.queue.empty() && newcomers_.queue.empty();
    if (now.time < *resumed_at_ + (all_read ? kPollAfterStall : kReadAfterStall)) return;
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
    if (Peer* peer = find(*ready)) writable(*peer);
  }
}

}  // namespace larkspur
