// Whether most of this node's sources vouch for a payment. A shop's count runs only while they do.
//
// A rival travels as a pool entry, and every rule of admission has an edge at which honest nodes differ: a
// clock, a late block, a full pool. So a shop can't tell from its own pool that there is no rival. A source
// *vouches* for a payment while
//   - it says that it would hear of a rival, and our last round with it is at most 5 s old;
//   - its tallies have shown that it holds the payment, and each earlier spend that it rests on; and
//   - it has no doubt of that sender from the payment's conflict key or a lower one.
//
// A source reports every doubt that it has, and we ask about no payment. So it can't tell which ones we care
// about. Doubts and tallies come in order on one link, so a round also shows that no earlier doubt is
// missing.
//
// Nothing proves a doubt, so only a majority counts. A minority can neither stop a sale nor pass one. What
// most outbound peers say is passed on, so the news also crosses nodes that could not take the rival. Every
// reason not to vouch counts towards that majority alike: a doubt, a lack of the entry, or deafness. Each
// node adds a hop, by which doubt_feed.hpp keeps a ring of nodes from holding a doubt for ever.
//
// A cheat with many accounts can make an honest source doubt faster than its budget pays for. So doubts come
// a window at a time, and the next is asked for only when the budget has room for it. A source that has
// fallen behind vouches for nothing, and keeps its link. That must not stop honest sales, so if half of the
// sources wait at once, each gets a window free. One of those should be honest, and sets the pace. In case
// none is, free windows take 14 Mbit/s at most, between all peers.
//
// An outbound peer can make us keep `tuning::kMostDoubtedSenders`, at about 100 bytes each, and an inbound
// source a sixteenth of that. Beyond that it vouches for nothing. Once it has withdrawn half of them it is
// dropped, so that a new link can bring a whole list. For each sender we note up to one end of a doubt a
// second. Beyond two for each, and a quarter of that limit in all, they are merged. That only dates them
// later.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "larkspur/policy.hpp"
#include "relay/fluff/tallies/tally_checker.hpp"

namespace larkspur {

class Vouchers {
 public:
  Vouchers(Context context, const Policy& policy, const TallyChecker& checker, std::uint64_t salt)
      : context_(context), policy_(policy), checker_(checker), salt_(salt) {}

  void connected(Time now, PeerId peer);
  // Call once `links` has forgotten the peer.
  void disconnected(Time now, PeerId peer);
  // Asks the peer for its doubts, if it is a source that has greeted us and has not been asked.
  void ask(PeerId peer);
  void receive(Time now, PeerId peer, const wire::Doubts& doubts);
  // A tally has come. It is no evidence if it has overtaken some doubts.
  void tallied(Time now, PeerId peer);
  // Call several times a second.
  void review(Time now);

  // Since when most sources have vouched for this entry, which rests on `run`, or `kNever`. Their rounds may
  // have been late in turn, as long as that always left a majority. So it is after every moment that had no
  // answer.
  Time since(const Header& header, Position position, std::span<const Prerequisite> run) const;
  // These grow whenever some payment may have got an answer, and whenever any answer may have changed.
  std::uint64_t gains() const { return checker_.rounds(); }
  std::uint64_t losses() const { return losses_ + checker_.whole_rounds(); }
  // This one grows with each message that changes a doubt, and the next names that message's senders.
  std::uint64_t reports() const { return reports_; }
  std::span<const wire::SenderTag> last_reported() const { return last_reported_; }

  struct PassedOn : wire::Doubt {
    bool by_lack = false;  // so any round may change it
  };
  // What most outbound peers say, one hop further on, and with `most_hops` at most. If one that hears doubts
  // the sender, then the deaf count too, and so do those that lack one of its entries.
  PassedOn passed_on(const wire::SenderTag& sender, std::uint8_t most_hops) const;
  // The same of deafness, as a doubt from key 0. A peer is deaf if it says so, or if it is not heard from.
  wire::Doubt deafness_passed_on() const;
  bool is_deaf(PeerId peer) const { return sources_[peer] && sources_[peer]->deafness != 0; }
  // Whether any outbound peer doubts this sender, and whether any has lately doubted anybody.
  bool doubted(const wire::SenderTag& sender) const;
  bool any_doubted() const;
  // The senders for which `passed_on` may have changed since the last call.
  std::vector<wire::SenderTag> take_changed();

 private:
  // The source doubted the keys from this one on, until this time.
  struct Lift {
    std::uint64_t from = 0;
    Time at;
  };
  struct Record {
    std::uint64_t from = kNoDoubt;
    std::vector<Lift> lifts;  // both members rise
    std::uint8_t hops = 0;

    std::size_t extra_lifts() const { return lifts.size() - std::min<std::size_t>(lifts.size(), 2); }
  };
  struct Source {
    boost::unordered_flat_map<wire::SenderTag, Record, SaltedHasher> records;
    Fifo<std::pair<Time, wire::SenderTag>> lifted;  // one for each record that has `lifts`
    std::size_t extra_lifts = 0;                    // of all records
    // When the last of the forgotten doubts ended. It is by one byte of a hash, so a time may be too late.
    boost::unordered_flat_map<std::uint8_t, Time> forgotten;
    std::size_t taken = 0;  // doubts, since we last asked
    bool more = false;      // by its last message
    bool told_all = false;
    bool overflowed = false;
    Time hears_since = kNever;  // by its word
    std::uint8_t said_deafness = 0;
    std::uint8_t deafness = 0;      // at least 1 while it does not hear, or is late
    bool deafness_changed = false;  // since `take_changed`, if it is outbound
  };

  // Our rounds with these sources were all too old at once.
  struct Lapse {
    std::vector<PeerId> late;  // sorted
    Time until = kNever;
  };

  std::size_t most_records(PeerId peer) const;
  // Returns whether the keys in doubt have changed.
  bool note(Time now, PeerId peer, const wire::Doubt& doubt);
  void lift(Time now, PeerId peer, Record& record);
  void forget_lifted(Time now, Source& source);
  void count_hearing(Time now);
  void begin_lapse(Time now, std::vector<PeerId> late);
  // The sources in the older ones then count as if they had not heard until each ended.
  void keep_lapses(std::size_t most);
  void majority_changed();
  void follow_deafness();
  void ask_for_more(Time now);
  std::uint64_t first_lacked(PeerId peer, std::span<const KeyedEntry> entries) const;
  std::uint8_t place_of(const wire::SenderTag& sender) const;
  Time since(PeerId peer, const Header& header, Position position, std::span<const Prerequisite> run) const;

  Context context_;
  const Policy& policy_;
  const TallyChecker& checker_;
  std::uint64_t salt_;
  PerPeer<std::unique_ptr<Source>> sources_;  // those that have been asked
  std::vector<PeerId> counted_;               // the sources, as of the last change of links
  std::vector<Time> too_few_until_;           // for each number of vouchers: when it last became a majority
  std::vector<Lapse> lapses_{1};              // the last has not ended
  std::vector<wire::SenderTag> changed_;
  Time free_until_ = kLongAgo;  // the free windows so far have used up the time until then
  bool any_deafness_changed_ = false;
  std::uint64_t losses_ = 0;
  std::uint64_t reports_ = 0;
  std::vector<wire::SenderTag> last_reported_;
};

}  // namespace larkspur
