// What the ledger writes down about a block: enough to give the pool its fates back after a restart, and to
// undo the block. Some fates are known only later, and follow in records without a header: those of replaced
// entries, and those of confirmed payments that reached the pool after their block. A snapshot has such
// fates itself, for what it lists again after that has left the pool.
//
// A transaction is known by its id and not by its position in the pool. It may not be in the pool yet, and a
// crash gives unsynced positions to others.
#pragma once

#include "store/ledger/recent_blocks.hpp"
#include "store/ledger/record_codec.hpp"
#include "store/pool/fate_record.hpp"

namespace larkspur::store {

struct Confirmation {
  TxId id;
  Minute expiry = FateRecord::kUnknownExpiry;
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
  // Only for an incomplete snapshot: what it made of each account in `earlier`.
  std::vector<PolicyData> reached;

  static void fields(auto& self, const auto& visit) {
    visit(self.height, self.written_at, self.header, self.confirmed, self.earlier, self.later, self.history,
          self.reached);
  }
  bool is_incomplete() const { return header && !header->is_complete(); }
  Bytes encode() const { return encode_fields(*this); }
  bool is_sound() const {
    return (!header || header->height == height) &&
           reached.size() == (is_incomplete() ? earlier.size() : 0) &&
           std::ranges::all_of(later, is_settled, &FateRecord::fate);
  }
};

}  // namespace larkspur::store
