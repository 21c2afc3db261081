// The simplest chain that wallets can pay on: accounts, and blocks of the payments that a node proposes. It
// is pure. `StandInChain` settles only what a scenario has planned, and this settles anybody's payments.
//
// A block takes its proposal in order, but checks each payment's nonce, funds and expiry for itself. The
// payee gets the amount, and the fee is burnt. Every block is final.
#pragma once

#include <deque>
#include <map>

#include "lab/blocks/made_block.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur::lab {

using Balances = std::map<PublicKey, std::uint64_t>;

class BlockMaker final : public ChainView {
 public:
  // A payment waits `confirm_after` from when it was first proposed. The newest `kept` blocks are kept.
  BlockMaker(const Balances& balances, Duration confirm_after, std::size_t kept);

  // The payments must be valid.
  const MadeBlock& make_block(Now now, std::span<const RawTx> proposal, std::optional<Roster> makers = {});
  // Whether no block can take it any more.
  bool is_over(const RawTx& payment) const;

  std::uint64_t height() const override { return blocks_.empty() ? 0 : blocks_.back().height; }
  PolicyData account(const PublicKey& key) const override;
  const MadeBlock* block_at(std::uint64_t height) const override;
  std::vector<AccountUpdate> all_accounts() const override;

 private:
  struct Waiting {
    RawTx payment;
    Time since;
    std::chrono::sys_seconds newest_block;  // then
  };

  Duration confirm_after_;
  std::size_t kept_;
  std::map<PublicKey, Account> accounts_;
  std::map<TxId, Waiting> waiting_;
  std::deque<MadeBlock> blocks_;
};

inline std::chrono::sys_seconds block_time(Now now) {
  return std::chrono::sys_seconds(std::chrono::minutes(now.minute) + std::chrono::seconds(now.second));
}

}  // namespace larkspur::lab
