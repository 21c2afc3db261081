#include "store/records/rings.hpp"

#include <gtest/gtest.h>

#include <map>

#include "larkspur/protocol/random.hpp"

namespace larkspur::store {
namespace {

struct Ringed {
  RingLink<Ringed> link;
  std::uint64_t key = 0;
};

TEST(Rings, HaveEachKeysMembersInTheOrderInWhichTheyCame) {
  Random random({});
  std::vector<Ringed> members(2000);
  Rings<Ringed, &Ringed::link> rings;
  std::map<std::uint64_t, std::vector<const Ringed*>> model;
  for (int turn = 0; turn < 50'000; ++turn) {
    Ringed& member = members[random.below(members.size())];
    if (member.link.is_linked()) {
      rings.remove(member.key, member);
      std::erase(model[member.key], &member);
    } else {
      member.key = random.below(1 + random.below(1000));
      rings.add(member.key, member);
      model[member.key].push_back(&member);
    }
    std::vector<const Ringed*> found;
    rings.for_each(member.key, [&](const Ringed& each) { found.push_back(&each); });
    ASSERT_EQ(found, model[member.key]);
  }
}

}  // namespace
}  // namespace larkspur::store
