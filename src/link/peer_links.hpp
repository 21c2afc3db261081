// All of a node's peer links, driving one `Endpoint` from one event-loop thread.
//
// Links come from listening, and from the dials that `LinkDialer` asks for. This class never judges a peer:
// the endpoint sends keep-alives and drops silent peers. It closes a link only for a failed handshake or a
// frame that doesn't parse.
//
// A full node shakes hands before it turns us away. So a listed address takes its slot only with its `Hello`.
//
// In each turn it reads from links, ticks the endpoint if that is due, and writes to links. `LinkScheduler`
// decides which links get the time. The endpoint must keep each call short, since what it does for a peer in
// `tick` is charged to nobody.
//
// What is read waits in the link's `Inbox` while its signatures are checked. A link that fails is closed only
// once the endpoint has had all that came before the failure.
#pragma once

#include <map>

#include "larkspur/chain.hpp"
#include "link/inbox.hpp"
#include "link/link_dialer.hpp"
#include "link/link_scheduler.hpp"
#include "link/listener.hpp"
#include "link/peer_socket.hpp"
#include "link/stall_guard.hpp"

namespace larkspur {

struct LinkStatus {
  std::optional<PeerId> peer;  // none before the handshake ends
  Direction direction = Direction::kOutbound;
  Address address;    // as it was dialled, or where it came from
  Address local;      // our end
  NetAddress remote;  // the far end, unless only a proxy knows it
  Time since{};
  Traffic traffic;
  DialPurpose purpose = DialPurpose::kNone;
};

struct LinkOptions {
  const Chain* chain = nullptr;  // required; it must outlive the links
  wire::VersionRange versions = wire::kVersions;
  // Always dialled, in no slot, whether or not it is among `connect` or is discovered too.
  std::optional<Address> first_hop;
  // Dialled in this order until `outbound` are up. The rest are backups, and repeats are ignored.
  std::vector<Address> connect;
  std::size_t outbound = 8;
  // Always dialled, in no slot, and shown to the endpoint as inbound: how a test's supernode reaches a
  // node that accepts no links.
  std::vector<Address> dial_as_inbound;
  std::vector<Address> quiet_hops;  // always dialled, in no slot, as quiet links
  // If the endpoint is this or stands in front of it: its dials are made too, with these as its seeds.
  Discovery* discovery = nullptr;
  std::vector<Address> seeds;
  PinnedKeys pinned_keys;              // for any dial to those addresses
  std::optional<LinkKeyPair> own_key;  // for callers that have pinned it
  std::optional<boost::asio::ip::address> dial_from;
  std::size_t max_inbound = 120;
  // Of inbound connections. One more pushes one out (peers/crowding.hpp), so idle sockets can't keep honest
  // peers out.
  std::size_t max_handshakes = 256;
  Duration handshake_timeout = std::chrono::seconds(5);
  // A SOCKS5 proxy for every dial. Nothing is then dialled directly, and no name is looked up.
  std::optional<Tcp::endpoint> proxy;
  // They take over large reads and writes, and check the signatures that the endpoint would before it gets
  // them. They must outlive the links.
  WorkerPool* workers = nullptr;
  Inbox::WouldCheck would_check = [](auto&&...) { return false; };
  Inbox::Prefetch prefetch = [](auto) {};

  // All optional. `after_input` runs in each turn once the endpoint has had its input, before any output.
  std::function<void(Now)> after_input;
  std::function<void(const LinkStatus&)> opened;               // just before `Endpoint::connected`
  std::function<void(const LinkStatus&, CloseReason)> closed;  // failed attempts too
  // With this, an exception in a link's turn to read or write closes that link alone, and is reported here.
  std::function<void(const std::exception&)> threw;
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
  // Closes every link with these, and from now on neither dials nor answers them. It replaces the last
  // call's.
  void ban(const BannedRanges& ranges);
  void set_max_inbound(std::size_t links) { options_.max_inbound = links; }

  std::optional<LinkStatus> status(PeerId peer) const;
  // The bytes that have come from peers, and that the endpoint has yet to get.
  std::size_t waiting_input() const;
  Time large_read_at() const { return context_.large_read_at; }
  Traffic traffic() const { return context_.total; }

 private:
  struct Peer : PeerSocket {
    using PeerSocket::PeerSocket;
    std::uint64_t serial = 0;
    std::optional<DialRequest> dialled;  // none if it dialled us
    std::optional<PeerId> id;
    Time since{};
    Duration standing{};                 // as the endpoint gave it when it dialled us
    bool answered = false;               // it dialled us, and has had its first step
    bool awaits_admission = false;       // it is listed, and has no slot yet
    bool has_input = false;              // a `take` is due
    std::optional<Inbox> inbox;          // while it has an id
    std::optional<CloseReason> failure;  // which comes after all that is in the inbox

    bool may_take() const { return has_input && !failure && (!inbox || inbox->has_room()); }
    bool has_mail() const { return inbox && !inbox->empty(); }
    bool came_from(DialRequest::Origin origin) const { return dialled && dialled->origin == origin; }
  };
  using PeerPtr = std::shared_ptr<Peer>;

  void established(PeerSocket& link) override;
  void readable(PeerSocket& link) override;
  void writable(PeerSocket& link) override;
  void failed(PeerSocket& link, CloseReason why) override;

  PeerPtr add(Tcp::socket socket);
  void accept(Tcp::socket socket);
  void answer(Peer& peer);
  std::vector<PeerPtr> replaceable() const;  // of the listed peers
  void dial(Time now);
  std::optional<CloseReason> objection(const Peer& peer);
  void close(Peer& peer, CloseReason why);
  void take_slot(Peer& peer, Now now, const wire::Hello& hello);
  void close_surplus(const DialRequest& dialled);
  void forget(Peer& peer, CloseReason why);
  Peer* find(PeerId peer) const;
  static PeerPtr share(PeerSocket& link) { return std::static_pointer_cast<Peer>(link.shared_from_this()); }
  static LinkStatus status_of(const Peer& peer);
  static LinkInfo link_info(const Peer& peer);

  void turn();
  void gauge_loop(Time now);
  void serve(LinkWork work, void (PeerLinks::*step)(Peer&, Now));
  void schedule_read(Peer& peer);
  void read_step(Peer& peer, Now now);
  void take_input(Peer& peer, Now now);
  void write_step(Peer& peer, Now now);
  void give_receipts(Time now);
  bool give_receipts(Peer& peer, Time now);  // returns whether more are owed
  void poll_endpoint();

  boost::asio::io_context& io_;
  Endpoint& endpoint_;
  LinkOptions options_;
  PeerSocket::Context context_;
  WorkerPool no_workers_;
  Inbox::Shared inboxes_;
  LinkDialer dialer_;
  std::vector<std::unique_ptr<Listener>> listeners_;

  std::uint64_t next_serial_ = 0;
  std::map<std::uint64_t, PeerPtr> dialling_;   // by serial
  std::map<std::uint64_t, PeerPtr> answering_;  // by serial, so the oldest is first
  std::vector<PeerPtr> peers_;                  // by PeerId, with gaps
  std::size_t inbound_ = 0;
  std::size_t unanswered_ = 0;  // accepted, and waiting for their first step

  Time receipts_at_ = kNever;
  Time gauged_at_ = monotonic_time();
  Duration cpu_time_ = thread_cpu_time();  // the loop's, then
  LinkScheduler<PeerPtr> scheduler_;
  StallGuard stall_guard_;
  Alarm alarm_;
  std::shared_ptr<bool> turn_posted_ = std::make_shared<bool>(false);  // shared, so the turn can outlast us
};

}  // namespace larkspur
