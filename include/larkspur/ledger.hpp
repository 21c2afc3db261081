// What the chain has told this node. The shell keeps it (the node on disk, the simulator once for all nodes),
// and the relay only reads it.
#pragma once

#include <chrono>

#include "larkspur/transaction.hpp"

namespace larkspur {

// What the chain says of one sender. Only a chain with a `Policy` of its own needs any.
struct AccountUpdate {
  Sender key{};
  PolicyData account{};
};

using BlockHash = std::array<std::uint8_t, 32>;

// A node refuses a higher block. Its store uses the top two bits of a height as marks.
inline constexpr std::uint64_t kMaxHeight = (std::uint64_t{1} << 62) - 1;

struct Block {
  std::uint64_t height = 0;  // from 1 to `kMaxHeight`
  std::vector<TxId> confirmed;
  std::vector<AccountUpdate> accounts;
  bool partial = false;  // this is a piece of a step, and more pieces follow
  std::optional<BlockHash> hash;
  std::optional<std::chrono::sys_seconds> time;  // that consensus gave it
  bool complete = true;                          // false in the last piece of a step that has skipped blocks
  // The bodies of `confirmed`. The pool takes those that it lacks, already settled.
  std::vector<RawTx> transactions{};
  std::vector<RawTx> failed{};  // they used their conflict keys and paid nobody, so they are replaced
};

// What a reorganisation undoes: the chain has dropped every block above `height`.
struct Rollback {
  std::uint64_t height = 0;
  std::vector<TxId> unconfirmed;        // only the dropped blocks confirmed these
  std::vector<AccountUpdate> accounts;  // those that they changed, at least
  bool partial = false;                 // as in `Block`
  // Those that were replaced while the dropped blocks stood, if the shell knows. What replaced them may have
  // expired. They come last.
  std::vector<Fingerprint> replaced;
};

using MakerKey = std::array<std::uint8_t, 32>;  // Ed25519

// All who may make a block. The chain raises `epoch` at each change.
struct Roster {
  static constexpr std::size_t kMostMakers = 8;

  std::uint64_t epoch = 0;
  std::vector<MakerKey> keys;

  bool operator==(const Roster&) const = default;
};

// What the chain's newest step has said, beside its blocks and accounts.
struct ChainHead {
  std::uint64_t height = 0;
  BlockHash hash{};
  std::optional<std::chrono::sys_seconds> time{};  // of the newest block
  std::uint64_t final_height = 0;                  // no fork can drop the blocks up to here
  // Of the newest block at or below `final_height`, if the node has had one.
  std::optional<std::chrono::sys_seconds> final_time{};
  std::optional<Roster> makers{};

  bool operator==(const ChainHead&) const = default;
};

// As it stands, this is the ledger of a node that never hears of a block.
class Ledger {
 public:
  virtual ~Ledger() = default;
  static const Ledger& none() {
    static const Ledger kNone;
    return kNone;
  }

  virtual std::uint64_t height() const { return 0; }
  virtual ChainHead chain_head() const { return {.height = height()}; }
  // Zeros for a key that no block has named. This and `confirmed` are asked for every transaction from
  // anybody, so they should answer from memory. A node with many accounts fetches each sender's first. For
  // any other key it reads the disk, and throws if that fails.
  virtual PolicyData account(const Sender& /*key*/) const { return {}; }
  // `account` is about to be asked for this key. Announcing a few dozen at a time makes each far cheaper.
  virtual void prefetch(const Sender& /*key*/) const {}
  // Whether a block has confirmed it. It may forget one that has expired, or that the pool has as settled.
  virtual bool confirmed(const TxId& /*id*/) const { return false; }
  // Whether a block that the ledger has skipped may have spent its conflict key. It may then be confirmed,
  // though no block lists it. So only a confirmed rival shows that it is replaced. Unless
  // `Chain::accounts_show_spends`, this holds for all that the skipped blocks could have taken.
  virtual bool spent_unlisted(const Header& /*header*/) const { return false; }
};

}  // namespace larkspur
