// A host's dealings with the chain and its cheats: taking blocks, making spam, and owning up to what went
// wrong.
#include <fmt/format.h>

#include "lab/sim/host/host.hpp"

namespace larkspur::lab {
namespace {

// A node that is behind takes one block at a time, and syncs each.
constexpr Duration kBetweenBlocks = 10ms;

}  // namespace

void Host::await_block() {
  if (!stage_.timetable || !relay_ || state_ != NodeState::kRunning || block_awaited_at_ != kForever) return;
  const auto next = ledger_.taken() + 1;
  const Duration at = std::max(stage_.timetable->told_at(index_, next), clock_ + kBetweenBlocks);
  // If a partition is in the way, the end of that fault has it ask again.
  if (stage_.timetable->due(index_, at) < next) return;
  schedule(block_awaited_at_ = at, {Chore::Kind::kBlock, 0, process_});
}

void Host::take_block() {
  const Duration at = std::exchange(block_awaited_at_, kForever);
  if (state_ == NodeState::kRunning && ledger_.taken() < stage_.timetable->due(index_, at)) {
    audit_pool();
    ledger_.take_next_block(now(), *relay_);
    heard_.back().push_back({clock_, clock_});
    has_wallet_work_ = true;
    note_deliveries(index_);
  }
  await_block();
}

std::vector<MissedPayment> Host::missed_payments() const {
  if (ledger_.height() == 0) return {};
  std::vector<TxIndex> delivered = pool_.logged(0, pool_.end());
  std::ranges::sort(delivered);
  std::vector<MissedPayment> missed;
  for (const Block* block : ledger_.blocks()) {
    for (const TxId& id : block->confirmed) {
      if (!std::ranges::binary_search(delivered, stage_.catalogue.find(id)))
        missed.push_back({block->height, id, ExpiryRange::from_peer(now().minute).latest});
    }
  }
  return missed;
}

void Host::audit_pool() {
  if (!plan_.honest() || !relay_) return;
  for (const TxIndex tx : pool_.open_entries()) {
    const auto settling = stage_.chain->settlements().as_of(tx, ledger_.taken());
    if (!settling) continue;
    if (testimony_.wrongs.size() >= kMostWitnessed) return;
    testimony_.wrongs.push_back(
        {Witnessed::What::kCameBack, index_, tx, clock_, fmt::format("block {} settled it", settling->in)});
  }
}

SpamPump::Supply Host::spam_supply() {
  const auto next = [this]() -> std::optional<RawTx> {
    if (spam_made_ == spam_.size() || stage_.plan.submission(spam_[spam_made_]).at > clock_)
      return std::nullopt;
    return stage_.catalogue.raw(spam_[spam_made_++]);
  };
  return {next,
          [this](const RawTx& raw) { stage_.record.answer(stage_.catalogue.find(raw.id())).sent = clock_; }};
}

void Host::note_drop(const Drop& drop) {
  const Plan& plan = stage_.plan;
  const Socket& socket = line_[drop.peer];
  if (socket.state == Socket::State::kFree || !plan_.honest()) return;
  const NodeIndex peer = stage_.node_of(socket.far_host);
  if (!plan.nodes[peer].honest()) return;
  // Discovery has its own reasons not to want a peer, and faults explain silence.
  if (drop.why == Drop::Why::kUnwanted && discovery_) return;
  if (drop.why == Drop::Why::kSilent && (plan.spam.empty() || !plan.faults.all().empty())) return;
  constexpr auto kReasons = std::to_array<std::string_view>({"silence", "misbehaviour", "spam"});
  testimony_.wrongs.push_back(
      {Witnessed::What::kDroppedHonestPeer, index_, kUnknownTx, clock_,
       fmt::format("node {}, for {}", peer, kReasons.at(static_cast<std::size_t>(drop.why)))});
}

}  // namespace larkspur::lab
