// A shop that believes what docs/shops.md says of each event, and objects to any event that can't come next.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "store/events/event.hpp"

namespace larkspur::store {

struct NaiveShop {
  struct Belief {
    std::string state = "seen";
    std::vector<TxId> rivals;
  };

  void hear(const Event& event) {
    if (event.type == EventType::kStart || event.type == EventType::kGap) return;
    if (event.type == EventType::kSeen) {
      EXPECT_TRUE(payments.try_emplace(event.id).second) << "seen twice";
      return;
    }
    ASSERT_TRUE(payments.contains(event.id)) << "not seen first";
    Belief& belief = payments[event.id];
    const auto move = [&](std::initializer_list<std::string> from, const std::string& to) {
      EXPECT_TRUE(std::ranges::count(from, belief.state) == 1) << belief.state << " to " << to;
      belief.state = to;
    };
    if (event.type == EventType::kCovered) move({"seen"}, "covered");
    if (event.type == EventType::kUncovered) move({"covered"}, "seen");
    if (event.type == EventType::kConfirmed) move({"seen", "covered", "expired"}, "confirmed");
    if (event.type == EventType::kReplaced) move({"seen", "covered", "expired"}, "replaced");
    if (event.type == EventType::kExpired) move({"seen", "covered"}, "expired");
    if (event.type == EventType::kUnsettled) move({"confirmed", "replaced", "expired"}, "seen");
    if (event.type == EventType::kConflict) {
      move({"seen", "covered"}, std::string(belief.state));
      EXPECT_NE(std::exchange(belief.rivals, event.others), event.others) << "the same conflict twice";
    }
  }

  std::map<TxId, Belief> payments;
};

}  // namespace larkspur::store
