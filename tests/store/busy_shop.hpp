// One life of a store whose shop has many keys, sales or gaps.
#pragma once

#include "tests/store/running_store.hpp"

namespace larkspur::store {

inline constexpr std::size_t kPlentyKept = std::size_t{256} << 20;

struct BusyShop : RunningStore {
  BusyShop(Folder& its_folder, std::size_t kept_bytes)
      : RunningStore(its_folder, {.kept_event_bytes = kept_bytes}, 0), folder(its_folder) {}

  // Until the store stops asking for that.
  void update() {
    for (woken = true; woken.exchange(false);) {
      poll();
      store.update_events([&](const TxId&) { return all_covered; });
    }
  }
  bool catch_up() {
    return eventually([&] { return update(), events.up_to_date(); });
  }
  void follow(std::uint8_t keys) {
    for (std::uint8_t key = 1; key <= keys; ++key) events.follow(PublicKey{key});
    ASSERT_TRUE(catch_up());
  }
  // The gaps that an older release logged, each of which names payments.
  void miss(std::uint64_t blocks, std::size_t ids_in_each) {
    for (std::uint64_t height = 1; height <= blocks; ++height) {
      Event gap{.type = EventType::kGap, .stream = kEveryStream, .height = height, .count = ids_in_each};
      while (gap.others.size() < ids_in_each) gap.others.push_back(TxId::of(bytes_of(++serial)));
      const_cast<EventLog&>(events.log()).add(gap, 0);
    }
    ASSERT_TRUE(catch_up());
  }
  // Returns the bytes that this adds to the events.
  std::size_t sell_to_each(std::uint8_t keys) {
    const std::size_t before = bytes_of_events();
    for (std::uint8_t key = 1; key <= keys; ++key)
      pool.append(make({.serial = ++serial, .payee = key}), false);
    EXPECT_TRUE(catch_up());
    return bytes_of_events() - before;
  }
  std::size_t bytes_of_events() const {
    std::size_t bytes = 0;
    for (const std::string& name : folder.list()) {
      if (const auto file =
              name.starts_with("events-") && name != KeyCopy::kName ? folder.open(name) : nullptr)
        bytes += file->size();
    }
    return bytes;
  }

  Folder& folder;
  std::uint64_t serial = 0;
  bool all_covered = false;
};

}  // namespace larkspur::store
