// The ledger as of one commit. It never changes, so any thread may read it.
//
// Memory holds the head and one row for each block. Accounts and spends are read from the disk, and those
// calls throw a `DiskError`.
#pragma once

#include "store/ledger/ledger_rows.hpp"

namespace larkspur::store {

struct BlockMark {
  std::uint64_t height = 0;
  std::uint64_t mark = 0;  // as in `KeptBlock`

  bool operator==(const BlockMark&) const = default;
};

struct LedgerState {
  std::uint64_t height() const { return blocks.empty() ? 0 : blocks.back().height; }
  bool is_reset() const { return blocks.empty() && head.needs_snapshot; }
  const KeptBlock* at(std::uint64_t height) const;
  std::span<const KeptBlock> above(std::uint64_t height) const;
  // The blocks whose ids and spends it still has.
  std::span<const KeptBlock> with_contents() const;
  ChainHead chain_head() const;
  // But for the version.
  ChainState chain_state() const;
  // Whether this may be a block of its branch: it has it, or keeps only later ones of the same era.
  bool may_have_had(BlockMark block) const;

  // A block that it lacks may have taken a payment that expires by this minute.
  Minute skipped_through() const;
  // The newest block that is over `age` older than the newest of all, if it has one.
  const KeptBlock* older_than(std::chrono::minutes age) const;

  PolicyData account(const Sender& key) const;
  // Visits those that are not zeros, by rising key, for as long as that returns true.
  void visit_accounts(const std::function<bool(const AccountUpdate&)>& visit, const Sender& from = {}) const;
  // What a block that stands has spent this conflict key on. It is forgotten with the block's contents.
  std::optional<SpendRow> spend_of(const Header& header) const;

  LedgerHead head;
  std::vector<KeptBlock> blocks;          // by rising height
  std::shared_ptr<const TableView> view;  // null if nothing has ever been committed
};

}  // namespace larkspur::store
