// The network between a testnet's nodes: a TCP proxy that adds latency, bandwidth caps and partitions.
//
// It has one port. Every address in 127.0.0.0/8 is loopback, so the address that a node dials can spell out
// both who dials and who is dialled. A dial costs a round trip, as a real one does. Across a cut nothing
// passes, not even a dial or a close; connections that both ends kept carry on within 200 ms of the heal.
//
// A link between two machines is a channel of the `Trunk` between their emulators. Each emulates its own
// host's half: the uplink for what leaves, and the latency and the downlink for what comes. Both must be told
// of every cut.
//
// Every call is safe from any thread.
#pragma once

#include <functional>
#include <memory>

#include "lab/judge/record/traffic.hpp"
#include "lab/testnet/links/placement.hpp"
#include "lab/testnet/machine/lateness.hpp"
#include "lab/testnet/machine/workers.hpp"

namespace larkspur::lab {

struct EmulatedNetwork;
class Switchboard;

class LinkEmulator {
 public:
  using HostIndex = std::uint32_t;
  // Each pair of a host on this machine and any other needs an address.
  static bool has_addresses_for(std::size_t hosts, const Placement& placement, bool discovers = false);

  struct Host {
    double down_bytes_per_second = 0;  // infinity for no cap
    double up_bytes_per_second = 0;
    bool counted = true;  // false: its links count towards nobody's traffic
  };
  struct Shape {
    std::vector<Host> hosts;
    std::function<Clock::duration(HostIndex, HostIndex)> latency;  // one way
    double jitter = 0;
    std::uint64_t seed = 0;
    Placement placement;
    Clock::time_point zero;  // the same moment on every machine
    std::uint16_t port = 0;  // its own, or 0 for any. Machines whose nodes pass addresses on need the same.
  };

  LinkEmulator(Shape shape, std::size_t threads);
  ~LinkEmulator();

  // What `from`, a host on this machine, must dial to reach `to`.
  Address route(HostIndex from, HostIndex to) const;
  // Where a host on this machine is to listen.
  Address listen_address(HostIndex host) const;
  // For discovery, whose nodes pass addresses on: where anybody who dials from its own
  // `source` reaches a host.
  Address public_address(HostIndex host) const;
  static asio::ip::address_v4 source(HostIndex host);
  // Gives a host a new public address. Dials to the old one are closed.
  void move(HostIndex host);
  // One of very many public addresses at which no host is.
  Address false_address(std::uint64_t bits) const;
  // Who is at the far end of a link, given the address that was dialled or that the link came from.
  HostIndex host_at(const Address& address) const;
  // Where a host really listens. Dials to a host with no such port are refused.
  void set_port(HostIndex host, std::optional<std::uint16_t> port);
  // Packets pass only between hosts with the same side. All start on side 0.
  void set_side(HostIndex host, std::uint32_t side);
  // A host without power is silent. Once it is back its old connections are reset, and their bytes are lost.
  void set_power(HostIndex host, bool on);

  // For the labs of several machines: lab/testnet/links/bulletins.hpp.
  void publish(std::string_view bytes);
  std::string read_bulletin(std::size_t machine, std::size_t from);

  Traffic traffic(HostIndex host) const;
  const Lateness& lateness() const;
  // Connections that the emulator itself could not carry, such as for lack of file descriptors.
  std::size_t failures() const;

 private:
  void accept();

  std::unique_ptr<EmulatedNetwork> network_;
  Workers workers_;
  Tcp::acceptor acceptor_;
  std::unique_ptr<Switchboard> switchboard_;
  std::uint16_t port_ = 0;
};

}  // namespace larkspur::lab
