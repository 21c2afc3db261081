#include "lab/sim/stage/compact_sizes.hpp"

#include <gmock/gmock.h>

#include "lab/scenario/plan/dice.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

TEST(CompactSizes, AreThoseOfTheRealCodec) {
  // Enough payers to share slots, a shop that is paid often, and expiries that differ.
  const Plan plan = small_plan({"network.public=500", "network.home=2500", "network.clock_skew=200",
                                "load.rate=1000", "load.skew=0.5", "chain.interval=2", "chain.sales=0.2"});
  const Catalogue catalogue(plan, std::chrono::minutes(30'000'000));
  const CompactSizes sizes(catalogue);
  CompactSizes::Link link;
  wire::LinkCodec codec(catalogue.chain());
  Bytes hello;
  codec.encode(wire::Hello{}, hello);
  ASSERT_TRUE(codec.decode(hello));

  Dice dice(1, "messages");
  std::size_t saved = 0;
  for (TxIndex tx = 0; tx < catalogue.size();) {
    std::vector<RawTx> batch;
    for (auto left = dice.below(8); left > 0 && tx < catalogue.size(); --left)
      batch.push_back(catalogue.raw(tx++));
    const wire::Message message = dice.chance(0.1) ? wire::Message(wire::Stem{batch}) : wire::Bodies{batch};
    Bytes bytes;
    codec.encode(message, bytes);
    ASSERT_EQ(sizes.encoded_size(message, link), bytes.size()) << tx;
    saved += wire::encoded_size(message) - bytes.size();
  }
  EXPECT_GT(saved, 30 * catalogue.size());  // so keys did repeat
}

}  // namespace
}  // namespace larkspur::lab
