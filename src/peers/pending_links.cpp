#include "peers/pending_links.hpp"

#include "peers/network_group.hpp"

namespace larkspur {
namespace {

constexpr Duration kLongestPending = std::chrono::seconds(3);

}  // namespace

void PendingLinks::add_outbound(Time now, PeerId peer) {
  due_ = std::min(due_, now + kLongestPending);
  outbound_.push_back({peer, now});
}

std::optional<PeerId> PendingLinks::add_inbound(Time now, PeerId peer, const NetAddress& remote,
                                                Duration standing) {
  due_ = std::min(due_, now + kLongestPending);
  inbound_.push_back({peer, now, {machine_of(remote), standing}});
  if (inbound_.size() <= kMostInbound) return std::nullopt;
  std::vector<CrowdMember> callers(inbound_.size());
  std::ranges::transform(inbound_, callers.begin(), &Entry::caller);
  return inbound_[oldest_of_most_crowded(callers)].peer;
}

void PendingLinks::remove(PeerId peer) {
  for (std::vector<Entry>* entries : {&inbound_, &outbound_})
    std::erase_if(*entries, [&](const Entry& entry) { return entry.peer == peer; });
}

std::optional<PeerId> PendingLinks::poll_expired(Time now) {
  if (now < due_) return std::nullopt;
  Time next = kNever;
  for (const std::vector<Entry>* entries : {&inbound_, &outbound_}) {
    if (entries->empty()) continue;
    const Entry oldest = entries->front();
    if (now >= oldest.since + kLongestPending) {
      remove(oldest.peer);
      return oldest.peer;
    }
    next = std::min(next, oldest.since + kLongestPending);
  }
  due_ = next;
  return std::nullopt;
}

}  // namespace larkspur
