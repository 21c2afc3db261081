// What happened in a run, as wallets, pool readers and listening peers saw it. The simulator and the testnet
// each fill one in. All times are true ones, since the start of the first load phase.
#pragma once

#include <functional>
#include <map>
#include <utility>

#include "lab/blocks/settlements.hpp"
#include "lab/estimators/privacy.hpp"
#include "lab/estimators/probes.hpp"
#include "lab/judge/record/graph.hpp"
#include "lab/judge/record/journey.hpp"
#include "lab/judge/record/shops.hpp"
#include "lab/judge/record/traffic.hpp"
#include "lab/judge/record/work.hpp"

namespace larkspur::lab {

// What a wallet got back for one submission.
struct Answer {
  Duration sent = kForever;      // left so if the wallet skipped its turn
  Duration answered = kForever;  // left so if no answer came
  std::string refusal;           // the problem's `code`; empty for an acknowledgement
  // If the wallet tried again, the rest is of its last try, and these are the tries before that.
  std::vector<Answer> earlier;

  Duration first_sent() const { return earlier.empty() ? sent : earlier.front().sent; }
  bool acknowledged() const { return answered != kForever && refusal.empty(); }
  bool refused() const { return answered != kForever && !refusal.empty(); }
  // Begins the first try, or the next.
  void send(Duration at) {
    if (sent != kForever) earlier.push_back({sent, answered, std::exchange(refusal, {})});
    sent = at;
    answered = kForever;
  }
  // From one of several gateways. The first acknowledgement stands, even if it is a lie.
  void hear(Duration at, std::string_view code = "") {
    if (acknowledged()) return;
    answered = at;
    refusal = code;
  }
};

// One entry of a node's pool stream. What a crash or power loss took before it showed there is left out.
struct Delivery {
  TxIndex tx = 0;          // kUnknownTx for an id that no wallet sent
  std::uint32_t disk = 0;  // how many wipe faults had begun at this node by then
  Duration at{};
};

// An open entry that a power loss or a wipe took before it showed in the stream. It took room until then.
struct Unshown {
  Delivery delivery;
  Duration lost_at{};
};

// Appends one honest node's deliveries to `out`, in the order of its stream and over all its disks. The judge
// calls it from many threads at once, and several times for a node.
using DeliverySource = std::function<void(NodeIndex node, std::vector<Delivery>& out)>;

// No observer keeps more than this many of the following.
inline constexpr std::size_t kMostWitnessed = 100;

// Something wrong that an honest node was seen to do.
struct Witnessed {
  enum class What : std::uint8_t {
    kForwardedInvalid,
    kForwardedDuplicate,
    kStreamChanged,  // a `seq` that was read once later meant something else, or nothing, on the same disk
    kShownLate,      // an entry showed far later than its `at_ms` claims
    kCameBack,       // it was open in the pool after the node had taken the block that settled it
    kDroppedHonestPeer,
    kLostBlocks,  // a restart on the same disk forgot a block that the node had answered for
  };
  What what = What::kForwardedInvalid;
  NodeIndex node = 0;
  TxIndex tx = kUnknownTx;
  Duration at{};
  std::string detail;
};

// Shares of the bytes that `Traffic` counts, by the name of a kind of message.
struct MessageBytes {
  std::map<std::string, std::uint64_t> home;     // sent plus received by honest home nodes
  std::map<std::string, std::uint64_t> network;  // sent by all honest nodes
};

// A link that a node dialled, from when it was up until that node knew it to be gone.
struct OutboundLink {
  NodeIndex peer = 0;
  Span span;
  bool reserve = false;  // as `LinkInfo::reserve`
};

// What a light wallet has shown to one of its gateways.
struct GatewayCall {
  TxIndex tx = 0;
  NodeIndex gateway = 0;
  bool posted = false;    // the payment itself; or else it asked for a prefix of its id
  bool needless = false;  // it was posted to a gateway whose pool had it, and so went no further
  std::uint32_t id = 0;   // its first bits
  unsigned prefix_bits = 0;
  Span paid_within{};  // as the time of such a question shows
};

struct Record {
  Duration unix_time_at_start{};  // the true wall clock at time 0, which fixes when transactions expire
  Duration end{};                 // until when the pools were watched

  std::vector<Answer> answers;  // one for each of the plan's submissions
  DeliverySource deliveries;
  std::map<NodeIndex, std::vector<Unshown>> unshown;  // only the simulator knows them
  std::vector<Witnessed> witnessed;

  // When each of the plan's faults really held: from just before the first node was hit until the last was
  // back. Leave it empty if they kept to the plan.
  std::vector<Span> fault_spans;
  std::map<NodeIndex, Duration> failed_disks;  // disks that were made to fail, and from when

  std::vector<std::vector<OutboundLink>> outbound;  // by node, or empty if the shell can't tell
  // As that, for links that carry only the node's own stems. They are not peers, and spies are not told of
  // them.
  std::vector<std::vector<OutboundLink>> quiet_links;
  std::vector<GatewayCall> gateway_calls;  // in order of time
  Probes probes;                           // if spies made any

  // One for each node, or empty if it was not measured. It runs from the first submission to the last
  // delivery, and leaves out the supernode's links.
  std::vector<Traffic> traffic;
  MessageBytes message_bytes;  // may be empty
  std::optional<Work> work;
  std::optional<Privacy> privacy;  // from `assess_privacy`, if spies were listening
  std::optional<DiscoveryFigures> discovery;
  std::vector<Journey> journeys;  // those that the shell followed, if any

  Settlements settlements;
  Shops shops;
  // One for each of the plan's spam. What a spammer's node made is `sent` once it has gone out on some link.
  std::vector<Answer> spam_answers;
  std::vector<Minute> spam_expiries;  // as signed; one for each of the plan's spam
  // By node, where a shop watched it: when it first heard of each double spend, by the spend that pays it.
  std::map<NodeIndex, std::map<TxIndex, Duration>> shop_alerts;

  // As recorded, or else as planned.
  std::vector<OutboundLink> links_of(const Plan& plan, NodeIndex node) const {
    if (!outbound.empty()) return outbound[node];
    std::vector<OutboundLink> links;
    for (const NodeIndex peer : plan.nodes[node].linked())
      links.push_back({peer, {Duration::min(), kForever}});
    return links;
  }

  Answer& answer(TxIndex index) {
    return index < answers.size() ? answers[index] : spam_answers[index - answers.size()];
  }
};

}  // namespace larkspur::lab
