// How links pass through the lobby to the relay. discovery_gossip.cpp has what is said there.
#include "peers/discovery.hpp"

#include "peers/network_group.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestInLobby = 3s;
constexpr Rate kUrgentEvictions{2s, 4};
constexpr std::size_t kAnswerBudgets = 64;
constexpr Rate kAddressesAnswered{2ms, 4096};

}  // namespace

Discovery::Discovery(Time now, Endpoint& relay, Options options, const std::optional<SavedBook>& saved,
                     const RandomSeed& seed)
    : relay_(relay),
      options_(options),
      now_{now},
      random_(seed),
      scout_(now, {options.outbound, options.seeds, options.listens}, saved, random_),
      answer_budgets_(options.listens ? kAnswerBudgets : 1, Allowance(kAddressesAnswered)),
      urgent_evictions_(kUrgentEvictions) {}

Discovery::Stage Discovery::stage_of(PeerId peer) const {
  const auto index = static_cast<std::size_t>(peer);
  return index < peers_.size() ? peers_[index].stage : Stage::kClosed;
}

void Discovery::keep_first_hop(std::span<const AddressKey> first_hops) {
  for (const AddressKey address : first_hops) {
    for (const Peer& peer : peers_) {
      if (peer.stage != Stage::kRelaying || !peer.link.ticket || peer.link.address != address) continue;
      return scout_.keep_as_first_hop(*peer.link.ticket);
    }
  }
}

std::vector<NetAddress> Discovery::outbound() const {
  std::vector<NetAddress> addresses;
  for (const Peer& peer : peers_) {
    if (peer.stage == Stage::kRelaying && peer.link.ticket) addresses.push_back(peer.link.remote);
  }
  return addresses;
}

void Discovery::connected(Now now, PeerId peer, LinkInfo link) {
  forget(now, peer, false);
  peers_.resize(std::max(peers_.size(), static_cast<std::size_t>(peer) + 1));
  at(peer) = {.since = now.time, .link = link};
  if (!link.ticket && (link.direction == Direction::kOutbound || link.invited)) {
    return start_relaying(now, peer);
  }
  lobby_due_ = std::min(lobby_due_, now.time + kLongestInLobby);
  if (link.ticket) {
    at(peer).stage = Stage::kCalling;
    calling_.push_back(peer);
    return introduce(peer);
  }
  const auto own_oldest = oldest_at_limit(link.remote, Place::kLobby);
  at(peer).stage = Stage::kAnswering;
  at(peer).machine = machine_of(link.remote);
  lobby_.push_back(peer);
  if (banned_.has(now.time, at(peer).machine)) return drop(now, peer, Drop::Why::kUnwanted);
  if (own_oldest) drop(now, *own_oldest, Drop::Why::kUnwanted);
  if (lobby_.size() > kLobbySize) drop(now, lobby_.front(), Drop::Why::kUnwanted);
}

std::optional<PeerId> Discovery::oldest_at_limit(const NetAddress& remote, Place place) const {
  if (may_be_gateway(remote)) return std::nullopt;
  const NetAddress machine = machine_of(remote);
  std::size_t count = 0;
  const Peer* oldest = nullptr;
  for (const Peer& other : peers_) {
    if (other.machine != machine || other.tenant != (place == Place::kSlot)) continue;
    ++count;
    if (oldest == nullptr || other.since < oldest->since) oldest = &other;
  }
  if (count < slots_for_one_machine(options_.max_inbound)) return std::nullopt;
  return static_cast<PeerId>(oldest - peers_.data());
}

void Discovery::start_relaying(Now now, PeerId peer) {
  std::erase(lobby_, peer);
  std::erase(calling_, peer);
  at(peer).stage = Stage::kRelaying;
  relay_.connected(now, peer, at(peer).link);
}

void Discovery::receive(Now now, PeerId peer, wire::Message&& message) {
  now_ = now;
  const Stage stage = stage_of(peer);
  if (stage == Stage::kRelaying) return take_relayed(now, peer, std::move(message));
  if (stage == Stage::kClosed) return;
  if (const auto* unknown = std::get_if<wire::Unknown>(&message)) {
    const std::size_t bytes = tuning::kChatterBytes + unknown->fields.size();
    if (!at(peer).waste.spend(now.time, bytes)) drop(now, peer, Drop::Why::kMisbehaved);
    return;
  }

  const auto* introduction = std::get_if<wire::Introduce>(&message);
  const auto* addresses = std::get_if<wire::Addresses>(&message);
  if (stage == Stage::kAnswering && introduction != nullptr) return answer(now, peer, *introduction);
  if (stage == Stage::kCalling && addresses != nullptr) return take_answer(now, peer, *addresses);
  if (stage != Stage::kAnswering || !std::holds_alternative<wire::Hello>(message)) {
    return drop(now, peer, Drop::Why::kMisbehaved);
  }
  // A node that was told whom to dial can't be pointed elsewhere.
  if (!admit(now, peer, true)) return drop(now, peer, Drop::Why::kUnwanted);
  relay_.receive(now, peer, std::move(message));
}

void Discovery::take_relayed(Now now, PeerId peer, wire::Message&& message) {
  if (const auto* news = std::get_if<wire::Addresses>(&message)) return take_news(now, peer, *news);
  if (std::holds_alternative<wire::Introduce>(message)) return drop(now, peer, Drop::Why::kMisbehaved);
  Peer& state = at(peer);
  if (!std::holds_alternative<wire::KeepAlive>(message) && !std::holds_alternative<wire::Hello>(message) &&
      !std::holds_alternative<wire::Unknown>(message)) {
    state.idle = false;
  }
  relay_.receive(now, peer, std::move(message));
}

void Discovery::tick(Now now) {
  now_ = now;
  if (now.time >= lobby_due_) {
    lobby_due_ = kNever;
    for (const std::vector<PeerId>* waiting : {&lobby_, &calling_}) {
      while (!waiting->empty() && now.time >= at(waiting->front()).since + kLongestInLobby) {
        drop(now, waiting->front(), Drop::Why::kSilent);
      }
      if (!waiting->empty()) lobby_due_ = std::min(lobby_due_, at(waiting->front()).since + kLongestInLobby);
    }
  }
  if (now.time >= relay_.deadline()) relay_.tick(now);
}

Time Discovery::deadline() const {
  return std::min({relay_.deadline(), lobby_due_, options_.discovers ? scout_.deadline() : kNever});
}

void Discovery::send(PeerId peer, wire::Message message) {
  at(peer).output.push(std::move(message));
  ready_.push(peer);
}

std::optional<wire::Message> Discovery::poll_transmit(Now now, PeerId peer) {
  const Stage stage = stage_of(peer);
  if (stage == Stage::kClosed) return std::nullopt;
  if (!at(peer).output.empty()) return at(peer).output.pop();
  return stage == Stage::kRelaying ? relay_.poll_transmit(now, peer) : std::nullopt;
}

std::optional<Drop> Discovery::poll_drop() {
  if (!drops_.empty()) return drops_.pop();
  const auto drop = relay_.poll_drop();
  if (drop) forget(now_, drop->peer, drop->why == Drop::Why::kMisbehaved);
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
  tenants_ -= gone.tenant ? 1 : 0;
  if (gone.stage == Stage::kRelaying) {
    relay_.disconnected(now, peer);
    if (link.ticket) scout_.lost(now.time, *link.ticket, misbehaved);
  } else {
    std::erase(lobby_, peer);
    std::erase(calling_, peer);
    if (link.ticket)
      scout_.failed(now.time, *link.ticket, misbehaved ? DialFailure::kLasting : DialFailure::kBusy);
  }
  if (misbehaved && !is_localhost(link.remote)) {
    banned_.ban(machine_of(link.remote), now.time + ban_for(link.remote));
  }
}

}  // namespace larkspur
