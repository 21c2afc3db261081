// A node's `StemRoutes` by themselves.
#pragma once

#include "relay/stem/stem_phase.hpp"
#include "tests/relay/test_node.hpp"

namespace larkspur::testing {

// Its links' addresses are their numbers: 8 outbound from 0, and at a public node 20 inbound.
struct Router {
  static constexpr std::uint16_t kFirstInbound = 100;

  explicit Router(const Settings& given, std::uint64_t seed = 0, RouteMemory memory = {})
      : settings(given),
        random(seed_of(seed)),
        routes(StemMaker::of(settings).routes({settings, pool, arrivals, random, links, budgets},
                                              std::move(memory))) {
    for (std::uint16_t number = 0; number < 8; ++number) open(number);
    for (std::uint16_t number = 0; settings.listens && number < 20; ++number)
      open(kFirstInbound + number, Direction::kInbound);
  }
  void open(std::uint16_t number, Direction direction = Direction::kOutbound) {
    links.open(time, PeerId{number}, {direction, AddressKey{number}}, number + 1U);
  }
  // For a payment never seen before.
  std::optional<PeerId> next_hop(PeerId from, std::uint64_t payer = 0) {
    return peer_of(routes->next_hop(time, from, make({.nonce = ++nonce, .payer = payer}).header(), 1));
  }
  std::optional<PeerId> first_hop(const std::vector<PeerId>& tried = {}) {
    std::vector<AddressKey> addresses(tried.size());
    std::ranges::transform(tried, addresses.begin(), address_of);
    return peer_of(routes->first_hop(time, addresses));
  }
  static AddressKey address_of(PeerId peer) { return AddressKey{static_cast<std::uint16_t>(peer)}; }
  static std::optional<PeerId> peer_of(std::optional<StemHop> hop) {
    return hop ? std::optional(hop->peer) : std::nullopt;
  }

  Settings settings;
  Time time{};
  NaivePool pool;
  Arrivals arrivals{time, 0};
  Random random;
  Links links{settings};
  Budgets budgets{time, settings, pool, links};
  std::unique_ptr<StemRoutes> routes;
  std::uint64_t nonce = 0;
};

}  // namespace larkspur::testing
