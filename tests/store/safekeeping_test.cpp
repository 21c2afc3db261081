#include "store/safekeeping.hpp"

#include <gmock/gmock.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"

namespace larkspur::store {
namespace {

using namespace std::chrono_literals;

const Transaction kOwn = make({1});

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
    const KeepingNode node(folder, /*proxied=*/true);
    EXPECT_TRUE(node.pool.find(kOwn.id()) || node.outbox.find(kOwn.id())) << operations;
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

TEST(Safekeeping, AClaimEndsWithItsEntry) {
  FragileFolder folder;
  const auto claimed = [](const KeepingNode& node) {
    return node.outbox.has_claim(kOwn.id().fingerprint(), kOwn.expiry());
  };
  {
    KeepingNode node(folder, /*proxied=*/true);
    node.send(kOwn);
    node.pool.set_aside(kOwn.expiry());
    EXPECT_TRUE(claimed(node));
    node.pool.expire(kOwn.expiry());
    EXPECT_FALSE(claimed(node));
  }
  EXPECT_FALSE(claimed(KeepingNode(folder, /*proxied=*/true)));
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

TEST(Safekeeping, TheReserveEndsWhenThePoolHasThePaymentAgainOrTheClockIsBeyondDoubt) {
  for (const bool goes_back : {false, true}) {
    FragileFolder folder;
    KeepingNode(folder).send(kOwn);
    KeepingNode node(folder);
    node.pool.set_aside(200);
    ASSERT_NE(node.outbox.find(kOwn.id()), nullptr);
    goes_back ? void(node.pool.bring_back(50)) : void(node.time += 70min);
    node.pool.set_aside(goes_back ? 50 : 201);
    EXPECT_EQ(node.outbox.find(kOwn.id()), nullptr);
  }
}

TEST(Safekeeping, ThePoolDeletesNothingUntilTheReserveIsOnDisk) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  KeepingNode node(folder);
  folder.hold_syncs_of("outbox");
  node.set_clock(1000);
  node.poll();
  // The pool's thread works in order, so it has by then done all that the expiry asked of it.
  node.pool.append(make({.serial = 2, .expiry = 1030}), false);
  EXPECT_TRUE(node.settle());
  EXPECT_TRUE(folder.open(Segment{0}.file_name()));
  folder.hold_syncs(false);
  EXPECT_TRUE(eventually([&] { return node.poll(), node.pool.final_minute() == 1000; }));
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

TEST(Safekeeping, AFastClockTakesNoPaymentHoweverManyThereAre) {
  constexpr std::size_t kCount = Safekeeping::kMostReserved + 10;
  const auto payment = [](std::uint64_t serial) {
    return make({.serial = serial, .expiry = serial < 20 ? 100U : 101U, .memo_size = 0});
  };
  FragileFolder folder;
  KeepingNode node(folder, false, true, 0, SIZE_MAX, PoolLogOptions::kMostSegmentBytes);
  node.set_clock(50);
  for (Position position = 0; position < kCount; ++position) {
    node.pool.append(payment(position), false);
    node.pool.mark_own(position);
  }
  ASSERT_TRUE(node.settle());
  for (const Minute minute : {100, 101}) node.set_clock_and_wait(minute);
  EXPECT_LE(node.outbox.all().size(), Safekeeping::kMostReserved);
  node.set_clock(51);
  for (std::uint64_t serial = 0; serial < kCount; ++serial)
    ASSERT_TRUE(node.holds(payment(serial))) << serial;
}

TEST(Safekeeping, WhatThePoolKeepsForItGoesOnceTheClockIsBeyondDoubtOrSpamHasPiledUp) {
  for (const bool spam : {false, true}) {
    FragileFolder folder;
    KeepingNode(folder).send(kOwn);
    KeepingNode node(folder, false, true, 0, /*most_expired=*/3000);
    node.pool.settle(0, Fate::kConfirmed);
    node.set_clock(1000);
    EXPECT_EQ(node.pool.final_minute(), 0U);
    while (spam && node.pool.end() < 20) node.pool.append(make({node.pool.end() + 1, 1001}), false);
    if (!spam) node.time += 70min;
    node.set_clock(1001);
    EXPECT_EQ(node.pool.final_minute(), 1001U);
  }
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
  folder.tamper("outbox", [](Bytes& bytes) { bytes.back() ^= 1; });
  Alarm alarm([] {});
  ASSERT_TRUE(Outbox(larkspur_chain(), folder, alarm, [] {}).loss());
  KeepingNode node(folder);
  node.flood();
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AnOutboxThatFillsTheDiskBesideAnIdlePoolMakesTheDiskShort) {
  FragileFolder folder;
  folder.set_capacity(100'000);
  KeepingNode node(folder);
  for (std::uint64_t serial = 0; serial < 200; ++serial) node.keeping.save(make({serial}));
  ASSERT_TRUE(node.await(make({199})));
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
        KeepingNode node(folder, /*proxied=*/random() % 2 == 0);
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
