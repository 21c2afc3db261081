// Pools what the spies and the supernode see, from any thread. What it keeps does not depend on the order in
// which the reports come.
//
// A spy that holds a stem can replay it at other nodes, and so find the relays that hold it too. A spy that
// *traces* is simply told them, as if it always had time for that. It is not told the sender, which treats a
// replay as a bystander does: relay/stem/embargo.hpp.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "lab/estimators/blinding.hpp"
#include "lab/estimators/proxy_estimators.hpp"
#include "lab/judge/record/record.hpp"
#include "lab/scenario/plan/tx_directory.hpp"
#include "larkspur/protocol/messages.hpp"

namespace larkspur::lab {

// Calls `shown(tx, phase)` for each transaction that a message gives away. `tx` may be kUnknownTx.
void for_each_shown(const TxDirectory& directory, const wire::Message& message, auto shown) {
  if (const auto* stem = std::get_if<wire::Stem>(&message)) {
    for (const RawTx& raw : stem->transactions) shown(directory.find(raw.id()), Phase::kStem);
  } else if (const auto* offer = std::get_if<wire::Offer>(&message)) {
    for (const ShortId id : offer->ids) shown(directory.first(id), Phase::kFluff);
  } else if (const auto* bodies = std::get_if<wire::Bodies>(&message)) {
    for (const RawTx& raw : bodies->transactions) shown(directory.find(raw.id()), Phase::kFluff);
  }
}

class SpyRing {
 public:
  SpyRing(const Plan& plan, const TxDirectory& directory);

  bool exists() const { return !files_.empty(); }
  void heard(Duration at, NodeIndex spy, NodeIndex from, const wire::Message& message);
  void sent(NodeIndex spy, NodeIndex to, const wire::Message& message);
  // Call for every stem that arrives anywhere, if any spy traces.
  bool traces() const { return traces_; }
  void crossed(Duration at, NodeIndex from, NodeIndex to, const wire::Stem& stem);
  void saw_visit(const SeenVisit& visit);
  std::vector<SeenVisit> take_visits() { return std::move(visits_); }
  SpyLog log(const Record& record);

  // To pool the rings of several machines: all that this one has kept, and a way to tell another of it.
  std::vector<std::pair<TxIndex, Sighting>> notes() const;
  void note(TxIndex tx, const Sighting& sighting);

 private:
  struct Crossing {
    Duration at{};
    NodeIndex from = 0, to = 0;
    std::uint8_t hops = 0;
    auto operator<=>(const Crossing&) const = default;
  };
  struct File {
    std::mutex mutex;
    std::vector<Crossing> crossings;
    std::vector<Sighting> stem, launches;
    std::vector<Sighting> fluff;  // the earliest, in order
  };

  // What a spy has asked of one peer.
  struct Asked {
    wire::Slices pushes = 0;     // ever
    std::uint32_t requests = 0;  // that are still open
  };

  wire::Slices unasked_slices(NodeIndex spy, NodeIndex from, const wire::Message& message);
  // The crossings must be in order.
  void trace(TxIndex tx, Sighting& sighting) const;

  const Plan& plan_;
  const TxDirectory& directory_;
  bool traces_ = false;
  std::vector<bool> in_ring_;  // by node; the plan knows too, but does not fit in a cache
  std::vector<File> files_;
  std::mutex visits_mutex_;
  std::vector<SeenVisit> visits_;
  std::vector<std::atomic<Duration::rep>> too_late_;  // a fluff sighting after this is not among the earliest
  std::vector<boost::unordered_flat_map<NodeIndex, Asked>> asked_;  // by spy, whose own thread alone uses it
};

}  // namespace larkspur::lab
