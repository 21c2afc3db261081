// Brings accounts into memory before the event loop needs them, on a node whose ledger is too large to hold.
#pragma once

#include <functional>

#include "larkspur/transaction.hpp"

namespace larkspur {

struct AccountReads {
  // Whether the sender's account must be fetched before this is judged. That must not depend on what is in
  // memory, or on any stem.
  std::function<bool(const RawTx&)> is_needed = [](const RawTx&) { return false; };
  // It calls `done` from the event loop, later. Strangers' reads never hold up anybody else's.
  std::function<void(std::vector<Sender> keys, bool for_stranger, std::function<void()> done)> fetch;
};

}  // namespace larkspur
