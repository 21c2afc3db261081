// An endpoint that says what it is told to, and keeps what it hears.
#pragma once

#include "larkspur/protocol/endpoint.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur::lab {

struct Puppet : Endpoint {
  void connected(Now, PeerId, LinkInfo) override {}
  void disconnected(Now, PeerId) override {}
  void receive(Now, PeerId, wire::Message&& message) override { heard.push_back(std::move(message)); }
  void tick(Now) override {}
  Time deadline() const override { return kNever; }
  std::optional<PeerId> poll_ready() override { return std::nullopt; }
  std::optional<wire::Message> poll_transmit(Now, PeerId) override { return says.pop(); }
  std::optional<Drop> poll_drop() override { return std::nullopt; }

  Fifo<wire::Message> says;
  std::vector<wire::Message> heard;
};

}  // namespace larkspur::lab
