// The payments of a run. There are few payers and payees, so that payments meet.
#pragma once

#include <bitset>

#include "chain/larkspur_chain.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur::model {

inline constexpr std::size_t kPayers = 3;
inline constexpr std::size_t kShops = 2;  // the first payees. One more is never followed.
inline constexpr std::size_t kMostPayments = 128;

// Of payments, by their numbers.
using PaymentSet = std::bitset<kMostPayments>;

struct Payment {
  std::size_t number = 0;
  std::size_t payer = 0;
  std::size_t payee = 0;
  std::uint64_t nonce = 0;
  std::uint64_t cost = 0;  // amount and fee
  Duration expiry{};       // a date, on a whole minute

  bool is_rival_of(const Payment& other) const {
    return number != other.number && payer == other.payer && nonce == other.nonce;
  }
};

struct SignedPayment : Payment {
  explicit SignedPayment(const Payment& terms);

  RawTx raw;
  std::string id;  // in hex
};
using Payments = std::vector<SignedPayment>;

const std::string& payer_key(std::size_t payer);
std::string payee_key(std::size_t payee);

}  // namespace larkspur::model
