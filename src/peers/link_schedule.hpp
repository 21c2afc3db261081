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
  std::optional<DialAttempt> next_fallback(const DialSearch& search);
  Time retry_at(const TriedAddress& entry, const DialTable& table) const;

  bool listens_;
  unsigned refusals_ = 0;            // since the last new link
  std::size_t fallbacks_tried_ = 0;  // since the slots were last full
  bool struggling_ = false;          // a dial has failed since the slots were last full
  bool doubtful_goes_first_ = false;
};

}  // namespace larkspur
