// One hostile outbound peer of eight tries to make a sender show itself, by delaying its payment's return.
// bench/source_probe.py makes the same attack on real processes.
#include "tests/relay/scripted_peer.hpp"
#include "tests/relay/watched_node.hpp"

namespace larkspur::testing {
namespace {

using enum Direction;

// It offers nothing. Or it offers first, and answers just before it would lose its slices, or far too late.
enum class Tactic : std::uint8_t { kKeepQuiet, kStall, kSit };

// Seven honest public nodes, and a sender that dials them all. Every node has dialled the prober, which hears
// each launch at once. It swallows the relayed stems of the watched payment, and never pushes it. It serves
// all others well, and claims to be near, so that it keeps its slices.
struct Probed {
  static constexpr Duration kOneWay = 50ms;

  Probed(const Settings& settings, std::uint64_t seed) : network(seed) {
    while (honest.size() < 7) honest.push_back(&network.add(listening()));
    sender = &network.add(settings);
    for (TestNode* to : honest) {
      for (TestNode* from : honest) {
        if (from != to) dial(*from, *to);
      }
      senders_links.push_back(&dial(*sender, *to));
      serve(*to);
      TestLink& ear = network.script(*to, kInbound);
      network.say(ear, wire::Subscribe{.push = wire::kAllSlices});
      ear.hears = [this, &ear](const wire::Message& message) { hear(ear, message); };
      ears.push_back(&ear);
    }
    senders_links.push_back(&serve(*sender));
    run(4s);
  }

  TestLink& dial(TestNode& from, TestNode& to) {
    TestLink& link = network.dial(from, to);
    link.out.latency = link.back.latency = kOneWay;
    return link;
  }

  TestLink& serve(TestNode& node) {
    TestLink& link = network.script(node, kOutbound, 0, true, wire::kRelaunching);
    link.out.latency = kOneWay;
    network.say(link, wire::Status{});
    link.hears = [this, &link](const wire::Message& message) { hear(link, message); };
    return *served.emplace_back(&link);
  }

  void hear(TestLink& link, const wire::Message& message) {
    if (std::holds_alternative<wire::GetTally>(message)) network.say(link, wire::Tally{});
    if (const auto* request = std::get_if<wire::Request>(&message)) {
      const bool stalls = watched && std::ranges::count(request->ids, watched->id().short_id()) > 0;
      const Duration wait = !stalls ? 0ms : tactic == Tactic::kStall ? 400ms : 4000ms;
      owed[&link].emplace_back(network.time() + wait, answer_to(*request, others));
    } else if (const auto* bodies = std::get_if<wire::Bodies>(&message)) {
      for (const RawTx& raw : bodies->transactions) spread(raw);
    } else if (const auto* stem = std::get_if<wire::Stem>(&message)) {
      for (const RawTx& raw : stem->transactions) {
        if (is_watched(raw) && link.near != sender) continue;
        for (TestLink* ear : ears) network.say(*ear, wire::Bodies{{raw}});
        spread(raw);
      }
    }
  }

  bool is_watched(const RawTx& raw) const { return watched && watched->id() == raw.id(); }

  void spread(const RawTx& raw) {
    if (!heard.insert(raw.id()).second) return;
    if (!is_watched(raw)) others.push_back(raw);
    for (TestLink* link : served) {
      if (!is_watched(raw) && Watched::pushes(*link, raw)) {
        network.say(*link, wire::Bodies{{raw}});
      } else if (!is_watched(raw) || tactic != Tactic::kKeepQuiet) {
        network.say(*link, offer_of({raw}));
      }
    }
  }

  // The honest nodes make ten payments a second meanwhile.
  void run(Duration how_long) {
    for (const Time end = network.time() + how_long; network.time() < end; network.run(10ms)) {
      if (++steps % 10 == 0)
        network.submit(*honest[steps % honest.size()], make({.nonce = steps, .payer = 100 + steps}));
      for (auto& [link, answers] : owed) {
        for (; !answers.empty() && answers.front().first <= network.time(); answers.pop_front())
          network.say(*link, answers.front().second);
      }
    }
  }

  // The sender pays in a slice that is the prober's to push, if there is one.
  RawTx pay(Tactic chosen, std::uint64_t payer) {
    tactic = chosen;
    for (int tries = 0; tries == 0 || (tries < 100 && !Watched::pushes(*served.back(), *watched)); ++tries)
      watched = make({.nonce = ++nonce, .payer = payer});
    EXPECT_TRUE(network.submit(*sender, *watched));
    run(4500ms);
    return *watched;
  }

  TestNetwork network;
  std::vector<TestNode*> honest;
  TestNode* sender = nullptr;
  std::vector<TestLink*> senders_links, ears;
  std::vector<TestLink*> served;  // the sender's is last
  std::map<TestLink*, std::deque<std::pair<Time, wire::Bodies>>> owed;
  std::set<TxId> heard;
  std::vector<RawTx> others;
  std::optional<RawTx> watched;
  Tactic tactic = Tactic::kKeepQuiet;
  std::uint64_t steps = 0, nonce = 0;
};

TEST(SourceProbe, APeerThatDelaysAPaymentsReturnCannotNameASenderWhoseFirstHopIsHonest) {
  int judged = 0, swallowed = 0;
  for (std::uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Probed world(seed % 4 == 0 ? listening() : home(), seed);
    const TestLink* prober = world.served.back();
    // The first payment's hop is not proven yet.
    for (const std::uint64_t tactic : {seed % 3, seed / 3 % 3}) {
      const RawTx raw = world.pay(static_cast<Tactic>(tactic), 1 + seed);
      EXPECT_TRUE(world.sender->has(raw));
      const std::vector<TestLink*> hops = stemmed_to(world.senders_links, raw);
      if (hops.at(0) == prober) continue;
      ++judged;
      swallowed += stemmed_to(world.served, raw).empty() ? 0 : 1;
      EXPECT_EQ(hops.size(), 1) << "a second hop might have been the prober";
      EXPECT_FALSE(prober->out.sent_of_itself(raw));
    }
    EXPECT_TRUE(world.network.nobody_was_dropped());
  }
  EXPECT_GT(judged, 24);
  EXPECT_GT(swallowed, 0);
}

}  // namespace
}  // namespace larkspur::testing
