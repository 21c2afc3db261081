// Runs an `AttackProgram` against a few nodes. No honest relay is inside it.
//
// As a stranger, it keeps its own links up: it dials, says hello, subscribes if the program does, sends
// keep-alives, and dials again when a link ends. As part of a traitor, it leaves all that to `HostilePeer`.
// Everything else comes from the program's rules. The fuzz target and the swarm try many programs, and so
// search for an attack: journal/searching-peer.md.
//
// Each rule has its own budget of bytes, so that a greedy rule can't starve the others or slow the search.
#pragma once

#include "lab/adversary/search/message_forge.hpp"
#include "relay/containers/timers.hpp"
#include "relay/containers/token_bucket.hpp"
#include "relay/links/links.hpp"

namespace larkspur::lab {

class SearchingPeer final : public Endpoint {
 public:
  // The victims that it dials are numbered from 0 up to `victims`.
  SearchingPeer(Time now, AttackProgram program, std::size_t victims, OwnSupply supply = {});

  // A victim to dial. The shell gives that number back as the link's `address`, and need not report a
  // failure.
  std::optional<std::size_t> poll_dial() { return dials_.pop(); }

  // For a traitor: this peer is a further victim.
  void dialled_by(Now now, PeerId peer);
  // Like `receive`. It learns from any link, and only a victim's can fire a rule of its own.
  void overhear(Time now, PeerId peer, const wire::Message& message);
  std::optional<RawTx> own(ShortId id) const { return forge_.own(id); }

  // For a shell that runs one of these for each victim, and shares what they hear.
  std::span<const ShortId> overheard() const { return forge_.overheard(); }
  void heard_elsewhere(Time now, std::span<const ShortId> ids);

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override { overhear(now.time, peer, message); }
  void tick(Now now) override;
  Time deadline() const override { return std::min(upkeep_at_, firings_.deadline()); }
  std::optional<PeerId> poll_ready() override { return ready_.pop(); }
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override { return drops_.pop(); }

 private:
  // One of the links that the program wants, across its reconnections.
  struct Slot {
    std::size_t victim = 0;
    std::optional<PeerId> peer;
    bool dials = true;
    Time dialled_at = kLongAgo;
    std::uint64_t their_salt = 0;
    Fifo<std::size_t> requests;  // the size of each that is not answered yet
    bool awaits_tally = false;   // or a page
    std::size_t buckets = 0;     // of the last tally
    Fifo<wire::Message> output;  // waits for the link if that is down
  };
  struct Firing {
    std::size_t rule = 0;
    std::optional<std::size_t> slot;  // nothing for a timer, or for news from elsewhere
    MessageForge::Cue cue;
  };
  struct RuleState {
    TokenBucket budget;
    std::size_t turn = 0;
    std::size_t waiting = 0;
  };

  void dial(Time now, Slot& slot);
  void opened(Time now, std::size_t slot);
  void spread_news(Time now, const MessageForge::Cue& cue);
  // Whether the victim could take this for an honest peer's message. If so, it counts as sent.
  static bool passes_for_honest(Slot& slot, const wire::Message& message);
  void send(Slot& slot, wire::Message message);
  void reconnect(Time now, Slot& slot);
  bool affordable(Time now, std::size_t rule) const;
  void charge(Time now, std::size_t rule, std::size_t bytes);
  void schedule(Time now, Firing firing);
  std::vector<std::size_t> slots_for(AttackStep::Links links, const Firing& firing) const;
  void fire(Now now, const Firing& firing);

  AttackProgram program_;
  MessageForge forge_;
  std::vector<Slot> slots_;
  std::vector<std::vector<std::size_t>> slots_of_victim_;
  PerPeer<std::optional<std::size_t>> slot_of_peer_;
  std::vector<RuleState> rules_;
  Timers<Firing> firings_;
  Time upkeep_at_;
  Fifo<std::size_t> dials_;
  Fifo<PeerId> ready_;
  Fifo<Drop> drops_;
};

}  // namespace larkspur::lab
