#include "link/socks.hpp"

#include <sodium.h>

namespace larkspur {
namespace {

constexpr std::uint8_t kVersion = 5, kLoginVersion = 1;
constexpr std::uint8_t kNoLogin = 0, kLogin = 2;
constexpr std::uint8_t kConnect = 1;
constexpr std::uint8_t kIpv4 = 1, kName = 3, kIpv6 = 4;
constexpr std::uint8_t kSuccess = 0;
constexpr std::size_t kPortSize = 2;

void add(Bytes& out, const auto& bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void add_with_length(Bytes& out, const std::string& text) {
  out.push_back(static_cast<std::uint8_t>(text.size()));
  add(out, text);
}

Bytes login_for(const CircuitTag& circuit) {
  Bytes login{kLoginVersion};
  add_with_length(login, to_hex(circuit));
  add_with_length(login, to_hex(circuit));
  return login;
}

Bytes connect_to(const Address& target) {
  const auto literal = target.literal();
  const std::uint8_t kind = !literal ? kName : literal->address().is_v4() ? kIpv4 : kIpv6;
  Bytes request{kVersion, kConnect, 0, kind};
  if (kind == kName) add_with_length(request, target.host);
  if (kind == kIpv4) add(request, literal->address().to_v4().to_bytes());
  if (kind == kIpv6) add(request, literal->address().to_v6().to_bytes());
  add(request, Bytes{static_cast<std::uint8_t>(target.port >> 8), static_cast<std::uint8_t>(target.port)});
  return request;
}

// RFC 1928's codes, and from 0xf0 those that Tor adds with `ExtendedErrors`. Tor has more causes than codes,
// so no code but one shows that other addresses would fail too.
CloseReason meaning_of_reply(std::uint8_t code) {
  switch (code) {
    case 7:  // it does not make connections
      return CloseReason::kProxyRefused;
    case 2:  // an exit's policy, or Tor's own, such as `SafeSocks`
    case 8:  // this kind of address
      return CloseReason::kProxyForbids;
    case 4:     // the exit found no such name, or no route
    case 5:     // the far end refused
    case 0xf2:  // the onion service did not take the introduction
    case 0xf3:  // or did not come to the rendezvous
    case 0xf7:  // or the introduction timed out
      return CloseReason::kUnreachable;
    case 0xf0:  // its descriptor was not found
    case 0xf1:  // or is invalid
      return CloseReason::kOnionAbsent;
    case 0xf4:  // the client's key is missing
    case 0xf5:  // or wrong
      return CloseReason::kOnionLocked;
    case 0xf6:
      return CloseReason::kOnionMisspelt;
    default:  // 1, 3 and 6: a circuit broke, none could be had, or time ran out
      return CloseReason::kProxyGaveUp;
  }
}

}  // namespace

CircuitTag SocksRequest::fresh_circuit() {
  CircuitTag circuit{};
  randombytes_buf(circuit.data(), circuit.size());
  return circuit;
}

void SocksRequest::await(Stage stage, std::size_t size, Bytes to_say) {
  stage_ = stage;
  wanted_ = size;
  to_say_ = std::move(to_say);
}

tl::expected<void, CloseReason> SocksRequest::hear(ByteView answer) {
  if (stage_ == Stage::kVerdict) return hear_verdict(answer);
  if (stage_ == Stage::kBoundRest) {
    await(Stage::kGranted, 0);
  } else if (stage_ == Stage::kBoundName) {
    await(Stage::kBoundRest, answer[0] + kPortSize);
  } else if (stage_ == Stage::kMethod && answer[0] == kVersion && answer[1] == kLogin) {
    logged_in_ = true;
    await(Stage::kLogin, 2, login_for(circuit_));
  } else if (stage_ == Stage::kMethod ? answer[0] == kVersion && answer[1] == kNoLogin
                                      : answer[1] == kSuccess) {
    await(Stage::kVerdict, 4, connect_to(target_));
  } else {
    return tl::unexpected(CloseReason::kProxyRefused);
  }
  return {};
}

// It ends with the address that the proxy dialled from, which is of no use to us.
tl::expected<void, CloseReason> SocksRequest::hear_verdict(ByteView answer) {
  if (answer[0] != kVersion) return tl::unexpected(CloseReason::kProxyRefused);
  if (answer[1] != kSuccess) return tl::unexpected(meaning_of_reply(answer[1]));
  if (answer[3] == kName) {
    await(Stage::kBoundName, 1);
  } else if (answer[3] == kIpv4 || answer[3] == kIpv6) {
    await(Stage::kBoundRest, (answer[3] == kIpv4 ? 4 : 16) + kPortSize);
  } else {
    return tl::unexpected(CloseReason::kProxyRefused);
  }
  return {};
}

}  // namespace larkspur
