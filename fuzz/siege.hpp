// A few honest relays under steady payments, while a searching peer attacks their public nodes.
//
// The attack lasts from the first moment to the last, so nothing is excused because it ended. `run` measures
// how near it came to breaking each of these promises:
// - A payment is in every pool within 10 s of its wallet sending it.
// - No node goes 10 s without being ready, not even one that starts with an empty pool.
// - No wallet is refused, and no link between honest nodes is dropped.
// - A node's work stays in proportion to the bytes that the attacker sent it. The work is counted over the
//   whole run, so it includes what timers do long after the bytes came.
#pragma once

#include "fuzz/arena.hpp"
#include "lab/adversary/search/searching_peer.hpp"

namespace larkspur::fuzz {

class Siege : Arena {
 public:
  explicit Siege(const lab::AttackProgram& program)
      : Arena(program, kNodes, kLength / kPaymentInterval),
        attacker_(Time{}, program_, kPublicNodes, own_supply()) {
    for (std::size_t index = 0; index < kNodes; ++index) {
      start_node(index, index < kPublicNodes, index == empty_node());
      links_.add(*nodes_[index].relay, [this, index](auto) { nodes_[index].serve_disk(links_.now()); });
    }
    links_.add(attacker_, [this](auto) {
      while (const auto victim = attacker_.poll_dial()) links_.dial(kAttacker, *victim, kAttackerLatency);
    });
    for (std::size_t index = 0; index < kNodes; ++index)
      dial_ring(index, index < kPublicNodes ? outbound_links() : 4, kPublicNodes);
  }

  const Strains& run() {
    for (Time time = Time{} + kPaymentInterval; time <= Time{} + kLength; time += kPaymentInterval) {
      links_.run_until(time);
      if (time >= Time{} + kFirstPayment) pay(random_.below(kNodes));
      for (std::size_t index = 0; index < kNodes; ++index) {
        check_readiness(time, index);
        check_payments(index);
      }
    }
    for (std::size_t index = 0; index < kNodes; ++index) {
      check_links(index, kNodes);
      check_work(index);
    }
    return strains_;
  }

 private:
  static constexpr std::size_t kPublicNodes = 8, kNodes = kPublicNodes + 2, kAttacker = kNodes;
  static constexpr Duration kPaymentInterval = 100ms, kFirstPayment = 1s, kLength = 16s;

  std::size_t empty_node() const { return shape_ / 4 % 2; }
  std::size_t outbound_links() const { return std::array<std::size_t, 4>{2, 2, 3, 6}[shape_ / 8 % 4]; }

  void check_readiness(Time now, std::size_t index) {
    if (nodes_[index].relay->ready(links_.now())) ready_at_[index] = now;
    measure("ms without being ready", index, (now - ready_at_[index]) / 1ms, tuning::kPromisedSpread / 1ms);
  }

  // Each kind of work has two allowances. One is for what any peer may ask: it grows with the pool and the
  // number of links, and not with reconnections. The other is for each byte that the attacker sent.
  void check_work(std::size_t index) {
    const testing::TestNode& node = nodes_[index];
    const std::size_t sent = links_.traffic(kAttacker, index).bytes;
    const std::size_t hostile_links = index == 0             ? program_.links_to_first
                                      : index < kPublicNodes ? program_.links_to_others
                                                             : 0;
    const std::size_t entries = payments_.size() + own_count_;
    const std::size_t served = entries * (2 * kPublicNodes + hostile_links);
    measure("pool look-ups", index, node.pool.lookups, 8 * served + 2 * sent);
    // A message buys one pass over the pool at most, and only while its link's budget lasts.
    const std::size_t passes = sent / (wire::kFrameOverhead + 1);
    const auto budget =
        tuning::kEntriesReadPerByte *
        static_cast<std::size_t>(tuning::kMostSavedUp + tuning::kPublicAllowance * (kLength / 1s));
    measure("entries read", index, node.pool.entries_read,
            8 * served + std::min(passes * entries, 8 * sent + budget * hostile_links));
    measure("signature checks", index, node.signatures.checks, 4 * entries + sent / layout::kMinSize);
    // A short id buys a body.
    measure("bytes sent back", index, links_.traffic(index, kAttacker).bytes,
            (2 * entries * hostile_links + sent / sizeof(ShortId)) * layout::kMaxSize);
  }

  lab::SearchingPeer attacker_;
  std::array<Time, kNodes> ready_at_{};
};

}  // namespace larkspur::fuzz
