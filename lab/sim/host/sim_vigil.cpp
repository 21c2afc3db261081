#include "lab/sim/host/sim_vigil.hpp"

namespace larkspur::lab {

void SimVigil::started(const Relay& relay) {
  watch_.emplace(relay, plan_.settings);
  covered_.clear();
}

void SimVigil::update() {
  watch_->update(clock_.now());
  if (watch_->since() == watching_since_) return;
  close_all();
  watching_since_ = watch_->since();
  if (watching_since_ == kNever) return;
  vigil_.watching.push_back({clock_.time(), kForever});
  for (auto& [tx, reading] : covered_) read(tx, reading);
}

void SimVigil::block_taken(bool catching_up) {
  catching_up ? watch_->ledger_behind() : watch_->block_taken(clock_.now(), clock_.now().time);
}

void SimVigil::look_at(TxIndex tx, bool covered) {
  if (covered) return read(tx, covered_.try_emplace(tx, kNoReading).first->second);
  const auto known = covered_.find(tx);
  if (known == covered_.end()) return;
  close(known->second);
  covered_.erase(known);
}

void SimVigil::read(TxIndex tx, std::size_t& reading) {
  if (watching_since_ == kNever) return;
  // `Watch::covered_for` may say less than this, so the judge holds the node to more than it says.
  const Time covered = watch_->covered_since(catalogue_.raw(tx).id()).value_or(clock_.now().time);
  const Duration since = HostClock::run_time(std::max(covered, watching_since_));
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
