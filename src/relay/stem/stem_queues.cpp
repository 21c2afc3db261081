#include "relay/stem/stem_queues.hpp"

#include "relay/links/body_batch.hpp"

namespace larkspur {

void StemQueues::send(Time now, PeerId peer, const Transaction& transaction, Whose whose) {
  Queue& queue = queues_[peer];
  if (queue.bytes >= tuning::kMostStemQueueBytes) return;
  queue.bytes += transaction.size();
  queue.waiting.push({now, transaction.raw(), whose});
  context_.links.wake(peer, Lane::kStem);
}

std::optional<wire::Message> StemQueues::poll_transmit(Time now, PeerId peer) {
  Queue& queue = queues_[peer];
  wire::Stem stem;
  for (std::size_t bytes = 0; bytes < tuning::kBodyBatchBytes && !queue.waiting.empty();) {
    Waiting next = *queue.waiting.pop();
    queue.bytes -= next.raw.size();
    // Only a stem that has been waiting can have been overtaken by its own fluff.
    if (now > next.since && context_.pool.find(next.raw.id())) continue;
    if (next.whose == Whose::kOwn) {
      // What piled up while the link stood still, in a partition say, is not our upload's doing.
      if (now - std::max(queue.moved_at, next.since) > tuning::kSlowLink) queue.resumed_at = now;
      queue.moved_at = now;
      queue.last_wait = now - next.since;
      if (queue.last_wait > tuning::kStrainedAfter) strained_at_ = now;
    }
    bytes += next.raw.size();
    stem.transactions.push_back(std::move(next.raw));
  }
  if (stem.transactions.empty()) return std::nullopt;
  hide_order(stem.transactions);
  return stem;
}

bool StemQueues::congested(Time now) const {
  const std::vector<PeerId>& peers = context_.links.outbound();
  const auto slow = std::ranges::count_if(peers, [&](PeerId peer) {
    const Queue& queue = queues_[peer];
    return !queue.waiting.empty() && queue.last_wait > tuning::kSlowLink &&
           now - queue.moved_at < tuning::kSlowLink && now - queue.resumed_at > tuning::kTimeToClear;
  });
  return slow >= (peers.size() > 1 ? 2 : 1);
}

}  // namespace larkspur
