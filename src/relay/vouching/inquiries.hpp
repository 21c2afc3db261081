// While its pool is full, a node asks its outbound peers whether they hold rivals to its entries.
//
// Evidence begins where two rivals meet, and a full pool fetches nothing. So if pools fill on both sides of a
// partition, they would never meet. The node therefore asks for evidence that nobody has offered, against
// each open entry that the peer's tallies have not shown. What it gets goes on to every node, like any
// evidence.
//
// Each link begins at a random entry, so the links across a cut share the work. A pass is repeated, since the
// peer may take a rival later. Questions keep within a public node's allowance, and draw only on the top
// quarter of our savings. So they cost no link, and hold up neither other evidence nor a catch-up.
#pragma once

#include "relay/evidence/evidence_fetcher.hpp"
#include "relay/fluff/tallies/tally_checker.hpp"

namespace larkspur {

class Inquiries {
 public:
  Inquiries(Context context, Admission& admission, const TallyChecker& checker, EvidenceFetcher& fetcher)
      : context_(context), admission_(admission), checker_(checker), fetcher_(fetcher) {}

  void connected(PeerId peer) { passes_.reset(peer); }

  // Call five times a second.
  void review(Time now) {
    if (!admission_.is_full() || !admission_.disputes().in_use()) return;
    const auto reserve = static_cast<std::size_t>(context_.budgets.most_saved_up() * 3 / 4);
    for (const PeerId peer : context_.links.outbound()) {
      if ((context_.links[peer].features & wire::kEvidence) != 0 && now >= passes_[peer].rests_until &&
          !fetcher_.busy(peer) && context_.budgets.affords(peer, reserve))
        step(now, peer);
    }
  }

 private:
  struct Pass {
    Position first = 0;  // it goes from here to the pool's end, and then from the pool's beginning
    Position cursor = 0;
    std::uint8_t legs_left = 0;
    Time rests_until = kLongAgo;
  };

  void step(Time now, PeerId peer) {
    const Pool& pool = context_.pool;
    Pass& pass = passes_[peer];
    if (pass.legs_left == 0) {
      pass.first = pass.cursor = pool.begin() + context_.random.below(pool.end() - pool.begin() + 1);
      pass.legs_left = 2;
    }
    std::size_t asked = 0;
    const auto visit = [&](Position position, const PoolEntry& entry) {
      const auto raw = checker_.holds(peer, position) ? std::nullopt : pool.body(position);
      if (!raw) return true;
      fetcher_.suspect(now, peer, {wire::contest_of(raw->header()), entry.expiry});
      return ++asked < tuning::kInquiriesAtOnce;
    };
    const Position end = pass.legs_left == 2 ? pool.end() : pass.first;
    admission_.open_entries().scan([](Minute) { return true; }, pass.cursor, end,
                                   context_.settings.scanned_at_once, visit);
    if (pass.cursor < end) return;
    pass.cursor = 0;
    if (--pass.legs_left == 0) pass.rests_until = now + tuning::kKeepingUp;
  }

  Context context_;
  Admission& admission_;
  const TallyChecker& checker_;
  EvidenceFetcher& fetcher_;
  PerPeer<Pass> passes_;
};

}  // namespace larkspur
