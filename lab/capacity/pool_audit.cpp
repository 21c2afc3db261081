#include "lab/capacity/pool_audit.hpp"

#include <fmt/format.h>

namespace larkspur::lab {
namespace {

constexpr float kNotYet = std::numeric_limits<float>::infinity();
constexpr double kPromisedSeconds = 10;
constexpr std::size_t kPageSize = 10'000;

}  // namespace

PoolAudit::PoolAudit(Workload& workload, const MeasuredNode& node, bool is_first)
    : workload_(workload), node_(node), is_first_(is_first), came_at_(workload.size(), kNotYet) {}

std::uint64_t PoolAudit::read_from(
    std::uint64_t after, std::size_t least_page,
    const std::function<void(Workload::Index, const boost::json::object&)>& take) {
  for (;;) {
    const auto page = node_.get(fmt::format(
        "/v1/pool?after={}&epoch={}&limit={}&hex=false&terms=false&settled=true", after, epoch_, kPageSize));
    epoch_ = page.at("epoch").as_string();
    const boost::json::array& entries = page.at("entries").as_array();
    for (const boost::json::value& entry : entries) {
      const auto index = workload_.find(TxId::parse(entry.at("id").as_string()).value_or(TxId{}));
      index ? take(*index, entry.as_object()) : void(++wrong_);
    }
    const auto next = page.at("next_after").to_number<std::uint64_t>();
    if (std::exchange(after, next) == next || entries.size() < least_page) return after;
  }
}

void PoolAudit::read_on() {
  read_through_ =
      read_from(read_through_, kPageSize / 2, [&](Workload::Index index, const boost::json::object& entry) {
        if (came_at_[index] != kNotYet) ++wrong_;
        const double at = entry.at("at_ms").to_number<double>() / 1000 - workload_.start();
        came_at_[index] = std::min(came_at_[index], static_cast<float>(at));
        if (is_first_) workload_[index].in_first_pool = true;
      });
}

bool PoolAudit::has_all_acknowledged() {
  while (first_lacking_ < workload_.size() && (std::isfinite(had_at(first_lacking_)) ||
                                               workload_[first_lacking_].stage == Workload::Stage::kRefused))
    ++first_lacking_;
  return first_lacking_ == workload_.size();
}

const PoolAudit::TakenBlock* PoolAudit::block_of(Workload::Index index) const {
  return workload_[index].confirmed_in != 0 ? &blocks_.at(workload_[index].confirmed_in - 1) : nullptr;
}

double PoolAudit::had_at(Workload::Index index) const {
  const TakenBlock* block = block_of(index);
  return std::min(workload_.start() + came_at_[index], block != nullptr ? block->taken_at : kNotYet);
}

bool PoolAudit::was_in_time(Workload::Index index) const {
  return had_at(index) <= workload_[index].answered_at + kPromisedSeconds;
}

void PoolAudit::check_states() {
  read_from(0, 0, [&](Workload::Index index, const boost::json::object& entry) {
    // A refused payment may have got out all the same, and the chain has then stepped over its nonce.
    if (workload_[index].stage != Workload::Stage::kAcknowledged) return;
    if (entry.at("state") != (workload_[index].confirmed_in != 0 ? "confirmed" : "seen")) ++wrong_;
  });
}

PoolAudit::Verdict PoolAudit::verdict() const {
  Verdict verdict{.wrong = wrong_};
  std::vector<double> seconds;
  for (Workload::Index index = 0; index < workload_.size(); ++index) {
    if (workload_[index].stage != Workload::Stage::kAcknowledged) continue;
    seconds.push_back(had_at(index) - workload_[index].answered_at);
    if (!was_in_time(index)) ++(std::isfinite(had_at(index)) ? verdict.late : verdict.missing);
    const TakenBlock* block = block_of(index);
    if (block != nullptr && workload_.start() + came_at_[index] >= block->made_at) ++verdict.by_block_only;
  }
  if (!seconds.empty()) verdict.seconds = Percentiles::of(std::move(seconds));
  return verdict;
}

}  // namespace larkspur::lab
