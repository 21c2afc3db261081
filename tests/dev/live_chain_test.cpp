#include "lab/dev/live_chain.hpp"

#include <gtest/gtest.h>

#include <boost/json/parse.hpp>

#include "node/http/http_server.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

// A chain beside one make-believe node, which takes blocks by the real one's rule.
class LiveChainTest : public ::testing::Test {
 protected:
  HttpResponse answer(const HttpRequest& request) {
    if (request.method == "GET") return {.body = R"({"entries": [], "next_after": 0})"};
    const boost::json::object block = boost::json::parse(request.body).as_object();
    const auto posted = block.at("height").to_number<std::uint64_t>();
    if (posted > height + 1 && !block.contains("snapshot"))
      return HttpResponse::problem(409, "height-gap", "", {{"height", height}});
    if (height != 0 && block.contains("snapshot")) {
      const boost::json::value& tip = taken.back().at("hash");
      if (!block.contains("parent") || block.at("parent") != tip)
        return HttpResponse::problem(409, "unknown-parent", "", {{"height", height}, {"hash", tip}});
    }
    height = posted;
    taken.push_back(block);
    return {.status = 204};
  }

  void make_blocks_while_it_is_down(LiveChain& chain, std::uint64_t up_to) {
    while (chain.height() < up_to) chain.step(std::array{LiveChain::Node{}});
  }
  void run_until(LiveChain& chain, const std::function<bool()>& done) {
    for (const Time end = monotonic_time() + 60s; !done(); loop.run_for(1ms)) {
      ASSERT_LT(monotonic_time(), end);
      chain.step(std::array{LiveChain::Node{port}});
    }
  }

  asio::io_context loop;
  HttpServer server{loop, 8,
                    [this](const HttpRequest& request, const HttpReply& reply) { reply(answer(request)); }};
  std::uint16_t port = server.listen({"127.0.0.1", 0}).value().port;
  std::uint64_t height = 0;
  std::vector<boost::json::object> taken;
  Balances balances{{PublicKey{1}, 100}};
};

TEST_F(LiveChainTest, ANodeThatWasDownOrLostItsDiskGetsEveryBlockAndIsToldThatItIsCatchingUp) {
  LiveChain chain(loop, balances, {}, {.every = 50ms});
  make_blocks_while_it_is_down(chain, 3);
  for (int disk = 0; disk < 2; ++disk) {
    height = 0;
    taken.clear();
    run_until(chain, [&] { return !taken.empty() && !taken.back().contains("catching_up"); });
    ASSERT_GE(taken.size(), 3U);
    for (std::size_t index = 0; index < taken.size(); ++index)
      EXPECT_EQ(taken[index].at("height"), index + 1);
  }
}

TEST_F(LiveChainTest, ANodeThatMissedMoreBlocksThanAreKeptGetsASnapshotOfEveryAccount) {
  LiveChain chain(loop, balances, {}, {.every = 20ms, .kept = 2});
  make_blocks_while_it_is_down(chain, 3);
  run_until(chain, [&] { return !taken.empty(); });
  EXPECT_EQ(taken[0].at("snapshot"), true);
  EXPECT_EQ(taken[0].at("since"), taken[0].at("height").to_number<int>() - 2);
  EXPECT_EQ(taken[0].at("accounts").at(0).at("balance"), 100);
}

TEST_F(LiveChainTest, ANodeThatKeptItsLedgerThroughALongAbsenceGetsASnapshotOnItsNewestBlock) {
  LiveChain chain(loop, balances, {}, {.every = 20ms, .kept = 2});
  run_until(chain, [&] { return !taken.empty(); });
  for (int absence = 0; absence < 2 && !HasFailure(); ++absence) {
    const std::uint64_t missed = chain.height() + 5;
    make_blocks_while_it_is_down(chain, missed);
    run_until(chain, [&] { return height >= missed; });
  }
  EXPECT_GE(std::ranges::count_if(taken, [](const auto& block) { return block.contains("snapshot"); }), 2);
}

}  // namespace
}  // namespace larkspur::lab
