// Who may make a chain's blocks. It is pure, and the stand-in chain and `dev` both run it.
//
// One absent maker stops all pledges, so it is dropped from the roster, and taken back when it returns. Two
// rules keep earlier pledges good:
//
//  1. A maker leaves only when no fork can let it build again. It stops building at once, and stays on the
//     roster until the last block that it could have made is final.
//  2. A newcomer signs at once, but builds only after a handover. An older maker that has heard of it gives a
//     `complete` draft, and final blocks settle all of that. The draft lacks what its own branch has
//     confirmed, so it counts only once its parent is final too.
//
// A maker that returns with another key is a newcomer. Nobody is dropped while no builder is present. If
// every builder has lost its key, the chain waits until all that they can have pledged has expired.
#pragma once

#include <functional>

#include "lab/blocks/made_block.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur::lab {

class RosterKeeper {
 public:
  // A node's restart takes less.
  static constexpr Duration kAbsentAfter = std::chrono::seconds(5);
  static constexpr Duration kLongestPledge = std::chrono::minutes(70);

  // A *seat* is one maker's node, whichever key that has.
  explicit RosterKeeper(std::size_t seats) : seats_(seats) {}

  // Its node has answered with this key, and can be reached.
  void heard_from(std::size_t seat, const MakerKey& key, Duration now);
  bool has_heard_from_all() const;
  // Call it before each block. Those in the first roster all build at once, since nothing is pledged yet.
  // `is_over` says whether a final block has spent a payment's nonce, or is dated after its expiry.
  void update(Duration now, std::uint64_t height, std::uint64_t final_height,
              const std::function<bool(const RawTx&)>& is_over);

  std::optional<Roster> roster() const;
  std::optional<MakerKey> listed_key(std::size_t seat) const {
    return seats_[seat].role == Role::kOut ? std::nullopt : std::optional(seats_[seat].listed);
  }
  bool may_build(std::size_t seat) const {
    return seats_[seat].role == Role::kBuilder && seats_[seat].has_key();
  }
  // Whether a newcomer waits for a draft.
  bool awaits_handover() const;
  // A builder gave a `complete` draft on the block at this height, which has the present roster.
  void hand_over(std::vector<RawTx> draft, std::uint64_t parent);
  // A fork has dropped the blocks above this height.
  void dropped_above(std::uint64_t height);

 private:
  enum class Role : std::uint8_t { kOut, kNewcomer, kBuilder, kLeaving };
  struct Seat {
    Role role = Role::kOut;
    MakerKey listed{};
    std::optional<MakerKey> heard;
    Duration heard_at{};
    Duration listed_key_heard_at{};
    std::uint64_t leaves_at = 0;  // once this height is final
    bool in_handover = false;

    bool has_key() const { return heard == listed; }
    bool answers(Duration now) const { return heard && now - heard_at < kAbsentAfter; }
    bool is_present(Duration now) const { return answers(now) && has_key(); }
  };

  void drop_the_absent(Duration now, std::uint64_t height, std::uint64_t final_height);
  void give_up_on_lost_keys(Duration now);
  std::vector<MakerKey> keys() const;

  std::vector<Seat> seats_;
  std::uint64_t epoch_ = 0;
  std::optional<std::vector<RawTx>> handover_;  // what is left of it
  std::uint64_t parent_of_handover_ = 0;
};

}  // namespace larkspur::lab
