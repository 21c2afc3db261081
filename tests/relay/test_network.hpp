// Relays and scripted peers, joined in memory under a clock that moves a millisecond at a time.
//
// Every message goes through the codec, so a relay that breaks a limit of the wire fails whichever test
// made it, and so does one whose deadline does not advance.
#pragma once

#include <deque>
#include <functional>

#include "chain/larkspur_chain.hpp"
#include "larkspur/protocol/codec.hpp"
#include "relay/links/long_id.hpp"
#include "tests/relay/test_node.hpp"

namespace larkspur::testing {

// The short id in an id of either length.
inline constexpr auto short_id_of = [](auto id) { return ShortId{static_cast<std::uint32_t>(id)}; };

// A bottleneck that several pipes share. They take turns, a message at a time.
struct Line {
  std::size_t bytes_per_second = 0;
  Time free_at{};
};

// One direction of a link.
struct Pipe {
  struct Sent {
    Time at;
    wire::Message message;
  };

  template <typename M>
  std::vector<M> all() const {
    std::vector<M> found;
    for (const Sent& sent : log) {
      if (const auto* message = std::get_if<M>(&sent.message)) found.push_back(*message);
    }
    return found;
  }
  // When it first carried this transaction in a message of this kind, by its body or by its short id.
  template <typename M>
  std::optional<Time> carried(const RawTx& raw) const {
    for (const Sent& sent : log) {
      const auto* message = std::get_if<M>(&sent.message);
      if (message == nullptr) continue;
      if constexpr (requires { message->transactions; }) {
        if (std::ranges::count(message->transactions, raw.id(), &RawTx::id) > 0) return sent.at;
      } else if (std::ranges::count(message->ids, raw.id().short_id(), short_id_of) > 0) {
        return sent.at;
      }
    }
    return std::nullopt;
  }
  // In any `Bodies` but those that pass on another node's launch.
  bool sent_of_itself(const RawTx& raw) const {
    return std::ranges::any_of(all<wire::Bodies>(), [&](const wire::Bodies& bodies) {
      return bodies.ends < wire::Bodies::Ends::kRelaunch &&
             std::ranges::count(bodies.transactions, raw.id(), &RawTx::id) > 0;
    });
  }
  bool fluffed(const RawTx& raw) const { return carried<wire::Offer>(raw) || carried<wire::Bodies>(raw); }

  Duration latency = 10ms;
  std::size_t bytes_per_second = 0;  // no limit
  Line* line = nullptr;
  bool frozen = false;  // it takes nothing
  bool acknowledges_early = false;
  // Sees each message first, and may change it or, by returning false, lose it.
  std::function<bool(wire::Message&)> tamper;

  std::vector<Sent> log;
  std::size_t bytes = 0;
  std::deque<Sent> in_flight;
  std::deque<std::pair<Time, Time>> receipts;  // when each write was made, and when it arrives
  Time free_at{};
  bool ready = false;
};

// Without a node at its far end, the test speaks for the peer, and keep-alives are sent for it.
struct TestLink {
  TestNode* near = nullptr;
  TestNode* far = nullptr;
  PeerId near_id{};  // what `near` calls the far end
  PeerId far_id{};
  Pipe out;  // from `near`
  Pipe back;
  bool open = true;
  bool keeps_alive = true;
  // Without a node at the far end: is handed each message as it arrives there, and may `say` something back.
  std::function<void(const wire::Message&)> hears;
  std::optional<Drop::Why> dropped;
};

class TestNetwork {
 public:
  explicit TestNetwork(std::uint64_t seed = 0, const Chain* chain = nullptr) : seed_(seed), chain_(chain) {}

  Time time() const { return time_; }
  Now now(const TestNode& node) const {
    return Now::at(time_, time_.time_since_epoch() + node.clock_ahead +
                              1min * (std::int64_t{kToday} + node.clock_error));
  }

  TestNode& add(const Settings& settings, const std::vector<RawTx>& pool = {}) {
    TestNode& node = nodes_.emplace_back();
    node.settings = settings;
    node.chain = chain_;
    node.address = AddressKey{nodes_.size()};
    node.seed = seed_ << 32 | nodes_.size() << 16;
    for (const RawTx& raw : pool) node.pool.append(Transaction::checked_earlier(raw), false);
    node.start(now(node));
    return node;
  }

  TestLink& dial(TestNode& from, TestNode& to, bool quiet = false) {
    TestLink& link = links_.emplace_back(TestLink{&from, &to, free_id(from), free_id(to)});
    from.relay->connected(now(from), link.near_id,
                          {.direction = Direction::kOutbound, .address = to.address, .quiet = quiet});
    to.relay->connected(now(to), link.far_id, {.direction = Direction::kInbound, .quiet = quiet});
    return link;
  }

  // A peer that has said hello, and nothing else.
  TestLink& script(TestNode& node, Direction direction, std::uint64_t address = 0, bool listens = true,
                   wire::Features features = 0, bool reserve = false) {
    TestLink& link = links_.emplace_back(TestLink{&node, nullptr, free_id(node)});
    node.relay->connected(now(node), link.near_id,
                          {.direction = direction,
                           .address = AddressKey{address != 0 ? address : 1000 + links_.size()},
                           .quiet = (features & wire::kQuiet) != 0,
                           .reserve = reserve});
    say(link, wire::Hello{listens, 0, features});
    return link;
  }
  std::vector<TestLink*> scripts(TestNode& node, Direction direction, std::size_t count) {
    std::vector<TestLink*> made;
    while (made.size() < count) made.push_back(&script(node, direction));
    return made;
  }

  // Hands `near` a message from the far end, at once.
  void say(TestLink& link, wire::Message message) {
    if (!link.open) return;
    link.back.bytes += wire::encoded_size(message) + wire::kFrameOverhead;
    link.near->relay->receive(now(*link.near), link.near_id, through_codec(message));
    take_output(*link.near);
  }

  void hang_up(TestLink& link) {
    if (!std::exchange(link.open, false)) return;
    link.near->relay->disconnected(now(*link.near), link.near_id);
    if (link.far != nullptr) link.far->relay->disconnected(now(*link.far), link.far_id);
  }

  void restart(TestNode& node) {
    for (TestLink& link : links_) {
      if (link.near == &node || link.far == &node) hang_up(link);
    }
    node.start(now(node));
  }

  tl::expected<Accepted, Refusal> submit(TestNode& node, const RawTx& raw) {
    return node.relay->submit(now(node), raw);
  }

  RelayStatus status(const TestNode& node) const { return node.relay->status(now(node)); }

  // With the true time, or one that is `ahead` of it.
  Block dated(Block block = {}, Duration ahead = {}) const {
    block.time = std::chrono::floor<std::chrono::seconds>(std::chrono::sys_seconds(1min * kToday) +
                                                          time_.time_since_epoch() + ahead);
    return block;
  }

  void settle(TestNode& node, const Block& block) {
    node.ledger.take(block);
    node.relay->settle(now(node), block);
    node.relay->hear_time(now(node), /*newest=*/block.time.has_value(), /*has_blocks=*/true);
  }
  // The chain has no block that the node lacks.
  void heartbeat(TestNode& node) { node.relay->hear_time(now(node), /*newest=*/true, /*has_blocks=*/false); }

  void drop_blocks(TestNode& node, std::size_t count) {
    node.relay->unsettle(now(node), node.ledger.drop(count));
  }

  // Puts transactions in a public node's pool, as a peer that then hangs up.
  void inject(TestNode& node, const std::vector<RawTx>& transactions) {
    TestLink& link = script(node, Direction::kInbound, ++injector_, false);
    for (const RawTx& raw : transactions) say(link, wire::Bodies{{raw}});
    hang_up(link);
    links_.pop_back();
  }

  void run(Duration duration) {
    run_until([] { return false; }, duration);
  }
  // Time passes, and no node runs.
  void freeze(Duration duration) { time_ += duration; }
  bool run_until(const std::function<bool()>& done, Duration most) {
    for (const Time end = time_ + most; time_ < end && !done();) step();
    return done();
  }

  bool nobody_was_dropped() const {
    return std::ranges::none_of(links_, [](const TestLink& link) { return link.dropped.has_value(); });
  }

 private:
  wire::Message through_codec(const wire::Message& message) const {
    Bytes bytes;
    wire::encode(message, bytes);
    return wire::decode(chain_ != nullptr ? *chain_ : larkspur_chain(), bytes).value();
  }

  TestLink* link_of(const TestNode& node, PeerId id) {
    for (TestLink& link : links_) {
      const bool ours =
          (link.near == &node && link.near_id == id) || (link.far == &node && link.far_id == id);
      if (link.open && ours) return &link;
    }
    return nullptr;
  }

  PeerId free_id(const TestNode& node) {
    std::uint16_t id = 0;
    while (link_of(node, PeerId{id}) != nullptr) ++id;
    return PeerId{id};
  }

  void take_output(TestNode& node) {
    while (const auto drop = node.relay->poll_drop()) {
      if (TestLink* link = link_of(node, drop->peer)) {
        link->dropped = drop->why;
        hang_up(*link);
      }
    }
    while (const auto peer = node.relay->poll_ready()) {
      if (TestLink* link = link_of(node, *peer)) (link->near == &node ? link->out : link->back).ready = true;
    }
  }

  void fill(Pipe& pipe, const Pipe& reverse, TestNode& from, PeerId to) {
    for (auto& owed = pipe.receipts; !owed.empty() && owed.front().second + reverse.latency <= time_;
         owed.pop_front())
      from.relay->acknowledged(time_, to, time_ - owed.front().first);
    bool wrote = false;
    while (pipe.ready && !pipe.frozen && pipe.free_at <= time_) {
      auto message = from.relay->poll_transmit(now(from), to);
      pipe.ready = message.has_value();
      wrote |= pipe.ready;
      if (!message || (pipe.tamper && !pipe.tamper(*message))) continue;
      const std::size_t size = wire::encoded_size(*message) + wire::kFrameOverhead;
      pipe.bytes += size;
      pipe.free_at = std::max(pipe.free_at, time_ - 1ms);
      if (pipe.bytes_per_second != 0) pipe.free_at += Duration(size * 1'000'000 / pipe.bytes_per_second);
      if (Line* line = pipe.line) {
        pipe.free_at = line->free_at =
            std::max(line->free_at, pipe.free_at) + Duration(size * 1'000'000 / line->bytes_per_second);
      }
      pipe.in_flight.push_back({std::max(pipe.free_at, time_) + pipe.latency, through_codec(*message)});
      pipe.log.push_back({time_, std::move(*message)});
    }
    if (wrote && from.relay->wants_receipt(time_, to))
      pipe.receipts.emplace_back(
          time_, pipe.acknowledges_early ? time_ : std::max(pipe.free_at, time_) + pipe.latency);
  }

  void drain(const TestLink& link, Pipe& pipe, TestNode* to, PeerId from) {
    for (; link.open && !pipe.in_flight.empty() && pipe.in_flight.front().at <= time_;
         pipe.in_flight.pop_front()) {
      if (to == nullptr && link.hears) link.hears(pipe.in_flight.front().message);
      if (to == nullptr) continue;
      to->relay->receive(now(*to), from, std::move(pipe.in_flight.front().message));
      take_output(*to);
    }
  }

  void step() {
    time_ += 1ms;
    for (TestLink& link : links_) {
      drain(link, link.out, link.far, link.far_id);
      drain(link, link.back, link.near, link.near_id);
      const bool due = time_.time_since_epoch() % 100ms == Duration{};
      if (due && link.far == nullptr && link.keeps_alive) say(link, wire::KeepAlive{});
    }
    for (TestNode& node : nodes_) {
      node.serve_disk(now(node));
      for (int ticks = 0; node.relay->deadline() <= time_; ++ticks) {
        if (ticks == 3) throw std::logic_error("the relay's deadline does not advance");
        node.relay->tick(now(node));
      }
      take_output(node);
    }
    for (TestLink& link : links_) {
      if (link.open) fill(link.out, link.back, *link.near, link.near_id);
      if (link.open && link.far != nullptr) fill(link.back, link.out, *link.far, link.far_id);
    }
  }

  std::uint64_t seed_;
  const Chain* chain_;  // if not Larkspur's
  Time time_{};
  std::uint64_t injector_ = 1ULL << 32;  // each has its own address, so that none inherits a debt
  std::deque<TestNode> nodes_;
  std::deque<TestLink> links_;
};

// What a wallet is told.
inline std::string answer(TestNetwork& network, TestNode& node, const RawTx& raw) {
  const auto result = network.submit(node, raw);
  if (!result) return std::string(code(result.error()));
  return *result == Accepted::kDurable ? "durable" : "after-sync";
}

inline wire::Offer offer_of(const std::vector<RawTx>& transactions) {
  wire::Offer offer;
  for (const RawTx& raw : transactions) offer.ids.push_back(raw.id().short_id());
  return offer;
}

// The long ids by which the far end of this link names transactions to `near`, which must have said hello.
inline std::vector<wire::LongId> long_ids(const TestLink& link, const std::vector<RawTx>& transactions) {
  const std::uint64_t salt = link.out.all<wire::Hello>().at(0).salt;
  std::vector<wire::LongId> ids;
  ids.reserve(transactions.size());
  for (const RawTx& raw : transactions) ids.push_back(long_id(raw.id().fingerprint(), salt));
  return ids;
}

// Which of these links carried the transaction as a stem, the earliest first.
inline std::vector<TestLink*> stemmed_to(std::vector<TestLink*> links, const RawTx& raw) {
  const auto when = [&](const TestLink* link) { return link->out.carried<wire::Stem>(raw); };
  std::erase_if(links, [&](const TestLink* link) { return !when(link); });
  std::ranges::sort(links, {}, when);
  return links;
}

// Long enough for new links to have subscribed, caught up and been tallied.
inline constexpr Duration kSettle = 12s;
// The promise: every pool within this long.
inline constexpr Duration kPromised = 10s;

}  // namespace larkspur::testing
