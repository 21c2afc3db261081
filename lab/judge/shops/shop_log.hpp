// One node's answers to its shop, as spans of time.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

class ShopLog {
 public:
  // A state lasts until the next one, or until the disk is wiped. A pledge lasts until that wipe.
  struct Shown {
    TxIndex tx = 0;
    ShopEvent::What what = ShopEvent::What::kOpen;
    std::uint16_t disk = 0;
    Span span;
  };

  ShopLog(const Evidence& evidence, NodeIndex at_node);

  // By transaction, and then in order. `kOpen` is left out.
  const std::vector<Shown>& all() const { return shown_; }
  std::span<const Shown> of(TxIndex tx) const;
  bool shows(TxIndex tx, ShopEvent::What what, Duration at) const;

  NodeIndex node;
  const Cohort& cohort;

 private:
  std::vector<Shown> shown_;
};

// Whether shops were told of this transaction's states.
bool is_watched(const Evidence& evidence, TxIndex tx);
// The watched payments of honest payers that were acknowledged, and that follow no nonce which was skipped or
// refused and is still unspent.
std::vector<TxIndex> honest_sales(const Evidence& evidence);
// No answer is judged after the shops have stopped watching, or after the payment may have expired.
Duration judged_until(const Evidence& evidence, TxIndex tx);
// `first`, and each later moment at which a fault ends. A clock that a fault has stopped starts again there.
std::vector<Duration> clock_starts(const Evidence& evidence, Duration first);

}  // namespace larkspur::lab
