#include "lab/adversary/spam_pump.hpp"

#include "relay/links/long_id.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kBurstEvery = std::chrono::milliseconds(20);
constexpr Duration kFreshFor = std::chrono::seconds(1);
constexpr std::size_t kMostKept = 131'072;
constexpr std::size_t kBodiesAtOnce = 48;

}  // namespace

void SpamPump::connected(PeerId peer) { links_[peer] = {static_cast<Means>(random_.below(3)), stale_}; }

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

const RawTx* SpamPump::find(ShortId id) const {
  const auto found = numbers_.find(id);
  return found == numbers_.end() ? nullptr : &kept_[found->second - forgotten_].raw;
}

std::optional<wire::Message> SpamPump::poll_transmit(PeerId peer) {
  const auto found = links_.find(peer);
  if (found == links_.end()) return std::nullopt;
  Link& link = found->second;
  if (link.inventory) return *std::exchange(link.inventory, std::nullopt);
  std::vector<RawTx> batch;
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
  if (!link.hello.listens) return offer;
  link.inventory = {wire::Inventory::Kind::kUnasked};
  for (const RawTx& raw : batch)
    link.inventory->ids.push_back(long_id(raw.id().fingerprint(), link.hello.salt));
  return offer;
}

}  // namespace larkspur::lab
