// What the chain has done with a payment. It is computed from one commit of the ledger, and no clock has a
// say.
//
// The spends decide: a payment is confirmed if a block spent its conflict key on it, and replaced if on
// another, or if it failed. If only the account shows the key as spent, the payment is replaced too, unless a
// block that the ledger has skipped or forgotten could have taken it.
#pragma once

#include "larkspur/chain.hpp"
#include "store/ledger/ledger_state.hpp"

namespace larkspur::store {

struct LedgerVerdict {
  enum class Kind : std::uint8_t {
    kUnspent,
    kUnspentOrForgotten,  // whoever has heard of every block since it came knows that it is unspent
    kUnknown,
    kReplaced,
    kConfirmed,
  };

  bool is_settled() const { return kind >= Kind::kReplaced; }

  Kind kind = Kind::kUnknown;
  std::uint64_t height = 0;    // of the block that settled it
  bool is_by_account = false;  // nothing else shows that, so the height is the newest block's
};

// `account` is the sender's in that state. It `trusts_accounts` if one that shows a conflict key as unused
// proves that, which saves reading the disk. It throws as `LedgerState::spend_of` does.
LedgerVerdict verdict_of(const LedgerState& state, const Chain& chain, const Header& header,
                         const PolicyData& account, bool trusts_accounts);

}  // namespace larkspur::store
