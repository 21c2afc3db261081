// The simplest chain that wallets can pay on: accounts, and blocks of the payments that it was shown. It is
// pure. `StandInChain` settles only what a scenario has planned, and this settles anybody's payments.
//
// A block confirms each payer's payments in the order of their nonces, with no gaps, for as long as its money
// lasts. Of two with one nonce, the first to be shown wins. The payee gets the amount, and the fee is burnt.
// No block is ever dropped.
#pragma once

#include <map>

#include "chain/larkspur_chain.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur::lab {

using Balances = std::map<PublicKey, std::uint64_t>;

class BlockMaker {
 public:
  // The first block states these balances. A payment waits `confirm_after` from when it was shown.
  explicit BlockMaker(const Balances& balances, Duration confirm_after = {});

  // The payment must be valid. Repeats do no harm.
  void show(const RawTx& payment, Time now);
  Block make_block(Now now);

  std::uint64_t height() const { return height_; }
  std::vector<AccountUpdate> accounts() const;

 private:
  struct Waiting {
    Header header;
    PublicKey payee{};
    std::uint64_t amount = 0;
    std::uint64_t fee = 0;
    Time since;
  };

  Duration confirm_after_;
  std::map<PublicKey, Account> accounts_;
  // By payer and nonce, and then in the order shown.
  std::multimap<std::pair<PublicKey, std::uint64_t>, Waiting> waiting_;
  std::uint64_t height_ = 0;
  BlockHash tip_{};
};

}  // namespace larkspur::lab
