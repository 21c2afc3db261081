// Whom a node asks for a link next, to fill a free slot or to displace its worst-ranked peer.
//
// Missing anchors are redialled beside all else. Otherwise the order is: a full node, if the need is urgent;
// a tried address that was up; a new address; and then whatever is left.
//
// Strangers can fill the honest nodes, and leave room only at their own. A node that moved on whenever it was
// refused would end with those. So once its slots are full, it asks again at each full node that ranks above
// one of its peers, and *insists*: it asks that node to evict somebody. It does so only a few times for each
// address, or two nodes could take one slot from each other for ever. One of those tries comes back each
// hour, or a node that runs for months would have none left.
#pragma once

#include "peers/dial_search.hpp"

namespace larkspur {

class LinkSchedule {
 public:
  explicit LinkSchedule(bool listens) : listens_(listens) {}

  std::optional<DialAttempt> next(DialSearch& search);
  // Whether the node asks a full node to evict somebody for it.
  bool is_urgent(const DialTable& table) const;
  // Whether the node insists on the dial that has reached this address. If so, that uses up one try.
  static bool try_insisting(Time now, TriedAddress& entry, const DialTable& table);

  // How a request for a link ended. The table must show the outcome already.
  void linked(const DialTable& table);
  void refused() { ++refusals_; }
  void failed(const DialTable& table) { struggling_ = !table.full(); }

 private:
  static bool insists_on(const TriedAddress& entry, const DialTable& table);
  static std::optional<DialAttempt> next_fallback(DialSearch& search);
  Time retry_at(const TriedAddress& entry, const DialTable& table) const;

  bool listens_;
  unsigned refusals_ = 0;    // since the last new link
  bool struggling_ = false;  // a dial has failed since the slots were last full
  unsigned turns_ = 0;
};

}  // namespace larkspur
