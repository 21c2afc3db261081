// How links come and go. peer_links_turn.cpp has what they do in between.
#include "link/peer_links.hpp"

#include <algorithm>

namespace larkspur {
namespace {

std::vector<Address> without_repeats(const std::vector<Address>& listed) {
  std::vector<Address> addresses;
  for (const Address& address : listed) {
    if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
  }
  return addresses;
}

}  // namespace

PeerLinks::DialList::DialList(const std::vector<Address>& listed, std::size_t slots, Direction shown_as)
    : addresses(without_repeats(listed)),
      attempts(addresses.size()),
      dialer(addresses.size(), slots),
      direction(shown_as) {}

PeerLinks::PeerLinks(boost::asio::io_context& io, Endpoint& endpoint, LinkOptions options)
    : io_(io),
      endpoint_(endpoint),
      options_(std::move(options)),
      context_{*this, *options_.chain, options_.dial_from},
      outbound_(options_.connect, options_.outbound, Direction::kOutbound),
      as_inbound_(options_.dial_as_inbound, options_.dial_as_inbound.size(), Direction::kInbound),
      alarm_(io, [this] {
        if (!*turn_posted_) turn();
      }) {
  context_.proxy = options_.proxy;
  context_.versions = options_.versions;
  wake();
}

PeerLinks::~PeerLinks() {
  for (const auto& [serial, peer] : dialling_) peer->close();
  for (const auto& [serial, peer] : answering_) peer->close();
  for (const PeerPtr& peer : peers_) {
    if (peer) peer->close();
  }
}

tl::expected<Address, std::string> PeerLinks::listen(const Address& address) {
  auto listener = Listener::open(io_, address, [this](Tcp::socket socket) { accept(std::move(socket)); });
  if (!listener) return tl::unexpected(listener.error());
  return listeners_.emplace_back(std::move(*listener))->address();
}

PeerLinks::PeerPtr PeerLinks::add(Tcp::socket socket) {
  auto peer = std::make_shared<Peer>(context_, std::move(socket));
  peer->serial = next_serial_++;
  return peer;
}

void PeerLinks::answer(Peer& peer) {
  --unanswered_;
  if (inbound_ >= options_.max_inbound) return forget(peer, Ending::kNoRoom);
  if (answering_.size() >= options_.max_handshakes) {
    const auto own = std::ranges::find(answering_, peer.remote().address(),
                                       [](const auto& entry) { return entry.second->remote().address(); });
    close(*(own != answering_.end() ? own : answering_.begin())->second, Ending::kNoRoom);
  }
  answering_.emplace(peer.serial, share(peer));
  peer.answer(options_.handshake_timeout);
}

void PeerLinks::dial(DialList& list, Time now) {
  while (const auto candidate = list.dialer.poll_dial(now)) {
    const PeerPtr peer = add(Tcp::socket(io_));
    peer->list = &list;
    peer->candidate = *candidate;
    dialling_.emplace(peer->serial, peer);
    peer->dial(list.addresses[*candidate], list.attempts[*candidate]++, Dialer::kDialTimeout);
  }
}

std::optional<Ending> PeerLinks::objection(const Peer& peer) {
  // Of a node's link to itself, whichever end finishes first finds the other still shaking hands.
  for (const auto& [serial, other] : peer.list ? answering_ : dialling_) {
    if (!peer.faces(*other)) continue;
    close(*other, Ending::kSelf);
    return Ending::kSelf;
  }
  if (!peer.list) return inbound_ < options_.max_inbound ? std::nullopt : std::optional(Ending::kNoRoom);
  if (discovered(peer)) return std::nullopt;  // a peer may be visited too
  const bool duplicate = std::ranges::any_of(peers_, [&](const PeerPtr& other) {
    return other && other->list == peer.list && other->remote() == peer.remote() && peer.remote().port() != 0;
  });
  return duplicate ? std::optional(Ending::kDuplicate) : std::nullopt;
}

void PeerLinks::established(PeerSocket& link) {
  const PeerPtr peer = share(link);
  poll_endpoint();  // or a drop that still waits could hit the next link to get its id
  if (const auto why = objection(*peer)) return close(*peer, *why);
  const Now now = read_clocks();
  const bool listed = peer->list != nullptr && !discovered(*peer);
  if (listed && !peer->list->dialer.connected(now.time, peer->candidate)) {
    return forget(*peer, Ending::kNoRoom);
  }
  if (listed) close_surplus(*peer->list);
  (peer->list ? dialling_ : answering_).erase(peer->serial);
  if (!peer->list) ++inbound_;

  auto gap = std::ranges::find(peers_, nullptr);
  if (gap == peers_.end()) gap = peers_.emplace(gap);
  *gap = peer;
  peer->id = static_cast<PeerId>(gap - peers_.begin());
  peer->since = now.time;

  if (options_.opened) options_.opened(status_of(*peer));
  endpoint_.connected(now, *peer->id, link_info(*peer));
  writable(*peer);
}

void PeerLinks::close_surplus(DialList& list) {
  const auto spare = list.dialer.poll_surplus();
  if (!spare) return;
  const auto found = std::ranges::find_if(
      peers_, [&](const PeerPtr& peer) { return peer && peer->list == &list && peer->candidate == *spare; });
  close(**found, Ending::kNoRoom);
}

void PeerLinks::close(Peer& peer, Ending why) {
  const Now now = read_clocks();
  if (peer.list && !discovered(peer)) peer.list->dialer.closed(now.time, peer.candidate, is_lasting(why));
  tell_discovery(now, peer, why);
  if (peer.id) endpoint_.disconnected(now, *peer.id);
  forget(peer, why);
}

void PeerLinks::forget(Peer& peer, Ending why) {
  const PeerPtr keep = share(peer);
  peer.close();
  for (Duty* duty : duties()) duty->queue.remove(keep);
  (peer.list ? dialling_ : answering_).erase(peer.serial);
  if (peer.id) peers_[static_cast<std::size_t>(*peer.id)] = nullptr;
  if (peer.id && !peer.list) --inbound_;
  if (options_.closed) options_.closed(status_of(peer), why);
  if (peer.id || peer.list) wake();
}

PeerLinks::Peer* PeerLinks::find(PeerId peer) const {
  const auto index = static_cast<std::size_t>(peer);
  return index < peers_.size() ? peers_[index].get() : nullptr;
}

LinkStatus PeerLinks::status_of(const Peer& peer) {
  return {.peer = peer.id,
          .direction = peer.list ? peer.list->direction : Direction::kInbound,
          .address = peer.list ? peer.list->addresses[peer.candidate] : Address::of(peer.remote()),
          .local = Address::of(peer.local()),
          .since = peer.since,
          .traffic = peer.traffic(),
          .errand = peer.errand};
}

std::optional<LinkStatus> PeerLinks::status(PeerId peer) const {
  const Peer* found = find(peer);
  return found ? std::optional(status_of(*found)) : std::nullopt;
}

}  // namespace larkspur
