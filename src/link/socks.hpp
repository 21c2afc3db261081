// Asks a SOCKS5 proxy for a connection (RFC 1928 and 1929), with no I/O.
//
// A name goes to the proxy as it is, so that no look-up shows whom we dial. Tor gives different
// credentials different circuits. So a request has random ones of its own, unless it is meant to share a
// circuit.
//
// The proxy is no more trusted than a peer. It can make us read 266 bytes, and never any of the peer's.
#pragma once

#include "link/address.hpp"
#include "link/close_reason.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

class SocksRequest {
 public:
  static CircuitTag fresh_circuit();
  explicit SocksRequest(Address target, const CircuitTag& circuit = fresh_circuit())
      : target_(std::move(target)), circuit_(circuit) {}

  // Until `granted`: send `to_say`, read exactly `wanted` bytes, and give those to `hear`.
  const Bytes& to_say() const { return to_say_; }
  std::size_t wanted() const { return wanted_; }
  tl::expected<void, CloseReason> hear(ByteView answer);
  // What it means if the proxy hangs up now. Tor does so to a request that it holds when it stops.
  CloseReason hung_up() const {
    return stage_ < Stage::kVerdict ? CloseReason::kProxyRefused : CloseReason::kProxyGaveUp;
  }
  bool granted() const { return stage_ == Stage::kGranted; }
  // Whether the proxy has let us in, so that `to_say` names the target.
  bool may_connect() const { return stage_ == Stage::kVerdict; }
  bool logged_in() const { return logged_in_; }  // it asked for the credentials

 private:
  enum class Stage : std::uint8_t { kMethod, kLogin, kVerdict, kBoundName, kBoundRest, kGranted };

  void await(Stage stage, std::size_t size, Bytes to_say = {});
  tl::expected<void, CloseReason> hear_verdict(ByteView answer);

  Address target_;
  CircuitTag circuit_;
  bool logged_in_ = false;
  Stage stage_ = Stage::kMethod;
  Bytes to_say_{5, 2, 0, 2};  // version 5, and two methods: none, and a name with a password
  std::size_t wanted_ = 2;
};

}  // namespace larkspur
