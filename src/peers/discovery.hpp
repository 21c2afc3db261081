// Finds peers and lets them in. It is a pure state machine that stands between a node's links and its relay.
//
// A new link is *pending* until both ends want it, and only then is it shown to the relay. This class speaks
// the two messages that decide this, `Introduce` and `Addresses`. `OutboundSelector` chooses whom to dial,
// `InboundSlots` whom to admit, and `AddressServer` which addresses to give out.
//
// A *visit* is a link that stays pending until it ends, so it takes no slot. A visitor may bring stems before
// it introduces itself. That is how payments come from senders who hide behind Tor.
//
// A *quiet link* carries only its dialler's own stems. It begins with the relay's `Hello`, which says so, and
// no address crosses it. `QuietHops` chooses ours and `QuietPlaces` admits those of others. Neither can
// change what the three classes above do, so spies can't read the quiet links from that.
//
// A pending link may introduce itself once, and stay 3 s. Up to 64 KiB of unknown messages are skipped,
// or 1 KiB if we dialled. They neither extend the stay nor make a peer count as active. At most, a stranger
// can make a node:
//
// - hold `kMostPending` pending links, and push out others' only while their machine has more than its own;
// - take `kMostInAVisit` transactions on each, or check one forged one;
// - send about 9 kB of addresses a second to the stranger's network group;
// - dial that group once a minute in vain.
//
// A peer that misbehaves is banned by its machine's address, for 10 minutes, or for 30 s off the internet.
// 127.0.0.1 and ::1 are never banned, since a whole test network dials from there.
// Many visitors share a Tor exit's address. So a ban refuses slots but no visits, and no visit causes one.
#pragma once

#include <functional>

#include "peers/address_server.hpp"
#include "peers/inbound_slots.hpp"
#include "peers/outbound_selector.hpp"
#include "peers/pending_links.hpp"
#include "peers/quiet_hops.hpp"
#include "peers/quiet_places.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

class Discovery final : public Endpoint {
 public:
  // One more inbound link pushes one out.
  static constexpr std::size_t kMostPending = PendingLinks::kMostInbound;
  static constexpr std::size_t kMostInAVisit = wire::kMaxBodies;  // transactions

  static constexpr std::size_t kHops = 2;

  // The inbound connections that the shell must accept, so that it never refuses one itself.
  static constexpr std::size_t most_connections(std::size_t max_inbound) {
    return max_inbound + QuietPlaces::most_beside(max_inbound) + 2 * kMostPending;
  }
  // How many of a node's outbound links are quiet. It keeps four for peers, or it would be easy to cut off.
  static constexpr std::size_t hops_among(std::size_t links) { return links >= 4 + kHops ? kHops : 0; }

  struct Options {
    bool discovers = true;  // false: it dials nobody and keeps no addresses, but still answers and evicts
    std::size_t seeds = 0;
    std::size_t outbound = 8;  // links, of both kinds
    std::size_t max_inbound = 120;
    bool listens = false;
    std::size_t hops = 0;  // those of the outbound links that are quiet
    std::size_t quiet_places = QuietPlaces::most_beside(max_inbound);

    std::size_t peers() const { return outbound - hops; }
  };

  // `relay` must outlive it. `seed` must be secret and fresh at each start.
  Discovery(Time now, Endpoint& relay, Options options, const std::optional<SavedBook>& saved,
            const RandomSeed& seed, const std::optional<SavedHops>& saved_hops = {});

  // Where a public node listens. With no IP address, peers take the one that they see.
  void advertise(const NetAddress& address) { own_ = address; }
  // Visitors who ask are told that it serves wallets there.
  void advertise_gateway(std::uint16_t port) { gateway_port_ = port; }
  // It no longer dials these, keeps them or passes them on. The shell must first have closed their links, and
  // must refuse their calls.
  void exclude(Time now, const BannedRanges& ranges);
  // The newest peers beyond that many are dropped.
  void set_max_inbound(Now now, std::size_t slots);
  // The relay's lasting first hops. The first that is linked keeps its slot whatever its rank.
  void keep_first_hop(std::span<const AddressKey> first_hops);

  // Called just before a hop is given its first payment, so that `save_hops` can reach the disk first.
  void before_first_use(std::function<void()> save) { before_first_use_ = std::move(save); }

  // Poll it along with `poll_drop`. A dial ends in `connected`, with its ticket, or in `dial_failed`.
  std::optional<Dial> poll_dial(Time now);
  void dial_failed(Time now, DialTicket ticket, DialFailure failure);
  bool dials_reserve(DialTicket ticket) const { return hops_.is_reserve(ticket); }
  bool is_reserve(PeerId peer) const { return peers_[static_cast<std::size_t>(peer)].link.reserve; }
  // In place of `disconnected`, for a peer that sent what does not parse.
  void misbehaved(Now now, PeerId peer) { forget(now, peer, true); }

  // Whether the relay has been shown this link.
  bool is_relaying(PeerId peer) const { return stage_of(peer) == Stage::kRelaying; }
  const AddressBook& book() const { return selector_.book(); }
  const InboundSlots& slots() const { return slots_; }
  const QuietPlaces& quiet_places() const { return quiet_places_; }
  const Options& options() const { return options_; }
  SavedBook save() const { return selector_.save(); }
  SavedHops save_hops() const { return hops_.save(); }
  // The addresses of the outbound peers that it has found.
  std::vector<NetAddress> outbound() const;
  // Its own quiet links that are up, whoever dialled them for it.
  std::vector<PeerId> quiet_links() const;

  Duration standing_of(Time now, const NetAddress& remote) const override {
    return slots_.standing_of(now, remote);
  }
  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override { forget(now, peer, false); }
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  bool receive_visit(Now now, const wire::Stem& stem) override { return relay_.receive_visit(now, stem); }
  void tick(Now now) override;
  Time deadline() const override;
  std::optional<PeerId> poll_ready() override { return ready_.empty() ? relay_.poll_ready() : ready_.pop(); }
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override;
  bool wants_receipt(Time now, PeerId peer) override {
    return is_relaying(peer) && relay_.wants_receipt(now, peer);
  }
  void acknowledged(Time now, PeerId peer, Duration took) override { relay_.acknowledged(now, peer, took); }
  bool wasteful(PeerId peer) const override { return is_relaying(peer) && relay_.wasteful(peer); }
  std::span<const PeerId> replaceable() const override { return relay_.replaceable(); }

 private:
  // All but the first and the last are pending. One that is leaving has been told goodbye.
  enum class Stage : std::uint8_t { kClosed, kCalling, kAnswering, kLeaving, kRelaying };
  struct Peer {
    Stage stage = Stage::kClosed;
    bool lacks_ledger = false;  // as it last told the relay
    bool asks_for_gateway = false;
    std::uint8_t news_left = 0;  // addresses that we may still send it, or take from it, unasked
    std::uint16_t wanted = 0;    // addresses that we asked it for
    Fifo<wire::Message> output;
    Time since{};
    std::size_t skipped = 0;  // bytes of unknown messages, while it is pending
    std::size_t brought = 0;  // transactions, as a visitor
    LinkInfo link;
  };

  Peer& at(PeerId peer) { return peers_[static_cast<std::size_t>(peer)]; }
  Stage stage_of(PeerId peer) const;
  std::vector<PeerId> found_and_replaceable() const;
  void send(PeerId peer, wire::Message message);
  void introduce(Time now, PeerId peer);
  void tell_of_expected_peers();
  void tell_of_known_nodes();
  void answer(Now now, PeerId peer, const wire::Introduce& introduction);
  bool admit(Now now, PeerId peer, bool urgent);
  void take_hello(Now now, PeerId peer, const wire::Hello& hello);
  bool admit_quietly(Now now, PeerId peer);
  void reach_hop(Now now, PeerId peer, DialTicket ticket);
  void review_reserve(Now now);
  void dismiss(Now now, DialTicket ticket);
  void start_relaying(Now now, PeerId peer);
  void take_visitors_stem(Now now, PeerId peer, const wire::Stem& stem);
  void take_answer(Now now, PeerId peer, const wire::Addresses& answer);
  void take_relayed(Now now, PeerId peer, wire::Message&& message);
  void take_news(Now now, PeerId peer, const wire::Addresses& news);
  void spread_news(const NetAddress& address);
  void drop(Now now, PeerId peer, Drop::Why why);
  void forget(Now now, PeerId peer, bool misbehaved);

  Endpoint& relay_;
  Options options_;
  Now now_;  // of the last input
  std::vector<Peer> peers_;
  Fifo<PeerId> ready_;
  Fifo<Drop> drops_;
  PendingLinks pending_;
  Random random_;
  OutboundSelector selector_;
  QuietHops hops_;
  std::function<void()> before_first_use_;
  InboundSlots slots_;
  QuietPlaces quiet_places_;
  AddressServer server_;
  std::optional<NetAddress> own_;
  std::uint16_t gateway_port_ = 0;
  BanList banned_;
};

}  // namespace larkspur
