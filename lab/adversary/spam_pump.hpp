// What a spammer does with the spam that it makes: it gives all of it to every peer, as fast as each link
// takes it.
//
// Each link is drawn one means: stems, unasked bodies, or offers. A public node takes no offers from a
// stranger, so it is also sent an inventory. A link that falls a second behind skips ahead, so different
// peers get different spam.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>

#include "larkspur/protocol/endpoint.hpp"
#include "larkspur/protocol/random.hpp"

namespace larkspur::lab {

class SpamPump {
 public:
  struct Supply {
    std::function<std::optional<RawTx>()> next;  // nothing until more is due
    std::function<void(const RawTx&)> went_out;  // for the first time, on any link
  };

  SpamPump(Supply supply, const RandomSeed& seed) : supply_(std::move(supply)), random_(seed) {}

  void connected(PeerId peer);
  void greeted(PeerId peer, const wire::Hello& hello) { links_.at(peer).hello = hello; }
  void disconnected(PeerId peer) { links_.erase(peer); }
  Time deadline() const { return burst_at_; }
  // Gives the peers that now have more to be sent.
  std::vector<PeerId> tick(Time now);
  // For answering requests. Good until the next tick.
  const RawTx* find(ShortId id) const;
  std::optional<wire::Message> poll_transmit(PeerId peer);

 private:
  enum class Means : std::uint8_t { kStems, kPushes, kOffers };
  struct Made {
    RawTx raw;
    Time at;
    bool went_out = false;
  };
  struct Link {
    Means means = Means::kStems;
    std::uint64_t next = 0;
    wire::Hello hello;
    std::optional<wire::Inventory> inventory;  // follows an offer
  };

  std::uint64_t made() const { return forgotten_ + kept_.size(); }

  Supply supply_;
  Random random_;
  std::deque<Made> kept_;
  std::uint64_t forgotten_ = 0;
  std::uint64_t stale_ = 0;  // those before this are too old to send unasked
  boost::unordered_flat_map<ShortId, std::uint64_t> numbers_;
  std::map<PeerId, Link> links_;
  Time burst_at_{};
};

}  // namespace larkspur::lab
