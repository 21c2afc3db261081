// What a gateway has published of its pool, by id and by payee.
//
// When and in which order entries reached a node would help spies to find where they came from. So the pool's
// end is noted twice a second, and what lay before it is published half a second later, as one batch. A batch
// is in the order of its keys and then its ids, which says nothing of arrival.
//
// A search passes over what is set aside. Once that is no longer so, it is published again like a new entry,
// since that reader's cursor is beyond it.
//
// A *gap* says that some payment may never be listed: a block has confirmed one that no peer could supply, or
// the node has not kept up with its peers or its chain for as long as a payment may live.
//
// An entry is *final* once the chain's `final` has reached its block. That takes no look at the disk.
//
// An entry costs 24 bytes here, until it expires or `kMostEntries` newer ones have come. Nothing is on disk.
// Nearly all searches are for recent ids, so those are kept whole, for 32 bytes more. Reading a body to hash
// it again would take ten times as long as all else. After a start the older entries are read again, newest
// first, while new ones are already being published. So they are when a clock that was fast is put right, and
// brings entries back. All cursors are then stale.
#pragma once

#include <deque>
#include <set>

#include "larkspur/chain.hpp"
#include "node/gateway/publishing.hpp"

namespace larkspur {

class Bulletin {
 public:
  static constexpr std::size_t kMostEntries = std::size_t{1} << 22;
  static constexpr std::size_t kMostWholeIds = std::size_t{1} << 20;
  static constexpr Duration kWholeIdsFor = std::chrono::minutes(2);

  enum class List : std::uint8_t { kIds, kPayees };
  struct Row {
    std::uint32_t key = 0;    // its first four bytes, the first of them highest
    std::int32_t offset = 0;  // from the batch's `begin`; negative if it is published again
  };
  struct Batch {
    Position begin = 0;
    Position end = 0;
    Time published_at = kLongAgo;
    std::vector<Row> ids{};
    std::vector<TxId> whole_ids{};  // beside those, or none
    std::vector<Row> payees{};
    std::vector<std::uint64_t> confirmed_by{};  // for each position: no lower than its block's height

    const std::vector<Row>& rows(List list) const { return list == List::kIds ? ids : payees; }
  };
  using BatchNumber = std::uint64_t;

  // `secret` must be fresh. Numbers begin there, so those of another run or gateway are out of range.
  Bulletin(const Pool& pool, const Ledger& ledger, const Chain& chain, std::uint64_t secret,
           std::size_t most_entries = kMostEntries);

  static std::uint32_t key_of(ByteView bytes);

  // Call once in each period.
  void note_end();
  // Takes a step of a few milliseconds. Returns whether there is more to do.
  bool work(Time now);

  // What is set aside may never have left this node. But if its conflict key is spent, an incomplete
  // snapshot may have confirmed it. A complete one would have had it listed too, as confirmed or replaced.
  bool leaves_out(Position position, Fate fate) const;
  void note_passed_over(Position position) const { passed_over_.insert(position); }

  // Call once the pool has settled it.
  void take(const Block& block);
  // Meanwhile the pool's fates are those of no branch.
  bool is_mid_step() const { return is_mid_step_; }
  void set_mid_step(bool is) { is_mid_step_ = is; }
  // Of a confirmed entry, which was listed in that batch.
  bool is_final(Position position, BatchNumber listed_in) const;

  void note_gap() { has_new_gap_ = true; }
  // Call once in each period.
  void publish_gaps(Time now, bool is_ready);
  // How many periods have had one.
  std::uint32_t gaps() const { return gaps_; }
  // Whether a reader that has only just lost its cursor may not have heard of the last.
  bool has_recent_gap() const { return has_recent_gap_; }

  BatchNumber begin() const { return first_; }
  BatchNumber end() const { return first_ + batches_.size(); }
  const Batch& at(BatchNumber number) const { return batches_.at(number - first_); }
  // No entry from here on has been published.
  Position published_end() const { return published_end_; }
  bool rereading() const { return rereading_; }
  // Whether the pool has entries that are too old for any batch.
  bool lacks_older() const { return oldest_ > pool_.begin(); }
  // The longest prefix that a wallet can ask for without naming its payment.
  unsigned prefix_bits(Time now) const;

  const Pool& pool() const { return pool_; }
  const Chain& chain() const { return chain_; }

 private:
  Batch read(Position begin, Position end, std::vector<Position> positions = {}) const;
  // The size of `batches_` if none has it.
  std::size_t index_of(Position position) const;
  std::vector<Position> take_returned();
  void start_again();
  void forget_whole_ids(Time now);

  const Pool& pool_;
  const Ledger& ledger_;
  const Chain& chain_;
  std::size_t most_entries_;
  std::deque<Batch> batches_;
  BatchNumber first_;
  BatchNumber whole_from_ = first_;  // no batch before it has whole ids
  Position oldest_ = pool_.end();    // each of these four is no later than the next
  Position published_end_ = oldest_;
  Position due_end_ = oldest_;
  Position noted_end_ = oldest_;
  bool rereading_ = lacks_older();
  Minute expired_through_ = pool_.expired_through();
  mutable std::set<Position> passed_over_;
  Position looked_through_ = 0;  // among those, in turns
  std::vector<Position> noted_again_;
  std::vector<Position> due_again_;
  std::uint64_t settled_height_ = ledger_.height();
  std::optional<BlockHash> settled_hash_ =
      ledger_.chain_head().hash;  // of the last block that the pool has all of
  std::uint64_t final_height_ = 0;
  bool is_mid_step_ = false;
  bool has_new_gap_ = false;
  bool has_recent_gap_ = false;
  std::uint32_t gaps_ = 0;
  Time gap_at_ = kLongAgo;
  Time unready_since_ = kNever;  // or since the last gap
};

}  // namespace larkspur
