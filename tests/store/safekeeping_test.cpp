// Whatever the pool loses, the node keeps a payment that a wallet was told of.
#include <gmock/gmock.h>

#include "store/records/outbox.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"

namespace larkspur::store {
namespace {

using namespace std::chrono_literals;

const Transaction kOwn = make({1});
const char* const kFirstCopies = "outbox-0000000001";
constexpr std::chrono::seconds kFilePeriod{PaymentRecords::kFileSeconds + 1};

TEST(Safekeeping, AnEntryThatAPeerBroughtBeforeTheWalletIsNeverDropped) {
  FragileFolder folder;
  for (const bool restarted : {false, true}) {
    KeepingNode node(folder);
    if (!restarted) {
      node.pool.append(kOwn, false);
      node.pool.settle(0, Fate::kDeferred);
      EXPECT_EQ(node.store.claim(kOwn.id()), Accepted::kAfterSync);
      ASSERT_TRUE(node.await(kOwn));
    }
    node.flood();
    EXPECT_TRUE(node.pool.find(kOwn.id()));
    EXPECT_EQ(node.store.claim(kOwn.id()), Accepted::kDurable);
  }
}

TEST(Safekeeping, AWitnessCountsOnlyWhileThePoolHoldsThePaymentAsOpen) {
  for (const bool witnessed : {false, true}) {
    FragileFolder folder;
    KeepingNode node(folder, false, true, /*started_at=*/50);
    node.store.save(kOwn);
    ASSERT_TRUE(node.await(kOwn));
    node.pool.append(kOwn, false);
    ASSERT_TRUE(node.settle());
    node.store.retire({kOwn.id(), witnessed});
    for (const Fate fate : {Fate::kOpen, Fate::kDeferred, Fate::kOpen}) {
      node.pool.settle(0, fate);
      node.poll_all();
      EXPECT_EQ(node.state(kOwn.id()), witnessed && fate == Fate::kOpen ? "seen" : "relaying");
    }
    node.take({2, {kOwn.id()}});
    EXPECT_EQ(node.store.history(kOwn.id()).height, 2U);
    node.take({2}, 1);
    EXPECT_EQ(node.state(kOwn.id()), witnessed ? "seen" : "relaying");
    EXPECT_TRUE(node.returned.empty()) << "sending it again would name its sender";
    for (const Minute minute : {1000, 50}) node.set_clock(minute);
    EXPECT_EQ(node.state(kOwn.id()), "relaying");
  }
}

TEST(Safekeeping, ARepeatIsAnsweredFromTheRecordUntilThatGoesWhole) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  KeepingNode node(folder);
  node.set_clock(kOwn.expiry());
  EXPECT_TRUE(node.store.has_acknowledged(kOwn.raw()));
  EXPECT_FALSE(node.store.has_acknowledged(make({2}).raw()));
  EXPECT_EQ(node.state(kOwn.id()), "expired");
  node.time += 72min;
  node.set_clock(kOwn.expiry() + 72);
  EXPECT_FALSE(node.store.has_acknowledged(kOwn.raw()));
  EXPECT_FALSE(node.store.history(kOwn.id()).raw);
}

TEST(Safekeeping, AFirstRepeatDuringARollbackLeavesAnEarlierBlocksPaymentConfirmed) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.pool.append(kOwn, false);
  ASSERT_TRUE(node.settle());
  node.take({2, {kOwn.id()}});
  node.take({3});
  node.commit({3}, 2);
  ASSERT_TRUE(eventually([&] { return node.store.poll().undone.has_value(); }));
  EXPECT_EQ(node.store.claim(kOwn.id()), Accepted::kAfterSync);
  EXPECT_EQ(node.state(kOwn.id()), "confirmed");
  ASSERT_TRUE(eventually([&] { return node.poll(), !node.ledger.busy(); }));
  EXPECT_EQ(node.store.history(kOwn.id()).height, 2U);
}

TEST(Safekeeping, ARepeatWaitsForTheSyncOfItsClaim) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.pool.append(kOwn, false);
  ASSERT_TRUE(node.settle());
  folder.hold_syncs(true);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(node.store.claim(kOwn.id()), Accepted::kAfterSync);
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
      EXPECT_TRUE(node.store.claim(kOwn.id()));
    }
    {
      KeepingNode node(folder, /*proxied=*/true, true, /*started_at=*/50);
      ASSERT_FALSE(node.in_outbox(kOwn));
      node.flood();
      EXPECT_FALSE(node.pool.find(kOwn.id()));
      EXPECT_TRUE(node.holds(kOwn));
      EXPECT_THAT(node.returned, testing::ElementsAre(kOwn.id()));
    }
    EXPECT_TRUE(KeepingNode(folder, /*proxied=*/true).in_outbox(kOwn));
  }
}

TEST(Safekeeping, AProxiedPaymentThatIsBeingDroppedSurvivesALossOfPowerAtAnyPoint) {
  for (std::size_t operations = 0; operations < 30; ++operations) {
    FragileFolder folder;
    std::mt19937_64 random(operations);
    KeepingNode(folder, /*proxied=*/true).send(kOwn);
    {
      KeepingNode node(folder, /*proxied=*/true, true, /*started_at=*/50);
      folder.fail_after(operations);
      node.pool.settle(0, Fate::kDeferred);
      eventually([&] {
        node.poll();
        return node.failure || !node.returned.empty();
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
  KeepingNode(folder, /*proxied=*/true).store.save(kOwn);
  for (int start = 0; start < 2; ++start) {
    KeepingNode node(folder);
    EXPECT_TRUE(node.store.recovered().outbox.empty());
    node.time += 35min;
    node.set_clock(1000);
    ASSERT_TRUE(node.in_outbox(kOwn));
  }
  KeepingNode node(folder);
  node.time += 2min;
  node.set_clock(kOwn.expiry() - 1);
  EXPECT_TRUE(node.in_outbox(kOwn));
  node.set_clock(kOwn.expiry());
  EXPECT_FALSE(node.in_outbox(kOwn));
}

TEST(Safekeeping, WhatThePoolHeldAtAStartWithoutALedgerIsNeverDropped) {
  FragileFolder folder;
  KeepingNode(folder, /*proxied=*/false, /*has_ledger=*/false).pool.append(make({2}), false);
  // The second start is in the middle of the ledger's return.
  for (const bool has_ledger : {false, true}) {
    KeepingNode node(folder, /*proxied=*/false, has_ledger);
    node.flood();
    if (!has_ledger) node.take({1});
    EXPECT_TRUE(node.pool.find(make({2}).id()));
  }
}

TEST(Safekeeping, WhatAFastClockTakesFromThePoolIsReturnedWhenTheClockGoesBack) {
  for (const bool proxied : {false, true}) {
    for (const bool restarts : {false, true}) {
      FragileFolder folder;
      std::optional<KeepingNode> node(std::in_place, folder, proxied);
      node->set_clock(50);
      node->time += 100min;
      node->send(kOwn);
      node->pool.append(make({2}), false);
      // The clock leaps, and the payment expires by it a minute later.
      for (const Minute minute : {99, 100}) node->set_clock(minute);
      ASSERT_EQ(node->pool.count(), 0U);
      if (restarts) node.emplace(folder, proxied);
      node->time += 69min;
      node->set_clock(101);
      EXPECT_TRUE(node->store.recovered().outbox.empty());
      node->set_clock(51);
      ASSERT_TRUE(eventually([&] { return node->poll(), !node->returned.empty(); }));
      EXPECT_THAT(node->returned, testing::ElementsAre(kOwn.id()));
      EXPECT_EQ(node->store.proxied_outbox().size(), proxied ? 1U : 0U);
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
  EXPECT_FALSE(node.in_outbox(kOwn));
}

TEST(Safekeeping, NoWalletIsToldUntilBothCopiesAreOnDisk) {
  for (const char* const slow : {"outbox-0", "outbox-copy-"}) {
    FragileFolder folder;
    KeepingNode node(folder);
    const std::size_t before = folder.syncs();
    folder.hold_syncs_of(slow);
    node.store.save(kOwn);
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
    node->take({2, {kOwn.id()}});
    node->set_clock(1000);
    node->time += 69min;
    node->set_clock(1069);
    EXPECT_FALSE(node->pool.find(kOwn.id()));
    if (restarts) node.emplace(folder);
    node->set_clock(90);
    node->take({2}, 1);
    EXPECT_TRUE(node->holds(kOwn));
  }
}

TEST(Safekeeping, AFastClockTakesNoPaymentHoweverManyThereAreAndTheyReturnAsTheOutboxHasRoom) {
  constexpr std::size_t kCount = 2 * Outbox::kMostReturned + 10;
  const auto payment = [](std::uint64_t serial) { return make({.serial = serial, .memo_size = 0}); };
  FragileFolder folder;
  KeepingNode node(folder, false, true, 0, SIZE_MAX, PoolLogOptions::kMostSegmentBytes);
  for (std::uint64_t serial = 0; serial < kCount; ++serial) {
    node.pool.append(payment(serial), false);
    ASSERT_TRUE(node.store.claim(payment(serial).id()));
  }
  ASSERT_TRUE(node.await(payment(kCount - 1)));
  node.set_clock(100);
  ASSERT_TRUE(eventually([&] { return !node.pool.sweep(); }));
  for (const Minute minute : {51, 52, 53}) {
    node.set_clock(minute);
    node.holds(payment(0));
    EXPECT_LE(node.outbox().size(), Outbox::kMostReturned);
    for (const Transaction& saved : node.outbox()) {
      node.pool.append(saved, false);  // as if the pool were open to them
      node.store.retire({saved.id(), /*witnessed=*/true});
    }
  }
  EXPECT_EQ(std::set(node.returned.begin(), node.returned.end()).size(), kCount);
}

TEST(Safekeeping, WhatIsSettledIsReturnedOnlyOnceItsBlockIsDropped) {
  FragileFolder folder;
  KeepingNode node(folder);
  node.send(kOwn);
  node.take({2, {kOwn.id()}});
  for (const Minute minute : {1000, 90}) node.set_clock(minute);
  EXPECT_FALSE(node.holds(kOwn));
  node.take({2}, 1);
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
  EXPECT_EQ(node.failure, std::nullopt);
}

TEST(Safekeeping, AFastClockOnAShortDiskTakesNoConfirmedPayment) {
  FragileFolder folder;
  KeepingNode(folder).send(kOwn);
  folder.set_capacity(100'000);
  folder.create("ballast")->write(0, Bytes(60'000));
  KeepingNode node(folder);
  node.take({2, {kOwn.id()}});
  for (const Minute minute : {1000, 90}) node.set_clock(minute);
  node.take({2}, 1);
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
  EXPECT_EQ(node.failure, std::nullopt);
}

TEST(Safekeeping, APaymentThatCameLateInItsFileIsKnownForAllOf71Minutes) {
  FragileFolder folder;
  KeepingNode node(folder, false, true, /*started_at=*/50);
  const Transaction payment = make({.serial = 1, .expiry = 60});
  node.send(make({.serial = 0, .expiry = 60}));
  node.time += 50s;
  node.send(payment);
  node.time += 70min + 59s;
  node.set_clock(121);
  EXPECT_TRUE(node.store.has_acknowledged(payment.raw()));
  node.time += 1s;
  node.set_clock(122);
  EXPECT_FALSE(node.store.has_acknowledged(payment.raw()));
}

TEST(Safekeeping, ARecordThatThePoolNoLongerHasOutlastsTheLossOfEitherCopy) {
  const Transaction payment = make({.expiry = 60});
  for (const std::string lost : {"outbox-0000000001", "outbox-copy-0000000001"}) {
    FragileFolder folder;
    for (const Minute minute : {50, 55, 70}) {
      KeepingNode node(folder, false, true, /*started_at=*/minute);
      node.send(minute == 50 ? payment : make({.serial = minute, .expiry = 100}));
      node.set_clock(minute);
    }
    folder.remove(lost);
    EXPECT_EQ(KeepingNode(folder, false, true, /*started_at=*/70).state(payment.id()), "expired") << lost;
  }
}

TEST(Safekeeping, DamageToAClosedFileIsReportedAndMendedFromItsCopy) {
  const Transaction payment = make({.expiry = 100});
  for (const bool is_out : {false, true}) {
    FragileFolder folder;
    {
      KeepingNode node(folder, false, true, /*started_at=*/50);
      node.store.save(payment);
      if (is_out) node.send(payment);
      node.time += 2 * kFilePeriod;
      node.send(make({.serial = 1, .expiry = 100}));
    }
    for (const char* name : {"outbox-0000000001", "outbox-copy-0000000001"}) {
      folder.tamper(name, [&](Bytes& bytes) {
        while (const auto body = std::ranges::search(bytes, payment.raw().bytes())) body.front() ^= 1;
      });
      for (int start = 0; start < 2; ++start) {
        const KeepingNode node(folder, false, true, /*started_at=*/50);
        EXPECT_TRUE(node.store.has_acknowledged(payment.raw())) << name;
        EXPECT_TRUE(node.store.loss() || start > 0 || name != std::string(kFirstCopies));
      }
    }
  }
}

TEST(Safekeeping, AFloodOfExpiredOnesLeavesMemoryAndIsNotReadByAStartYetReturnsWithTheClock) {
  const auto payment = [](std::uint64_t serial) { return make({.serial = serial, .memo_size = 0}); };
  constexpr std::size_t kCount = PaymentRecords::kMostExpired + 1;
  FragileFolder folder;
  {
    KeepingNode node(folder, false, true, /*started_at=*/50);
    for (std::uint64_t serial = 0; serial < kCount; ++serial) {
      node.store.save(payment(serial));
      node.store.retire({payment(serial).id()});
    }
    node.set_clock(110);
    EXPECT_EQ(node.state(payment(0).id()), "expired");
    node.time += 2 * kFilePeriod;
    node.store.remember_routes({.secret = {1}});
    node.store.save(make({.expiry = 150}));
    ASSERT_TRUE(node.await(make({.expiry = 150})));
    node.set_clock(111);
  }
  const std::size_t before = folder.bytes_read();
  KeepingNode node(folder, false, true, /*started_at=*/111);
  EXPECT_LT(folder.bytes_read() - before, kCount * payment(0).size() / 2) << "only the files' indexes";
  EXPECT_EQ(node.state(payment(0).id()), "expired");
  EXPECT_TRUE(node.store.has_acknowledged(payment(0).raw()));
  ASSERT_TRUE(node.take(
      {.height = 2, .confirmed = {payment(1).id()}, .accounts = {{payment(0).sender(), {0, UINT64_MAX}}}}));
  EXPECT_EQ(node.state(payment(0).id()), "replaced");
  EXPECT_EQ(node.store.history(payment(1).id()).fate, Fate::kConfirmed);
  ASSERT_TRUE(node.take({.height = 2}, /*after=*/1));
  EXPECT_EQ(node.state(payment(1).id()), "expired");
  node.minute = 200;
  ASSERT_TRUE(node.take({.height = 3, .accounts = {{payment(0).sender(), {0, UINT64_MAX}}}}));
  EXPECT_EQ(node.state(payment(0).id()), "replaced") << "the ledger has forgotten no spend";
  ASSERT_TRUE(node.take({.height = 3}, /*after=*/2));
  node.set_clock(90);
  EXPECT_EQ(node.returned.size(), Outbox::kMostReturned - 1);
  for (const std::uint64_t serial : {std::size_t{0}, kCount - 1})
    EXPECT_EQ(node.state(payment(serial).id()), "relaying");
}

TEST(Safekeeping, APaymentThatThePoolLostIsSentAgainOnANearlyFullDisk) {
  FragileFolder folder;
  KeepingNode node(folder, false, true, /*started_at=*/50);
  const Transaction payment = make({.expiry = 100});
  node.send(payment);
  node.set_clock(200);
  folder.create("filler")->write(0, Bytes(1'000'000));
  folder.set_capacity(folder.total_size() + 30'000);
  ASSERT_TRUE(folder.space().is_all_but_full());
  node.set_clock(60);
  EXPECT_TRUE(node.holds(payment));
  EXPECT_EQ(node.failure, std::nullopt);
}

TEST(Safekeeping, AStartReturnsWhatAnEarlierFastClockTookFromFilesThatAreSealed) {
  FragileFolder folder;
  {
    KeepingNode node(folder);
    node.send(kOwn);
    node.time += kFilePeriod;
    node.send(make({.serial = 2, .expiry = 60}));
    node.set_clock(1000);
  }
  EXPECT_TRUE(KeepingNode(folder, false, true, /*started_at=*/99).holds(kOwn));
}

TEST(Safekeeping, FirstRepeatsAreRefusedWhileThePoolStillHasRoomForPeers) {
  FragileFolder folder;
  KeepingNode(folder).pool.append(kOwn, false);
  folder.create("ballast")->write(0, Bytes(60'000));
  folder.set_capacity(100'000);
  KeepingNode node(folder);
  ASSERT_TRUE(node.pool.takes_more());
  EXPECT_EQ(node.store.claim(kOwn.id()), tl::unexpected(Refusal{Busy::kPoolFull}));
}

TEST(Safekeeping, OnlySoManyFirstRepeatsWaitForAStalledDisk) {
  const auto payment = [](std::uint64_t serial) { return make({.serial = serial, .memo_size = 0}); };
  FragileFolder folder;
  KeepingNode node(folder, false, true, 0, SIZE_MAX, PoolLogOptions::kMostSegmentBytes);
  folder.hold_syncs_of("outbox");
  tl::expected<Accepted, Refusal> answer;
  for (std::uint64_t serial = 0; serial <= Outbox::kMostClaiming; ++serial) {
    node.pool.append(payment(serial), false);
    answer = node.store.claim(payment(serial).id());
  }
  folder.hold_syncs(false);
  EXPECT_EQ(answer, tl::unexpected(Refusal{Busy::kQueueFull}));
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
  node.set_clock(1000);
  node.send(kOwn);
  node.pool.set_aside(node.minute = 50);
  node.flood();
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, ALostClaimCostsNoPaymentThoughTheStartThatFoundTheDamageFails) {
  FragileFolder folder;
  {
    KeepingNode node(folder);
    node.pool.append(kOwn, false);
    ASSERT_TRUE(node.store.claim(kOwn.id()));
    ASSERT_TRUE(node.await(kOwn));
  }
  folder.tamper(kFirstCopies, [](Bytes& bytes) { bytes.back() ^= 1; });
  folder.remove("outbox-copy-0000000001");
  Alarm alarm([] {});
  ASSERT_TRUE(
      PaymentRecords(larkspur_chain(), folder, alarm, {.monotonic = [] { return Time(); }}).own_log().loss());
  KeepingNode node(folder);
  node.flood();
  EXPECT_TRUE(node.holds(kOwn));
}

TEST(Safekeeping, AnOutboxThatFillsTheDiskBesideAnIdlePoolMakesTheDiskShort) {
  FragileFolder folder;
  folder.set_capacity(100'000);
  KeepingNode node(folder);
  for (std::uint64_t serial = 0; serial < 100; ++serial) node.store.save(make({serial}));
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
  EXPECT_EQ(node.store.claim(make({2}).id()), tl::unexpected(Refusal{Busy::kPoolFull}));
  EXPECT_EQ(node.store.claim(kOwn.id()), Accepted::kDurable);
}

// It stops at the first failure of the disk. Wallets come only while the clock is right.
void live_at_random(KeepingNode& node, std::mt19937_64& random, std::map<TxId, Transaction>& owed) {
  const auto done = [&](const Transaction& payment) {
    node.pool.hurry();
    eventually([&] { return node.poll(), node.acknowledged.contains(payment.id()) || node.failure; });
    if (node.acknowledged.contains(payment.id())) owed.emplace(payment.id(), payment);
  };
  Minute minute = 0;
  for (int step = 0; step < 12 && !node.failure; ++step) {
    if (step == 0 || random() % 4 == 0)
      node.set_clock(minute = std::array{50U, 50U, 120U, 1000U}[random() % 4]);
    const Transaction payment = make({random(), static_cast<Minute>(100 + random() % 50)});
    const std::uint64_t way =
        minute == 50 && payment.expiry() > node.pool.expired_through() ? random() % 3 : 2;
    if (way == 0) {
      node.store.save(payment);
      done(payment);
    }
    if (payment.expiry() > std::max(minute, node.pool.expired_through())) node.pool.append(payment, false);
    if (way == 0 && node.settle() && !node.failure) node.store.retire({payment.id(), /*witnessed=*/true});
    if (way == 1 && node.store.claim(payment.id())) done(payment);
    scan(node.pool, node.pool.begin(), node.pool.end(), [&](Position position, const PoolEntry&) {
      if (random() % 4 == 0) node.pool.settle(position, Fate::kDeferred);
      return true;
    });
    if (random() % 4 == 0 && !node.failure) node.take({2, {payment.id()}}, 1);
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
        node.take({2}, 1);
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
