// A set of one maker's sheet numbers. It forgets those that are `wire::kSheetsKept` or more below its newest,
// so no peer can make it grow.
#pragma once

#include <bitset>

#include "larkspur/protocol/messages.hpp"

namespace larkspur {

class SheetNumbers {
 public:
  bool empty() const { return bits_.none(); }
  // The highest that it has ever had.
  std::uint64_t newest() const { return newest_; }
  bool is_too_old(std::uint64_t number) const {
    return number < newest_ && newest_ - number >= wire::kSheetsKept;
  }
  bool has(std::uint64_t number) const {
    return number <= newest_ && !is_too_old(number) && bits_[newest_ - number];
  }

  // Adds `count` consecutive numbers, of which this is the highest. None is below 1.
  void add(std::uint64_t highest, std::uint64_t count = 1) {
    if (highest > newest_) bits_ <<= highest - newest_;
    newest_ = std::max(newest_, highest);
    bits_ |= (~Bits{} >> (wire::kSheetsKept - std::min({count, highest, wire::kSheetsKept})))
             << (newest_ - highest);
  }
  // Also leaves out those that are too old for `other`.
  SheetNumbers without(const SheetNumbers& other) const {
    SheetNumbers rest = *this;
    rest.bits_ &= other.newest_ >= newest_ ? ~other.bits_ >> (other.newest_ - newest_)
                                           : ~(other.bits_ << (newest_ - other.newest_));
    return rest;
  }
  // Calls `visit(number)` for each, the highest first.
  void for_each(const auto& visit) const {
    std::uint64_t number = newest_;
    for (Bits rest = bits_; rest.any(); rest >>= 1, --number) {
      if (rest[0]) visit(number);
    }
  }

 private:
  using Bits = std::bitset<wire::kSheetsKept>;

  std::uint64_t newest_ = 0;
  Bits bits_;  // the lowest is `newest_`
};

}  // namespace larkspur
