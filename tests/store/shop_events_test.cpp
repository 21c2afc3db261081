#include "store/events/shop_events.hpp"

#include <gmock/gmock.h>

#include <set>

#include "tests/store/busy_shop.hpp"
#include "tests/store/naive_shop.hpp"

namespace larkspur::store {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Not;
using enum EventType;

constexpr PublicKey kShop{1};
constexpr PublicKey kOtherShop{2};

// With all the blocks before it. One that only skips heights is a gap.
TestBlock complete(TestBlock block) {
  block.since = 0;
  return block;
}

// One life of a node's store, with shops.
struct Life : RunningStore {
  explicit Life(Folder& folder, std::size_t kept_bytes = 1 << 20, Minute started = 0)
      : RunningStore(folder, {.kept_event_bytes = kept_bytes}, started) {}

  void update() {
    poll();
    store.update_events([&](const TxId& id) { return covered.contains(id); });
  }
  // False if the disk fails. Only an update that finds all on disk cleans the log, so the last must be one.
  bool catch_up() {
    eventually([&] {
      bool was_up_to_date = false;
      for (woken = true; woken.exchange(false); update()) was_up_to_date = events.up_to_date();
      return (was_up_to_date && events.up_to_date()) || failure;
    });
    return events.up_to_date();
  }
  void confirm(const TxId& id) {
    if (!failure) take({ledger.height() + 1, {id}});
  }
  // As the relay does for an entry whose nonce an account shows spent.
  void replace_by_account(Position position) {
    pool.settle(position,
                ledger.spent_unlisted(pool.body(position)->header()) ? Fate::kDeferred : Fate::kReplaced);
  }
  EventPage page(Cursor after = {}, const PublicKey& key = kShop) {
    return page_of(events.follow(key), after);
  }
  // Those after `cursor`, which moves on.
  std::vector<EventType> news(Cursor& cursor, const PublicKey& key = kShop) {
    events.follow(key);
    EXPECT_TRUE(catch_up());
    std::vector<EventType> types;
    for (const LoggedEvent& logged : page(cursor, key).events) {
      types.push_back(logged.event.type);
      cursor = logged.cursor;
    }
    return types;
  }

  std::set<TxId> covered;
};

// A shop that stays up while its node does not.
struct Reader {
  void read(Life& life) {
    const auto payee = life.events.follow(kShop);
    const EventPage page = life.page_of(payee, cursor, SIZE_MAX);
    ASSERT_EQ(page.gap, EventPage::Gap::kNone);
    for (const LoggedEvent& logged : page.events) {
      EXPECT_EQ(logged.cursor.seq, cursor.seq + 1);
      cursor = logged.cursor;
      shop.hear(logged.event);
    }
  }

  Cursor cursor;
  NaiveShop shop;
};

void act_at_random(Life& life, std::vector<Transaction>& made, Minute& now, std::mt19937_64& random) {
  const std::uint64_t choice = random() % 20;
  if (choice < 8 || made.empty()) {
    made.push_back(make({.serial = made.size(),
                         .expiry = static_cast<Minute>(now + 1 + random() % 5),
                         .nonce = made.size() - random() % 2,
                         .payee = static_cast<std::uint8_t>(random() % 3)}));
    return life.pool.append(made.back(), false);
  }
  const TxId id = made[made.size() - 1 - random() % std::min<std::size_t>(made.size(), 20)].id();
  const auto position = life.pool.find(id);
  if (choice < 11) {
    life.confirm(id);
  } else if (choice < 15 && position) {
    if (life.covered.erase(id) == 0) life.covered.insert(id);
    life.events.changed(id.fingerprint());
  } else if (choice == 15) {
    life.pool.expire(++now);
  } else {
    life.update();
  }
}

void expect_knows_all(const NaiveShop& shop, Life& life, const std::vector<Transaction>& made) {
  for (const Transaction& payment : made) {
    const TxHistory history = life.store.history(payment.id());
    const bool present = life.pool.find(payment.id()).has_value();
    const auto belief = shop.payments.find(payment.id());
    if (belief == shop.payments.end()) {
      EXPECT_FALSE(present && payee_of(payment.raw()) == kShop);
      continue;
    }
    EXPECT_EQ(payee_of(payment.raw()), kShop);
    std::string state = life.covered.contains(payment.id()) ? "covered" : "seen";
    if (payment.expiry() <= life.pool.expiry_minute()) {
      state = "expired";
    } else {
      EXPECT_TRUE(present || life.ledger.confirmed(payment.id()))
          << "the shop was told of an entry that the pool then lost";
    }
    if (history.fate == Fate::kConfirmed || life.ledger.confirmed(payment.id())) state = "confirmed";
    if (history.fate == Fate::kReplaced) state = "replaced";
    EXPECT_EQ(belief->second.state, state);
    if (present && !is_settled(history.fate) && !history.conflicts.empty()) {
      EXPECT_THAT(belief->second.rivals, ::testing::Contains(history.conflicts.back()));
    }
  }
}

TEST(ShopEvents, ALateBlockConfirmsASaleThatAFloodCrowdedOut) {
  const auto sale = [](std::uint64_t serial) { return make({.serial = serial, .expiry = 10, .payee = 1}); };
  FragileFolder folder;
  Life life(folder, /*kept_bytes=*/1 << 30);
  const StreamNumber stream = life.events.follow(kShop);
  for (std::uint64_t serial = 0; serial <= SaleTable::kMostExpired; ++serial)
    life.pool.append(sale(serial), false);
  for (const Minute minute : {0, 10, 12}) {
    life.pool.expire(life.minute = minute);
    while (!life.catch_up()) ASSERT_FALSE(life.failure);
  }
  ASSERT_TRUE(eventually([&] { return life.update(), !life.events.find_sale(sale(0).id()); }));
  const std::uint64_t last = life.events.last_seq(stream);
  life.confirm(sale(0).id());
  ASSERT_TRUE(life.catch_up());
  ASSERT_EQ(life.events.last_seq(stream), last + 1);
  EXPECT_EQ(life.events.view_of(stream).at(last + 1)->event.type, kConfirmed);
}

TEST(ShopEvents, AShopMissesNoChangeAndHearsNoneTwiceWhereverThePowerFails) {
  bool deleted_any = false;
  for (std::uint64_t seed = 0; seed < 8 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    FragileFolder folder;
    Reader reader;
    std::vector<Transaction> made;
    Minute now = 0;
    for (int lives = 0; lives < 10; ++lives) {
      {
        // Enough for all that the reader can fall behind in one life, but not for all lives.
        Life life(folder, /*kept_bytes=*/16'000);
        life.pool.set_aside(now);
        life.events.follow(kShop);
        life.events.follow(kOtherShop);
        ASSERT_TRUE(life.catch_up());
        reader.read(life);
        expect_knows_all(reader.shop, life, made);
        for (int step = 0; step < 40; ++step) act_at_random(life, made, now, random);
        ASSERT_TRUE(life.catch_up());
        reader.read(life);
        deleted_any |= life.page().gap == EventPage::Gap::kTooOld;
        folder.fail_after(random() % 60);
        for (int step = 0; step < 60 && !life.failure; ++step) {
          act_at_random(life, made, now, random);
          if (random() % 15 == 0) life.catch_up();
          reader.read(life);
        }
        folder.fail_after(0);
      }
      folder.lose_power(random);
      folder.repair();
    }
    EXPECT_GT(reader.cursor.seq, 30U);
  }
  EXPECT_TRUE(deleted_any);
}

// A chain on which each payer has two sales with one nonce, and a node that follows it through mishaps.
class EventfulChain {
 public:
  explicit EventfulChain(std::uint64_t seed) : random_(seed) { restart(); }

  void act() {
    const std::uint64_t choice = random_() % 20;
    if (choice < 4) return sell();
    if (choice < 9) return make_block(blocks_.size());
    if (choice < 12) return make_block(blocks_.size() - random_() % (blocks_.size() + 1) % 5);
    if (choice < 15) return ++now_, look_at_clock();
    if (choice < 17) return life_->update();
    if (choice < 19) return restart();
    random_() % 4 == 0 ? reset() : check();
  }

  void check() {
    ASSERT_TRUE(life_->catch_up());
    reader_.read(*life_);
    for (const Transaction& sale : sales_) {
      const auto belief = reader_.shop.payments.find(sale.id());
      if (belief == reader_.shop.payments.end()) continue;
      const std::string& state = belief->second.state;
      const auto winner = spend_of(sale.sender());
      EXPECT_EQ(state == "confirmed", winner == sale.id()) << state;
      // Nothing more is said of an unpaid sale that expired before a reset.
      if (sale.expiry() <= reset_at_ || winner == sale.id()) continue;
      EXPECT_EQ(state, winner ? "replaced" : sale.expiry() <= now_ ? "expired" : "seen");
    }
  }

 private:
  std::optional<TxId> spend_of(const Sender& payer) const {
    for (const TestBlock& block : blocks_) {
      if (!block.accounts.empty() && block.accounts[0].key == payer) return block.confirmed[0];
    }
    return std::nullopt;
  }
  // As the relay does.
  void give_fates() {
    for (const Transaction& sale : sales_) {
      const auto position = life_->pool.find(sale.id());
      if (!position || life_->pool.has_confirmed(sale.id().fingerprint())) continue;
      const bool spent = life_->ledger.account(sale.sender()) != PolicyData{};
      life_->pool.settle(*position, spent ? Fate::kReplaced : Fate::kOpen);
    }
  }
  void look_at_clock() {
    life_->minute = now_;
    trusts_clock_ ? life_->pool.expire(now_) : life_->pool.set_aside(now_);
    while (life_->pool.sweep()) continue;
  }
  void sell() {
    const auto payer = static_cast<std::uint8_t>(sales_.size() / 2);
    for (int twin = 0; twin < 2; ++twin) {
      const auto expiry = static_cast<Minute>(now_ + 1 + random_() % 3);
      sales_.push_back(
          make({.serial = sales_.size(), .expiry = expiry, .nonce = 0, .payer = payer, .payee = 1}));
      life_->pool.append(sales_.back(), false);
    }
  }
  void make_block(std::size_t after) {
    blocks_.resize(after);
    for (const Transaction& sale : sales_) {
      const auto position = life_->pool.find(sale.id());
      if (position && !spend_of(sale.sender())) life_->pool.settle(*position, Fate::kOpen);
    }
    TestBlock block{after + 1};
    if (!sales_.empty()) {
      const Transaction& sale =
          sales_[sales_.size() - 1 - random_() % std::min<std::size_t>(sales_.size(), 6)];
      if (!spend_of(sale.sender())) block = {after + 1, {sale.id()}, {{sale.sender(), {0, 1}}}};
    }
    blocks_.push_back(block);
    life_->take(block, after);
    give_fates();
  }
  void restart() {
    life_.reset();
    life_.emplace(folder_, 1 << 20, now_);
    trusts_clock_ = random_() % 2 == 0;
    give_fates();
    look_at_clock();
    if (life_->events.follows_any()) return;
    life_->events.follow(kShop);
    life_->catch_up();
  }
  // The chain then sends every block again.
  void reset() {
    check();
    life_.reset();
    for (const std::string& name : folder_.list()) {
      if (name.starts_with("ledger-")) folder_.remove(name);
    }
    reset_at_ = now_ + 3;
    restart();
    ASSERT_EQ(life_->page(reader_.cursor).gap, EventPage::Gap::kUnknownCursor);
    reader_ = {};
    for (const TestBlock& block : blocks_) {
      life_->take(block);
      give_fates();
      if (random_() % 4 == 0) life_->update();
      if (random_() % 8 == 0) restart();
    }
  }

  std::mt19937_64 random_;
  FragileFolder folder_;
  std::optional<Life> life_;
  Reader reader_;
  std::vector<Transaction> sales_;
  std::vector<TestBlock> blocks_;
  Minute now_ = 0;
  Minute reset_at_ = 0;
  bool trusts_clock_ = false;
};

TEST(ShopEvents, AShopEndsUpWithWhatTheChainSaysThroughReorganisationsResetsAndCrashes) {
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    EventfulChain chain(seed);
    for (int step = 0; step < 120 && !HasFailure(); ++step) chain.act();
    chain.check();
  }
}

TEST(ShopEvents, APaymentThatWasConfirmedAndExpiredWhileItsEventsWereLostIsStillReported) {
  FragileFolder folder;
  Cursor cursor;
  {
    Life life(folder);
    life.news(cursor);
    const Transaction payment = make({.expiry = 10, .payee = 1});
    life.pool.append(payment, false);
    life.confirm(payment.id());
  }
  Life life(folder);
  life.pool.expire(500);
  EXPECT_THAT(life.news(cursor), ElementsAre(kSeen, kConfirmed));
}

TEST(ShopEvents, ARollbackThatACrashHidIsReportedThoughThePaymentHasLeftThePool) {
  FragileFolder folder;
  Cursor cursor;
  {
    Life life(folder);
    life.news(cursor);
    for (std::uint64_t serial = 0; serial < 2; ++serial) {
      life.pool.append(make({.serial = serial, .expiry = 10, .payee = 1}), false);
      life.confirm(make({.serial = serial, .expiry = 10, .payee = 1}).id());
    }
    life.pool.expire(10);
    EXPECT_THAT(life.news(cursor), ElementsAre(kSeen, kConfirmed, kSeen, kConfirmed));
    life.commit({.height = 2, .minute = 10}, 1);
  }
  Life life(folder);
  EXPECT_THAT(life.news(cursor), ElementsAre(kUnsettled, kExpired));
}

// A shop whose one sale, which expires in minute 10, is in the pool. The ledger has block 1.
class OneSale : public testing::Test {
 protected:
  OneSale() {
    restart();
    life->news(cursor);
    life->take({1});
    life->pool.append(sale, false);
    EXPECT_THAT(news(), ElementsAre(kSeen));
  }

  std::vector<EventType> news() { return life->news(cursor); }
  void confirm_in(std::uint64_t height) {
    while (life->ledger.height() + 1 < height) life->take({life->ledger.height() + 1});
    life->take({height, {sale.id()}});
    EXPECT_THAT(news(), ElementsAre(kConfirmed));
  }
  void run_to(Minute minute) { life->pool.expire(life->minute = minute); }
  void hear_block_at(Minute minute) {
    run_to(minute);
    life->take({life->ledger.height() + 1});
    news();
  }
  // Until the pool's disk has all that it has been told.
  void sync_pool() {
    life->pool.append(make({.serial = ++serial, .expiry = 100'000}), false);
    life->pool.hurry();
    ASSERT_TRUE(eventually([&] { return life->pool.synced() == life->pool.end(); }));
  }
  // Events that have not been written yet are lost.
  void restart(Minute minute = 0) {
    life.reset();
    life.emplace(folder, kept_bytes, minute);
    life->pool.set_aside(minute);
  }
  void reset_ledger(Minute minute) {
    life.reset();
    for (const std::string& name : folder.list()) {
      if (name.starts_with("ledger-")) folder.remove(name);
    }
    restart(minute);
  }
  // Payments to the shop that expire with the sale.
  static Transaction flooding(std::uint64_t number) {
    return make({.serial = number, .expiry = 10, .payer = 9, .payee = 1, .memo_size = 0});
  }
  void flood(std::size_t count) {
    while (count-- > 0) life->pool.append(flooding(++serial), false);
  }
  // Sales are forgotten when the minute changes.
  void pass_a_minute() {
    run_to(life->minute + 1);
    sync_pool();
    news();
  }

  const Transaction sale = make({.expiry = 10, .payee = 1});
  std::uint64_t serial = 0;
  std::size_t kept_bytes = 1 << 20;
  FragileFolder folder;
  Cursor cursor;
  std::optional<Life> life;
};

TEST_F(OneSale, IsNotSeenAgainIfItReturnsToARemovedPoolInTheMiddleOfARollback) {
  confirm_in(2);
  life.reset();
  for (const std::string& name : folder.list()) {
    if (name.starts_with("pool-")) folder.remove(name);
  }
  restart();
  EXPECT_THAT(news(), IsEmpty());
  life->post({2}, 1);
  ASSERT_TRUE(eventually([&] { return life->poll(), life->ledger.height() == 1; }));
  life->pool.append(sale, false);
  ASSERT_TRUE(eventually([&] { return life->poll(), !life->ledger.busy(); }));
  EXPECT_THAT(news(), ElementsAre(kUnsettled));
}

TEST_F(OneSale, ARollbackThatACrashHidIsReportedHoweverFarAheadTheNewBranchIs) {
  confirm_in(2);
  run_to(10);
  life->take(complete({102}), 1);
  restart(10);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

TEST_F(OneSale, ItStaysConfirmedWhenTheLedgerForgetsTheLowerBlockThatAReorganisationMovedItTo) {
  confirm_in(3);
  life->take({2, {sale.id()}}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kConfirmed));
  run_to(200);
  sync_pool();
  for (std::uint64_t height = 3; height <= 103; ++height) life->take({height});
  ASSERT_EQ(life->ledger.oldest_kept(), 3U);
  restart(200);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, TheLedgerKeepsItsBlockUntilThePoolsDiskKnowsThatItHasExpired) {
  confirm_in(2);
  restart(120);
  for (std::uint64_t height = 3; height <= 110; ++height) life->take({height});
  sync_pool();
  folder.hold_syncs_of("pool-");
  run_to(121);
  life->take({111});
  folder.fail_after(0);
  folder.hold_syncs(false);
  life.reset();
  folder.repair();
  life.emplace(folder);
  ASSERT_TRUE(life->pool.find(sale.id()));
  EXPECT_TRUE(life->pool.has_confirmed(sale.id().fingerprint()));
}

TEST_F(OneSale, AResetOfTheLedgerIsOneGapThoughNothingWasConfirmed) {
  reset_ledger(0);
  EXPECT_THAT(news(), ElementsAre(kStart, kGap, kSeen));
  restart();
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, AfterAResetOfTheLedgerItsCursorIsUnknownAndTheSnapshotTellsOfItAfresh) {
  confirm_in(2);
  reset_ledger(50);
  EXPECT_EQ(life->page(cursor).gap, EventPage::Gap::kUnknownCursor);
  life->take(complete({200, {sale.id()}}));
  restart(50);
  EXPECT_THAT(news(), ElementsAre(kStart, kGap, kSeen, kConfirmed));
}

TEST_F(OneSale, ItIsOpenAgainWhenAFastClockIsPutRightThoughThePoolCouldNotKeepIt) {
  for (const bool restarts : {false, true}) {
    run_to(20);
    EXPECT_THAT(news(), ElementsAre(kExpired));
    sync_pool();
    restarts ? restart(5) : run_to(5);
    ASSERT_FALSE(life->pool.find(sale.id()));
    EXPECT_THAT(news(), ElementsAre(kUnsettled));
    run_to(9);
    EXPECT_THAT(news(), IsEmpty());
  }
  run_to(10);
  EXPECT_THAT(news(), ElementsAre(kExpired));
}

TEST_F(OneSale, AClockThatFallsBehindDoesNotMakeItReplacedIfASkippedBlockMayHavePaidIt) {
  run_to(100);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  run_to(5);
  EXPECT_THAT(news(), ElementsAre(kUnsettled));
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), Not(Contains(kReplaced)));
}

TEST_F(OneSale, ItIsFollowedForAsLongAsItsBlockCanBeDropped) {
  confirm_in(2);
  run_to(500);
  sync_pool();
  pass_a_minute();
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

TEST_F(OneSale, NoFloodMakesTheNodeForgetThatItIsConfirmed) {
  confirm_in(2);
  flood(SaleTable::kMostExpired + 1);
  run_to(12);
  while (life->pool.sweep()) continue;
  sync_pool();
  news();
  pass_a_minute();
  EXPECT_EQ(life->state(sale.id()), "confirmed");
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

TEST_F(OneSale, ItsCoverEndsBeforeAConflictIsToldAndSilentlyWhenTheChainSettles) {
  const auto cover = [&] {
    life->covered = {sale.id()};
    life->events.changed(sale.id().fingerprint());
    EXPECT_THAT(news(), ElementsAre(kCovered));
    life->covered = {};
  };
  cover();
  life->pool.append(make({.serial = 71, .nonce = 0}), false);
  EXPECT_THAT(news(), ElementsAre(kUncovered, kConflict));
  cover();
  confirm_in(2);
}

TEST_F(OneSale, WhatThePoolHadToSayComesBeforeAStepThatFollowsAtOnce) {
  const Transaction rival = make({.serial = 71, .nonce = 0});
  life->pool.append(rival, false);
  life->update();
  life->take({2, {rival.id()}});
  EXPECT_THAT(news(), ElementsAre(kConflict, kReplaced));
}

TEST_F(OneSale, AStalledPoolHoldsUpAStepOnlyBriefly) {
  const Transaction other = make({.serial = 5, .payer = 5, .payee = 1});
  folder.hold_syncs_of("pool-");
  life->pool.append(other, false);
  life->update();
  life->post({2, {sale.id()}});
  life->poll_all();
  EXPECT_EQ(life->events.next_due(), life->time + ShopEvents::kLongestWaitOfStep);
  life->time += ShopEvents::kLongestWaitOfStep;
  EXPECT_TRUE(eventually([&] { return life->poll_all(), life->chain.outcome.has_value(); }));
  EXPECT_EQ(life->page(cursor).events.size(), 1U) << "the other's entry is not on disk yet";
  folder.hold_syncs(false);
  EXPECT_THAT(news(), ElementsAre(kConfirmed, kSeen));
}

TEST_F(OneSale, ALateBlockThatSpendsItsNonceReplacesItUntilThatBlockIsDropped) {
  const AccountUpdate spent{sale.sender(), {0, 1}};
  run_to(10);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({.height = 2, .accounts = {spent}});
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
  life->take({.height = 3, .accounts = {spent}});
  restart(10);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  restart(10);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ALateBlocksConfirmationOutlastsTheLedgersMemoryButNotAFork) {
  run_to(12);
  while (life->pool.sweep()) continue;
  life->take({2, {sale.id()}});
  run_to(100);
  ASSERT_TRUE(eventually([&] { return hear_block_at(100), !life->ledger.confirmed(sale.id()); }));
  EXPECT_EQ(life->store.history(sale.id()).fate, Fate::kConfirmed);
  life->take({2}, 1);
  EXPECT_EQ(life->store.history(sale.id()).fate, Fate::kOpen);
}

TEST_F(OneSale, AFloodThatHasExpiredHoldsUpNoEventsWhenABlockLeavesItsNoncesAsTheyWere) {
  flood(4 * ShopEvents::kTasksPerTurn);
  run_to(10);
  news();
  life->take({.height = 2, .accounts = {{make({.payer = 9}).sender(), {5, 0}}}});
  life->update();
  EXPECT_EQ(life->events.last_seq(life->events.follow(kShop)), cursor.seq);
  ShopEvents::Wait wait;
  EXPECT_TRUE(life->events.has_caught_up(life->events.follow(kShop), wait));
  life->take({.height = 3, .accounts = {{make({.payer = 9}).sender(), {5, 2}}}});
  EXPECT_THAT(news(), ElementsAre(kReplaced));
}

TEST_F(OneSale, ASnapshotAfterALongAbsenceIsAGapAndDoesNotReplaceIt) {
  life->take(complete({10}));
  EXPECT_THAT(news(), IsEmpty());
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}});
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kGap, kUnknown));
  restart(100);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ASnapshotThatMayHideItsConfirmationDoesNotReplaceItOnceTheLedgerHasForgottenThat) {
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), ElementsAre(kGap, kUnknown));
  run_to(300);
  sync_pool();
  for (std::uint64_t height = 501; height <= 602; ++height) life->take({height});
  ASSERT_EQ(life->ledger.oldest_kept(), 501U);
  restart(300);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ASnapshotThatMayHideItsConfirmationDoesNotReplaceItWhenARestartBringsItBack) {
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), ElementsAre(kGap, kUnknown));
  life.reset();
  life.emplace(folder, kept_bytes, 100);
  life->replace_by_account(0);  // before it looks at its clock
  life->pool.set_aside(100);
  EXPECT_THAT(news(), IsEmpty());
}

// The wall clock has moved on, and the pool has yet to follow it.
TEST_F(OneSale, ASnapshotJustAfterALongSleepDoesNotReplaceIt) {
  run_to(1);
  life->minute = 75;
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}});
  life->replace_by_account(0);
  EXPECT_TRUE(life->ledger.spent_unlisted(sale.header()));
  run_to(75);
  EXPECT_THAT(news(), ElementsAre(kGap, kUnknown));
  restart(75);
  EXPECT_THAT(news(), IsEmpty());
  EXPECT_EQ(life->store.history(sale.id()).fate, Fate::kOpen);
}

TEST_F(OneSale, ASnapshotJustAfterALongSleepDoesNotReplaceItThoughThePoolHasLostIt) {
  life.reset();
  for (const std::string& name : folder.list()) {
    if (name.starts_with("pool-")) folder.remove(name);
  }
  restart(1);
  EXPECT_THAT(news(), IsEmpty());
  life->minute = 75;
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), ElementsAre(kGap, kUnknown));
}

TEST_F(OneSale, APlainBlockReplacesItWhileTheClockIsAhead) {
  life->take({10});
  news();
  life->minute = 75;
  life->take({.height = 11,
              .confirmed = {make({.serial = 71, .nonce = 0}).id()},
              .accounts = {{sale.sender(), {0, 1}}}});
  life->pool.settle(0, Fate::kReplaced);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
}

TEST_F(OneSale, ASnapshotLongAfterAResetIsAGapOfItsOwn) {
  reset_ledger(0);
  EXPECT_THAT(news(), ElementsAre(kStart, kGap, kSeen));
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kUnknown));
  life->take({500});
  EXPECT_THAT(news(), ElementsAre(kGap, kExpired));
  restart(100);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ASnapshotAfterALongAbsenceIsAGapThoughSomeOldBlocksCameFirst) {
  restart(100);
  life->take({2});
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({500});
  EXPECT_THAT(news(), ElementsAre(kGap));
  life->take({.height = 510, .since = 500});
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ASnapshotThatIsStillCatchingUpDoesNotExcuseTheNextOne) {
  restart(300);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({200});
  EXPECT_THAT(news(), ElementsAre(kGap));
  life->take({500});
  EXPECT_THAT(news(), ElementsAre(kGap));
  EXPECT_THAT(news(), IsEmpty());
  life->take({.height = 510, .since = 500});
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, AnotherBranchsSnapshotAtTheSameHeightIsAGapOfItsOwn) {
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  life->take({500});
  EXPECT_THAT(news(), ElementsAre(kGap));
  life->take({500}, 1);
  EXPECT_THAT(news(), ElementsAre(kGap));
  restart(100);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ASnapshotIsAGapIfADroppedBlockIsOlderThanWhatItLists) {
  confirm_in(2);
  for (Minute minute = 5; minute <= 75; minute += 5) {
    run_to(minute);
    life->take({life->ledger.height() + 1});
    news();
  }
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
  life->take({500});
  EXPECT_THAT(news(), ElementsAre(kGap));
}

TEST(ShopEvents, ASnapshotInPlaceOfTheFirstOneIsAGap) {
  FragileFolder folder;
  Life life(folder, 1 << 20, 1000);
  Cursor cursor;
  life.take({500});
  life.news(cursor);
  life.take({500}, 0);
  EXPECT_THAT(life.news(cursor), ElementsAre(kGap));
}

TEST_F(OneSale, ItIsNotReplacedByASnapshotBelowTheOneThatConfirmedIt) {
  life->take({1000, {sale.id()}, {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), Contains(kConfirmed));
  run_to(72);
  news();
  life->take({.height = 999, .accounts = {{sale.sender(), {0, 1}}}}, 1);
  const std::vector<EventType> told = news();
  EXPECT_THAT(told, Contains(kUnknown));
  EXPECT_THAT(told, ::testing::Not(Contains(kReplaced)));
}

TEST_F(OneSale, ItIsNotReplacedByASnapshotBelowTheHeightAtWhichItExpired) {
  life->take({1000});
  run_to(72);
  EXPECT_THAT(news(), Contains(kExpired));
  life->take({.height = 999, .accounts = {{sale.sender(), {0, 1}}}}, 1);
  EXPECT_THAT(news(), ::testing::Not(Contains(kReplaced)));
}

TEST_F(OneSale, ItIsNotReplacedByALowerSnapshotThoughACrashFollowsTheFork) {
  while (life->ledger.height() < 35) life->take({life->ledger.height() + 1});
  run_to(72);
  EXPECT_THAT(news(), Contains(kExpired));
  life->take({.height = 20, .accounts = {{sale.sender(), {0, 1}}}}, 5);
  restart(72);
  EXPECT_THAT(news(), ::testing::Not(Contains(kReplaced)));
}

TEST_F(OneSale, ItIsNotReplacedByASnapshotBelowItsBlockThoughACrashFollowsTheFork) {
  confirm_in(12);
  run_to(72);
  news();
  life->take({.height = 8, .accounts = {{sale.sender(), {0, 1}}}}, 2);
  restart(72);
  EXPECT_THAT(news(), ElementsAre(kGap, kUnsettled, kUnknown));
}

TEST_F(OneSale, ItIsNotReplacedByASnapshotBelowItsBlockThoughACrashFindsItStillQueued) {
  confirm_in(12);
  flood(2 * ShopEvents::kTasksPerTurn);
  run_to(72);
  sync_pool();
  news();
  for (std::uint64_t each = 1; each <= serial; ++each)
    life->events.changed(flooding(each).id().fingerprint());
  life->take({.height = 8, .accounts = {{sale.sender(), {0, 1}}}}, 2);
  life->update();
  ASSERT_TRUE(eventually([&] { return !life->page(cursor).events.empty(); }));
  restart(72);
  EXPECT_THAT(news(), ElementsAre(kGap, kUnsettled, kUnknown));
}

// The new branch may have spent the nonce on the sale itself.
TEST(ShopEvents, AReplacementInADroppedBlockIsTakenBackThoughASnapshotSpendsTheNonce) {
  for (const bool crash : {false, true}) {
    FragileFolder folder;
    Cursor cursor;
    std::optional<Life> life(std::in_place, folder);
    const Transaction sale = make({.expiry = 10, .payee = 1});
    life->news(cursor);
    life->take({1});
    life->pool.append(sale, false);
    life->news(cursor);
    life->pool.expire(life->minute = 72);
    life->news(cursor);
    life->take({.height = 2, .accounts = {{sale.sender(), {0, 1}}}});
    ASSERT_THAT(life->news(cursor), ElementsAre(kReplaced));
    life->take({.height = 500, .accounts = {{sale.sender(), {0, 1}}}}, 1);
    if (crash) life.emplace(folder, 1 << 20, 72).pool.expire(72);
    EXPECT_THAT(life->news(cursor), ElementsAre(kGap, kUnsettled, kUnknown)) << crash;
    life.emplace(folder, 1 << 20, 72).pool.expire(72);
    EXPECT_THAT(life->news(cursor), IsEmpty()) << crash;
  }
}

TEST_F(OneSale, ItStaysReplacedIfAPlainBlockOfTheNewBranchSpendsItsNonceWhateverSnapshotFollows) {
  run_to(72);
  news();
  life->take({.height = 2, .accounts = {{sale.sender(), {0, 1}}}});
  ASSERT_THAT(news(), ElementsAre(kReplaced));
  life->take({.height = 2, .accounts = {{sale.sender(), {7, 1}}}}, 1);
  EXPECT_THAT(news(), IsEmpty());
  life->take({3});
  life->take({.height = 500, .accounts = {{sale.sender(), {0, 2}}}}, 2);
  EXPECT_THAT(news(), Not(Contains(kUnsettled)));
  restart(72);
  EXPECT_THAT(news(), IsEmpty());
}

// Block 2 comes after an absence, and is not the chain's newest.
TEST(ShopEvents, ASecondSnapshotFromAnOldBlockIsAGapToo) {
  for (const int crash : {0, 1, 2}) {  // never, before the fork, or just after it
    FragileFolder folder;
    Cursor cursor;
    std::optional<Life> life(std::in_place, folder);
    life->news(cursor);
    life->take({1});
    life->pool.expire(life->minute = 180);
    life->take({2});
    life->pool.expire(life->minute = 181);
    life->take({500});
    EXPECT_THAT(life->news(cursor), Contains(kGap));
    if (crash == 1) life.emplace(folder, 1 << 20, 181);
    life->take({501}, 2);
    if (crash == 2) life.emplace(folder, 1 << 20, 181);
    EXPECT_THAT(life->news(cursor), Contains(kGap)) << crash;
  }
}

TEST_F(OneSale, ASnapshotFromAnOldBlockIsAGapThoughTheAbsenceWasShortAndHasBeenMadeUpFor) {
  run_to(50);
  life->take({2});
  for (Minute minute = 50; minute <= 105; minute += 5) hear_block_at(minute);
  life->take({.height = 500, .since = 3}, life->ledger.height() - 1);
  EXPECT_THAT(news(), IsEmpty());
  life->take({.height = 501, .since = 3}, 2);
  EXPECT_THAT(news(), ElementsAre(kGap));
}

TEST_F(OneSale, ASnapshotFromABlockThatRefilledAResetLedgerIsAGap) {
  reset_ledger(60);
  EXPECT_THAT(news(), Contains(kGap));
  for (const std::uint64_t height : {1, 2}) life->take({height});
  news();
  restart(60);
  for (Minute minute = 60; minute <= 75; minute += 5) hear_block_at(minute);
  life->take({.height = 500, .since = 3}, 3);
  EXPECT_THAT(news(), IsEmpty());
  life->take({.height = 501, .since = 3}, 2);
  EXPECT_THAT(news(), ElementsAre(kGap));
}

TEST_F(OneSale, ASnapshotFromARecentBlockOfASlowChainIsNoGap) {
  for (Minute minute = 0; minute <= 300; minute += 10) hear_block_at(minute);
  life->take({.height = 500, .since = 25}, life->ledger.height() - 3);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSale, ASnapshotInPlaceOfBlockOneIsAGap) {
  confirm_in(2);
  for (Minute minute = 5; minute <= 75; minute += 5) hear_block_at(minute);
  life->take({500}, 0);
  EXPECT_THAT(news(), Contains(kGap));
}

TEST(ShopEvents, ASnapshotInPlaceOfTheFirstOneIsAGapThoughACrashComesBeforeOrAfterItsPieces) {
  for (const bool taken : {false, true}) {
    FragileFolder folder;
    Cursor cursor;
    const TestBlock other{.height = 500, .branch = 2};
    {
      Life life(folder, 1 << 20, 1000);
      life.take({.height = 500, .branch = 1});
      life.news(cursor);
      taken ? void(life.take(other, 0)) : life.commit(other, 0);
    }
    {
      Life life(folder, 1 << 20, 1000);
      EXPECT_THAT(life.news(cursor), ElementsAre(kGap)) << taken;
    }
    EXPECT_THAT(Life(folder, 1 << 20, 1000).news(cursor), IsEmpty());
  }
}

TEST_F(OneSale, AnAbsenceCountsFromTheForkThoughACrashFollowsTheRollback) {
  confirm_in(2);
  for (Minute minute = 5; minute <= 75; minute += 5) hear_block_at(minute);
  life->take({2}, 1);
  restart(75);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
  life->take({500});
  EXPECT_THAT(news(), ElementsAre(kGap));
}

TEST_F(OneSale, ACrashAfterAShallowRollbackMakesNoGapOfASnapshot) {
  life->take({10});
  for (Minute minute = 5; minute <= 75; minute += 5) hear_block_at(minute);
  life->take({.height = life->ledger.height(), .branch = 1}, life->ledger.height() - 1);
  restart(75);
  EXPECT_THAT(news(), IsEmpty());
  life->take({.height = 500, .since = 12});
  EXPECT_THAT(news(), IsEmpty());
}

TEST(ShopEvents, ACrashAfterARollbackInTheLedgersFirstMinuteMakesNoGapOfASnapshot) {
  FragileFolder folder;
  Cursor cursor;
  {
    Life life(folder, 1 << 20, 1000);
    life.take({1});
    life.take({2});
    life.news(cursor);
    life.commit({2}, 1);
  }
  Life life(folder, 1 << 20, 1000);
  life.take({.height = 500, .since = 1});
  EXPECT_THAT(life.news(cursor), IsEmpty());
}

TEST_F(OneSale, AnotherThatWasFirstHeardOfWithItsNonceSpentIsJudgedAfreshAfterAFork) {
  const Transaction late = make({.serial = 7, .expiry = 10, .nonce = 0, .payer = 5, .payee = 1});
  const AccountUpdate spent{late.sender(), {0, 1}};
  life->take({.height = 2, .accounts = {spent}});
  life->store.save(late);
  ASSERT_TRUE(life->await(late));
  EXPECT_EQ(life->state(late.id()), "replaced") << "the ledger has every block, and none lists it";
  life->take({2}, 1);
  EXPECT_EQ(life->state(late.id()), "relaying");
  life->take({2, {make({.serial = 8, .nonce = 0, .payer = 5}).id()}, {spent}}, 1);
  EXPECT_EQ(life->state(late.id()), "replaced");
}

TEST_F(OneSale, ItStaysPaidThoughPowerCutsFollowAForkUntilTheLedgerHasForgottenItsBlock) {
  std::mt19937_64 random(1);
  const auto cut_power_after = [&](const std::string& stalled, const std::function<void()>& work) {
    folder.hold_syncs_of(stalled);
    work();
    folder.fail_after(0);
    folder.hold_syncs(false);
    life.reset();
    folder.lose_power(random);
    folder.repair();
    restart(200);
  };
  confirm_in(3);
  cut_power_after("outbox-", [&] { life->commit({2, {sale.id()}, {{sale.sender(), {0, 1}}}}, 1); });
  cut_power_after("outbox-", [&] {
    run_to(200);
    sync_pool();
    for (std::uint64_t height = 3; height <= 110; ++height) life->take({height});
  });
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kConfirmed)) << "it has moved to another block";
  EXPECT_EQ(life->state(sale.id()), "confirmed");
}

TEST_F(OneSale, ItFollowsItsAccountThoughThePoolHasLostIt) {
  life.reset();
  for (const std::string& name : folder.list()) {
    if (name.starts_with("pool-")) folder.remove(name);
  }
  restart();
  EXPECT_THAT(news(), IsEmpty());
  run_to(1);
  EXPECT_THAT(news(), IsEmpty());
  life->take({.height = 2, .accounts = {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled));
  life->take({3, {sale.id()}, {{sale.sender(), {0, 1}}}});
  EXPECT_THAT(news(), ElementsAre(kConfirmed));
}

// On a chain without accounts, the pool has been removed. The sale's rival is confirmed in block 2.
class OneLostSale : public OneSale {
 protected:
  OneLostSale() {
    life.reset();
    for (const std::string& name : folder.list()) {
      if (name.starts_with("pool-")) folder.remove(name);
    }
    restart(1);
    EXPECT_THAT(news(), IsEmpty());
  }

  const Transaction rival = make({.serial = 71, .expiry = 5, .nonce = 0});
};

TEST_F(OneLostSale, IsReplacedForAsLongAsItsRivalIsConfirmed) {
  life->pool.append(rival, false);
  EXPECT_THAT(news(), IsEmpty());
  life->take({2, {rival.id()}});
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled));
  life->take({3, {rival.id()}});
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({3, {sale.id()}}, 2);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kConfirmed));
}

TEST_F(OneLostSale, IsReplacedByARivalThatComesAfterItsBlockAndStaysSoWhenThatExpires) {
  for (const TestBlock& block : {TestBlock{2, {rival.id()}}, TestBlock{3}}) life->take(block);
  life->pool.append(rival, true);
  life->pool.settle(0, Fate::kConfirmed);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({.height = 3, .branch = 1}, 2);
  EXPECT_THAT(news(), IsEmpty());
  run_to(6);
  sync_pool();
  restart(6);
  EXPECT_THAT(news(), IsEmpty());
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled));
}

TEST_F(OneSale, ABlockBringsNoSecondReportOfItThoughAFastClockHasMadeTheNodeForgetIt) {
  run_to(500);
  EXPECT_THAT(news(), ElementsAre(kExpired));
  sync_pool();
  pass_a_minute();
  restart(5);
  life->take({2, {sale.id()}});
  EXPECT_THAT(news(), ElementsAre(kConfirmed));
}

// The snapshot lists the rival, which no pool has.
TEST(ShopEvents, ASnapshotUnderABrieflyFastClockStillReplacesASale) {
  FragileFolder folder;
  Life life(folder);
  Cursor cursor;
  const Transaction sale = make({.expiry = 10, .payee = 1});
  life.news(cursor);
  life.take({.height = 1, .accounts = {{sale.sender(), {9, 0}}}});
  life.pool.append(sale, false);
  ASSERT_THAT(life.news(cursor), ElementsAre(kSeen));
  life.minute = 15;
  life.take(complete({50, {make({.serial = 71}).id()}, {{sale.sender(), {5, 1}}}}));
  life.replace_by_account(0);
  life.minute = 0;
  life.take({51});
  EXPECT_THAT(life.news(cursor), Contains(kReplaced));
}

// The sale's payer has an account, and a snapshot spends the sale's nonce.
class OneSkippedSale : public OneSale {
 protected:
  OneSkippedSale() { life->take({.height = 2, .confirmed = {old}, .accounts = {{sale.sender(), {9, 0}}}}); }
  void take_snapshot(std::vector<TxId> listed, std::uint64_t since = 40) {
    life->take({.height = 50,
                .confirmed = std::move(listed),
                .accounts = {{sale.sender(), {5, 1}}},
                .since = since});
    life->replace_by_account(0);
  }
  // As the relay does.
  void fetch_rival(const Transaction& confirmed) {
    life->pool.append(confirmed, false);
    life->pool.settle(1, Fate::kConfirmed);
    life->pool.settle(0, Fate::kReplaced);
  }

  const TxId old = make({.serial = 70, .payer = 7}).id();
  const Transaction rival = make({.serial = 71, .nonce = 0});
};

TEST_F(OneSkippedSale, ASnapshotThatListsTooFewIdsIsAGapAndDoesNotReplaceIt) {
  take_snapshot({old});
  EXPECT_THAT(news(), ElementsAre(kGap));
  restart();
  EXPECT_THAT(news(), IsEmpty());
  restart(10);
  EXPECT_THAT(news(), ElementsAre(kUnknown));
  restart(10);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSkippedSale, ASnapshotThatReachesBackToTheLedgerReplacesIt) {
  take_snapshot({old, rival.id()}, /*since=*/2);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
}

TEST_F(OneSkippedSale, ItIsReplacedByARivalInABlockThoughEarlierOnesWereSkipped) {
  take_snapshot({rival.id()});
  EXPECT_THAT(news(), ElementsAre(kGap, kReplaced));
}

// The first half lists the rival, which no pool has. The account follows in the second, which skips blocks.
TEST_F(OneSkippedSale, ASecondHalfThatIsASnapshotTooIsNoGap) {
  life->take(complete({50, {rival.id()}}));
  life->take({.height = 60, .accounts = {{sale.sender(), {5, 1}}}, .since = 50});
  life->replace_by_account(0);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
}

TEST_F(OneSkippedSale, ASecondHalfThatOnlySaysSnapshotIsNoGap) {
  life->take(complete({50, {rival.id()}}));
  life->take({.height = 51, .accounts = {{sale.sender(), {5, 1}}}, .since = 50});
  life->replace_by_account(0);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
}

// The clock is hours behind. The chain confirmed the sale too long ago for the snapshot to list it.
TEST_F(OneSkippedSale, AnIdThatMayBeANewAccountsDoesNotReplaceItHoweverYoungItLooks) {
  const Transaction other = make({.serial = 73, .nonce = 0, .payer = 8});
  life->take({50, {other.id()}, {{sale.sender(), {5, 1}}, {other.sender(), {5, 1}}}});
  life->replace_by_account(0);
  EXPECT_THAT(news(), ElementsAre(kGap));
}

// The clock is hours behind, as above, and no account is known.
TEST(ShopEvents, ASlowClockAndAnEmptyLedgerMakeNoPaidSaleLookReplaced) {
  FragileFolder folder;
  Life life(folder);
  Cursor cursor;
  const Transaction sale = make({.expiry = 10, .payee = 1});
  life.news(cursor);
  life.pool.append(sale, false);
  ASSERT_THAT(life.news(cursor), ElementsAre(kSeen));
  life.take({.height = 500, .accounts = {{sale.sender(), {5, 1}}}});
  life.replace_by_account(0);
  EXPECT_THAT(life.news(cursor), Not(Contains(kReplaced)));
}

TEST_F(OneSkippedSale, ASnapshotThatListsEveryPaymentIsNoGapWhateverNonceItOpensAnAccountAt) {
  const Transaction other = make({.serial = 73, .nonce = 700, .payer = 8});
  life->take(complete({50, {sale.id(), other.id()}, {{sale.sender(), {5, 1}}, {other.sender(), {5, 701}}}}));
  life->pool.append(other, true);
  life->pool.settle(1, Fate::kConfirmed);
  EXPECT_THAT(news(), ElementsAre(kConfirmed));
}

TEST_F(OneSkippedSale, ItStaysReplacedWhenItsConfirmedRivalExpires) {
  const Transaction brief = make({.serial = 74, .expiry = 5, .nonce = 0});
  take_snapshot({brief.id()});
  fetch_rival(brief);
  EXPECT_THAT(news(), ElementsAre(kGap, kReplaced));
  run_to(6);
  EXPECT_EQ(life->store.history(sale.id()).fate, Fate::kReplaced);
  run_to(10);
  EXPECT_EQ(life->store.history(sale.id()).fate, Fate::kReplaced);
  sync_pool();
  restart(10);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSkippedSale, ItStaysReplacedWhenARivalExpiresThatCameAfterBothSnapshots) {
  life->take({50, {rival.id()}});
  life->take({.height = 60, .accounts = {{sale.sender(), {5, 1}}}});
  life->replace_by_account(0);
  EXPECT_THAT(news(), ElementsAre(kGap, kReplaced, kGap));
  fetch_rival(rival);
  EXPECT_THAT(news(), IsEmpty());
  life->take({61});
  sync_pool();
  restart(rival.expiry());
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSkippedSale, AForkAboveItsRivalsBlockLeavesAnExpiredSaleReplaced) {
  take_snapshot({rival.id()});
  life->take({51});
  fetch_rival(rival);
  ASSERT_THAT(news(), ElementsAre(kGap, kReplaced));
  restart(rival.expiry());
  life->take({.height = 51, .branch = 1}, 50);
  ASSERT_THAT(news(), IsEmpty());
  restart(rival.expiry());
  EXPECT_THAT(news(), IsEmpty());
  EXPECT_EQ(life->state(sale.id()), "replaced");
}

// The last block of each branch is empty and has no hash, so a start can't tell that the chain has forked.
TEST_F(OneSkippedSale, ASnapshotThatListsTooFewPutsAReplacementInDoubtThoughACrashHidItsFork) {
  life->take({3, {rival.id()}, {{sale.sender(), {5, 1}}}});
  life->pool.settle(0, Fate::kReplaced);  // as the relay does
  life->take({4});
  life->take({5});
  ASSERT_THAT(news(), ElementsAre(kReplaced));
  restart(100);
  ASSERT_THAT(news(), IsEmpty());
  life->take({.height = 4, .accounts = {{sale.sender(), {5, 1}}}}, 2);
  life->take({5});
  restart(100);
  EXPECT_THAT(news(), ElementsAre(kGap, kUnsettled, kUnknown));
}

// The first snapshot lists the rival. The payer's account follows in the second, which so lacks an id.
TEST_F(OneSkippedSale, ItStaysReplacedWhenItsRivalExpiresThoughItsAccountCameWithALaterSnapshot) {
  life->pool.append(rival, false);
  life->update();
  life->take(complete({50, {rival.id()}}));
  life->pool.settle(0, Fate::kReplaced);  // as the relay does
  EXPECT_THAT(news(), ElementsAre(kConflict, kReplaced));
  life->take({.height = 60, .accounts = {{sale.sender(), {5, 1}}}});
  EXPECT_THAT(news(), ElementsAre(kGap));
  sync_pool();
  restart(rival.expiry());
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(OneSkippedSale, ASnapshotThatCameWithAForkMayHavePaidItThoughADroppedOneReplacedIt) {
  life->take(complete({40, {rival.id()}}));
  life->pool.settle(0, Fate::kReplaced);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({.height = 60, .accounts = {{sale.sender(), {5, 1}}}}, 2);
  EXPECT_TRUE(life->ledger.spent_unlisted(sale.header()));
  restart();
  EXPECT_TRUE(life->ledger.spent_unlisted(sale.header()));
}

TEST_F(OneSale, ItIsUnsettledWhenTheBlockThatReplacedItIsDroppedAfterItsExpiry) {
  life->take({.height = 2, .accounts = {{sale.sender(), {0, 1}}}});
  life->pool.settle(0, Fate::kReplaced);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  run_to(10);
  life->take({.height = 2, .accounts = {{sale.sender(), {5, 1}}}}, 1);
  EXPECT_THAT(news(), IsEmpty());
  life->take({2}, 1);
  restart(10);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

TEST_F(OneSale, ItIsUnsettledWhenTheBlockThatReplacedItIsDroppedAfterItsExpiryOnAChainWithoutAccounts) {
  life->take({2});
  life->pool.settle(0, Fate::kReplaced);
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  run_to(10);
  life->take({2}, 1);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

// On a chain without accounts, block 3 has replaced the sale.
class OneReplacedSale : public OneSale {
 protected:
  OneReplacedSale() {
    for (const std::uint64_t height : {2, 3}) life->take({height});
    life->pool.settle(0, Fate::kReplaced);
    EXPECT_THAT(news(), ElementsAre(kReplaced));
  }
  void expire_for_good() {
    run_to(10);
    sync_pool();
    EXPECT_THAT(news(), IsEmpty());
  }
};

TEST_F(OneReplacedSale, ARollbackThatACrashHidIsReportedAfterItsExpiry) {
  expire_for_good();
  restart(10);
  EXPECT_THAT(news(), IsEmpty());
  life->take({.height = 3, .branch = 1}, 2);
  restart(10);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

TEST_F(OneSale, ItStaysReplacedIfAnOlderBlockThanTheDroppedOneHasItsRival) {
  life->take({2, {make({.serial = 71, .nonce = 0}).id()}});
  life->take({3});
  EXPECT_THAT(news(), ElementsAre(kReplaced));
  life->take({3}, 2);
  run_to(10);
  sync_pool();
  EXPECT_THAT(news(), IsEmpty());
  restart(10);
  EXPECT_THAT(news(), IsEmpty());
  life->take({2}, 1);
  restart(10);
  EXPECT_THAT(news(), ElementsAre(kUnsettled, kExpired));
}

TEST_F(OneReplacedSale, ItStaysReplacedWhenTheLedgerForgetsItsBlock) {
  run_to(200);
  sync_pool();
  for (std::uint64_t height = 4; height <= 105; ++height) life->take({height});
  ASSERT_EQ(life->ledger.oldest_kept(), 4U);
  restart(200);
  EXPECT_THAT(news(), IsEmpty());
}

class OneForgottenSale : public OneSale {
 protected:
  OneForgottenSale() {
    life->pool.append(make({.serial = ++serial, .expiry = 100'000}), false);  // keeps the sale's file on disk
    run_to(200);
    while (life->pool.sweep()) continue;
    sync_pool();
    EXPECT_THAT(news(), ElementsAre(kExpired));
    pass_a_minute();
  }
  void confirm_late() { life->take({2, {sale.id()}}); }
};

TEST_F(OneForgottenSale, ABlockThatIsHoursLateConfirmsIt) {
  confirm_late();
  EXPECT_THAT(news(), ElementsAre(kConfirmed));
}

TEST_F(OneForgottenSale, ABlockThatIsHoursLateConfirmsItAfterARestartToo) {
  restart(200);
  confirm_late();
  EXPECT_THAT(news(), ElementsAre(kConfirmed));
}

TEST_F(OneSale, AnotherThatTheDiskHasNoRoomForIsReportedOnceThoughThePoolTakesItLater) {
  const Transaction other = make({.serial = 5, .payee = 1});
  life->take({2, {other.id()}});
  EXPECT_THAT(news(), ElementsAre(kSeen, kConfirmed));
  restart();
  EXPECT_THAT(news(), IsEmpty());
  life->pool.append(other, true);
  life->pool.settle(1, Fate::kConfirmed);
  EXPECT_THAT(news(), IsEmpty());
}

TEST(ShopEvents, AHundredThousandKeysAreFollowedThroughARestartAndAGapCostsThemOneEvent) {
  constexpr std::size_t kKeys = 100'000;
  const auto key = [](std::size_t number) { return TxId::of(bytes_of(number)).bytes; };
  FragileFolder folder;
  {
    Life life(folder);
    life.pool.append(make({.payee = 1}), false);
    for (std::size_t number = 0; number < kKeys; ++number) ASSERT_EQ(life.events.follow(key(number)), number);
    life.events.follow(kShop);
    ASSERT_TRUE(life.catch_up());
  }
  Life life(folder);
  EXPECT_EQ(life.events.follow(key(kKeys - 1)), kKeys - 1);
  ASSERT_TRUE(life.catch_up());
  const std::size_t before = folder.total_size();
  life.take({7});
  Cursor cursor;
  EXPECT_THAT(life.news(cursor), ElementsAre(kStart, kSeen, kGap));
  EXPECT_LT(folder.total_size(), before + 1500);
  life.confirm(make({.payee = 1}).id());
  EXPECT_THAT(life.news(cursor), ElementsAre(kConfirmed));
  EXPECT_THAT(life.news(cursor = {}), ElementsAre(kStart, kSeen, kGap, kConfirmed));
}

TEST(ShopEvents, ACursorOfAnotherKeyIsUnknown) {
  FragileFolder folder;
  Life life(folder);
  Cursor one;
  Cursor other;
  life.news(one);
  life.news(other, kOtherShop);
  EXPECT_EQ(life.page(one, kOtherShop).gap, EventPage::Gap::kUnknownCursor);
  EXPECT_EQ(life.page(other).gap, EventPage::Gap::kUnknownCursor);
  EXPECT_EQ(life.page(other, kOtherShop).gap, EventPage::Gap::kNone);
  EXPECT_EQ(life.events.last_seq(life.events.follow(kOtherShop)), other.seq);
  EXPECT_TRUE(life.events.up_to_date());
}

TEST(ShopEvents, APaymentIsOpenAgainWhenAWrongClockIsPutRight) {
  FragileFolder folder;
  Cursor cursor;
  Life life(folder);
  life.pool.append(make({.expiry = 10, .payee = 1}), false);
  EXPECT_THAT(life.news(cursor), ElementsAre(kStart, kSeen));
  life.pool.set_aside(20);
  EXPECT_THAT(life.news(cursor), ElementsAre(kExpired));
  life.pool.bring_back(5);
  life.pool.set_aside(5);
  EXPECT_THAT(life.news(cursor), ElementsAre(kUnsettled));
}

TEST(ShopEvents, TheDiskStaysBoundedAndOnlyAShopThatLostEventsIsToldOfAGap) {
  constexpr std::size_t kKept = 80'000;
  FragileFolder folder;
  Cursor busy;
  Cursor quiet;
  Cursor stale;
  {
    Life life(folder, kKept);
    life.news(quiet, kOtherShop);
    life.news(stale);
    for (std::uint64_t serial = 0; serial < 2000; ++serial) {
      life.pool.append(make({.serial = serial, .expiry = static_cast<Minute>(serial + 1), .payee = 1}),
                       false);
      if (serial % 100 != 99) continue;
      life.pool.expire(serial - 10);
      life.news(busy);
    }
    EXPECT_LT(bytes_of_rows(folder, {Table::kEvents}), kKept * 3 / 2);
  }

  Life life(folder, kKept);
  EXPECT_THAT(life.news(busy), IsEmpty()) << "nothing is seen twice, though the first events are gone";
  EXPECT_EQ(life.page(busy).gap, EventPage::Gap::kNone);
  EXPECT_EQ(life.page(quiet, kOtherShop).gap, EventPage::Gap::kNone);
  EXPECT_EQ(life.page({}, kOtherShop).gap, EventPage::Gap::kNone);
  const EventPage rest = life.page(stale);
  EXPECT_EQ(rest.gap, EventPage::Gap::kTooOld);
  EXPECT_EQ(life.page(rest.start).gap, EventPage::Gap::kNone);
  EXPECT_EQ(rest.events.at(0).cursor.seq, rest.start.seq + 1);
  EXPECT_EQ(rest.events.back().cursor, busy);
}

TEST(ShopEvents, AFloodToOneShopCostsAnotherNoneOfItsEvents) {
  FragileFolder folder;
  Life life(folder, /*kept_bytes=*/80'000);
  Cursor away;
  life.news(away, kOtherShop);
  life.events.follow(kShop);
  life.pool.append(make({.payee = 2}), false);
  for (std::uint64_t serial = 1; serial < 1000; ++serial)
    life.pool.append(make({.serial = serial, .payee = 1}), false);
  ASSERT_TRUE(life.catch_up());
  EXPECT_EQ(life.page(away, kOtherShop).gap, EventPage::Gap::kNone);
  EXPECT_THAT(life.news(away, kOtherShop), ElementsAre(kSeen));
}

TEST(ShopEvents, AQuietShopKeepsEveryEventAndCursorThroughFloodsWhereverThePowerFails) {
  constexpr std::size_t kKept = 80'000;
  for (std::uint64_t seed = 0; seed < 6 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    FragileFolder folder;
    std::vector<std::pair<Cursor, TxId>> known;
    std::uint64_t serial = 0;
    for (Minute minute = 0; minute < 3000; minute += 200) {
      {
        Life life(folder, kKept, minute);
        life.pool.expire(minute);
        for (const PublicKey& key : {kShop, kOtherShop}) life.events.follow(key);
        const auto sell = [&](int flood) {
          for (int count = 0; count <= flood; ++count) {
            const std::uint8_t payee = count == 0 ? 2 : 1;
            life.pool.append(make({.serial = ++serial, .expiry = minute + 1, .payee = payee}), false);
          }
          return life.catch_up();
        };
        ASSERT_TRUE(sell(static_cast<int>(random() % 100)));
        const EventPage page = life.page({}, kOtherShop);
        ASSERT_EQ(page.gap, EventPage::Gap::kNone);
        std::vector<std::pair<Cursor, TxId>> shown;
        for (const LoggedEvent& logged : page.events) shown.emplace_back(logged.cursor, logged.event.id);
        ASSERT_GT(shown.size(), known.size());
        EXPECT_TRUE(std::equal(known.begin(), known.end(), shown.begin()));
        known = shown;
        const EventPage flooded = life.page();
        EXPECT_EQ(flooded.events.back().cursor.seq, flooded.start.seq + flooded.events.size());
        folder.fail_after(random() % 40);
        sell(60);
        folder.fail_after(0);
      }
      folder.lose_power(random);
      folder.repair();
    }
    Life life(folder, kKept);
    ASSERT_TRUE(life.catch_up());
    EXPECT_EQ(life.page().gap, EventPage::Gap::kTooOld);
  }
}

TEST(ShopEvents, TellOfASaleThatACrashKeptFromThemThoughItExpiresAtAStartOnAFullDisk) {
  FragileFolder folder;
  Cursor cursor;
  {
    Life life(folder);
    life.news(cursor);
    life.pool.append(make({.payee = 1}), false);
  }
  folder.set_capacity(1 << 20);
  folder.create("another program's")->write(0, Bytes(folder.space().available - 4000));
  ASSERT_TRUE(folder.space().is_all_but_full());
  Life life(folder, 1 << 20, /*started=*/110);
  EXPECT_THAT(life.news(cursor), ElementsAre(kSeen, kExpired));
}

TEST(ShopEvents, TellOfASaleThatAStartOnAFullDiskExpiredAndCouldNotReport) {
  FragileFolder folder;
  Cursor cursor;
  const Transaction sale = make({.payee = 1});
  {
    Life life(folder);
    life.news(cursor);
    life.pool.append(sale, false);
  }
  folder.set_capacity(1 << 20);
  folder.create("another program's")->write(0, Bytes(folder.space().available - 4000));
  Life{folder, 1 << 20, /*started=*/110};
  folder.remove("another program's");
  Life life(folder, 1 << 20, /*started=*/110);
  EXPECT_THAT(life.news(cursor), ElementsAre(kSeen, kExpired));
}

// The block is on disk and the sale's events are not. The next start expires the sale, and can't write
// either.
class EventsThatFailTwice : public testing::Test {
 protected:
  void fail_twice(std::uint64_t fillers, bool block_first = false) {
    {
      Life life(folder);
      life.news(cursor);
      for (const Transaction* each : {&sale, &other}) {
        if (block_first) life.confirm(each->id());
        life.pool.append(*each, false);
        block_first ? life.pool.settle(life.pool.end() - 1, Fate::kConfirmed) : life.confirm(each->id());
      }
      for (std::uint64_t serial = 2; serial < 2 + fillers; ++serial)
        life.pool.append(make({.serial = serial, .memo_size = 800}), false);
    }
    folder.set_capacity(1 << 25);
    folder.create("another program's")->write(0, Bytes(folder.space().available - 4000));
    Life{folder, 1 << 20, /*started=*/110};
    folder.remove("another program's");
  }
  // Starts the node, and gives all its events so far.
  std::vector<Event> events() {
    Life life(folder, 1 << 20, /*started=*/110);
    EXPECT_TRUE(life.catch_up());
    std::vector<Event> all;
    for (const LoggedEvent& logged : life.page(cursor).events) all.push_back(logged.event);
    return all;
  }

  FragileFolder folder;
  Cursor cursor;
  const Transaction sale = make({.payee = 1});
  const Transaction other = make({.serial = 1, .payee = 2});
};

const auto kSeenAndConfirmed = ElementsAre(Field(&Event::type, kSeen), Field(&Event::type, kConfirmed));

TEST_F(EventsThatFailTwice, TellOfTheSaleAndGiveNoGapWhileThePoolsFileIsThere) {
  fail_twice(0);
  EXPECT_THAT(events(), kSeenAndConfirmed);
}

TEST_F(EventsThatFailTwice, TellOfTheSaleThoughItsFileWasDeletedToMakeRoom) {
  fail_twice(5000);
  ASSERT_EQ(folder.open(Segment{0}.file_name()), nullptr);
  for (int start = 0; start < 2; ++start) EXPECT_THAT(events(), kSeenAndConfirmed);
}

TEST_F(EventsThatFailTwice, TellOfItOnceThoughTheSaleCameAfterItsBlock) {
  fail_twice(0, /*block_first=*/true);
  for (int start = 0; start < 2; ++start) EXPECT_THAT(events(), kSeenAndConfirmed);
}

TEST(ShopEvents, TakeBackCoveredWhenThePoolHasLostTheSale) {
  FragileFolder folder;
  Cursor cursor;
  {
    Life life(folder);
    life.news(cursor);
    const Transaction sale = make({.payee = 1});
    life.covered.insert(sale.id());
    life.pool.append(sale, false);
    ASSERT_THAT(life.news(cursor), ElementsAre(kSeen, kCovered));
  }
  for (const std::string& name : folder.list()) {
    if (name.starts_with("pool-")) folder.remove(name);
  }
  Life life(folder);
  EXPECT_THAT(life.news(cursor), ElementsAre(kUncovered));
}

TEST(ShopEvents, ASaleThatAFastClockHadForgottenIsUnsettledAndNotSeenAgainWhenThePoolIsRefilled) {
  FragileFolder folder;
  const Transaction sale = make({.serial = 1, .expiry = 30, .payee = 1});
  Cursor cursor;
  {
    Life life(folder);
    life.pool.append(sale, false);
    EXPECT_THAT(life.news(cursor), ElementsAre(kStart, kSeen));
    life.pool.expire(life.minute = 30);
    EXPECT_THAT(life.news(cursor), ElementsAre(kExpired));
    life.pool.expire(life.minute = 240);
    ASSERT_TRUE(eventually([&] { return life.catch_up() && !life.events.find_sale(sale.id()); }));
  }
  for (const std::string& name : folder.list()) {
    if (name.starts_with("pool-")) folder.remove(name);
  }
  Life life(folder);
  life.pool.append(sale, false);
  EXPECT_THAT(life.news(cursor), ElementsAre(kUnsettled));
}

}  // namespace
}  // namespace larkspur::store
