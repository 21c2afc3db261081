#include "tests/model/checks/dates.hpp"

#include <algorithm>

#include "tests/model/machine/virtual_time.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBlocksOfChainTime = 5;
// An answer takes a moment, and so does the turn of a minute. A block's time is in whole seconds.
constexpr Duration kSlack = 3s;
constexpr Duration kLeapBelievedWithin = 3min;

}  // namespace

void Dates::set_wall_clock(Duration ahead) {
  if (ahead_ <= 0s) ahead_since_ = true_date();
  if (ahead > ahead_) leapt_from_ = of_all_clocks().earliest + kSlack, leapt_at_ = true_date();
  set_wall_clock_ahead(ahead_ = ahead);
}

void Dates::block_said(Duration time) {
  block_errors_.push_back(time - true_date());
  if (block_errors_.size() > kBlocksOfChainTime) block_errors_.pop_front();
}

Duration Dates::wall() const { return true_date() + ahead_; }
Duration Dates::ahead_for() const { return ahead_ > 0s ? true_date() - ahead_since_ : 0s; }

bool Dates::has_chain_time() const {
  return blocks_taken_ >= kBlocksOfChainTime &&
         std::ranges::all_of(block_errors_, [](Duration error) { return error > -1s; });
}

DateRange Dates::believed() const {
  if (!has_chain_time()) return of_all_clocks();
  const Duration tolerated = std::chrono::abs(ahead_) <= 1min + kSlack ? ahead_ : 0s;
  return {true_date() + std::min<Duration>(tolerated, 0s) - kSlack,
          true_date() + std::max<Duration>(tolerated, 0s) + kSlack};
}

bool Dates::is_right() const { return believed().latest - believed().earliest < 1min; }

DateRange Dates::of_all_clocks() const {
  Duration behind = std::min<Duration>(ahead_, 0s);
  if (true_date() < leapt_at_ + kLeapBelievedWithin) behind = std::min(behind, leapt_from_ - true_date());
  for (const Duration error : block_errors_) behind = std::min(behind, error);
  return {true_date() + behind - kSlack, true_date() + std::max<Duration>(ahead_, 0s) + kSlack};
}

}  // namespace larkspur::model
