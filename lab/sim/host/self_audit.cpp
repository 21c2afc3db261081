#include "lab/sim/host/self_audit.hpp"

#include <fmt/format.h>

namespace larkspur::lab {

void SelfAudit::check_pool(SimPool& pool, BlockNumber taken) {
  if (!is_honest(stage_.node_of(index_))) return;
  for (const TxIndex tx : pool.open_entries()) {
    const auto settling = stage_.chain->settlements().as_of(tx, taken);
    if (!settling) continue;
    if (testimony_.wrongs.size() >= kMostWitnessed) return;
    testimony_.wrongs.push_back({Witnessed::What::kCameBack, index_, tx, clock_.time(),
                                 fmt::format("block {} settled it", settling->in)});
  }
}

void SelfAudit::check_drop(NodeIndex peer, Drop::Why why) {
  const Plan& plan = stage_.plan;
  if (!is_honest(stage_.node_of(index_)) || !is_honest(peer)) return;
  // Discovery has its own reasons not to want a peer, and faults explain silence.
  if (why == Drop::Why::kUnwanted && plan.discovers()) return;
  if (why == Drop::Why::kSilent && (plan.spam.empty() || !plan.faults.all().empty())) return;
  constexpr auto kReasons = std::to_array<std::string_view>({"silence", "misbehaviour", "spam"});
  testimony_.wrongs.push_back(
      {Witnessed::What::kDroppedHonestPeer, index_, kUnknownTx, clock_.time(),
       fmt::format("node {}, for {}", peer, kReasons.at(static_cast<std::size_t>(why)))});
}

}  // namespace larkspur::lab
