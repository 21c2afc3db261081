#include "tests/model/world/peers.hpp"

#include "link/clock.hpp"
#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr std::array<PeerId, Peers::kCount> kPeers{PeerId{0}, PeerId{1}};
constexpr Duration kRoundTrip = 20ms;
constexpr Duration kBetweenKeepAlives = 1s;

}  // namespace

void Peers::break_links(bool node_stopped) {
  on_the_way_.clear();
  links_ = {};
  linked_ = linked_ && !node_stopped;
  links_are_dead_ = linked_;
}

void Peers::announce(const Payment& payment) {
  publish(payment);
  for (Link& link : links_) link.to_announce[payment.number] = mode_ != Mode::kAway;
}

void Peers::send_announcements(PeerId peer) {
  Link& link = links_.at(static_cast<std::size_t>(peer));
  for (auto payment = payments_.begin(); link.to_announce.any() && payment != payments_.end(); ++payment) {
    const ShortId id = payment->raw.id().short_id();
    const wire::Slices slice = wire::slice_of(id);
    if (!link.to_announce[payment->number] ||
        ((link.subscription.push | link.subscription.offer) & slice) == 0)
      continue;
    (link.subscription.push & slice) != 0 ? say(peer, wire::Bodies{{payment->raw}})
                                          : say(peer, wire::Offer{{id}});
    link.to_announce.reset(payment->number);
    shown.set(payment->number);
  }
}

void Peers::request(const SignedPayment& payment) {
  say(kPeers[0], wire::Request{.ids = {payment.raw.id().short_id()}});
}

bool Peers::exchange(Endpoint& relay, Now now) {
  if (linked_ && (std::exchange(links_are_dead_, false) || mode_ == Mode::kAway)) {
    for (const PeerId peer : kPeers) relay.disconnected(now, peer);
    break_links(true);
    return true;
  }
  if (mode_ == Mode::kAway) return false;
  bool gave = !std::exchange(linked_, true);
  for (const PeerId peer : kPeers) {
    if (gave) relay.connected(now, peer, {Direction::kOutbound, AddressKey{static_cast<unsigned>(peer) + 1}});
    if (gave) relay.receive(now, peer, wire::Hello{.listens = true});
    while (const auto message = relay.poll_transmit(now, peer)) hear(peer, *message);
    send_announcements(peer);
    if (now.time >= keep_alive_at_) say(peer, wire::KeepAlive{});
  }
  if (now.time >= keep_alive_at_) keep_alive_at_ = now.time + kBetweenKeepAlives;
  for (; !on_the_way_.empty() && on_the_way_.front().arrives_at <= now.time; on_the_way_.pop_front()) {
    Sending& next = on_the_way_.front();
    if (const auto* bodies = std::get_if<wire::Bodies>(&next.message)) {
      for (const RawTx& raw : bodies->transactions) given.set(payment_of(raw).number);
      shown |= given;
    }
    relay.receive(now, next.from, std::move(next.message));
    gave = true;
  }
  return gave;
}

Time Peers::next_message_at() const {
  if (!linked_) return kNever;
  return on_the_way_.empty() ? keep_alive_at_ : on_the_way_.front().arrives_at;
}

void Peers::say(PeerId peer, wire::Message message) {
  if (mode_ != Mode::kAway) on_the_way_.push_back({monotonic_time() + kRoundTrip, peer, std::move(message)});
}

void Peers::hear(PeerId peer, const wire::Message& message) {
  if (std::holds_alternative<wire::GetTally>(message)) say(peer, wire::Tally{});
  if (const auto* subscription = std::get_if<wire::Subscribe>(&message))
    links_.at(static_cast<std::size_t>(peer)).subscription = *subscription;
  if (const auto* request = std::get_if<wire::Request>(&message)) answer(peer, *request);
  if (const auto* bodies = std::get_if<wire::Bodies>(&message)) {
    for (const RawTx& raw : bodies->transactions) heard.set(payment_of(raw).number);
  }
  if (const auto* stem = std::get_if<wire::Stem>(&message)) {
    for (const RawTx& raw : stem->transactions) {
      const SignedPayment& payment = payment_of(raw);
      heard.set(payment.number);
      const Duration left = payment.expiry - true_date();
      if (mode_ == Mode::kHonest && left > 0s && left <= 70min) announce(payment);
    }
  }
}

void Peers::answer(PeerId peer, const wire::Request& request) {
  using enum wire::Bodies::Ends;
  wire::Bodies bodies{.ends = request.backlog ? kBacklogRequest : kFreshRequest};
  for (const SignedPayment& payment : payments_) {
    if (held[payment.number] && payment.expiry > true_date() &&
        std::ranges::count(request.ids, payment.raw.id().short_id()) > 0)
      bodies.transactions.push_back(payment.raw);
  }
  say(peer, std::move(bodies));
}

const SignedPayment& Peers::payment_of(const RawTx& raw) const {
  const auto found =
      std::ranges::find(payments_, raw.id(), [](const auto& payment) { return payment.raw.id(); });
  return payments_.at(found - payments_.begin());
}

}  // namespace larkspur::model
