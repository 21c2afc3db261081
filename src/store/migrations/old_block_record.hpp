// What the ledger of formats 3 to 5 wrote down about a block. Some fates were known only later, and follow in
// records without a header: those of replaced entries, and of confirmed payments that came after their block.
#pragma once

#include <xxhash.h>

#include "store/ledger/ledger_rows.hpp"

namespace larkspur::store {

struct OldBlockHeader {
  std::uint64_t height = 0;
  std::uint64_t previous_height = 0;  // the ledger's, before it: one less, unless it skips heights
  std::uint64_t contents = 0;         // a checksum
  std::optional<BlockHash> hash;
  std::optional<BlockHash> parent;
  std::optional<std::uint64_t> since;  // a snapshot lists every id that was confirmed above this height

  static void fields(auto& self, const auto& visit) {
    visit(self.height, self.previous_height, self.contents, self.hash, self.parent, self.since);
  }
  bool is_snapshot() const { return since || height > previous_height + 1; }
  bool is_complete() const { return since.value_or(height - 1) <= previous_height; }
  // The outbox and the events know the block by this.
  std::uint64_t mark() const {
    const BlockHash bytes = hash.value_or(BlockHash{});
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), contents) | 1;
  }
};

struct OldBlockRecord {
  std::uint64_t height = 0;  // the record is void if the ledger is below this
  Minute written_at = 0;
  std::optional<OldBlockHeader> header;
  std::vector<Confirmation> confirmed;  // one of unknown expiry may be a repeat
  std::vector<AccountUpdate> earlier;   // the accounts that it lists, as they were before it
  std::vector<FateRecord> later;
  bool history = false;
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
