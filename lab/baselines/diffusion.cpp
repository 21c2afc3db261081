#include "lab/baselines/diffusion.hpp"

#include "relay/fluff/fluff_maker.hpp"

namespace larkspur::lab {
namespace {

class DiffusingFeed final : public Feed {
 public:
  DiffusingFeed(const Delay& delay, Context context) : Feed(context), delay_(delay) {}

  void launch(Time /*now*/, Position /*position*/, std::span<const AddressKey> /*last*/,
              bool /*echoed*/) override {}

 private:
  void seat(PeerId peer) override {
    context_.links[peer].outbound() ? groups_.push_back({.delay = delay_, .peers = {peer}})
                                    : groups_[kPublicPeers].peers.push_back(peer);
  }
  void unseat(PeerId peer) override {
    Feed::unseat(peer);
    const auto unused = [](const TimerGroup& group) { return group.peers.empty(); };
    groups_.erase(std::remove_if(groups_.begin() + shared_groups_, groups_.end(), unused), groups_.end());
  }

  Delay delay_;
  std::ptrdiff_t shared_groups_ = std::ssize(groups_);
};

class OffersOnly final : public Subscriptions {
 public:
  using Subscriptions::Subscriptions;

 private:
  std::vector<PeerId> candidates(Time /*now*/) const override { return {}; }
  wire::Subscribe subscription_for(PeerId /*peer*/, bool /*offers*/) const override {
    return {.offer = wire::kAllSlices};
  }
};

class OpeningTallies final : public TallyChecker {
 public:
  using TallyChecker::TallyChecker;

  bool complete_with(Time /*now*/, PeerId /*peer*/, Duration /*within*/) const override { return true; }

 private:
  Time counts_from(Time /*now*/, Duration /*within*/) const override { return {}; }
  bool may_begin(Time now, PeerId peer) const override {
    const bool is_periodic = !admission_.sifts() && context_.links.is_source(peer) &&
                             peers_[peer].asked_at != kLongAgo && peers_[peer].resync_since == kNever;
    return !is_periodic && TallyChecker::may_begin(now, peer);
  }
};

struct DiffusionMaker final : FluffMaker {
  explicit DiffusionMaker(const Delay& given) : delay(given) {}

  std::unique_ptr<Feed> feed(Context context) const override {
    return std::make_unique<DiffusingFeed>(delay, context);
  }
  std::unique_ptr<Subscriptions> subscriptions(Context context, const Fetcher& fetcher) const override {
    return std::make_unique<OffersOnly>(context, fetcher);
  }
  std::unique_ptr<TallyChecker> checker(Context context, const Admission& admission, Fetcher& fetcher,
                                        Feed& feed) const override {
    return std::make_unique<OpeningTallies>(context, admission, fetcher, feed);
  }

  Delay delay;
};

}  // namespace

void plug_in_diffusion(Settings& settings, const Delay& delay) {
  settings.variant.fluff = std::make_shared<DiffusionMaker>(delay);
}

std::optional<Delay> diffusion_delay(const Settings& settings) {
  const auto* maker = dynamic_cast<const DiffusionMaker*>(settings.variant.fluff.get());
  return maker != nullptr ? std::optional(maker->delay) : std::nullopt;
}

}  // namespace larkspur::lab
