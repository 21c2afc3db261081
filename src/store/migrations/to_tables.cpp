#include "store/migrations/to_tables.hpp"

#include "store/disk/own_files.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "store/migrations/old_ledger_files.hpp"
#include "store/migrations/old_shop_log.hpp"
#include "store/pool/pool_manifest.hpp"

namespace larkspur::store {
namespace {

void import_accounts(const OldAccounts& accounts, LedgerTables::Snapshot& into) {
  constexpr std::size_t kAtOnce = 4096;
  std::vector<AccountUpdate> all;
  all.reserve(accounts.size());
  accounts.for_each([&](const Sender& key, const PolicyData& account) { all.push_back({key, account}); });
  std::ranges::sort(all, {}, &AccountUpdate::key);
  for (std::size_t first = 0; first < all.size(); first += kAtOnce) {
    if (!into.add_accounts(std::span(all).subspan(first, std::min(kAtOnce, all.size() - first))))
      throw NoRoom("the disk has no room for the ledger");
  }
}

// The old program expired payments by its clock, and now only the newest block's time does. So that block is
// dated no earlier than this, or what had expired would be open again until the chain's snapshot comes.
std::int64_t time_reached(Folder& old) {
  const PoolManifest pool = PoolManifest::peek(old).value_or(PoolManifest{});
  return std::max(pool.expired_through, pool.clock.minute) * std::int64_t{60};
}

void import_blocks(Folder& old, const OldLedgerHead& head, LedgerTables::Snapshot& into) {
  KeptBlock block;
  BlockIds ids;
  const auto end_block = [&] {
    // If the pool lacked a payment then, a later record has its expiry, or else it is still a stray.
    for (const Confirmation& one : ids.confirmed) {
      if (one.expiry != FateRecord::kUnknownExpiry) block.count(one.expiry);
    }
    for (const FateRecord& one : ids.replaced) block.count(one.expiry);
    if (block.height != 0) into.add_imported(block, ids);
    ids = {};
  };
  read_old_blocks(old, head, [&](const OldBlockRecord& record) {
    if (const auto& header = record.header) {
      end_block();
      block = {
          .height = header->height,
          .hash = header->hash.value_or(BlockHash{}),
          .time = record.written_at * std::int64_t{60},
          .mark = header->mark(),
          .skipped_through = record.is_incomplete() ? ExpiryRange::from_peer(record.written_at).latest : 0,
          .lists_several = header->since.value_or(header->height - 1) != header->height - 1};
    }
    ids.confirmed.insert(ids.confirmed.end(), record.confirmed.begin(), record.confirmed.end());
    for (const FateRecord& one : record.later)
      one.fate == Fate::kReplaced ? ids.replaced.push_back(one) : block.count(one.expiry);
  });
  const std::int64_t newest = std::max<std::int64_t>(block.time, time_reached(old));
  if (block.height >= head.height) block.time = newest;
  end_block();
  if (block.height < head.height) into.add_imported({.height = head.height, .time = newest, .mark = 1}, {});
}

// Returns whether there was one.
bool import_ledger(Folder& old) {
  old.remove_tables();
  OldAccounts accounts;
  const OldLedgerHead head = read_old_accounts(old, accounts);
  if (head.height == 0) return false;
  LedgerTables tables(old);
  LedgerTables::Snapshot contents(tables, {});
  import_blocks(old, head, contents);
  import_accounts(accounts, contents);
  tables.import(contents);
  return true;
}

bool is_of_old_ledger(std::string name) {
  if (name.ends_with(RecordFile::kDraftSuffix)) name.resize(name.size() - RecordFile::kDraftSuffix.size());
  return name == kOldAccountsFile || name == "ledger-moving" || name == "ledger-lost" ||
         kOldBlocksName.number_in(name) || NumberedName{"ledger-part-", 20}.number_in(name);
}

void begin_tables(Folder& folder) {
  bool is_imported = false;
  bool is_lost = folder.open("ledger-lost") != nullptr;
  // A crash may have interrupted the removal of a damaged one.
  const bool is_given_up = folder.open("ledger-moving") != nullptr;
  try {
    is_imported = !is_given_up && import_ledger(folder);
  } catch (const Damage&) {
    is_lost = true;
  }
  if (!is_imported) folder.remove_tables();
  if (is_imported || is_lost || is_given_up) LedgerTables::note_blocks(folder);
}

}  // namespace

void migrate_to_tables(const Migration& migration) {
  constexpr int kFirstFormatWithShopLog = 3;
  Folder& folder = migration.folder;
  begin_tables(folder);
  try {
    if (migration.from >= kFirstFormatWithShopLog) import_old_shop_log(migration);
  } catch (const Damage& damage) {
    begin_tables(folder);
    for (const std::string& name : old_shop_log_files(folder)) folder.rename(name, "damaged-" + name);
    migration.events_lost(
        fmt::format("{}. The shops' events and keys are given up, and shops are told of a gap. The files are "
                    "now called damaged-events-*",
                    damage.what()));
  }
}

void remove_old_ledger(const Migration& migration) {
  Folder& folder = migration.folder;
  for (const std::string& name : folder.list()) {
    if (is_of_old_ledger(name)) folder.remove(name);
  }
}

}  // namespace larkspur::store
