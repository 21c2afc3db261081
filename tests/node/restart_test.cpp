// What a whole node does about an exception that belongs to no connection.
#include <gtest/gtest.h>

#include <csignal>
#include <filesystem>
#include <iostream>

#include "larkspur/node.hpp"

namespace larkspur {
namespace {

// The relay does the work that the clock leaves by a timer. Only that of the first `reload` is done at once.
class PolicyWithABadTimer : public Policy {
 public:
  using Policy::Policy;

  void expired(Minute /*minute*/) override { has_work_ = true; }
  bool has_work() const override { return has_work_; }
  void work() override { throw std::length_error("a bug"); }

 private:
  bool has_work_ = false;
};

// The node's first life has that policy. The second is asked to stop.
class ChainOfTwoLives final : public Chain {
 public:
  ChainOfTwoLives() : Chain({.network = {'b', 'u', 'g', 's'}, .min_size = 2, .max_size = 2}) {}

  std::optional<Header> read(ByteView /*bytes*/) const override { return std::nullopt; }
  bool verify(const RawTx& /*raw*/) const override { return false; }
  std::unique_ptr<Policy> make_policy(const Policy::Context& context) const override {
    if (++lives == 1) return std::make_unique<PolicyWithABadTimer>(context);
    std::cerr << "its second life\n";
    std::raise(SIGTERM);
    return Chain::make_policy(context);
  }

  mutable int lives = 0;
};

TEST(Restart, AfterAnExceptionInATimerTheNodeStartsAgainFromItsDisk) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  std::string folder = testing::TempDir() + "larkspur-restart-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  const ChainOfTwoLives chain;
  const std::array arguments{"node", "--data", folder.c_str(), "--api", "127.0.0.1:0"};
  // A signal during a start ends the process.
  EXPECT_EXIT(run_node(arguments.size(), arguments.data(), chain), testing::ExitedWithCode(0),
              "its second life");
  std::filesystem::remove_all(folder);
}

// The signal comes while the node closes everything, which takes as long as the disk does.
class PolicyThatIsStoppedAtItsEnd final : public PolicyWithABadTimer {
 public:
  using PolicyWithABadTimer::PolicyWithABadTimer;
  ~PolicyThatIsStoppedAtItsEnd() override { std::raise(SIGTERM); }
};

class ChainOfOneLife final : public Chain {
 public:
  ChainOfOneLife() : Chain({.network = {'b', 'u', 'g', 's'}, .min_size = 2, .max_size = 2}) {}

  std::optional<Header> read(ByteView /*bytes*/) const override { return std::nullopt; }
  bool verify(const RawTx& /*raw*/) const override { return false; }
  std::unique_ptr<Policy> make_policy(const Policy::Context& context) const override {
    if (std::exchange(has_lived, true)) std::_Exit(1);
    return std::make_unique<PolicyThatIsStoppedAtItsEnd>(context);
  }

  mutable bool has_lived = false;
};

TEST(Restart, ASignalToStopIsNotLostBetweenTwoLives) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  std::string folder = testing::TempDir() + "larkspur-restart-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  const std::array arguments{"node", "--data", folder.c_str(), "--api", "127.0.0.1:0"};
  EXPECT_EXIT(run_node(arguments.size(), arguments.data(), ChainOfOneLife()),
              testing::KilledBySignal(SIGTERM), "");
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace larkspur
