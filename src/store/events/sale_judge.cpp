#include "store/events/sale_judge.hpp"

namespace larkspur::store {

SaleJudge::SaleJudge(const Chain& chain, const LedgerState& ledger, bool trusts_accounts, std::uint64_t step,
                     BranchChange change)
    : chain_(chain), ledger_(ledger), trusts_accounts_(trusts_accounts), step_(step), change_(change) {}

void SaleJudge::add(const Step& step) {
  spends_.reserve(step.accounts.size());
  accounts_.reserve(step.accounts.size());
  for (const StepBlock& block : step.blocks) {
    for (const auto* bodies : {&block.transactions, &block.failed}) {
      for (const RawTx& raw : *bodies)
        spends_.try_emplace({raw.header().sender, raw.header().conflict_key},
                            SpendRow{raw.id().fingerprint(), block.height, bodies == &block.failed});
    }
  }
  for (const auto& [key, account] : step.accounts) accounts_.try_emplace(key, account);
}

bool SaleJudge::concerns(const Sale& sale) const {
  if (spends_.contains({sale.sender, sale.conflict_key})) return true;
  const auto changed = accounts_.find(sale.sender);
  return changed != accounts_.end() && chain_.is_spent(sale.header(), changed->second) ==
                                           (sale.verdict.kind == SaleVerdict::Kind::kUnspent);
}

PolicyData SaleJudge::account(const Sender& key) const {
  const auto changed = accounts_.find(key);
  return changed != accounts_.end() ? changed->second : ledger_.account(key);
}

SaleVerdict SaleJudge::at(SaleVerdict::Kind kind, std::uint64_t height) const {
  const KeptBlock* block = kind == SaleVerdict::Kind::kConfirmed ? ledger_.at(height) : nullptr;
  return {kind, height, step_, block != nullptr ? block->hash : BlockHash{}};
}

// A snapshot has skipped its block. Either that is known to be an ancestor, or it is so old that no snapshot
// would bring it, and shops get a gap.
bool SaleJudge::outlasts_its_block(const SaleVerdict& dropped) const {
  return dropped.height <= ledger_.head.inherited_through ||
         (dropped.kind == SaleVerdict::Kind::kConfirmed && dropped.height < change_.oldest_kept &&
          dropped.height <= ledger_.height() && ledger_.at(dropped.height) == nullptr);
}

SaleVerdict SaleJudge::of(const Sale& sale, const PolicyData& account) const {
  using enum SaleVerdict::Kind;
  const Header header = sale.header();
  const bool could_be_spent = sale.lacks_sender || may_be_spent(header, account);
  SaleVerdict so_far = sale.verdict;
  if (is_dropped(so_far) && could_be_spent && outlasts_its_block(so_far)) return so_far;
  // The next snapshot need not reach back so far. So nothing more is said of it, unless that does.
  if (ledger_.is_reset() && so_far.kind == kConfirmed && so_far.height < change_.oldest_kept)
    return {kConfirmed, 0, so_far.step, so_far.hash};
  if (is_dropped(so_far)) so_far = {};
  if (so_far.kind == kConfirmed) return so_far;
  // No spend can be matched to a sale with no sender.
  if (sale.lacks_sender) return so_far.kind == kReplaced ? so_far : SaleVerdict{kUnknown};

  using Found = LedgerVerdict::Kind;
  const auto in_step = spends_.find({sale.sender, sale.conflict_key});
  const LedgerVerdict found =
      in_step == spends_.end()
          ? verdict_of(ledger_, chain_, header, account, trusts_accounts_)
          : LedgerVerdict{in_step->second.confirms(sale.id) ? Found::kConfirmed : Found::kReplaced,
                          in_step->second.height};
  if (found.kind == Found::kConfirmed) return at(kConfirmed, found.height);
  if (so_far.kind == kReplaced && could_be_spent) return so_far;
  if (found.kind == Found::kReplaced) return at(kReplaced, found.height);
  const bool is_unspent =
      found.kind == Found::kUnspent || (found.kind == Found::kUnspentOrForgotten && so_far.kind == kUnspent);
  return {is_unspent ? kUnspent : kUnknown};
}

}  // namespace larkspur::store
