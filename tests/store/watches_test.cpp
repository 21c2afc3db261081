// Watches, and the gaps that all streams share.
#include <gmock/gmock.h>

#include "tests/store/busy_shop.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::store {
namespace {

using ::testing::ElementsAre;
using enum EventType;

Recipient numbered_key(std::uint64_t number) { return TxId::of(bytes_of(number)).bytes; }

std::vector<EventType> types_in(BusyShop& node, StreamNumber stream) {
  std::vector<EventType> types;
  for (const LoggedEvent& each : node.page_of(stream, {}, SIZE_MAX).events) types.push_back(each.event.type);
  return types;
}

struct NaiveWatches {
  static constexpr std::uint64_t kKeys = 300;

  void change(BusyShop& node, std::mt19937_64& random) {
    const std::string name(1, "abc"[random() % 3]);
    if (random() % 30 == 0) {
      EXPECT_EQ(node.events.end_watch(name), keys.erase(name) == 1);
      return;
    }
    std::vector<Recipient> added, removed;
    std::set<Recipient>& kept = keys[name];
    const std::uint64_t rarity = 2 + random() % 200;
    for (std::uint64_t number = 0; number < kKeys; ++number) {
      const std::uint64_t choice = random() % rarity;
      if (choice == 0) kept.insert(added.emplace_back(numbered_key(number)));
      if (choice == 1) kept.erase(removed.emplace_back(numbered_key(number)));
    }
    node.events.change_watch(name, added, removed);
  }

  static NaiveWatches of(const ShopEvents& log) {
    NaiveWatches found;
    for (const char* name : {"a", "b", "c"}) {
      const auto watch = log.find_watch(name);
      for (std::uint64_t number = 0; watch && number < kKeys; ++number) {
        log.keys().visit_streams(numbered_key(number), [&, &kept = found.keys[name]](StreamNumber stream) {
          if (stream == watch) kept.insert(numbered_key(number));
        });
      }
    }
    return found;
  }

  std::map<std::string, std::set<Recipient>> keys;
};

TEST(Watches, KeepTheirKeysThroughPowerCutsAndAChangeIsWholeOrNotAtAll) {
  constexpr std::size_t kKept = 80'000;
  std::mt19937_64 random(1);
  FragileFolder folder;
  NaiveWatches acknowledged, asked;
  for (int life = 0; life < 40; ++life) {
    {
      BusyShop node(folder, kKept);
      const NaiveWatches found = NaiveWatches::of(node.events);
      ASSERT_TRUE(found.keys == acknowledged.keys || found.keys == asked.keys) << life;
      asked = found;
      for (int round = 0; round < 4; ++round) {
        for (int each = 0; each < 20; ++each) asked.change(node, random);
        ASSERT_TRUE(node.catch_up());
      }
      acknowledged = asked;
      std::size_t count = 0;
      for (const auto& [name, keys] : asked.keys) count += keys.size();
      EXPECT_EQ(node.events.keys().size(), count);
      ASSERT_EQ(NaiveWatches::of(node.events).keys, asked.keys);
      EXPECT_LT(bytes_of_rows(folder, {Table::kEvents, Table::kKeys, Table::kStreams}), kKept);
      folder.fail_after(random() % 4);
      asked.change(node, random);
      eventually([&] { return node.update(), node.events.up_to_date() || node.failure; });
      folder.fail_after(0);
    }
    folder.lose_power(random);
    folder.repair();
  }
}

TEST(Watches, FreshKeysFindWhatThePoolHoldsWithoutReadingItAgain) {
  FragileFolder folder;
  BusyShop node(folder, kPlentyKept);
  for (std::uint64_t serial = 0; serial < 3000; ++serial)
    node.pool.append(make({.serial = serial, .payee = serial == 1234 ? std::uint8_t{9} : std::uint8_t{1}}),
                     false);
  std::vector<Recipient> many;
  while (many.size() < 100) many.push_back(numbered_key(many.size()));
  const StreamNumber watch = node.events.change_watch("a", many, {});
  ASSERT_TRUE(node.catch_up());
  node.pool.append(make({.serial = 3000, .payee = 9}), false);
  const std::size_t reads = folder.reads_by_its_maker();
  for (const Recipient& key : many) node.events.change_watch("b", {key}, {});
  node.events.change_watch("a", {PublicKey{9}}, {});
  ASSERT_TRUE(node.catch_up());
  EXPECT_LT(folder.reads_by_its_maker() - reads, 20U);
  EXPECT_THAT(types_in(node, watch), ElementsAre(kStart, kSeen, kSeen));
}

TEST(SafeEvent, ComesToAWatchOnceForEachCoverWhenTheCountReachesTenSeconds) {
  FragileFolder folder;
  BusyShop node(folder, kPlentyKept);
  Time counts_from = node.time + 2s;
  node.events.time_cover_by([&](const TxId&) { return node.time - std::min(node.time, counts_from); });
  node.events.change_watch("a", {PublicKey{1}}, {});
  node.follow(1);
  const Transaction sale = make({.payee = 1});
  node.pool.append(sale, false);
  const auto last_after = [&](Duration wait, bool covered) {
    node.time += wait;
    if (std::exchange(node.all_covered, covered) != covered) node.events.changed(sale.id().fingerprint());
    EXPECT_TRUE(node.catch_up());
    return types_in(node, 0).back();
  };
  EXPECT_EQ(last_after(0s, true), kCovered);
  EXPECT_EQ(last_after(11999ms, true), kCovered);
  EXPECT_EQ(node.events.next_due(), counts_from + 10s);
  EXPECT_EQ(last_after(1ms, true), kSafe);
  EXPECT_EQ(last_after(1min, false), kUncovered);
  counts_from = node.time;
  EXPECT_EQ(last_after(0s, true), kCovered);
  counts_from += 5s;  // the node stopped watching for a moment
  EXPECT_EQ(last_after(10s, true), kCovered);
  last_after(5s, true);
  last_after(1min, true);
  EXPECT_THAT(types_in(node, 0), ElementsAre(kStart, kSeen, kCovered, kSafe, kUncovered, kCovered, kSafe));
  EXPECT_THAT(types_in(node, 1), ElementsAre(kStart, kSeen, kCovered, kUncovered, kCovered));
}

// From any cursor that it ever gave, a stream has the same next event, or says that it has been deleted.
TEST(SharedGaps, NoCursorChangesItsMeaningAsGapsAreCountedAndDeleted) {
  std::mt19937_64 random(1);
  FragileFolder folder;
  std::vector<std::pair<Cursor, std::uint64_t>> known{{}};  // by `seq`, with a gap's height
  std::size_t too_old = 0;
  for (int life = 0; life < 25; ++life) {
    BusyShop node(folder, 80'000);
    node.serial = 10'000 * static_cast<std::uint64_t>(life);
    node.follow(1);
    node.miss(random() % 40);
    if (random() % 3 != 0) node.sell_to_each(1);
    for (const LoggedEvent& each : node.page_of(0, known.back().first, SIZE_MAX).events)
      known.emplace_back(each.cursor, each.event.height);
    ASSERT_EQ(known.back().first.seq + 1, known.size());
    for (const auto& [cursor, height] : known) {
      const EventPage page = node.page_of(0, cursor, 1);
      ASSERT_EQ(page.gap, page.start == cursor ? EventPage::Gap::kNone : EventPage::Gap::kTooOld);
      ASSERT_EQ(page.start, known.at(page.start.seq).first);
      too_old += page.start.seq > cursor.seq ? 1 : 0;
      if (page.start == known.back().first) continue;
      ASSERT_EQ(std::pair(page.events.at(0).cursor, page.events[0].event.height), known[page.start.seq + 1]);
    }
  }
  EXPECT_GT(too_old, 0U);
}

}  // namespace
}  // namespace larkspur::store
