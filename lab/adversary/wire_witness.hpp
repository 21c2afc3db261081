// Stands between an endpoint and its links, and notes what honest nodes should never have sent it.
//
// Invalid: a body or a stem that breaks a validity rule. Duplicate: a second body that no request accounts
// for; a stem of what the node has already shown to be in its pool; or one stem or offer over and over. The
// promise allows a second stem, as when one crosses its own path, and a new link starts afresh.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lab/judge/record/record.hpp"
#include "lab/scenario/plan/tx_directory.hpp"
#include "larkspur/protocol/endpoint.hpp"
#include "relay/links/links.hpp"

namespace larkspur::lab {

class WireWitness final : public Endpoint {
 public:
  // Each repeat must have reached the node by another link, and be routed to this one again.
  static constexpr unsigned kMostStems = 8;
  // One as the node starts a fluff, and one under a first subscription, which reaches back over that.
  static constexpr unsigned kMostOffers = 2;

  struct Testimony {
    std::vector<Witnessed> wrongs;
    std::uint64_t examined = 0;  // bodies and stems from honest nodes
  };

  WireWitness(const Plan& plan, std::function<Duration()> clock, const TxDirectory& sent, NodeIndex self,
              Endpoint& inner, Testimony& testimony)
      : plan_(plan),
        clock_(std::move(clock)),
        sent_(sent),
        self_(self),
        inner_(inner),
        testimony_(testimony) {}

  // Call before `connected`.
  void introduce(PeerId peer, NodeIndex node);

  void receive(Now now, PeerId peer, wire::Message&& message) override;
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;

  void connected(Now now, PeerId peer, LinkInfo link) override { inner_.connected(now, peer, link); }
  void disconnected(Now now, PeerId peer) override { inner_.disconnected(now, peer); }
  void expect_peers(std::size_t count) override { inner_.expect_peers(count); }
  void expect_hops(std::size_t count) override { inner_.expect_hops(count); }
  bool wants_reserve(Time now) const override { return inner_.wants_reserve(now); }
  bool receive_visit(Now now, const wire::Stem& stem) override { return inner_.receive_visit(now, stem); }
  void tick(Now now) override { inner_.tick(now); }
  Time deadline() const override { return inner_.deadline(); }
  std::optional<PeerId> poll_ready() override { return inner_.poll_ready(); }
  std::optional<Drop> poll_drop() override { return inner_.poll_drop(); }
  bool wants_receipt(Time now, PeerId peer) override { return inner_.wants_receipt(now, peer); }
  void acknowledged(Time now, PeerId peer, Duration took) override { inner_.acknowledged(now, peer, took); }
  bool wasteful(PeerId peer) const override { return inner_.wasteful(peer); }
  std::span<const PeerId> replaceable() const override { return inner_.replaceable(); }

 private:
  struct Shown {
    std::uint8_t stems = 0;
    std::uint8_t offers = 0;  // as fresh, by its short id
    bool in_pool = false;
    bool pushed = false;
  };
  struct Seen {
    NodeIndex node = kNoNode;
    bool honest = false;
    std::vector<Shown> shown;                                    // by TxIndex
    boost::unordered_flat_map<ShortId, std::uint32_t> requests;  // not answered yet
  };
  // kUnknownTx if it is invalid, or spam.
  TxIndex examine(const Seen& link, const RawTx& raw);
  void take_stem(Seen& link, const RawTx& raw);
  void take_body(Seen& link, const RawTx& raw);
  // Notes that the node's pool holds this. kUnknownTx if it is no payment of the plan.
  TxIndex show(Seen& link, ShortId id) const;
  void take_offer(Seen& link, const wire::Offer& offer);
  void witness(Witnessed::What what, const Seen& link, TxIndex tx, std::string detail);

  const Plan& plan_;
  std::function<Duration()> clock_;
  const TxDirectory& sent_;
  NodeIndex self_;
  Endpoint& inner_;
  Testimony& testimony_;
  PerPeer<Seen> links_;
};

}  // namespace larkspur::lab
