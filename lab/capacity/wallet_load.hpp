// The wallets at one node. They post each payment when it is due, whether or not earlier ones have an answer.
#pragma once

#include <map>

#include "lab/capacity/workload.hpp"

namespace larkspur::lab {

struct WalletLoad {
  std::uint16_t api_port = 0;
  // A payer always uses the same node: the one whose `number` is its account's, modulo `nodes`.
  std::uint32_t number = 0;
  std::uint32_t nodes = 1;
  std::size_t connections = 0;  // at most
  bool batches = true;          // of what falls due in 20 ms
};

// An answer that is neither the payment's id nor a problem with a code is counted under this.
inline constexpr const char* kWrongAnswer = "(a wrong answer, or none)";

// Returns the refusals by their code, once every payment has its answer. Nothing is sent twice.
std::map<std::string, std::size_t> send_from_wallets(Workload& workload, const WalletLoad& wallets);

}  // namespace larkspur::lab
