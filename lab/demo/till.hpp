// The demo's shop. A customer pays it through another node, and may try to cheat.
//
// The shop knows only what its own node's API tells it, as a real one would. It follows its key's events, and
// ships on `pledged` or `confirmed`. Whether it was paid is the chain's word.
#pragma once

#include "chain/signing_key.hpp"
#include "lab/blocks/made_block.hpp"
#include "lab/demo/watched_network.hpp"

namespace larkspur::lab {

class Till {
 public:
  static constexpr std::uint64_t kPrice = 250;
  static constexpr std::size_t kSalesKept = 4;

  enum class Trick : std::uint8_t {
    kNone,
    kRace,    // it pays itself with the same nonce, at the same moment and through another node
    kCancel,  // it does so at twice the fee, once it has the goods
    kScan,    // no trick: somebody's own wallet has paid the request
  };
  struct Attempt {
    RawTx payment;
    Duration sent_at = kForever;
    NodeIndex node = kNoNode;
    std::optional<std::string> refusal{};  // empty if the node took it
    std::uint64_t block = 0;               // that confirmed it
  };
  struct Sale {
    Trick trick = Trick::kNone;
    Attempt purchase, rival;
    // What the shop's node has said.
    Duration seen_at = kForever, pledged_at = kForever, shipped_at = kForever;
    std::string waiting_for{};
    std::vector<NodeIndex> signers{};
    bool is_asking = false;
  };

  Till(WatchedNetwork& network, asio::io_context& loop, const Stopwatch& stopwatch);

  // Each needs funds in the first block.
  std::vector<PublicKey> customers() const;
  // The first honest home node, or else the first honest node.
  NodeIndex node() const { return node_; }
  const std::deque<Sale>& sales() const { return sales_; }
  // A request for payment of the next order, which any wallet may pay.
  std::string request() const;

  tl::expected<TxId, std::string> buy(Trick trick, const Ledger& chain);
  // Call it every few milliseconds, with the roster.
  void step(std::map<MakerKey, NodeIndex> makers);
  void block_made(const MadeBlock& block);

 private:
  std::vector<NodeIndex> customers_nodes() const;
  std::string memo() const { return "coffee-" + std::to_string(1 + scans_); }
  Sale& add(Sale sale);
  Sale* find(const TxId& purchase);
  void send(Sale& sale, Attempt Sale::* attempt, NodeIndex node);
  void follow_events(std::uint16_t port);
  void take_if_requested(const RawTx& payment);
  void take_event(std::string_view data);
  void look_up(Sale& sale, std::uint16_t port);

  WatchedNetwork& network_;
  const Stopwatch& stopwatch_;
  ApiClient client_;
  NodeIndex node_;
  PublicKey key_;
  std::vector<SigningKey> customers_;  // they take turns, so that one's unsettled payment holds up no other
  std::size_t purchases_ = 0;
  std::size_t scans_ = 0;
  std::deque<Sale> sales_;
  std::map<MakerKey, NodeIndex> makers_;
  std::string cursor_;
  bool is_following_ = false;
  Duration ask_at_{};
};

}  // namespace larkspur::lab
