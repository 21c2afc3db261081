// Open bugs of discovery. docs/known-issues.md describes them.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "peers/discovery.hpp"
#include "tests/peers/addresses.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

struct ExpectingRelay final : Endpoint {
  void connected(Now /*now*/, PeerId /*peer*/, LinkInfo /*link*/) override {}
  void disconnected(Now /*now*/, PeerId /*peer*/) override {}
  void receive(Now /*now*/, PeerId /*peer*/, wire::Message&& /*message*/) override {}
  void expect_peers(std::size_t count) override { expected = count; }
  void tick(Now /*now*/) override {}
  Time deadline() const override { return kNever; }
  std::optional<PeerId> poll_ready() override { return std::nullopt; }
  std::optional<wire::Message> poll_transmit(Now /*now*/, PeerId /*peer*/) override { return std::nullopt; }
  std::optional<Drop> poll_drop() override { return std::nullopt; }

  std::size_t expected = 0;
};

void answer_dial(Discovery& discovery, Now now, const Dial& dial, int number) {
  using enum wire::Addresses::Kind;
  const auto peer = static_cast<PeerId>(number);
  discovery.connected(now, peer, {.remote = dial.address, .ticket = dial.ticket});
  discovery.receive(now, peer, wire::Addresses{dial.visit ? kGoodbye : kWelcome});
}

// A node is `watching` only once it has reached half of the peers that it expects.
TEST(KnownIssue, DeadAddressesStopCountingThoughTheNodeRestartsDaily) {
  const auto expected_after_a_week = [](int starts) {
    const NetAddress alive = in_group(5000);
    SavedBook book;
    book.entries.push_back({alive});
    for (unsigned group = 0; group < 7; ++group)
      book.entries.push_back({in_group(6000 + group), SavedBook::Role::kFallback});
    ExpectingRelay relay;
    for (int start = 0; start < starts; ++start) {
      Now now;
      Discovery discovery(now.time, relay, {}, book, {1});
      for (int next_peer = 0, hour = 0; hour < 7 * 24 / starts; ++hour, now.time += 1h) {
        while (const auto dial = discovery.poll_dial(now.time)) {
          if (dial->address != alive) {
            discovery.dial_failed(now.time, dial->ticket, DialFailure::kAbsent);
            continue;
          }
          answer_dial(discovery, now, *dial, next_peer++);
        }
      }
      book = discovery.save();
    }
    const Discovery last(Time{}, relay, {}, book, {2});
    return relay.expected;
  };
  ASSERT_EQ(expected_after_a_week(1), 1U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(expected_after_a_week(7), 1U), "expected_after_a_week");
}

}  // namespace
}  // namespace larkspur
