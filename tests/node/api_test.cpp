// The parts of the API that answer later, on a real store and relay.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <pthread.h>

#include "link/entropy.hpp"
#include "node/api/batches.hpp"
#include "node/api/chain_intake.hpp"
#include "store/events/shop_events.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class ScriptedPolicy final : public Policy {
 public:
  ScriptedPolicy(const Context& context, const std::string_view& code) : Policy(context), code_(code) {}

  std::optional<Refusal> judge_own(const Header& /*header*/, const InFlight& /*in_flight*/) const override {
    if (code_.empty()) return std::nullopt;
    return PolicyRefusal{code_, "No."};
  }

 private:
  const std::string_view& code_;
};

// A transaction is two bytes. The first may name a step that has a bug.
class BuggyChain final : public Chain {
 public:
  enum Bug : std::uint8_t { kInRead = 1, kInVerify = 2 };

  BuggyChain() : Chain({.network = {'b', 'u', 'g', 's'}, .min_size = 2, .max_size = 2}) {}

  std::optional<Header> read(ByteView bytes) const override {
    if (bytes[0] == kInRead) throw std::length_error("a bug");
    return Header{.id = TxId::of(bytes), .expiry = read_clocks().minute + 20, .size = 2};
  }
  bool verify(const RawTx& raw) const override {
    ++checks;
    if (raw.bytes()[0] == kInVerify) throw std::length_error("a bug");
    return true;
  }
  std::unique_ptr<Policy> make_policy(const Policy::Context& context) const override {
    return std::make_unique<ScriptedPolicy>(context, refusal);
  }

  std::string_view refusal = "no";  // of every wallet, unless it is empty
  mutable std::atomic<int> checks = 0;
};

class LaterAnswers : public testing::Test {
 protected:
  struct Folder {
    std::string path = testing::TempDir() + "larkspur-api-XXXXXX";
    Folder() { EXPECT_NE(mkdtemp(path.data()), nullptr); }
    ~Folder() { std::filesystem::remove_all(path); }
  };

  HttpReply note() {
    return [this](HttpResponse response) { answers.push_back(std::move(response)); };
  }
  void submit_batch(const std::vector<std::string>& listed) {
    const std::string body = fmt::format(R"({{"transactions":["{}"]}})", fmt::join(listed, R"(",")"));
    answer_prepared(batches.prepare({.body = body}), {}, note());
  }
  bool run_until_answers(std::size_t count) {
    for (const Time end = monotonic_time() + 20s; answers.size() < count && monotonic_time() < end;)
      io.run_one_for(1ms);
    return answers.size() == count;
  }

  Folder folder;
  BuggyChain chain;
  NodeProgram program = NodeProgram::of(chain);
  Settings settings;
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> busy{io.get_executor()};
  std::atomic<std::int64_t> minutes_ahead = 0;  // of the store's clock
  std::unique_ptr<Store> store =
      Store::open(chain, {.folder = folder.path,
                          .wall_ms = [this] { return system_wall_ms() + minutes_ahead * 60'000; }})
          .value();
  Relay relay{read_clocks(), settings, store->pool(), chain, fresh_seed(), {}, store->ledger()};
  PaymentKeeper keeper{relay, nullptr};
  Watch watch{relay, settings};
  WorkerPool workers{io, chain, 2};
  Submissions submissions{io, program, keeper, *store, watch.ledger_age(), workers, [] {}};
  Batches batches{io, chain, submissions, workers};
  ChainIntake intake{io, StepJson(program, chain, false), *store, watch, [](bool, bool, Duration) {}};
  std::vector<HttpResponse> answers;
};

TEST_F(LaterAnswers, UnansweredBatchesHaveOneLimitTogetherAndGiveTheirRoomBack) {
  const std::vector<std::string> full(Batches::kMostTransactions, "x");
  const std::size_t most = BatchLimit::kMost / full.size();
  for (std::size_t count = 0; count < most; ++count) submit_batch(full);
  ASSERT_TRUE(answers.empty());
  submit_batch({"x"});
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(answers.back().status, 503U);
  ASSERT_TRUE(run_until_answers(most + 1));
  submit_batch(full);
  ASSERT_TRUE(run_until_answers(most + 2));
  EXPECT_EQ(answers.back().status, 200U);
}

// Two cores can't even refuse that many, one at a time, within their second.
TEST_F(LaterAnswers, OfSixtyFullBatchesAtOnceMostAreRefusedWhole) {
  const std::vector<std::string> full(Batches::kMostTransactions, "x");
  for (int count = 0; count < 60; ++count) submit_batch(full);
  EXPECT_GT(std::ranges::count(answers, 503U, &HttpResponse::status), 30);
  EXPECT_TRUE(run_until_answers(60));
}

TEST_F(LaterAnswers, APaymentTooNearItsDeadlineToBeSavedIsRefusedUnchecked) {
  const RawTx raw(chain, {0, 0});
  CheckQueue<Submissions::Arrivals> queue(workers, WorkerPool::Party::kWallets, 1000, [] {});
  EXPECT_FALSE(submissions.check({{raw, monotonic_time() - 750ms, note()}}, queue));
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_THAT(answers[0].body, HasSubstr("queue-full"));
  EXPECT_EQ(chain.checks, 0);
}

TEST_F(LaterAnswers, ASuddenSurplusIsHeldOnlyInHeavyTrafficAndOnlyForPartOfItsSecond) {
  std::this_thread::sleep_for(tuning::kReviewInterval);
  relay.tick(read_clocks());
  CheckQueue<Submissions::Arrivals> queue(workers, WorkerPool::Party::kWallets, 1 << 20, [] {});
  queue.push(Submissions::Arrivals(1000, {RawTx(chain, {0, 0})}), 0, {});
  Alarm alarm(io, [this] { answers.emplace_back(); });
  const Time fresh = monotonic_time() + 1min;  // however slow the machine is
  EXPECT_TRUE(submissions.may_begin(fresh, queue, alarm));
  relay.input_waits(2 * tuning::kMuchInput);
  EXPECT_TRUE(submissions.may_begin(monotonic_time() - tuning::kLongestHold, queue, alarm));
  EXPECT_FALSE(submissions.may_begin(fresh, queue, alarm));
  EXPECT_TRUE(run_until_answers(1));
}

TEST_F(LaterAnswers, AreNotRefusalsBecauseTheNodeWasFrozenBeforeItCouldJudge) {
  submit_batch({"00"});
  std::this_thread::sleep_for(1s);
  ASSERT_TRUE(run_until_answers(1));
  EXPECT_THAT(answers[0].body, testing::Not(HasSubstr("queue-full")));
}

TEST_F(LaterAnswers, ARepeatIsAcknowledgedAgainByANodeThatHasNoTimeForNewPayments) {
  chain.refusal = {};
  const RawTx acknowledged(chain, {0, 0}), fresh(chain, {0, 1});
  submissions.submit({{acknowledged, monotonic_time() + 1min, note()}});
  store->save(std::get<action::Save>(keeper.poll_action().value()).transaction);
  while (store->poll().saved.empty()) std::this_thread::sleep_for(1ms);
  keeper.outbox_synced(read_clocks(), acknowledged.id());
  submissions.acknowledge(acknowledged.id());
  const auto statuses = [&] {
    std::vector<unsigned> all;
    for (const HttpResponse& answer : std::exchange(answers, {})) all.push_back(answer.status);
    return all;
  };
  ASSERT_THAT(statuses(), testing::ElementsAre(202));

  submissions.submit({{acknowledged, kLongAgo, note()}, {fresh, kLongAgo, note()}});
  EXPECT_THAT(statuses(), testing::ElementsAre(202, 503)) << "when their second has run out";
  submissions.stop([] {});
  submissions.submit({{acknowledged, monotonic_time(), note()}, {fresh, monotonic_time(), note()}});
  EXPECT_THAT(statuses(), testing::ElementsAre(202, 503)) << "when the node is stopping";
}

TEST_F(LaterAnswers, AnExceptionFromTheChainsReadCostsOneAnswerOfABatch) {
  submit_batch({"0100", "x"});
  ASSERT_TRUE(run_until_answers(1));
  EXPECT_THAT(answers[0].body, HasSubstr("queue-full"));
  EXPECT_THAT(answers[0].body, HasSubstr("malformed"));
}

TEST_F(LaterAnswers, AnExceptionFromTheChainsVerifyIsNoVerdictAndEndsNothing) {
  submit_batch(std::vector<std::string>(100, "0200"));
  ASSERT_TRUE(run_until_answers(1));
  EXPECT_THAT(answers[0].body, HasSubstr("queue-full"));
  EXPECT_THAT(answers[0].body, testing::Not(HasSubstr("bad-signature")));
}

TEST_F(LaterAnswers, AnExceptionFromTheChainsExplainCostsOnlyItsDetail) {
  program.explain = [](const auto&, auto, const auto&, NodeProgram::Answer& answer) {
    answer.status = 0;
    throw std::length_error("a bug");
  };
  submissions.submit({{RawTx(chain, {0, 0}), monotonic_time() + 1min, note()}});
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_EQ(answers[0].status, 422U);
}

TEST_F(LaterAnswers, ARefusalHalfwayThroughAReorganisationIsJudgedAgainAtItsEnd) {
  submissions.reorganisation_begun();
  chain.refusal = "at-the-fork";
  submissions.submit(
      {{RawTx(chain, {0, 0}), monotonic_time() + 1min, note()}});  // so its second can't run out
  EXPECT_TRUE(answers.empty());
  chain.refusal = "on-the-new-branch";
  submissions.reorganisation_ended();
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_THAT(answers[0].body, HasSubstr("on-the-new-branch"));
}

TEST_F(LaterAnswers, AFreezeHalfwayThroughAReorganisationStartsTheSecondAgain) {
  submissions.reorganisation_begun();
  submissions.submit({{RawTx(chain, {0, 0}), submissions.arrive(), note()}});
  std::this_thread::sleep_for(1s);
  io.poll();
  chain.refusal = "on-the-new-branch";
  submissions.reorganisation_ended();
  ASSERT_EQ(answers.size(), 1U);
  EXPECT_THAT(answers[0].body, HasSubstr("on-the-new-branch"));
}

TEST_F(LaterAnswers, AStepIsAGapOnlyIfItsBlocksBeginAboveTheLedgerWhateverTheTime) {
  const auto shop = store->events().follow({});
  // Returns how many events the shop has then.
  const auto take = [&](int height) {
    const ChainState state = store->steps().chain_state();
    const std::string body = fmt::format(
        R"({{"version":"{:016x}","keep":{{"height":{},"hash":"{}"}},"accounts":[],"final":0,"newest":true,)"
        R"("makers":null,"blocks":[{{"height":{},"hash":"{:064}","time":{},"transactions":[],"failed":[]}}]}})",
        state.version, state.newest.height, to_hex(state.newest.hash), height, height,
        system_wall_ms() / 1000 + minutes_ahead * 60);
    const std::size_t count = answers.size();
    answer_prepared(intake.prepare_step({.body = body}), {}, note());
    for (const Time end = monotonic_time() + 20s; monotonic_time() < end; io.run_one_for(1ms)) {
      store->poll();
      intake.store_changed();
      store->update_events([](const TxId&) { return false; });
      if (answers.size() > count && store->events().up_to_date()) break;
    }
    return store->events().view_of(shop).page({}, SIZE_MAX).events.size();
  };
  for (int height = 1; height <= 12; ++height, minutes_ahead += 10) take(height);
  EXPECT_EQ(take(13), 1U);
  EXPECT_EQ(take(15), 2U);
}

TEST_F(LaterAnswers, AStepThatGetsNoThreadHoldsUpNeitherItselfNorLaterOnes) {
  pthread_attr_t usual, impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  EXPECT_NO_THROW(answer_prepared(intake.prepare_step({.body = "{}"}), {}, note()));
  pthread_setattr_default_np(&usual);
  for (pthread_attr_t* attributes : {&usual, &impossible}) pthread_attr_destroy(attributes);
  answer_prepared(intake.prepare_step({.body = "{}"}), {}, note());
  EXPECT_TRUE(run_until_answers(2));
}

}  // namespace
}  // namespace larkspur
