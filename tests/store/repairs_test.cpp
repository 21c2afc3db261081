#include "store/repairs.hpp"

#include "store/disk/own_files.hpp"
#include "tests/store/busy_shop.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::store {
namespace {

// A shop's node with a watch, some confirmed sales and an own payment that has not got out.
class DamagedShop {
 public:
  static constexpr std::uint64_t kBlocks = 9;

  DamagedShop() {
    for (std::uint64_t height = 1; height <= kBlocks;) {
      RunningStore node(folder, {.segment_bytes = 1000}, 0);
      node.events.change_watch("orders", {payee(), key_of(height)}, {}, /*fresh=*/true);
      for (const std::uint64_t last = height + 2; height <= last; ++height) {
        node.pool.append(make({height}), false);
        node.take({.height = height,
                   .confirmed = {make({height}).id()},
                   .accounts = {{key_of(height), Account{.next_nonce = height}}}});
      }
      if (height > kBlocks) node.store.save(own());
      EXPECT_TRUE(eventually([&] {
        node.poll();
        node.store.update_events([](const TxId&) { return false; });
        return node.events.up_to_date();
      }));
    }
  }

  std::unique_ptr<Store> start() {
    const auto borrow = [this] { return std::make_unique<BorrowedFolder>(folder); };
    return start_with_repairs(
        larkspur_chain(), borrow(), borrow,
        {.wall_ms = [] { return 0; },
         .repaired = [this](std::string_view event, std::string_view) { logged.emplace(event); }});
  }

  void expect_all_or_a_reported_loss() {
    RunningStore node(folder, {}, 0);
    EXPECT_EQ(std::ranges::count(node.store.recovered().outbox, own().id(), &Transaction::id), 1);

    const bool has_ledger = !logged.contains("ledger-lost");
    EXPECT_EQ(node.ledger.height(), has_ledger ? kBlocks : 0);
    EXPECT_EQ(node.ledger.accounts().size(), has_ledger ? kBlocks : 0);

    const auto watch = node.events.find_watch("orders");
    EXPECT_TRUE(watch || (!has_ledger && copy_is_damaged));
    EXPECT_EQ(node.events.keys().size(), watch ? 4U : 0U);
    if (has_ledger) {
      EXPECT_GE(node.page_of(*watch, {}, SIZE_MAX).events.size(), 1 + 2 * kBlocks);
    }

    const Page page = node.store.page({.filter = {.settled = true}});
    for (const PageEntry& entry : page.entries) EXPECT_EQ(entry.raw.id(), make({entry.seq}).id());
    EXPECT_TRUE(page.entries.size() == kBlocks || node.store.seq_base() > 0);
  }

  FragileFolder folder;
  std::set<std::string> logged;
  bool copy_is_damaged = false;

 private:
  static Recipient key_of(std::uint64_t height) { return {200, static_cast<std::uint8_t>(height)}; }
  static Recipient payee() { return larkspur_chain().recipient(own().raw()).value_or(Recipient{}); }
  static Transaction own() { return make({100}); }
};

TEST(Repairs, OneWrongByteAnywhereLosesNothing) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    DamagedShop shop;
    std::vector<std::string> names = data_files(shop.folder, "");
    std::erase(names, KeyCopy::kBeside);
    const std::string& name = names[seed % names.size()];
    SCOPED_TRACE(testing::Message() << name << ", seed " << seed);
    shop.folder.tamper(name, [&](Bytes& bytes) { bytes[random() % bytes.size()] ^= 1 + random() % 255; });
    shop.start();
    shop.expect_all_or_a_reported_loss();
    EXPECT_FALSE(shop.logged.contains("ledger-lost"));
    EXPECT_EQ(RunningStore(shop.folder, {}, 0).store.seq_base(), 0U);
  }
}

TEST(Repairs, AfterAnyDamageAndAPowerCutInTheRepairEachPartIsWholeOrReportedLost) {
  std::set<std::string> logged;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    DamagedShop shop;
    std::vector<std::string> names = data_files(shop.folder, "");
    std::ranges::replace(names, std::string(KeyCopy::kBeside), MapEngine::kFile);
    for (const std::string& name : names) {
      if (random() % 6 != 0 || name.starts_with("outbox-copy-")) continue;
      shop.copy_is_damaged |= name == KeyCopy::kName;
      shop.folder.tamper(name, [&](Bytes& bytes) {
        const std::size_t at = random() % bytes.size();
        std::fill_n(&bytes[at], std::min<std::size_t>(bytes.size() - at, random() % 100), 0xee);
        if (random() % 3 == 0) bytes.resize(at);
      });
    }
    shop.folder.fail_after(random() % 40);
    try {
      shop.start();
    } catch (const DiskError&) {
      shop.folder.lose_power(random);
    }
    shop.folder.repair();
    shop.start();
    shop.expect_all_or_a_reported_loss();
    logged.merge(shop.logged);
  }
  for (const char* event : {"pool-repaired", "ledger-lost"}) EXPECT_TRUE(logged.contains(event));
}

TEST(Repairs, NoDamageToOneFileAfterAnotherCostsAFollowedKey) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    DamagedShop shop;
    std::set<Recipient> keys;
    for (int life = 0; life < 5; ++life) {
      {
        const auto store = shop.start();
        ShopEvents& events = store->events();
        for (std::uint8_t key = 0; key < 8; ++key)
          ASSERT_EQ(events.keys().contains({9, key}), keys.contains({9, key}));
        ASSERT_EQ(events.keys().size(), 4 + keys.size() + (life > 0 ? 1 : 0));
        ASSERT_FALSE(events.find_watch("ended"));
        const Recipient key{9, static_cast<std::uint8_t>(random() % 8)};
        keys.insert(key).second ? events.change_watch("more", {key}, {})
                                : (keys.erase(key), events.change_watch("more", {}, {key}));
        events.follow({10});
        events.change_watch("ended", {}, {});
        events.end_watch("ended");
        ASSERT_TRUE(eventually([&] {
          store->poll();
          store->update_events([](const TxId&) { return false; });
          return events.up_to_date();
        }));
      }
      const std::array names{KeyCopy::kName, KeyCopy::kBeside, MapEngine::kFile};
      shop.folder.ruin(names[random() % names.size()], random);
    }
  }
}

}  // namespace
}  // namespace larkspur::store
