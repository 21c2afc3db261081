// What a demo has seen lately: each payment's arrivals, the faults, and the bytes on the links. Any stretch
// of it can be written out as the plan and the record that the judge takes. It does no I/O.
//
// Its owner has it forget the past, and until then it holds at most kMostSent payments of the lab's,
// kMostOutside of other wallets', kMostFaults faults, and the marks that it was given.
#pragma once

#include <deque>

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

enum class Origin : std::uint8_t { kBackground, kPage, kOutside };

// One payment. Of an outside wallet's, only the arrivals are known.
struct Trace {
  TxId id;
  Origin origin = Origin::kOutside;
  NodeIndex sender = kNoNode;
  std::uint16_t size = 0;
  Answer answer;
  std::vector<Duration> arrivals;                       // by node; kForever until it has one
  std::vector<std::pair<NodeIndex, Duration>> repeats;  // a few, since one breaks a promise
  std::size_t pools = 0;
  NodeIndex first_pool = kNoNode;
  bool stranded = false;             // its sender could reach no other node when it paid
  NodeIndex suspect = kNoNode;       // the first to show it to a spy
  Duration suspected_at = kForever;  // when that node let go of it
  std::uint64_t block = 0;           // the height that confirmed it

  Duration began() const { return origin == Origin::kOutside ? arrivals[first_pool] : answer.sent; }
};

struct Excerpt {
  Plan plan;
  Record record;
};

class Logbook {
 public:
  static constexpr std::size_t kMostSent = 150'000;
  static constexpr std::size_t kMostOutside = 20'000;
  static constexpr std::size_t kMostFaults = 200;
  static constexpr std::size_t kMostFeatured = 20;
  using Traces = std::deque<const Trace*>;

  // The plan gives the nodes, and has no submissions or faults of its own.
  explicit Logbook(const Plan& plan) : plan_(plan) {}

  bool has_room_for_payment() const { return sent_.size() < kMostSent; }
  // In order of time, and before the node has the payment.
  Trace& sent(const TxId& id, std::size_t size, Origin origin, NodeIndex sender, Duration now);
  void answered(const TxId& id, std::string refusal, Duration now);
  // An id that was not `sent` is an outside wallet's.
  void delivered(const TxId& id, NodeIndex node, Duration at);
  // The node showed it to a spy. Only the earliest counts.
  void suspect(const TxId& id, NodeIndex node, Duration at);
  void confirmed(const TxId& id, std::uint64_t height);

  bool has_room_for_fault() const { return faults_.size() < kMostFaults; }
  // Returns the number by which to end it.
  std::uint64_t begin_fault(FaultKind kind, std::vector<NodeIndex> nodes, Duration now);
  void end_fault(std::uint64_t number, Duration now) { faults_.at(number).span.end = now; }

  // Each node's bytes since it first started. Excerpts begin and end at marks, and the first is at time 0.
  void mark(Duration now, std::vector<Traffic> totals) { marks_[now] = std::move(totals); }
  // The last mark that is not after `at`, or else the first.
  Duration mark_at(Duration at) const;

  // The payments that the lab sent between two marks, and the traffic between them, with every fault and
  // every delivery so far. It shares nothing with the logbook. The caller fills in the record's two times.
  Excerpt excerpt(Span marks) const;
  // Forgets the lab's payments from before a mark, and whatever can't bear on later ones.
  void forget_before(Duration mark);

  // How many it watches: those of the honest nodes.
  std::size_t pools() const;
  // Null if it has none.
  const Trace* find(const TxId& id) const;
  const Traces& all_sent() const { return sent_; }
  // For showing, oldest first: the last payments from the page or from outside, and a few a second of the
  // others.
  const Traces& yours() const { return yours_; }
  const Traces& background() const { return background_; }
  // For each node, how many of the lab's payments it lacks that began to spread within `span`.
  std::vector<std::size_t> missing(Span span) const;

 private:
  Trace& add(const TxId& id, Origin origin);
  void forget(Traces& traces, Duration before);

  const Plan& plan_;
  std::map<TxId, Trace> traces_;
  Traces sent_, outside_;  // each trace is in one of these
  Traces yours_, background_;
  std::map<std::uint64_t, Fault> faults_;
  std::uint64_t next_fault_ = 0;
  std::map<Duration, std::vector<Traffic>> marks_;
};

}  // namespace larkspur::lab
