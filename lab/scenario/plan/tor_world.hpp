// What a plan fixes about Tor and its users: their seeds, what each seed answers, and whose guard is a spy's.
//
// An honest seed names the same random public nodes to everybody. If any public node spies, one seed lies.
// The liar is told who is asking. In life it could only guess that, and only when a node first starts. It
// names:
//   - tags, which are addresses of spies that it gives to this asker alone;
//   - a sixteenth of the nodes that need its word to count, as a fingerprint of this asker;
//   - with `seed_captures`, all such nodes that are spies.
#pragma once

#include "lab/scenario/plan/plan.hpp"
#include "larkspur/protocol/net_address.hpp"

namespace larkspur::lab {

// What one of the model's addresses stands for.
struct TorAddress {
  std::uint8_t global = 0x2a;
  std::array<std::uint8_t, 3> unused{};
  std::uint32_t serial = 0;
  NodeIndex tag_of = kNoNode;
  NodeIndex node = 0;

  static TorAddress of(const NetAddress& address) { return std::bit_cast<TorAddress>(address.ip); }
  NetAddress on_the_wire() const { return {std::bit_cast<decltype(NetAddress::ip)>(*this), 7400}; }
};

class TorWorld {
 public:
  explicit TorWorld(const Plan& plan);

  const std::vector<NodeIndex>& seeds() const { return seeds_; }
  bool has_spies() const { return !spies_.empty(); }
  bool has_spy_guard(NodeIndex node) const;
  // `forged` if a spy's exit answers in the seed's place.
  std::vector<NetAddress> answer(std::size_t seed, NodeIndex asker, bool forged) const;
  // Whether this public node is a recipient only for those to whom the liar names it.
  bool needs_the_liar(NodeIndex node) const;
  bool liar_names(NodeIndex node, NodeIndex asker) const;

 private:
  std::vector<NetAddress> lie(NodeIndex asker) const;

  const Plan& plan_;
  std::vector<NodeIndex> spies_;  // public ones
  std::vector<NodeIndex> seeds_;  // the liar first, if there is one
  bool has_liar_ = false;
  std::vector<std::vector<NodeIndex>> named_;  // by each honest seed
  std::vector<std::uint8_t> votes_;            // of honest seeds, by public node
};

// When Tor can't be expected to carry this sender's payments: while it is down, and while every other honest
// public node is away or cut off from the sender. Also from a start on an empty disk until any of its seeds
// is in reach. They may overlap. A node without a send proxy has none.
std::vector<Span> tor_outages(const Plan& plan, NodeIndex sender);
// Makes each last until the sender has run for long enough to notice its end.
std::vector<Span> as_noticed_by(const Plan& plan, NodeIndex sender, std::vector<Span> outages);

}  // namespace larkspur::lab
