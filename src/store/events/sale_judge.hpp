// Computes what the chain has done with a sale, as of one step.
//
// That is ledger/verdict.hpp's, but a sale is followed for longer than the ledger keeps spends. So a verdict
// outlasts its block's spends, though not its block.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/disk/fresh_hasher.hpp"
#include "store/events/shop_rows.hpp"
#include "store/ledger/verdict.hpp"

namespace larkspur::store {

class SaleJudge {
 public:
  // `step` is as in `SaleVerdict`. All must outlive it.
  SaleJudge(const Chain& chain, const LedgerState& ledger, bool trusts_accounts, std::uint64_t step,
            BranchChange change = {});

  // The ledger's view lacks this step's spends and accounts.
  void add(const Step& step);

  const LedgerState& ledger() const { return ledger_; }
  const BranchChange& change() const { return change_; }
  // Whether the step has dropped its block.
  bool is_dropped(const SaleVerdict& verdict) const {
    return verdict.height > change_.keep && verdict.step != step_;
  }
  // Whether the step has spent its nonce, or changed its account in a way that matters.
  bool concerns(const Sale& sale) const;
  PolicyData account(const Sender& key) const;
  // False only if no block can have confirmed it.
  bool may_be_spent(const Header& header, const PolicyData& account) const {
    return !trusts_accounts_ || chain_.is_spent(header, account);
  }
  SaleVerdict at(SaleVerdict::Kind kind, std::uint64_t height) const;
  SaleVerdict of(const Sale& sale, const PolicyData& account) const;

 private:
  struct Spend {
    Sender sender{};
    std::uint64_t conflict_key = 0;

    bool operator==(const Spend&) const = default;
  };

  bool outlasts_its_block(const SaleVerdict& dropped) const;

  const Chain& chain_;
  const LedgerState& ledger_;
  bool trusts_accounts_;
  std::uint64_t step_;
  BranchChange change_;
  boost::unordered_flat_map<Spend, SpendRow, SaltedHasher> spends_{0, FreshHasher()};
  boost::unordered_flat_map<Sender, PolicyData, SaltedHasher> accounts_{0, FreshHasher()};
};

}  // namespace larkspur::store
