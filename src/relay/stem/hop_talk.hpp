// What a hop says on a quiet link, and what its sender makes of that. It needs the feature `wire::kTalking`.
//
// A keep-alive shows a dead hop only after 2.8 s. So a hop answers a stem with `wire::StemsTaken`, and says
// that again at each review for `tuning::kTalkFor`. One that falls silent meanwhile has *stopped*, and is
// away until it speaks again, and has answered every stem. That is so only if peers were heard promptly all
// the while, or the silence may be our own line's.
//
// The answer counts the link's stems, so that no earlier word can pass for it. It follows any `Declined`.
// Talking earns a hop no time, since a black hole can talk too. Silence costs it its turn, as swallowing
// does.
#pragma once

#include "relay/fluff/fluff.hpp"

namespace larkspur {

class HopTalk {
 public:
  HopTalk(Links& links, const Fluff& fluff) : links_(links), fluff_(fluff) {}

  void reset(PeerId peer) { talks_.reset(peer); }
  // A `Stem` has left by this link, or has come by it and been dealt with.
  void stem_crossed(Time now, PeerId peer);
  void take(PeerId hop, const wire::StemsTaken& word);
  void review(Time now);

  // Whether it has had every stem that has left for it, and has said all that it had to say of them.
  bool has_answered(PeerId hop) const { return is_talking(hop) && talks_[hop].taken == talks_[hop].stems; }
  // When its silence will be too long. Never, if it owes no word or the node could not tell.
  Time stops_at(PeerId hop) const;
  // Sets `Link::stopped_at`, if that time has come.
  void look_at(PeerId hop);

 private:
  struct Talk {
    std::uint32_t stems = 0;
    std::uint32_t taken = 0;    // as the hop says
    Time first_at = kLongAgo;   // the first stem that found the hop owing no word
    Time latest_at = kLongAgo;  // and the latest stem
  };

  bool is_talking(PeerId peer) const {
    return links_[peer].quiet && (links_[peer].features & wire::kTalking) != 0;
  }
  bool owes_a_word(PeerId hop) const;
  bool peers_heard_since(Time time) const;
  void speak(PeerId sender);

  Links& links_;
  const Fluff& fluff_;
  PerPeer<Talk> talks_;
  std::vector<PeerId> senders_;  // those that this node is talking to
  Time reviewed_at_ = kLongAgo;
  Time deaf_at_ = kLongAgo;  // the last review that found the peers silent, the line full or the node paused
};

}  // namespace larkspur
