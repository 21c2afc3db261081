// Finds the members that share a 64-bit key. Each has a `RingLink` for it, and those of one key form a ring.
//
// The table has only a pointer to each ring's oldest member. So it moves its slots without a look at any
// member, which would miss the cache. The head of an ordinary intrusive list can't be moved so.
#pragma once

#include "store/disk/fresh_hasher.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

template <typename Member>
struct RingLink {
  bool is_linked() const { return next != nullptr; }

  Member* previous = nullptr;
  Member* next = nullptr;
};

template <typename Member, RingLink<Member> Member::* kLink>
class Rings {
 public:
  void prefetch(std::uint64_t key) const { oldest_.prefetch(key); }

  void add(std::uint64_t key, Member& member) {
    oldest_.update(key, [&](Member*& oldest) {
      if (oldest == nullptr) oldest = (member.*kLink).previous = &member;
      join(*(oldest->*kLink).previous, member);
      join(member, *oldest);
    });
  }

  void remove(std::uint64_t key, Member& member) {
    const auto [previous, next] = member.*kLink;
    join(*previous, *next);
    member.*kLink = {};
    oldest_.update(key, [&, successor = next](Member*& oldest) {
      if (oldest == &member) oldest = successor != &member ? successor : nullptr;
    });
  }

  // The oldest first. It must not add or remove any.
  void for_each(std::uint64_t key, const auto& visit) const {
    const Member* oldest = oldest_.get(key);
    for (const Member* each = oldest; each != nullptr;) {
      visit(*each);
      each = (each->*kLink).next != oldest ? (each->*kLink).next : nullptr;
    }
  }

 private:
  static void join(Member& first, Member& second) {
    (first.*kLink).next = &second;
    (second.*kLink).previous = &first;
  }

  FlatTable<std::uint64_t, Member*, FreshHasher> oldest_;
};

}  // namespace larkspur::store
