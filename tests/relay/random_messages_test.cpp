// Whatever some peers say, a relay stays within the wire's limits and goes on serving an honest one.
#include <random>

#include "tests/relay/scripted_peer.hpp"

namespace larkspur::testing {
namespace {

// Messages that are nearly right get furthest, so ids, minutes and numbers come from small ranges.
class Babbler {
 public:
  explicit Babbler(std::uint64_t seed) : dice_(seed) {}

  std::size_t below(std::size_t bound) { return dice_() % bound; }

  // `salt` is the relay's, on the link that this is for.
  wire::Message message(std::uint64_t salt) {
    using namespace wire;
    const auto short_ids = [&] {
      return list(kMaxIds, [&] { return below(4) == 0 ? ShortId{word()} : known().id().short_id(); });
    };
    const auto long_ids = [&] {
      return list(kMaxIds,
                  [&] { return long_id(known().id().fingerprint(), below(4) == 0 ? word() : salt); });
    };
    const auto bodies = [&] {
      return list(200, [&] { return below(5000) == 0 ? make({.signed_well = false}) : known(); });
    };
    // An answer that nobody asked for ends the link, so those are rare.
    switch (below(12)) {
      case 0:
        return Stem{bodies(), static_cast<std::uint8_t>(below(3))};
      case 1:
        return Subscribe{word(), std::uint64_t{word()} << 32};
      case 2:
      case 3:
        return Offer{short_ids()};
      case 4:
        return Request{below(2) == 0, short_ids()};
      case 5:
        return Bodies{bodies(), static_cast<Bodies::Ends>(below(10) == 0 ? below(3) : 0)};
      case 6:
        return GetTally{below(2) == 0};
      case 7:
        return below(5) == 0 ? Message(tally()) : KeepAlive{};
      case 8:
        return Itemize{
            list(below(5) == 0 ? kMaxBuckets : 0, [&] { return static_cast<std::uint16_t>(below(2)); })};
      case 9:
        return Inventory{below(10) == 0 ? static_cast<Inventory::Kind>(below(2)) : Inventory::Kind::kUnasked,
                         long_ids()};
      case 10:
        return Status{below(2) == 0, static_cast<std::uint8_t>(word())};
      default:
        return ResyncHint{};
    }
  }

  // Nonsense, but of the kind that the question calls for.
  std::optional<wire::Message> reply(const wire::Message& question, std::uint64_t salt) {
    if (std::holds_alternative<wire::GetTally>(question)) return tally();
    if (const auto* request = std::get_if<wire::Request>(&question))
      return answer_to(*request, list(200, [&] { return known(); }));
    if (!std::holds_alternative<wire::Itemize>(question)) return std::nullopt;
    return wire::Inventory{static_cast<wire::Inventory::Kind>(below(2)),
                           list(wire::kMaxIds, [&] { return long_id(known().id().fingerprint(), salt); })};
  }

 private:
  wire::Tally tally() {
    wire::Tally made;
    for (Minute expiry = minute(); made.rows.size() < wire::kMaxMinutes && below(3) > 0; expiry += 10) {
      made.rows.push_back({expiry, static_cast<std::uint16_t>(below(32))});
      made.buckets.resize(made.buckets.size() + made.rows.back().buckets, word());
    }
    return made;
  }
  template <typename Make>
  std::vector<std::invoke_result_t<Make>> list(std::size_t most, Make make_one) {
    std::vector<std::invoke_result_t<Make>> items;
    for (std::size_t count = below(40) == 0 ? most : below(6); count > 0; --count)
      items.push_back(make_one());
    return items;
  }
  std::uint32_t word() {
    return std::array{0U, 1U, UINT32_MAX, static_cast<std::uint32_t>(dice_())}.at(below(4));
  }
  Minute minute() { return below(8) == 0 ? word() : static_cast<Minute>(kToday + below(4) * 10); }
  RawTx known() { return stock_[below(stock_.size())]; }

  std::mt19937_64 dice_;
  std::vector<RawTx> stock_ = [this] {
    std::vector<RawTx> made;
    while (made.size() < 3000) made.push_back(make({.nonce = made.size(), .expiry = minute()}));
    return made;
  }();
};

class RandomMessages : public ::testing::TestWithParam<std::uint64_t> {};

TEST_P(RandomMessages, NeverCrashARelayOrCostAnHonestPeerItsLinkOrATransaction) {
  const std::uint64_t seed = GetParam();
  const std::array designs{Settings(), design("quick-textbook")};
  const Settings& settings = designs.at(seed / 2 % designs.size());
  const bool listens = seed % 2 == 0;
  TestNetwork network(seed);
  Babbler babbler(seed);
  TestNode& node = network.add(listens ? listening(settings) : home(settings));
  TestNode& honest = network.add(listening(settings));
  TestLink& link = network.dial(node, honest);
  auto hostile = network.scripts(node, Direction::kOutbound, 4);

  std::vector<RawTx> sent;
  for (int step = 0; step < 3000; ++step) {
    TestLink*& peer = hostile[babbler.below(hostile.size())];
    if (babbler.below(300) == 0) network.hang_up(*peer);
    if (babbler.below(50) == 0) peer->out.frozen = !peer->out.frozen;
    if (!peer->open) {
      const bool inbound = listens && babbler.below(2) == 0;
      peer = &network.script(node, inbound ? Direction::kInbound : Direction::kOutbound, 0,
                             babbler.below(2) == 0);
    }
    const auto hellos = peer->out.all<wire::Hello>();
    const std::uint64_t salt = hellos.empty() ? 0 : hellos[0].salt;
    peer->hears = [&, from = peer, salt](const wire::Message& question) {
      if (const auto reply = babbler.reply(question, salt)) network.say(*from, *reply);
    };
    network.say(*peer, babbler.message(salt));
    network.run(Duration(1ms) * static_cast<int>(babbler.below(15)));
    if (step % 50 != 0) continue;
    // They may be most of the outbound peers, and then their word that they are full would refuse the wallet.
    for (TestLink* each : hostile) {
      if (each->open) network.say(*each, wire::Status{});
    }
    sent.push_back(payment(1'000'000 + sent.size()));
    ASSERT_TRUE(network.submit(step % 100 == 0 ? node : honest, sent.back()));
  }
  // The hostile peers still answer, so they may bring the node something at any moment.
  const auto both_come_to_hold_all_within = [&](Duration limit) {
    std::vector<RawTx> held;
    for (const TestNode* each : {&node, &honest}) {
      for (Position at = each->pool.begin(); at < each->pool.end(); ++at)
        held.push_back(each->pool.body(at).value());
    }
    network.run(limit);
    // A baseline has no tallies to find what a hostile peer brought as a backlog, or under a false name.
    return lab::diffusion_delay(settings) || (node.has(held) && honest.has(held));
  };
  EXPECT_TRUE(both_come_to_hold_all_within(30s));
  EXPECT_TRUE(node.has(sent));
  EXPECT_TRUE(honest.has(sent));
  EXPECT_TRUE(both_come_to_hold_all_within(kPromised));
  EXPECT_TRUE(link.open);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMessages, ::testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace larkspur::testing
