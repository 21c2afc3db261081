#include "store/migrations/old_ledger_files.hpp"

namespace larkspur::store {

static_assert(sizeof(AccountUpdate) == 48 && sizeof(OldLedgerHead) == 24, "they were written as they are");

void with_remedy(const std::function<void()>& read) {
  try {
    read();
  } catch (const Damage& damage) {
    throw DiskError(std::string(damage.what()) +
                    ". Removing every ledger-* file lets the node start, but the chain must then send it "
                    "every block again, or a snapshot, and until then settled payments show as unsettled");
  }
}

OldLedgerHead read_old_accounts(Folder& folder, OldAccounts& accounts) {
  OldLedgerHead head;
  const auto file = RecordFile::recover(folder, kOldAccountsFile, [&](std::size_t, ByteView record) {
    if (record.size() % sizeof(AccountUpdate) != sizeof head)
      throw Damage(kOldAccountsFile, "it has a record of the wrong size");
    head = load<OldLedgerHead>(record, 0);
    for (std::size_t at = sizeof head; at < record.size(); at += sizeof(AccountUpdate))
      accounts.set(load<Sender>(record, at), load<PolicyData>(record, at + sizeof(Sender)));
  });
  const auto has_blocks = [](const std::string& name) { return kOldBlocksName.number_in(name).has_value(); };
  if (!file && std::ranges::any_of(folder.list(), has_blocks))
    throw Damage(kOldAccountsFile, "it is missing");
  return head;
}

void read_old_blocks(Folder& folder, const OldLedgerHead& head,
                     const std::function<void(const OldBlockRecord&)>& visit) {
  std::uint64_t reached = head.height;
  for (auto generation = head.first_generation; generation != head.end_generation; ++generation) {
    const std::string name = kOldBlocksName.of(generation);
    const auto file = RecordFile::recover(folder, name, [&](std::size_t, ByteView bytes) {
      OldBlockRecord record;
      const auto rest = decode_fields(bytes, record);
      if (!rest || !rest->empty() || !record.is_sound())
        throw Damage(name, "it has a record that is not a block's");
      reached = record.height;
      if (record.height <= head.height) visit(record);
    });
    if (!file) throw Damage(name, "it is missing");
  }
  // As in a copy that was made file by file, while a block came.
  if (reached < head.height) throw Damage(kOldAccountsFile, "it is newer than the files of the blocks");
}

}  // namespace larkspur::store
