#include "store/ledger/ledger_state.hpp"

#include "store/ledger/block_rows.hpp"

namespace larkspur::store {

const KeptBlock* LedgerState::at(std::uint64_t height) const {
  const auto found = std::ranges::lower_bound(blocks, height, {}, &KeptBlock::height);
  return found != blocks.end() && found->height == height ? &*found : nullptr;
}

std::span<const KeptBlock> LedgerState::above(std::uint64_t height) const {
  return {std::ranges::upper_bound(blocks, height, {}, &KeptBlock::height), blocks.end()};
}

std::span<const KeptBlock> LedgerState::with_contents() const {
  return {std::ranges::partition_point(blocks, [](const KeptBlock& block) { return block.serial == 0; }),
          blocks.end()};
}

ChainHead LedgerState::chain_head() const {
  ChainHead shown{.height = height(), .final_height = head.final_height};
  if (head.makers_epoch) shown.makers = Roster{*head.makers_epoch, head.makers};
  if (blocks.empty()) return shown;
  shown.hash = blocks.back().hash;
  // An imported block is dated by the old program's clock. That keeps expired what it had called so, until
  // the snapshot comes, but it makes nothing final.
  shown.time = blocks.back().date();
  if (head.needs_snapshot) return shown;
  if (const std::size_t finals = blocks.size() - above(head.final_height).size(); finals > 0)
    shown.final_time = blocks[finals - 1].date();
  return shown;
}

ChainState LedgerState::chain_state() const {
  ChainState state{.newest = {height(), chain_head().hash},
                   .final_height = head.final_height,
                   .needs_snapshot = head.needs_snapshot};
  if (head.needs_snapshot) return state;
  const std::size_t recent =
      std::min({above(head.final_height).size() + 1, blocks.size(), ChainState::kMostRecent});
  for (const KeptBlock& block : std::span(blocks).last(recent))
    state.recent.push_back({block.height, block.hash});
  return state;
}

bool LedgerState::may_have_had(BlockMark block) const {
  if (block.height == 0 || blocks.empty()) return block.height == 0;
  if (block.height < blocks.front().height) return head.era == 0 || block.mark >> 32 == head.era;
  const KeptBlock* kept = at(block.height);
  return kept != nullptr && kept->mark == block.mark;
}

Minute LedgerState::skipped_through() const {
  // Imported blocks have no spends, and no time of their own.
  Minute latest = head.needs_snapshot && height() > 0 ? ~Minute{0} : head.skipped_through;
  for (const KeptBlock& block : blocks) latest = std::max(latest, block.skipped_through);
  return latest;
}

const KeptBlock* LedgerState::older_than(std::chrono::minutes age) const {
  const auto is_old = [&](const KeptBlock& block) { return block.date() + age < blocks.back().date(); };
  const auto found = std::find_if(blocks.rbegin(), blocks.rend(), is_old);
  return found != blocks.rend() ? &*found : nullptr;
}

PolicyData LedgerState::account(const Sender& key) const {
  const auto row = view ? view->get(Table::kAccounts, key) : std::nullopt;
  return row ? decode_row<PolicyData>(row) : PolicyData{};
}

void LedgerState::visit_accounts(const std::function<bool(const AccountUpdate&)>& visit,
                                 const Sender& from) const {
  if (!view) return;
  view->scan_from(Table::kAccounts, {}, from, [&](ByteView key, ByteView value) {
    return visit({decode_row<Sender>(key), decode_row<PolicyData>(value)});
  });
}

std::optional<SpendRow> LedgerState::spend_of(const Header& header) const {
  std::optional<SpendRow> found;
  if (blocks.empty()) return found;
  view->scan(Table::kSpends, spend_hash_of(header), [&](ByteView key, ByteView value) {
    const auto row = decode_row<SpendRow>(value);
    const KeptBlock* block = at(row.height);
    const bool stands = block != nullptr && block->serial == load<SpendKey>(key, 0).serial.value();
    if (stands && (!found || (row.confirms(header.id) && !found->confirms(header.id)))) found = row;
    return true;
  });
  return found;
}

}  // namespace larkspur::store
