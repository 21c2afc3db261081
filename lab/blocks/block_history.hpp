// Every block so far, dropped ones too, kept once; and the ledger of a node that has taken the first few.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "lab/blocks/made_block.hpp"
#include "lab/blocks/settlements.hpp"
#include "larkspur/relay.hpp"

namespace larkspur::lab {

// Many threads may read it, while none adds to it.
class BlockHistory {
 public:
  struct Entry {
    MadeBlock block;
    BlockNumber parent = 0;
    BlockNumber newest_final = 0;
    // What a relay is told.
    std::optional<Rollback> rollback{};  // if its parent is not the block before it
    Block settled{};
  };

  // In the order in which they were made. A block drops those at its height and above.
  void add(MadeBlock block);
  // For a long run on real nodes, which need only the blocks that they lack. This lets go of what the blocks
  // before that one hold, and `confirmed` is no longer kept up. No later block may drop any.
  void forget_before(BlockNumber block);
  bool keeps(BlockNumber block) const { return block >= first_kept_; }
  const Entry& operator[](BlockNumber block) const { return entries_[block - 1]; }
  BlockNumber size() const { return static_cast<BlockNumber>(entries_.size()); }

  Account account(const PublicKey& key, BlockNumber as_of) const;
  std::vector<AccountUpdate> all_accounts(BlockNumber as_of) const;
  bool confirmed(const TxId& id, BlockNumber as_of) const;

 private:
  struct Hash {
    std::size_t operator()(const PublicKey& key) const { return load<std::size_t>(key, 0); }
  };
  struct Version {
    BlockNumber from = 0;
    Account account;
  };

  Rollback drop_blocks_after(BlockNumber parent, BlockNumber by);

  std::deque<Entry> entries_;
  BlockNumber first_kept_ = 0;
  std::vector<BlockNumber> standing_{0};  // by height
  boost::unordered_flat_map<PublicKey, std::vector<Version>, Hash> accounts_;
  // By an id's bytes.
  boost::unordered_flat_map<PublicKey, boost::container::small_vector<Settling, 1>, Hash> confirmations_;
};

class LedgerView final : public ChainView {
 public:
  explicit LedgerView(const BlockHistory& history, std::uint64_t idle_accounts = 0)
      : history_(history), idle_accounts_(idle_accounts) {}

  // The history must have the next block. A node's shell tells its relay in the same way.
  void take_next_block(Now now, Relay& relay, bool newest);
  // The two halves of that. The first gives nothing unless the next block drops some.
  const Rollback* go_back();
  const Block& advance();
  // Without telling a relay.
  void move_to(BlockNumber block) { taken_ = tip_ = block; }
  BlockNumber taken() const { return taken_; }

  std::uint64_t height() const override { return tip_ == 0 ? 0 : history_[tip_].block.height; }
  ChainHead chain_head() const override;
  PolicyData account(const PublicKey& key) const override { return history_.account(key, tip_); }
  bool confirmed(const TxId& id) const override { return history_.confirmed(id, tip_); }
  const MadeBlock* block_at(std::uint64_t height) const override;
  std::vector<AccountUpdate> all_accounts() const override { return history_.all_accounts(tip_); }
  AccountCursor accounts_by_key() const override;

 private:
  const BlockHistory& history_;
  std::uint64_t idle_accounts_;  // only a snapshot has them
  BlockNumber taken_ = 0;
  BlockNumber tip_ = 0;  // the same, except between `go_back` and `advance`
};

}  // namespace larkspur::lab
