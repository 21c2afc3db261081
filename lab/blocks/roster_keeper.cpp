#include "lab/blocks/roster_keeper.hpp"

#include <algorithm>

namespace larkspur::lab {

void RosterKeeper::heard_from(std::size_t seat, const MakerKey& key, Duration now) {
  Seat& its = seats_[seat];
  its.heard = key;
  its.heard_at = now;
  if (its.has_key()) its.listed_key_heard_at = now;
}

bool RosterKeeper::has_heard_from_all() const {
  return std::ranges::all_of(seats_, [](const Seat& seat) { return seat.heard.has_value(); });
}

void RosterKeeper::update(Duration now, std::uint64_t height, std::uint64_t final_height,
                          const std::function<bool(const RawTx&)>& is_over) {
  const std::vector<MakerKey> before = keys();
  if (handover_) std::erase_if(*handover_, is_over);
  if (handover_ && handover_->empty() && parent_of_handover_ <= final_height) {
    handover_.reset();
    for (Seat& seat : seats_) {
      if (std::exchange(seat.in_handover, false)) seat.role = Role::kBuilder;
    }
  }
  drop_the_absent(now, height, final_height);
  give_up_on_lost_keys(now);
  const bool nothing_is_pledged = keys().empty();
  for (Seat& seat : seats_) {
    if (seat.role != Role::kOut || !seat.answers(now)) continue;
    seat.role = nothing_is_pledged ? Role::kBuilder : Role::kNewcomer;
    seat.listed = seat.heard.value_or(MakerKey{});
    seat.listed_key_heard_at = now;
  }
  if (keys() != before) ++epoch_;
}

void RosterKeeper::drop_the_absent(Duration now, std::uint64_t height, std::uint64_t final_height) {
  for (Seat& seat : seats_) {
    if (seat.role == Role::kLeaving && seat.is_present(now)) seat.role = Role::kBuilder;
  }
  const auto builds = [&](const Seat& seat) { return seat.role == Role::kBuilder && seat.is_present(now); };
  if (std::ranges::none_of(seats_, builds)) return;
  for (Seat& seat : seats_) {
    if (seat.is_present(now)) continue;
    if (seat.role == Role::kBuilder) std::tie(seat.role, seat.leaves_at) = std::pair(Role::kLeaving, height);
    if (seat.role == Role::kLeaving && final_height < seat.leaves_at) continue;
    seat.role = Role::kOut;
    seat.in_handover = false;
  }
}

void RosterKeeper::give_up_on_lost_keys(Duration now) {
  const auto may_hold_pledges = [&](const Seat& seat) {
    return (seat.role == Role::kBuilder || seat.role == Role::kLeaving) &&
           now - seat.listed_key_heard_at < kLongestPledge;
  };
  if (std::ranges::any_of(seats_, may_hold_pledges)) return;
  handover_.reset();
  for (Seat& seat : seats_) {
    seat.role = Role::kOut;
    seat.in_handover = false;
  }
}

std::vector<MakerKey> RosterKeeper::keys() const {
  std::vector<MakerKey> keys;
  for (const Seat& seat : seats_) {
    if (seat.role != Role::kOut) keys.push_back(seat.listed);
  }
  return keys;
}

std::optional<Roster> RosterKeeper::roster() const {
  Roster roster{epoch_, keys()};
  return roster.keys.empty() ? std::nullopt : std::optional(std::move(roster));
}

bool RosterKeeper::awaits_handover() const {
  return !handover_ && std::ranges::count(seats_, Role::kNewcomer, &Seat::role) > 0;
}

void RosterKeeper::dropped_above(std::uint64_t height) {
  if (height < parent_of_handover_) handover_.reset();
}

void RosterKeeper::hand_over(std::vector<RawTx> draft, std::uint64_t parent) {
  if (!awaits_handover()) return;
  parent_of_handover_ = parent;
  handover_ = std::move(draft);
  for (Seat& seat : seats_) seat.in_handover = seat.role == Role::kNewcomer;
}

}  // namespace larkspur::lab
