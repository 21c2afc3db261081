// A ready-made mempool for a chain whose accounts have a balance and count their transactions. Derive from
// `AccountChain` in place of `Chain`, and have `read` fill in the header so:
//
//   header.conflict_key = nonce;     // a new account's first is 0, and blocks use them in order
//   header.terms = {amount, fee};    // both leave the payer's balance
//
// The pool then takes only what a payer can afford, and only with a fee of at least one coin for each byte.
// The node chooses the best block, suggests fees, takes replacements, and as a maker pledges sales.
// The chain's steps give each account's `balance` and `next_nonce`. docs/chains/embedding.md
#pragma once

#include "larkspur/node.hpp"

namespace larkspur {

class AccountChain : public Chain {
 public:
  using Chain::Chain;

  // The amount plus the fee must fit in 64 bits. If you add rules, call this too.
  std::optional<Invalid> check(const RawTx& transaction) const override;
  std::unique_ptr<Policy> make_policy(const Policy::Context& context) const override;
  // `payer`, any `recipient` as `payee`, `amount`, `fee` and `nonce`.
  void describe(const RawTx& transaction, JsonFields& fields) const override;
  bool is_spent(const Header& header, const PolicyData& account) const override;
};

// As `NodeProgram::of`, with the accounts, /v1/fees and the answers to refusals. You may change it before you
// run it. A `set_up` of your own must give an `AccountChain`. Without `checks_accounts`, all are funded.
NodeProgram account_node(const AccountChain& chain);

inline int run_node(int argc, const char* const* argv, const AccountChain& chain) {
  return run_node(argc, argv, account_node(chain));
}

}  // namespace larkspur
