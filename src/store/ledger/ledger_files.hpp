// The ledger on disk.
//
//   ledger-accounts   a record for each block or rollback: the head, and the accounts that changed. It is
//                     rewritten when it has grown to 1 MiB more than twice its contents. It is
//                     rewritten sooner if the room for that is running out, and never without that room.
//   ledger-blocks-N   one generation of `BlockRecord`s. Only the last is appended to, and old ones are
//                     deleted whole.
//
// Writing the head is the one step that changes the ledger. Records above the head's height are void, and are
// cut off the end of their file before anything else is written. A block's record is synced before its head,
// and a rollback's head before the cut. So after a crash at any point, the accounts and the fates belong to
// the same block.
//
// The head names the generations, so one that is missing is damage. No file exists before the first block.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>

#include "larkspur/chain.hpp"
#include "store/disk/fresh_hasher.hpp"
#include "store/disk/record_file.hpp"
#include "store/ledger/block_record.hpp"
#include "tx/flat_table.hpp"
#include "tx/sharded_map.hpp"

namespace larkspur::store {

using Accounts = FlatTable<Sender, PolicyData, FreshHasher>;

// Its message also says what an operator can do, for when no repair follows.
struct DamagedLedger : DiskError {
  explicit DamagedLedger(const Damage& damage);

  Damage cause;
};

// Runs `read`, and throws that if it finds damage.
void with_remedy(const std::function<void()>& read);

struct LedgerHead {
  std::uint64_t height = 0;
  std::uint64_t first_generation = 0;
  std::uint64_t end_generation = 0;  // one more than the last

  bool operator==(const LedgerHead&) const = default;
};

struct DroppedBlocks {
  Rollback rollback;
  std::vector<Fingerprint> settled;  // all that they confirmed or replaced
  // What a dropped snapshot had only listed again, with the height of the first block that did.
  std::map<Fingerprint, std::uint64_t> repeats;
};

// What some blocks of one generation confirmed, and the pool did not have at the time.
struct MissedOnDisk {
  std::uint64_t generation = 0;
  std::vector<std::uint64_t> heights;  // in order
  std::vector<Fingerprint> lost;       // the pool had these, until a crash
  std::deque<MissedPayment> payments;  // without `expired_by`
};

class LedgerFiles {
 public:
  using Visitor = std::function<void(std::uint64_t generation, const BlockRecord&)>;

  // Recovers the head and the accounts.
  LedgerFiles(Folder& folder, Accounts& accounts);
  // Visits the records that are not void, in order. Call it once, before any change.
  void recover_blocks(const Visitor& visit);

  // Visits them again.
  void read_blocks(const Visitor& visit);

  // This generation says that the pool has these confirmed payments, and a crash has taken them. It is
  // rewritten as if they had never come, if the disk has the room. Call it before any other change.
  void note_lost(std::uint64_t generation, std::span<const Fingerprint> ids);

  const LedgerHead& head() const { return head_; }

  void renew_spares() { folder_.renew_spares("ledger-"); }
  // Fills in `payments`.
  void read_missed(MissedOnDisk& missed);

  // These are durable on return. A new generation counts only once a head names it.
  void add(std::uint64_t generation, const BlockRecord& record);
  // With `earlier`, which is every account before these changes, the file may be rewritten.
  void commit(const LedgerHead& head, std::span<const AccountUpdate> changes, const Accounts* earlier);
  // Drops the blocks above this head, none of which lies before its last generation. If a snapshot among them
  // names a payment that the pool never got, it reads every generation, to see whether a block that stays
  // names it too. The notes of payments that came late for a block that stays are written again.
  // A height of 0 leaves no account, whichever blocks are kept.
  DroppedBlocks roll_back(const LedgerHead& head, const Accounts& earlier);

 private:
  using Fingerprints = boost::unordered_flat_set<Fingerprint, FreshHasher>;
  using RecordVisitor = std::function<void(const BlockRecord&, std::size_t offset)>;

  void recover_accounts(Accounts& accounts);
  RecordFile read_generation(std::uint64_t generation, const RecordVisitor& visit);
  void leave_out_repeats(DroppedBlocks& dropped, const Fingerprints& suspects);
  void cut_void_records();
  bool should_rewrite_accounts(std::size_t accounts, std::size_t changes) const;
  void start_accounts_file();
  void remove_other_generations();

  Folder& folder_;
  LedgerHead head_;
  std::optional<RecordFile> accounts_file_;
  std::optional<RecordFile> blocks_file_;
  std::uint64_t open_generation_ = 0;  // that of `blocks_file_`
};

}  // namespace larkspur::store
