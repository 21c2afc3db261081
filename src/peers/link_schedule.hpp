// Whom a node asks for a link next, to fill a free slot or to displace its worst-ranked peer.
//
// Missing anchors are redialled beside all else. Otherwise the order is: a full node, if the need is urgent;
// a tried address that was up; a new address; and then whatever is left.
#pragma once

#include "peers/dial_search.hpp"

namespace larkspur {

class LinkSchedule {
 public:
  explicit LinkSchedule(bool listens) : listens_(listens) {}

  std::optional<DialAttempt> next(DialSearch& search);
  // Whether the node asks a full node to evict somebody for it.
  bool is_urgent(const DialTable& table) const;

  // How a request for a link ended. The table must show the outcome already.
  void linked(const DialTable& table);
  void refused() { ++refusals_; }
  void failed(const DialTable& table) { struggling_ = !table.full(); }

 private:
  static std::optional<DialAttempt> next_fallback(DialSearch& search);
  Time retry_at(const TriedAddress& entry, const DialTable& table) const;

  bool listens_;
  unsigned refusals_ = 0;    // since the last new link
  bool struggling_ = false;  // a dial has failed since the slots were last full
  unsigned turns_ = 0;
};

}  // namespace larkspur
