#include "store/ledger/verdict.hpp"

namespace larkspur::store {

LedgerVerdict verdict_of(const LedgerState& state, const Chain& chain, const Header& header,
                         const PolicyData& account, bool trusts_accounts) {
  using enum LedgerVerdict::Kind;
  const bool is_spent = chain.is_spent(header, account);
  if (trusts_accounts && !is_spent) return {state.height() > 0 ? kUnspent : kUnknown};
  if (const auto spend = state.spend_of(header))
    return {spend->confirms(header.id) ? kConfirmed : kReplaced, spend->height};
  const bool may_be_forgotten = header.expiry <= state.head.forgotten_through;
  const bool may_be_skipped = header.expiry <= state.skipped_through();
  if (is_spent)
    return may_be_forgotten || may_be_skipped ? LedgerVerdict{}
                                              : LedgerVerdict{kReplaced, state.height(), true};
  if (may_be_skipped && !chain.accounts_show_spends()) return {kUnknown};
  return {may_be_forgotten ? kUnspentOrForgotten : kUnspent};
}

}  // namespace larkspur::store
