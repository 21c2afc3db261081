#include "tests/model/checks/dates.hpp"

#include <algorithm>

#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBlocksOfChainTime = 5;
// An answer takes a moment, and so does the turn of a minute. A block's time is in whole seconds.
constexpr Duration kSlack = 3s;

}  // namespace

void Dates::set_wall_clock(Duration ahead) { set_wall_clock_ahead(ahead_ = ahead); }

void Dates::newest_was_made_at(Duration time) { had_old_block_ |= time < true_date() - kSlack; }

void Dates::block_taken() {
  if (++blocks_taken_ == kBlocksOfChainTime) learnt_at_ = true_date();
}

// What the node has only just learnt may not be on its disk.
void Dates::node_stops(bool machine_boots) {
  carried_ = !machine_boots && has_chain_time() && (carried_ || true_date() > learnt_at_ + 1s);
  had_old_block_ &= !machine_boots;
}

void Dates::node_stopped() {
  block_errors_.clear();
  blocks_taken_ = 0;
}

void Dates::block_said(Duration time) {
  block_errors_.push_back(time - true_date());
  if (block_errors_.size() > kBlocksOfChainTime) block_errors_.pop_front();
}

Duration Dates::wall() const { return true_date() + ahead_; }
bool Dates::has_had_enough_blocks() const { return blocks_taken_ >= kBlocksOfChainTime; }

std::ptrdiff_t Dates::wrong_blocks() const {
  return std::ranges::count_if(block_errors_, [](Duration error) { return std::chrono::abs(error) > 2s; });
}

DateRange Dates::believed() const {
  if (!has_chain_time()) return of_all_clocks();
  const Duration tolerated = std::chrono::abs(ahead_) <= 1min + kSlack ? ahead_ : 0s;
  return {true_date() + std::min<Duration>(tolerated, 0s) - kSlack,
          true_date() + std::max<Duration>(tolerated, 0s) + kSlack};
}

DateRange Dates::for_final_answers() const {
  DateRange range = believed();
  if (!may_be_in_doubt()) return range;
  range.latest = std::min(range.latest, true_date() + 1min + kSlack);
  // Excuse: nothing shows that a clock is slow if the chain has halted since before the boot (limits, "has no
  // second clock").
  if (!had_old_block_) range.earliest = std::max(range.earliest, true_date() - 1min - kSlack);
  return range;
}

bool Dates::is_right() const { return believed().latest - believed().earliest < 1min; }

DateRange Dates::of_all_clocks() const {
  Duration behind = std::min<Duration>(ahead_, 0s);
  Duration ahead = std::max<Duration>(ahead_, 0s);
  for (const Duration error : block_errors_) {
    behind = std::min(behind, error);
    // Excuse: after a start, one block corrects a clock that it shows to be slow ("Time").
    if (!has_chain_time()) ahead = std::max(ahead, error);
  }
  return {true_date() + behind - kSlack, true_date() + ahead + kSlack};
}

}  // namespace larkspur::model
