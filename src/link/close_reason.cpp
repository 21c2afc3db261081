#include "link/close_reason.hpp"

namespace larkspur {

std::string_view describe(CloseReason reason) {
  switch (reason) {
    case CloseReason::kUnresolved:
      return "its name does not resolve";
    case CloseReason::kUnreachable:
      return "it is unreachable";
    case CloseReason::kNoProxy:
      return "the proxy cannot be reached";
    case CloseReason::kProxyRefused:
      return "the proxy refused, or does not speak SOCKS5";
    case CloseReason::kProxyGaveUp:
      return "the proxy found no way there";
    case CloseReason::kProxyForbids:
      return "the proxy's rules, or its exit's, forbid that address";
    case CloseReason::kOnionAbsent:
      return "no such onion service is running";
    case CloseReason::kOnionLocked:
      return "the onion service wants a key that Tor lacks";
    case CloseReason::kOnionMisspelt:
      return "Tor says that this is no valid onion address";
    case CloseReason::kTimedOut:
      return "the handshake timed out";
    case CloseReason::kHungUp:
      return "it hung up";
    case CloseReason::kNotLarkspur:
      return "it does not speak this protocol";
    case CloseReason::kOtherVersion:
      return "it shares no version of the protocol with us";
    case CloseReason::kOtherNetwork:
      return "it is on another network";
    case CloseReason::kImpostor:
      return "it does not have the key that is pinned for it";
    case CloseReason::kBadFrame:
      return "a frame was corrupt";
    case CloseReason::kBadMessage:
      return "it sent a malformed message";
    case CloseReason::kOversizedOutput:
      return "a message of ours did not fit a frame";
    case CloseReason::kException:
      return "this node failed on a message to or from it";
    case CloseReason::kSilent:
      return "it fell silent";
    case CloseReason::kMisbehaved:
      return "it broke the protocol";
    case CloseReason::kSelf:
      return "it is this very node";
    case CloseReason::kDuplicate:
      return "there is a link to it already";
    case CloseReason::kNoRoom:
      return "there is no free slot";
    case CloseReason::kBanned:
      return "it is on the ban list";
    case CloseReason::kNoLastingAddress:
      return "it answers at a link-local or unspecified address, which only --connect can use";
  }
  return {};
}

bool is_lasting(CloseReason reason) {
  return reason == CloseReason::kBadMessage || reason == CloseReason::kMisbehaved ||
         reason == CloseReason::kSelf || reason == CloseReason::kDuplicate ||
         reason == CloseReason::kOtherNetwork || reason == CloseReason::kOtherVersion;
}

}  // namespace larkspur
