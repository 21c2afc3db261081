#include "link/name_lookups.hpp"

#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <future>
#include <thread>

namespace larkspur {
namespace {

namespace asio = boost::asio;
using Endpoints = NameLookups::Endpoints;

const Endpoints kFound{{asio::ip::address_v4::loopback(), 7400}};

// Its name server never answers for "dead", and answers once, slowly, for "slow".
class Names : public testing::Test {
 protected:
  Names() {
    // It has its own copy of the answer, since a look-up may outlast the program's globals.
    const auto resolver = [end = end_.get_future().share(), found = kFound,
                           slow = std::make_shared<std::atomic<int>>()](const Address& address) {
      if (address.host == "dead" || (address.host == "slow" && ++*slow > 1)) end.wait();
      if (address.host == "slow") std::this_thread::sleep_for(NameLookups::kSlow);
      return found;
    };
    asio::add_service(io_, new NameLookups(io_, resolver));
  }

  // The released look-ups end before the program does.
  static void TearDownTestSuite() { std::this_thread::sleep_for(2 * NameLookups::kSlow); }

  void ask(const std::string& host) {
    NameLookups::of(io_.get_executor())
        .look_up(io_.get_executor(), {host, 7400}, [this, host](const Endpoints& found) {
          EXPECT_EQ(found, kFound);
          answered.push_back(host);
        });
  }
  void await_one() {
    const auto guard = asio::make_work_guard(io_);
    io_.restart();
    io_.run_one_for(std::chrono::minutes(1));
  }

  std::vector<std::string> answered;

 private:
  std::promise<void> end_;  // outlives the loop, which must not wait for its look-ups
  asio::io_context io_;
};

TEST_F(Names, OneThatGetsNoAnswerHoldsUpNoOther) {
  ask("dead");
  ask("good");
  await_one();
  EXPECT_EQ(answered, std::vector<std::string>{"good"});
}

TEST_F(Names, AnAnswerThatCameTooLateForOneDialServesTheNext) {
  for (std::size_t dials = 1; dials <= 3; ++dials) {
    ask("slow");
    await_one();
    ASSERT_EQ(answered.size(), dials);
  }
}

}  // namespace
}  // namespace larkspur
