// Finding peers and letting them in: a pure state machine that stands between a node's links and its relay.
//
// The relay sees a link only once both ends want it. Until then, and for all of a visit, the link is in the
// lobby, where it may say one thing and stay 3 s. A stranger can make a node hold `kLobbySize` such links,
// send about 9 kB of addresses a second to its network group, and dial that group once a minute in vain.
// A message of unknown type is charged as waste and skipped. It neither extends a stay nor makes a peer
// useful.
//
// One machine (an IPv4 address or an IPv6 /64) gets an eighth of the inbound slots, or 8 if that is more, and
// as many seats in the lobby. That leaves room for the nodes behind a carrier's NAT or a Tor exit. An address
// that may be the operator's own gateway has no such limit.
//
// A peer that misbehaves is kept out by its machine's address, for 10 minutes, or for 30 s off the internet.
// 127.0.0.1 and ::1 are never kept out, since a whole test network dials from there.
#pragma once

#include "peers/eviction.hpp"
#include "peers/scout.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/links/waste_budget.hpp"

namespace larkspur {

class Discovery final : public Endpoint {
 public:
  // One more inbound link pushes out the oldest. The shell must accept more than `max_inbound` plus this.
  static constexpr std::size_t kLobbySize = 256;
  static constexpr std::size_t slots_for_one_machine(std::size_t max_inbound) {
    return std::max<std::size_t>(max_inbound / 8, 8);
  }

  struct Options {
    bool discovers = true;  // false: it dials nobody and keeps no addresses, but still answers and evicts
    std::size_t seeds = 0;
    std::size_t outbound = 8;
    std::size_t max_inbound = 120;
    bool listens = false;
  };

  // `relay` must outlive it. `seed` must be secret and fresh at each start.
  Discovery(Time now, Endpoint& relay, Options options, const std::optional<SavedBook>& saved,
            const RandomSeed& seed);

  // Where a public node listens. With no IP address, peers take the one that they see.
  void advertise(const NetAddress& address) { own_ = address; }
  // The relay's lasting first hops. The first that is linked keeps its slot whatever its rank.
  void keep_first_hop(std::span<const AddressKey> first_hops);

  // Poll it along with `poll_drop`. A dial ends in `connected`, with its ticket, or in `dial_failed`.
  std::optional<Dial> poll_dial(Time now) {
    return options_.discovers ? scout_.poll_dial(now) : std::nullopt;
  }
  void dial_failed(Time now, DialTicket ticket, DialFailure failure) { scout_.failed(now, ticket, failure); }
  // In place of `disconnected`, for a peer that sent what does not parse.
  void misbehaved(Now now, PeerId peer) { forget(now, peer, true); }

  // Whether the relay has been shown this link.
  bool is_relaying(PeerId peer) const { return stage_of(peer) == Stage::kRelaying; }
  const AddressBook& book() const { return scout_.book(); }
  SavedBook save() const { return scout_.save(); }
  // The addresses of the outbound peers that it has found.
  std::vector<NetAddress> outbound() const;

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override { forget(now, peer, false); }
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  void tick(Now now) override;
  Time deadline() const override;
  std::optional<PeerId> poll_ready() override { return ready_.empty() ? relay_.poll_ready() : ready_.pop(); }
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override;

 private:
  enum class Stage : std::uint8_t { kClosed, kCalling, kAnswering, kLeaving, kRelaying };
  enum class Place : std::uint8_t { kLobby, kSlot };
  struct Peer {
    Stage stage = Stage::kClosed;
    bool tenant = false;  // it takes an inbound slot
    bool came_on_a_turn = false;
    bool idle = true;
    std::uint8_t news_left = 0;  // addresses that we may still send it, or take from it, unasked
    std::uint16_t wanted = 0;    // addresses that we asked it for
    Fifo<wire::Message> output;
    std::uint64_t rank = 0;  // peers/eviction.hpp
    Time since{};
    WasteBudget waste;  // in the lobby
    LinkInfo link;
    NetAddress machine;  // of an inbound link that the limits count
  };

  Peer& at(PeerId peer) { return peers_[static_cast<std::size_t>(peer)]; }
  Stage stage_of(PeerId peer) const;
  void send(PeerId peer, wire::Message message);
  // If this machine has all the inbound slots, or all the seats in the lobby, that it may: its oldest there.
  std::optional<PeerId> oldest_at_limit(const NetAddress& remote, Place place) const;
  void start_relaying(Now now, PeerId peer);
  void drop(Now now, PeerId peer, Drop::Why why);
  void forget(Now now, PeerId peer, bool misbehaved);
  void take_relayed(Now now, PeerId peer, wire::Message&& message);

  // discovery_gossip.cpp
  void introduce(PeerId peer);
  void answer(Now now, PeerId peer, const wire::Introduce& introduction);
  bool admit(Now now, PeerId peer, bool urgent);
  void take_answer(Now now, PeerId peer, const wire::Addresses& answer);
  void take_news(Now now, PeerId peer, const wire::Addresses& news);
  void spread_news(const NetAddress& address);

  Endpoint& relay_;
  Options options_;
  Now now_;  // of the last input
  std::vector<Peer> peers_;
  Fifo<PeerId> ready_;
  Fifo<Drop> drops_;
  std::vector<PeerId> lobby_;    // inbound, oldest first
  std::vector<PeerId> calling_;  // outbound, oldest first
  Time lobby_due_ = kNever;
  std::size_t tenants_ = 0;
  Random random_;
  Scout scout_;
  std::optional<NetAddress> own_;
  BanList banned_;
  std::vector<Allowance> answer_budgets_;  // in addresses, by a keyed hash of the asker's group
  Allowance urgent_evictions_;
};

}  // namespace larkspur
