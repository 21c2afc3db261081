#include "store/events/shop_events.hpp"

#include <gmock/gmock.h>

#include <set>

#include "store/ledger/durable_ledger.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/naive_shop.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum EventType;

constexpr PublicKey kShop{1};
constexpr PublicKey kOtherShop{2};

// One life of a node's store. It does the relay's part for confirmed ids.
struct Life {
  explicit Life(Folder& folder, std::size_t kept_bytes = 1 << 20)
      : events(larkspur_chain(), folder, alarm, {.kept_bytes = kept_bytes}, [] { return 0; }),
        pool(
            larkspur_chain(), folder, alarm, {.wake = [] {}, .recent_bytes = 1000}, [] { return 0; },
            &events),
        ledger(folder, pool, alarm, [] {}) {
    events.ledger_recovered(ledger);
  }

  void update() {
    events.update(pool, [&](const TxId& id) { return covered.contains(id); });
  }
  // False if the disk fails.
  bool catch_up() {
    eventually([&] { return update(), events.up_to_date() || alarm.raised(); });
    return events.up_to_date();
  }
  void confirm(const TxId& id) {
    const std::uint64_t height = ledger.height() + 1;
    ledger.save({.height = height, .confirmed = {id}});
    eventually([&] { return ledger.take_piece() || alarm.raised(); });
    if (ledger.height() != height) return;
    if (const auto position = pool.find(id)) pool.settle(*position, Fate::kConfirmed);
    events.confirmed(id.fingerprint(), height);
  }
  EventPage page(Cursor after = {}, const PublicKey& key = kShop) {
    return events.page(events.follow(key).value(), after, SIZE_MAX);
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
  Alarm alarm{[] {}};
  ShopEvents events;
  DurablePool pool;
  DurableLedger ledger;
};

// A shop that stays up while its node does not.
struct Reader {
  void read(Life& life) {
    const auto payee = life.events.follow(kShop).value();
    const EventPage page = life.events.page(payee, cursor, SIZE_MAX);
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
    life.events.changed(id.fingerprint(), entry_at(life.pool, *position).fate);
  } else if (choice == 15) {
    life.pool.expire(++now);
  } else {
    life.update();
  }
}

void expect_knows_all(const NaiveShop& shop, Life& life, const std::vector<Transaction>& made) {
  for (const Transaction& payment : made) {
    const TxHistory history = life.pool.history(payment.id());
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
      EXPECT_TRUE(present) << "the shop was told of an entry that the pool then lost";
    }
    if (history.fate == Fate::kConfirmed || life.ledger.confirmed(payment.id())) state = "confirmed";
    EXPECT_EQ(belief->second.state, state);
    if (present && state != "confirmed" && !history.conflicts.empty()) {
      EXPECT_THAT(belief->second.rivals, ::testing::Contains(history.conflicts.back()));
    }
  }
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
        Life life(folder, /*kept_bytes=*/64'000);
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
        for (int step = 0; step < 60 && !life.alarm.raised(); ++step) {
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
    EXPECT_THAT(life.news(cursor), ElementsAre(kSeen, kSeen, kConfirmed, kConfirmed));
    life.ledger.reorganise(1, {.height = 2});
  }
  Life life(folder);
  EXPECT_THAT(life.news(cursor), ElementsAre(kUnsettled, kExpired));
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
  }
  std::size_t bytes = 0;
  for (const std::string& name : folder.list())
    bytes += name.starts_with("events-") ? folder.open(name)->size() : 0;
  EXPECT_LT(bytes, kKept * 3 / 2);

  Life life(folder, kKept);
  EXPECT_THAT(life.news(busy), IsEmpty()) << "nothing is seen twice, though the first events are gone";
  EXPECT_EQ(life.page(busy).gap, EventPage::Gap::kNone);
  EXPECT_EQ(life.page(quiet, kOtherShop).gap, EventPage::Gap::kNone);
  EXPECT_EQ(life.page({}, kOtherShop).gap, EventPage::Gap::kTooOld);
  const EventPage rest = life.page(stale);
  EXPECT_EQ(rest.gap, EventPage::Gap::kTooOld);
  EXPECT_EQ(life.page(rest.start).gap, EventPage::Gap::kNone);
  EXPECT_EQ(rest.events.at(0).cursor.seq, rest.start.seq + 1);
  EXPECT_EQ(rest.events.back().cursor, busy);
}

TEST(ShopEvents, EveryPayeeHearsOfMissedPaymentsInOneEventForEachBlock) {
  FragileFolder folder;
  {
    Life life(folder);
    life.events.follow(kShop);
    life.events.follow(kOtherShop);
    for (std::uint64_t serial = 0; serial < 301; ++serial)
      life.events.missed(serial < 300 ? 7 : 8, make({serial}).id());
    ASSERT_TRUE(life.catch_up());
  }
  Life life(folder);
  for (const PublicKey& key : {kShop, kOtherShop}) {
    const std::vector<LoggedEvent> events = life.page({}, key).events;
    ASSERT_EQ(events.size(), 3U);
    EXPECT_EQ(std::tuple(events[1].event.height, events[1].event.count, events[1].event.others.size()),
              std::tuple(7U, 300U, ShopEvents::kMostIdsInGap));
    EXPECT_THAT(events[2].event.others, ElementsAre(make({300}).id()));
  }
}

TEST(ShopEvents, ADamagedEventRaisesTheAlarmAndIsNotSteppedOver) {
  FragileFolder folder;
  {
    Cursor cursor;
    Life life(folder);
    for (std::uint64_t serial = 0; serial < 3; ++serial)
      life.pool.append(make({.serial = serial, .payee = 1}), false);
    life.news(cursor);
    folder.tamper("events-1", [](Bytes& bytes) { bytes[bytes.size() - 500] ^= 1; });
    EXPECT_EQ(life.page().events.size(), 2U);
    EXPECT_TRUE(life.alarm.raised());
  }
  EXPECT_THROW(Life{folder}, DiskError);
}

}  // namespace
}  // namespace larkspur::store
