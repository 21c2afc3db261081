// Which nonce a wallet uses next, worked out from the lines that follow the key in its file:
//
//   used-nonce N EXPIRY    a payment was signed with N
//   free-nonce N           and the node refused it for good
//
// A chain may settle a payer's nonces only in order, so a gap would strand every later payment. Hence the
// lowest free nonce is used. One that the chain has not spent is free again once its payment has expired.
#pragma once

#include "chain/larkspur_chain.hpp"

namespace larkspur {

struct NonceQuery {
  std::uint64_t next_nonce = 0;  // the chain's
  // Payments that expired by then, at or above `next_nonce`, are surely dead. 0 where no chain can say so.
  Minute dead_through = 0;
};

// A line that a crash cut short counts as a use of the next nonce.
std::uint64_t choose_nonce(std::string_view lines, const NonceQuery& query);
std::string used_nonce_line(std::uint64_t nonce, Minute expiry);
std::string free_nonce_line(std::uint64_t nonce);

}  // namespace larkspur
