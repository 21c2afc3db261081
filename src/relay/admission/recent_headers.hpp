// The headers of what peers have brought, and the pool has turned away whatever the ledger says.
//
// A peer with a slower clock holds an expired transaction for minutes more, and lists it in every whole
// round. So does a peer with a larger pool. These headers outlast a reorganisation. They are forgotten when
// the clock goes back, and when no pool can hold them any longer.
//
// There are two generations, at about 150 bytes a header. A flood pushes out the older one, whose bodies may
// then be fetched once more.
#pragma once

#include <array>
#include <unordered_map>

#include "larkspur/protocol/tuning.hpp"
#include "larkspur/transaction.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

class RecentHeaders {
 public:
  explicit RecentHeaders(SaltedHasher hasher) : generations_{Table(0, hasher), Table(0, hasher)} {}

  void add(const Header& header, ExpiryRange acceptable) {
    follow(acceptable);
    if (find(header.id.short_id(), [&](const Header& each) { return each.id == header.id; })) return;
    if (generations_[0].count(header.id.short_id()) >= tuning::kMostDeclinedTwins) return;
    if (generations_[0].size() * generations_.size() >=
        tuning::kOutboundLinks * tuning::kMostDeclinedOutbound) {
      generations_[1].clear();
      generations_[1].swap(generations_[0]);
    }
    generations_[0].emplace(header.id.short_id(), header);
  }

  template <typename Matches>
  const Header* find(ShortId id, const Matches& matches) const {
    for (const Table& table : generations_) {
      if (table.empty()) continue;
      for (auto [each, last] = table.equal_range(id); each != last; ++each) {
        if (matches(each->second)) return &each->second;
      }
    }
    return nullptr;
  }

  // Call whenever the expiries that the pool takes may have changed.
  void follow(ExpiryRange acceptable) {
    const ExpiryRange before = std::exchange(acceptable_, acceptable);
    if (acceptable.earliest == before.earliest && acceptable.latest == before.latest) return;
    const bool went_back = acceptable.earliest < before.earliest || acceptable.latest < before.latest;
    for (Table& table : generations_) {
      std::erase_if(table, [&](const Table::value_type& each) {
        return went_back || std::chrono::minutes(std::int64_t{acceptable.earliest} - each.second.expiry) >
                                tuning::kLongestLifetime;
      });
    }
  }

 private:
  using Table = std::unordered_multimap<ShortId, Header, SaltedHasher>;

  std::array<Table, 2> generations_;  // the newer first
  ExpiryRange acceptable_;
};

}  // namespace larkspur
