// A node among scripted peers, whose own payments leave through a scripted proxy.
#pragma once

#include "proxied/proxied_payments.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {

// Public node number `number`, in a network group of its own.
inline NetAddress public_address(unsigned number) {
  return NetAddress::v4(
      {static_cast<std::uint8_t>(20 + number / 256), static_cast<std::uint8_t>(number), 0, 1}, 7400);
}

inline std::vector<NetAddress> public_addresses(unsigned first, unsigned count) {
  std::vector<NetAddress> made;
  while (made.size() < count) made.push_back(public_address(first + made.size()));
  return made;
}

struct Visited {
  Time at;
  Destination to;
  CircuitTag circuit{};
  std::vector<TxId> ids;
  std::set<Sender> keys;
  std::uint16_t wanted = 0;
  bool operator==(const Visited&) const = default;
};

struct ProxiedNode : Watched {
  static constexpr std::size_t kSeeds = 3;

  explicit ProxiedNode(const Settings& settings = home()) : Watched(settings) {
    start();
    run(2s);
  }

  Now now() const { return network.now(node); }
  void start() {
    open.clear();
    ProxiedPayments::Saved saved{.recipients = recipients};
    for (const auto& [id, transaction] : outbox) saved.outbox.push_back(transaction);
    own = std::make_unique<ProxiedPayments>(
        now(), ProxiedPayments::Options{.seeds = kSeeds, .most_visits = most_visits}, *node.relay, node.pool,
        node.signatures, seed_of(++starts), saved);
  }
  void restart_all() {
    own.reset();
    restart();
    start();
  }
  // What a wallet is told.
  std::string submit(const RawTx& raw) const {
    const auto result = own->submit(now(), raw);
    if (!result) return std::string(code(result.error()));
    return *result == Accepted::kDurable ? "durable" : "after-sync";
  }

  void run(Duration duration) {
    for (const Time end = network.time() + duration; network.time() < end;) {
      network.run(10ms);
      serve_disk();
      for (; !open.empty() && open.begin()->first <= network.time(); open.erase(open.begin()))
        own->visit_ended(now(), open.begin()->second.first, open.begin()->second.second);
      if (own->deadline() <= network.time()) own->tick(now());
      if (own->deadline() <= network.time()) throw std::logic_error("the deadline does not advance");
      while (const auto visit = own->poll_visit()) begin(*visit);
    }
  }

  std::vector<Visited> carrying(const RawTx& raw) const {
    std::vector<Visited> found = visits;
    std::erase_if(found, [&](const Visited& visit) { return std::ranges::count(visit.ids, raw.id()) == 0; });
    return found;
  }

  // How the far end answers. By default every node does.
  std::function<std::optional<VisitFailure>(const Destination&)> fails = [](auto) { return std::nullopt; };
  std::function<void(const CircuitTag&, std::vector<NetAddress>&)> alter_answer = [](auto&, auto&) {};
  std::size_t most_visits = ProxyVisit::kMostOpen;
  unsigned seeds_name = 200;
  Duration visit_takes = 500ms;
  bool failures_hang = false;  // until the visit's time runs out
  Duration circuit_takes{};    // the proxy builds one at a time
  Time proxy_free_at = kLongAgo;
  Duration circuit_lag{};    // each takes this much more, in no queue
  Duration payment_takes{};  // on the upload, which sends visits in turn
  Time upload_free_at = kLongAgo;

  std::unique_ptr<ProxiedPayments> own;
  std::vector<Visited> visits;
  std::multimap<Time, std::pair<VisitId, VisitResult>> open;
  std::map<TxId, Transaction> outbox;
  std::vector<Transaction> unsynced;
  std::set<TxId> acknowledged;
  std::map<TxId, Time> handed_over;  // by a visit that is answered, and when at the earliest
  Bytes recipients;
  bool outbox_syncs = true;
  bool pool_syncs = true;
  std::uint64_t starts = 0;

 private:
  void serve_disk() {
    while (const auto action = own->poll_action()) {
      if (const auto* save = std::get_if<action::Save>(&*action)) unsynced.push_back(save->transaction);
      if (const auto* retire = std::get_if<action::Retire>(&*action)) outbox.erase(retire->id);
      if (const auto* done = std::get_if<action::Acknowledge>(&*action)) acknowledged.insert(done->id);
    }
    for (const Transaction& transaction : outbox_syncs ? std::exchange(unsynced, {}) : decltype(unsynced){}) {
      outbox.emplace(transaction.id(), transaction);
      own->outbox_synced(now(), transaction.id());
    }
    if (pool_syncs) own->pool_synced(node.pool.end());
    if (auto bytes = own->poll_save()) recipients = std::move(*bytes);
  }

  void begin(const ProxyVisit& visit) {
    Visited& seen = visits.emplace_back(Visited{network.time(), visit.to, visit.circuit});
    for (const wire::Message& message : visit.messages) {
      EXPECT_LE(wire::encoded_size(message), wire::kMaxMessageSize);
      const auto* stem = std::get_if<wire::Stem>(&message);
      for (const RawTx& raw : stem != nullptr ? stem->transactions : std::vector<RawTx>{}) {
        seen.ids.push_back(raw.id());
        seen.keys.insert(raw.header().sender);
      }
    }
    const auto& introduction = std::get<wire::Introduce>(visit.messages.back());
    EXPECT_EQ(introduction.listens_at, NetAddress{});
    seen.wanted = introduction.wanted;
    VisitResult result = wire::Addresses{.addresses = public_addresses(0, seen.wanted > 0 ? seeds_name : 0)};
    if (seen.wanted > 0) alter_answer(visit.circuit, result->addresses);
    if (const auto failure = fails(visit.to)) result = tl::unexpected(*failure);
    // The proxy can't foresee a timeout. It skips only a visit that is given up before its turn.
    const Time timeout = network.time() + ProxyVisit::kTimeout;
    const auto [circuit, is_new] = circuits_.try_emplace(visit.circuit);
    if (is_new && proxy_free_at < timeout)
      proxy_free_at = std::max(proxy_free_at, network.time()) + circuit_takes;
    const Time turn = std::max(proxy_free_at, network.time());
    if (is_new) circuit->second = turn + circuit_lag;
    if (upload_free_at < timeout)
      upload_free_at = std::max(upload_free_at, network.time()) + payment_takes * std::ssize(seen.ids);
    Time ends = std::max({turn, circuit->second, upload_free_at}) + visit_takes;
    if (ends > timeout || (failures_hang && !result)) {
      ends = timeout;
      result = tl::unexpected(VisitFailure::kNoAnswer);
    }
    for (const TxId& id : result ? seen.ids : std::vector<TxId>{}) {
      Time& earliest = handed_over.try_emplace(id, ends).first->second;
      earliest = std::min(earliest, ends);
    }
    open.emplace(ends, std::pair(visit.id, result));
  }

  std::map<CircuitTag, Time> circuits_;  // and when each is built
};

}  // namespace larkspur::testing
