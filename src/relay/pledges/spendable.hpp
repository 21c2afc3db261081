// What a maker reads of the ledger and the pool, when it signs and when it drafts.
#pragma once

#include "larkspur/policy.hpp"
#include "relay/pledges/marks.hpp"

namespace larkspur {

struct Spendable {
  const Settings& settings;
  const Pool& pool;
  const Ledger& ledger;
  Policy& policy;

  // The pool's entries for this slot, whatever their fates.
  std::vector<Position> entries_in(const Slot& slot) const {
    return pool.conflicts({.sender = slot.sender, .conflict_key = slot.key});
  }

  // The open one that ranks highest, among those that `rank` gives a rank.
  std::optional<Transaction> best_in(const Slot& slot, const auto& rank) const {
    std::optional<Transaction> best;
    decltype(rank(Header{})) highest;
    for (const Position position : entries_in(slot)) {
      const auto raw = entry_at(pool, position).fate == Fate::kOpen ? pool.body(position) : std::nullopt;
      if (!raw || slot_of(raw->header()) != slot || rank(raw->header()) <= highest) continue;
      highest = rank(raw->header());
      best = Transaction::checked_earlier(*raw);
    }
    return best;
  }

  std::uint64_t next_key(const PolicyData& account) const { return policy.next_key(account).value_or(0); }

  // With an open ledger, a chain need not state the accounts that its blocks have changed.
  PolicyData account(const Sender& sender) const {
    PolicyData account = ledger.account(sender);
    while (!settings.chain_ledger) {
      const std::vector<Position> entries = entries_in({sender, next_key(account)});
      const auto settled =
          std::ranges::find_if(entries, [&](Position each) { return is_settled(entry_at(pool, each).fate); });
      const auto raw = settled != entries.end() ? pool.body(*settled) : std::nullopt;
      const auto after = raw ? policy.account_after(raw->header(), account) : std::nullopt;
      if (!after) break;
      account = *after;
    }
    return account;
  }
};

}  // namespace larkspur
