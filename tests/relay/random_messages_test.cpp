// Whatever some peers say, a relay stays within the wire's limits and goes on serving an honest one.
#include <random>

#include "tests/relay/test_network.hpp"

namespace larkspur::testing {
namespace {

// Messages that are nearly right get furthest, so ids, minutes and numbers come from small ranges.
class Babbler {
 public:
  explicit Babbler(std::uint64_t seed) : dice_(seed) {}

  std::size_t below(std::size_t bound) { return dice_() % bound; }

  wire::Message message() {
    using namespace wire;
    const auto short_ids = [&] {
      return list(kMaxShortIds, [&] { return below(4) == 0 ? ShortId{word()} : known().id().short_id(); });
    };
    const auto ids = [&] { return list(kMaxFullIds, [&] { return known().id(); }); };
    const auto bodies = [&] {
      return list(200, [&] { return below(5000) == 0 ? make({.signed_well = false}) : known(); });
    };
    const auto words = [&] { return list(100, [&] { return word(); }); };
    switch (below(18)) {
      case 0:
        return Stem{bodies()};
      case 1:
        return Subscribe{word(), word(), below(2) == 0};
      case 2:
      case 3:
        return Offer{static_cast<Offer::Kind>(below(4)), short_ids(), word(), ids()};
      case 4:
        return Request{below(2) == 0, short_ids(), ids()};
      case 5:
        return Bodies{bodies()};
      case 6:
        return below(2) == 0 ? Message(NotFound{short_ids(), ids()}) : GetFullIds{short_ids()};
      case 7:
        return Tally{number(), word(), list(kMaxTallyBuckets, [&] { return std::uint64_t{word()}; })};
      case 8:
        return Itemize{number(), list(kMaxTallyBuckets, [&] { return static_cast<std::uint16_t>(word()); })};
      case 9:
        return Summary{list(kMaxMinutes, [&] { return Summary::Row{minute(), word(), word()}; })};
      case 10:
        return Digests{list(kMaxMinutes, [&] { return Digests::Row{minute(), words()}; })};
      case 11:
        return NextPage{};
      case 12:
        return GetSummary{};
      case 13:
        return Full{below(2) == 0};
      case 14:
        return GetConfirmed{list(kMaxConfirmedIds, [&] { return known().id().fingerprint().low; })};
      case 15:  // An answer that nobody asked for ends the link, so it is rare.
        return below(20) == 0 ? Message(Confirmed{below(2) == 0, bodies()}) : MoreConfirmed{};
      default:
        return ResyncHint{};
    }
  }

 private:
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
  std::uint8_t number() { return static_cast<std::uint8_t>(below(16)); }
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
  const std::array designs{Settings(), pinned({}), lab::make_lab_settings({{"fluff", "offers"}}).value(),
                           design("quick-textbook")};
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
    network.say(*peer, babbler.message());
    network.run(Duration(1ms) * static_cast<int>(babbler.below(15)));
    if (step % 50 != 0) continue;
    // They may be most of the outbound peers, and then their word that they are full would refuse the wallet.
    for (TestLink* each : hostile) {
      if (each->open) network.say(*each, wire::Full{false});
    }
    sent.push_back(payment(1'000'000 + sent.size()));
    ASSERT_TRUE(network.submit(step % 100 == 0 ? node : honest, sent.back()));
  }
  network.run(30s);
  EXPECT_TRUE(link.open);
  EXPECT_TRUE(node.has(sent));
  EXPECT_TRUE(honest.has(sent));
  EXPECT_EQ(node.pool.count(), honest.pool.count());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMessages, ::testing::Range<std::uint64_t>(0, 16));

}  // namespace
}  // namespace larkspur::testing
