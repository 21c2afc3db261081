// The first hops of senders that have quiet links, for `RouteTrials`.
//
// If a sender's links are known, its payments leave by one that is open. If they are hidden, they leave by
// any relay that is up. All such senders of a kind then fit the clues alike, so one *delegate* is followed
// for them all. Its trials say which hops the key used, and afterwards each sender is held against those:
//   - One with a lasting link to a spy hardly owns a key that changed its hop, or the spy would have got it.
//   - One that dialled a spy in mid-run had probably lost a hop. It is likelier to own a key whose hop was
//     down just then.
#pragma once

#include "lab/estimators/trial.hpp"

namespace larkspur::lab {

class QuietHops {
 public:
  // Payments began at `start`.
  QuietHops(const Knowledge& knowledge, Duration start);

  struct Choice {
    int which = 0;  // its place among the trial's first hops, which may be the next free one
    NodeIndex hop = 0;
    double chance = 0;
  };
  // The hops by which the trial's sender may have sent what led to the clue. The last clue was at `since`,
  // and at the same place if this one is `repeated`.
  std::vector<Choice> choices(const Trial& trial, Duration since, const StemEnd& clue, bool repeated) const;

  // By node: the priors, with those of all hidden senders moved to their delegates.
  std::vector<double> pool(std::span<const double> priors) const;
  // Hands each delegate's share back to those that it stood for.
  void share_out(std::span<const Trial> trials, std::span<const double> priors,
                 std::span<double> shares) const;

 private:
  enum class State : std::uint8_t { kClosed, kOpen, kJustBack };
  struct Hidden {
    NodeIndex node = 0;
    bool waiting_spy = false;     // it had a link to a spy from the start
    std::vector<NodeIndex> lost;  // the relays that were newly down when it dialled a spy later
  };

  State state(NodeIndex sender, NodeIndex hop, Duration since, Duration now) const;

  const Knowledge& knowledge_;
  ByKind<std::vector<Hidden>> hidden_;  // the first is the delegate
};

}  // namespace larkspur::lab
