#include "store/store.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <atomic>
#include <fstream>

#include "store/events/shop_events.hpp"
#include "store/ledger/durable_ledger.hpp"
#include "tests/store/test_chain.hpp"

namespace larkspur::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class StoreOnDisk : public testing::Test {
 protected:
  StoreOnDisk() {
    std::string pattern = fs::temp_directory_path() / "larkspur-store-XXXXXX";
    root = ::mkdtemp(pattern.data());
    options.folder = root / "nested" / "data";
    options.wake = [this] { ++wakes; };
    options.wall_ms = [] { return 100 * 60'000; };
  }
  ~StoreOnDisk() override { fs::remove_all(root); }

  std::string refusal() const {
    const auto opened = Store::open(*chain, options);
    return opened ? "it opened" : opened.error();
  }

  // It does nothing of the relay's part.
  void take_in(Store& store, const TestBlock& block, std::uint64_t after = UINT64_MAX) {
    post_to(store, block, after);
    finish_in(store);
  }
  void post_to(Store& store, const TestBlock& block, std::uint64_t after) {
    test_chain.post(dynamic_cast<DurableLedger&>(store.steps()), block, after, options.wall_ms() / 60'000);
  }
  void finish_in(Store& store) {
    ASSERT_TRUE(eventually([&] { return store.poll(), test_chain.outcome.has_value(); }));
    EXPECT_TRUE(*test_chain.outcome);
  }

  TestChain test_chain;
  fs::path root;
  std::atomic<int> wakes = 0;
  const Chain* chain = &larkspur_chain();
  StoreOptions options;
};

TEST_F(StoreOnDisk, WhatIsSyncedIsAnnouncedAndIsThereAfterARestart) {
  const Transaction own = make({1});
  const Transaction delivered = make({.serial = 2, .expiry = 101});
  const RouteMemory routes{{1, 2, 3}, {AddressKey{7}}};
  {
    const auto store = Store::open(*chain, options).value();
    store->remember_routes(routes);
    store->save(own);
    ASSERT_TRUE(eventually([&] { return wakes > 0 && !store->poll().saved.empty(); }));
    const int before = wakes;
    store->pool().append(delivered, false);
    ASSERT_TRUE(eventually(
        [&] { return wakes > before && store->history(delivered.id()).state == TxHistory::State::kSeen; }));
    EXPECT_EQ(store->poll().pool_synced, 1U);
    EXPECT_EQ(store->poll().pool_synced, std::nullopt);
  }
  const auto store = Store::open(*chain, options).value();
  EXPECT_EQ(store->recovered().outbox.at(0).id(), own.id());
  EXPECT_EQ(store->recovered().routes, routes);
  const Delivery entry = store->page({}).entries.at(0);
  EXPECT_EQ(entry.seq, 1U);
  EXPECT_EQ(entry.at_ms, 100 * 60'000);
  EXPECT_EQ(entry.raw.id(), delivered.id());
}

TEST_F(StoreOnDisk, NoPaymentIsCalledReplacedByASnapshotThatMayHaveLeftItOut) {
  const Transaction own = make({.serial = 1, .expiry = 130, .nonce = 0});
  const Transaction pooled = make({.serial = 2, .expiry = 130, .nonce = 1});
  const Transaction later = make({.serial = 3, .expiry = 130, .nonce = 2});
  const auto store = Store::open(*chain, options).value();
  const auto take = [&](std::uint64_t height, std::uint64_t next_nonce) {
    take_in(*store, {.height = height, .accounts = {{own.sender(), {9, next_nonce}}}});
  };
  take(1, 0);
  store->save(own);
  for (const Transaction& each : {pooled, later}) store->pool().append(each, false);
  take(50, 2);
  take_in(*store, {51, {make({.serial = 4, .nonce = 2}).id()}, {{own.sender(), {9, 3}}}});
  const Settings settings;
  const Relay relay({.minute = 100}, settings, store->pool(), *chain, {}, {}, store->ledger());
  EXPECT_EQ(store->history(own.id()).fate, Fate::kOpen);
  EXPECT_FALSE(is_settled(store->history(pooled.id()).fate));
  EXPECT_EQ(store->history(later.id()).fate, Fate::kReplaced);
  store->pool().expire(130);
  EXPECT_FALSE(is_settled(store->history(pooled.id()).fate));
  EXPECT_EQ(store->history(later.id()).fate, Fate::kReplaced);
}

TEST_F(StoreOnDisk, NoLivePaymentIsCalledExpiredAfterAFastClockIsPutRight) {
  std::atomic<Minute> minute = 100;
  options.wall_ms = [&] { return minute * std::int64_t{60'000}; };
  const Transaction payment = make({.expiry = 110});
  const auto store = Store::open(*chain, options).value();
  store->pool().append(payment, false);
  store->pool().expire(minute = 120);
  EXPECT_EQ(store->history(payment.id()).state, TxHistory::State::kExpired);
  store->pool().expire(minute = 109);
  EXPECT_EQ(store->history(payment.id()).state, TxHistory::State::kUnknown);
  store->pool().expire(minute = 120);
  EXPECT_EQ(store->history(payment.id()).state, TxHistory::State::kExpired);
}

// The pool's files have no fates, and may outlast the ledger's.
class RestartHoursLater : public StoreOnDisk {
 protected:
  RestartHoursLater() {
    options.wall_ms = [this] { return minute * std::int64_t{60'000}; };
    restart();
    for (const Transaction& each : {old_sale, later_sale, unpaid, lately_unpaid, live})
      store->pool().append(each, false);
    confirm(old_sale);
    minute = 150;
    confirm(later_sale);
    store->pool().expire(minute = 200);
    restart();  // for a synced expiry
    store->pool().expire(minute);
  }
  void restart() {
    store.reset();
    store = Store::open(*chain, options).value();
  }
  void take(std::vector<TxId> ids) { take_in(*store, {store->ledger().height() + 1, std::move(ids)}); }
  void confirm(const Transaction& sale) {
    take({sale.id()});
    store->pool().settle(store->pool().find(sale.id()).value(), Fate::kConfirmed);
  }

  std::atomic<Minute> minute = 100;
  const Transaction old_sale = make({.serial = 1, .expiry = 170, .nonce = 0});
  const Transaction later_sale = make({.serial = 2, .expiry = 170, .nonce = 1});
  const Transaction unpaid = make({.serial = 3, .expiry = 170, .nonce = 2});
  const Transaction lately_unpaid = make({.serial = 4, .expiry = 195, .nonce = 3});
  const Transaction live = make({.serial = 5, .expiry = 230, .nonce = 4});
  std::unique_ptr<Store> store;
};

TEST_F(RestartHoursLater, CallsNoPaymentExpiredWhoseBlockTheLedgerMayHaveDropped) {
  for (std::size_t block = 0; block <= 2; ++block) take({});
  for (int life = 0; life < 2; ++life, restart()) {
    ASSERT_EQ(store->history(old_sale.id()).fate, Fate::kOpen);
    EXPECT_EQ(store->history(old_sale.id()).state, TxHistory::State::kUnknown);
    EXPECT_EQ(store->history(later_sale.id()).height, 2U);
    EXPECT_EQ(store->history(lately_unpaid.id()).state, TxHistory::State::kExpired);
  }
}

TEST_F(RestartHoursLater, StillCallsOneConfirmedIfTheLedgerHasItsBlock) {
  restart();
  EXPECT_EQ(store->history(old_sale.id()).fate, Fate::kConfirmed);
  EXPECT_EQ(store->history(unpaid.id()).state, TxHistory::State::kExpired);
}

TEST_F(StoreOnDisk, APaymentStaysReplacedLongAfterItsExpiryWithOrWithoutARecord) {
  std::atomic<Minute> minute = 100;
  options.wall_ms = [&] { return minute * std::int64_t{60'000}; };
  const Transaction own = make({.serial = 1, .expiry = 130, .nonce = 0});
  const Transaction pooled = make({.serial = 2, .expiry = 130, .nonce = 1});
  auto store = Store::open(*chain, options).value();
  store->save(own);
  store->pool().append(pooled, false);
  take_in(*store, {.height = 50, .accounts = {{own.sender(), {9, 2}}}, .since = 0});
  minute = 130;
  EXPECT_EQ(store->history(own.id()).fate, Fate::kReplaced);
  minute = 200;
  take_in(*store, {.height = 51});  // only its time expires them
  store.reset();
  store = Store::open(*chain, options).value();
  const Settings settings;
  const Relay relay({.minute = minute}, settings, store->pool(), *chain, {}, {}, store->ledger());
  EXPECT_EQ(store->history(pooled.id()).fate, Fate::kReplaced);
  store->retire({own.id()});
  EXPECT_EQ(store->history(own.id()).fate, Fate::kReplaced);
}

// The outbox still has a payment that the pool has as confirmed. It expires in minute 101.
class ConfirmedInTheOutbox : public StoreOnDisk {
 protected:
  ConfirmedInTheOutbox() {
    options.wall_ms = [this] { return minute * std::int64_t{60'000}; };
    store = Store::open(*chain, options).value();
    store->save(own);
    store->pool().append(own, false);
    take_in(*store, {1, {own.id()}, {{own.sender(), {9, 1}}}});
    store->pool().settle(0, Fate::kConfirmed);
  }
  void expire_a_spike() {
    for (std::uint64_t serial = 1; serial <= ExpiredHeaders::kCapacity; ++serial)
      store->pool().append(make({.serial = serial, .expiry = 102, .payer = 9, .memo_size = 0}), false);
    store->pool().expire(minute = 102);
    for (std::size_t step = 0; step < ExpiredHeaders::kCapacity / 16; ++step) store->poll();
  }

  std::atomic<Minute> minute = 100;
  const Transaction own = make({.expiry = 101});
  std::unique_ptr<Store> store;
};

TEST_F(ConfirmedInTheOutbox, StaysConfirmedOnceThePoolHasForgottenIt) {
  expire_a_spike();
  EXPECT_EQ(store->history(own.id()).fate, Fate::kConfirmed);
}

TEST_F(ConfirmedInTheOutbox, StaysConfirmedAtAStartAfterItsExpiry) {
  for (const Minute start : {100, 101}) {
    store.reset();
    minute = start;
    store = Store::open(*chain, options).value();
    EXPECT_EQ(store->history(own.id()).fate, Fate::kConfirmed);
  }
}

// A stop came before the pool had it. So only the ledger knows of its confirmation.
class ConfirmedOutsideThePool : public StoreOnDisk {
 protected:
  ConfirmedOutsideThePool() {
    options.wall_ms = [this] { return minute * std::int64_t{60'000}; };
    restart();
    store->save(own);
    EXPECT_TRUE(eventually([&] { return !store->poll().saved.empty(); }));
    take({1, {own.id(), other}, {{own.sender(), {9, 1}}}});
    minute = 172;
    restart();
  }
  void restart() {
    store.reset();
    store = Store::open(*chain, options).value();
  }
  void take(const TestBlock& block) { take_in(*store, block); }
  void take_blocks(std::size_t count, Minute apart) {
    for (; count > 0; --count, minute += apart) {
      store->pool().expire(minute);
      take({store->ledger().height() + 1});
    }
  }

  std::atomic<Minute> minute = 100;
  const Transaction own = make({.expiry = 110});
  const TxId other = make({.serial = 1, .payer = 9}).id();
  std::unique_ptr<Store> store;
};

TEST_F(ConfirmedOutsideThePool, AnOwnPaymentStaysConfirmedThoughTheLedgerForgetsOthers) {
  for (int block = 0; block < 4; ++block) {
    take_blocks(1, 15);
    EXPECT_EQ(store->history(own.id()).fate, Fate::kConfirmed);
  }
  EXPECT_FALSE(store->ledger().confirmed(other));
}

// A node with no peer keeps it in the outbox for that long, if it is restarted every hour.
TEST_F(ConfirmedOutsideThePool, AnOwnPaymentStaysConfirmedForAsLongAsTheOutboxHasIt) {
  take_blocks(34, 5);
  restart();
  ASSERT_FALSE(store->ledger().confirmed(own.id()));
  EXPECT_EQ(store->recovered().outbox.size(), 1U);
  EXPECT_EQ(store->history(own.id()).fate, Fate::kConfirmed);
  EXPECT_EQ(store->history(own.id()).height, 1U);
}

TEST_F(StoreOnDisk, AProxiedOutboxStaysSoThroughARestartAndIsNotGivenToTheRelay) {
  const Transaction own = make({0});
  {
    const auto store = Store::open(*chain, options).value();
    store->set_outbox_proxied(true);
    for (std::uint64_t serial = 1; serial <= 10'000; ++serial) {
      store->save(make({serial}));
      store->retire({make({serial}).id()});
    }
    ASSERT_TRUE(eventually([&] {
      store->save(own);
      const auto saved = store->poll().saved;
      return std::ranges::count(saved, own.id()) > 0;
    }));
  }
  const auto store = Store::open(*chain, options).value();
  EXPECT_TRUE(store->recovered().outbox.empty());
  EXPECT_EQ(store->proxied_outbox().at(0).id(), own.id());
}

TEST_F(StoreOnDisk, APaymentThatExpiresInTheOutboxIsKnownAsExpired) {
  const auto store = Store::open(*chain, options).value();
  for (const Minute expiry : {100, 101}) {
    store->save(make({1, expiry}));
    ASSERT_TRUE(eventually([&] { return !store->poll().saved.empty(); }));
    store->retire({make({1, expiry}).id()});
  }
  EXPECT_EQ(store->history(make({1, 100}).id()).state, TxHistory::State::kExpired);
  EXPECT_EQ(store->history(make({1, 101}).id()).state, TxHistory::State::kOwn);
}

TEST_F(StoreOnDisk, APaymentThatIsReplacedInTheOutboxIsKnownAsSuchAfterARestartAndOnceItHasExpired) {
  const Transaction own = make({1, 100});
  {
    const auto store = Store::open(*chain, options).value();
    store->save(own);
    take_in(*store,
            {.height = 1, .accounts = {{own.sender(), Account{.next_nonce = own.conflict_key() + 1}}}});
    EXPECT_EQ(store->history(own.id()).fate, Fate::kReplaced);
  }
  const auto store = Store::open(*chain, options).value();
  EXPECT_EQ(store->history(own.id()).fate, Fate::kReplaced);
  store->retire({own.id()});
  EXPECT_EQ(store->history(own.id()).fate, Fate::kReplaced);
}

TEST_F(StoreOnDisk, APaymentThatExpiredInTheOutboxIsReplacedOnlyWhileTheBlockThatSpentItsNonceStands) {
  const Transaction own = make({1, 100});
  const auto store = Store::open(*chain, options).value();
  store->save(own);
  take_in(*store, {1});
  take_in(*store, {.height = 2, .accounts = {{own.sender(), {0, own.conflict_key() + 1}}}});
  store->retire({own.id()});
  take_in(*store, {3});
  take_in(*store, {3}, 2);
  EXPECT_EQ(store->history(own.id()).fate, Fate::kReplaced);
  take_in(*store, {2}, 1);
  EXPECT_EQ(store->history(own.id()).state, TxHistory::State::kExpired);
  EXPECT_EQ(store->history(own.id()).fate, Fate::kOpen);
}

TEST_F(StoreOnDisk, APaymentThatLeavesTheOutboxDuringAForkIsNotReplacedByADroppedBlock) {
  const Transaction own = make({1, 100});
  const auto store = Store::open(*chain, options).value();
  store->save(own);
  take_in(*store, {1});
  take_in(*store, {.height = 2, .accounts = {{own.sender(), {0, own.conflict_key() + 1}}}});
  post_to(*store, {2}, 1);
  store->retire({own.id()});
  finish_in(*store);
  EXPECT_EQ(store->history(own.id()).fate, Fate::kOpen);
}

TEST_F(StoreOnDisk, TheFolderAndItsFilesAreForTheirOwnerOnly) {
  const auto store = Store::open(*chain, options).value();
  EXPECT_EQ(fs::status(options.folder).permissions(), fs::perms::owner_all);
  for (const auto& file : fs::directory_iterator(options.folder)) {
    EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << file;
  }
}

TEST_F(StoreOnDisk, ASecondNodeIsLockedOutUntilTheFirstStops) {
  auto first = Store::open(*chain, options).value();
  EXPECT_THAT(refusal(), HasSubstr("is in use by another node"));
  first.reset();
  EXPECT_TRUE(Store::open(*chain, options).has_value());
}

TEST_F(StoreOnDisk, AnotherNetworksFolderIsRefused) {
  ASSERT_TRUE(Store::open(*chain, options).has_value());
  chain = &larkspur_chain(Network::kTest);
  EXPECT_THAT(refusal(), HasSubstr("network 'lark', and this node is on 'test'"));
}

TEST_F(StoreOnDisk, AnotherVersionsFolderIsRefused) {
  ASSERT_TRUE(Store::open(*chain, options).has_value());
  std::ofstream(options.folder / "format") << "larkspur data, format 7, network lark\n";
  EXPECT_THAT(refusal(), HasSubstr("from another version"));
}

TEST_F(StoreOnDisk, AnUpgradeOpensNothingThatIsNotTheStores) {
  ASSERT_TRUE(Store::open(*chain, options).has_value());
  std::ofstream(options.folder / "format") << "larkspur data, format 2, network lark\n";
  for (const char* name : {"lost+found", "events-2026.old", "pool-backup"})
    fs::create_directory(options.folder / name);
  fs::create_symlink("loop", options.folder / "loop");
  EXPECT_TRUE(Store::open(*chain, options).has_value());
}

TEST_F(StoreOnDisk, AStartRemovesTheDraftsOfRewritesAndNoOtherFile) {
  ASSERT_TRUE(Store::open(*chain, options).has_value());
  for (const char* name : {"pool-manifest.new", "notes.new"}) std::ofstream(options.folder / name) << "half";
  ASSERT_TRUE(Store::open(*chain, options).has_value());
  EXPECT_FALSE(fs::exists(options.folder / "pool-manifest.new"));
  EXPECT_TRUE(fs::exists(options.folder / "notes.new"));
}

TEST_F(StoreOnDisk, AnEmptyFolderThatTheOperatorMadeIsClosedToOthers) {
  fs::create_directories(options.folder);
  fs::permissions(options.folder, fs::perms::all);
  ASSERT_TRUE(Store::open(*chain, options).has_value());
  EXPECT_EQ(fs::status(options.folder).permissions(), fs::perms::owner_all);
}

TEST_F(StoreOnDisk, AFileInPlaceOfTheFolderIsRefused) {
  options.folder = root / "file";
  std::ofstream(options.folder) << "not a folder";
  EXPECT_THAT(refusal(), HasSubstr("Not a directory"));
}

TEST_F(StoreOnDisk, DamageFoundWhileRunningIsReportedOnce) {
  Store::open(*chain, options).value()->pool().append(make({1}), false);
  const auto store = Store::open(*chain, options).value();
  fs::resize_file(options.folder / "pool-segment-00000000000000000000", 40);
  EXPECT_TRUE(store->page({}).entries.empty());
  EXPECT_THAT(store->poll().failure, testing::Optional(HasSubstr("is damaged")));
  EXPECT_EQ(store->poll().failure, std::nullopt);
}

}  // namespace
}  // namespace larkspur::store
