#include "link/inbox.hpp"

#include <gmock/gmock.h>

#include <deque>

#include "gated_chain.hpp"
#include "larkspur/protocol/codec.hpp"
#include "tx/validity.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr int kBlocker = 255;

struct Checking {
  explicit Checking(std::size_t threads) : workers(io, chain, threads) {}
  ~Checking() { chain.release(); }

  Inbox& link(Direction direction = Direction::kOutbound) {
    return inboxes.emplace_back(shared, PeerId{}, direction, [] {});
  }
  // Keeps one thread busy until `release`. Jobs then go to the workers, however small they are.
  void occupy_a_thread(Direction direction = Direction::kOutbound) {
    chain.hold(kBlocker);
    std::vector<RawTx> too_many_for_the_loop(WorkerPool::kJobSize + 1, chain.make(kBlocker));
    link(direction).push({}, wire::Stem{too_many_for_the_loop});
    EXPECT_TRUE(run_until([&] { return !chain.begun().empty(); }));
  }
  bool run_until(const std::function<bool()>& done) {
    for (const Time end = monotonic_time() + 20s; !done() && monotonic_time() < end;) io.run_for(1ms);
    return done();
  }
  void finish() {
    chain.release();
    EXPECT_TRUE(run_until([&] { return workers.idle(); }));
  }
  std::ptrdiff_t checks_of(int number) const { return std::ranges::count(chain.begun(), number); }

  GatedChain chain;
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> running{io.get_executor()};
  WorkerPool workers;
  bool wanted = true;
  Inbox::Shared shared{workers, [this](auto&&...) { return wanted; }, [](auto&&...) {}};
  std::deque<Inbox> inboxes;
};

RawTx first_body(Inbox& inbox) { return std::get<wire::Bodies>(inbox.pop().value()).transactions.at(0); }

TEST(Inbox, KeepsALinksMessagesInOrderWhicheverCheckEndsFirst) {
  Checking node(3);
  node.occupy_a_thread();
  Inbox& inbox = node.link();
  node.chain.hold(1);
  inbox.push({}, wire::Bodies{{node.chain.make(1)}});
  inbox.push({}, wire::KeepAlive{});
  inbox.push({}, wire::Bodies{{node.chain.make(2)}});
  ASSERT_TRUE(node.run_until([&] { return node.checks_of(1) == 1 && node.checks_of(2) == 1; }));
  node.io.run_for(20ms);
  EXPECT_FALSE(inbox.pop());

  node.finish();
  EXPECT_EQ(first_body(inbox).bytes()[0], 1);
  EXPECT_TRUE(std::holds_alternative<wire::KeepAlive>(inbox.pop().value()));
  EXPECT_EQ(first_body(inbox).bytes()[0], 2);
  EXPECT_TRUE(inbox.empty());
}

TEST(Inbox, LeavesTheChainsOwnVerdictSoThatTheRelayChecksNothingAgain) {
  Checking node(2);
  node.occupy_a_thread();
  Inbox& inbox = node.link();
  inbox.push({}, wire::Bodies{{node.chain.make(1)}});
  inbox.push({}, wire::Bodies{{node.chain.make(2, false)}});
  node.finish();
  EXPECT_TRUE(validate(node.chain, first_body(inbox), {}));
  EXPECT_EQ(validate(node.chain, first_body(inbox), {}).error(), Invalid::kBadSignature);
  EXPECT_EQ(node.chain.on_the_loop, 0);
}

TEST(Inbox, ChecksNothingThatTheEndpointWouldNot) {
  Checking node(2);
  node.wanted = false;
  Inbox& inbox = node.link();
  inbox.push({}, wire::Bodies{{node.chain.make(1)}});
  EXPECT_EQ(first_body(inbox).verdict(), std::nullopt);
  EXPECT_THAT(node.chain.begun(), ElementsAre());
}

TEST(Inbox, CopiesOfABodyOnTwoLinksShareOneCheck) {
  Checking node(4);
  node.chain.cost = 100us;
  node.occupy_a_thread();
  for (int link = 0; link < 3; ++link) node.link().push({}, wire::Bodies{node.chain.make_range(0, 32)});
  node.finish();
  for (int number = 0; number < 32; ++number) EXPECT_EQ(node.checks_of(number), 1);
  EXPECT_EQ(first_body(node.inboxes.back()).verdict(), true);
}

// The node closes that link and goes on, so a later copy would be compared with memory that is freed.
TEST(Inbox, AMessageOverWhichThePolicyThrowsLeavesNothingToShare) {
  Checking node(1);
  node.shared.would_check = [](Now, PeerId, const RawTx& raw, bool) {
    return raw.bytes()[0] != 2 ? true : throw std::runtime_error("the policy's bug");
  };
  EXPECT_ANY_THROW(node.link().push({}, wire::Bodies{{node.chain.make(1), node.chain.make(2)}}));
  node.inboxes.clear();
  EXPECT_TRUE(node.shared.first_copies.empty());
}

TEST(Inbox, AForgeryWithARealBodysIdSharesNothingWithIt) {
  Checking node(1);
  node.occupy_a_thread();
  Inbox &forger = node.link(), &honest = node.link(), &second_forger = node.link();
  forger.push({}, wire::Bodies{{node.chain.make(1, false), node.chain.make(2)}});
  honest.push({}, wire::Bodies{{node.chain.make(1)}});
  second_forger.push({}, wire::Bodies{{node.chain.make(2, false)}});
  node.finish();
  EXPECT_EQ(first_body(honest).verdict(), true);
  EXPECT_EQ(first_body(second_forger).verdict(), false);
}

TEST(Inbox, ABodyIsCheckedAfreshWhetherOrNotItHasComeAsAStem) {
  Checking node(1);
  node.occupy_a_thread();
  node.link().push({}, wire::Stem{{node.chain.make(1)}});
  node.link().push({}, wire::Stem{{node.chain.make(1)}});
  node.link().push({}, wire::Bodies{{node.chain.make(1)}});
  node.link().push({}, wire::Stem{{node.chain.make(1)}});
  node.finish();
  EXPECT_EQ(node.checks_of(1), 4);
}

TEST(Inbox, ABodyDoesNotWaitForTheLinkThatBroughtItFirst) {
  Checking node(2);
  node.occupy_a_thread();
  Inbox &stranger = node.link(Direction::kInbound), &honest = node.link();
  stranger.push({}, wire::Bodies{{node.chain.make(3, false), node.chain.make(1)}});
  honest.push({}, wire::Bodies{{node.chain.make(1)}});
  ASSERT_TRUE(node.run_until([&] { return honest.ready(); }));
  EXPECT_EQ(first_body(honest).verdict(), true);
}

TEST(Inbox, AForgeryCostsOneCheckAndAClosedLinkNoMore) {
  Checking node(1);
  node.occupy_a_thread();
  node.link().push({}, wire::Bodies{{node.chain.make(1, false), node.chain.make(2)}});
  node.link().push({}, wire::Bodies{{node.chain.make(3)}});
  node.inboxes.pop_back();
  EXPECT_FALSE(node.shared.first_copies.contains(node.chain.make(3).id()));
  node.finish();
  EXPECT_THAT(node.chain.begun(), ElementsAre(kBlocker, 1));
}

TEST(Inbox, FillsUpWithAnyKindOfMessageBehindASlowCheckAndThenForgetsThemAll) {
  Checking node(1);
  node.occupy_a_thread();
  for (const wire::Message& message :
       {wire::Message(wire::KeepAlive{}), wire::Message(wire::Bodies{{node.chain.make(1)}}),
        wire::Message(wire::Unknown{.fields = Bytes(60'000)})}) {
    Inbox& inbox = node.link(Direction::kInbound);
    inbox.push({}, wire::Bodies{{node.chain.make(2)}});
    std::size_t held = 0;
    for (; inbox.has_room() && held < 2 * Inbox::kMostInboundBytes;
         held += sizeof message + wire::encoded_size(message))
      inbox.push({}, message);
    EXPECT_FALSE(inbox.has_room());
  }
  node.finish();
  for (Inbox& inbox : node.inboxes) {
    while (inbox.pop()) continue;
    EXPECT_TRUE(inbox.has_room());
  }
  EXPECT_TRUE(node.shared.first_copies.empty());
}

TEST(WorkerPool, ACrowdOfStrangersDelaysAnOutboundLinkOrAWalletByAJobOrSo) {
  Checking node(1);
  node.chain.cost = 1ms;
  node.occupy_a_thread(Direction::kInbound);
  for (int stranger = 0; stranger < 100; ++stranger)
    node.link(Direction::kInbound).push({}, wire::Stem{{node.chain.make(0)}});
  node.link().push({}, wire::Bodies{{node.chain.make(1)}});
  CheckQueue<int> wallets(node.workers, WorkerPool::Party::kWallets, 1, [] {});
  wallets.push(0, 0, {node.chain.make(2)});
  node.finish();
  const std::vector<int> order = node.chain.begun();
  EXPECT_LT(std::ranges::find(order, 2) - order.begin(), 5);
  EXPECT_LT(std::ranges::find(order, 1) - order.begin(), 5);
}

TEST(WorkerPool, ABusyStrangerDoesNotHoldUpAnotherInboundLink) {
  Checking node(1);
  node.chain.cost = 1ms;
  node.occupy_a_thread();
  Inbox& busy = node.link(Direction::kInbound);
  for (int job = 0; job < 50; ++job) busy.push({}, wire::Stem{{node.chain.make(0)}});
  node.link(Direction::kInbound).push({}, wire::Stem{{node.chain.make(1)}});
  node.finish();
  const std::vector<int> order = node.chain.begun();
  EXPECT_LT(std::ranges::find(order, 1) - order.begin(), 4);
}

TEST(WorkerPool, OneWalletsForgeryDoesNotLeaveTheRestOfABatchToTheEventLoop) {
  Checking node(1);
  node.occupy_a_thread();
  CheckQueue<int> wallets(node.workers, WorkerPool::Party::kWallets, 1, [] {});
  wallets.push(0, 0, {node.chain.make(1, false), node.chain.make(2)});
  node.finish();
  EXPECT_THAT(node.chain.begun(), ElementsAre(kBlocker, 1, 2));
}

TEST(WorkerPool, TheEventLoopChecksALightLoadItselfAndHandsOverAHeavyOne) {
  Checking node(2);
  node.chain.cost = 10ms;
  Inbox& inbox = node.link();
  inbox.push({}, wire::Bodies{{node.chain.make(0)}});
  EXPECT_TRUE(inbox.ready());
  for (int number = 1; number < 20; ++number) inbox.push({}, wire::Bodies{{node.chain.make(number)}});
  node.finish();
  EXPECT_LT(node.chain.on_the_loop, 10);
}

TEST(WorkerPool, TheEventLoopStaysOutOfAHeavyLoadThoughTheWorkersRunDryBetweenJobs) {
  Checking node(1);
  node.chain.cost = 50ms;
  Inbox& inbox = node.link();
  for (int number = 0; number < 12; ++number) {
    inbox.push({}, wire::Bodies{{node.chain.make(number)}});
    node.finish();
  }
  EXPECT_LE(node.chain.on_the_loop, 2);  // 3 or more if only its own checks counted
}

}  // namespace
}  // namespace larkspur
