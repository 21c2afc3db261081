// A relay, one honest neighbour that is a relay too, and strangers, all driven by a fuzzer's input.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "fuzz/peer_messages.hpp"
#include "fuzz/question.hpp"
#include "larkspur/protocol/codec.hpp"
#include "tests/relay/test_node.hpp"
#include "tx/validity.hpp"

namespace larkspur::fuzz {

using testing::TestNode;

inline constexpr PeerId kNeighbour{0};
inline constexpr std::size_t kStrangers = 8;
inline constexpr Duration kLongestHistory = 200s;
inline constexpr Duration kCatchUpPromise = 30s;

inline wire::Message through_codec(const wire::Message& message) {
  Bytes bytes;
  wire::encode(message, bytes);
  auto decoded = wire::decode(larkspur_chain(), bytes);
  require(decoded.has_value(), "every message fits the wire");
  return std::move(*decoded);
}

inline Settings choose_settings(Input& input) {
  static const std::array kDesigns{Settings(), testing::design("no-stem"), testing::design("quick-textbook")};
  return input.one_of(kDesigns);
}

class History {
 public:
  // With a `sender_cap`, both are on the chain's ledger.
  explicit History(Input& input, std::size_t sender_cap = 0) : input_(input), messages_(input) {
    neighbour_.settings = testing::listening(choose_settings(input));
    neighbour_.settings.chain_ledger = sender_cap > 0;
    if (sender_cap > 0) neighbour_.settings.sender_cap = sender_cap;
    node_.settings = neighbour_.settings;
    node_.settings.listens = input.flag();
    node_dials_ = !node_.settings.listens || input.flag();
    if (input.below(8) == 1) node_.settings.pool_bytes = 20'000;
    comparable_ = node_.settings.pool_bytes == neighbour_.settings.pool_bytes;
    node_.seed = input.below(256);
    neighbour_.seed = 1 << 20;
    for (const RawTx& raw : messages_.transactions(sender_cap > 0 ? 0 : 1000)) {
      const auto range = ExpiryRange::from_peer(testing::kToday);
      if (const auto held = validate(neighbour_.signatures, raw, range)) neighbour_.pool.append(*held, false);
    }
    neighbour_.start(now(neighbour_));
    restart();
  }

  void step() {
    const std::size_t choice = input_.below(16);
    const PeerId peer{static_cast<std::uint16_t>(1 + input_.below(kStrangers))};
    if (!strangers_.contains(peer)) connect(peer);
    if (choice < 7) say(peer, messages_.message(strangers_[peer].salt));
    if (choice == 7) say_raw(peer, input_.piece());
    if (choice == 8) reply(peer);
    if (choice == 9) strangers_[peer].frozen ^= true;
    if (choice == 10) hang_up(peer);
    if (choice == 11) submit(input_.flag() ? node_ : neighbour_);
    if (choice == 12) fault();
    if (choice > 12 && time_ < Time{kLongestHistory})
      wait(Duration(choice == 13 ? 1ms : 40ms) * input_.below(256));
    settle();
  }

  void finish() {
    while (!strangers_.empty()) hang_up(strangers_.begin()->first);
    node_.disk_works = true;
    if (!comparable_) return;
    let_a_baseline_compare();
    for (const Time end = time_ + kCatchUpPromise; time_ < end && !agree();) wait(1s);
    require(agree(), "the neighbours come to hold the same, and all that they acknowledged");
  }

 protected:
  struct Stranger {
    bool frozen = false;
    bool keeps_alive = true;
    std::uint64_t salt = 0;                 // the node's, on this link
    std::optional<wire::Message> heard;     // last
    std::optional<wire::Message> question;  // the last that calls for an answer
  };

  Now now(const TestNode& node) const {
    return {time_, Minute(testing::kToday + time_.time_since_epoch() / 1min + node.clock_error)};
  }

  // What is at the edge of the acceptable expiries may have been refused by one and not the other.
  bool agree() const {
    const auto lacks = [](const TestNode& one, const TestNode& other) {
      bool lacking =
          std::ranges::any_of(other.acknowledged, [&](const TxId& id) { return !one.pool.find(id); });
      scan(other.pool, 0, other.pool.end(), [&](Position position, const PoolEntry& entry) {
        lacking |= entry.expiry - testing::kToday - 10 <= 50 && !one.has(*other.pool.body(position));
        return !lacking;
      });
      return lacking;
    };
    return !lacks(node_, neighbour_) && !lacks(neighbour_, node_);
  }

  void restart() {
    using enum Direction;
    strangers_.clear();
    node_.start(now(node_));
    node_.relay->connected(now(node_), kNeighbour, {node_dials_ ? kOutbound : kInbound});
    neighbour_.relay->connected(now(neighbour_), kNeighbour, {node_dials_ ? kInbound : kOutbound});
  }

  // A baseline compares pools only as a link opens. Until then it can't mend what its offers have missed.
  void let_a_baseline_compare() {
    if (!lab::diffusion_delay(node_.settings)) return;
    wait(kCatchUpPromise);
    restart();
  }

  void fault() {
    const std::size_t kind = input_.below(4);
    if (kind == 0) restart();
    if (kind == 1) node_.disk_works ^= true;
    if (kind == 2) node_.relay->disk_failed();
    if (kind != 3) return;
    node_.clock_error = input_.number<std::int8_t>();
    comparable_ = false;
  }

  void connect(PeerId peer) {
    const bool inbound = input_.flag();
    strangers_[peer].keeps_alive = input_.below(8) != 1;
    node_.relay->connected(
        now(node_), peer,
        {inbound ? Direction::kInbound : Direction::kOutbound, AddressKey{1 + input_.below(64)}});
    if (input_.below(16) != 1) say(peer, wire::Hello{input_.flag(), 0, wire::kFeatures});
  }

  void hang_up(PeerId peer) {
    strangers_.erase(peer);
    node_.relay->disconnected(now(node_), peer);
  }

  void say(PeerId peer, const wire::Message& message) {
    node_.relay->receive(now(node_), peer, through_codec(message));
  }
  void say_raw(PeerId peer, ByteView bytes) {
    if (const auto message = wire::decode(larkspur_chain(), bytes)) say(peer, *message);
  }

  void end_answer(PeerId peer, const wire::Request& request) {
    using enum wire::Bodies::Ends;
    say(peer, wire::Bodies{{}, request.backlog ? kBacklogRequest : kFreshRequest});
    strangers_[peer].question.reset();
  }

  // Answers a question in due form, and a request truly. Without one, it says the last message back.
  void reply(PeerId peer) {
    Stranger& stranger = strangers_[peer];
    const std::optional<wire::Message> question = std::exchange(stranger.question, std::nullopt);
    if (!question) return stranger.heard ? say(peer, *stranger.heard) : void();
    if (const auto* asked = std::get_if<wire::GetTally>(&*question))
      return say(peer, messages_.tally(asked->whole, stranger.salt));
    const auto* request = std::get_if<wire::Request>(&*question);
    if (request == nullptr) return say(peer, messages_.inventory(input_.below(2), stranger.salt));
    static const auto kByShortId = [] {
      std::map<ShortId, RawTx> index;
      for (const RawTx& raw : stock()) index.emplace(raw.id().short_id(), raw);
      return index;
    }();
    for (const ShortId id : request->ids) {
      if (kByShortId.contains(id)) say(peer, wire::Bodies{{kByShortId.at(id)}});
    }
    end_answer(peer, *request);
  }

  void submit(TestNode& node) {
    for (const RawTx& raw : messages_.transactions(300)) {
      const Minute expiry = load<Minute>(raw.bytes(), layout::kExpiry);
      if (expiry - testing::kToday - 10 <= 50) std::ignore = node.relay->submit(now(node), raw);
    }
  }

  // Returns whether it had anything to say.
  bool serve(TestNode& node, TestNode& other) {
    node.serve_disk(now(node));
    if (node.relay->deadline() <= time_) node.relay->tick(now(node));
    while (const auto drop = node.relay->poll_drop()) {
      require(drop->peer != kNeighbour, "an honest neighbour is never dropped");
      strangers_.erase(drop->peer);
    }
    bool spoke = node.relay->deadline() <= time_;
    while (node.relay->poll_ready()) spoke = true;
    while (const auto message = node.relay->poll_transmit(now(node), kNeighbour)) {
      other.relay->receive(now(other), kNeighbour, through_codec(*message));
      spoke = true;
    }
    return spoke;
  }

  void settle() {
    for (int rounds = 0; int{serve(node_, neighbour_)} + int{serve(neighbour_, node_)} > 0; ++rounds)
      require(rounds < 10'000, "the neighbours fall quiet, and their deadlines advance");
    for (auto& [peer, stranger] : strangers_) {
      while (const auto message =
                 stranger.frozen ? std::nullopt : node_.relay->poll_transmit(now(node_), peer)) {
        stranger.heard = through_codec(*message);
        if (const auto* hello = std::get_if<wire::Hello>(&*message)) stranger.salt = hello->salt;
        if (is_question(*message)) stranger.question = stranger.heard;
      }
    }
  }

  void wait(Duration duration) {
    for (const Time end = time_ + duration; time_ < end;) {
      const Time before = time_;
      time_ = std::clamp(std::min(node_.relay->deadline(), neighbour_.relay->deadline()), time_, end);
      for (const auto& [peer, stranger] : strangers_) {
        if (stranger.keeps_alive && floor<std::chrono::seconds>(time_) > before) say(peer, wire::KeepAlive{});
      }
      settle();
    }
    node_.relay->status(now(node_));
  }

  Input& input_;
  PeerMessages messages_;
  Time time_{};
  TestNode node_;
  TestNode neighbour_;
  std::map<PeerId, Stranger> strangers_;
  bool node_dials_ = true;
  bool comparable_ = true;  // the node's pool is large, and its clock has been right
};

}  // namespace larkspur::fuzz
