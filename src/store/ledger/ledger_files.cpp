#include "store/ledger/ledger_files.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <xxhash.h>

#include <set>

namespace larkspur::store {
namespace {

const char* const kAccountsFile = "ledger-accounts";
constexpr std::string_view kFatesPrefix = "ledger-fates-";
constexpr std::size_t kDeadAllowance = std::size_t{1} << 20;
constexpr std::size_t kAccountsPerRewrittenRecord = 4096;
constexpr std::size_t kFateRecordSize = sizeof(Fingerprint) + sizeof(Minute) + sizeof(Fate);

static_assert(sizeof(AccountUpdate) == 48 && sizeof(LedgerHead) == 24, "they are written as they are");

std::string fates_file(std::uint64_t generation) { return fmt::format("{}{:020}", kFatesPrefix, generation); }

void add_accounts(RecordFile& file, const LedgerHead& head, std::span<const AccountUpdate> accounts) {
  file.add(bytes_of(head), {reinterpret_cast<const std::uint8_t*>(accounts.data()), accounts.size_bytes()});
  file.write();
}

}  // namespace

AccountHasher::AccountHasher() { randombytes_buf(&seed, sizeof seed); }

std::size_t AccountHasher::operator()(const PublicKey& key) const {
  return XXH3_64bits_withSeed(key.data(), key.size(), seed);
}

LedgerFiles::LedgerFiles(Folder& folder, Accounts& accounts, const Visitor& visit) : folder_(folder) {
  try {
    recover_accounts(accounts);
    for (auto generation = head_.first_generation; generation != head_.end_generation; ++generation) {
      recover_generation(generation, visit);
    }
    remove_other_generations();
  } catch (const Damage& damage) {
    throw DiskError(std::string(damage.what()) +
                    ". Removing every ledger-* file lets the node start, but the chain must then send it "
                    "every block again, or a snapshot, and until then settled payments show as unsettled");
  }
}

void LedgerFiles::recover_accounts(Accounts& accounts) {
  accounts_file_ = RecordFile::recover(folder_, kAccountsFile, [&](std::size_t, ByteView record) {
    if (record.size() % sizeof(AccountUpdate) != sizeof(LedgerHead)) {
      throw Damage(kAccountsFile, "it has a record of the wrong size");
    }
    head_ = load<LedgerHead>(record, 0);
    for (std::size_t at = sizeof(LedgerHead); at < record.size(); at += sizeof(AccountUpdate)) {
      const auto update = load<AccountUpdate>(record, at);
      accounts[update.key] = update.account;
    }
  });
  if (accounts_file_) return;
  for (const std::string& name : folder_.list()) {
    if (name.starts_with(kFatesPrefix)) throw Damage(kAccountsFile, "it is missing");
  }
}

void LedgerFiles::recover_generation(std::uint64_t generation, const Visitor& visit) {
  const std::string name = fates_file(generation);
  fates_file_ = RecordFile::recover(folder_, name, [&](std::size_t, ByteView record) {
    if (record.size() % kFateRecordSize != sizeof(Minute)) {
      throw Damage(name, "it has a record of the wrong size");
    }
    for (std::size_t at = sizeof(Minute); at < record.size(); at += kFateRecordSize) {
      const FateRecord settled{.id = load<Fingerprint>(record, at),
                               .expiry = load<Minute>(record, at + sizeof(Fingerprint)),
                               .fate = load<Fate>(record, at + sizeof(Fingerprint) + sizeof(Minute))};
      if (settled.fate != Fate::kConfirmed && settled.fate != Fate::kReplaced) {
        throw Damage(name, "it has a fate of no known kind");
      }
      visit(generation - head_.first_generation, load<Minute>(record, 0), settled);
    }
  });
  if (!fates_file_) throw Damage(name, "it is missing");
  open_generation_ = generation;
}

void LedgerFiles::start_accounts_file() {
  if (accounts_file_) return;
  accounts_file_ = RecordFile::draft(folder_, kAccountsFile);
  accounts_file_->sync();
}

void LedgerFiles::add_fates(std::uint64_t generation, Minute now, std::span<const FateRecord> fates) {
  start_accounts_file();
  if (!fates_file_ || generation != open_generation_) {
    fates_file_ = RecordFile::draft(folder_, fates_file(generation));
    open_generation_ = generation;
  }
  Bytes packed;
  packed.reserve(fates.size() * kFateRecordSize);
  for (const FateRecord& one : fates) {
    for (const ByteView part : {bytes_of(one.id), bytes_of(one.expiry), bytes_of(one.fate)}) {
      packed.insert(packed.end(), part.begin(), part.end());
    }
  }
  fates_file_->add(bytes_of(now), packed);
  fates_file_->sync();
}

void LedgerFiles::commit(const LedgerHead& head, std::span<const AccountUpdate> changes,
                         const Accounts* earlier) {
  start_accounts_file();
  RecordFile& file = accounts_file_.value();
  if (earlier != nullptr && file.size() > kDeadAllowance + 2 * earlier->size() * sizeof(AccountUpdate)) {
    file = RecordFile::draft(folder_, kAccountsFile);
    std::vector<AccountUpdate> batch;
    for (const auto& [key, account] : *earlier) {
      batch.push_back({key, account});
      if (batch.size() == kAccountsPerRewrittenRecord) add_accounts(file, head_, std::exchange(batch, {}));
    }
    add_accounts(file, head_, batch);
  }
  add_accounts(file, head, changes);
  file.sync();
  if (std::exchange(head_, head).first_generation != head.first_generation) remove_other_generations();
}

void LedgerFiles::remove_other_generations() {
  std::set<std::string> named;
  for (auto generation = head_.first_generation; generation != head_.end_generation; ++generation) {
    named.insert(fates_file(generation));
  }
  for (const std::string& name : folder_.list()) {
    if (name.starts_with(kFatesPrefix) && !named.contains(name)) folder_.remove(name);
  }
}

}  // namespace larkspur::store
