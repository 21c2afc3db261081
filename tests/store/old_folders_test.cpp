// The real steps of the migration, on folders that earlier releases wrote. tests/process/test_upgrade.py
// compares a node's answers with theirs. Here the disk fails.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "chain/larkspur_chain.hpp"
#include "store/events/key_copy.hpp"
#include "store/events/stream_view.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "store/migrations/migrations.hpp"
#include "store/migrations/old_ledger_files.hpp"
#include "store/records/records.hpp"
#include "tests/store/folder_contents.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

void upgrade(Folder& folder) { migrate(larkspur_chain(Network::kTest), folder); }

struct Upgraded {
  explicit Upgraded(Folder& opened) : folder(opened) {}

  EventPage page(StreamNumber payee, Cursor after = {}) {
    return StreamView(larkspur_chain(Network::kTest), tables.view(), payee, log.head(payee), log.notes())
        .page(after, SIZE_MAX);
  }
  std::vector<LoggedEvent> events(StreamNumber payee) { return page(payee).events; }

  // Of own payments, by id.
  std::map<TxId, PaymentRecord> all_records() {
    std::map<TxId, PaymentRecord> all;
    for (LogWalk walk(records.own_log(), [](const auto&) { return true; }); !walk.done();) {
      const auto item = walk.next();
      if (!item || item->kind != ItemKind::kOwn) continue;
      if (const auto record = records.find(item->id)) all[record->id] = *record;
    }
    return all;
  }
  std::vector<Sale> sales() {
    std::vector<Sale> all;
    for (const Table table : {Table::kOpenSales, Table::kClosedSales})
      tables.view()->scan(table, {},
                          [&](ByteView, ByteView row) { return all.push_back(decode_row<Sale>(row)), true; });
    return all;
  }

  // The logs' bytes depend on the order of a hash table, so they are told by what they mean.
  FolderContents meaning() {
    FolderContents said = contents_of(folder);
    for (auto& [name, bytes] : said) {
      if (name.starts_with("outbox-") || name == MapEngine::kFile) bytes.clear();
    }
    for (const auto& [id, record] : all_records()) {
      const PaymentRecord::Own own = record.own;
      said[id.hex()] =
          fmt::format("{} {} {} {} {}", static_cast<int>(record.settlement.kind), record.settlement.height,
                      own.proxied, own.in_outbox, records.body(record).has_value());
    }
    for (const Sale& sale : sales())
      said["sale " + sale.id.hex()] = to_hex(encode_fields(sale.verdict, sale.tellings));
    tables.state()->visit_accounts(
        [&](const AccountUpdate& each) { return said[to_hex(bytes_of(each))] = "", true; });
    for (const KeptBlock& block : tables.state()->blocks) said[to_hex(encode_fields(block))] = "";
    for (StreamNumber payee = 0; payee < log.stream_count(); ++payee) {
      for (const LoggedEvent& each : events(payee))
        said[fmt::format("{} {} {}", payee, each.cursor.run, each.cursor.seq)] = each.event.id.hex();
    }
    said["routes"] = to_hex(records.notes().routes.secret);
    return said;
  }

  Folder& folder;
  Alarm alarm{[] {}};
  PaymentRecords records{larkspur_chain(Network::kTest), folder, alarm, {.monotonic = [] { return Time{}; }}};
  LedgerTables tables{folder};
  Batch batch;
  EventLog log{tables.view().get(), batch};
};

class OldFolder : public testing::TestWithParam<std::string> {
 protected:
  OldFolder() {
    const auto path =
        std::filesystem::path(LARKSPUR_SOURCE_DIR) / "tests/data/old-folders" / GetParam() / "data";
    for (const auto& file : std::filesystem::directory_iterator(path)) {
      std::ifstream in(file.path());
      old[file.path().filename()].assign(std::istreambuf_iterator<char>(in), {});
    }
    fill(folder, old);
  }

  FolderContents old;
  FragileFolder folder;
};

TEST_P(OldFolder, AfterAPowerCutAtAnyWriteItIsAsItWasOrIsUpgradedWhole) {
  upgrade(folder);
  const FolderContents whole = Upgraded(folder).meaning();
  std::mt19937_64 random(1);
  for (std::size_t operations = 0, finished = 0; finished == 0; ++operations) {
    FragileFolder cut;
    fill(cut, old);
    finished += survives(cut, operations, upgrade) ? 1 : 0;
    cut.lose_power(random);
    if (FolderContents found = contents_of(cut); found["format"] == old["format"]) {
      std::erase_if(found, [](const auto& file) {
        return file.first.starts_with('.') || file.first.starts_with(MapEngine::kFile);
      });
      ASSERT_TRUE(found == old) << operations;
    }
    upgrade(cut);
    cut.lose_power(random);
    ASSERT_TRUE(Upgraded(cut).meaning() == whole) << operations;
  }
}

TEST_P(OldFolder, UnpackedOverItsOwnUpgradeItTellsNoEventTwice) {
  const auto told_after_upgrade = [this] {
    upgrade(folder);
    Upgraded upgraded(folder);
    std::vector<std::string> told;
    for (StreamNumber payee = 0; payee < upgraded.log.stream_count(); ++payee) {
      for (const LoggedEvent& each : upgraded.events(payee))
        told.push_back(fmt::format("{} {} {}", each.cursor.run, each.cursor.seq, each.event.id.hex()));
    }
    return told;
  };
  const auto once = told_after_upgrade();
  fill(folder, old);
  EXPECT_EQ(told_after_upgrade(), once);
}

TEST_P(OldFolder, OnEveryDiskThatIsTooShortItSaysSoAndLosesNothing) {
  const std::size_t size = folder.total_size();
  for (std::size_t room = 0;; room += 3001) {
    ASSERT_LT(room, 2 * size);
    folder.set_capacity(size + room);
    try {
      return upgrade(folder);
    } catch (const DiskError& error) {
      ASSERT_THAT(error.what(), HasSubstr("Nothing was changed. An upgrade may need 2 MiB of free space"));
      ASSERT_TRUE(contents_of(folder) == old);
    }
  }
}

TEST_P(OldFolder, NoFileOfTheOldKindsIsLeftAndTheRoutesAreKept) {
  upgrade(folder);
  EXPECT_THAT(folder.list(),
              testing::Each(testing::Not(testing::MatchesRegex("outbox|acknowledged.*|events-.|\\..*"))));
  if (GetParam().ends_with("proxied")) return;  // it has sent no stem
  const RandomSeed secret = Upgraded(folder).records.notes().routes.secret;
  EXPECT_NE(secret, RandomSeed{});
  EXPECT_THAT(old["outbox"], HasSubstr(std::string(secret.begin(), secret.end())));
}

// By height, after an upgrade of these files with such a change to the ledger's head.
std::map<std::uint64_t, std::size_t> confirmed_sales(const FolderContents& old,
                                                     const std::function<void(OldLedgerHead&)>& change) {
  FragileFolder folder;
  fill(folder, old);
  OldAccounts accounts;
  OldLedgerHead head = read_old_accounts(folder, accounts);
  change(head);
  RecordFile file = RecordFile::recover(folder, kOldAccountsFile, [](std::size_t, ByteView) {}).value();
  file.add(bytes_of(head), {});
  file.sync();
  upgrade(folder);
  std::map<std::uint64_t, std::size_t> counts;
  for (const Sale& sale : Upgraded(folder).sales()) {
    if (sale.is_confirmed()) ++counts[sale.verdict.height];
  }
  return counts;
}

// A rollback's first write is the ledger's head.
TEST_P(OldFolder, AForkThatTheCrashKeptFromTheEventsLeavesItsSalesUnconfirmed) {
  auto standing = confirmed_sales(old, [](OldLedgerHead&) {});
  EXPECT_EQ(standing.extract(112).mapped(), 6U);
  EXPECT_EQ(confirmed_sales(old, [](OldLedgerHead& head) { --head.height; }), standing);
}

TEST_P(OldFolder, ASaleKeepsItsHeightThoughTheLedgerHasDeletedThatBlock) {
  const auto with_all_blocks = confirmed_sales(old, [](OldLedgerHead&) {});
  EXPECT_EQ(with_all_blocks.at(102), 36U);
  EXPECT_EQ(
      confirmed_sales(old, [](OldLedgerHead& head) { head.first_generation = head.end_generation - 1; }),
      with_all_blocks);
}

TEST_P(OldFolder, DamageToTheOutboxIsReportedAndCostsAtMostTheRecordThatItHits) {
  FragileFolder sound;
  fill(sound, old);
  EXPECT_EQ(migrate(larkspur_chain(Network::kTest), sound), std::nullopt);
  folder.tamper("outbox", [](Bytes& bytes) { bytes[bytes.size() - 2000] ^= 1; });
  EXPECT_THAT(migrate(larkspur_chain(Network::kTest), folder),
              testing::Optional(HasSubstr("outbox was damaged")));
  const auto waiting = [](Folder& upgraded) {
    return Upgraded(upgraded)
        .records.select([](const PaymentRecord& each) { return each.own.in_outbox; })
        .size();
  };
  EXPECT_GE(waiting(folder) + 1, waiting(sound));
}

TEST_P(OldFolder, DamagedEventsStopItWithARemedyThatWorks) {
  const std::string name = std::prev(old.lower_bound("f"))->first;
  folder.tamper(name, [](Bytes& bytes) { bytes[100] ^= 1; });
  EXPECT_THAT([&] { upgrade(folder); }, ThrowsMessage<DiskError>(HasSubstr("Removing every events-* file")));
  for (const std::string& each : folder.list()) {
    if (each.starts_with("events-")) folder.remove(each);
  }
  upgrade(folder);
  EXPECT_FALSE(Upgraded(folder).all_records().empty());
}

// Of format 1, written byte by byte.
class LargeOldFolder : public testing::Test {
 protected:
  static constexpr std::uint32_t kRun = 77;

  LargeOldFolder() { fill(folder, {{"format", "larkspur data, format 1, network test\n"}}); }

  void write_gaps(std::uint8_t keys, std::uint64_t gaps) {
    RecordFile file = RecordFile::draft(folder, "events-0");
    std::vector<std::array<std::uint8_t, 48>> streams(keys);
    for (std::uint8_t key = 0; key < keys; ++key) streams[key][0] = key;
    file.add(Bytes{0}, bytes_in(streams));
    for (std::uint64_t height = 1; height <= gaps; ++height) {
      const std::uint64_t run_and_type = kRun | static_cast<std::uint64_t>(EventType::kGap) << 48;
      file.add(Bytes{2}, bytes_of(std::array<std::uint64_t, 12>{0, 0, 0, 0, 1, run_and_type, height, 1}));
    }
    file.sync();
  }
  void upgrade_with_twice_its_size() {
    folder.set_capacity(3 * folder.total_size());
    upgrade(folder);
  }

  FragileFolder folder;
};

TEST_F(LargeOldFolder, IsUpgradedWithTwiceItsSizeFreeThoughNoPaymentHasGotOut) {
  RecordFile file = RecordFile::draft(folder, "outbox");
  for (std::uint64_t serial = 0; serial < 3000; ++serial)
    file.add(Bytes{0}, make({.serial = serial, .memo_size = 0}).raw().bytes());
  file.sync();
  upgrade_with_twice_its_size();
  EXPECT_EQ(
      Upgraded(folder).records.select([](const PaymentRecord& each) { return each.own.in_outbox; }).size(),
      3000U);
}

TEST_F(LargeOldFolder, IsUpgradedWithTwiceItsSizeFreeThoughManyKeysHadManyGaps) {
  write_gaps(100, 1000);
  upgrade_with_twice_its_size();
  folder.set_capacity(SIZE_MAX);
  Upgraded upgraded(folder);
  for (const std::uint64_t last : {1001, 1002}) {
    const EventPage page = upgraded.page(9, {kRun, 500});
    ASSERT_EQ(page.gap, EventPage::Gap::kNone);
    EXPECT_EQ(page.events.front().cursor, (Cursor{kRun, 501}));
    EXPECT_EQ(page.events.back().cursor.seq, last);
    upgraded.log.add({.event = {.type = EventType::kExpired, .stream = 9}});
    upgraded.log.seal();
    upgraded.tables.commit_rows(std::exchange(upgraded.batch, {}));
  }
}

TEST_F(LargeOldFolder, AnyEventThatABlockCausedShowsThatThereWasALedger) {
  write_gaps(1, 1);
  upgrade(folder);
  const Event last = Upgraded(folder).events(0).back().event;
  EXPECT_EQ(std::pair(last.type, last.height), std::pair(EventType::kGap, 0UL)) << "that ledger is lost";
}

INSTANTIATE_TEST_SUITE_P(Releases, OldFolder,
                         testing::Values("3fb37f5-direct", "3fb37f5-proxied", "3fb37f5-rotated",
                                         "185ce3b3-direct", "185ce3b3-proxied", "185ce3b3-rotated"),
                         [](auto named) { return named.param.replace(named.param.find('-'), 1, "_"); });

}  // namespace
}  // namespace larkspur::store
