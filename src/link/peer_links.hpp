// All of a node's peer links, driving one `Endpoint` from one event-loop thread.
//
// Links come from listening and from dialling. This class never judges a peer: keep-alives and dropping
// the silent are the endpoint's. It closes a link only for a failed handshake or a frame that doesn't parse.
//
// Work is done in turns of a few milliseconds: links are read, the endpoint is ticked if that is due, and
// links are written. Between turns the rest of the event loop runs. A turn is made of steps, such as one
// message in or one write out, and every step is timed. Inbound links cost a stranger nothing, so:
//
// - All inbound links together get the same share of a turn as reading the outbound links does. That is also
//   the most that they get for each pass of the rest of the loop. So they take about half of the thread at
//   most while anything else has work, and all that is left otherwise.
// - Their share has three equal parts: newcomers (accepting, handshakes and discovery's lobby), reading, and
//   writing. So a storm of connections can't starve the links that are up, nor those the newcomers.
// - A long step that overruns a share is paid for out of the same share in the next turns.
// - Within each share, the link that has taken least time goes next: link/fair_queue.hpp.
//
// The endpoint must keep each call short. What it does for a peer in `tick` is charged to nobody.
#pragma once

#include <map>

#include "larkspur/chain.hpp"
#include "link/fair_queue.hpp"
#include "link/listener.hpp"
#include "link/peer_socket.hpp"
#include "peers/dialer.hpp"
#include "peers/discovery.hpp"

namespace larkspur {

// Why discovery dialled, if it did.
enum class Errand : std::uint8_t { kNone, kSeed, kVisit, kFound };

struct LinkStatus {
  std::optional<PeerId> peer;  // none before the handshake ends
  Direction direction = Direction::kOutbound;
  Address address;  // as it was dialled, or where it came from
  Address local;    // our end
  Time since{};
  Traffic traffic;
  Errand errand = Errand::kNone;
};

struct LinkOptions {
  const Chain* chain = nullptr;  // required; it must outlive the links
  wire::VersionRange versions = wire::kVersions;
  // Dialled in this order until `outbound` are up. The rest are spares, and repeats are ignored.
  std::vector<Address> connect;
  std::size_t outbound = 8;
  // Always dialled, in no slot, and shown to the endpoint as inbound: how a test's supernode reaches a
  // node that accepts no links.
  std::vector<Address> dial_as_inbound;
  // If the endpoint is this or stands in front of it: its dials are made too, with these as its seeds.
  Discovery* discovery = nullptr;
  std::vector<Address> seeds;
  std::optional<boost::asio::ip::address> dial_from;
  std::size_t max_inbound = 120;
  // Of inbound connections. One more pushes out the oldest, from its own host if there is one, so idle
  // sockets can't keep honest peers out.
  std::size_t max_handshakes = 256;
  Duration handshake_timeout = std::chrono::seconds(5);
  // A SOCKS5 proxy for every dial. Nothing is then dialled directly, and no name is looked up.
  std::optional<Tcp::endpoint> proxy;

  // All optional. `after_input` runs in each turn once the endpoint has had its input, before any output.
  std::function<void(Now)> after_input;
  std::function<void(const LinkStatus&)> opened;          // just before `Endpoint::connected`
  std::function<void(const LinkStatus&, Ending)> closed;  // failed attempts too
};

class PeerLinks final : private PeerSocket::Owner {
 public:
  // Starts dialling once `io` runs. `endpoint` must outlive it, and hears nothing of its destruction.
  PeerLinks(boost::asio::io_context& io, Endpoint& endpoint, LinkOptions options);
  ~PeerLinks() override;

  // Accepts links there too, and returns the address as bound.
  tl::expected<Address, std::string> listen(const Address& address);
  // Call after giving the endpoint any input of your own, so that it is polled again.
  void wake();

  std::optional<LinkStatus> status(PeerId peer) const;
  Traffic traffic() const { return context_.total; }

 private:
  // Addresses to dial, and what their links are to the endpoint.
  struct DialList {
    DialList(const std::vector<Address>& listed, std::size_t slots, Direction shown_as);
    std::vector<Address> addresses;
    std::vector<unsigned> attempts;
    Dialer dialer;
    Direction direction;
  };
  struct Peer : PeerSocket {
    using PeerSocket::PeerSocket;
    std::uint64_t serial = 0;
    DialList* list = nullptr;  // none if it dialled us
    Dialer::Candidate candidate = 0;
    Errand errand = Errand::kNone;
    std::optional<PeerId> id;
    Time since{};
    bool answered = false;  // it dialled us, and has had its first step
  };
  using PeerPtr = std::shared_ptr<Peer>;
  // One kind of work, with its own share of each turn.
  struct Duty {
    FairQueue<PeerPtr> queue;
    Duration overrun{};
  };

  void established(PeerSocket& link) override;
  void readable(PeerSocket& link) override;
  void writable(PeerSocket& link) override;
  void failed(PeerSocket& link, Ending why) override;

  PeerPtr add(Tcp::socket socket);
  void accept(Tcp::socket socket);
  void answer(Peer& peer);
  void dial(DialList& list, Time now);
  std::optional<Ending> objection(const Peer& peer);
  void close(Peer& peer, Ending why);
  void close_surplus(DialList& list);
  void forget(Peer& peer, Ending why);
  Peer* find(PeerId peer) const;
  static PeerPtr share(PeerSocket& link) { return std::static_pointer_cast<Peer>(link.shared_from_this()); }
  static LinkStatus status_of(const Peer& peer);

  bool discovered(const Peer& peer) const { return peer.list == &discovered_; }
  void dial_discovered(Time now);
  LinkInfo link_info(const Peer& peer) const;
  void tell_discovery(Now now, const Peer& peer, Ending why);

  void turn();
  std::array<Duty*, 5> duties() {
    return {&outbound_reads_, &outbound_writes_, &newcomers_, &inbound_reads_, &inbound_writes_};
  }
  void serve(Duty& duty, void (PeerLinks::*step)(Peer&, Now), Duration share);
  void read_step(Peer& peer, Now now);
  void write_step(Peer& peer, Now now);
  void tick_if_due(Now now);
  void poll_endpoint();

  boost::asio::io_context& io_;
  Endpoint& endpoint_;
  LinkOptions options_;
  PeerSocket::Context context_;
  DialList outbound_;
  DialList as_inbound_;
  DialList discovered_{{}, 0, Direction::kOutbound};  // its addresses are by ticket, and its dialer is idle
  std::vector<std::unique_ptr<Listener>> listeners_;

  std::uint64_t next_serial_ = 0;
  std::map<std::uint64_t, PeerPtr> dialling_;   // by serial
  std::map<std::uint64_t, PeerPtr> answering_;  // by serial, so the oldest is first
  std::vector<PeerPtr> peers_;                  // by PeerId, with gaps
  std::size_t inbound_ = 0;
  std::size_t unanswered_ = 0;  // accepted, and waiting for their first step

  Duty outbound_reads_;
  Duty outbound_writes_;
  Duty newcomers_;
  Duty inbound_reads_;
  Duty inbound_writes_;
  Alarm alarm_;
  std::shared_ptr<bool> turn_posted_ = std::make_shared<bool>(false);  // shared, so the turn can outlast us
  Time due_ = kNever;                                                  // when the alarm should have rung
  std::optional<Time> cut_short_at_;                                   // the last turn left work undone
  std::optional<Time> resumed_at_;                                     // from a stall, with no tick since
};

}  // namespace larkspur
