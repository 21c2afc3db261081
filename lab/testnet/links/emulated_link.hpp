// One connection through the link emulator: two sockets, and a `Flow` each way between them.
#pragma once

#include "lab/testnet/links/flow.hpp"
#include "lab/testnet/links/link_emulator.hpp"

namespace larkspur::lab {

// What all of an emulator's links share.
struct EmulatedNetwork {
  struct State {
    explicit State(const LinkEmulator::Host& host)
        : downlink(host.down_bytes_per_second), uplink(host.up_bytes_per_second), counted(host.counted) {}
    Line downlink, uplink;
    bool counted;
    std::atomic<std::uint16_t> port = 0;
    std::atomic<std::uint32_t> side = 0, power_losses = 0, block = 0;
    std::atomic<bool> powered = true;
    std::atomic<std::uint64_t> sent = 0, received = 0;
  };

  LinkEmulator::Shape shape;
  std::deque<State> hosts;
  Lateness lateness;
  std::atomic<std::size_t> dials = 0, failures = 0;
};

// The first bytes on a connection from another machine's emulator.
struct LinkHeader {
  std::uint64_t run = 0;
  LinkEmulator::HostIndex from = 0, to = 0;
};

// Left alone, buffers grow to megabytes and hide a full link from the sender. Small ones stall unless they
// hold several segments, so the segments shrink too, though less where each costs a real packet.
void shrink_buffers(int socket, bool between_machines);

// Carries a dial and all that follows, on the socket's thread. At least one of the hosts is on this machine.
void emulate_link(EmulatedNetwork& network, Socket dialler, LinkEmulator::HostIndex from,
                  LinkEmulator::HostIndex to);

}  // namespace larkspur::lab
