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

#include "chain/larkspur_chain.hpp"
#include "fuzz/virtual_links.hpp"
#include "lab/adversary/search/searching_peer.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::fuzz {

// The nearest that any node came to one limit.
struct Strain {
  std::size_t node = 0;
  std::uint64_t amount = 0;
  std::uint64_t limit = 0;

  bool broken() const { return amount > limit; }
  double share() const { return static_cast<double>(amount) / (static_cast<double>(limit) + 0.5); }
};

class Siege {
 public:
  // The last two bytes of the program's header, which it does not use, choose the honest network.
  explicit Siege(ByteView bytes)
      : program_(lab::AttackProgram::decode(bytes)),
        shape_(bytes.size() > 6 ? bytes[6] : 0),
        seed_(bytes.size() > 7 ? bytes[7] : 0),
        random_({seed_}),
        attacker_(Time{}, program_, kPublicNodes,
                  [this](Now now, std::uint8_t variant) { return sign_own(now, variant); }) {
    for (std::size_t index = 0; index < kNodes; ++index) start_node(index);
    links_.add(attacker_, [this] {
      while (const auto victim = attacker_.poll_dial()) links_.dial(kAttacker, *victim, kAttackerLatency);
    });
    for (std::size_t index = 0; index < kNodes; ++index) dial_peers(index);
  }

  const lab::AttackProgram& program() const { return program_; }

  const std::map<std::string_view, Strain>& run() {
    for (Time time = Time{} + kPaymentInterval; time <= Time{} + kLength; time += kPaymentInterval) {
      links_.run_until(time);
      if (time >= Time{} + kFirstPayment) pay();
      for (std::size_t index = 0; index < kNodes; ++index) check_deadlines(time, index);
    }
    for (std::size_t index = 0; index < kNodes; ++index) {
      check_links(index);
      check_work(index);
    }
    return strains_;
  }

 private:
  static constexpr std::size_t kPublicNodes = 8, kNodes = kPublicNodes + 2, kAttacker = kNodes;
  static constexpr std::size_t kEarlierPayments = 300;  // enough to count as a backlog
  static constexpr Duration kPaymentInterval = 100ms, kFirstPayment = 1s, kLength = 16s;
  // Far less than between honest nodes. An attacker can rent a machine next door, and dial ahead of need.
  static constexpr Duration kAttackerLatency = 500us;
  static constexpr std::uint64_t kAttackerKey = 1 << 20, kAttackerFunds = 1'000'000;

  struct Payment {
    RawTx raw;
    Time sent_at;
  };

  bool on_chain() const { return shape_ % 4 == 3; }
  std::size_t empty_node() const { return shape_ / 4 % 2; }
  std::size_t outbound_links() const { return std::array<std::size_t, 4>{2, 2, 3, 6}[shape_ / 8 % 4]; }

  // Each honest payment has a payer of its own.
  static const std::vector<RawTx>& honest_payments() {
    static const std::vector<RawTx> kPayments = [] {
      std::vector<RawTx> made;
      while (made.size() < kEarlierPayments + kLength / kPaymentInterval)
        made.push_back(testing::spend(made.size(), 0));
      return made;
    }();
    return kPayments;
  }

  void start_node(std::size_t index) {
    testing::TestNode& node = nodes_[index];
    node.settings.listens = index < kPublicNodes;
    node.settings.chain_ledger = on_chain();
    // A real node's budget is about two passes a second over a full pool.
    node.settings.scanned_per_second = 2 * kEarlierPayments;
    node.seed = seed_ * kNodes + index;
    if (on_chain()) {
      Block funds = testing::funding(kAttackerKey, kAttackerFunds);
      for (const RawTx& raw : honest_payments())
        funds.accounts.push_back({Transaction::checked_earlier(raw).sender(), {testing::kRich, 0}});
      node.ledger.take(funds);
    }
    for (const RawTx& raw : std::span(honest_payments()).first(index == empty_node() ? 0 : kEarlierPayments))
      node.pool.append(Transaction::checked_earlier(raw), false);
    node.start(links_.now());
    links_.add(*node.relay, [this, &node] { node.serve_disk(links_.now()); });
  }

  // A ring with chords, so the network is connected.
  void dial_peers(std::size_t index) {
    constexpr std::array<std::size_t, 6> kSteps{1, 3, 2, 4, 6, 5};
    const std::size_t count = index < kPublicNodes ? outbound_links() : 4;
    for (const std::size_t step : std::span(kSteps).first(count))
      links_.dial(index, (index + step) % kPublicNodes, random_.draw(Delay::between(5ms, 80ms)));
  }

  // Mostly the next payment of a funded key. The supply stays under the rate at which wallets are refused.
  std::optional<RawTx> sign_own(Now now, std::uint8_t variant) {
    if (!own_pace_.take(now.time, 20ms, 600)) return std::nullopt;
    testing::Draft draft{
        .nonce = own_nonce_, .memo = ++own_count_, .payer = kAttackerKey, .fee = layout::kMaxSize};
    switch (variant / 16) {
      case 0:
        draft.nonce = own_nonce_ / 2;  // a double spend
        break;
      case 1:
        draft.nonce = own_nonce_ + own_count_;  // after a gap
        break;
      case 2:
        draft.payer += own_count_;  // unfunded
        break;
      case 3:
        draft.expiry = now.minute;
        break;
      case 4:
        draft.signed_well = false;
        break;
      default:
        draft.size = variant % 16 < 12 ? layout::kMinSize + 8 : layout::kMaxSize;
        ++own_nonce_;
    }
    return testing::make(draft);
  }

  template <typename Amount>
  void measure(std::string_view what, std::size_t node, Amount amount, Amount limit) {
    const Strain strain{node, static_cast<std::uint64_t>(amount), static_cast<std::uint64_t>(limit)};
    if (const auto [worst, first] = strains_.emplace(what, strain);
        !first && strain.share() > worst->second.share())
      worst->second = strain;
  }

  void pay() {
    const std::size_t index = random_.below(kNodes);
    const RawTx& raw = honest_payments()[kEarlierPayments + payments_++];
    const bool taken = nodes_[index].relay->submit(links_.now(), raw).has_value();
    measure("wallets refused", index, taken ? 0 : 1, 0);
    if (!taken) return;
    for (Fifo<Payment>& awaited : awaited_) awaited.push({raw, links_.now().time});
  }

  void check_deadlines(Time now, std::size_t index) {
    testing::TestNode& node = nodes_[index];
    if (node.relay->status(links_.now()).ready) ready_at_[index] = now;
    measure("ms without being ready", index, (now - ready_at_[index]) / 1ms, testing::kPromised / 1ms);

    Fifo<Payment>& awaited = awaited_[index];
    while (!awaited.empty() && node.has(awaited.front().raw)) awaited.pop();
    const Duration waited = awaited.empty() ? Duration{} : now - awaited.front().sent_at;
    measure("ms without a payment", index, waited / 1ms, testing::kPromised / 1ms);
  }

  void check_links(std::size_t index) {
    for (std::size_t other = 0; other < kNodes; ++other)
      measure<std::size_t>("honest peers dropped", index, links_.traffic(index, other).hang_ups, 0);
  }

  // Each kind of work has two allowances. One is for what any peer may ask: it grows with the pool and the
  // number of links, and not with reconnections. The other is for each byte that the attacker sent.
  void check_work(std::size_t index) {
    const testing::TestNode& node = nodes_[index];
    const std::size_t sent = links_.traffic(kAttacker, index).bytes;
    const std::size_t hostile_links = index == 0             ? program_.links_to_first
                                      : index < kPublicNodes ? program_.links_to_others
                                                             : 0;
    const std::size_t entries = honest_payments().size() + own_count_;
    const std::size_t served = entries * (2 * kPublicNodes + hostile_links);
    measure("pool look-ups", index, node.pool.lookups, 8 * served + 2 * sent);
    measure("entries read", index, node.pool.entries_read, 8 * served + 8 * sent);
    measure("signature checks", index, node.signatures.checks, 4 * entries + sent / layout::kMinSize);
    // A short id buys a body.
    measure("bytes sent back", index, links_.traffic(index, kAttacker).bytes,
            (2 * entries * hostile_links + sent / sizeof(ShortId)) * layout::kMaxSize);
  }

  lab::AttackProgram program_;
  std::uint8_t shape_;
  std::uint8_t seed_;
  Random random_;
  VirtualLinks links_{testing::kToday};
  std::array<testing::TestNode, kNodes> nodes_;
  lab::SearchingPeer attacker_;
  TokenBucket own_pace_;
  std::uint64_t own_nonce_ = 0;
  std::uint64_t own_count_ = 0;
  std::size_t payments_ = 0;
  std::array<Fifo<Payment>, kNodes> awaited_;
  std::array<Time, kNodes> ready_at_{};
  std::map<std::string_view, Strain> strains_;
};

}  // namespace larkspur::fuzz
