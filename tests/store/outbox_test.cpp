// The outbox's log: what a wallet was told of is on disk, whatever happens to that.
#include "store/records/outbox.hpp"

#include <gmock/gmock.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"

namespace larkspur::store {
namespace {

const std::array<std::string, 2> kBothFiles{"outbox-0000000001", "outbox-copy-0000000001"};
// Of a payment of 300 bytes, as it is first written.
constexpr std::size_t kBeforeBody = RecordFile::kRecordOverhead + sizeof(ItemHead) + 16;
constexpr std::size_t kSavedSize = kBeforeBody + 300;

struct RunningOutbox : KeepingNode {
  explicit RunningOutbox(Folder& folder) : KeepingNode(folder, /*proxied=*/false, /*has_ledger=*/false) {}

  // Those that the relay would be given.
  std::set<TxId> ids() {
    std::set<TxId> all;
    for (const Transaction& transaction : store.recovered().outbox) all.insert(transaction.id());
    return all;
  }
  void save_three() {
    for (std::uint64_t serial = 0; serial < 3; ++serial) store.save(make({serial}));
    ASSERT_TRUE(await(make({2})));
  }
};

TEST(Outbox, NothingIsAcknowledgedBeforeItsSyncAndSavesThatWaitShareOne) {
  FragileFolder folder;
  RunningOutbox node(folder);
  node.save_three();
  node.acknowledged.clear();
  const std::size_t before = folder.syncs();
  folder.hold_syncs(true);
  for (std::uint64_t serial = 100; serial < 200; ++serial) node.store.save(make({serial}));
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  node.poll();
  EXPECT_TRUE(node.acknowledged.empty());
  EXPECT_EQ(node.state(make({100}).id()), "saving");

  folder.hold_syncs(false);
  ASSERT_TRUE(node.await(make({199})));
  EXPECT_EQ(node.acknowledged.size(), 100U);
  EXPECT_LE(folder.syncs() - before, 2 * kBothFiles.size());
}

TEST(Outbox, AFailedSyncIsNeverRetriedOrAcknowledged) {
  FragileFolder folder;
  RunningOutbox node(folder);
  node.save_three();
  folder.hold_syncs(true);
  node.store.save(make({3}));
  ASSERT_TRUE(eventually([&] { return folder.syncs_held() == 2; }));
  folder.fail_after(0, /*for_good=*/false);  // one sync fails, and then the disk is well
  folder.hold_syncs(false);
  EXPECT_FALSE(node.await(make({3})));
  node.store.save(make({4}));
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  node.poll();
  EXPECT_EQ(node.acknowledged.size(), 3U);
}

TEST(Outbox, ItAgreesWithASetThroughRestarts) {
  std::mt19937_64 random(1);
  FragileFolder folder;
  std::set<TxId> model;
  RouteMemory routes;
  for (int life = 0; life < 10; ++life) {
    RunningOutbox node(folder);
    ASSERT_EQ(node.ids(), model);
    ASSERT_EQ(node.store.recovered().routes, routes);
    std::ranges::generate(routes.secret, std::ref(random));
    routes.first_is_proven = life % 2 == 0;
    routes.first_hops.resize(life % 3);
    routes.next_hops.resize(life % (tuning::kOutboundLinks + 1));
    for (auto* hops : {&routes.first_hops, &routes.next_hops})
      std::ranges::generate(*hops, [&] { return AddressKey{random()}; });
    node.store.remember_routes(routes);
    for (std::size_t step = 0; step < 5000; ++step) {
      const Transaction transaction = make({random() % 100});
      node.time += std::chrono::milliseconds(random() % 100);
      if (model.insert(transaction.id()).second) {
        node.store.save(transaction);
      } else {
        model.erase(transaction.id());
        node.store.retire({transaction.id()});
      }
    }
  }
}

// Saves enough for several files, retires most of it, and notes what must then be kept.
void live(FragileFolder& folder, std::set<TxId>& owed) {
  RunningOutbox node(folder);
  std::set<TxId> retired;
  for (std::uint64_t round = 0; round < 4 && !node.failure; ++round, node.time += std::chrono::seconds(40)) {
    folder.hold_syncs(true);
    for (std::uint64_t serial = round * 600; serial < (round + 1) * 600; ++serial) {
      const Transaction transaction = make({serial});
      node.store.save(transaction);
      if (serial % 50 == 0) continue;
      node.store.retire({transaction.id()});
      retired.insert(transaction.id());
    }
    folder.hold_syncs(false);
    node.await(make({(round + 1) * 600 - 1}));
  }
  std::ranges::set_difference(node.acknowledged, retired, std::inserter(owed, owed.end()));
}

TEST(Outbox, PowerLossAtAnyPointLosesNothingThatWasAcknowledgedAndNothingSeemsDamaged) {
  std::set<TxId> owed;
  for (std::size_t run = 0; run < 240; ++run) {
    std::mt19937_64 random(run);
    FragileFolder folder;
    owed.clear();
    folder.fail_after(run / 2, /*for_good=*/run % 2 == 0);
    try {
      live(folder, owed);
    } catch (const DiskError& error) {
      EXPECT_STREQ(error.what(), "the disk failed");
    }
    folder.repair();
    for (int life = 0; life < 2; ++life) {
      if (life > 0 || random() % 2 == 0) folder.lose_power(random);
      RunningOutbox node(folder);
      EXPECT_TRUE(std::ranges::includes(node.ids(), owed)) << run;
      EXPECT_EQ(node.store.loss(), std::nullopt) << run;
    }
  }
  EXPECT_EQ(owed.size(), 48U) << "the last point lies beyond the whole life";
}

// In a row, they would outlast a wallet's second on a slow disk.
TEST(Outbox, AChangeOfFilesMakesNoSaveWaitForTwoSyncsInARow) {
  FragileFolder folder;
  RunningOutbox node(folder);
  node.save_three();
  node.time += std::chrono::seconds(PaymentRecords::kFileSeconds + 1);
  const std::size_t before = folder.syncs_of_names();
  folder.hold_syncs(true);
  node.store.save(make({3}));
  EXPECT_TRUE(eventually([&] { return folder.syncs_held() == 2 && folder.syncs_of_names() == before + 2; }));
  const std::size_t so_far = folder.syncs();
  folder.hold_syncs(false);
  ASSERT_TRUE(node.await(make({3})));
  EXPECT_EQ(folder.syncs(), so_far + 2);
}

TEST(Outbox, ItGoesOnThoughNoThreadCanBeStarted) {
  FragileFolder folder;
  RunningOutbox node(folder);
  node.save_three();
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  node.time += std::chrono::minutes(2);
  node.store.save(make({3}));
  const bool acknowledged = node.await(make({3}));
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&impossible);
  pthread_attr_destroy(&usual);
  EXPECT_TRUE(acknowledged);
}

TEST(Outbox, DamageToAnyByteIsReportedUntilItIsMendedAndCostsAPaymentOnlyIfItHitsBothCopies) {
  for (const std::size_t copies : {1, 2}) {
    for (std::size_t at = 0; at < 3 * kSavedSize; at += 11) {
      FragileFolder folder;
      RunningOutbox(folder).save_three();
      for (std::size_t copy = 0; copy < copies; ++copy)
        folder.tamper(kBothFiles.at((at + copy) % 2),
                      [&](Bytes& bytes) { bytes.at(RecordFile::kHeaderSize + at) ^= 1; });
      std::set<TxId> left{make({0}).id(), make({1}).id(), make({2}).id()};
      if (copies == 2) left.erase(make({at / kSavedSize}).id());
      for (int start = 0; start < 2; ++start) {
        RunningOutbox node(folder);
        if (start == 0 || copies == 2)
          EXPECT_THAT(node.store.loss(), testing::Optional(testing::HasSubstr("0000000001 is damaged")));
        else
          EXPECT_EQ(node.store.loss(), std::nullopt);
        ASSERT_EQ(node.ids(), left) << at;
        node.set_clock(1);
      }
    }
  }
}

TEST(Outbox, AStartMendsARuinedOrMissingFileSoThatItsTwinMayBeRuinedNext) {
  FragileFolder folder;
  std::mt19937_64 random(1);
  RunningOutbox(folder).save_three();
  for (std::size_t round = 0; round < 6; ++round) {
    const std::string& name = kBothFiles.at(round % 2);
    if (round < 3)
      folder.tamper(name, [](Bytes& bytes) { std::ranges::fill(bytes, 0); });
    else
      folder.remove(name);
    ASSERT_EQ(RunningOutbox(folder).ids().size(), 3U) << round;
    folder.lose_power(random);
  }
}

// The power takes the unsynced mark too, so the file looks as if the write had been torn, or never made.
TEST(Outbox, ADiskThatLosesTheLastSyncedWriteOfOneFileLosesNoPayment) {
  for (const std::string& name : kBothFiles) {
    FragileFolder folder;
    Bytes before;
    {
      RunningOutbox node(folder);
      node.save_three();
      before = folder.open(name)->read(0, 10'000);
      node.store.save(make({3}));
      ASSERT_TRUE(node.await(make({3})));
    }
    folder.tamper(name, [&](Bytes& bytes) { bytes = before; });
    EXPECT_EQ(RunningOutbox(folder).ids().size(), 4U);
    folder.remove(name);
    EXPECT_EQ(RunningOutbox(folder).ids().size(), 4U);
  }
}

// A wallet's repeat is then acknowledged at once. The payment before it may be torn in both files.
TEST(Outbox, WhatAPowerCutLeftInOneFileOutlastsTheLossOfThatFileAfterAStart) {
  for (const auto& [longer, has_hole] : {std::pair(0, false), {1, false}, {0, true}, {1, true}}) {
    FragileFolder folder;
    std::array<Bytes, 2> before;
    {
      RunningOutbox node(folder);
      node.save_three();
      for (const int each : {0, 1}) before.at(each) = folder.open(kBothFiles.at(each))->read(0, 10'000);
      for (const std::uint64_t serial : {3, 4}) node.store.save(make({serial}));
      ASSERT_TRUE(node.await(make({4})));
    }
    folder.tamper(kBothFiles.at(1 - longer), [&](Bytes& bytes) { bytes = before.at(1 - longer); });
    folder.tamper(kBothFiles.at(longer), [&](Bytes& bytes) {
      std::ranges::copy(before.at(longer), bytes.begin());  // with the marks of that time
      if (has_hole) bytes.at(before.at(longer).size() + kBeforeBody) ^= 1;
    });
    ASSERT_TRUE(RunningOutbox(folder).ids().contains(make({4}).id()));
    folder.remove(kBothFiles.at(longer));
    EXPECT_EQ(RunningOutbox(folder).ids().size(), has_hole ? 4U : 5U) << longer;
  }
}

TEST(Outbox, AnIdleOneSyncsItsMarksSoThatALastBatchThatBothFilesLoseIsKnownAfterAPowerFailure) {
  for (std::uint64_t seed = 0; seed < 3; ++seed) {
    FragileFolder folder;
    std::mt19937_64 random(seed);
    {
      RunningOutbox node(folder);
      node.store.save(make({1}));
      ASSERT_TRUE(node.await(make({1})));
      const std::size_t before = folder.syncs();
      ASSERT_TRUE(eventually([&] { return folder.syncs() == before + 2; }));
    }
    folder.lose_power(random);
    RunningOutbox{folder};  // gives any draft its name
    for (const std::string& name : kBothFiles)
      folder.tamper(name, [](Bytes& bytes) { bytes.resize(RecordFile::kHeaderSize); });
    EXPECT_TRUE(RunningOutbox(folder).store.loss());
  }
}

TEST(Outbox, AnItemThatIsForgedInsideAMemoCountsNeitherAfterDamageNorAfterATornWrite) {
  // The second payment's memo holds an end to the first one's record, with the right checksum for where it
  // lies.
  constexpr std::size_t kSecond = RecordFile::kHeaderSize + kSavedSize;
  constexpr std::size_t kInMemo = 110;
  constexpr std::size_t kForged = kSecond + kBeforeBody + kInMemo;
  FragileFolder workshop;
  RecordFile model = RecordFile::draft(workshop, kBothFiles[0]);
  model.add(Bytes(kForged - RecordFile::kHeaderSize - RecordFile::kRecordOverhead), {});
  model.add(bytes_of(ItemHead{.id = make({0}).id().fingerprint(), .kind = ItemKind::kOwn, .pinned = false}),
            Bytes(16));
  model.sync();
  const Transaction plain = make({1});
  Bytes bearer(plain.raw().bytes().begin(), plain.raw().bytes().end());
  std::ranges::copy(workshop.open(kBothFiles[0])->read(kForged, kBeforeBody), &bearer[kInMemo]);

  for (const bool torn : {false, true}) {
    FragileFolder folder;
    {
      RunningOutbox node(folder);
      node.store.save(make({0}));
      node.store.save(Transaction::checked_earlier(larkspur_tx(bearer)));
    }
    folder.remove(kBothFiles[1]);
    folder.tamper(kBothFiles[0], [&](Bytes& bytes) {
      torn ? bytes.resize(kForged + kBeforeBody) : void(bytes.at(kSecond) ^= 1);
    });
    EXPECT_THAT(RunningOutbox(folder).ids(), testing::ElementsAre(make({0}).id()));
  }
}

TEST(Outbox, ADamagedHeaderCostsNoPaymentAndLetsNoProxiedOneLeaveDirectly) {
  FragileFolder folder;
  {
    RunningOutbox node(folder);
    node.store.set_outbox_proxied(true);
    node.save_three();
  }
  for (const std::string& name : kBothFiles)
    folder.tamper(name, [](Bytes& bytes) { std::fill_n(bytes.begin(), RecordFile::kHeaderSize, 0); });
  RunningOutbox node(folder);
  EXPECT_EQ(node.outbox().size(), 3U);
  EXPECT_TRUE(node.ids().empty());
}

}  // namespace
}  // namespace larkspur::store
