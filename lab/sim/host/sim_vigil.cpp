#include "lab/sim/host/sim_vigil.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kManyHeldBack = 4096;

std::uint64_t number_of(const wire::SenderTag& sender) {
  const auto halves = std::bit_cast<std::array<std::uint64_t, 2>>(sender);
  return halves[0] ^ halves[1];
}

}  // namespace

void SimVigil::started(Relay& relay) {
  watch_.emplace(relay, plan_.settings);
  relay_ = &relay;
  covered_.clear();
  held_back_.clear();
  by_sender_.clear();
}

void SimVigil::update() {
  watch_->update(clock_.now());
  const VouchChanges before = std::exchange(changes_, relay_->vouch_changes());
  const bool watch_changed = watch_->since() != watching_since_;
  if (watch_changed) {
    close_all();
    watching_since_ = watch_->since();
    if (watching_since_ != kNever) vigil_.watching.push_back({clock_.time(), kForever});
  }
  if (watching_since_ == kNever) return;
  if (watch_changed || changes_.losses != before.losses || changes_.reports > before.reports + 1) {
    for (auto& [tx, reading] : covered_) read(tx, reading);
    return;
  }
  if (changes_.reports != before.reports) {
    for (const wire::SenderTag& tag : relay_->last_reported()) {
      const std::uint64_t sender = number_of(tag);
      for (auto each = by_sender_.lower_bound({sender, 0}); each != by_sender_.end() && each->first == sender;
           ++each)
        read(each->second, covered_.at(each->second));
    }
  }
  may_have_gained_ |= changes_.gains != before.gains;
  const bool too_soon =
      held_back_.size() > kManyHeldBack && clock_.time() < gains_read_at_ + tuning::kTallyPeriod;
  if (!may_have_gained_ || too_soon) return;
  may_have_gained_ = false;
  gains_read_at_ = clock_.time();
  // In the order of their making, which is also their order in memory.
  std::vector<TxIndex> waiting(held_back_.begin(), held_back_.end());
  if (waiting.size() > kManyHeldBack) std::ranges::sort(waiting);
  for (const TxIndex tx : waiting) read(tx, covered_.at(tx));
}

void SimVigil::block_taken(bool catching_up) {
  catching_up ? watch_->ledger_behind() : watch_->block_taken(clock_.now(), clock_.now().time);
}

void SimVigil::look_at(TxIndex tx, bool covered) {
  const auto key = [&] { return std::pair(number_of(wire::tag_of(catalogue_.raw(tx).header().sender)), tx); };
  if (covered) {
    by_sender_.insert(key());
    return read(tx, covered_.try_emplace(tx, kNoReading).first->second);
  }
  const auto known = covered_.find(tx);
  if (known == covered_.end()) return;
  close(known->second);
  covered_.erase(known);
  held_back_.erase(tx);
  by_sender_.erase(key());
}

void SimVigil::read(TxIndex tx, std::size_t& reading) {
  if (watching_since_ == kNever) return;
  const TxId& id = catalogue_.raw(tx).id();
  // The usual case, and the cheaper question.
  if (reading == kNoReading && relay_->vouched_since(id) == kNever) return void(held_back_.insert(tx));
  const Time from = watch_->counts_from(id);
  from == kNever ? void(held_back_.insert(tx)) : void(held_back_.erase(tx));
  if (from == kNever) return close(reading);
  const Duration since = HostClock::run_time(from);
  if (reading != kNoReading && vigil_.readings[reading].since == since) return;
  close(reading);
  reading = vigil_.readings.size();
  vigil_.readings.push_back({tx, since, {clock_.time(), kForever}});
}

void SimVigil::close(std::size_t& reading) {
  if (reading != kNoReading) vigil_.readings[std::exchange(reading, kNoReading)].shown.end = clock_.time();
}

void SimVigil::close_all() {
  if (std::exchange(watching_since_, kNever) == kNever) return;
  vigil_.watching.back().end = clock_.time();
  for (auto& [tx, reading] : covered_) close(reading);
}

}  // namespace larkspur::lab
