#include "peers/dialer.hpp"

#include <algorithm>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// The longest wait is short because the 30 s to catch up start at the heal, not when we happen to notice it.
constexpr Duration kFirstRedialWait = 125ms;
constexpr std::uint8_t kMostDoublings = 3;
constexpr Duration kWaitAfterMisbehaviour = 30s;
// A link that ends sooner than this counts as a failed attempt.
constexpr Duration kStableAfter = 10s;
// While attempts fail, this many run beyond the free slots, since each may take the whole timeout.
constexpr std::size_t kExtraAttempts = 8;
// With under two links, we may be on a side of a partition where one address in twenty answers. Then
// enough run to get through the list in this many timeouts, up to a limit.
constexpr std::size_t kRoundsAlone = 5;
constexpr std::size_t kMostExtraAttempts = 56;

}  // namespace

Dialer::Dialer(std::size_t candidates, std::size_t slots) : records_(candidates), slots_(slots) {}

std::optional<Dialer::Candidate> Dialer::next_in_line() const {
  // A primary that has just failed is not expected to fill its slot.
  std::size_t hopeful = dialling_;
  for (Candidate primary = 0; primary < std::min(slots_, records_.size()); ++primary) {
    if (records_[primary].state == State::kDialling && records_[primary].failures > 0) --hopeful;
  }
  const std::size_t alone = std::clamp(records_.size() / kRoundsAlone, kExtraAttempts, kMostExtraAttempts);
  const std::size_t live = connected_ - std::min(replaceable_, connected_);
  const std::size_t extra = !struggling_ && replaceable_ == 0 ? 0 : live < 2 ? alone : kExtraAttempts;
  const bool backup_wanted = live < slots_ && live + hopeful < slots_ + extra;
  const std::size_t eligible = backup_wanted ? records_.size() : std::min(slots_, records_.size());
  std::optional<Candidate> best;
  for (Candidate candidate = 0; candidate < eligible; ++candidate) {
    const Record& record = records_[candidate];
    if (record.state == State::kIdle && (!best || record.not_before < records_[*best].not_before)) {
      best = candidate;
    }
  }
  return best;
}

std::optional<Dialer::Candidate> Dialer::poll_dial(Time now) {
  const auto candidate = next_in_line();
  if (!candidate || records_[*candidate].not_before > now) return std::nullopt;
  records_[*candidate].state = State::kDialling;
  ++dialling_;
  return candidate;
}

bool Dialer::connected(Time now, Candidate candidate) {
  Record& record = records_[candidate];
  --dialling_;
  if (candidate >= slots_ && connected_ >= slots_) {
    record = {};
    return false;
  }
  record.state = State::kConnected;
  record.connected_at = now;
  if (++connected_ >= slots_) struggling_ = false;
  return true;
}

void Dialer::closed(Time now, Candidate candidate, bool misbehaved) {
  Record& record = records_[candidate];
  if (record.state == State::kIdle) return;
  if (record.state == State::kDialling) {
    --dialling_;
    struggling_ = connected_ < slots_;
  } else {
    --connected_;
    // Losing most peers at once means that most backups are gone too.
    struggling_ |= 2 * connected_ < slots_ && slots_ > 2;
    if (now - record.connected_at >= kStableAfter) record.failures = 0;
  }
  record.state = State::kIdle;
  record.not_before = now + (misbehaved ? kWaitAfterMisbehaviour : kFirstRedialWait * (1 << record.failures));
  record.failures = std::min<std::uint8_t>(record.failures + 1, kMostDoublings);
}

std::optional<Dialer::Candidate> Dialer::poll_surplus() {
  if (connected_ <= slots_) return std::nullopt;
  Candidate backup = records_.size() - 1;
  while (records_[backup].state != State::kConnected) --backup;
  // It is first in line again, so a primary that comes and goes can't walk us through all the backups.
  records_[backup] = {};
  --connected_;
  return backup;
}

Time Dialer::deadline() const {
  const auto candidate = next_in_line();
  return candidate ? records_[*candidate].not_before : kNever;
}

}  // namespace larkspur
