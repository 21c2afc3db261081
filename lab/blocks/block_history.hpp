// Every block so far, dropped ones too, kept once; and the ledger of a node that has taken the first few.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "chain/larkspur_chain.hpp"
#include "lab/blocks/settlements.hpp"
#include "larkspur/relay.hpp"

namespace larkspur::lab {

// Many threads may read it, while none adds to it.
class BlockHistory {
 public:
  struct Entry {
    Block block;
    BlockNumber parent = 0;
    std::optional<Rollback> rollback{};  // if its parent is not the block before it
  };

  // In the order in which they were made. A block drops those at its height and above.
  void add(Block block);
  const Entry& operator[](BlockNumber block) const { return entries_[block - 1]; }

  Account account(const PublicKey& key, BlockNumber as_of) const;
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
  std::vector<BlockNumber> standing_{0};  // by height
  boost::unordered_flat_map<PublicKey, std::vector<Version>, Hash> accounts_;
  // By an id's bytes.
  boost::unordered_flat_map<PublicKey, boost::container::small_vector<Settling, 1>, Hash> confirmations_;
};

class LedgerView final : public Ledger {
 public:
  explicit LedgerView(const BlockHistory& history) : history_(history) {}

  // The history must have the next block. A node's shell tells its relay in the same way.
  void take_next_block(Now now, Relay& relay);
  // The two halves of that. The first gives nothing unless the next block drops some.
  const Rollback* go_back();
  const Block& advance();
  void forget_everything() { taken_ = tip_ = 0; }
  BlockNumber taken() const { return taken_; }
  // Its chain, in order of height.
  std::vector<const Block*> blocks() const;

  std::uint64_t height() const override { return tip_ == 0 ? 0 : history_[tip_].block.height; }
  PolicyData account(const PublicKey& key) const override { return history_.account(key, tip_); }
  bool confirmed(const TxId& id) const override { return history_.confirmed(id, tip_); }

 private:
  const BlockHistory& history_;
  BlockNumber taken_ = 0;
  BlockNumber tip_ = 0;  // the same, except between `go_back` and `advance`
};

}  // namespace larkspur::lab
