// What the two networks that the searching peer attacks have in common: honest relays on virtual links, their
// wallets' payments, the attacker's own coins, and a record of how near each limit came to breaking.
#pragma once

#include "fuzz/virtual_links.hpp"
#include "lab/adversary/search/message_forge.hpp"
#include "relay/containers/token_bucket.hpp"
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
using Strains = std::map<std::string_view, Strain>;

class Arena {
 protected:
  static constexpr std::size_t kEarlierPayments = 300;  // enough to count as a backlog
  // Far less than between honest nodes. An attacker can rent a machine next door.
  static constexpr Duration kAttackerLatency = 500us;

  Arena(const lab::AttackProgram& program, std::size_t nodes, std::size_t payments)
      : program_(program),
        shape_(program.network[0]),
        seed_(program.network[1]),
        random_({seed_}),
        payments_(honest_payments(kEarlierPayments + payments)),
        nodes_(nodes),
        awaited_(nodes) {}

  void start_node(std::size_t index, bool listens, bool empty) {
    testing::TestNode& node = nodes_[index];
    node.settings.listens = listens;
    node.settings.chain_ledger = shape_ % 4 == 3;
    node.seed = seed_ * nodes_.size() + index;
    if (node.settings.chain_ledger) {
      Block funds = testing::funding(kAttackerKey, kAttackerFunds);
      for (const RawTx& raw : payments_)
        funds.accounts.push_back({Transaction::checked_earlier(raw).sender(), {testing::kRich, 0}});
      node.ledger.take(funds);
    }
    for (const RawTx& raw : payments_.first(empty ? 0 : kEarlierPayments))
      node.pool.append(Transaction::checked_earlier(raw), false);
    node.start(links_.now());
  }

  Duration draw_latency() { return random_.draw(Delay::between(5ms, 80ms)); }

  // A ring with chords, so the network is connected.
  void dial_ring(std::size_t index, std::size_t count, std::size_t public_nodes) {
    constexpr std::array<std::size_t, 6> kSteps{1, 3, 2, 4, 6, 5};
    for (const std::size_t step : std::span(kSteps).first(count))
      links_.dial(index, (index + step) % public_nodes, draw_latency());
  }

  lab::OwnSupply own_supply() {
    return [this](Now now, std::uint8_t variant) { return sign_own(now, variant); };
  }

  template <typename Amount>
  void measure(std::string_view what, std::size_t node, Amount amount, Amount limit) {
    const Strain strain{node, static_cast<std::uint64_t>(amount), static_cast<std::uint64_t>(limit)};
    if (const auto [worst, first] = strains_.emplace(what, strain);
        !first && strain.share() > worst->second.share())
      worst->second = strain;
  }

  void pay(std::size_t index) {
    const RawTx& raw = payments_[kEarlierPayments + paid_++];
    const bool taken = nodes_[index].relay->submit(links_.now(), raw).has_value();
    measure("wallets refused", index, taken ? 0 : 1, 0);
    if (!taken) return;
    for (Fifo<Payment>& awaited : awaited_) awaited.push({raw, links_.now().time});
  }

  void check_payments(std::size_t index) {
    Fifo<Payment>& awaited = awaited_[index];
    while (!awaited.empty() && nodes_[index].has(awaited.front().raw)) awaited.pop();
    const Duration waited = awaited.empty() ? Duration{} : links_.now().time - awaited.front().sent_at;
    measure("ms without a payment", index, waited / 1ms, tuning::kPromisedSpread / 1ms);
  }

  // The honest nodes are the first ones.
  void check_links(std::size_t index, std::size_t honest_nodes) {
    for (std::size_t other = 0; other < honest_nodes; ++other)
      measure<std::size_t>("honest peers dropped", index, links_.traffic(index, other).hang_ups, 0);
  }

  lab::AttackProgram program_;
  std::uint8_t shape_;
  std::uint8_t seed_;
  Random random_;
  std::span<const RawTx> payments_;
  VirtualLinks links_{testing::kToday};
  std::deque<testing::TestNode> nodes_;
  std::uint64_t own_count_ = 0;  // the transactions that the attacker has signed
  Strains strains_;

 private:
  static constexpr std::uint64_t kAttackerKey = 1 << 30, kAttackerFunds = 1'000'000;

  struct Payment {
    RawTx raw;
    Time sent_at;
  };

  // Each has a payer of its own.
  static std::span<const RawTx> honest_payments(std::size_t count) {
    static std::vector<RawTx> made;
    while (made.size() < count) made.push_back(testing::spend(made.size(), 0));
    return std::span(made).first(count);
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

  TokenBucket own_pace_;
  std::uint64_t own_nonce_ = 0;
  std::size_t paid_ = 0;
  std::vector<Fifo<Payment>> awaited_;
};

}  // namespace larkspur::fuzz
