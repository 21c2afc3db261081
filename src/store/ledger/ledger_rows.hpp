// The ledger's rows, as they go to disk. Numbers in keys are big-endian, so that they sort.
//
//   table      key                        value
//   head       (empty)                    `LedgerHead`
//              a serial                   nothing: this block's rows count for no branch, and are to be swept
//   branch     height                     `KeptBlock`
//   blocks     serial, `BlockPart`, n     that part
//   spends     `SpendHash`, serial        `SpendRow`
//   accounts   key                        its two numbers, unless both are zero
//
// Each block that is written gets a new *serial*, and its rows count only while the branch names that. So a
// snapshot's blocks can be written ahead, and a fork changes just one row for each block that it drops.
#pragma once

#include <boost/endian/buffers.hpp>

#include "store/disk/engine.hpp"
#include "store/ledger/record_codec.hpp"
#include "store/ledger/step.hpp"
#include "store/pool/fate_record.hpp"

namespace larkspur::store {

struct LedgerHead {
  // Drawn whenever the ledger begins anew, and part of each block's mark. 0 if it was imported.
  std::uint32_t era = 0;
  std::uint64_t steps = 0;  // ever committed
  std::uint64_t next_serial = 1;
  std::uint64_t final_height = 0;
  std::uint64_t heard_through =
      0;                         // the pool and the records have on disk what the blocks up to here brought
  std::uint64_t gap = 0;         // drawn at each step that owes shops a gap
  std::uint64_t gap_height = 0;  // of the block after those that it skipped; 0 if it dropped unknown ones
  std::uint64_t snapshot_accounts = 0;  // how many the last snapshot had
  std::uint64_t inherited_through = 0;  // the blocks up to here came before an import, and still stand
  Minute forgotten_through = 0;         // blocks whose spends have gone settled none that expires later
  Minute skipped_through = 0;           // as in `KeptBlock`, of those whose rows have gone
  std::optional<std::uint64_t> makers_epoch{};
  std::vector<MakerKey> makers{};
  bool needs_snapshot = false;

  static void fields(auto& self, const auto& visit) {
    visit(self.era, self.steps, self.next_serial, self.final_height, self.heard_through, self.gap,
          self.gap_height, self.snapshot_accounts, self.inherited_through, self.forgotten_through,
          self.skipped_through, self.makers_epoch, self.makers, self.needs_snapshot);
  }
};

struct KeptBlock {
  std::uint64_t height = 0;
  BlockHash hash{};
  std::int64_t time = 0;  // in seconds
  // Tells it from any block with another hash, other contents or another era. The era is its high half.
  std::uint64_t mark = 0;
  std::uint64_t serial = 0;            // 0 once it is old, and its other rows have gone
  std::uint32_t spends = 0;            // how many transactions it has, the failed included
  std::uint32_t key_lists = 0;         // how many parts of `kChangedKeys`
  Minute soonest_expiry = UINT32_MAX;  // of those that it confirms
  Minute latest_expiry = 0;            // of the failed too
  std::uint64_t final_height = 0;      // these two are of the block that was final when this one came
  Minute final_minute = 0;
  Minute skipped_through = 0;   // if blocks before it were skipped: no payment of theirs expires later
  Minute taken_at = 0;          // by the node's clock
  bool has_bodies = false;      // as a part
  bool can_be_dropped = false;  // by a plain step
  bool lists_several = false;   // it was imported, and has the ids of earlier blocks too

  static void fields(auto& self, const auto& visit) {
    visit(self.height, self.hash, self.time, self.mark, self.serial, self.spends, self.key_lists,
          self.soonest_expiry, self.latest_expiry, self.final_height, self.final_minute, self.has_bodies,
          self.can_be_dropped, self.skipped_through, self.taken_at, self.lists_several);
  }
  void count(Minute expiry, bool failed = false) {
    if (!failed) soonest_expiry = std::min(soonest_expiry, expiry);
    latest_expiry = std::max(latest_expiry, expiry);
  }
  std::chrono::sys_seconds date() const { return std::chrono::sys_seconds(std::chrono::seconds(time)); }
  Minute minute() const { return static_cast<Minute>(time / 60); }
};

enum class BlockPart : std::uint8_t {
  kIds,          // `BlockIds`
  kSpendHashes,  // a list, by which its spends are swept
  kChangedKeys,  // a list: the accounts of a step that left this block the newest
  kBodies,       // `BlockBodies`, until `LedgerHead::heard_through` has passed it
  kNote,         // of a snapshot's reader. Its serial is no block's
  kLaterFlags,   // `BodyFlags` for each body, if their signatures were being checked during the commit
};

struct Confirmation {
  TxId id;
  Minute expiry = FateRecord::kUnknownExpiry;  // only an imported one may lack it
};

struct BlockIds {
  std::vector<Confirmation> confirmed;
  std::vector<FateRecord> replaced;

  static void fields(auto& self, const auto& visit) { visit(self.confirmed, self.replaced); }
};

// Those of a block's transactions that a crash could keep from the pool. On disk each is its
// size in four bytes, a byte of `BodyFlags`, and the body.
struct BlockBodies {
  std::vector<RawTx> transactions;
  std::vector<RawTx> failed;
};

struct BodyFlags {
  std::uint8_t failed : 1 = 0;
  std::uint8_t is_checked : 1 = 0;  // its signature
  std::uint8_t is_genuine : 1 = 0;
  std::uint8_t unused : 5 = 0;
};

// Of a sender and a conflict key.
using SpendHash = std::array<std::uint8_t, kSpendHashSize>;

struct SpendRow {
  Fingerprint id;
  std::uint64_t height = 0;
  bool failed = false;

  static void fields(auto& self, const auto& visit) { visit(self.id, self.height, self.failed); }
  bool confirms(const TxId& payment) const { return !failed && id == payment.fingerprint(); }
};

using NumberKey = boost::endian::big_uint64_buf_t;
struct PartKey {
  NumberKey serial;
  BlockPart part = BlockPart::kIds;
  boost::endian::big_uint32_buf_t index{0};
};
struct SpendKey {
  SpendHash hash{};
  NumberKey serial;
};

template <typename Row>
Row decode_row(const std::optional<ByteView>& bytes) {
  Row row{};
  if (!bytes || !decode_fields(*bytes, row)) throw DamagedTables("a row is missing, or makes no sense");
  return row;
}

}  // namespace larkspur::store
