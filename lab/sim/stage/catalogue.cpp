#include "lab/sim/stage/catalogue.hpp"

#include <tbb/parallel_for.h>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

Catalogue::Catalogue(const Plan& plan, Duration unix_time_at_start)
    : chain_(Network::kTest, plan.scenario.size_limit()),
      bodies_(plan.transactions()),
      entries_(plan.transactions()),
      slots_(std::bit_ceil(8 * plan.transactions() + 1)),
      mask_(slots_.size() - 1),
      ordinary_(plan.submissions.size()) {
  tbb::parallel_for(TxIndex{0}, static_cast<TxIndex>(size()), [&](TxIndex tx) {
    const Submission& submission = plan.submission(tx);
    if (submission.tx != tx) return;
    const Duration skew = plan.nodes[submission.node].clock_skew;
    const RawTx as_signed = sign_planned(plan, tx, wall_minute(unix_time_at_start, skew, submission.at));
    const RawTx& raw = bodies_[tx].emplace(chain_, Bytes(as_signed.bytes().begin(), as_signed.bytes().end()));
    Entry& entry = entries_[tx];
    entry.id = raw.id().fingerprint();
    entry.size = static_cast<std::uint16_t>(raw.size());
    if (raw.size() < layout::kMinSize) return;
    entry.expiry = load<Minute>(raw.bytes(), layout::kExpiry);
    entry.contest = spend_of(plan, tx).contest;
    entry.well_signed = plan.is_spam(tx) || submission.valid() || larkspur_chain().verify(raw);
  });
  for (TxIndex tx = 0; tx < size(); ++tx) {
    if (bodies_[tx]) index(tx);
  }
}

std::span<const TxIndex> Catalogue::spends_like(const Header& header) const {
  const auto nonce_of = [&](TxIndex tx) {
    return std::pair(bodies_[tx]->header().sender, bodies_[tx]->header().conflict_key);
  };
  std::call_once(sorted_, [&] {
    for (TxIndex tx = 0; tx < size(); ++tx) {
      if (bodies_[tx]) by_nonce_.push_back(tx);
    }
    std::ranges::stable_sort(by_nonce_, {}, nonce_of);
  });
  return std::ranges::equal_range(by_nonce_, std::pair(header.sender, header.conflict_key), {}, nonce_of);
}

void Catalogue::index(TxIndex tx) {
  const ShortId id = entries_[tx].id.short_id();
  std::size_t slot = static_cast<std::uint32_t>(id) & mask_;
  while (slots_[slot].tx != kUnknownTx && slots_[slot].id != id) slot = (slot + 1) & mask_;
  entries_[tx].next = slots_[slot].tx;
  slots_[slot] = {id, tx};
}

}  // namespace larkspur::lab
