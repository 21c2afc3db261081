// What the ledger writes down about a block: enough to give the pool its fates back after a restart, and to
// undo the block. Some fates are known only later, and follow in records without a header: those of replaced
// entries, and those of confirmed payments that reached the pool after their block.
//
// A transaction is known by its id and not by its position in the pool. It may not be in the pool yet, and a
// crash gives unsynced positions to others.
#pragma once

#include "store/ledger/recent_blocks.hpp"
#include "store/pool/fate_record.hpp"

namespace larkspur::store {

struct Confirmation {
  TxId id;
  Minute expiry = FateRecord::kUnknownExpiry;
};

// An account from which a snapshot shows spends.
struct SkippedSpends {
  Sender key{};
  PolicyData before{};
  PolicyData after{};
};

// A payment of a new account, which has used up one of a snapshot's spare ids.
struct CountedPayment {
  std::uint64_t snapshot = 0;  // its height
  Fingerprint id;
};

struct BlockRecord {
  std::uint64_t height = 0;  // the record is void once the ledger is below this
  Minute written_at = 0;
  std::optional<BlockHeader> header;
  // Those that no earlier block had confirmed, as far as memory knew. So one of unknown expiry may be a
  // repeat.
  std::vector<Confirmation> confirmed;
  std::vector<AccountUpdate> earlier;  // the accounts that it lists, as they were before it
  std::vector<FateRecord> later;
  bool history = false;  // as in `Block`
  // Empty, unless it is a snapshot whose accounts may show more spends than it lists ids. They surely do
  // if it has no `spare_ids`.
  std::vector<SkippedSpends> unexplained;
  // If it is a snapshot that lists enough: the new ids that the spends of known accounts leave over.
  std::optional<std::uint64_t> spare_ids;
  std::vector<CountedPayment> counted;

  Bytes encode() const;
  // Nothing if the bytes are not such a record.
  static std::optional<BlockRecord> decode(ByteView bytes);
};

}  // namespace larkspur::store
