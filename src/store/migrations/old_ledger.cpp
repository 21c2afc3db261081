#include "store/migrations/old_ledger.hpp"

#include <ranges>
#include <set>

#include "store/ledger/record_codec.hpp"
#include "store/migrations/old_ledger_files.hpp"

namespace larkspur::store {
namespace {

struct HeaderWithoutSince {
  std::uint64_t height = 0;
  std::uint64_t previous_height = 0;
  std::uint64_t contents = 0;
  std::optional<BlockHash> hash;
  std::optional<BlockHash> parent;

  static void fields(auto& self, const auto& visit) {
    visit(self.height, self.previous_height, self.contents, self.hash, self.parent);
  }
};

// Format 2 may follow a record with its counts of spends, and then with one byte that marks a snapshot of
// one block. Each is there only if something in or after it is.
std::optional<bool> marks_snapshot(ByteView tail) {
  std::vector<std::array<std::uint8_t, 64>> spenders;
  std::optional<std::uint64_t> spare_ids;
  std::vector<std::array<std::uint8_t, sizeof(std::uint64_t) + sizeof(Fingerprint)>> counted;
  std::optional<ByteView> rest = tail;
  if (!rest->empty()) rest = decode_fields(*rest, spenders);
  if (rest && !rest->empty()) rest = decode_fields(*rest, spare_ids, counted);
  return rest && rest->size() <= 1 ? std::optional(!rest->empty()) : std::nullopt;
}

OldBlockRecord read_old_block_record(const std::string& name, ByteView bytes) {
  OldBlockRecord record;
  std::optional<HeaderWithoutSince> old;
  const auto tail = decode_fields(bytes, record.height, record.written_at, old, record.confirmed,
                                  record.earlier, record.later, record.history);
  const auto marked = tail ? marks_snapshot(*tail) : std::nullopt;
  if (!marked) throw Damage(name, "it has a record that is not a block's");
  if (!old) return record;
  OldBlockHeader header{old->height, old->previous_height, old->contents, old->hash, old->parent};
  if (*marked || header.is_snapshot()) header.since = header.height;
  record.header = header;
  return record;
}

// `accounts` are as they were after these records, and become as they were before.
void complete_old_snapshots(std::vector<OldBlockRecord>& records, OldAccounts& accounts) {
  std::set<std::uint64_t> snapshots;
  for (OldBlockRecord& record : records | std::views::reverse) {
    if (record.is_incomplete()) {
      snapshots.insert(record.height);
      for (const AccountUpdate& update : record.earlier) {
        const PolicyData* reached = accounts.find(update.key);
        record.reached.push_back(reached != nullptr ? *reached : PolicyData{});
      }
    }
    for (const AccountUpdate& update : record.earlier) accounts.set(update.key, update.account);
  }
  for (OldBlockRecord& record : records) {
    if (snapshots.contains(record.height))
      std::erase_if(record.later, [](const FateRecord& one) { return one.fate == Fate::kReplaced; });
  }
}

}  // namespace

void migrate_ledger_blocks(const Migration& migration) {
  OldAccounts accounts;
  OldLedgerHead head;
  with_remedy([&] { head = read_old_accounts(migration.folder, accounts); });  // that file has not changed
  for (std::uint64_t generation = head.end_generation; generation-- > head.first_generation;) {
    const std::string name = kOldBlocksName.of(generation);
    std::vector<OldBlockRecord> records;
    with_remedy([&] {
      const auto found = RecordFile::recover(migration.folder, name, [&](std::size_t, ByteView bytes) {
        OldBlockRecord record = read_old_block_record(name, bytes);
        if (record.height <= head.height) records.push_back(std::move(record));
      });
      if (!found) throw Damage(name, "it is missing");
    });
    complete_old_snapshots(records, accounts);
    RecordFile file = RecordFile::draft(migration.folder, name);
    for (const OldBlockRecord& record : records) file.add(record.encode(), {});
    file.sync();
  }
}

}  // namespace larkspur::store
