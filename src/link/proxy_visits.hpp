// Makes visits through a SOCKS5 proxy, each on a connection of its own.
//
// It shares nothing with a node's peer links, and has no way to dial anything but the proxy. Neither the
// proxy nor the far end is trusted: a visit reads little more than one answer, and is over within
// its timeout.
//
// Only a wallet that looks for gateways may do without the proxy.
//
// A visit speaks as soon as the far end's greeting has come. That saves one round trip through Tor.
#pragma once

#include <map>

#include "link/peer_socket.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

class ProxyVisits final : private PeerSocket::Owner {
 public:
  using Ended = std::function<void(VisitId, const VisitResult&)>;
  using GatewayFound = std::function<void(const Destination&, std::uint16_t port)>;

  // `chain` must outlive it. `ended` is called from the event loop, once for each visit.
  ProxyVisits(boost::asio::io_context& io, const Chain& chain, const Tcp::endpoint& proxy,
              std::vector<Address> seeds, Ended ended)
      : ProxyVisits(io, chain, proxy, std::move(seeds), std::move(ended), {}) {}
  // `gateway` is called before `ended`, for a node that answers a `GetGateway`.
  ProxyVisits(boost::asio::io_context& io, const Chain& chain, const std::optional<Tcp::endpoint>& proxy,
              std::vector<Address> seeds, Ended ended, GatewayFound gateway);
  ~ProxyVisits() override;

  // Only for the visits that ask for addresses, since those carry no payment. Call it before any.
  void pin(const PinnedKeys& keys) { context_.pinned_keys = keys; }
  // As `PeerLinks::ban`. It may call `ended`.
  void ban(const BannedRanges& ranges);
  void start(ProxyVisit visit, Duration timeout = ProxyVisit::kTimeout);
  std::optional<CloseReason> last_failure() const { return last_failure_; }

 private:
  struct Visit : PeerSocket {
    using PeerSocket::PeerSocket;
    ProxyVisit plan;
    std::size_t sent = 0;  // of its messages
    Time ends_at{};
  };

  void established(PeerSocket& link) override { writable(link); }
  void readable(PeerSocket& link) override;
  void writable(PeerSocket& link) override;
  void failed(PeerSocket& link, CloseReason why) override;

  void end(PeerSocket& link, const VisitResult& result);
  void end_overdue();

  boost::asio::io_context& io_;
  PeerSocket::Context context_;
  std::vector<Address> seeds_;
  Ended ended_;
  GatewayFound gateway_;
  std::map<VisitId, std::shared_ptr<Visit>> visits_;
  std::optional<CloseReason> last_failure_;
  Alarm alarm_;
};

}  // namespace larkspur
