// An event of a shop's stream, and a place in that stream. docs/shops.md says what each event means.
#pragma once

#include "larkspur/chain.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur {

// These numbers are on disk.
enum class EventType : std::uint8_t {
  kStart,
  kSeen,
  kCovered,
  kUncovered,
  kConflict,
  kConfirmed,
  kReplaced,
  kExpired,
  kUnsettled,
  kGap,
  kSafe,
  kLateKey,  // a gap in one watch
  kUnknown,
  kPledged,
};

// The shops' streams are numbered from 0, in the order in which they began.
using StreamNumber = std::uint32_t;
// In place of a stream's number: each stream that there is at the time gets the event.
inline constexpr StreamNumber kEveryStream = UINT32_MAX;

struct Event {
  EventType type = EventType::kStart;
  StreamNumber stream = 0;
  TxId id;                       // the payment's
  std::optional<RawTx> payment;  // only in `kSeen`
  std::vector<TxId> others;      // in `kConflict` the rivals, and in `kGap` some of the missed payments
  // The confirming block, in `kGap`, `kLateKey` and `kConfirmed`.
  std::uint64_t height = 0;
  // In `kGap`, how many they are. With 0, the snapshot at `height` is incomplete, or the ledger was reset
  // if that is 0 too.
  std::uint64_t count = 0;
  std::optional<BlockHash> hash;  // in `kConfirmed`, if the block had one
  // Only a watch keeps these two.
  Recipient payee{};
  std::uint64_t previous = 0;  // the `seq` of the payment's last event before this
  bool awaited = false;        // in `kGap`: a connected peer may yet send some of them
};

// Names one event of one stream. As it stands, it is the place before the first.
struct Cursor {
  // Drawn at each start of the node. An event of another disk, or one that a restored backup never had, may
  // have the same `seq`, but it has another `run`. The stream's number is added, so another's has too.
  std::uint32_t run = 0;
  std::uint64_t seq = 0;

  bool operator==(const Cursor&) const = default;
};

struct LoggedEvent {
  Cursor cursor;
  std::int64_t at_ms = 0;
  Event event;
  std::uint64_t reached = 0;  // in a watch: the highest block that the ledger had ever had by then
};

struct EventPage {
  enum class Gap : std::uint8_t { kNone, kTooOld, kUnknownCursor };

  Gap gap = Gap::kNone;  // why the page does not start where it was asked to
  Cursor start;          // the place before its first event
  std::vector<LoggedEvent> events;
  bool more = false;
};

}  // namespace larkspur
