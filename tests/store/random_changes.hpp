// Commits at random to any `Engine`, and all that it then holds.
#pragma once

#include <random>

#include "store/disk/engine.hpp"
#include "store/disk/record_file.hpp"

namespace larkspur::store {

inline constexpr std::array kAllTables{Table::kHead, Table::kBranch, Table::kBlocks, Table::kSpends,
                                       Table::kAccounts};
inline constexpr std::uint8_t kKeyBytes = 6;  // so that keys meet again

using Rows = std::vector<std::tuple<Table, Bytes, Bytes>>;

inline Bytes prefix_in(Table table, std::uint8_t first) {
  return Bytes(table == Table::kSpends ? kSpendHashSize : 1, first);
}

inline Bytes random_key(Table table, std::mt19937_64& random) {
  Bytes key = prefix_in(table, random() % kKeyBytes);
  for (std::size_t more = random() % 3; more > 0; --more) key.push_back(random() % kKeyBytes * 51);
  return key;
}

inline Batch random_batch(std::mt19937_64& random, std::size_t largest_value) {
  Batch batch;
  for (std::size_t changes = random() % 20; changes > 0; --changes) {
    const Table table = kAllTables.at(random() % kAllTables.size());
    const Bytes key = random_key(table, random);
    const Bytes value(random() % largest_value, static_cast<std::uint8_t>(random()));
    random() % 4 == 0 ? batch.erase(table, key) : batch.put(table, key, value);
  }
  return batch;
}

inline bool drafts_accounts(std::uint64_t seed) { return std::mt19937_64(seed)() % 25 == 0; }

// The same seed makes the same change.
inline void change_at_random(Engine& engine, std::uint64_t seed, std::size_t largest_value = 5000) {
  std::mt19937_64 random(seed);
  random.discard(1);
  if (!drafts_accounts(seed)) return engine.commit(random_batch(random, largest_value));
  auto draft = engine.draft_accounts();
  for (std::uint8_t first = random() % (kKeyBytes + 1); first < kKeyBytes; ++first)
    draft->add(Bytes(1, first), bytes_of(seed));
  if (random() % 4 != 0) engine.replace_accounts(std::move(draft), random_batch(random, largest_value));
}

inline Rows all_rows(const TableView& view) {
  Rows rows;
  for (const Table table : kAllTables) {
    for (std::uint8_t first = 0; first < kKeyBytes; ++first) {
      view.scan(table, prefix_in(table, first), [&](ByteView key, ByteView value) {
        rows.emplace_back(table, Bytes(key.begin(), key.end()), Bytes(value.begin(), value.end()));
        return true;
      });
    }
  }
  return rows;
}

}  // namespace larkspur::store
