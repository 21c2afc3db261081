// Tells discovery the address at which others reach this public node.
//
// Peers pass on only IP addresses. So a host name is looked up at the start, and again every few minutes in
// case the address is dynamic. While look-ups fail, the node keeps announcing the last address that it got.
//
// A node that listens on every address leaves it to each peer to see which is its own. A proxy in front of
// that peer hides it. So the node names the address that it dials from, if that is on the internet.
#pragma once

#include "link/address.hpp"
#include "link/clock.hpp"
#include "link/name_lookups.hpp"
#include "peers/discovery.hpp"

namespace larkspur {

class Advertiser {
 public:
  // Of a name's addresses it prefers those of the family that the node has `bound`.
  Advertiser(boost::asio::io_context& io, Discovery& discovery, Address address, const Tcp::endpoint& bound);

  // Call just before discovery hears of a link that the node has dialled.
  void dialled_from(const Address& local);
  // Call when a dial has failed. It warns once if a proxy seems to hide this node's callers.
  void look_for_port_proxy();

 private:
  void look_up_again();
  void take(NameLookups::Endpoints found);

  Discovery& discovery_;
  Address address_;
  Tcp family_;
  std::optional<Tcp::endpoint> announced_;
  boost::asio::io_context& io_;
  Alarm alarm_;
  bool suspects_proxy_ = false;                             // and has said so
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();  // for a look-up that outlasts this
};

}  // namespace larkspur
