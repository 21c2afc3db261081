#include "store/outbox.hpp"

#include <gmock/gmock.h>

#include <set>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

struct RunningOutbox {
  explicit RunningOutbox(Folder& folder) : outbox(larkspur_chain(), folder, alarm, [] {}) {}

  // Waits until `count` saves in all are acknowledged, or the disk has failed.
  bool await(std::size_t count) {
    return eventually([&] {
      for (const TxId& id : outbox.take_saved()) acknowledged.push_back(id);
      return acknowledged.size() >= count || alarm.raised();
    });
  }
  std::set<TxId> ids() const {
    std::set<TxId> all;
    for (const Transaction& transaction : outbox.contents().outbox) all.insert(transaction.id());
    return all;
  }

  std::vector<TxId> acknowledged;
  Alarm alarm{[] {}};
  Outbox outbox;
};

TEST(Outbox, NothingIsAcknowledgedBeforeItsSyncAndSavesThatWaitShareOne) {
  FragileFolder folder;
  RunningOutbox node(folder);
  const std::size_t before = folder.syncs();
  folder.hold_syncs(true);
  for (std::uint64_t serial = 0; serial < 100; ++serial) node.outbox.save(make({serial}));
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_TRUE(node.outbox.take_saved().empty());

  folder.hold_syncs(false);
  ASSERT_TRUE(node.await(100));
  EXPECT_EQ(node.acknowledged.size(), 100U);
  EXPECT_LE(folder.syncs() - before, 2U);
}

TEST(Outbox, AFailedSyncIsNeverRetriedOrAcknowledged) {
  FragileFolder folder;
  RunningOutbox node(folder);
  folder.fail_after(1, /*for_good=*/false);  // the write works, the sync fails, and then the disk is well
  node.outbox.save(make({1}));
  ASSERT_TRUE(eventually([&] { return node.alarm.raised(); }));
  node.outbox.save(make({2}));
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_TRUE(node.outbox.take_saved().empty());
}

TEST(Outbox, ItAgreesWithASetThroughRestartsAndItsFileStaysSmall) {
  std::mt19937_64 random(1);
  FragileFolder folder;
  std::set<TxId> model;
  RouteMemory routes;
  for (int life = 0; life < 10; ++life) {
    RunningOutbox node(folder);
    ASSERT_EQ(node.ids(), model);
    ASSERT_EQ(node.outbox.contents().routes, routes);
    std::ranges::generate(routes.secret, std::ref(random));
    routes.first_is_proven = life % 2 == 0;
    routes.first_hops.resize(life % 3);
    routes.next_hops.resize(life % (tuning::kOutboundLinks + 1));
    for (auto* hops : {&routes.first_hops, &routes.next_hops})
      std::ranges::generate(*hops, [&] { return AddressKey{random()}; });
    node.outbox.remember_routes(routes);
    for (std::size_t step = 0, saves = 0; step < 5000; ++step) {
      const Transaction transaction = make({random() % 100});
      if (model.insert(transaction.id()).second) {
        node.outbox.save(transaction);
        ASSERT_TRUE(++saves % 50 != 0 || node.await(saves));
      } else {
        model.erase(transaction.id());
        ASSERT_NE(node.outbox.find(transaction.id()), nullptr);
        node.outbox.retire(transaction.id());
      }
    }
    EXPECT_LT(folder.total_size(), 1'300'000U);
  }
}

// Saves enough to have the file rewritten, retires most of it, and notes what must then be kept.
void live(FragileFolder& folder, std::set<TxId>& owed) {
  RunningOutbox node(folder);
  std::set<TxId> retired;
  for (std::uint64_t round = 0; round < 4 && !node.alarm.raised(); ++round) {
    folder.hold_syncs(true);
    for (std::uint64_t serial = round * 600; serial < (round + 1) * 600; ++serial) {
      const Transaction transaction = make({.serial = serial, .memo_size = 800});
      node.outbox.save(transaction);
      if (serial % 50 == 0 || node.outbox.find(transaction.id()) == nullptr) continue;
      node.outbox.retire(transaction.id());
      retired.insert(transaction.id());
    }
    folder.hold_syncs(false);
    EXPECT_TRUE(node.await((round + 1) * 600));
  }
  for (const TxId& id : node.acknowledged) {
    if (!retired.contains(id)) owed.insert(id);
  }
}

TEST(Outbox, PowerLossAtAnyPointLosesNothingThatWasAcknowledged) {
  std::set<TxId> owed;
  for (std::size_t point = 0; point < 60; ++point) {
    std::mt19937_64 random(point);
    FragileFolder folder;
    owed.clear();
    folder.fail_after(point);
    try {
      live(folder, owed);
    } catch (const DiskError& error) {
      EXPECT_STREQ(error.what(), "the disk failed");
    }
    folder.lose_power(random);
    folder.repair();
    EXPECT_TRUE(std::ranges::includes(RunningOutbox(folder).ids(), owed)) << point;
  }
  EXPECT_EQ(owed.size(), 48U) << "the last point lies beyond the whole life";
}

TEST(Outbox, LosingAnAcknowledgedPaymentIsReportedAtEveryStartUntilTheOperatorHasSeenIt) {
  FragileFolder folder;
  RunningOutbox(folder).outbox.save(make({1}));
  folder.tamper("outbox", [](Bytes& bytes) { bytes.resize(RecordFile::kHeaderSize); });
  EXPECT_THAT(RunningOutbox(folder).outbox.loss(),
              testing::Optional(testing::HasSubstr("outbox is damaged")));
  EXPECT_THAT(RunningOutbox(folder).outbox.loss(), testing::Optional(testing::HasSubstr("found damaged")));
  folder.remove("outbox.damaged");
  EXPECT_EQ(RunningOutbox(folder).outbox.loss(), std::nullopt);
}

// Leaves a file of over a megabyte, which is rewritten at the next save.
void fill_with_the_dead(FragileFolder& folder) {
  {
    RunningOutbox node(folder);
    node.outbox.save(make({0}));
  }
  auto file = RecordFile::recover(folder, "outbox", [](std::size_t, ByteView) {});
  const Bytes retirement{1};
  while (file->size() < 1'100'000) file->add(retirement, TxId{}.bytes);
  file->sync();
}

TEST(Outbox, ARewriteMakesNoSaveWaitForTwoSyncsInARow) {
  FragileFolder folder;
  fill_with_the_dead(folder);
  const std::size_t before = folder.syncs_of_names();
  Alarm alarm([] {});
  std::atomic<std::size_t> at_wake = 0;
  Outbox outbox(larkspur_chain(), folder, alarm, [&] { at_wake = folder.syncs_of_names(); });
  folder.hold_syncs(true);
  outbox.save(make({1}));
  EXPECT_TRUE(eventually([&] { return folder.syncs_held() == 2; })) << "the old file and the new";
  folder.hold_syncs(false);
  ASSERT_TRUE(eventually([&] { return at_wake > 0; }));
  EXPECT_EQ(at_wake, before);
  EXPECT_LT(folder.total_size(), 10'000U);

  folder.hold_syncs(true);
  outbox.save(make({2}));
  EXPECT_TRUE(eventually([&] { return folder.syncs_of_names() > before; })) << "while the file's goes on";
  folder.hold_syncs(false);
}

TEST(Outbox, PowerLossDuringARewriteOrJustAfterLosesNothingThatWasAcknowledged) {
  std::size_t acknowledged = 0;
  for (std::size_t run = 0; run < 80; ++run) {
    std::mt19937_64 random(run);
    FragileFolder folder;
    fill_with_the_dead(folder);
    std::set<TxId> owed{make({0}).id()};
    {
      RunningOutbox node(folder);
      folder.fail_after(run / 4);
      for (std::uint64_t serial = 1; serial <= 2; ++serial) {
        node.outbox.save(make({serial}));
        ASSERT_TRUE(node.await(serial));
      }
      owed.insert(node.acknowledged.begin(), node.acknowledged.end());
      acknowledged = node.acknowledged.size();
    }
    folder.lose_power(random);
    folder.repair();
    const RunningOutbox node(folder);
    EXPECT_TRUE(std::ranges::includes(node.ids(), owed)) << run;
    EXPECT_FALSE(folder.open("outbox.damaged")) << run;
  }
  EXPECT_EQ(acknowledged, 2U) << "the last point lies beyond both saves";
}

TEST(Outbox, ARewriteWaitsForRoomInsteadOfFillingTheDisk) {
  FragileFolder folder;
  RunningOutbox node(folder);
  for (std::uint64_t serial = 0; serial < 3000; ++serial)
    node.outbox.save(make({.serial = serial, .memo_size = 800}));
  ASSERT_TRUE(node.await(3000));
  const std::size_t filled = folder.total_size();
  folder.set_capacity(filled + 200'000);
  for (std::uint64_t serial = 300; serial < 3000; ++serial)
    node.outbox.retire(make({.serial = serial, .memo_size = 800}).id());
  node.outbox.save(make({3000}));
  ASSERT_TRUE(node.await(3001));
  ASSERT_EQ(node.alarm.take(), std::nullopt);
  folder.set_capacity(2 * filled);
  node.outbox.save(make({3001}));
  ASSERT_TRUE(node.await(3002));
  EXPECT_LT(folder.total_size(), filled / 4);
}

// Saves three payments of 300 bytes.
void save_three(RunningOutbox& node) {
  for (std::uint64_t serial = 0; serial < 3; ++serial) node.outbox.save(make({serial}));
  ASSERT_TRUE(node.await(3));
}

TEST(Outbox, DamageToAnyByteCostsOnlyThePaymentThatItHitsAndIsReported) {
  constexpr std::size_t kRecord = RecordFile::kRecordOverhead + 1 + 300;
  for (const bool mark_is_lost : {false, true}) {
    for (std::size_t at = 0; at < 3 * kRecord; at += 11) {
      FragileFolder folder;
      Bytes first_header;
      {
        RunningOutbox node(folder);
        first_header = folder.open("outbox")->read(0, RecordFile::kHeaderSize);
        save_three(node);
      }
      folder.tamper("outbox", [&](Bytes& bytes) {
        if (mark_is_lost) std::ranges::copy(first_header, bytes.begin());  // as a power failure can leave it
        bytes.at(RecordFile::kHeaderSize + at) ^= 1;
      });
      std::set<TxId> others{make({0}).id(), make({1}).id(), make({2}).id()};
      others.erase(make({at / kRecord}).id());
      EXPECT_TRUE(RunningOutbox(folder).outbox.loss());
      ASSERT_EQ(RunningOutbox(folder).ids(), others) << at;
    }
  }
}

TEST(Outbox, ARecordThatIsForgedInsideAMemoCountsNeitherAfterDamageNorAfterATornWrite) {
  // The second record's memo holds a retirement of the first, with the right checksum for where it lies.
  constexpr std::size_t kOverhead = RecordFile::kRecordOverhead;
  constexpr std::size_t kSecond = RecordFile::kHeaderSize + kOverhead + 1 + 300;
  constexpr std::size_t kInMemo = 110;
  constexpr std::size_t kForged = kSecond + kOverhead + 1 + kInMemo;
  constexpr std::size_t kForgedSize = kOverhead + 1 + sizeof(TxId);
  FragileFolder workshop;
  RecordFile model = RecordFile::draft(workshop, "outbox");
  model.add(Bytes(kForged - RecordFile::kHeaderSize - kOverhead), {});
  model.add(Bytes{1}, make({0}).id().bytes);
  model.sync();
  const Transaction plain = make({1});
  Bytes bearer(plain.raw().bytes().begin(), plain.raw().bytes().end());
  std::ranges::copy(workshop.open("outbox")->read(kForged, kForgedSize), &bearer[kInMemo]);

  for (const bool torn : {false, true}) {
    FragileFolder folder;
    {
      RunningOutbox node(folder);
      node.outbox.save(make({0}));
      node.outbox.save(Transaction::checked_earlier(larkspur_tx(bearer)));
    }
    folder.tamper("outbox", [&](Bytes& bytes) {
      torn ? bytes.resize(kForged + kForgedSize) : void(bytes.at(kSecond) ^= 1);
    });
    EXPECT_THAT(RunningOutbox(folder).ids(), testing::ElementsAre(make({0}).id()));
  }
}

TEST(Outbox, ADamagedHeaderCostsNoPaymentAndLetsNoProxiedOneLeaveDirectly) {
  FragileFolder folder;
  {
    RunningOutbox node(folder);
    node.outbox.set_proxied(true);
    save_three(node);
  }
  folder.tamper("outbox", [](Bytes& bytes) { std::fill_n(bytes.begin(), RecordFile::kHeaderSize + 5, 0); });
  const RunningOutbox node(folder);
  EXPECT_EQ(node.outbox.all().size(), 3U);
  EXPECT_TRUE(node.ids().empty());
}

TEST(Outbox, AnIdleOneSyncsItsMarkSoThatALostLastBatchIsKnownAfterAPowerFailure) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    FragileFolder folder;
    std::mt19937_64 random(seed);
    {
      RunningOutbox node(folder);
      const std::size_t before = folder.syncs();
      node.outbox.save(make({1}));
      ASSERT_TRUE(eventually([&] { return folder.syncs() == before + 2; }));
    }
    folder.lose_power(random);
    folder.tamper("outbox", [](Bytes& bytes) { bytes.resize(RecordFile::kHeaderSize); });
    EXPECT_TRUE(RunningOutbox(folder).outbox.loss());
  }
}

}  // namespace
}  // namespace larkspur::store
