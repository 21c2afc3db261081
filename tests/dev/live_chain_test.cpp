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
    if (request.path == "/v1/pool/best") return {.body = R"({"entries": []})"};
    if (request.method != "GET") {
      std::istringstream lines{std::string(request.body)};
      std::string line;
      std::getline(lines, line);
      boost::json::object step = boost::json::parse(line).as_object();
      if (step.at("version") != std::to_string(version).c_str())
        return HttpResponse::problem(409, "stale-version", "");
      if (request.method == "PUT")
        step.insert(
            {{"snapshot", true}, {"blocks", boost::json::array()}, {"accounts", boost::json::array()}});
      while (std::getline(lines, line)) {
        const boost::json::object item = boost::json::parse(line).as_object();
        step.at(item.contains("hash") ? "blocks" : "accounts").as_array().push_back(item);
      }
      for (const boost::json::value& block : step.at("blocks").as_array())
        recent = {{{"height", block.at("height")}, {"hash", block.at("hash")}}};
      taken.push_back(step);
      ++version;
    }
    return HttpResponse::json(200, {{"version", std::to_string(version)},
                                    {"height", height()},
                                    {"needs_snapshot", false},
                                    {"recent", recent}});
  }
  std::uint64_t height() const {
    return recent.empty() ? 0 : recent.back().at("height").to_number<std::uint64_t>();
  }

  void make_blocks_while_it_is_down(LiveChain& chain, std::uint64_t up_to) {
    while (chain.height() < up_to) chain.step(std::array{LiveChain::Node{}});
  }
  void run_until(LiveChain& chain, const std::function<bool()>& done) {
    for (const Time end = monotonic_time() + 60s; !done(); loop.run_for(1ms)) {
      ASSERT_LT(monotonic_time(), end);
      chain.step(std::array{LiveChain::Node{{port}}});
    }
  }

  asio::io_context loop;
  HttpServer server{loop, 8,
                    [this](const HttpRequest& request, const HttpReply& reply) { reply(answer(request)); }};
  std::uint16_t port = server.listen({"127.0.0.1", 0}).value().port;
  int version = 1;
  boost::json::array recent;
  std::vector<boost::json::object> taken;
  Balances balances{{PublicKey{1}, 100}};
};

TEST_F(LiveChainTest, ANodeThatIsNewOrLostItsDiskGetsASnapshotWithEveryBlock) {
  LiveChain chain(loop, balances, {}, {.every = 50ms});
  make_blocks_while_it_is_down(chain, 3);
  for (int disk = 0; disk < 2; ++disk) {
    recent.clear();
    taken.clear();
    ++version;
    run_until(chain, [&] { return !taken.empty(); });
    EXPECT_TRUE(taken[0].contains("snapshot"));
    EXPECT_EQ(taken[0].at("accounts").at(0).at("balance"), 100);
    const boost::json::array& blocks = taken[0].at("blocks").as_array();
    ASSERT_GE(blocks.size(), 3U);
    for (std::size_t index = 0; index < blocks.size(); ++index)
      EXPECT_EQ(blocks[index].at("height"), index + 1);
  }
}

TEST_F(LiveChainTest, ANodeThatWasDownGetsAllThatItMissedInOneStep) {
  LiveChain chain(loop, balances, {}, {.every = 20ms});
  run_until(chain, [&] { return !taken.empty(); });
  const std::uint64_t missed = chain.height() + 5;
  make_blocks_while_it_is_down(chain, missed);
  run_until(chain, [&] { return height() >= missed; });
  EXPECT_FALSE(taken.back().contains("snapshot"));
  EXPECT_GE(taken.back().at("blocks").as_array().size(), 5U);
}

TEST_F(LiveChainTest, ANodeThatMissedMoreBlocksThanAreKeptGetsASnapshotOnItsNewestBlock) {
  LiveChain chain(loop, balances, {}, {.every = 20ms, .kept = 2});
  run_until(chain, [&] { return !taken.empty(); });
  const std::uint64_t missed = chain.height() + 5;
  make_blocks_while_it_is_down(chain, missed);
  run_until(chain, [&] { return height() >= missed; });
  EXPECT_TRUE(taken.back().contains("snapshot"));
  EXPECT_NE(taken.back().at("keep").at("height"), 0);
  EXPECT_EQ(taken.back().at("blocks").as_array().size(), 2U);
}

}  // namespace
}  // namespace larkspur::lab
