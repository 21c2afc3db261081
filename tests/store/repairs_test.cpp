#include "store/repairs.hpp"

#include "store/disk/own_files.hpp"
#include "store/disk/spared_folder.hpp"
#include "tests/store/busy_shop.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::store {
namespace {

// A shop's node with a watch, some confirmed sales and an own payment that has not got out.
class DamagedShop {
 public:
  static constexpr std::uint64_t kBlocks = 9;

  // Each run leaves a file of events.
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
    EXPECT_EQ(node.ledger.accounts_in_memory(), has_ledger ? kBlocks : 0);

    const auto watch = node.events.log().find_watch("orders");
    EXPECT_NE(watch.has_value(), logged.contains("events-lost"));
    EXPECT_EQ(node.events.log().keys().size(), watch ? 4U : 0U);
    if (watch) {
      EXPECT_GE(node.events.page(*watch, {}, SIZE_MAX).events.size(), 1 + 2 * kBlocks);
    }

    const Page page = node.store.page({.filter = {.settled = true}});
    for (const PageEntry& entry : page.entries) EXPECT_EQ(entry.raw.id(), make({entry.seq}).id());
    EXPECT_TRUE(page.entries.size() == kBlocks || node.store.seq_base() > 0);
  }

  FragileFolder folder;
  std::set<std::string> logged;

 private:
  static Recipient key_of(std::uint64_t height) { return {200, static_cast<std::uint8_t>(height)}; }
  static Recipient payee() { return larkspur_chain().recipient(own().raw()).value_or(Recipient{}); }
  static Transaction own() { return make({100}); }
};

TEST(Repairs, OneWrongByteAnywhereLosesNothing) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    DamagedShop shop;
    const std::vector<std::string> names = data_files(shop.folder, "");
    const std::string& name = names[seed % names.size()];
    SCOPED_TRACE(testing::Message() << name << ", seed " << seed);
    shop.folder.tamper(name, [&](Bytes& bytes) { bytes[random() % bytes.size()] ^= 1 + random() % 255; });
    shop.start();
    shop.expect_all_or_a_reported_loss();
    EXPECT_FALSE(shop.logged.contains("ledger-lost") || shop.logged.contains("events-lost"));
    EXPECT_EQ(RunningStore(shop.folder, {}, 0).store.seq_base(), 0U);
  }
}

TEST(Repairs, AfterAnyDamageAndAPowerCutInTheRepairEachPartIsWholeOrReportedLost) {
  std::set<std::string> logged;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    DamagedShop shop;
    for (const std::string& name : data_files(shop.folder, "")) {
      if (random() % 6 != 0 || name.starts_with("outbox-copy-")) continue;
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
  for (const char* event : {"pool-repaired", "ledger-lost", "events-lost"})
    EXPECT_TRUE(logged.contains(event));
}

TEST(Repairs, AnyDamageToFilesOrTheirSparesAndAPowerCutInTheRepairLoseNothing) {
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    DamagedShop shop;
    shop.start();
    for (const std::string& file : data_files(shop.folder, "")) {
      // A ledger with neither of its two files is one that the operator has reset.
      if (file.starts_with("ledger-") && !shop.folder.open("ledger-accounts")) continue;
      if (!spare_of(file).empty()) shop.folder.ruin(random() % 4 == 0 ? spare_of(file) : file, random);
    }
    shop.folder.fail_after(random() % 80);
    try {
      shop.start();
    } catch (const DiskError&) {
      shop.folder.lose_power(random);
    }
    shop.folder.repair();
    shop.start();
    shop.expect_all_or_a_reported_loss();
    EXPECT_FALSE(shop.logged.contains("ledger-lost") || shop.logged.contains("events-lost"));
  }
}

TEST(Repairs, ARunningNodeMendsTheEventsThatItReads) {
  DamagedShop shop;
  const auto store = shop.start();
  const std::size_t before = store->events().page(0, {}, SIZE_MAX).events.size();
  shop.folder.tamper("events-0000000001", [](Bytes& bytes) { bytes.clear(); });
  EXPECT_EQ(store->events().page(0, {}, SIZE_MAX).events.size(), before);
  EXPECT_EQ(store->poll().failure, std::nullopt);
  EXPECT_TRUE(shop.logged.contains("events-repaired"));
}

TEST(Repairs, SparesCountAsFreeRoomAndGoBeforeTheDiskIsShort) {
  constexpr std::size_t kCapacity = 1'000'000;
  FragileFolder disk;
  disk.set_capacity(kCapacity);
  SparedFolder folder(std::make_unique<BorrowedFolder>(disk), [](const std::string&) {});
  RecordFile file = RecordFile::draft(folder, "ledger-accounts");
  for (file.sync(); file.size() < kCapacity * 9 / 10; file.sync()) {
    EXPECT_EQ(folder.space().available, kCapacity - file.size());
    EXPECT_TRUE(disk.open("ledger-spare-accounts") ? !disk.space().is_short() : file.size() > kCapacity / 10);
    file.add(Bytes(10'000), {});
  }
  disk.set_capacity(SIZE_MAX);
  const SparedFolder restarted(std::make_unique<BorrowedFolder>(disk), [](const std::string&) {});
  EXPECT_EQ(disk.total_size(), 2 * file.size());
}

TEST(Repairs, SparesComeBackWithTheRoomAndFollowTheirFilesFromThenOn) {
  FragileFolder disk;
  std::vector<bool> told;
  SparedFolder folder(
      std::make_unique<BorrowedFolder>(disk), [](const auto&) {}, [&](bool kept) { told.push_back(kept); });
  RecordFile closed = RecordFile::draft(folder, "events-0000000001");
  closed.sync();
  RecordFile file = RecordFile::draft(folder, "ledger-accounts");
  for (const std::size_t capacity : {1'000'000, 3000, 3000, 1'000'000, 1'000'000}) {
    disk.set_capacity(capacity);
    file.add(Bytes(500), {});
    file.sync();
    folder.renew_spares("ledger-");
    EXPECT_EQ(disk.open("ledger-spare-accounts") != nullptr, capacity > 3000);
  }
  EXPECT_EQ(told, std::vector({false, true}));
  EXPECT_FALSE(disk.open("events-spare-0000000001")) << "another thread writes it";
  folder.renew_spares("events-");
  EXPECT_EQ(disk.total_size(), 2 * (file.size() + closed.size()));
  disk.remove("ledger-accounts");
  EXPECT_EQ(RecordFile::remains_of(folder, "ledger-accounts").head.size(), 5U);
}

TEST(Repairs, AWriterGoesOnInAFileThatVanishedAndWasMadeAnew) {
  FragileFolder disk;
  SparedFolder folder(std::make_unique<BorrowedFolder>(disk), [](const std::string&) {});
  RecordFile file = RecordFile::draft(folder, "ledger-accounts");
  file.sync();
  disk.remove("ledger-accounts");
  ASSERT_TRUE(folder.mend("ledger-accounts"));
  file.add(Bytes(10), {});
  file.sync();
  EXPECT_EQ(RecordFile::remains_of(disk, "ledger-accounts").head.size(), 1U);
}

// Records of one size lie at the same offsets in every version of the file, so a stale one would fit in.
TEST(Repairs, NoSpareBringsBackWhatItsFileHadGivenUpBeforeAPowerCut) {
  const std::string name = "ledger-accounts";
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    std::mt19937_64 random(seed);
    FragileFolder disk;
    const auto start = [&] {
      return SparedFolder(std::make_unique<BorrowedFolder>(disk), [](const auto&) {});
    };
    const auto records = [&] {
      SparedFolder folder = start();
      Bytes found;
      RecordFile::recover(folder, name, [&](std::size_t, ByteView record) { found.push_back(record[0]); });
      return found;
    };
    disk.fail_after(20 + random() % 150);
    try {
      SparedFolder folder = start();
      RecordFile file = RecordFile::draft(folder, name);
      for (std::uint8_t serial = 0;; ++serial) {
        file.add(Bytes(100, serial), {});
        file.sync();
        if (random() % 4 == 0) file.cut_at(file.size() - 100 - RecordFile::kRecordOverhead);
        if (random() % 4 == 0) file = RecordFile::draft(folder, name);
      }
    } catch (const DiskError&) {
      disk.lose_power(random);
    }
    disk.repair();
    const Bytes before = records();
    disk.tamper(name, [&](Bytes& bytes) { bytes.resize(random() % bytes.size()); });
    EXPECT_EQ(records(), before) << "seed " << seed;
  }
}

TEST(Repairs, DamageThatOnlyARunningNodeReadsStopsItOnceAndNoMore) {
  DamagedShop shop;
  const auto reads_all = [&] {
    BusyShop node(shop.folder, kPlentyKept);
    const std::size_t read = node.events.page(0, {}, SIZE_MAX).events.size();
    node.poll();
    return read > 200 && !node.failure;
  };
  {
    BusyShop node(shop.folder, 400'000);
    for (std::uint64_t serial = 200; serial < 400; ++serial) {
      node.pool.append(make({serial}), false);
      ASSERT_TRUE(serial % 100 != 99 || node.catch_up());
    }
  }
  shop.folder.tamper("events-0000000004", [](Bytes& bytes) { bytes.at(2000) ^= 1; });
  shop.start();
  ASSERT_FALSE(reads_all()) << "a start reads only the index of a full file";
  shop.start();
  EXPECT_TRUE(reads_all());
}

TEST(Repairs, AnOperatorsFilesWithTheNamesOfEventsCostNothing) {
  for (const std::size_t size : {0, 100}) {
    DamagedShop shop;
    const std::array names{"events-2026010112", "events-2026010113"};
    for (const char* name : names) shop.folder.create(name)->write(0, Bytes(size, 'x'));
    EXPECT_THROW(shop.start(), DiskError);
    for (const char* name : names) {
      EXPECT_EQ(shop.folder.open(name)->size(), size);
      shop.folder.remove(name);
    }
    shop.expect_all_or_a_reported_loss();
    EXPECT_TRUE(shop.logged.empty());
  }
}

}  // namespace
}  // namespace larkspur::store
