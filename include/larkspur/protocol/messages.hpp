// Everything that peers say to each other. docs/protocol.md gives the bytes and the rules.
#pragma once

#include <variant>

#include "larkspur/protocol/net_address.hpp"
#include "larkspur/protocol/versions.hpp"
#include "larkspur/transaction.hpp"

namespace larkspur::wire {

// The id space is cut into 32 slices, and a set of them is a bit mask.
using Slices = std::uint32_t;
inline constexpr unsigned kSliceCount = 32;
inline constexpr Slices kAllSlices = ~Slices{0};
inline unsigned slice_index(ShortId id) { return static_cast<std::uint32_t>(id) % kSliceCount; }
inline Slices slice_of(ShortId id) { return Slices{1} << slice_index(id); }

inline constexpr std::size_t kMaxShortIds = 4096;  // in one message
inline constexpr std::size_t kMaxFullIds = 1024;
inline constexpr std::size_t kMaxBodies = 512;
inline constexpr std::size_t kMaxMinutes = 128;
inline constexpr std::size_t kMaxDigests = 15'000;
inline constexpr std::size_t kMaxTallyBuckets = 4096;
inline constexpr std::size_t kMaxConfirmedIds = 1024;
inline constexpr std::size_t kMaxPrefixMatches = 16;  // more would take over 2^60 signatures to grind
inline constexpr std::size_t kMaxAddresses = 512;
inline constexpr std::size_t kMaxNews = 64;  // addresses, in the whole life of a link

// The first byte of a message. A type that has been released is never given another meaning.
using Type = std::uint8_t;

// The relay's first message on a link.
struct Hello {
  static constexpr Type kType = 0;
  bool listens = false;    // the sender is a public node. Only a claim, so no stem route depends on it.
  std::uint64_t salt = 0;  // keys the checksums that the sender makes on this link
  Features features = 0;   // bits that the receiver does not know are ignored
};

// Sent when there has been nothing else to say for a while.
struct KeepAlive {
  static constexpr Type kType = 1;
};

// Transactions in their stem phase.
struct Stem {
  static constexpr Type kType = 2;
  std::vector<RawTx> transactions;
};

// How the sender wants to hear of what enters the receiver's pool. It replaces the last one.
struct Subscribe {
  static constexpr Type kType = 3;
  Slices push = 0;       // send these bodies unasked
  Slices offer = 0;      // name these promptly
  bool tallies = false;  // account for everything in tallies
  // About the sender: how long after the bulk of the network it expects to get a transaction.
  std::uint8_t lag_centiseconds = 0;
  bool operator==(const Subscribe&) const = default;
};

// Transactions that the sender's pool holds.
struct Offer {
  static constexpr Type kType = 4;
  enum class Kind : std::uint8_t {
    kFresh,     // lately added to the pool
    kItemized,  // the answer to `Itemize`
    kPage,      // catch-up, with more to come
    kLastPage,
  };
  Kind kind = Kind::kFresh;
  std::vector<ShortId> short_ids;
  std::uint32_t checksum = 0;  // over the fingerprints behind `short_ids`; it exposes a collision
  std::vector<TxId> ids;
};

// Asks for bodies from the receiver's pool.
struct Request {
  static constexpr Type kType = 5;
  bool backlog = false;  // part of a catch-up, so fresh transactions go first
  std::vector<ShortId> short_ids;
  std::vector<TxId> ids;
};

// The part of a `Request` that the sender's pool lacks, for example because it has expired since the offer.
struct NotFound {
  static constexpr Type kType = 23;
  std::vector<ShortId> short_ids;
  std::vector<TxId> ids;
};

// Transactions in their fluff phase, pushed or requested.
struct Bodies {
  static constexpr Type kType = 6;
  std::vector<RawTx> transactions;
};

// An offer's checksum did not add up: asks for the full ids behind these.
struct GetFullIds {
  static constexpr Type kType = 7;
  std::vector<ShortId> short_ids;
};

// A few bits for each transaction that the sender's pool took since its last tally. See
// relay/tallies/tally.hpp.
struct Tally {
  static constexpr Type kType = 8;
  std::uint8_t number = 0;  // counts up, and wraps
  std::uint32_t salt = 0;
  std::vector<std::uint64_t> buckets;  // none if the pool took nothing
};

// These buckets of a tally could not be explained: asks for an offer of what is in them.
struct Itemize {
  static constexpr Type kType = 9;
  std::uint8_t number = 0;
  std::vector<std::uint16_t> buckets;
};

// Starts a catch-up: asks for a `Summary`.
struct GetSummary {
  static constexpr Type kType = 10;
};

// The sender's pool, by expiry minute.
struct Summary {
  static constexpr Type kType = 11;
  struct Row {
    Minute expiry = 0;
    std::uint32_t count = 0;
    std::uint64_t sum = 0;
    bool operator==(const Row&) const = default;
  };
  std::vector<Row> rows;
};

// The minutes of a `Summary`, each cut into buckets. Asks for offers of the buckets that differ.
struct Digests {
  static constexpr Type kType = 12;
  struct Row {
    Minute expiry = 0;
    std::vector<std::uint32_t> buckets;
  };
  std::vector<Row> rows;
};

// Asks for the next page of a catch-up.
struct NextPage {
  static constexpr Type kType = 13;
};

// The sender holds more than it can name: suggests that the receiver start a catch-up.
struct ResyncHint {
  static constexpr Type kType = 14;
};

// Whether the sender's pool has no room for new payments. Until it says so, it has room.
struct Full {
  static constexpr Type kType = 19;
  bool full = false;
};

// What a discovering node says first on a connection that it dialled. See peers/discovery.hpp.
struct Introduce {
  static constexpr Type kType = 15;
  enum class Purpose : std::uint8_t {
    kVisit,  // it hangs up after the answer
    kLink,
    kLinkUrgently,  // it has few peers, and others have turned it away
  };
  Purpose purpose = Purpose::kVisit;
  std::uint16_t wanted = 0;  // the most addresses to answer with
  NetAddress listens_at;  // all zero for a home node; only a port, if it is at the address that it dials from
};

// Public nodes that have answered the sender.
struct Addresses {
  static constexpr Type kType = 16;
  enum class Kind : std::uint8_t {
    kGoodbye,  // answers an `Introduce`: the visit is over, or there is no room
    kWelcome,  // answers an `Introduce`: this is now a link, and each side sends its `Hello`
    kNews,     // unasked, on such a link
  };
  Kind kind = Kind::kGoodbye;
  std::vector<NetAddress> addresses;
};

// Asks for payments that a block confirmed and the sender lacks. One may be open at a time.
struct GetConfirmed {
  static constexpr Type kType = 20;
  std::vector<std::uint64_t> prefixes;  // the first eight bytes of each id
};

// Part of the answer to `GetConfirmed`. The sender's pool holds no match besides those in the whole answer.
struct Confirmed {
  static constexpr Type kType = 21;
  bool last = false;
  std::vector<RawTx> transactions;
};

// The sender has fetched confirmed payments, so a receiver that still lacks some may ask again.
struct MoreConfirmed {
  static constexpr Type kType = 22;
};

// A message of any other type, perhaps from a newer node. It is charged as waste and skipped.
struct Unknown {
  Type type = UINT8_MAX;
  Bytes fields;
};

// The order means nothing on the wire, but `Unknown` stays last.
using Message = std::variant<Hello, KeepAlive, Stem, Subscribe, Offer, Request, Bodies, GetFullIds, Tally,
                             Itemize, GetSummary, Summary, Digests, NextPage, ResyncHint, Full, Introduce,
                             Addresses, GetConfirmed, Confirmed, MoreConfirmed, NotFound, Unknown>;

}  // namespace larkspur::wire
