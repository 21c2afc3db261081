#include <gmock/gmock.h>

#include <set>

#include "store/pool/pool_repair.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

using testing::HasSubstr;

const char* const kSpare = "pool-spare-manifest";

// Someone who reads one node's pool through all its lives, and holds it to what it has shown.
class Reader {
 public:
  void watch(const RunningPool& node) {
    for (const Delivery& delivery : node.stream()) {
      const auto transaction = Transaction::checked_earlier(delivery.raw);
      EXPECT_EQ(by_seq_.emplace(delivery.seq, transaction).first->second.id(), transaction.id());
      EXPECT_EQ(by_id_.emplace(transaction.id(), delivery.seq).first->second, delivery.seq);
    }
  }
  void expect_nothing_forgotten(const DurablePool& pool) const {
    for (const auto& [seq, transaction] : by_seq_) {
      EXPECT_GE(pool.end(), seq);
      if (transaction.expiry() > pool.expired_through()) {
        EXPECT_EQ(pool.find(transaction.id()), seq - 1);
      }
    }
  }

 private:
  std::map<std::uint64_t, Transaction> by_seq_;
  std::map<TxId, std::uint64_t> by_id_;
};

// Offers the same transactions in every life, in a new order, and takes those that the relay would.
bool live(FragileFolder& folder, Reader& reader, std::mt19937_64& random) {
  try {
    RunningPool node(folder);
    reader.expect_nothing_forgotten(node.pool);
    reader.watch(node);
    for (const Minute now : {100, 102}) {
      for (int offer = 0; offer < 16; ++offer) {
        const std::uint64_t serial = random() % 60;
        const Transaction transaction = make({serial, now + static_cast<Minute>(serial % 2)});
        if (transaction.expiry() > node.pool.expired_through() && !node.pool.find(transaction.id())) {
          node.pool.append(transaction, false);
        }
      }
      node.pool.expire(now - 1);
      EXPECT_TRUE(node.settle());
      reader.watch(node);
    }
    return !node.alarm.raised();
  } catch (const DiskError& error) {
    EXPECT_STREQ(error.what(), "the disk failed") << "a crash must never look like damage";
    return false;
  }
}

class PoolCrash : public testing::TestWithParam<int> {
 protected:
  // More than the disk operations of one life, as the first test checks.
  static constexpr int kCrashPoints = 216;
  static constexpr int kShards = 12;

  template <typename Story>
  void at_every_crash_point(const Story& story) {
    for (int point = GetParam(); point < kCrashPoints; point += kShards) {
      SCOPED_TRACE(point);
      std::mt19937_64 random(point);
      FragileFolder folder;
      Reader reader;
      story(point, folder, reader, random);
      folder.lose_power(random);
      folder.repair();
      EXPECT_TRUE(live(folder, reader, random));
    }
  }
};

TEST_P(PoolCrash, PowerLossAtAnyPointChangesNothingThatWasShown) {
  at_every_crash_point([](int point, FragileFolder& folder, Reader& reader, std::mt19937_64& random) {
    folder.fail_after(point);
    const bool survived = live(folder, reader, random);
    EXPECT_TRUE(survived || point < kCrashPoints - 1);
  });
}

TEST_P(PoolCrash, WhatIsShownAfterAFailedSyncAndARestartSurvivesPowerLoss) {
  at_every_crash_point([](int point, FragileFolder& folder, Reader& reader, std::mt19937_64& random) {
    folder.fail_after(point, /*for_good=*/false);
    live(folder, reader, random);
    folder.repair();
    folder.sync();  // as opening the data folder does
    reader.watch(RunningPool(folder));
  });
}
INSTANTIATE_TEST_SUITE_P(Points, PoolCrash, testing::Range(0, 12));

// Two closed segments of seven entries, and an open one of three.
class PoolDamage : public testing::Test {
 protected:
  static constexpr std::uint64_t kEntries = 17;

  PoolDamage() {
    RunningPool node(folder);
    for (std::uint64_t serial = 0; serial < kEntries; ++serial) node.pool.append(make({serial}), false);
  }

  // All but the spare manifest.
  std::vector<std::string> needed_files() {
    std::vector<std::string> names = folder.list();
    std::erase(names, kSpare);
    return names;
  }

  // Whether it refused to start. If it starts, it must be whole.
  bool refuses(const std::string& name, const std::function<void(Bytes&)>& damage) {
    Bytes original;
    folder.tamper(name, [&](Bytes& bytes) {
      original = bytes;
      damage(bytes);
    });
    bool refused = false;
    try {
      const auto stream = RunningPool(folder).stream();
      EXPECT_EQ(stream.size(), kEntries);
      for (const Delivery& delivery : stream) EXPECT_EQ(delivery.raw.id(), make({delivery.seq - 1}).id());
    } catch (const DiskError& error) {
      EXPECT_THAT(error.what(), HasSubstr(name + " is damaged"));
      refused = true;
    }
    folder.tamper(name, [&](Bytes& bytes) { bytes = original; });
    return refused;
  }

  FragileFolder folder;
};

TEST_F(PoolDamage, AFlippedBitInAnyRecordStopsTheStartAndOneInAMarkIsHarmless) {
  ASSERT_EQ(needed_files().size(), 4U);
  for (const std::string& name : needed_files()) {
    for (std::size_t at = 0, size = folder.open(name)->size(); at < size; ++at) {
      EXPECT_EQ(refuses(name, [&](Bytes& bytes) { bytes[at] ^= 1 << at % 8; }),
                at >= RecordFile::kHeaderSize);
    }
  }
}

TEST_F(PoolDamage, AFileCutShortAnywhereStopsTheStart) {
  for (const std::string& name : needed_files()) {
    for (std::size_t at = 0, size = folder.open(name)->size(); at < size; ++at) {
      EXPECT_TRUE(refuses(name, [&](Bytes& bytes) { bytes.resize(at); })) << name << " at " << at;
    }
  }
}

TEST_F(PoolDamage, AMissingFileStopsTheStart) {
  for (const std::string& name : needed_files()) {
    folder.rename(name, "aside");
    EXPECT_THAT([&] { RunningPool{folder}; }, testing::ThrowsMessage<DiskError>(HasSubstr("it is missing")));
    folder.rename("aside", name);
  }
}

TEST_F(PoolDamage, RubbishAfterTheSyncedRecordsIsATornTail) {
  EXPECT_FALSE(
      refuses(Segment{14}.file_name(), [](Bytes& bytes) { bytes.resize(bytes.size() + 500, 0x01); }));
}

TEST_F(PoolDamage, ARecordDamagedWhileRunningIsNeitherServedNorSkippedNorDeliveredAgain) {
  RunningPool node(folder);
  folder.tamper(Segment{7}.file_name(), [](Bytes& bytes) { bytes[100] ^= 1; });

  EXPECT_FALSE(node.pool.body(7).has_value());
  EXPECT_THAT(node.alarm.take(), testing::Optional(HasSubstr("is damaged")));
  const Page page = node.pool.page({});
  EXPECT_EQ(page.entries.size(), 7U);
  EXPECT_EQ(page.resume_after, 7U);
  EXPECT_EQ(node.pool.find(make({7}).id()), 7U);
}

TEST(PoolCrash, AnIdlePoolSyncsItsMarkSoThatDamageToItsLastBatchIsNoTornTail) {
  FragileFolder folder;
  std::mt19937_64 random(1);
  {
    RunningPool node(folder);
    const std::size_t before = folder.syncs();
    node.pool.append(make({1}), false);
    ASSERT_TRUE(node.settle());
    ASSERT_TRUE(eventually([&] { return folder.syncs() == before + 2; }));
  }
  folder.lose_power(random);
  folder.tamper(Segment{0}.file_name(), [](Bytes& bytes) { bytes.back() ^= 1; });
  EXPECT_THAT([&] { RunningPool{folder}; }, testing::ThrowsMessage<DiskError>(HasSubstr("is damaged")));
}

void copy_files(FragileFolder& from, FragileFolder& to) {
  for (const std::string& name : from.list()) {
    const auto file = to.create(name);
    file->write(0, from.open(name)->read(0, 1 << 20));
    file->sync();
  }
  to.sync();
}

// As a start does it. Adds the strays' ids to `rescued`.
void repair_if_damaged(Folder& folder, std::set<TxId>& rescued) {
  try {
    RunningPool{folder};
  } catch (const DamagedPool&) {
    repair_pool(larkspur_chain(), folder, [&](std::span<const StrayEntry> strays) {
      for (const StrayEntry& stray : strays) rescued.insert(stray.raw.id());
    });
  }
}

// Holds the pool of `PoolDamage` to what it had shown, and gives how many entries are in it or were rescued.
std::size_t left_after_repair(FragileFolder& folder, std::set<TxId> left = {}) {
  constexpr Position kUsed = 17;
  repair_if_damaged(folder, left);
  const RunningPool node(folder);
  EXPECT_GE(node.pool.end(), kUsed);
  for (const Delivery& delivery : node.stream()) {
    EXPECT_EQ(delivery.raw.id(), make({delivery.seq - 1}).id());
    left.insert(delivery.raw.id());
  }
  EXPECT_EQ(node.pool.seq_base() > node.pool.end(), node.pool.count() < kUsed);
  return left.size();
}

std::size_t left_after(FragileFolder& sound, const std::string& name,
                       const std::function<void(Bytes&)>& damage) {
  FragileFolder folder;
  copy_files(sound, folder);
  folder.tamper(name, damage);
  return left_after_repair(folder);
}

// Each entry's record takes 320 bytes.
void blank(Bytes& segment, std::size_t record, std::size_t from) {
  std::fill_n(&segment.at(RecordFile::kHeaderSize + record * 320 + from), 16, 0xee);
}

TEST_F(PoolDamage, ARepairAfterOneWrongByteLosesAndMovesNothing) {
  for (const std::string& name : needed_files()) {
    for (std::size_t at = 0, size = folder.open(name)->size(); at < size; at += 7)
      EXPECT_EQ(left_after(folder, name, [&](Bytes& bytes) { bytes[at] ^= 1 + at % 255; }), kEntries) << at;
  }
}

TEST_F(PoolDamage, ARepairMovesNoEntryAndGivesUpNoneThatIsReadableUnrescued) {
  for (const auto& [first, count] : {std::pair<Position, std::size_t>{0, 7}, {14, 3}}) {
    for (const std::size_t from : {0, 100}) {  // with the record's size, or without
      for (std::size_t one = 0; one < count; ++one) {
        for (std::size_t other = one; other < count; ++other) {
          const std::size_t left = left_after(folder, Segment{first}.file_name(), [&](Bytes& bytes) {
            for (const std::size_t record : {one, other}) blank(bytes, record, from);
          });
          EXPECT_EQ(left, kEntries - (one == other ? 1 : 2)) << first << " " << one << " " << other;
        }
      }
    }
  }
}

TEST_F(PoolDamage, ARepairAfterAFileIsCutShortOrLostKeepsAllThatIsLeftInPlace) {
  for (const std::string& name : needed_files()) {
    const std::size_t size = folder.open(name)->size();
    for (std::size_t at = 0; at < size; at += 29) {
      FragileFolder copy;
      copy_files(folder, copy);
      at == 0 ? copy.remove(name) : copy.tamper(name, [&](Bytes& bytes) { bytes.resize(at); });
      const std::size_t cut = size - std::max(at, RecordFile::kHeaderSize);
      EXPECT_EQ(left_after_repair(copy), name == "pool-manifest" ? kEntries : kEntries - (cut + 319) / 320)
          << name << " at " << at;
    }
  }
}

TEST_F(PoolDamage, ARepairReusesNoSeqThoughTheOpenSegmentWentWithTheManifest) {
  for (const std::string& name : {std::string("pool-manifest"), std::string(kSpare), Segment{14}.file_name()})
    folder.remove(name);
  std::set<TxId> rescued;
  repair_if_damaged(folder, rescued);
  EXPECT_GE(RunningPool(folder).pool.end(), kEntries);
}

TEST_F(PoolDamage, APowerCutAtAnyPointOfARepairCostsNothingMoreAndLeavesNoGapInTheOpenSegment) {
  for (const int manifests_lost : {0, 1, 2}) {
    for (std::size_t point = 0; point < 80; ++point) {
      SCOPED_TRACE(point);
      std::mt19937_64 random(point);
      FragileFolder copy;
      copy_files(folder, copy);
      for (const Position first : {7, 14})
        copy.tamper(Segment{first}.file_name(), [](Bytes& bytes) { blank(bytes, 1, 0); });
      if (manifests_lost > 0) copy.tamper("pool-manifest", [](Bytes& bytes) { bytes.clear(); });
      if (manifests_lost > 1) copy.tamper(kSpare, [](Bytes& bytes) { bytes.clear(); });
      std::set<TxId> rescued;
      copy.fail_after(point);
      try {
        repair_if_damaged(copy, rescued);
      } catch (const DiskError&) {
        ASSERT_LT(point, 79);
      }
      copy.lose_power(random);
      copy.repair();
      EXPECT_EQ(left_after_repair(copy, rescued), kEntries - 2);
      const Segment open = PoolManifest::recover(copy).segments.back();
      EXPECT_EQ(copy.open(open.file_name())->size(), RecordFile::kHeaderSize);
    }
  }
}

TEST_F(PoolDamage, ALostOrDamagedSpareIsMadeAnew) {
  const Bytes sound = folder.open(kSpare)->read(0, 1000);
  for (const bool lost : {false, true}) {
    lost ? folder.remove(kSpare) : folder.tamper(kSpare, [](Bytes& bytes) { bytes.back() ^= 1; });
    EXPECT_EQ(RunningPool(folder).stream().size(), kEntries);
    EXPECT_EQ(folder.open(kSpare)->read(0, 1000), sound);
  }
}

TEST_F(PoolDamage, APoolThatLostASegmentAlongWithItsManifestKnowsThatItLostEntries) {
  for (const bool spare_too : {false, true}) {
    for (const Position first : {0, 7, 14}) {
      FragileFolder copy;
      copy_files(folder, copy);
      for (const std::string& name : {std::string("pool-manifest"), Segment{first}.file_name()})
        copy.remove(name);
      if (spare_too) copy.remove(kSpare);
      std::set<TxId> rescued;
      repair_if_damaged(copy, rescued);
      EXPECT_GE(RunningPool(copy).pool.seq_base(), kLeastLeapOfSeq) << first;
    }
  }
}

TEST(PoolPage, SaysWhereToReadAgainForWhatAWrongClockHasSetAside) {
  FragileFolder folder;
  RunningPool node(folder);
  const Position hidden = 1500;
  for (std::uint64_t serial = 0; serial < hidden + 2; ++serial)
    node.pool.append(make({.serial = serial, .expiry = serial == hidden ? 100U : 130U}), false);
  ASSERT_TRUE(node.settle());
  node.pool.set_aside(120);
  EXPECT_EQ(node.pool.page({0, 10}).read_again_after, std::nullopt);
  EXPECT_EQ(node.pool.page({hidden + 1}).read_again_after, std::nullopt);
  const Page page = node.pool.page({0, SIZE_MAX});
  EXPECT_EQ(page.entries.size(), hidden + 1);
  ASSERT_EQ(page.read_again_after, hidden);
  ASSERT_TRUE(node.pool.bring_back(90));
  EXPECT_EQ(node.pool.page({hidden}).entries.size(), 2U);
  EXPECT_EQ(node.pool.page({hidden}).read_again_after, std::nullopt);
  node.pool.expire(120);
  EXPECT_EQ(node.pool.page({hidden}).read_again_after, std::nullopt) << "it is gone for good";
}

TEST(PoolRepair, EachLossMovesTheSeqsBeyondAllThatWereShownAndNothingElseMovesThem) {
  FragileFolder folder;
  std::uint64_t base = 0;
  for (Minute round = 1; round <= 3; ++round) {
    std::uint64_t shown = 0;
    {
      RunningPool node(folder);
      node.pool.expire(200 * round);  // with the last gap
      node.pool.append(make({round, 200 * round + 30}), false);
      shown = base + node.pool.end();
    }
    EXPECT_EQ(RunningPool(folder).pool.seq_base(), base);
    folder.remove(PoolManifest::recover(folder).segments.back().file_name());
    EXPECT_TRUE(repair_pool(larkspur_chain(), folder, [](auto) {}));
    base = RunningPool(folder).pool.seq_base();
    EXPECT_GT(base, shown);
  }
}

TEST(PoolRepair, MovesTheSeqsBeyondAllThatWereShownWheneverThePowerFailedBeforeTheDamage) {
  Position most_shown = 0;
  for (std::size_t point = 0; point < 120; ++point) {
    FragileFolder folder;
    std::mt19937_64 random(point);
    Position shown = 0;
    {
      RunningPool node(folder, 600);
      folder.fail_after(point);
      for (Minute expiry = 100; expiry < 105 && !node.alarm.raised(); ++expiry) {
        node.pool.append(make({expiry, expiry}), false);
        node.settle();
        shown = node.pool.synced();
      }
    }
    folder.lose_power(random);
    folder.repair();
    for (const std::string& name : folder.list()) {
      if (name != (point % 2 == 0 ? kSpare : "pool-manifest")) folder.remove(name);
    }
    std::set<TxId> rescued;
    repair_if_damaged(folder, rescued);
    EXPECT_GE(RunningPool(folder).pool.seq_base(), shown) << point;
    most_shown = std::max(most_shown, shown);
  }
  EXPECT_EQ(most_shown, 5U);
}

TEST_F(PoolDamage, APoolThatAnOlderVersionClosedForGoodGetsNewSeqsAndKeepsThem) {
  RecordFile file = RecordFile::draft(folder, Segment{0}.file_name());
  const DroppedSpends lost{.range = {.expiry = INT32_MAX}};
  add_gap(file, 7, {&lost, 1});
  file.sync();
  EXPECT_EQ(RunningPool(folder).pool.seq_base(), kLeastLeapOfSeq);
  RunningPool(folder).pool.expire(500);
  EXPECT_FALSE(folder.open(Segment{0}.file_name()));
  EXPECT_EQ(RunningPool(folder).pool.seq_base(), kLeastLeapOfSeq);
}

TEST(RecordFile, DoesNotTakeTheLossOfItsNewerMarkAndItsRecordForATornTail) {
  for (const std::size_t ruined_mark : {0, 1}) {
    FragileFolder folder;
    const auto recover = [&] { return RecordFile::recover(folder, "log", [](std::size_t, ByteView) {}); };
    RecordFile file = RecordFile::draft(folder, "log");
    for (std::size_t syncs = 0; syncs < 2 + ruined_mark; ++syncs) {
      file.add(Bytes(10, 'x'), {});
      file.sync();
    }
    folder.tamper("log", [&](Bytes& bytes) {
      bytes[ruined_mark * RecordFile::kHeaderSize / 2] ^= 1;
      std::fill_n(bytes.rbegin(), 4, 0);
    });
    EXPECT_FALSE(RecordFile::remains_of(folder, "log").whole) << ruined_mark;
    EXPECT_THROW(recover(), Damage) << ruined_mark;
  }
}

TEST(RecordFile, OutlivesATornMarkAFailedSyncAndAnotherTornMark) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    FragileFolder folder;
    std::mt19937_64 random(seed);
    const auto recover = [&] { return RecordFile::recover(folder, "log", [](std::size_t, ByteView) {}); };
    const auto append = [](RecordFile& file) {
      file.add(Bytes(10, 'x'), {});
      file.sync();
    };
    RecordFile::draft(folder, "log").sync();
    folder.tamper("log", [](Bytes& bytes) { bytes[0] ^= 1; });
    auto file = recover();
    append(*file);
    folder.fail_after(1, /*for_good=*/false);  // the sync that would have saved the mended mark
    EXPECT_THROW(append(*file), DiskError);
    recover();
    folder.lose_power(random);
    EXPECT_NO_THROW(recover()) << seed;
  }
}

}  // namespace
}  // namespace larkspur::store
