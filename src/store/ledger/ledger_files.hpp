// The ledger on disk.
//
//   ledger-accounts   a record for each block: the head, and the accounts that changed. It is rewritten when
//                     it has grown to 1 MiB more than twice its contents.
//   ledger-fates-N    one generation of fates. Only the last is appended to, and they are deleted whole.
//
// A block's fates are synced before its head, so a height never outlives what it confirmed. The head
// names the generations, so one that is missing is damage. No file exists before the first block.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/boundary/ledger.hpp"
#include "store/disk/record_file.hpp"
#include "store/pool/fate_record.hpp"

namespace larkspur::store {

// A payee's key is any bytes that a payer likes, so all of them are hashed, under a secret.
struct AccountHasher {
  AccountHasher();
  std::size_t operator()(const PublicKey& key) const;

  std::uint64_t seed = 0;
};
using Accounts = boost::unordered_flat_map<PublicKey, Account, AccountHasher>;

struct LedgerHead {
  std::uint64_t height = 0;
  std::uint64_t first_generation = 0;
  std::uint64_t end_generation = 0;  // one more than the last

  bool operator==(const LedgerHead&) const = default;
};

class LedgerFiles {
 public:
  // Generations are counted from the head's first.
  using Visitor = std::function<void(std::size_t generation, Minute written_at, const FateRecord&)>;

  // Recovers what the folder holds, and visits the fates in order.
  LedgerFiles(Folder& folder, Accounts& accounts, const Visitor& visit);

  const LedgerHead& head() const { return head_; }

  // These are durable on return. A new generation counts only once a head names it.
  void add_fates(std::uint64_t generation, Minute now, std::span<const FateRecord> fates);
  // With `earlier`, which is every account before these changes, the file may be rewritten.
  void commit(const LedgerHead& head, std::span<const AccountUpdate> changes, const Accounts* earlier);

 private:
  void recover_accounts(Accounts& accounts);
  void recover_generation(std::uint64_t generation, const Visitor& visit);
  void start_accounts_file();
  void remove_other_generations();

  Folder& folder_;
  LedgerHead head_;
  std::optional<RecordFile> accounts_file_;
  std::optional<RecordFile> fates_file_;
  std::uint64_t open_generation_ = 0;  // that of `fates_file_`
};

}  // namespace larkspur::store
