// Which addresses are cheap to have many of, and who may be told of which.
#pragma once

#include <optional>

#include "larkspur/protocol/net_address.hpp"

namespace larkspur {

// How far away an address still means the same machine, from nearest to farthest.
enum class Scope : std::uint8_t {
  kNowhere,  // unspecified, multicast, IPv6's link-local, or without a port
  kLoopback,
  kPrivate,  // and the other ranges that the internet does not route
  kGlobal,
};
Scope scope_of(const NetAddress& address);
// The IPv4 address that a NAT64 one (64:ff9b::/96) stands for, which is how others know it. Or else the same.
NetAddress untranslated(const NetAddress& address);
// The other way round, for an IPv4 address on the internet.
std::optional<NetAddress> translated(NetAddress address);

// Whether `address` may be told to, or believed from, a peer at `peer`. So the internet learns nothing of a
// private network, and can't make a node dial into one.
bool may_share(const NetAddress& address, const NetAddress& peer);

// What one operator easily has all of: an IPv4 /16 or an IPv6 /32. Off the internet each address and port is
// a group of its own, so that test networks work.
NetAddress network_group(const NetAddress& address);
// The same for the far end of an inbound link, whose port means nothing.
NetAddress caller_group(const NetAddress& address);
// One machine: an IPv4 address or an IPv6 /64.
NetAddress machine_of(const NetAddress& address);

// 127.0.0.1 and ::1, from which every program on this machine dials.
bool is_localhost(const NetAddress& address);
// Those, and private addresses. A whole test network may dial from one, or the operator's own proxy on behalf
// of every caller.
bool may_be_gateway(const NetAddress& address);

}  // namespace larkspur
