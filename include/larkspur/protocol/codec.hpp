// Peer messages to and from bytes. One message travels in one encrypted frame.
#pragma once

#include "larkspur/chain.hpp"
#include "larkspur/protocol/messages.hpp"

namespace larkspur::wire {

// What the link adds to each message: a two-byte length and secretstream's tag and authenticator.
inline constexpr std::size_t kFrameOverhead = 2 + 17;
inline constexpr std::size_t kMaxMessageSize = 65'535 - 17;
// What each side sends before its first frame: protocol, versions, network, a fresh key, a stream header.
inline constexpr std::size_t kHandshakeSize = 9 + 32 + 24;

Type type_of(const Message& message);
// Appends the message to `out`.
void encode(const Message& message, Bytes& out);
// What `encode` would append, counted by the same code.
std::size_t encoded_size(const Message& message);
// Nothing, unless `bytes` are exactly one message within its limits. Allocates in proportion to `bytes`.
// A type that this program does not know gives an `Unknown`.
std::optional<Message> decode(const Chain& chain, ByteView bytes);

}  // namespace larkspur::wire
