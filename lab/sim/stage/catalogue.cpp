#include "lab/sim/stage/catalogue.hpp"

#include <tbb/parallel_for.h>

#include "lab/blocks/timetable.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

// With one for each block that may confirm an unrelayed payment. The last window ends a little after the
// plan.
std::size_t catalogue_size(const Plan& plan) {
  const Scenario::Chain& chain = plan.scenario.chain;
  if (!chain.exists() || chain.unrelayed == 0) return plan.transactions();
  return plan.unrelayed(Timetable(plan).made_by(plan.end + std::chrono::minutes(1)) + 1);
}

RawTx sign_for_run(const Plan& plan, TxIndex tx, Duration unix_time_at_start) {
  if (plan.is_unrelayed(tx)) {
    const BlockNumber block = tx - plan.unrelayed(0);
    return sign_unrelayed(plan, block,
                          wall_minute(unix_time_at_start, {}, Timetable(plan).made_at(std::max(block, 2U))));
  }
  const Submission& submission = plan.submission(tx);
  return sign_planned(plan, tx,
                      wall_minute(unix_time_at_start, plan.nodes[submission.node].clock_skew, submission.at));
}

}  // namespace

Catalogue::Catalogue(const Plan& plan, Duration unix_time_at_start)
    : chain_(Network::kTest, plan.scenario.size_limit()),
      bodies_(catalogue_size(plan)),
      entries_(bodies_.size()),
      slots_(std::bit_ceil(8 * bodies_.size() + 1)),
      mask_(slots_.size() - 1),
      ordinary_(plan.submissions.size()) {
  tbb::parallel_for(TxIndex{0}, static_cast<TxIndex>(size()), [&](TxIndex tx) {
    if (!plan.is_unrelayed(tx) && plan.submission(tx).tx != tx) return;
    const RawTx as_signed = sign_for_run(plan, tx, unix_time_at_start);
    const RawTx& raw = bodies_[tx].emplace(chain_, Bytes(as_signed.bytes().begin(), as_signed.bytes().end()));
    Entry& entry = entries_[tx];
    entry.id = raw.id().fingerprint();
    entry.size = static_cast<std::uint16_t>(raw.size());
    if (raw.size() < layout::kMinSize) return;
    entry.expiry = load<Minute>(raw.bytes(), layout::kExpiry);
    if (!plan.is_unrelayed(tx)) entry.contest = spend_of(plan, tx).contest;
    entry.well_signed = tx >= ordinary_ || plan.submissions[tx].valid() || larkspur_chain().verify(raw);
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
