#include "store/safekeeping.hpp"

#include <gmock/gmock.h>

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

using namespace std::chrono_literals;

// Its pool drops all that it may.
struct KeepingNode : RunningPool {
  explicit KeepingNode(Folder& folder, bool proxied = false, bool has_ledger = true)
      : RunningPool(folder, 2000, /*most_set_aside=*/0),
        outbox(larkspur_chain(), folder, alarm, [] {}),
        keeping(pool, outbox, alarm, has_ledger, [this] { return time; }) {
    outbox.set_proxied(proxied);
  }

  void poll() {
    const Safekeeping::News news = keeping.poll(pool.synced());
    acknowledged.insert(news.saved.begin(), news.saved.end());
    acknowledged.insert(news.claimed.begin(), news.claimed.end());
    for (const Transaction& payment : news.returned) returned.push_back(payment.id());
    pool.limit_set_aside();
  }
  bool await(const Transaction& payment) {
    pool.hurry();
    return eventually([&] {
      poll();
      return acknowledged.contains(payment.id());
    });
  }
  // It goes through the outbox into the pool.
  void send(const Transaction& payment) {
    keeping.save(payment);
    EXPECT_TRUE(await(payment));
    pool.append(payment, false);
    EXPECT_TRUE(settle());
    keeping.retire(payment.id());
  }
  // Sets everything aside, with one more entry, and waits until that one has been dropped.
  void flood() {
    const Transaction spam = make({.serial = 1000 + pool.end(), .payer = 9});
    pool.append(spam, false);
    scan(pool, pool.begin(), pool.end(), [&](Position position, const PoolEntry&) {
      pool.settle(position, Fate::kDeferred);
      return true;
    });
    EXPECT_TRUE(eventually([&] {
      poll();
      return !pool.find(spam.id());
    }));
  }

  Time time;
  Outbox outbox;
  Safekeeping keeping;
  std::set<TxId> acknowledged;
  std::vector<TxId> returned;
};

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

}  // namespace
}  // namespace larkspur::store
