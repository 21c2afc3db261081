// One way in which a key's clues so far could have come about: a sender, its first hops, and how the relays
// on its routes rank their peers. `RouteTrials` keeps thousands for each key.
#pragma once

#include "lab/estimators/ways_to_clue.hpp"

namespace larkspur::lab {

struct Trial {
  // A relay ranks `chosen` above all of `beaten`.
  struct Rank {
    NodeIndex relay = kNoNode;
    std::uint8_t chosen = 0;
    bool swallows = false;
    PeerSet beaten = 0;
  };
  struct FirstHop {
    std::uint8_t place = 0;     // among the sender's peers
    std::uint8_t hops = 0;      // that follow it
    NodeIndex quiet = kNoNode;  // in place of `place`, the far end of a quiet link
  };

  double weight = 0;
  NodeIndex sender = 0;
  std::uint8_t first_hops_known = 0, in_use = 0, ranks_known = 0;
  std::array<FirstHop, 4> first_hops{};  // the usual one is first
  std::array<Rank, 12> ranks{};

  std::span<const Rank> known_ranks() const { return std::span(ranks).first(ranks_known); }
};

// While it lasts, the trial supposes that a relay has chosen a peer. That is far cheaper than a copy of the
// trial for each way. Past its room, a trial forgets its latest rank.
class Supposition {
 public:
  Supposition(Trial& trial, NodeIndex relay, int chosen, PeerSet among, double chance)
      : trial_(trial), weight_before_(trial.weight), ranks_before_(trial.ranks_known) {
    while (index_ < ranks_before_ && (rank().relay != relay || rank().chosen != chosen)) ++index_;
    const bool is_new = index_ == ranks_before_;
    if (is_new && ranks_before_ < trial.ranks.size()) ++trial.ranks_known;
    if (is_new) index_ = trial.ranks_known - 1;
    rank_before_ = rank();
    if (is_new) rank() = {relay, static_cast<std::uint8_t>(chosen)};
    known_ = rank().beaten != 0;
    rank().beaten |= among & ~only_place(chosen);
    trial.weight *= chance;
  }
  Supposition(const Supposition&) = delete;
  Supposition& operator=(const Supposition&) = delete;
  ~Supposition() {
    rank() = rank_before_;
    trial_.ranks_known = ranks_before_;
    trial_.weight = weight_before_;
  }

  Trial::Rank& rank() const { return trial_.ranks[index_]; }
  // Whether the trial had that peer ahead of another already.
  bool known() const { return known_; }

 private:
  Trial& trial_;
  double weight_before_;
  std::uint8_t ranks_before_;
  std::size_t index_ = 0;
  Trial::Rank rank_before_;
  bool known_ = false;
};

}  // namespace larkspur::lab
