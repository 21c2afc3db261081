// How long after a transaction is first offered each pusher brings it.
//
// On a full line offers overtake pushes, since they are small. To request what is offered would then bring
// each body twice, just when there is no room for that. This shows how long to wait instead.
//
// A secret sample of the offers is timed. Whoever offers a transaction before anybody else has it can
// raise every figure, so they count only as far as answers are late too. Nothing is kept for longer than
// `tuning::kPromisedSpread`, and offers have their own limit.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "relay/containers/salted_hash.hpp"
#include "relay/links/links.hpp"

namespace larkspur {

class PushLag {
 public:
  explicit PushLag(std::uint64_t salt) : offered_at_(0, SaltedHasher{salt}), sampler_{~salt} {}

  void start_over(PeerId peer) { peers_.reset(peer); }
  // The pool lacks it.
  void offered(Time now, ShortId id) {
    if (is_sampled(id) && offered_at_.try_emplace(id, now).second) in_order_.push({now, id});
  }
  void pushed(Time now, PeerId peer, ShortId id) {
    if (!is_sampled(id)) return;
    const auto offer = offered_at_.find(id);
    peers_[peer] = {now, offer == offered_at_.end() ? Duration{} : now - offer->second};
  }
  void forget_old(Time now) {
    while (!in_order_.empty() && in_order_.front().first < now - tuning::kPromisedSpread)
      offered_at_.erase(in_order_.pop()->second);
  }

  // Zero for a peer that has stopped pushing, since nothing is on its way from there.
  Duration of(Time now, PeerId peer) const {
    return peers_[peer].at > now - tuning::kUsualSpread ? peers_[peer].lag : Duration{};
  }

 private:
  struct Sample {
    Time at = kLongAgo;
    Duration lag{};
  };

  bool is_sampled(ShortId id) const { return sampler_(id) % tuning::kOffersPerSample == 0; }

  boost::unordered_flat_map<ShortId, Time, SaltedHasher> offered_at_;
  SaltedHasher sampler_;
  Fifo<std::pair<Time, ShortId>> in_order_;
  PerPeer<Sample> peers_;
};

}  // namespace larkspur
