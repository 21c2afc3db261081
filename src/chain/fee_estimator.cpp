#include "chain/fee_estimator.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace larkspur {
namespace {

constexpr std::size_t kBlocksRemembered = 16;
constexpr std::int64_t kBlocksAimedAt = 2;
constexpr std::int64_t kPercentAimedAt = 60;
// Of a rush of bids, after each block. Spikes come in waves.
constexpr std::int64_t kPercentRemembered = 90;
constexpr double kSteepestRise = 2;
// Until one has been full, a block is taken to hold fifty payments at least. Or a single generous payer
// would set the fee on a quiet chain.
constexpr std::int64_t kSmallestAssumedBlock = 16 << 10;
// A couple of dozen payments may miss any block by bad luck.
constexpr std::int64_t kSmallestBacklog = 8 << 10;
// Of bids, after which the suggestion is worked out again to tell who follows it.
constexpr std::int64_t kBytesBetweenLooks = 4 << 10;

}  // namespace

void FeeEstimator::add(FeeBand band, std::int64_t bytes, bool news) {
  waiting_.add(band, bytes);
  if (!news) return;
  arrived_.add(band, bytes);
  if (full_ > 0) return;
  if (band > 0 && band == suggested_lately_) following_.add(band, bytes);
  if (arrived_.total() % kBytesBetweenLooks < bytes) suggested_lately_ = band_of(suggested());
}

void FeeEstimator::block_ended(std::int64_t bytes) {
  BytesByBand gone;
  BytesByBand passed_over;  // they were there before the block before, so its maker must have had them
  for (FeeBand band = 0; band < waiting_.end(); ++band) {
    gone.add(band, std::max<std::int64_t>(left_[band] + arrived_[band] - waiting_[band], 0));
    passed_over.add(band, std::clamp<std::int64_t>(waiting_[band] - arrived_[band], 0, waiting_[band]));
  }
  // Some of those that are gone may have expired, and some of the block may never have been here.
  const std::int64_t size = std::min(bytes, gone.total());
  if (size == 0 && waiting_.total() <= kSmallestBacklog) forget_backlog();
  if (size == 0) return;
  following_ = {};
  left_ = waiting_;
  follow_crowd(size);
  remember_arrivals();
  if (sizes_.size() == kBlocksRemembered) sizes_.erase(sizes_.begin());
  sizes_.push_back(size);

  const FeeBand median = gone.at_depth(size / 2);
  const std::int64_t outbid = left_.below(median + 1);
  const bool ignored_fees = passed_over.at_depth(size / 4) > gone.at_depth(size / 10);
  const bool full =
      !ignored_fees && outbid > kSmallestBacklog && (outbid > size || passed_over.below(median) > size / 20);
  full_ = full ? std::min(full_ + 1, sizes_.size()) : 0;
  if (!full) most_better_.clear();
  suggested_then_ = suggested_lately_ = band_of(suggested());
}

void FeeEstimator::forget_backlog() {
  FeeEstimator calm;
  calm.waiting_ = calm.left_ = waiting_;
  calm.sizes_ = std::move(sizes_);
  *this = std::move(calm);
}

void FeeEstimator::follow_crowd(std::int64_t block) {
  const std::int64_t crowd = arrived_.below(suggested_then_);
  std::shift_right(crowd_.begin(), crowd_.end(), 1);
  crowd_[0] =
      crowd > block / 2 ? static_cast<double>(least_in(arrived_.at_depth(arrived_.total() - crowd / 2))) : 0;
}

// The lesser of two, so that a single jump is no trend.
double FeeEstimator::rise_in_two_blocks() const {
  if (crowd_[2] == 0 || crowd_[4] == 0) return 1;
  return std::clamp(std::min(crowd_[0] / crowd_[2], crowd_[2] / crowd_[4]), 1.0, kSteepestRise);
}

void FeeEstimator::remember_arrivals() {
  most_better_.resize(waiting_.end());
  std::int64_t better = 0;
  for (FeeBand band = waiting_.end(); band-- > 0; better += arrived_[band])
    most_better_[band] = std::max(better, most_better_[band] * kPercentRemembered / 100);
  arrived_before_ = std::exchange(arrived_, {}).total();
}

FeeBand FeeEstimator::lowest_within(std::int64_t bytes) const {
  std::int64_t left = 0;
  std::int64_t better = 0;  // of those that have arrived since
  for (FeeBand above = waiting_.end(); above > 0; --above) {
    const FeeBand band = above - 1;
    const std::int64_t fresh = std::max<std::int64_t>(waiting_[band] - left_[band] - following_[band], 0);
    left += std::min(waiting_[band], left_[band]);
    const std::int64_t ahead =
        left + fresh + kBlocksAimedAt * std::max(better, band < most_better_.size() ? most_better_[band] : 0);
    if (ahead > kBlocksAimedAt * bytes) return above;
    better += fresh;
  }
  return 0;
}

std::uint64_t FeeEstimator::suggested() const {
  if (waiting_.total() == 0) return 0;
  std::int64_t room = kSmallestAssumedBlock;
  if (full_ > 0) {
    const auto count = static_cast<std::int64_t>(full_);
    room = std::reduce(sizes_.end() - count, sizes_.end()) / count;
  } else {
    for (const std::int64_t size : sizes_) room = std::max(room, size);
    const std::int64_t demand = std::max(waiting_.total() - left_.total(), arrived_before_);
    if (demand <= room * 5 / 4) return 0;  // nothing shows that blocks can be no larger
  }
  const auto fee = static_cast<double>(least_in(lowest_within(room * kPercentAimedAt / 100)));
  return static_cast<std::uint64_t>(fee * rise_in_two_blocks());
}

}  // namespace larkspur
