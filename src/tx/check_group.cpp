#include "tx/check_group.hpp"

namespace larkspur {

CheckGroup::CheckGroup(const Chain& chain) : chain_(chain), lanes_(lanes_of(chain)) {
  claimed_.reserve(lanes_);
}

void CheckGroup::add(const RawTx& raw, bool& invalid) {
  using enum RawTx::Signature;
  try {
    if (!raw.readable() || chain_.check(raw)) return void(invalid = true);
  } catch (const std::exception&) {
    return;
  }
  if (RawTx::Signature found = kUnchecked;
      !raw.body_->signature.compare_exchange_strong(found, kBeingChecked))
    return void(invalid = invalid || found == kBad);
  invalid_[claimed_.size()] = &invalid;
  claimed_.push_back(raw.borrow());
  if (claimed_.size() == lanes_) finish();
}

void CheckGroup::finish() {
  using enum RawTx::Signature;
  if (claimed_.empty()) return;
  std::array<bool, Chain::kMostLanes> good{};
  bool threw = false;
  try {
    chain_.verify_many(claimed_, std::span(good).first(claimed_.size()));
  } catch (const std::exception&) {
    threw = true;
  }
  for (std::size_t lane = 0; lane < claimed_.size(); ++lane) {
    std::atomic<RawTx::Signature>& signature = claimed_[lane].body_->signature;
    signature = threw ? kUnchecked : good[lane] ? kGood : kBad;
    signature.notify_all();
    if (!threw && !good[lane]) *invalid_[lane] = true;
  }
  claimed_.clear();
}

}  // namespace larkspur
