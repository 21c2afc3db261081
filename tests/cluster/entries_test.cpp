#include "lab/cluster/entries.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "lab/cluster/machine_record.hpp"
#include "lab/cluster/recorder.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using Page = std::vector<PoolHistory::Entry>;

auto fields(const Page& page) {
  std::vector<std::tuple<std::uint64_t, TxIndex, Duration>> all;
  for (const auto& [seq, tx, at] : page) all.emplace_back(seq, tx, at);
  return all;
}

TEST(Entries, AnyPoolStepComesBackAsItWas) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 500; ++round) {
    Page page(random() % 20), unpacked;
    for (std::size_t place = 0; place < page.size(); ++place) {
      page[place] = {random() % 3 == 0 ? random() : place,
                     random() % 9 == 0 ? kUnknownTx : TxIndex(random() % 1000),
                     random() % 2 == 0 ? 5s : Duration(std::int64_t(random()) >> 20)};
    }
    const PoolHistory::Step step{PoolHistory::Step::Kind(random() % 6),
                                 round == 0 ? kForever : Duration(-round), page};
    const std::string encoded = encode(13'999, step);
    std::string_view bytes = encoded;
    const auto packed = std::get<PackedStep>(take_entry(bytes).value());
    const PoolHistory::Step again = packed.unpack(1000, unpacked);
    EXPECT_EQ(std::tuple(packed.node, again.kind, again.at, bytes.size()),
              std::tuple(13'999, step.kind, step.at, 0));
    EXPECT_EQ(fields(unpacked), fields(page));
  }
}

TEST(Entries, ADeliveryTakesUnderFourBytes) {
  std::mt19937 random(1);
  Page page;
  for (std::uint32_t seq = 40'000; seq < 40'200; ++seq)
    page.push_back({seq, seq + TxIndex(random() % 800), 100s + seq / 5 * 12ms});
  EXPECT_LT(encode(1, {.at = 100s, .entries = page}).size(), 4 * page.size());
}

TEST(Entries, NothingIsTakenOfAnEntryThatIsCutShortOrDamaged) {
  const std::string whole = encode(Answered{7, {1s, 2s, "pool-full"}});
  for (std::size_t place = 0; place < whole.size(); ++place) {
    std::string damaged = whole;
    damaged[place] ^= 1;
    for (std::string_view bytes : {std::string_view(whole).substr(0, place), std::string_view(damaged)}) {
      EXPECT_FALSE(take_entry(bytes));
    }
  }
}

class RecordFile : public testing::Test {
 protected:
  ScratchFolder folder;
  std::filesystem::path file = folder.path() / "machine-0.record";
  Stopwatch stopwatch;
  Plan plan{.submissions = std::vector<Submission>(4)};
};

TEST_F(RecordFile, ASecondLabWritesOnAfterATornEndAndRecallsWhatTheFirstHadRead) {
  {
    Recorder recorder(file);
    recorder.start(0, {.run = 5, .submissions = 4}, stopwatch);
    PoolHistory history(plan, 3);
    history.tell_steps_to([&](const auto& step) { recorder.add(encode(3, step)); });
    history.read(Page{{1, 0, 1s}}, 2s, true);
    history.wiped();
    history.shown({1, 2, 3s}, 3500ms);
    recorder.add(encode(Answered{2, {0s, 10ms, "queue-full"}}));
    recorder.add(encode(Answered{2, {1s}}));
    recorder.add(encode(Failure{"torn"}).substr(0, 12));
  }
  {
    Recorder recorder(file);
    recorder.start(MachineRecord::read(file)->whole_size, {.run = 5}, stopwatch);
    recorder.add(encode(Answered{2, {1s, 2s}}));
  }
  const MachineRecord record = MachineRecord::read(file).value();
  EXPECT_EQ(record.lives.size(), 2);
  EXPECT_TRUE(record.answers.at(2).acknowledged());
  ASSERT_EQ(record.answers.at(2).earlier.size(), 1);
  EXPECT_EQ(record.answers.at(2).earlier[0].refusal, "queue-full");
  PoolHistory history(plan, 3);
  record.recall(3, history);
  std::vector<Delivery> deliveries;
  history.append_deliveries(deliveries);
  EXPECT_THAT(deliveries,
              testing::ElementsAre(testing::FieldsAre(0, 0, 1s), testing::FieldsAre(2, 1, 3250ms)));
}

TEST_F(RecordFile, TwoLabsCannotWriteOneRecord) {
  const Recorder first(file);
  EXPECT_THROW(Recorder{file}, std::runtime_error);
}

TEST_F(RecordFile, AnotherKindOfFileIsAnError) {
  std::ofstream(file) << "name = \"small\"\n";
  EXPECT_THAT(MachineRecord::read(file).error(), testing::HasSubstr("is not a record"));
}

}  // namespace
}  // namespace larkspur::lab
