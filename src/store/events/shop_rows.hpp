// The shops' rows, as they go to disk. Numbers in keys are big-endian, so that they sort.
//
//   table          key                           value
//   streams        (empty)                       `ShopNotes`
//                  stream                        `StreamHead`
//   keys           stream, key                   nothing: the watch follows this key
//                  stream, run                   that run's last `KeyChange` of the watch
//   events         stream, its last `seq`        `ChunkHead`, and then its events
//   open sales     id                            `Sale`, while memory holds it too
//   closed sales   id                            `Sale`
//   sale lists     `ListKey`                     `SaleList`: each closed sale is in just one
#pragma once

#include "store/events/event.hpp"
#include "store/ledger/ledger_rows.hpp"

namespace larkspur::store {

// Names a change of a watch's keys, as a `Cursor` names an event. A reader's place has the last, so that a
// restored backup which lacks it is noticed.
struct KeyChange {
  std::uint64_t run = 0;
  std::uint64_t number = 0;     // from 1
  std::uint64_t after_seq = 0;  // a disk that has any later event has this change too
};

// A stream follows one key for good, or is a *watch*, which has a name and any number of keys.
struct StreamHead {
  // An ended one has rows until it is swept.
  enum class Kind : std::uint8_t { kOfKey, kWatch, kEnded, kSwept };

  Recipient name{};           // its key, or the hash of a watch's name
  std::uint64_t last = 0;     // the `seq` of the last event that it has written
  std::uint64_t gaps = 0;     // how many of the shared gaps came before that event
  std::uint64_t dropped = 0;  // the `seq` of the last that has been deleted
  std::uint64_t bytes = 0;    // of those that are left
  // A watch may lack what the blocks up to these heights settled: for all its keys, and for the newest.
  std::uint64_t began_at = 0;
  std::uint64_t keys_began_at = 0;
  // While the pool is searched for its newest keys: `ShopNotes::key_changes` when they came.
  std::uint64_t searching = 0;
  KeyChange key_change{};
  std::uint32_t dropped_run = 0;
  Kind kind = Kind::kOfKey;
  std::array<std::uint8_t, 3> unused{};

  bool has_ended() const { return kind >= Kind::kEnded; }
};

// A gap concerns every stream, so it is written once, under `kEveryStream`. The others only count it.
struct SharedGaps {
  StreamHead head;
  std::uint64_t unshifted = 0;  // the gaps up to here show the same `run` to every stream
  std::uint64_t last_run = 0;

  std::uint64_t last_seq_of(const StreamHead& stream) const { return stream.last + head.last - stream.gaps; }
  // As an event of this stream would store it.
  std::uint32_t run_for(StreamNumber stream, std::uint64_t gap, std::uint64_t run) const {
    return static_cast<std::uint32_t>(run) - (gap <= unshifted ? stream : 0);
  }
};

// The pool has a log of its own, so this says which of its entries a start must look at.
struct PoolProgress {
  std::uint64_t looked_through = 0;  // each sale before this position has its row
  Minute logged_before = 0;          // so has each that the pool took, and that expires before this minute
  Minute unscanned_through = 0;      // the search for a new key may have missed what expires by then
};

// What a step has done to the branch.
struct BranchChange {
  std::uint64_t keep = UINT64_MAX;  // the blocks above are new
  std::uint64_t oldest_kept = 0;    // before the step, the ledger had forgotten the spends below this height
  std::uint64_t ancestors = 0;      // the closed sales up to here need no review
};

struct ShopNotes {
  // A snapshot has skipped the blocks in this range, whose confirmations stand as they were told.
  struct Unvouched {
    std::uint64_t above = UINT64_MAX;
    std::uint64_t through = 0;
    std::uint64_t before_step = 0;
  };

  SharedGaps gaps;
  PoolProgress pool;
  Unvouched unvouched;
  std::uint64_t steps = 1;
  std::uint64_t reached = 0;        // as in `LoggedEvent`
  std::uint64_t skipped_below = 0;  // the block after the last ones that the ledger skipped
  std::uint64_t reset_through = 0;  // the ledger's first height after its last reset; UINT64_MAX until then
  std::uint64_t key_changes = 0;    // ever, of all streams
  std::uint64_t closed_sales = 0;
  std::uint64_t settled_sales = 0;  // those of them that rest on a block
  std::uint64_t lists = 0;          // ever made
  Minute lapsed_through = 0;        // what expires by this minute has expired
  Minute rested_through = 0;        // no closed sale that is unconfirmed expires later
  // A snapshot may be larger than memory, so its events follow it. This stays until they all have.
  std::optional<BranchChange> unplayed;

  static void fields(auto& self, const auto& visit) {
    visit(self.gaps, self.pool, self.unvouched, self.steps, self.reached, self.skipped_below,
          self.reset_through, self.key_changes, self.closed_sales, self.settled_sales, self.lists,
          self.lapsed_through, self.rested_through, self.unplayed);
  }
};

using StreamKey = boost::endian::big_uint32_buf_t;
template <typename Rest>
struct KeyInStream {
  StreamKey stream;
  Rest rest;
};
using ChunkKey = KeyInStream<NumberKey>;

struct ChunkHead {
  std::uint64_t first_gap = 0;  // if not 0, it has no events, and stands for the shared gaps from this one on
  std::uint32_t count = 0;
  std::uint32_t last_run = 0;
};

// What the chain has done with a sale, as its streams were last told.
struct SaleVerdict {
  enum class Kind : std::uint8_t {
    kUnspent,
    kUnknown,  // a block that the node lacks may have confirmed it
    kReplaced,
    kConfirmed,
  };

  Kind kind = Kind::kUnspent;
  std::uint64_t height = 0;  // it stands as long as this block does; 0 if it rests on none
  std::uint64_t step = 0;    // `ShopNotes::steps` when it was found
  BlockHash hash{};          // of a confirming block, if that had one

  static void fields(auto& self, const auto& visit) { visit(self.kind, self.height, self.step, self.hash); }
  bool operator==(const SaleVerdict&) const = default;
};

enum class Told : std::uint8_t { kOpen, kCovered, kConfirmed, kReplaced, kExpired, kUnknown };

// What one stream has been told of a sale.
struct Telling {
  StreamNumber stream = 0;
  Told told = Told::kOpen;
  bool pledged = false;       // it is told so once, and that is never taken back
  bool has_moved = false;     // to another block, since it was told `confirmed`
  std::uint64_t rival = 0;    // the sum of the first bytes of those that it was last told of
  std::uint64_t last = 0;     // the `seq` of the sale's last event
  std::uint64_t reached = 0;  // the ledger's highest block by then
  bool safe = false;          // since its cover began; no disk keeps this

  static void fields(auto& self, const auto& visit) {
    visit(self.stream, self.told, self.pledged, self.has_moved, self.rival, self.last, self.reached);
  }
  bool is_open() const { return told <= Told::kCovered; }
};

struct ListKey {
  NumberKey height{0};  // of its sales' verdicts
  NumberKey serial{0};  // from 1
};

// A payment to a followed key. Its body is in its `seen` event.
struct Sale {
  TxId id;
  Sender sender{};
  std::uint64_t conflict_key = 0;
  Minute expiry = 0;
  Recipient payee{};
  SaleVerdict verdict{};
  std::vector<Telling> tellings{};
  ListKey list{};             // if it is closed
  bool lacks_sender = false;  // and conflict key, since the folder that it was imported from had lost them

  static void fields(auto& self, const auto& visit) {
    visit(self.id, self.sender, self.conflict_key, self.expiry, self.payee, self.verdict, self.tellings,
          self.list, self.lacks_sender);
  }
  Header header() const {
    return {.id = id, .sender = sender, .conflict_key = conflict_key, .expiry = expiry};
  }
  bool is_confirmed() const { return verdict.kind == SaleVerdict::Kind::kConfirmed; }
};

// By these a fork finds the closed sales of its blocks, and old ones are deleted.
struct SaleList {
  std::uint32_t mark = 0;  // the low half of `KeptBlock::mark`, at its height
  Minute expiry = 0;       // the latest
  std::vector<Fingerprint> ids;

  static void fields(auto& self, const auto& visit) { visit(self.mark, self.expiry, self.ids); }
};

}  // namespace larkspur::store
