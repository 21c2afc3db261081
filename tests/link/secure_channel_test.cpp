#include "link/secure_channel.hpp"

#include <gtest/gtest.h>

#include "chain/larkspur_chain.hpp"

namespace larkspur {
namespace {

using Role = SecureChannel::Role;
using Error = SecureChannel::Error;

struct Side {
  Side(Role role, Network network, wire::VersionRange versions = wire::kVersions,
       SecureChannel::LastingKeys lasting = {})
      : channel(role, larkspur_chain(network).traits().network, sent, versions, lasting) {}

  // Reads what the other side has sent, up to `end`.
  tl::expected<std::size_t, Error> hear(const Side& other, std::size_t end = SIZE_MAX) {
    const auto taken =
        channel.shake(ByteView(other.sent).first(std::min(end, other.sent.size())).subspan(read), sent);
    read += taken.value_or(0);
    return taken;
  }
  Bytes frame(const Bytes& message) {
    Bytes out;
    channel.seal(message, out);
    return out;
  }
  std::optional<Bytes> open(const Bytes& sealed) {
    Bytes message;
    return channel.unseal(sealed, message) ? std::optional(message) : std::nullopt;
  }

  Bytes sent;
  std::size_t read = 0;
  SecureChannel channel;
};

struct Pair {
  void shake() {
    ASSERT_TRUE(listener.hear(dialler) && dialler.hear(listener) && listener.hear(dialler));
    ASSERT_TRUE(dialler.channel.established() && listener.channel.established());
  }
  Side dialler{Role::kDialler, Network::kTest};
  Side listener{Role::kListener, Network::kTest};
};

const Bytes kMessage{1, 2, 3, 4, 5, 6, 7, 8};

TEST(SecureChannel, CarriesMessagesBothWaysInTheSizesThatTheSimulatorCharges) {
  Pair pair;
  pair.shake();
  EXPECT_EQ(pair.dialler.sent.size(), wire::kHandshakeSize);
  EXPECT_EQ(pair.listener.sent.size(), wire::kHandshakeSize);
  for (const std::size_t size : {std::size_t{1}, std::size_t{300}, wire::kMaxMessageSize}) {
    const Bytes message(size, 7);
    const Bytes frame = pair.dialler.frame(message);
    EXPECT_EQ(frame.size(), size + wire::kFrameOverhead);
    EXPECT_EQ(SecureChannel::frame_size(frame), frame.size());
    EXPECT_EQ(pair.listener.open(frame), message);
    EXPECT_EQ(pair.dialler.open(pair.listener.frame(message)), message);
  }
}

TEST(SecureChannel, ShakesHandsOneByteAtATime) {
  Pair pair;
  for (std::size_t end = 1; end <= wire::kHandshakeSize; ++end) {
    EXPECT_FALSE(pair.dialler.channel.established());
    ASSERT_TRUE(pair.listener.hear(pair.dialler, end) && pair.dialler.hear(pair.listener, end));
  }
  EXPECT_EQ(pair.listener.open(pair.dialler.frame(kMessage)), kMessage);
}

struct PinnedPair {
  explicit PinnedPair(std::string_view listeners_secret) : held(LinkKeyPair::from_secret(listeners_secret)) {
    held.key = pinned;  // an impostor may know that much
  }
  LinkKey pinned = LinkKeyPair::from_secret("right").key;
  LinkKeyPair held;
  Side dialler{Role::kDialler, Network::kTest, wire::kVersions, {.pinned = &pinned}};
  Side listener{Role::kListener, Network::kTest, wire::kVersions, {.own = &held}};
};

TEST(SecureChannel, APinnedKeyIsProvedAndNeverSent) {
  PinnedPair pair("right");
  for (std::size_t end = 1; end <= wire::kHandshakeSize + sizeof(LinkKey); ++end) {
    EXPECT_FALSE(pair.dialler.channel.established());
    ASSERT_TRUE(pair.listener.hear(pair.dialler, end) && pair.dialler.hear(pair.listener, end));
  }
  EXPECT_EQ(pair.listener.open(pair.dialler.frame(kMessage)), kMessage);
  EXPECT_EQ(pair.dialler.open(pair.listener.frame(kMessage)), kMessage);
  for (const Side* side : {&pair.dialler, &pair.listener})
    EXPECT_TRUE(std::ranges::search(side->sent, pair.pinned).empty());
}

TEST(SecureChannel, AnImpostorIsNoticedAndCannotReadWhatWasSentBeforeThat) {
  PinnedPair pair("wrong");
  ASSERT_TRUE(pair.dialler.hear(pair.listener) && pair.listener.hear(pair.dialler));
  EXPECT_EQ(pair.listener.open(pair.dialler.frame(kMessage)), std::nullopt);
  EXPECT_EQ(pair.dialler.hear(pair.listener), tl::unexpected(Error::kImpostor));
  EXPECT_FALSE(pair.dialler.channel.established());
}

TEST(SecureChannel, NobodyOnThePathCanBorrowTheProofOrRemoveThePin) {
  PinnedPair borrowed("right");
  const Side middle(Role::kListener, Network::kTest);
  ASSERT_TRUE(borrowed.listener.hear(borrowed.dialler));
  std::ranges::copy(middle.sent, borrowed.listener.sent.begin());
  EXPECT_EQ(borrowed.dialler.hear(borrowed.listener), tl::unexpected(Error::kImpostor));

  PinnedPair unpinned("right");
  unpinned.dialler.sent[2] = 'P';
  ASSERT_TRUE(unpinned.listener.hear(unpinned.dialler));
  unpinned.listener.channel.seal(Bytes(100), unpinned.listener.sent);
  EXPECT_EQ(unpinned.dialler.hear(unpinned.listener), tl::unexpected(Error::kImpostor));
}

TEST(SecureChannel, SaysWhatIsWrongWithAGreeting) {
  for (const auto& [at, error] :
       {std::pair{0, Error::kNotLarkspur}, {3, Error::kOtherVersion}, {7, Error::kOtherNetwork}}) {
    Pair pair;
    pair.dialler.sent[at] ^= 2;
    EXPECT_EQ(pair.listener.hear(pair.dialler), tl::unexpected(error));
  }
}

TEST(SecureChannel, RefusesAZeroKeyAndItsOwnReflection) {
  Pair pair;
  EXPECT_EQ(pair.dialler.hear(pair.dialler), tl::unexpected(Error::kBadKey));
  std::fill(pair.dialler.sent.begin() + 9, pair.dialler.sent.end(), 0);
  EXPECT_EQ(pair.listener.hear(pair.dialler), tl::unexpected(Error::kBadKey));
}

TEST(SecureChannel, RewritingTheNetworkInTransitYieldsFramesThatDoNotOpen) {
  Side dialler(Role::kDialler, Network::kTest);
  Side listener(Role::kListener, Network::kLark);
  std::swap_ranges(dialler.sent.begin(), dialler.sent.begin() + 9, listener.sent.begin());
  ASSERT_TRUE(listener.hear(dialler) && dialler.hear(listener) && listener.hear(dialler));
  EXPECT_EQ(listener.open(dialler.frame(kMessage)), std::nullopt);
}

TEST(SecureChannel, AgreesOnTheHighestVersionInBothRangesOrRefuses) {
  for (unsigned digits = 0; digits < 256; ++digits) {
    const auto digit = [&](unsigned place) { return static_cast<wire::Version>(digits >> 2 * place & 3); };
    Pair pair{{Role::kDialler, Network::kTest, {digit(0), digit(1)}},
              {Role::kListener, Network::kTest, {digit(2), digit(3)}}};
    std::optional<wire::Version> best;
    for (wire::Version version = 0; version < 4; ++version) {
      if (digit(0) <= version && version <= digit(1) && digit(2) <= version && version <= digit(3))
        best = version;
    }
    if (!best) {
      EXPECT_EQ(pair.listener.hear(pair.dialler), tl::unexpected(Error::kOtherVersion));
      EXPECT_EQ(pair.dialler.hear(pair.listener), tl::unexpected(Error::kOtherVersion));
      continue;
    }
    pair.shake();
    EXPECT_EQ(pair.dialler.channel.version(), best);
    EXPECT_EQ(pair.listener.channel.version(), best);
    EXPECT_EQ(pair.listener.open(pair.dialler.frame(kMessage)), kMessage);
  }
}

TEST(SecureChannel, LoweringEitherHighestVersionInTransitYieldsFramesThatDoNotOpen) {
  for (const auto& [dialler, listener] : {std::pair{1, 2}, {2, 1}, {1, 1}}) {
    Pair pair{{Role::kDialler, Network::kTest, {1, 2}}, {Role::kListener, Network::kTest, {1, 2}}};
    pair.dialler.sent[4] = static_cast<wire::Version>(dialler);
    pair.listener.sent[4] = static_cast<wire::Version>(listener);
    pair.shake();
    EXPECT_EQ(pair.listener.open(pair.dialler.frame(kMessage)), std::nullopt);
    EXPECT_EQ(pair.dialler.open(pair.listener.frame(kMessage)), std::nullopt);
  }
}

TEST(SecureChannel, RejectsAFrameWithAnySealedByteAltered) {
  for (std::size_t at = 2; at < kMessage.size() + wire::kFrameOverhead; ++at) {
    Pair pair;
    pair.shake();
    Bytes frame = pair.dialler.frame(kMessage);
    frame[at] ^= 1;
    EXPECT_EQ(pair.listener.open(frame), std::nullopt) << at;
  }
}

TEST(SecureChannel, RejectsFramesThatAreShortReorderedReflectedOrRepeated) {
  Pair pair;
  pair.shake();
  const Bytes first = pair.dialler.frame(kMessage);
  const Bytes second = pair.dialler.frame(kMessage);
  EXPECT_EQ(pair.listener.open({0, 0}), std::nullopt);
  EXPECT_EQ(pair.listener.open(second), std::nullopt);
  EXPECT_EQ(pair.dialler.open(first), std::nullopt);
  EXPECT_EQ(pair.listener.open(first), kMessage);
  EXPECT_EQ(pair.listener.open(first), std::nullopt);
}

TEST(SecureChannel, TellsItsOwnFarEndFromAnother) {
  Pair pair, other;
  pair.shake();
  EXPECT_TRUE(pair.dialler.channel.faces(pair.listener.channel));
  EXPECT_FALSE(pair.dialler.channel.faces(other.listener.channel));
}

}  // namespace
}  // namespace larkspur
