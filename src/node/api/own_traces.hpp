// What the lookup of an own payment says of its way, and how long own payments take to return.
//
// A trace is only in memory, for at least the newest `kKept` payments of this run. A guest's payment has
// none, and no gateway or log is given one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "node/api/exposition.hpp"
#include "node/proxy/payment_keeper.hpp"
#include "store/disk/fresh_hasher.hpp"

namespace larkspur {

class OwnTraces {
 public:
  static constexpr std::size_t kKept = 1 << 14;

  explicit OwnTraces(const PaymentKeeper& keeper) : keeper_(keeper) {}

  void retired(const action::Retire& retire);
  // Appends JSON members, each after a comma. `is_out` if the lookup says that peers or a block have it.
  void describe(const TxId& id, bool is_out, std::string& body);
  // From the acknowledgement until a peer showed it.
  const WaitHistogram& returns() const { return returns_; }

 private:
  using Table = boost::unordered_flat_map<Fingerprint, OwnTrace, store::FreshHasher>;

  const OwnTrace* find(const TxId& id) const;
  OwnTrace& keep(const TxId& id, const OwnTrace& trace);
  std::int64_t wall_ms(Time time);

  const PaymentKeeper& keeper_;
  Table newer_;
  Table older_;
  WaitHistogram returns_{.scale = 10};
  std::int64_t wall_ahead_ms_ = 0;  // of the monotonic clock. It follows only jumps, so that answers repeat.
};

}  // namespace larkspur
