// Sorted tables that change together: the few things that the store asks of a database.
//
// A commit is whole or absent, and is on disk when it returns. A crash keeps a prefix of the commits. Damage
// is never silent: opening or reading throws `DamagedTables`, or else the answer is right. Any other failure
// is a `DiskError`. The node has RocksDB behind this, and the store's model has a map.
#pragma once

#include <functional>
#include <optional>

#include "program/spare_text.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

// ledger/ledger_rows.hpp and events/shop_rows.hpp have each one's keys and values. These numbers are on disk.
enum class Table : std::uint8_t {
  kHead,
  kBranch,
  kBlocks,
  kSpends,  // its keys begin with a hash of `kSpendHashSize` bytes, and a scan stays within one hash
  kAccounts,
  kStreams,  // this and the rest are the shops'
  kKeys,
  kEvents,
  kOpenSales,
  kClosedSales,
  kSaleLists,
};
inline constexpr std::size_t kSpendHashSize = 16;

class DamagedTables : public Damage {
 public:
  explicit DamagedTables(const std::string& what) : Damage("ledger-tables", what) {}
};

// Changes, in order.
class Batch {
 public:
  Batch() = default;
  // With room for about this much.
  Batch(std::size_t rows, std::size_t bytes) : bytes_(SpareText::take(bytes)) { changes_.reserve(rows); }
  Batch(const Batch&) = default;
  Batch(Batch&&) = default;
  Batch& operator=(const Batch&) = default;
  Batch& operator=(Batch&&) = default;
  ~Batch() { SpareText::give(std::move(bytes_)); }

  void put(Table table, ByteView key, ByteView value) { add(table, key, value, /*erases=*/false); }
  // Adds to the value of the last `put`.
  void extend(ByteView more) {
    changes_.back().value_size += more.size();
    bytes_.append(reinterpret_cast<const char*>(more.data()), more.size());
  }
  void erase(Table table, ByteView key) { add(table, key, {}, /*erases=*/true); }
  // With each one's table, key, and value if it has one.
  void visit(const auto& visitor) const {
    ByteView rest(reinterpret_cast<const std::uint8_t*>(bytes_.data()), bytes_.size());
    for (const Change& each : changes_) {
      const ByteView value = rest.subspan(each.key_size, each.value_size);
      visitor(each.table, rest.first(each.key_size), each.erases ? std::nullopt : std::optional(value));
      rest = rest.subspan(each.key_size + each.value_size);
    }
  }
  bool empty() const { return changes_.empty(); }
  // About what it takes in a log.
  std::size_t size() const { return bytes_.size() + (changes_.size() * sizeof(std::uint32_t)); }

 private:
  struct Change {
    std::size_t value_size = 0;
    std::uint32_t key_size = 0;
    Table table = Table::kHead;
    bool erases = false;
  };

  void add(Table table, ByteView key, ByteView value, bool erases) {
    changes_.push_back({value.size(), static_cast<std::uint32_t>(key.size()), table, erases});
    for (const ByteView part : {key, value})
      bytes_.append(reinterpret_cast<const char*>(part.data()), part.size());
  }

  std::vector<Change> changes_;
  std::string bytes_;
};

// The tables as of one commit, whatever follows it. Any thread may read it. It must not outlive its engine.
class TableView {
 public:
  using Visitor = std::function<bool(ByteView key, ByteView value)>;

  virtual ~TableView() = default;
  virtual std::optional<Bytes> get(Table table, ByteView key) const = 0;
  // Visits the rows whose keys begin with `prefix`, by rising key, for as long as `visit` returns true.
  void scan(Table table, ByteView prefix, const Visitor& visit) const {
    scan_from(table, prefix, prefix, visit);
  }
  // The same, from the first key that is not below `from`, which begins with `prefix` too.
  virtual void scan_from(Table table, ByteView prefix, ByteView from, const Visitor& visit) const = 0;
};

// A table of accounts that nobody sees yet. It may be larger than memory, and goes if it is given up.
class AccountsDraft {
 public:
  virtual ~AccountsDraft() = default;
  // By rising key.
  virtual void add(ByteView key, ByteView value) = 0;
};

// Safe to use from several threads.
class Engine {
 public:
  virtual ~Engine() = default;

  virtual std::shared_ptr<const TableView> view() = 0;
  virtual void commit(const Batch& batch) = 0;
  virtual std::unique_ptr<AccountsDraft> draft_accounts() = 0;
  // One commit, in which the draft takes the place of all accounts, and the batch follows.
  virtual void replace_accounts(std::unique_ptr<AccountsDraft> draft, const Batch& batch) = 0;
  // Frees the room of the blocks' and spends' rows that are erased, and that no view has. That may take long.
  virtual void reclaim() {}
};

}  // namespace larkspur::store
