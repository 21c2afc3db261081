// A maker's marks: one payment for each sender and conflict key that it has signed or built with.
//
// A mark ends when a final block's time reaches its expiry. No clock ends it, and no confirmation.
//
// Beyond `Settings::spare_marks`, the oldest that final blocks have settled leave memory for a *shelf* on
// disk. The ledger stands in for those, since it shows their conflict keys as spent. If a snapshot takes it
// back below a shelf, that is recalled, and the maker neither signs nor drafts meanwhile.
//
// Changes go to disk as numbered saves. A mark that outstays its neighbours is saved again, so that their
// saves can be deleted. Each takes about 350 bytes of memory beside its payment.
#pragma once

#include <deque>
#include <memory>

#include "larkspur/pledges.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/salted_hash.hpp"
#include "tx/flat_table.hpp"

namespace larkspur {

// What rivals have in common.
struct Slot {
  Sender sender{};
  std::uint64_t key = 0;  // the conflict key

  auto operator<=>(const Slot&) const = default;
};
inline Slot slot_of(const Header& header) { return {header.sender, header.conflict_key}; }

inline bool has_expired(Minute expiry, std::optional<std::chrono::sys_seconds> time) {
  return time && std::chrono::sys_seconds(std::chrono::minutes(expiry)) <= *time;
}

class Marks {
 public:
  enum class State : std::uint8_t { kUnsettled, kSpent, kExpired };
  // Where the maker last named a pledge, under the present roster.
  struct Naming {
    std::uint64_t sheet = 0;
    std::uint16_t place = 0;  // as in `wire::Sheet::Follower`
  };
  struct Entry : Mark {
    State state = State::kUnsettled;
    std::uint64_t settled_by = 0;  // the ledger's height when that was seen
    std::uint64_t save = 0;
    // These are the maker's notes. `after` is the sender's account once the pledges up to this are confirmed.
    std::optional<PolicyData> after{};
    std::optional<Naming> naming{};
  };

  Marks(MakerMemory memory, std::size_t spare, std::uint64_t salt);

  // Null if there is none, or it has ended.
  Entry* find(const Slot& slot);
  void prefetch(const Slot& slot) const { entries_.prefetch(slot); }
  bool has_room() const { return entries_.size() < tuning::kMostMarks; }
  // Its slot has no mark.
  Entry& add(const Transaction& payment);
  void set_pledged(Entry& entry, bool pledged);
  // The oldest first. Call `settle` after changing the state of any.
  const std::vector<Entry*>& unsettled() const { return unsettled_; }
  void settle(const ChainHead& head);
  // The blocks above this height may be gone.
  void reopen_above(std::uint64_t height);
  // The same of final blocks.
  void doubt_shelves_above(std::uint64_t height);
  // Whether a ledger that is final up to this height stands in for every shelf.
  bool are_whole(std::uint64_t final_height) const;
  // Asks the disk for the next shelf that is in doubt, if there is room and it has answered the last.
  void recall();
  void recalled(const RecalledShelf& shelf);
  std::size_t size() const { return entries_.size(); }
  std::size_t pledged_bytes() const { return pledged_bytes_; }

  const RandomSeed& secret() const { return next_.secret; }
  void set_secret(const RandomSeed& secret);
  std::uint64_t last_sheet() const { return next_.sheet; }
  std::uint64_t take_sheet_number();
  // Returns the number of the save that has all changes so far.
  std::uint64_t save();
  std::optional<MarksToSave> poll_save() { return saves_.pop(); }

 private:
  struct Saved {
    Entry* entry;
    std::uint64_t save;  // if the entry's is another, a later one of these stands for it
  };

  Entry* find_stored(const Slot& slot);
  Entry& put(const Mark& mark);
  void note_change(Entry& entry);
  void forget_ended();
  bool shelve(std::uint64_t final_height);
  void count_pledges();

  std::size_t spare_;
  FlatTable<Slot, std::unique_ptr<Entry>, SaltedHasher> entries_;
  std::deque<Saved> log_;
  std::vector<Entry*> unsettled_;
  std::size_t pledged_bytes_ = 0;
  std::optional<std::chrono::sys_seconds> final_time_;
  MarksToSave next_;  // but for its marks, which are the last of `log_`
  bool changed_ = false;
  bool is_recalling_ = false;
  Fifo<MarksToSave> saves_;
};

}  // namespace larkspur
