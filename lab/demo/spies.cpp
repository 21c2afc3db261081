#include "lab/demo/spies.hpp"

#include <ranges>

#include "lab/adversary/spy_ring.hpp"

namespace larkspur::lab {

void Spies::heard(Duration at, NodeIndex spy, NodeIndex from, const wire::Message& message) {
  if (!plan_.nodes[from].honest()) return;
  for_each_shown(*this, message, [&](TxIndex tx, Phase) {
    if (tx != kUnknownTx) logbook_.suspect(logbook_.all_sent()[tx]->id, from, at - plan_.latency(from, spy));
  });
}

Spies::Score Spies::score() const {
  Score score;
  for (const Trace* trace : logbook_.all_sent() | std::views::reverse | std::views::take(kMostScored)) {
    if (trace->suspect == kNoNode) continue;
    ++score.guesses;
    if (trace->suspect == trace->sender) ++score.right;
  }
  return score;
}

TxIndex Spies::find(const TxId& id) const {
  return newest([&](const TxId& sent) { return sent == id; });
}

TxIndex Spies::first(ShortId id) const {
  return newest([&](const TxId& sent) { return sent.short_id() == id; });
}

TxIndex Spies::newest(const std::function<bool(const TxId&)>& matches) const {
  const Logbook::Traces& sent = logbook_.all_sent();
  for (std::size_t back = 1; back <= std::min(sent.size(), kMostFollowed); ++back) {
    if (matches(sent[sent.size() - back]->id)) return static_cast<TxIndex>(sent.size() - back);
  }
  return kUnknownTx;
}

}  // namespace larkspur::lab
