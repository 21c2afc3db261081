// Makers and a shop's node around one public node, and a chain whose blocks the test orders.
#pragma once

#include <ranges>

#include "relay/pledges/sheets.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {

inline Settings making(std::size_t block_bytes = 1 << 20, Settings settings = chained()) {
  settings.block_bytes = block_bytes;
  return settings;
}

// It costs `cost`, of which 300 are the fee unless another is given.
inline RawTx costing(std::uint64_t cost, std::uint64_t payer, std::uint64_t nonce,
                     Minute expiry = kToday + 30, std::uint64_t fee = 300) {
  return make({.nonce = nonce, .expiry = expiry, .payer = payer, .amount = cost - fee, .fee = fee});
}

inline std::vector<TxId> ids_of(const std::vector<RawTx>& payments) {
  std::vector<TxId> ids;
  std::ranges::transform(payments, std::back_inserter(ids), &RawTx::id);
  return ids;
}

struct PledgingWorld {
  static constexpr std::uint64_t kPayers = 40;
  static constexpr std::uint64_t kBalance = 10'000'000;

  explicit PledgingWorld(std::size_t count = 3, std::size_t block_bytes = 1 << 20, std::uint64_t seed = 0)
      : network(seed), hub(add(chained())), shop(add(chained(home()))) {
    to_shop = &network.dial(shop, hub);
    shop.relay->want_pledges(true);
    head.makers.emplace();
    while (makers.size() < count) {
      TestNode& maker = *makers.emplace_back(&add(making(block_bytes)));
      to_makers.push_back(&network.dial(maker, hub));
      head.makers->keys.push_back(key_of(maker));
    }
    Block first;
    for (std::uint64_t payer = 0; payer < kPayers; ++payer)
      first.accounts.push_back({key(payer), {kBalance, 0}});
    give(first);
    network.run(3s);
  }

  TestNode& add(const Settings& settings) { return *nodes.emplace_back(&network.add(settings)); }
  MakerKey key_of(const TestNode& node) const { return status(node).own_key.value(); }
  PledgeStatus status(const TestNode& node) const { return node.relay->pledge_status(network.now(node)); }
  std::chrono::sys_seconds time() const { return network.dated({}, ahead).time.value(); }

  // Every node takes it. All but the newest `unfinal` blocks are final.
  void give(Block block) {
    block.height = ++head.height;
    block.time = head.time = time();
    head.hash = TxId::of(std::bit_cast<std::array<std::uint8_t, 8>>(++blocks_made)).bytes;
    heads.resize(head.height);
    head.final_height = std::max(head.final_height, head.height - std::min(head.height, unfinal));
    heads.back() = head;
    if (head.final_height > 0) head.final_time = heads[head.final_height - 1].time;
    for (TestNode* node : nodes) {
      node->ledger.head = head;
      network.settle(*node, block);
      node->relay->ledger_current_until(kNever);
    }
  }
  // Fails the test unless the chain can confirm these, in this order.
  void confirm(const std::vector<RawTx>& payments = {}) {
    std::map<PublicKey, Account> accounts;
    for (const RawTx& raw : payments) {
      const Terms terms = Terms::of(raw);
      Account& payer =
          accounts.try_emplace(terms.payer, Account::of(hub.ledger.account(terms.payer))).first->second;
      ASSERT_EQ(terms.nonce, payer.next_nonce++);
      ASSERT_LE(terms.cost, payer.balance);
      ASSERT_LT(time(), std::chrono::sys_seconds(1min * terms.expiry));
      payer.balance -= terms.cost;
    }
    Block block = confirming(payments);
    for (const auto& [payer, account] : accounts) block.accounts.push_back({payer, account});
    give(block);
  }
  void drop_block() {
    const ChainHead& parent = heads.at(--head.height - 1);
    head.hash = parent.hash;
    head.time = parent.time;
    for (TestNode* node : nodes) {
      node->ledger.head = head;
      network.drop_blocks(*node, 1);
    }
  }

  // As a snapshot can, though those blocks were final.
  void go_back_to(std::uint64_t height) {
    const std::uint64_t dropped = head.height - height;
    head = heads.at(height - 1);
    for (TestNode* node : nodes) {
      node->ledger.head = head;
      network.drop_blocks(*node, dropped);
    }
  }

  tl::expected<BlockDraft, NoDraft> try_draft(TestNode& maker, std::size_t max_bytes = 1 << 20) {
    auto made = maker.relay->draft(network.now(maker), head.hash, time(), max_bytes);
    if (made) maker.serve_disk(network.now(maker));
    return made;
  }
  std::vector<RawTx> draft(TestNode& maker, std::size_t max_bytes = 1 << 20) {
    return try_draft(maker, max_bytes).value().payments;
  }

  // With whatever its disk has now.
  void restart(std::size_t index) {
    network.restart(*makers[index]);
    makers[index]->relay->ledger_current_until(kNever);
    to_makers[index] = &network.dial(*makers[index], hub);
  }
  void set_cut_off(std::size_t index, bool cut_off) {
    network.hang_up(*to_makers[index]);
    if (!cut_off) to_makers[index] = &network.dial(*makers[index], hub);
  }

  // Everybody gets these.
  void pay(const std::vector<RawTx>& payments) {
    TestLink& wallet = network.script(hub, Direction::kInbound, ++wallets, false);
    for (const RawTx& raw : payments) network.say(wallet, wire::Bodies{{raw}});
    network.hang_up(wallet);
  }
  bool pledged(const RawTx& raw) const { return shop.relay->pledged_since(raw.id()) != kNever; }
  bool becomes_pledged(const std::vector<RawTx>& payments, Duration within = 2s) {
    return network.run_until(
        [&] {
          return std::ranges::all_of(payments | std::views::reverse,
                                     [&](const RawTx& raw) { return pledged(raw); });
        },
        within);
  }
  WaitingFor waiting_for(const RawTx& raw) const {
    return shop.relay->waiting_for(network.now(shop), raw.id());
  }

  TestNetwork network;
  std::vector<TestNode*> nodes;
  TestNode& hub;
  TestNode& shop;
  TestLink* to_shop = nullptr;
  std::vector<TestNode*> makers;
  std::vector<TestLink*> to_makers;
  ChainHead head;
  std::vector<ChainHead> heads;  // by height, from 1
  std::uint64_t unfinal = 2;
  Duration ahead{};  // the chain's time, of the nodes' clocks
  std::uint64_t blocks_made = 0;
  std::uint64_t wallets = 5000;
};

}  // namespace larkspur::testing
