// What a shell knows of pledges: what a maker of blocks keeps on disk and builds with, and what a shop's node
// can say of a payment. docs/chains/making-blocks.md has the makers' rules.
#pragma once

#include "larkspur/ledger.hpp"
#include "larkspur/protocol/random.hpp"

namespace larkspur {

// A payment that a maker has signed or built with. It takes no rival of that.
struct Mark {
  Transaction payment;
  bool pledged = false;  // its blocks must begin with it
};

// Marks that final blocks have settled, and that only the disk still holds.
struct Shelf {
  static constexpr std::uint64_t kInDoubt = UINT64_MAX;

  std::uint64_t number = 0;      // of the save that brought it
  std::uint64_t settled_by = 0;  // a height, or `kInDoubt` once the ledger has gone back below that
  std::uint64_t expiry = 0;      // the latest
};

struct RecalledShelf {
  std::uint64_t number = 0;
  std::optional<std::vector<Mark>> marks{};  // nothing if the disk has lost them
};

// What a maker's disk holds. It is all zero on a new one, and the relay then draws a key.
struct MakerMemory {
  RandomSeed secret{};
  std::uint64_t save = 0;     // the number of the last `MarksToSave`
  std::uint64_t sheet = 0;    // the number of the last sheet
  std::vector<Mark> marks{};  // of all the saves that are kept, the oldest first
  std::vector<Shelf> shelves{};
};

// One save. It must reach the disk whole or not at all, and none before an earlier one. Its `marks` are added
// to the disk's, and its other members replace the disk's.
struct MarksToSave : MakerMemory {
  std::uint64_t keep_from = 0;  // once it is synced, the saves with lower numbers may be deleted
  // The marks of a new shelf, if any. A shelf may be deleted once a save that does not list it is synced.
  std::vector<Mark> shelved{};
  std::optional<std::uint64_t> recall{};  // a shelf to read, for `Relay::marks_recalled`
};

// What a block may hold.
struct BlockDraft {
  std::vector<RawTx> payments{};  // in an order that the chain can confirm, the pledges first
  bool complete = false;          // no pledge was left out for want of room
  std::uint64_t save = 0;         // it must not leave the node until this one is synced
};

enum class NoDraft : std::uint8_t {
  kNotAMaker,    // it has no `Settings::block_bytes`, or the chain names makers and its key is not among them
  kStaleParent,  // that is not the ledger's newest block
  kNotYet,       // ask again: it is applying a block, recalling marks, or asking its peers for sheets
};

// Why an open payment is not pledged at this node. The first that applies is given.
enum class WaitingFor : std::uint8_t {
  kNoMakers,        // the chain names none
  kNoWatch,         // the node follows no key, so it fetches no sheets
  kLedger,          // its ledger is not current
  kRival,           // the pool holds a transaction that conflicts with it
  kExpiry,          // it expires too soon
  kAbsentMaker,     // one that has not signed it has lately sent no sheet
  kEarlierPayment,  // one of its sender's is neither confirmed nor pledged
  kMakers,          // they have yet to sign it, or it pays too little for the room in their blocks
};
std::string_view code(WaitingFor what);  // as the HTTP API spells it

struct MakerStatus {
  MakerKey key{};
  std::optional<Duration> sheet_age{};  // since this node got its newest sheet, if it has one
};

struct PledgeStatus {
  std::vector<MakerStatus> makers;  // the roster
  // The rest are about a maker's own node.
  std::optional<MakerKey> own_key;
  std::size_t pledged_bytes = 0;  // that no block has confirmed
  std::size_t marks = 0;          // in memory
  unsigned keys_given_up = 0;     // since the start, because peers held a sheet that its disk knew nothing of
};

}  // namespace larkspur
