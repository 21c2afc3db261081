#include "peers/discovery.hpp"

#include "larkspur/protocol/codec.hpp"

#include "peers/network_group.hpp"

namespace larkspur {
namespace {

// In a network this small, every new public node matters to everybody, and is passed on at once.
constexpr std::size_t kSmallNetwork = 32;
// No budget pays for these bytes, and a peer can get itself dialled every few seconds.
constexpr std::size_t kSkippedOnADial = 1024;
// Quiet links have their own chance, so that not even the order of an answer depends on them.
constexpr std::uint64_t kHopsStream = 1;
constexpr std::uint64_t kPlacesStream = 2;

}  // namespace

Discovery::Discovery(Time now, Endpoint& relay, Options options, const std::optional<SavedBook>& saved,
                     const RandomSeed& seed, const std::optional<SavedHops>& saved_hops)
    : relay_(relay),
      options_(options),
      now_{now},
      random_(seed),
      selector_(now,
                {.slots = options.peers(),
                 .seeds = options.seeds,
                 .listens = options.listens,
                 .asks_anchors = options.hops > (saved_hops ? saved_hops->hops.size() : 0)},
                saved, random_),
      hops_(options.hops, selector_, saved_hops, random_.about({}, kHopsStream)),
      slots_(options.max_inbound, random_),
      quiet_places_(options.quiet_places, random_.about({}, kPlacesStream)),
      server_(selector_.book(), random_, options.listens) {
  tell_of_known_nodes();
}

// The relay waits to meet half of them. A second peer in one group must bring it no nearer to that.
void Discovery::tell_of_expected_peers() {
  if (!options_.discovers) return;
  relay_.expect_peers(book().groups_known(options_.peers()) + 2 * selector_.table().repeated_groups());
}

void Discovery::tell_of_known_nodes() {
  tell_of_expected_peers();
  if (options_.hops > 0) relay_.expect_hops(hops_.expected());
}

void Discovery::exclude(Time now, const BannedRanges& ranges) {
  selector_.exclude(now, ranges);
  hops_.drop_excluded();
  tell_of_known_nodes();
}

void Discovery::set_max_inbound(Now now, std::size_t slots) {
  options_.max_inbound = slots;
  for (const PeerId peer : slots_.resize(slots)) drop(now, peer, Drop::Why::kUnwanted);
}

Discovery::Stage Discovery::stage_of(PeerId peer) const {
  const auto index = static_cast<std::size_t>(peer);
  return index < peers_.size() ? peers_[index].stage : Stage::kClosed;
}

void Discovery::keep_first_hop(std::span<const AddressKey> first_hops) {
  for (const AddressKey address : first_hops) {
    for (const Peer& peer : peers_) {
      if (peer.stage != Stage::kRelaying || !peer.link.ticket || peer.link.quiet ||
          peer.link.address != address)
        continue;
      return selector_.keep_as_first_hop(*peer.link.ticket);
    }
  }
}

std::vector<NetAddress> Discovery::outbound() const {
  std::vector<NetAddress> addresses;
  for (const Peer& peer : peers_) {
    if (peer.stage == Stage::kRelaying && peer.link.ticket && !peer.link.quiet)
      addresses.push_back(peer.link.remote);
  }
  return addresses;
}

std::vector<PeerId> Discovery::quiet_links() const {
  std::vector<PeerId> links;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const LinkInfo& link = peers_[index].link;
    if (link.quiet && link.direction == Direction::kOutbound) links.push_back(static_cast<PeerId>(index));
  }
  return links;
}

std::vector<PeerId> Discovery::found_and_replaceable() const {
  std::vector<PeerId> found;
  std::ranges::copy_if(replaceable(), std::back_inserter(found), [&](PeerId peer) {
    return peers_[static_cast<std::size_t>(peer)].link.ticket.has_value();
  });
  return found;
}

std::optional<Dial> Discovery::poll_dial(Time now) {
  if (!options_.discovers) return std::nullopt;
  selector_.set_replaceable(now, found_and_replaceable().size());
  if (const auto dial = selector_.poll_dial(now)) return dial;
  const bool may_change = options_.hops > 0 && now >= hops_.deadline();
  const auto dial = hops_.poll_dial({now, now_.minute});
  if (may_change) relay_.expect_hops(hops_.expected());
  return dial;
}

void Discovery::dial_failed(Time now, DialTicket ticket, DialFailure failure) {
  if (!QuietHops::owns(ticket)) return selector_.failed(now, ticket, failure);
  hops_.closed(now, ticket, failure);
  relay_.expect_hops(hops_.expected());
}

void Discovery::connected(Now now, PeerId peer, LinkInfo link) {
  forget(now, peer, false);
  peers_.resize(std::max(peers_.size(), static_cast<std::size_t>(peer) + 1));
  at(peer) = {.since = now.time, .link = link};
  if (!link.ticket && (link.direction == Direction::kOutbound || link.invited)) {
    return start_relaying(now, peer);
  }
  if (link.ticket && QuietHops::owns(*link.ticket)) return reach_hop(now, peer, *link.ticket);
  if (link.ticket) {
    at(peer).stage = Stage::kCalling;
    pending_.add_outbound(now.time, peer);
    return introduce(now.time, peer);
  }
  at(peer).stage = Stage::kAnswering;
  if (const auto machine = machine_of(link.remote).ip; !may_be_gateway(link.remote))
    at(peer).link.address = AddressKey{load<std::uint64_t>(machine, 0) ^ load<std::uint64_t>(machine, 8)};
  if (const auto pushed_out =
          pending_.add_inbound(now.time, peer, link.remote, standing_of(now.time, link.remote)))
    drop(now, *pushed_out, Drop::Why::kUnwanted);
}

void Discovery::reach_hop(Now now, PeerId peer, DialTicket ticket) {
  at(peer).stage = Stage::kCalling;
  at(peer).link.quiet = true;
  at(peer).link.reserve = hops_.is_reserve(ticket);
  at(peer).link.awaits_admission = true;
  const auto unwanted = hops_.connected(now, ticket);
  relay_.expect_hops(hops_.expected());
  if (unwanted) dismiss(now, *unwanted);
  if (unwanted != ticket) start_relaying(now, peer);
  review_reserve(now);
}

void Discovery::review_reserve(Now now) {
  if (const auto surplus = hops_.want_reserve(relay_.wants_reserve(now.time))) dismiss(now, *surplus);
}

// Closes a link whose ticket is free already.
void Discovery::dismiss(Now now, DialTicket ticket) {
  const auto peer =
      std::ranges::find(peers_, std::optional(ticket), [](const Peer& each) { return each.link.ticket; });
  peer->link.ticket.reset();
  drop(now, static_cast<PeerId>(peer - peers_.begin()), Drop::Why::kUnwanted);
}

void Discovery::introduce(Time now, PeerId peer) {
  const LinkInfo& link = at(peer).link;
  wire::Introduce introduction = selector_.reached(now, *link.ticket, link.remote);
  if (own_) introduction.listens_at = may_share(*own_, link.remote) ? *own_ : NetAddress{.port = own_->port};
  at(peer).wanted = introduction.wanted;
  send(peer, introduction);
}

void Discovery::answer(Now now, PeerId peer, const wire::Introduce& introduction) {
  using enum wire::Introduce::Purpose;
  using enum wire::Addresses::Kind;
  const NetAddress asker = at(peer).link.remote;
  const bool wants_link = introduction.purpose != kVisit;
  const bool admitted = wants_link && admit(now, peer, introduction.purpose == kLinkUrgently);
  if (admitted) {
    at(peer).news_left = wire::kMaxNews;
  } else {
    at(peer).stage = Stage::kLeaving;
  }
  if (!admitted && at(peer).asks_for_gateway && gateway_port_ != 0)
    send(peer, wire::GatewayPort{gateway_port_});
  send(peer, wire::Addresses{admitted ? kWelcome : kGoodbye,
                             server_.answer(now.time, asker, introduction.wanted, wants_link && !admitted)});
  if (options_.discovers && introduction.listens_at.port != 0 && !banned_.has(now.time, machine_of(asker))) {
    selector_.hear_caller(now.time, asker, introduction.listens_at);
  }
}

bool Discovery::admit(Now now, PeerId peer, bool urgent) {
  if (banned_.has(now.time, machine_of(at(peer).link.remote))) return false;
  const auto [admitted, evicted] = slots_.admit(now.time, peer, at(peer).link.remote, at(peer).since, urgent);
  if (evicted) drop(now, *evicted, Drop::Why::kUnwanted);
  if (admitted) start_relaying(now, peer);
  return admitted;
}

bool Discovery::admit_quietly(Now now, PeerId peer) {
  if (banned_.has(now.time, machine_of(at(peer).link.remote))) return false;
  const auto [admitted, evicted] = quiet_places_.admit(now.time, peer, at(peer).link.remote);
  for (const PeerId other : evicted) drop(now, other, Drop::Why::kUnwanted);
  at(peer).link.quiet = true;
  if (admitted) start_relaying(now, peer);
  return admitted;
}

// A node that was told whom to dial can't be pointed elsewhere, so it is urgent.
void Discovery::take_hello(Now now, PeerId peer, const wire::Hello& hello) {
  const bool quiet = (hello.features & wire::kQuiet) != 0;
  if (quiet ? admit_quietly(now, peer) : admit(now, peer, true)) return relay_.receive(now, peer, hello);
  drop(now, peer, Drop::Why::kUnwanted);
}

void Discovery::start_relaying(Now now, PeerId peer) {
  pending_.remove(peer);
  at(peer).stage = Stage::kRelaying;
  relay_.connected(now, peer, at(peer).link);
}

void Discovery::receive(Now now, PeerId peer, wire::Message&& message) {
  now_ = now;
  const Stage stage = stage_of(peer);
  if (stage == Stage::kRelaying) return take_relayed(now, peer, std::move(message));
  if (stage == Stage::kClosed) return;
  if (const auto* unknown = std::get_if<wire::Unknown>(&message)) {
    at(peer).skipped += wire::kFrameOverhead + unknown->fields.size();
    if (at(peer).skipped > (stage == Stage::kCalling ? kSkippedOnADial : wire::kMaxMessageSize))
      drop(now, peer, Drop::Why::kMisbehaved);
    return;
  }

  const auto* introduction = std::get_if<wire::Introduce>(&message);
  const auto* addresses = std::get_if<wire::Addresses>(&message);
  const auto* stem = std::get_if<wire::Stem>(&message);
  const auto* hello = std::get_if<wire::Hello>(&message);
  if (stage == Stage::kAnswering && std::holds_alternative<wire::GetGateway>(message) &&
      !std::exchange(at(peer).asks_for_gateway, true))
    return;
  if (stage == Stage::kAnswering && stem != nullptr) return take_visitors_stem(now, peer, *stem);
  if (stage == Stage::kAnswering && introduction != nullptr) return answer(now, peer, *introduction);
  if (stage == Stage::kCalling && addresses != nullptr) return take_answer(now, peer, *addresses);
  if (stage == Stage::kAnswering && hello != nullptr) return take_hello(now, peer, *hello);
  drop(now, peer, Drop::Why::kMisbehaved);
}

void Discovery::take_visitors_stem(Now now, PeerId peer, const wire::Stem& stem) {
  at(peer).brought += std::max<std::size_t>(stem.transactions.size(), 1);
  if (at(peer).brought > kMostInAVisit || !relay_.receive_visit(now, stem))
    drop(now, peer, Drop::Why::kMisbehaved);
}

void Discovery::take_answer(Now now, PeerId peer, const wire::Addresses& answer) {
  if (answer.kind == wire::Addresses::Kind::kNews || answer.addresses.size() > at(peer).wanted) {
    return drop(now, peer, Drop::Why::kMisbehaved);
  }
  const DialTicket ticket = *at(peer).link.ticket;
  if (const auto dead = found_and_replaceable();
      !dead.empty() && answer.kind == wire::Addresses::Kind::kWelcome && selector_.needs_a_slot(ticket)) {
    if (at(dead.back()).lacks_ledger) selector_.note_replaced(now.time, at(dead.back()).link.remote);
    drop(now, dead.back(), Drop::Why::kSilent);
  }
  const OutboundSelector::Outcome outcome = selector_.answered(now.time, ticket, answer);
  hops_.hear(at(peer).link.remote, answer.addresses);
  tell_of_known_nodes();
  if (outcome.newly_tried) spread_news(at(peer).link.remote);
  if (!outcome.linked) return dismiss(now, ticket);
  at(peer).news_left = wire::kMaxNews;
  start_relaying(now, peer);
  if (outcome.displaced) dismiss(now, *outcome.displaced);
}

void Discovery::take_relayed(Now now, PeerId peer, wire::Message&& message) {
  if (const auto* news = std::get_if<wire::Addresses>(&message)) return take_news(now, peer, *news);
  if (std::holds_alternative<wire::Introduce>(message)) return drop(now, peer, Drop::Why::kMisbehaved);
  if (!std::holds_alternative<wire::KeepAlive>(message) && !std::holds_alternative<wire::Hello>(message) &&
      !std::holds_alternative<wire::Unknown>(message)) {
    slots_.mark_active(peer);
  }
  if (const LinkInfo& link = at(peer).link;
      link.quiet && link.ticket && std::holds_alternative<wire::Hello>(message))
    hops_.mark_admitted(*link.ticket);
  if (const auto* ledger = std::get_if<wire::LedgerStatus>(&message)) at(peer).lacks_ledger = ledger->lacking;
  relay_.receive(now, peer, std::move(message));
}

void Discovery::take_news(Now now, PeerId peer, const wire::Addresses& news) {
  Peer& source = at(peer);
  if (!source.link.ticket || news.kind != wire::Addresses::Kind::kNews || news.addresses.empty() ||
      news.addresses.size() > source.news_left) {
    return drop(now, peer, Drop::Why::kMisbehaved);
  }
  source.news_left -= news.addresses.size();
  selector_.hear(now.time, source.link.remote, news.addresses);
}

void Discovery::spread_news(const NetAddress& address) {
  if (book().tried().size() > kSmallNetwork) return;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    const auto id = static_cast<PeerId>(index);
    if (!slots_.holds(id) || at(id).news_left == 0 || !may_share(address, at(id).link.remote)) continue;
    --at(id).news_left;
    send(id, wire::Addresses{wire::Addresses::Kind::kNews, {untranslated(address)}});
  }
}

void Discovery::tick(Now now) {
  now_ = now;
  while (const auto peer = pending_.poll_expired(now.time)) drop(now, *peer, Drop::Why::kSilent);
  for (const PeerId peer : quiet_places_.review(now.time)) drop(now, peer, Drop::Why::kUnwanted);
  if (now.time >= relay_.deadline()) relay_.tick(now);
  review_reserve(now);
}

Time Discovery::deadline() const {
  const Time next_dial = options_.discovers ? std::min(selector_.deadline(), hops_.deadline()) : kNever;
  return std::min({relay_.deadline(), pending_.deadline(), next_dial});
}

void Discovery::send(PeerId peer, wire::Message message) {
  at(peer).output.push(std::move(message));
  ready_.push(peer);
}

std::optional<wire::Message> Discovery::poll_transmit(Now now, PeerId peer) {
  const Stage stage = stage_of(peer);
  if (stage == Stage::kClosed) return std::nullopt;
  if (!at(peer).output.empty()) return at(peer).output.pop();
  auto message = stage == Stage::kRelaying ? relay_.poll_transmit(now, peer) : std::nullopt;
  if (const LinkInfo& link = at(peer).link; link.quiet && link.ticket && message &&
                                            std::holds_alternative<wire::Stem>(*message) &&
                                            hops_.mark_used(*link.ticket) && before_first_use_)
    before_first_use_();
  return message;
}

std::optional<Drop> Discovery::poll_drop() {
  if (!drops_.empty()) return drops_.pop();
  const auto drop = relay_.poll_drop();
  if (!drop) return drop;
  if (drop->why == Drop::Why::kUnwanted && stage_of(drop->peer) == Stage::kRelaying && is_reserve(drop->peer))
    hops_.give_up_reserve(*std::exchange(at(drop->peer).link.ticket, std::nullopt));
  forget(now_, drop->peer, drop->why == Drop::Why::kMisbehaved);
  return drop;
}

void Discovery::drop(Now now, PeerId peer, Drop::Why why) {
  forget(now, peer, why == Drop::Why::kMisbehaved);
  drops_.push({peer, why});
}

void Discovery::forget(Now now, PeerId peer, bool misbehaved) {
  now_ = now;
  if (stage_of(peer) == Stage::kClosed) return;
  const Peer gone = std::exchange(at(peer), {});
  const LinkInfo& link = gone.link;
  slots_.release(now.time, peer, misbehaved);
  if (link.quiet) quiet_places_.release(now.time, peer);
  if (gone.stage == Stage::kRelaying) {
    relay_.disconnected(now, peer);
  } else {
    pending_.remove(peer);
  }
  if (link.ticket && gone.stage == Stage::kRelaying && !link.quiet) {
    selector_.lost(now.time, *link.ticket, misbehaved);
    tell_of_expected_peers();
  } else if (link.ticket) {
    dial_failed(now.time, *link.ticket, misbehaved ? DialFailure::kLasting : DialFailure::kBusy);
  }
  // Our hop may also be our inbound peer, and spies would see it being turned away.
  if (link.quiet && link.direction == Direction::kOutbound) return;
  const bool may_be_visitor = link.direction == Direction::kInbound && gone.stage != Stage::kRelaying;
  if (misbehaved && !may_be_visitor && !is_localhost(link.remote)) {
    banned_.ban(machine_of(link.remote), now.time + ban_for(link.remote));
  }
}

}  // namespace larkspur
