// The spends that a node turns away while it lacks blocks, kept so that two of them can still make evidence.
//
// Such a node may be wrong about the time, and about who has funds. So it may turn away both a sale and its
// rival, and it may be the only way between them. It must forward neither. But evidence is no transaction,
// and each peer judges it by its own pool and clock. So this asks nothing of a spend but its signature.
//
// For each sender and conflict key it keeps the two that expire last, so no decoy displaces a real rival.
// Signatures are checked only when two meet. Anybody can make decoys of other senders for nothing, so the
// oldest go once `tuning::kRoomForTurnedAway` is used. journal/bugs/blockless-node-between-rivals.md
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "larkspur/chain.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/fifo.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

class TurnedAway {
 public:
  TurnedAway(const Chain& chain, SaltedHasher hasher) : chain_(chain), kept_(0, hasher) {}

  enum class News : std::uint8_t { kNone, kDispute, kForgery };
  // A dispute that is to be offered takes this `place` in the log.
  News keep(const RawTx& spend, std::uint64_t place);
  void clear();

  bool empty() const { return kept_.empty(); }
  bool has(const wire::Contest& contest) const { return kept_.contains(contest); }
  // Of its dispute, or 0.
  Minute until(const wire::Contest& contest) const;
  // The spend of that dispute that expires last, other than the one with this id.
  const RawTx& rival_to(const wire::Contest& contest, Fingerprint against) const;
  // As `DisputeLog::read`.
  std::uint64_t read(std::uint64_t from, std::uint64_t to, wire::Disputes& page) const;

 private:
  struct Kept {
    boost::container::static_vector<RawTx, 2> spends;  // the first expires last. One alone may be a forgery.
    std::uint64_t place = 0;
  };

  static std::size_t size_of(const Kept& kept);
  bool is_genuine(const RawTx& spend) const;
  News add(Kept& kept, const RawTx& spend) const;

  const Chain& chain_;
  boost::unordered_flat_map<wire::Contest, Kept, SaltedHasher> kept_;
  Fifo<wire::Contest> order_;
  std::map<std::uint64_t, wire::Contest> log_;
  std::size_t bytes_ = 0;
};

}  // namespace larkspur
