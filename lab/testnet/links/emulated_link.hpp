// One connection through the link emulator: two ends, and a `Flow` each way between them. An end is a socket
// to a node on this machine, or a channel to another machine's lab.
#pragma once

#include "lab/testnet/links/bulletins.hpp"
#include "lab/testnet/links/flow.hpp"
#include "lab/testnet/links/link_emulator.hpp"
#include "lab/testnet/links/switchboard.hpp"

namespace larkspur::lab {

// What all of an emulator's links share.
struct EmulatedNetwork {
  struct State {
    explicit State(const LinkEmulator::Host& host)
        : downlink(host.down_bytes_per_second), uplink(host.up_bytes_per_second), counted(host.counted) {}
    SharedLine downlink, uplink;
    bool counted;
    std::atomic<std::uint16_t> port = 0;
    std::atomic<std::uint32_t> side = 0, power_losses = 0, block = 0;
    std::atomic<bool> powered = true;
    std::atomic<std::uint64_t> sent = 0, received = 0, packets = 0;
  };

  LinkEmulator::Shape shape;
  std::deque<State> hosts;
  Lateness lateness;
  std::atomic<std::size_t> dials = 0, failures = 0;
  Switchboard* switchboard = nullptr;  // none on one machine
  Bulletins bulletins;
};

// Left alone, buffers grow to megabytes and hide a full link from the sender. Small ones stall unless they
// hold several segments, so the segments shrink too.
void shrink_buffers(int socket);

// Carries a dial by a host on this machine, and all that follows.
void emulate_link(EmulatedNetwork& network, Socket dialler, LinkEmulator::HostIndex from,
                  LinkEmulator::HostIndex to);
// The same for a dial from another machine, on the channel's thread.
void emulate_link(EmulatedNetwork& network, const asio::any_io_executor& thread,
                  std::shared_ptr<Channel> dialler, const Trunk::Call& call);

}  // namespace larkspur::lab
