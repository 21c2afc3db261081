// Why a link ended, or a dial failed.
#pragma once

#include <cstdint>
#include <string_view>

namespace larkspur {

enum class CloseReason : std::uint8_t {
  kUnresolved,
  kUnreachable,
  // These two would end a dial to any address.
  kNoProxy,
  kProxyRefused,
  // These are a proxy's word on one address, or on one way there.
  kProxyGaveUp,
  kProxyForbids,
  kOnionAbsent,
  kOnionLocked,
  kOnionMisspelt,
  // The far end's doing, or ours.
  kTimedOut,
  kHungUp,
  kNotLarkspur,
  kOtherVersion,
  kOtherNetwork,
  kImpostor,
  kBadFrame,
  kBadMessage,
  kOversizedOutput,
  kException,
  kSilent,
  kMisbehaved,
  kSelf,
  kDuplicate,
  kNoRoom,
  kBanned,
  kNoLastingAddress,
};
std::string_view describe(CloseReason reason);
// Whether dialling the same address again at once would only end the same way.
bool is_lasting(CloseReason reason);

}  // namespace larkspur
