// The encryption of one link, with no I/O: libsodium's key exchange, and a secretstream each way.
//
//   greeting  "LSP", lowest and highest version, network (4), a fresh X25519 key (32)   each side, at once
//   header    secretstream's (24)                                     each side, on the other's greeting
//   frame     length (2, little-endian), one sealed message (+ 17)    from then on
//
// The link uses the highest version that both ends speak. Each stream's key is the BLAKE2b of both greetings,
// keyed with crypto_kx's session key. So if a greeting is rewritten in transit, to force an old version for
// example, no frame opens.
//
// Those keys are never used twice, and authenticate nobody. So there is no identity to recognise a node by.
// An attacker who sits on the path from the first byte can be the peer, as any stranger can.
//
// But a dialler that has *pinned* the listener's lasting key begins with "LSK". As in Noise's pattern NK, a
// second exchange, between its fresh key and that one, then goes into both streams' keys. The listener's
// header is followed by a proof (32) that it has them. The lasting key is never sent.
//
// A peer can make it cost two key exchanges, and then work in proportion to the bytes that it sends.
#pragma once

#include <sodium.h>
#include <tl/expected.hpp>

#include "larkspur/chain.hpp"
#include "larkspur/protocol/codec.hpp"
#include "link/link_key.hpp"

namespace larkspur {

class SecureChannel {
 public:
  enum class Role : std::uint8_t { kDialler, kListener };
  enum class Error : std::uint8_t { kNotLarkspur, kOtherVersion, kOtherNetwork, kBadKey, kImpostor };
  using Key = LinkKey;
  // Both may be null, and must outlast the handshake.
  struct LastingKeys {
    const LinkKey* pinned;   // for a dialler: the far end must prove that it has this
    const LinkKeyPair* own;  // for a listener
  };

  // Appends the greeting to `out`.
  SecureChannel(Role role, NetworkName network, Bytes& out, wire::VersionRange versions = wire::kVersions,
                LastingKeys lasting = {});
  SecureChannel(const SecureChannel&) = delete;
  SecureChannel& operator=(const SecureChannel&) = delete;
  ~SecureChannel();

  // Takes what it can use from the front of `in`, says how much that was, and appends any answer to `out`.
  tl::expected<std::size_t, Error> shake(ByteView in, Bytes& out);
  bool established() const { return stage_ == Stage::kEstablished; }
  // That is a round trip before the dialler is `established`.
  bool can_seal() const { return stage_ != Stage::kAwaitingGreeting; }
  wire::Version version() const { return version_; }  // once established
  // Whether `other` is this channel's far end: the node has dialled itself.
  bool faces(const SecureChannel& other) const { return established() && theirs_.key == other.ours_.key; }

  // Appends the frame for a message of at most wire::kMaxMessageSize.
  void seal(ByteView message, Bytes& out);
  // The size of the frame that `in` begins with, once enough has arrived to tell.
  static std::optional<std::size_t> frame_size(ByteView in);
  // Replaces `message`. False if the frame was altered, repeated or out of order.
  [[nodiscard]] bool unseal(ByteView frame, Bytes& message);

 private:
  enum class Stage : std::uint8_t { kAwaitingGreeting, kAwaitingHeader, kEstablished };
  using Protocol = std::array<std::uint8_t, 3>;
  static constexpr Protocol kWithAnybody{'L', 'S', 'P'};
  static constexpr Protocol kWithPinned{'L', 'S', 'K'};
  struct Greeting {
    Protocol protocol = kWithAnybody;
    wire::VersionRange versions;
    NetworkName network{};
    Key key{};
  };

  std::optional<Error> take_greeting(ByteView in, Bytes& out);
  bool agree_on_keys(Bytes& out);

  Role role_;
  LastingKeys lasting_;
  Stage stage_ = Stage::kAwaitingGreeting;
  wire::Version version_ = 0;
  Greeting ours_;
  Greeting theirs_;
  Key secret_{};  // the exchange's secret key, and then the receiving stream's until its header comes
  Key awaited_proof_{};
  crypto_secretstream_xchacha20poly1305_state sending_{};
  crypto_secretstream_xchacha20poly1305_state receiving_{};
};

}  // namespace larkspur
