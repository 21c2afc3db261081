// What `AccountPolicy` keeps for one payer: its spends in the pool, which of their nonces are covered or in
// doubt, and when the clock may next change that. account_policy.hpp defines those words.
#pragma once

#include "chain/fee_bands.hpp"
#include "chain/pending_spends.hpp"
#include "larkspur/policy.hpp"

namespace larkspur {

struct KeyedEntry {
  std::uint64_t conflict_key = 0;
  Position position = 0;
};

// Handles are positions.
struct PayerSpends {
  // A covered spend has from 2 to 65 minutes left. The present minute has begun, so it doesn't count as one.
  static constexpr Minute kLeastMinutesAhead = 3;
  static constexpr Minute kMostMinutesAhead = 65;

  // How far `FeeMarket` has followed its run.
  struct Run {
    static constexpr FeeBand kNoBid = UINT16_MAX;

    std::uint64_t spent = 0;
    std::uint32_t length = 0;  // in nonces
    FeeBand lowest = kNoBid;
  };

  // A block may come in pieces, its accounts last. So a confirmed spend stays here, and counts against the
  // balance, until the account has moved past it.
  PendingSpends pending;
  std::vector<SpendsByNonce::Entry> others;   // set aside, spent with no verdict, or awaiting a review
  std::uint64_t first_in_doubt = UINT64_MAX;  // for a rival in the pool, and not in `HeardSpends`
  std::uint64_t first_untimely = UINT64_MAX;  // for its own expiry
  std::optional<KeyedEntry> lowest_aside;
  Run run;
  std::uint64_t covered_end = 0;  // the lowest nonce that is not covered
  Minute review_at = ~Minute{0};  // when time alone may first change any of this
  bool queued = false;            // for a review

  static bool in_time_for_cover(const Spend& spend, Minute now);
  const SpendsByNonce::Entry& add_pending(const Spend& spend, Position position, Minute now);
  void add_other(const Spend& spend, Position position);
  void add_aside(const Spend& spend, Position position);
  // An incomplete snapshot has spent its nonce. It casts no doubt on the later ones, and a fork may reopen
  // it.
  void add_spent(const Spend& spend, Position position);
};

}  // namespace larkspur
