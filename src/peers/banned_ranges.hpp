// The addresses that an operator wants no link with: `--ban-list`. A copy shares the ranges, and a look-up is
// a binary search.
//
// An IPv4 range also holds its addresses' other forms (NAT64, 6to4 and Teredo). No IPv6 range holds an IPv4
// address, not even ::/0, unless it lies within ::ffff:0:0/96.
#pragma once

#include <memory>
#include <vector>

#include "larkspur/protocol/net_address.hpp"

namespace larkspur {

class BannedRanges {
 public:
  struct Range {
    NetAddress address;
    unsigned bits = 0;  // that its members share, of all 128
  };

  BannedRanges() = default;
  explicit BannedRanges(const std::vector<Range>& ranges);

  // Never an address without a port, which stands for one that only a proxy knows.
  bool has(const NetAddress& address) const;
  // As they were given.
  std::size_t count() const { return count_; }

  bool operator==(const BannedRanges&) const = default;

 private:
  // IPv4 comes after all of IPv6.
  using Point = std::pair<bool, decltype(NetAddress::ip)>;
  struct Span {
    Point first, last;
  };

  bool covers(const NetAddress& address) const;

  std::shared_ptr<const std::vector<Span>> spans_;  // sorted and disjoint
  std::size_t count_ = 0;
};

}  // namespace larkspur
