// Whom a simulated node without discovery dials as its reserve. It stands for that part of `QuietHops`: the
// one that last served is tried first, and a successor beside it each half second until one answers.
#pragma once

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

class ReserveDialer {
 public:
  explicit ReserveDialer(std::span<const NodeIndex> reserves = {}) : reserves_(reserves) {}

  std::optional<PeerId> link() const { return link_; }
  Duration due() const { return due_; }
  std::optional<NodeIndex> poll_dial(Duration now, bool wanted) {
    if (!wanted || link_ || reserves_.empty()) {
      due_ = kForever;
      tried_ = 0;
      return std::nullopt;
    }
    if (tried_ > 0 && now < due_) return std::nullopt;
    due_ = now + kHopefulFor;
    return reserves_[(usual_ + tried_++) % reserves_.size()];
  }
  // False if another has answered sooner.
  bool connected(PeerId link, NodeIndex reserve) {
    if (link_) return false;
    link_ = link;
    usual_ = std::ranges::find(reserves_, reserve) - reserves_.begin();
    return true;
  }
  void closed(PeerId link) {
    if (link_ == link) link_.reset();
  }
  // The relay has found that it swallows payments.
  void give_up() { ++usual_; }

 private:
  static constexpr Duration kHopefulFor = std::chrono::milliseconds(500);

  std::span<const NodeIndex> reserves_;
  std::size_t usual_ = 0;
  std::size_t tried_ = 0;
  std::optional<PeerId> link_;
  Duration due_ = kForever;
};

}  // namespace larkspur::lab
