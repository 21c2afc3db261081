// The censor's side of its links to one public node. It has no relay and no pool, and never sends a body.
//
// It dials the node until it is refused, and tries again later. Each link that is let in has one job:
//
//   - One *listener* subscribes to offers. It offers nothing, so the node tells it of every transaction.
//   - A few *decoys* offer each id that the censor has heard at any node, so that the node asks them for it.
//     A decoy that has been asked hangs up just before the request would time out.
//   - The rest are *spares*, which keep a clean record. When a decoy hangs up, a spare takes its place and
//     offers the same ids again. The censor then dials a new link.
//
// Most nodes take no offers from strangers. So a decoy names the ids in an unasked inventory, which any
// public node acts on at once. The hashes in its long ids are false, so the node asks even for what it holds.
//
// Every link swallows the stems that the node routes to it, and reports what it hears.
//
// A node that gives a stranger one timeout for each id loses most when that timeout starts just before an
// honest peer offers the id. So half of the ids heard in stems are not used until their fluff begins. And at
// each node some ids are held back for one timeout, to meet the honest offers that were delayed elsewhere.
#pragma once

#include "lab/adversary/caller.hpp"

namespace larkspur::lab {

class Censor final : public Caller {
 public:
  // `settings` and `role` are the node's. All of the censor's instances share `heard`, which must outlive
  // them.
  Censor(Time now, const Settings& settings, Role role, HeardIds& heard, Hooks hooks, const RandomSeed& seed);

  bool poll_dial(Time now) override;
  void dial_failed(Time now) override;

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  void tick(Now now) override;
  Time deadline() const override;
  std::optional<PeerId> poll_ready() override { return links_.poll_ready(); }
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override { return drops_.pop(); }

 private:
  struct Decoy {
    PeerId peer{};
    std::vector<ShortId> asked;  // what the node is waiting for
    Time hang_up_at = kNever;
    std::vector<ShortId> inherited;  // what the decoy before it was asked for
    unsigned repeats = 0;            // further offers of those
    Time repeat_at = kNever;
  };
  struct HeldBack {
    Time until{};
    ShortId id{};
  };

  void learn(const wire::Message& message);
  void asked(Time now, PeerId peer, const wire::Request& request);
  void assign_jobs(Time now);
  void offer(PeerId peer, std::span<const ShortId> ids);
  void offer_news(Time now);
  void hand_over(Time now, Decoy& decoy);
  void forget(Time now, PeerId peer);

  Settings settings_;
  bool believes_node_;  // a flooder offers ids that don't exist, without end
  bool takes_offers_ = false;
  HeardIds& heard_;
  Hooks hooks_;
  Random random_;
  Links links_{settings_};
  Fifo<Drop> drops_;

  std::optional<PeerId> listener_;
  std::vector<Decoy> decoys_;
  std::vector<PeerId> spares_;  // oldest first

  std::size_t dialling_ = 0;  // dials that the node has neither greeted nor refused
  std::size_t dials_at_once_ = 2;
  std::size_t freed_slots_ = 0;  // by hanging up, and not dialled again yet
  Time probe_at_;                // for further slots

  std::size_t read_ = 0;  // of `heard_`
  Fifo<HeldBack> held_back_;
  Time news_at_;
  Time liveness_at_;
  std::optional<Time> asked_for_tally_at_;
  Duration round_trip_{};
};

}  // namespace larkspur::lab
