// The `searcher` role: a `SearchingPeer` for one public node, which also learns the ids heard at the others.
//
// It has no transactions of its own, since a run's judge must know every transaction beforehand.
#pragma once

#include "lab/adversary/caller.hpp"
#include "lab/adversary/search/searching_peer.hpp"

namespace larkspur::lab {

class Searcher final : public Caller {
 public:
  Searcher(Time now, AttackProgram program, HeardIds& heard, Hooks hooks)
      : peer_(now, std::move(program), 1), heard_(heard), hooks_(std::move(hooks)), news_at_(now) {}

  bool poll_dial(Time /*now*/) override { return peer_.poll_dial().has_value(); }
  void dial_failed(Time /*now*/) override {}

  void connected(Now now, PeerId peer, LinkInfo /*link*/) override { peer_.connected(now, peer, {}); }
  void disconnected(Now now, PeerId peer) override { peer_.disconnected(now, peer); }
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  void tick(Now now) override;
  Time deadline() const override { return std::min(news_at_, peer_.deadline()); }
  std::optional<PeerId> poll_ready() override { return peer_.poll_ready(); }
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override {
    return peer_.poll_transmit(now, peer);
  }
  std::optional<Drop> poll_drop() override { return peer_.poll_drop(); }

 private:
  SearchingPeer peer_;
  HeardIds& heard_;
  Hooks hooks_;
  std::size_t read_ = 0;    // of `heard_`
  std::size_t shared_ = 0;  // of what `peer_` has overheard
  Time news_at_;
};

}  // namespace larkspur::lab
