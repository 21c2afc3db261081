// Every block so far, kept once, and the ledger of a node that has heard of the first few.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "lab/chain/timetable.hpp"
#include "relay/boundary/ledger.hpp"

namespace larkspur::lab {

// Many threads may read it, while none adds to it.
class BlockHistory {
 public:
  // In order of height.
  void add(Block block);
  Height height() const { return static_cast<Height>(blocks_.size()); }
  const Block& block(Height height) const { return blocks_[height - 1]; }

  Account account(const PublicKey& key, Height as_of) const;
  bool confirmed(const TxId& id, Height as_of) const;

 private:
  struct Hash {
    std::size_t operator()(const PublicKey& key) const { return load<std::size_t>(key, 0); }
  };
  struct Version {
    Height height = 0;
    Account account;
  };

  std::deque<Block> blocks_;
  boost::unordered_flat_map<PublicKey, std::vector<Version>, Hash> accounts_;
  boost::unordered_flat_map<PublicKey, Height, Hash> confirmed_in_;  // by an id's bytes
};

class LedgerView final : public Ledger {
 public:
  explicit LedgerView(const BlockHistory& history) : history_(history) {}

  // The history must have the next block.
  const Block& advance() { return history_.block(++height_); }
  const Block& block(Height height) const { return history_.block(height); }
  void forget_everything() { height_ = 0; }

  std::uint64_t height() const override { return height_; }
  Account account(const PublicKey& key) const override { return history_.account(key, height_); }
  bool confirmed(const TxId& id) const override { return history_.confirmed(id, height_); }

 private:
  const BlockHistory& history_;
  Height height_ = 0;
};

}  // namespace larkspur::lab
