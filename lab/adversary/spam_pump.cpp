#include "lab/adversary/spam_pump.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kBurstEvery = std::chrono::milliseconds(20);
constexpr Duration kFreshFor = std::chrono::seconds(1);
constexpr std::size_t kMostKept = 131'072;
constexpr std::size_t kBodiesAtOnce = 48;

}  // namespace

void SpamPump::connected(PeerId peer) { links_[peer] = {static_cast<Means>(random_.below(3)), stale_, {}}; }

std::vector<PeerId> SpamPump::tick(Time now) {
  if (now < burst_at_) return {};
  burst_at_ = now + kBurstEvery;
  while (auto raw = supply_.next()) {
    numbers_[raw->id().short_id()] = made();
    kept_.push_back({std::move(*raw), now});
  }
  for (; kept_.size() > kMostKept; kept_.pop_front(), ++forgotten_)
    numbers_.erase(kept_.front().raw.id().short_id());
  stale_ = std::max(stale_, forgotten_);
  while (stale_ < made() && kept_[stale_ - forgotten_].at < now - kFreshFor) ++stale_;

  std::vector<PeerId> peers;
  for (auto& [peer, link] : links_) {
    link.next = std::max(link.next, stale_);
    if (link.next < made()) peers.push_back(peer);
  }
  return peers;
}

bool SpamPump::requested(PeerId peer, const wire::Request& request) {
  const auto link = links_.find(peer);
  if (link == links_.end()) return false;
  std::deque<RawTx>& requested = link->second.requested;
  const auto serve = [&](ShortId id) {
    if (const auto found = numbers_.find(id); found != numbers_.end() && requested.size() < kMostKept)
      requested.push_back(kept_[found->second - forgotten_].raw);
  };
  for (const ShortId id : request.ids) serve(id);
  return !requested.empty();
}

std::optional<wire::Message> SpamPump::poll_transmit(PeerId peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) return std::nullopt;
  Link& link = found->second;
  std::vector<RawTx> batch;
  for (; !link.requested.empty() && batch.size() < kBodiesAtOnce; link.requested.pop_front())
    batch.push_back(link.requested.front());
  if (!batch.empty()) return wire::Bodies{std::move(batch)};

  const std::size_t most = link.means == Means::kOffers ? wire::kMaxIds : kBodiesAtOnce;
  for (; link.next < made() && batch.size() < most; ++link.next) {
    Made& spam = kept_[link.next - forgotten_];
    if (!std::exchange(spam.went_out, true)) supply_.went_out(spam.raw);
    batch.push_back(spam.raw);
  }
  if (batch.empty()) return std::nullopt;
  if (link.means == Means::kStems) return wire::Stem{std::move(batch)};
  if (link.means == Means::kPushes) return wire::Bodies{std::move(batch)};
  wire::Offer offer;
  for (const RawTx& raw : batch) offer.ids.push_back(raw.id().short_id());
  return offer;
}

}  // namespace larkspur::lab
