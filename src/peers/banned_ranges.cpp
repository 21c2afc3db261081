#include "peers/banned_ranges.hpp"

#include "peers/network_group.hpp"

namespace larkspur {

BannedRanges::BannedRanges(const std::vector<Range>& ranges) : count_(ranges.size()) {
  std::vector<Span> given;
  for (const auto& [address, bits] : ranges) {
    const Point point{address.is_v4() && bits >= 96, address.ip};
    Span& span = given.emplace_back(Span{point, point});
    for (std::size_t byte = bits / 8; byte < address.ip.size(); ++byte) {
      const unsigned free = byte == bits / 8 ? 0xffU >> (bits % 8) : 0xffU;
      span.first.second[byte] &= ~free;
      span.last.second[byte] |= free;
    }
  }
  std::ranges::sort(given, {}, &Span::first);
  std::vector<Span> merged;
  for (const Span& span : given) {
    if (merged.empty() || merged.back().last < span.first) merged.push_back(span);
    merged.back().last = std::max(merged.back().last, span.last);
  }
  if (!merged.empty()) spans_ = std::make_shared<std::vector<Span>>(std::move(merged));
}

bool BannedRanges::has(const NetAddress& address) const {
  if (!spans_ || address.port == 0) return false;
  const NetAddress machine = machine_of(address);
  return covers(address) || (machine.is_v4() && covers(machine));
}

bool BannedRanges::covers(const NetAddress& address) const {
  const Point point{address.is_v4(), address.ip};
  const auto span = std::ranges::lower_bound(*spans_, point, {}, &Span::last);
  return span != spans_->end() && span->first <= point;
}

}  // namespace larkspur
