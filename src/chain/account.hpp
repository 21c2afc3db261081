// What the ledger of an `AccountChain` keeps for each key.
#pragma once

#include "larkspur/transaction.hpp"

namespace larkspur {

using PublicKey = Sender;

struct Account {
  std::uint64_t balance = 0;
  std::uint64_t next_nonce = 0;  // every nonce below this is spent

  static Account of(const PolicyData& data) { return {data[0], data[1]}; }
  operator PolicyData() const { return {balance, next_nonce}; }  // NOLINT(google-explicit-constructor)
  bool operator==(const Account&) const = default;
};

}  // namespace larkspur
