// What the relay asks of its shell, besides talking to peers.
#pragma once

#include "larkspur/protocol/endpoint.hpp"

namespace larkspur {
namespace action {

// Add to the outbox, sync, and then call `outbox_synced`.
struct Save {
  Transaction transaction;
};

// Remove from the outbox. No hurry, and no harm if a crash undoes it.
struct Retire {
  TxId id;
};

// Answer every wallet that waits for this id.
struct Acknowledge {
  TxId id;
};

// Keep these for `Recovered::first_hops`.
struct RememberFirstHops {
  std::vector<AddressKey> addresses;
};

// Tell shops that the block at this height confirmed a payment that no peer could supply. The payment may
// still arrive later. After a restart the same gap may be reported again.
struct ReportGap {
  std::uint64_t height = 0;
  TxId id;
};

}  // namespace action

using Action = std::variant<action::Save, action::Retire, action::Acknowledge, action::RememberFirstHops,
                            action::ReportGap>;

}  // namespace larkspur
