// The simplest chain that wallets can pay on: accounts, and blocks of the payments that a node proposes. It
// is pure. `StandInChain` settles only what a scenario has planned, and this settles anybody's payments.
//
// A block takes the latest proposal in its order, but checks each payment's nonce, funds and expiry for
// itself. The payee gets the amount, and the fee is burnt. No block is ever dropped.
#pragma once

#include <map>

#include "chain/larkspur_chain.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur::lab {

using Balances = std::map<PublicKey, std::uint64_t>;

class BlockMaker {
 public:
  // The first block states these balances. A payment waits `confirm_after` from when it was proposed.
  explicit BlockMaker(const Balances& balances, Duration confirm_after = {});

  // It forgets any earlier proposal. Returns the ids whose payments it has yet to be shown.
  std::vector<TxId> propose(std::vector<TxId> ids, Time now);
  // The payment must be valid.
  void show(const RawTx& payment);
  Block make_block(Now now);

  std::uint64_t height() const { return height_; }
  std::vector<AccountUpdate> accounts() const;

 private:
  struct Waiting {
    std::optional<RawTx> payment;
    Time since;
  };

  Duration confirm_after_;
  std::map<PublicKey, Account> accounts_;
  std::vector<TxId> proposal_;
  std::map<TxId, Waiting> waiting_;
  std::uint64_t height_ = 0;
  BlockHash tip_{};
};

}  // namespace larkspur::lab
