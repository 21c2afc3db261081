// One life of a store whose shop has many keys, sales or gaps.
#pragma once

#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_store.hpp"

namespace larkspur::store {

inline constexpr std::size_t kPlentyKept = std::size_t{256} << 20;

// Of the rows that stand in these tables.
inline std::size_t bytes_of_rows(Folder& folder, std::initializer_list<Table> tables) {
  FragileFolder copy;
  const auto file = folder.open(MapEngine::kFile);
  copy.create(MapEngine::kFile)->write(0, file->read(0, file->size()));
  MapEngine engine(copy);
  std::size_t bytes = 0;
  for (const Table table : tables)
    engine.view()->scan(
        table, {}, [&](ByteView key, ByteView value) { return bytes += key.size() + value.size(), true; });
  return bytes;
}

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
  // Each of these blocks skips one.
  void miss(std::uint64_t blocks) {
    while (blocks-- > 0) ASSERT_TRUE(take({ledger.height() + 2}));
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
  std::size_t bytes_of_events() const { return bytes_of_rows(folder, {Table::kEvents}); }

  Folder& folder;
  std::uint64_t serial = 0;
  bool all_covered = false;
};

}  // namespace larkspur::store
