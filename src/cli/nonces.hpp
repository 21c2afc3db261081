// What a wallet has signed with each nonce, and which it uses next.
//
// A chain may settle a payer's nonces only in order, so a gap would strand every later payment. Hence the
// lowest free nonce is used. One that the chain has not spent is free again once its payment is over.
#pragma once

#include <map>
#include <vector>

#include "chain/larkspur_chain.hpp"

namespace larkspur {

struct NonceUse {
  std::uint64_t nonce = 0;
  Minute expiry = 0;                   // the latest of its spends
  std::optional<RawTx> payment;        // none if the file does not have it
  std::optional<RawTx> replacement{};  // its bump or its cancellation
  std::string order{};                 // its id
  // A final block has given its nonce to another, or its owner has given it up.
  bool given_up = false;
  // An older program took a refusal for its end, and freed its nonce. It may be confirmed all the same.
  bool struck_out = false;

  // The payment and then its replacement, as far as it has them.
  std::vector<RawTx> spends() const;
  // Those that the wallet may send again, the newest first.
  std::vector<RawTx> wanted() const;
  // Whether a cancellation was signed.
  bool is_cancelled() const;
  // The id is in hex, and may be only its start.
  bool has(std::string_view id) const;
};
using NonceUses = std::map<std::uint64_t, NonceUse>;

struct NonceQuery {
  std::uint64_t next_nonce = 0;     // the chain's
  std::uint64_t pending_nonce = 0;  // the pool has payments up to here, perhaps from a copy of the wallet
  // Payments that expired by then, at or above `next_nonce`, are surely dead. 0 where no chain can say so.
  Minute dead_through = 0;
  bool is_stale = false;             // the ledger may lack the block that spent a nonce
  Network network = Network::kTest;  // each has nonces of its own
};

// A stale ledger may only extend the highest that was used.
std::uint64_t choose_nonce(const NonceUses& holders, const NonceQuery& query);

ByteView memo_in(const RawTx& payment);
// The payee, the amount and the memo.
bool have_same_terms(const RawTx& one, const RawTx& other);

}  // namespace larkspur
