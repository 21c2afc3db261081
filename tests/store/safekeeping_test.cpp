#include "store/safekeeping.hpp"

#include <gmock/gmock.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"

namespace larkspur::store {
namespace {

using namespace std::chrono_literals;

const Transaction kOwn = make({1});
const char* const kFirstCopies = "acknowledged-000000000000000";

TEST(Safekeeping, AnEntryThatAPeerBroughtBeforeTheWalletIsNeverDropped) {
  FragileFolder folder;
  for (const bool restarted : {false, true}) {
    KeepingNode node(folder);
    if (!restarted) {
      node.pool.append(kOwn, false);
      node.pool.settle(0, Fate::kDeferred);
      EXPECT_EQ(node.keeping.claim(kOwn.id()), Accepted::kAfterSync);
      ASSERT_TRUE(node.await(kOwn));
    }
    node.flood();
    EXPECT_TRUE(node.pool.find(kOwn.id()));
    EXPECT_EQ(node.keeping.claim(kOwn.id()), Accepted::kDurable);
  }
}

TEST(Safekeeping, ARepeatWaitsForTheSyncOfItsClaim) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.pool.append(kOwn, false);
  ASSERT_TRUE(node.settle());
  folder.hold_syncs(true);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(node.keeping.claim(kOwn.id()), Accepted::kAfterSync);
    node.poll();
  }
  EXPECT_TRUE(node.acknowledged.empty());
  folder.hold_syncs(false);
  EXPECT_TRUE(node.await(kOwn));
}

TEST(Safekeeping, AProxiedPaymentIsDroppedLikeAnybodysAndGoesBackToTheOutbox) {
  for (const bool repeat : {false, true}) {
    FragileFolder folder;
    {
      KeepingNode node(folder, /*proxied=*/true);
      repeat ? node.pool.append(kOwn, false) : node.send(kOwn);
      EXPECT_TRUE(node.keeping.claim(kOwn.id()));
    }
    {
      KeepingNode node(folder, /*proxied=*/true);
      ASSERT_EQ(node.outbox.find(kOwn.id()), nullptr);
      node.flood();
      EXPECT_FALSE(node.pool.find(kOwn.id()));
      ASSERT_TRUE(node.await(kOwn));
      EXPECT_THAT(node.returned, testing::ElementsAre(kOwn.id()));
    }
    EXPECT_NE(KeepingNode(folder, /*proxied=*/true).outbox.find(kOwn.id()), nullptr);
  }
}

TEST(Safekeeping, AProxiedPaymentThatIsBeingDroppedSurvivesALossOfPowerAtAnyPoint) {
  for (std::size_t operations = 0; operations < 30; ++operations) {
    FragileFolder folder;
    std::mt19937_64 random(operations);
    KeepingNode(folder, /*proxied=*/true).send(kOwn);
    {
      KeepingNode node(folder, /*proxied=*/true);
      folder.fail_after(operations);
      node.pool.settle(0, Fate::kDeferred);
      eventually([&] {
        node.poll();
        return node.alarm.raised() || !node.returned.empty();
      });
    }
    folder.lose_power(random);
    folder.repair();
    KeepingNode node(folder, /*proxied=*/true);
    node.set_clock(50);
    EXPECT_TRUE(node.holds(kOwn)) << operations;
  }
}

TEST(Safekeeping, WithoutItsProxyAPaymentIsWithheldUntilBothClocksCallItExpired) {
  FragileFolder folder;
  KeepingNode(folder, /*proxied=*/true).keeping.save(kOwn);
  for (int start = 0; start < 2; ++start) {
    KeepingNode node(folder);
    EXPECT_TRUE(node.outbox.contents().outbox.empty());
    node.time += 69min;
    node.pool.expire(1000);
    ASSERT_NE(node.outbox.find(kOwn.id()), nullptr);
  }
  KeepingNode node(folder);
  node.time += 70min;
  node.pool.expire(kOwn.expiry() - 1);
  EXPECT_NE(node.outbox.find(kOwn.id()), nullptr);
  node.pool.expire(kOwn.expiry());
  EXPECT_EQ(node.outbox.find(kOwn.id()), nullptr);
}

TEST(Safekeeping, WhatThePoolHeldAtAStartWithoutALedgerIsNeverDropped) {
  FragileFolder folder;
  KeepingNode(folder).pool.append(make({2}), false);
  // The second start is in the middle of the ledger's return.
  for (const bool has_ledger : {false, true}) {
    KeepingNode node(folder, /*proxied=*/false, has_ledger);
    node.flood();
    EXPECT_TRUE(node.pool.find(make({2}).id()));
  }
}

TEST(Safekeeping, ASecretClaimEndsWithItsEntry) {
  FragileFolder folder;
  KeepingNode node(folder, /*proxied=*/true);
  node.send(kOwn);
  node.pool.set_aside(kOwn.expiry());
  ASSERT_TRUE(node.pool.bring_back(50));
  EXPECT_EQ(node.keeping.claim(kOwn.id()), Accepted::kDurable);
  node.pool.expire(kOwn.expiry());
  ASSERT_TRUE(eventually([&] { return !node.pool.sweep(); }));
  node.pool.append(kOwn, false);  // no relay would, but nothing else shows the claim
  EXPECT_EQ(node.keeping.claim(kOwn.id()), Accepted::kAfterSync);
}

TEST(Safekeeping, WhatAFastClockTakesFromThePoolIsReturnedWhenTheClockGoesBack) {
  for (const bool proxied : {false, true}) {
    for (const bool restarts : {false, true}) {
      FragileFolder folder;
      std::optional<KeepingNode> node(std::in_place, folder, proxied);
      node->pool.expire(50);
      node->time += 100min;
      node->send(kOwn);
      node->pool.append(make({2}), false);
      // The clock leaps, and the payment expires by it a minute later.
      for (const Minute minute : {99, 100}) node->pool.expire(minute);
      ASSERT_EQ(node->pool.count(), 0U);
      if (restarts) node.emplace(folder, proxied);
      node->time += 69min;
      node->pool.expire(101);
      EXPECT_TRUE(node->outbox.contents().outbox.empty());
      node->pool.expire(51);
      ASSERT_TRUE(eventually([&] { return node->poll(), !node->returned.empty(); }));
      EXPECT_THAT(node->returned, testing::ElementsAre(kOwn.id()));
      EXPECT_EQ(node->outbox.saved(kOwn.id())->proxied, proxied);
    }
  }
}

TEST(Safekeeping, NothingIsReturnedThatThePoolStillHas) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  KeepingNode node(folder);
  node.pool.set_aside(200);
  node.set_clock(50);
  EXPECT_TRUE(node.holds(kOwn));
  EXPECT_EQ(node.outbox.find(kOwn.id()), nullptr);
}

TEST(Safekeeping, NoWalletIsToldUntilBothCopiesAreOnDisk) {
  for (const char* const slow : {"outbox", "acknowledged"}) {
    FragileFolder folder;
    KeepingNode node(folder);
    const std::size_t before = folder.syncs();
    folder.hold_syncs_of(slow);
    node.keeping.save(kOwn);
    EXPECT_TRUE(eventually([&] { return folder.syncs() > before; }));
    std::this_thread::sleep_for(20ms);
    node.poll();
    EXPECT_TRUE(node.acknowledged.empty());
    folder.hold_syncs(false);
    EXPECT_TRUE(node.await(kOwn));
  }
}

TEST(Safekeeping, AFastClockTakesNoConfirmedPaymentSinceItsBlockMayBeDropped) {
  for (const bool restarts : {false, true}) {
    FragileFolder folder;
    KeepingNode(folder).send(kOwn);
    std::optional<KeepingNode> node(std::in_place, folder);
    node->pool.settle(0, Fate::kConfirmed);
    node->set_clock(1000);
    node->time += 69min;
    node->set_clock(1069);
    EXPECT_FALSE(node->pool.find(kOwn.id()));
    if (restarts) node.emplace(folder);
    node->set_clock(90);
    EXPECT_TRUE(node->holds(kOwn));
  }
}

TEST(Safekeeping, AFastClockTakesNoPaymentHoweverManyThereAreAndTheyReturnAsTheOutboxHasRoom) {
  constexpr std::size_t kCount = 2 * Safekeeping::kMostReturned + 10;
  const auto payment = [](std::uint64_t serial) { return make({.serial = serial, .memo_size = 0}); };
  FragileFolder folder;
  KeepingNode node(folder, false, true, 0, SIZE_MAX, PoolLogOptions::kMostSegmentBytes);
  for (std::uint64_t serial = 0; serial < kCount; ++serial) {
    node.pool.append(payment(serial), false);
    ASSERT_TRUE(node.keeping.claim(payment(serial).id()));
  }
  ASSERT_TRUE(node.await(payment(kCount - 1)));
  node.set_clock(100);
  ASSERT_TRUE(eventually([&] { return !node.pool.sweep(); }));
  for (const Minute minute : {51, 52, 53}) {
    node.set_clock(minute);
    node.holds(payment(0));
    EXPECT_LE(node.outbox.size(), Safekeeping::kMostReturned);
    for (const Outbox::Saved& saved : node.outbox.all()) {
      node.pool.append(saved.transaction, false);  // as if the pool were open to them
      node.keeping.retire(saved.transaction.id());
    }
  }
  EXPECT_EQ(std::set(node.returned.begin(), node.returned.end()).size(), kCount);
}

TEST(Safekeeping, WhatIsSettledIsReturnedOnlyOnceItsBlockIsDropped) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.send(kOwn);
  node.all_settled = true;
  for (const Minute minute : {1000, 90}) node.set_clock(minute);
  EXPECT_FALSE(node.holds(kOwn));
  node.all_settled = false;
  node.keeping.rolled_back();
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AClockThatIsFarBehindHasNoOldPaymentSentAgain) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.send(kOwn);
  for (const Minute minute : {1000, 5}) node.set_clock(minute);
  EXPECT_FALSE(node.holds(kOwn));
  node.set_clock(90);
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AStartWithAFastClockOnADiskWithNoRoomAtAllTakesNoPayment) {
  FragileFolder folder;
  {
    KeepingNode node(folder);
    node.send(make({0}));
    while (node.pool.end() < 100) node.pool.append(make({node.pool.end()}), false);
  }
  folder.set_capacity(folder.total_size());
  KeepingNode node(folder, false, true, /*started_at=*/1000);
  node.set_clock(1000);
  EXPECT_FALSE(node.holds(make({0})));
  node.set_clock(90);
  EXPECT_TRUE(node.holds(make({0})));
  EXPECT_EQ(node.alarm.take(), std::nullopt);
}

TEST(Safekeeping, AFastClockOnAShortDiskTakesNoConfirmedPayment) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  folder.set_capacity(100'000);
  folder.create("ballast")->write(0, Bytes(60'000));
  KeepingNode node(folder);
  node.pool.settle(0, Fate::kConfirmed);
  for (const Minute minute : {1000, 90}) node.set_clock(minute);
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AClockThatWasAlreadyAheadWhenThePoolTookAnOwnPaymentDoesNotTakeIt) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.set_clock(99);  // it is really 49
  node.send(kOwn);
  node.time += 1min;
  for (const Minute minute : {100, 50}) node.set_clock(minute);
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AFloodOfShortLivedPaymentsUnderAFastClockTakesNoPayment) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  KeepingNode node(folder, false, true, 0, /*most_expired=*/1000);
  for (std::uint64_t serial = 2; serial <= 11; ++serial) node.pool.append(make({serial, 121}), false);
  node.pool.set_aside(121);
  node.set_clock(90);
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, ADiskThatLosesTheLastSyncedWriteOfOneFileLosesNoPayment) {
  for (const bool of_outbox : {false, true}) {
    FragileFolder folder;
    Bytes before;
    {
      KeepingNode node(folder);
      before = folder.open("outbox")->read(0, 1000);
      node.keeping.save(kOwn);
      ASSERT_TRUE(node.await(kOwn));
    }
    // The power takes the unsynced mark, and the disk loses the synced record whole.
    of_outbox ? folder.tamper("outbox", [&](Bytes& bytes) { bytes = before; }) : folder.remove(kFirstCopies);
    KeepingNode node(folder, false, true, /*started_at=*/50);
    EXPECT_TRUE(node.holds(kOwn));
    EXPECT_EQ(node.returned.size(), of_outbox ? 1U : 0U);
    // It has both copies again.
    node.keeping.retire(kOwn.id());
    for (const Minute minute : {1000, 50}) node.set_clock(minute);
    EXPECT_TRUE(node.holds(kOwn));
  }
}

TEST(Safekeeping, ACopyGoesOnlyOnceItHasExpiredAndTheNodeHasRunForALifetimeInAll) {
  for (const Minute minute : {99, 100}) {
    FragileFolder folder;
    KeepingNode(folder).send(kOwn);
    for (int life = 0; life < 8; ++life) {
      ASSERT_TRUE(folder.open(kFirstCopies)) << life;
      KeepingNode node(folder, false, true, /*started_at=*/1000);
      node.time += 10min;
      node.set_clock(life < 7 ? 1000 : minute);
    }
    EXPECT_EQ(folder.open(kFirstCopies) != nullptr, minute < kOwn.expiry());
  }
}

TEST(Safekeeping, ADiskThatIsFullOfCopiesEmptiesByItself) {
  FragileFolder folder;
  folder.set_capacity(100'000);
  {
    KeepingNode node(folder);
    for (std::uint64_t serial = 0; serial < 50; ++serial) node.send(make({serial}));
  }
  folder.set_capacity(folder.total_size());
  KeepingNode node(folder, false, true, /*started_at=*/1000);
  node.time += 71min;
  node.set_clock(1071);
  EXPECT_TRUE(eventually([&] { return !node.pool.short_of_disk(); }));
  EXPECT_EQ(node.alarm.take(), std::nullopt);
}

TEST(Safekeeping, AStartReadsNoCopiesOfWhatThePoolHasExpiredYetTheyReturnWithTheClock) {
  constexpr std::size_t kFiles = 10;
  constexpr std::size_t kInEach = 100;
  FragileFolder folder;
  {
    KeepingNode node(folder);
    for (std::size_t file = 0; file < kFiles; ++file, node.time += Archive::kFilePeriod) {
      while (node.pool.end() < (file + 1) * kInEach) {
        const Transaction payment = make({node.pool.end()});
        node.pool.append(payment, false);
        ASSERT_TRUE(node.keeping.claim(payment.id()));
      }
    }
    node.set_clock(110);
  }
  const std::size_t before = folder.bytes_read();
  KeepingNode node(folder, false, true, /*started_at=*/110);
  EXPECT_LT(folder.bytes_read() - before, 2 * kInEach * kOwn.size());
  node.set_clock(90);
  EXPECT_TRUE(node.holds(make({0})));
  EXPECT_EQ(node.returned.size(), kFiles * kInEach);
}

TEST(Safekeeping, AStartReturnsWhatAnEarlierFastClockTookFromFilesThatAreSealed) {
  FragileFolder folder;
  {
    KeepingNode node(folder);
    node.send(kOwn);
    node.time += Archive::kFilePeriod;
    node.send(make({.serial = 2, .expiry = 60}));
    node.set_clock(1000);
  }
  EXPECT_TRUE(KeepingNode(folder, false, true, /*started_at=*/99).holds(kOwn));
}

Archive archive_in(Folder& folder, Alarm& alarm, const Time& time, std::set<TxId>& found) {
  return {larkspur_chain(),
          folder,
          alarm,
          [] {},
          [&time] { return time; },
          0,
          [&found](const Archive::Copy& copy) { found.insert(copy.transaction.id()); }};
}

// In a row, they would outlast a wallet's second on a slow disk.
TEST(Archive, SyncsANewFileAndItsNameAtTheSameTime) {
  FragileFolder folder;
  Alarm alarm([] {});
  std::set<TxId> found;
  Time time;
  Archive archive = archive_in(folder, alarm, time, found);
  for (std::uint64_t serial = 1; serial <= 2; ++serial, time += Archive::kFilePeriod) {
    folder.hold_syncs(true);
    const std::size_t before = folder.syncs();
    archive.add({make({serial})});
    EXPECT_TRUE(eventually([&] { return folder.syncs() > before; }));
    EXPECT_EQ(archive.synced(), serial - 1);
    folder.hold_syncs(false);
    archive.flush();
    EXPECT_EQ(archive.synced(), serial);
    EXPECT_EQ(folder.syncs(), before + 2);
  }
}

TEST(Archive, WhereverItFailsBetweenFilesNoSyncedCopyIsLostAndNothingSeemsDamaged) {
  for (std::size_t run = 0; run < 400; ++run) {
    FragileFolder folder;
    std::mt19937_64 random(run);
    std::set<TxId> found;
    Time time;
    std::uint64_t synced = 0;
    {
      Alarm alarm([] {});
      Archive archive = archive_in(folder, alarm, time, found);
      folder.fail_after(run % 40, random() % 2 == 0);
      for (std::uint64_t serial = 0; serial < 6; ++serial) {
        time += random() % 2 * Archive::kFilePeriod;
        archive.add({make({serial})});
        if (random() % 2 == 0) archive.flush();
      }
      archive.flush();
      synced = archive.synced();
    }
    folder.repair();
    for (int life = 0; life < 2; ++life) {
      if (life > 0 || random() % 2 == 0) folder.lose_power(random);
      Alarm alarm([] {});
      found.clear();
      ASSERT_EQ(archive_in(folder, alarm, time, found).loss(), std::nullopt) << run;
      for (std::uint64_t serial = 0; serial < synced; ++serial)
        ASSERT_TRUE(found.contains(make({serial}).id())) << run;
    }
  }
}

TEST(Archive, BeginsANewFileThoughNoThreadCanBeStarted) {
  FragileFolder folder;
  std::set<TxId> found;
  Time time;
  Alarm alarm([] {});
  Archive archive = archive_in(folder, alarm, time, found);
  archive.add({make({0})});
  archive.flush();
  pthread_attr_t usual;
  pthread_attr_t impossible;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&impossible);
  pthread_attr_setstacksize(&impossible, std::size_t{1} << 60);
  pthread_setattr_default_np(&impossible);
  time += Archive::kFilePeriod;
  archive.add({make({1})});
  archive.flush();
  pthread_setattr_default_np(&usual);
  pthread_attr_destroy(&impossible);
  pthread_attr_destroy(&usual);
  EXPECT_EQ(archive.synced(), 2U);
}

TEST(Safekeeping, AnOutboxFromBeforeTheArchiveLosesNeitherItsClaimsNorItsReserve) {
  FragileFolder folder;
  KeepingNode(folder).pool.append(kOwn, false);
  const Transaction direct = make({2});
  const Transaction proxied = make({3});
  RecordFile file = RecordFile::draft(folder, "outbox");
  file.add(Bytes{5}, Bytes(sizeof(Fingerprint) + 8));  // a claim
  file.add(Bytes{6}, bytes_of(Position{0}));
  file.add(Bytes{7}, direct.raw().bytes());
  file.add(Bytes{8}, proxied.raw().bytes());
  file.sync();
  KeepingNode node(folder);
  node.flood();
  ASSERT_TRUE(node.holds(kOwn) && node.holds(direct) && node.holds(proxied));
  EXPECT_FALSE(node.outbox.saved(direct.id())->proxied);
  EXPECT_TRUE(node.outbox.saved(proxied.id())->proxied);
}

TEST(Safekeeping, FirstRepeatsAreRefusedWhileThePoolStillHasRoomForPeers) {
  FragileFolder folder;
  KeepingNode(folder).pool.append(kOwn, false);
  folder.create("ballast")->write(0, Bytes(60'000));
  folder.set_capacity(100'000);
  KeepingNode node(folder);
  ASSERT_TRUE(node.pool.takes_more());
  EXPECT_EQ(node.keeping.claim(kOwn.id()), tl::unexpected(Refusal{Busy::kPoolFull}));
}

TEST(Safekeeping, OnlySoManyFirstRepeatsWaitForAStalledDisk) {
  const auto payment = [](std::uint64_t serial) { return make({.serial = serial, .memo_size = 0}); };
  FragileFolder folder;
  KeepingNode node(folder, false, true, 0, SIZE_MAX, PoolLogOptions::kMostSegmentBytes);
  folder.hold_syncs_of("acknowledged");
  tl::expected<Accepted, Refusal> answer;
  for (std::uint64_t serial = 0; serial <= Safekeeping::kMostClaiming; ++serial) {
    node.pool.append(payment(serial), false);
    answer = node.keeping.claim(payment(serial).id());
  }
  folder.hold_syncs(false);
  EXPECT_EQ(answer, tl::unexpected(Refusal{Busy::kQueueFull}));
}

TEST(Safekeeping, NoAcknowledgementWaitsForACopyOfEveryClaim) {
  FragileFolder folder;
  KeepingNode node(folder, /*proxied=*/true, true, 0, SIZE_MAX, PoolLogOptions::kMostSegmentBytes);
  const std::size_t before = folder.open("outbox")->size();
  for (std::uint64_t serial = 0; serial < 1000; ++serial) {
    node.pool.append(make({serial}), false);
    ASSERT_TRUE(node.keeping.claim(make({serial}).id()));
  }
  ASSERT_TRUE(node.await(make({999})));
  // That is the only file which is ever rewritten while wallets wait.
  EXPECT_LT(folder.open("outbox")->size(), before + 100);
}

TEST(Safekeeping, AStartOnAShortDiskWithAFastClockTakesNoPayment) {
  FragileFolder folder;
  {
    KeepingNode node(folder);
    node.send(kOwn);
    while (node.pool.end() < 100) node.pool.append(make({node.pool.end() + 1}), false);
  }
  const std::size_t filled = folder.total_size();
  folder.set_capacity(filled * 4 / 3);  // the pool stops there by itself
  KeepingNode node(folder, false, true, /*started_at=*/1000);
  node.pool.set_aside(1000);
  EXPECT_TRUE(eventually([&] { return node.poll(), folder.total_size() < filled / 4; }));
  node.set_clock(90);
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AClaimOutlastsTheMinuteOfAnEarlierFastClock) {
  FragileFolder folder;
  KeepingNode node(folder, /*proxied=*/true);
  node.pool.expire(1000);
  node.send(kOwn);
  node.pool.set_aside(50);
  node.flood();
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, ALostClaimCostsNoPaymentThoughTheStartThatFoundTheDamageFails) {
  FragileFolder folder;
  {
    KeepingNode node(folder);
    node.pool.append(kOwn, false);
    ASSERT_TRUE(node.keeping.claim(kOwn.id()));
    ASSERT_TRUE(node.await(kOwn));
  }
  folder.tamper(kFirstCopies, [](Bytes& bytes) { bytes.back() ^= 1; });
  Alarm alarm([] {});
  ASSERT_TRUE(
      Archive(larkspur_chain(), folder, alarm, [] {}, [] { return Time(); }, 0, [](const auto&) {}).loss());
  KeepingNode node(folder);
  node.flood();
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AnOutboxThatFillsTheDiskBesideAnIdlePoolMakesTheDiskShort) {
  FragileFolder folder;
  folder.set_capacity(100'000);
  KeepingNode node(folder);
  for (std::uint64_t serial = 0; serial < 100; ++serial) node.keeping.save(make({serial}));
  ASSERT_TRUE(node.await(make({99})));
  EXPECT_TRUE(eventually([&] { return node.pool.short_of_disk(); }));
}

TEST(Safekeeping, AFirstRepeatIsRefusedBeforeItsClaimCanFillTheDisk) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  KeepingNode(folder).pool.append(make({2}), false);
  folder.create("ballast")->write(0, Bytes(80'000));
  folder.set_capacity(100'000);
  KeepingNode node(folder);
  EXPECT_EQ(node.keeping.claim(make({2}).id()), tl::unexpected(Refusal{Busy::kPoolFull}));
  EXPECT_EQ(node.keeping.claim(kOwn.id()), Accepted::kDurable);
}

// It stops at the first failure of the disk. Wallets come only while the clock is right.
void live_at_random(KeepingNode& node, std::mt19937_64& random, std::map<TxId, Transaction>& owed) {
  const auto done = [&](const Transaction& payment) {
    node.pool.hurry();
    eventually([&] { return node.poll(), node.acknowledged.contains(payment.id()) || node.alarm.raised(); });
    if (node.acknowledged.contains(payment.id())) owed.emplace(payment.id(), payment);
  };
  Minute minute = 0;
  for (int step = 0; step < 12 && !node.alarm.raised(); ++step) {
    if (step == 0 || random() % 4 == 0)
      node.set_clock(minute = std::array{50U, 50U, 120U, 1000U}[random() % 4]);
    const Transaction payment = make({random(), static_cast<Minute>(100 + random() % 50)});
    const std::uint64_t way =
        minute == 50 && payment.expiry() > node.pool.expired_through() ? random() % 3 : 2;
    if (way == 0) {
      node.keeping.save(payment);
      done(payment);
    }
    if (payment.expiry() > std::max(minute, node.pool.expired_through())) node.pool.append(payment, false);
    if (way == 0 && node.settle() && !node.alarm.raised()) node.keeping.retire(payment.id());
    if (way == 1 && node.keeping.claim(payment.id())) done(payment);
    scan(node.pool, node.pool.begin(), node.pool.end(), [&](Position position, const PoolEntry&) {
      if (random() % 4 == 0)
        node.pool.settle(position, random() % 4 == 0 ? Fate::kConfirmed : Fate::kDeferred);
      return true;
    });
    node.poll();
  }
}

TEST(Safekeeping, NoMixOfFloodsClocksProxiesAndPowerFailuresTakesAnAcknowledgedPayment) {
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    FragileFolder folder;
    std::mt19937_64 random(seed);
    std::map<TxId, Transaction> owed;
    for (int life = 0; life < 4; ++life) {
      {
        KeepingNode node(folder, /*proxied=*/random() % 2 == 0, true, /*started_at=*/80);
        for (const auto& [id, payment] : owed) ASSERT_TRUE(node.holds(payment)) << seed << ", " << life;
        folder.fail_after(random() % 120);
        live_at_random(node, random, owed);
      }
      folder.lose_power(random);
      folder.repair();
    }
  }
}

}  // namespace
}  // namespace larkspur::store
