#include "store/ledger/ledger_files.hpp"

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

const char* const kAccountsFile = "ledger-accounts";
constexpr NumberedName kBlocksName{"ledger-blocks-", 20};
constexpr std::size_t kDeadAllowance = std::size_t{1} << 20;
constexpr std::size_t kAccountsPerRewrittenRecord = 4096;

static_assert(sizeof(AccountUpdate) == 48 && sizeof(LedgerHead) == 24, "they are written as they are");

std::string blocks_file(std::uint64_t generation) { return kBlocksName.of(generation); }

void add_accounts(RecordFile& file, const LedgerHead& head, std::span<const AccountUpdate> accounts) {
  file.add(bytes_of(head), bytes_in(accounts));
  file.write();
}

}  // namespace

DamagedLedger::DamagedLedger(const Damage& damage)
    : DiskError(std::string(damage.what()) +
                ". Removing every ledger-* file lets the node start, but the chain must then send it "
                "every block again, or a snapshot, and until then settled payments show as unsettled"),
      cause(damage) {}

void with_remedy(const std::function<void()>& read) {
  try {
    read();
  } catch (const Damage& damage) {
    throw DamagedLedger(damage);
  }
}

LedgerFiles::LedgerFiles(Folder& folder, Accounts& accounts) : folder_(folder) {
  with_remedy([&] { recover_accounts(accounts); });
}

void LedgerFiles::recover_blocks(const Visitor& visit) {
  with_remedy([&] {
    bool any_void = false;
    std::uint64_t reached = head_.height;
    for (auto generation = head_.first_generation; generation != head_.end_generation; ++generation) {
      open_generation_ = generation;
      blocks_file_ = read_generation(generation, [&](const BlockRecord& record, std::size_t) {
        reached = record.height;
        any_void |= record.height > head_.height;
        if (record.height <= head_.height) visit(generation, record);
      });
    }
    // As in a copy that was made file by file, while a block came.
    if (reached < head_.height) throw Damage(kAccountsFile, "it is newer than the files of the blocks");
    if (any_void) cut_void_records();
    if (blocks_file_) blocks_file_->sync_end();
    remove_other_generations();
  });
}

void LedgerFiles::read_blocks(const Visitor& visit) {
  for (auto generation = head_.first_generation; generation != head_.end_generation; ++generation)
    read_generation(generation, [&](const BlockRecord& record, std::size_t) { visit(generation, record); });
}

void LedgerFiles::recover_accounts(Accounts& accounts) {
  accounts_file_ = RecordFile::recover(folder_, kAccountsFile, [&](std::size_t, ByteView record) {
    if (record.size() % sizeof(AccountUpdate) != sizeof(LedgerHead)) {
      throw Damage(kAccountsFile, "it has a record of the wrong size");
    }
    head_ = load<LedgerHead>(record, 0);
    for (std::size_t at = sizeof(LedgerHead); at < record.size(); at += sizeof(AccountUpdate)) {
      accounts.set(load<Sender>(record, at), load<PolicyData>(record, at + sizeof(Sender)));
    }
  });
  if (accounts_file_) return;
  for (const std::string& name : folder_.list()) {
    if (kBlocksName.number_in(name)) throw Damage(kAccountsFile, "it is missing");
  }
}

RecordFile LedgerFiles::read_generation(std::uint64_t generation, const RecordVisitor& visit) {
  const std::string name = blocks_file(generation);
  auto file = RecordFile::recover(folder_, name, [&](std::size_t offset, ByteView bytes) {
    BlockRecord record;
    const auto rest = decode_fields(bytes, record);
    if (!rest || !rest->empty() || !record.is_sound())
      throw Damage(name, "it has a record that is not a block's");
    visit(record, offset);
  });
  if (!file) throw Damage(name, "it is missing");
  return std::move(*file);
}

// They can only be at the end of the last generation.
void LedgerFiles::cut_void_records() {
  open_generation_ = head_.end_generation - 1;
  std::optional<std::size_t> first_void;
  RecordFile file = read_generation(open_generation_, [&](const BlockRecord& record, std::size_t offset) {
    if (record.height > head_.height && !first_void) first_void = offset;
  });
  if (first_void) file.cut_at(*first_void);
  blocks_file_ = std::move(file);
}

void LedgerFiles::note_lost(std::uint64_t generation, std::span<const Fingerprint> ids) {
  if (!folder_.space().has_room_for_copy(folder_.open(blocks_file(generation))->size())) return;
  const Fingerprints lost(ids.begin(), ids.end());
  RecordFile file = RecordFile::draft(folder_, blocks_file(generation));
  read_generation(generation, [&](BlockRecord record, std::size_t) {
    for (Confirmation& one : record.confirmed) {
      if (lost.contains(one.id.fingerprint())) one.expiry = FateRecord::kUnknownExpiry;
    }
    std::erase_if(record.later, [&](const FateRecord& one) {
      return one.fate == Fate::kConfirmed && lost.contains(one.id);
    });
    file.add(record.encode(), {});
    file.write();
  });
  file.sync();
  if (generation == open_generation_) blocks_file_ = std::move(file);
}

void LedgerFiles::read_missed(MissedOnDisk& missed) {
  const Fingerprints lost(missed.lost.begin(), missed.lost.end());
  read_generation(missed.generation, [&](const BlockRecord& record, std::size_t) {
    if (!std::ranges::binary_search(missed.heights, record.height)) return;
    for (const Confirmation& one : record.confirmed) {
      if (one.expiry == FateRecord::kUnknownExpiry || lost.contains(one.id.fingerprint()))
        missed.payments.push_back({record.height, one.id});
    }
  });
}

void LedgerFiles::start_accounts_file() {
  if (accounts_file_) return;
  accounts_file_ = RecordFile::draft(folder_, kAccountsFile);
  accounts_file_->sync();
}

void LedgerFiles::add(std::uint64_t generation, const BlockRecord& record) {
  start_accounts_file();
  if (!blocks_file_ || generation != open_generation_) {
    blocks_file_ = RecordFile::draft(folder_, blocks_file(generation));
    open_generation_ = generation;
  }
  blocks_file_->add(record.encode(), {});
  blocks_file_->sync();
}

// Dead records must not take the room that it needs to be rid of them. But it is worth an eighth at least.
bool LedgerFiles::should_rewrite_accounts(std::size_t accounts, std::size_t changes) const {
  const std::size_t live = accounts * sizeof(AccountUpdate);
  const std::size_t size = accounts_file_.value().size();
  if (size <= kDeadAllowance + live + live / 8) return false;
  const std::size_t copy = live + changes * sizeof(AccountUpdate);
  const Space space = folder_.space();
  return space.has_room_for_copy(copy) &&
         (size > kDeadAllowance + 2 * live || !space.has_room_for_copy(2 * copy));
}

void LedgerFiles::commit(const LedgerHead& head, std::span<const AccountUpdate> changes,
                         const Accounts* earlier) {
  start_accounts_file();
  RecordFile& file = accounts_file_.value();
  if (earlier != nullptr && should_rewrite_accounts(earlier->size(), changes.size())) {
    file = RecordFile::draft(folder_, kAccountsFile);
    std::vector<AccountUpdate> batch;
    earlier->for_each([&](const Sender& key, const PolicyData& account) {
      batch.push_back({key, account});
      if (batch.size() == kAccountsPerRewrittenRecord) add_accounts(file, head_, std::exchange(batch, {}));
    });
    add_accounts(file, head_, batch);
  }
  add_accounts(file, head, changes);
  file.sync();
  const LedgerHead before = std::exchange(head_, head);
  if (head.first_generation > before.first_generation || head.end_generation < before.end_generation)
    remove_other_generations();
}

DroppedBlocks LedgerFiles::roll_back(const LedgerHead& head, const Accounts& earlier) {
  DroppedBlocks dropped{.rollback = {.height = head.height}};
  boost::unordered_flat_set<Sender, FreshHasher> restored;  // by the oldest block that lists it
  Fingerprints unheld;
  BlockRecord latecomers{.height = head.height};
  for (auto generation = head.end_generation - 1; generation != head_.end_generation; ++generation) {
    read_generation(generation, [&](const BlockRecord& record, std::size_t) {
      if (record.height <= head.height) return;
      for (const Confirmation& one : record.confirmed) {
        dropped.rollback.unconfirmed.push_back(one.id);
        dropped.settled.push_back(one.id.fingerprint());
        if (one.expiry == FateRecord::kUnknownExpiry && record.header.value().is_snapshot())
          unheld.insert(one.id.fingerprint());
      }
      for (const FateRecord& one : record.later) {
        if (one.fate == Fate::kReplaced) {
          dropped.settled.push_back(one.id);
          dropped.rollback.replaced.push_back(one.id);
        } else if (!record.header) {
          unheld.erase(one.id);
          latecomers.later.push_back(one);
          latecomers.written_at = std::max(latecomers.written_at, record.written_at);
        }
      }
      for (const AccountUpdate& update : record.earlier) {
        if (head.height != 0 && restored.insert(update.key).second)
          dropped.rollback.accounts.push_back(update);
      }
    });
  }
  if (head.height == 0) {
    earlier.for_each(
        [&](const Sender& key, const PolicyData&) { dropped.rollback.accounts.push_back({key}); });
    accounts_file_ = RecordFile::draft(folder_, kAccountsFile);
    commit(head, {}, nullptr);
    cut_void_records();
    return dropped;
  }
  commit(head, dropped.rollback.accounts, &earlier);
  cut_void_records();
  if (!unheld.empty()) leave_out_repeats(dropped, unheld);
  Fingerprints standing;
  for (const FateRecord& one : latecomers.later) standing.insert(one.id);
  for (const Fingerprint id : dropped.settled) standing.erase(id);
  std::erase_if(latecomers.later, [&](const FateRecord& one) { return !standing.contains(one.id); });
  if (!latecomers.later.empty()) add(open_generation_, latecomers);
  return dropped;
}

// A snapshot lists again what earlier blocks confirmed, and memory knows nothing of those that have expired.
void LedgerFiles::leave_out_repeats(DroppedBlocks& dropped, const Fingerprints& suspects) {
  auto& repeats = dropped.repeats;
  read_blocks([&](std::uint64_t, const BlockRecord& record) {
    for (const Confirmation& one : record.confirmed) {
      if (suspects.contains(one.id.fingerprint())) repeats.emplace(one.id.fingerprint(), record.height);
    }
  });
  std::erase_if(dropped.rollback.unconfirmed,
                [&](const TxId& id) { return repeats.contains(id.fingerprint()); });
  std::erase_if(dropped.settled, [&](Fingerprint id) { return repeats.contains(id); });
}

void LedgerFiles::remove_other_generations() {
  for (const std::string& name : folder_.list()) {
    const auto number = kBlocksName.number_in(name);
    if (number &&
        (*number < head_.first_generation || *number >= head_.end_generation || name != blocks_file(*number)))
      folder_.remove(name);
  }
}

}  // namespace larkspur::store
