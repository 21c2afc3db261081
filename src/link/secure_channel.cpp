#include "link/secure_channel.hpp"

#include <algorithm>
#include <bit>

namespace larkspur {
namespace {

constexpr std::size_t kHeaderSize = crypto_secretstream_xchacha20poly1305_HEADERBYTES;
constexpr std::size_t kLengthSize = sizeof(std::uint16_t);
constexpr std::size_t kSealSize = crypto_secretstream_xchacha20poly1305_ABYTES;

// The simulator charges these sizes.
static_assert(kLengthSize + kSealSize == wire::kFrameOverhead);
static_assert(wire::kMaxMessageSize + kSealSize == UINT16_MAX);

std::uint8_t* extend(Bytes& out, std::size_t size) {
  out.resize(out.size() + size);
  return out.data() + out.size() - size;
}

}  // namespace

SecureChannel::SecureChannel(Role role, NetworkName network, Bytes& out, wire::VersionRange versions,
                             LastingKeys lasting)
    : role_(role), lasting_(lasting), ours_{.versions = versions} {
  static_assert(sizeof(Greeting) + kHeaderSize == wire::kHandshakeSize);
  ours_.network = network;
  if (lasting.pinned != nullptr) ours_.protocol = kWithPinned;
  crypto_kx_keypair(ours_.key.data(), secret_.data());
  std::memcpy(extend(out, sizeof ours_), &ours_, sizeof ours_);
}

SecureChannel::~SecureChannel() {
  sodium_memzero(secret_.data(), secret_.size());
  sodium_memzero(&sending_, sizeof sending_);
  sodium_memzero(&receiving_, sizeof receiving_);
}

std::optional<SecureChannel::Error> SecureChannel::take_greeting(ByteView in, Bytes& out) {
  theirs_ = load<Greeting>(in, 0);
  if (theirs_.network != ours_.network) return Error::kOtherNetwork;
  const auto common = wire::highest_common(ours_.versions, theirs_.versions);
  if (!common) return Error::kOtherVersion;
  version_ = *common;
  if (theirs_.key == ours_.key || !agree_on_keys(out)) return Error::kBadKey;
  return std::nullopt;
}

bool SecureChannel::agree_on_keys(Bytes& out) {
  // The second of each pair counts only if the key is pinned.
  using Pair = std::array<Key, 2>;
  struct {
    Pair receive, send;  // from the fresh keys, and from the lasting one
    Pair bound;          // a stream's key, and its proof
  } keys{};
  const bool dials = role_ == Role::kDialler;
  const auto greetings = dials ? std::array{ours_, theirs_} : std::array{theirs_, ours_};
  const bool is_pinned = greetings[0].protocol == kWithPinned;
  const auto exchange = [&](std::size_t index, const Key& own, const Key& secret, const Key& other) {
    return (dials ? crypto_kx_client_session_keys : crypto_kx_server_session_keys)(
               keys.receive[index].data(), keys.send[index].data(), own.data(), secret.data(),
               other.data()) == 0;
  };
  if (!exchange(0, ours_.key, secret_, theirs_.key)) return false;
  if (is_pinned && !(dials ? exchange(1, ours_.key, secret_, *lasting_.pinned)
                           : exchange(1, lasting_.own->key, lasting_.own->secret, theirs_.key)))
    return false;
  const auto transcript = std::bit_cast<std::array<std::uint8_t, sizeof greetings>>(greetings);
  const auto bind = [&](const Pair& session) {
    const std::size_t size = is_pinned ? sizeof(Pair) : sizeof(Key);
    crypto_generichash(reinterpret_cast<std::uint8_t*>(&keys.bound), size, transcript.data(),
                       transcript.size(), reinterpret_cast<const std::uint8_t*>(&session), size);
  };
  bind(keys.receive);
  secret_ = keys.bound[0];
  awaited_proof_ = keys.bound[1];
  bind(keys.send);
  crypto_secretstream_xchacha20poly1305_init_push(&sending_, extend(out, kHeaderSize), keys.bound[0].data());
  if (is_pinned && !dials) std::ranges::copy(keys.bound[1], extend(out, sizeof(Key)));
  sodium_memzero(&keys, sizeof keys);
  return true;
}

tl::expected<std::size_t, SecureChannel::Error> SecureChannel::shake(ByteView in, Bytes& out) {
  std::size_t taken = 0;
  if (stage_ == Stage::kAwaitingGreeting) {
    const auto may_be = [&](const Protocol& protocol) {
      const auto [theirs, known] = std::ranges::mismatch(in, protocol);
      return theirs == in.end() || known == protocol.end();
    };
    const bool can_prove = role_ == Role::kListener && lasting_.own != nullptr;
    if (!may_be(kWithAnybody) && !(can_prove && may_be(kWithPinned)))
      return tl::unexpected(Error::kNotLarkspur);
    if (in.size() < sizeof(Greeting)) return 0;
    if (const auto error = take_greeting(in, out)) return tl::unexpected(*error);
    taken = sizeof(Greeting);
    stage_ = Stage::kAwaitingHeader;
  }
  const std::size_t proof_size = lasting_.pinned != nullptr ? sizeof awaited_proof_ : 0;
  if (stage_ == Stage::kAwaitingHeader && in.size() >= taken + kHeaderSize + proof_size) {
    if (sodium_memcmp(in.data() + taken + kHeaderSize, awaited_proof_.data(), proof_size) != 0)
      return tl::unexpected(Error::kImpostor);
    crypto_secretstream_xchacha20poly1305_init_pull(&receiving_, &in[taken], secret_.data());
    sodium_memzero(secret_.data(), secret_.size());
    taken += kHeaderSize + proof_size;
    stage_ = Stage::kEstablished;
  }
  return taken;
}

void SecureChannel::seal(ByteView message, Bytes& out) {
  const auto length = static_cast<std::uint16_t>(message.size() + kSealSize);
  std::uint8_t* frame = extend(out, kLengthSize + length);
  std::memcpy(frame, &length, kLengthSize);
  crypto_secretstream_xchacha20poly1305_push(&sending_, frame + kLengthSize, nullptr, message.data(),
                                             message.size(), nullptr, 0,
                                             crypto_secretstream_xchacha20poly1305_TAG_MESSAGE);
}

std::optional<std::size_t> SecureChannel::frame_size(ByteView in) {
  if (in.size() < kLengthSize) return std::nullopt;
  return kLengthSize + load<std::uint16_t>(in, 0);
}

bool SecureChannel::unseal(ByteView frame, Bytes& message) {
  if (frame.size() <= wire::kFrameOverhead) return false;
  message.resize(frame.size() - wire::kFrameOverhead);
  return crypto_secretstream_xchacha20poly1305_pull(&receiving_, message.data(), nullptr, nullptr,
                                                    &frame[kLengthSize], frame.size() - kLengthSize, nullptr,
                                                    0) == 0;
}

}  // namespace larkspur
