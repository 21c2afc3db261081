// The same records and events in SQLite, with a write-ahead log, on a `Folder`. It lost: journal/records.md.
//
// It is given every advantage: one connection, 64 MiB of cache, a checkpoint only after 64 MiB, an index on
// eight bytes of the id, and no deletion. A node would need a second connection for its event loop.
#pragma once

#include <sqlite3.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "chain/larkspur_chain.hpp"
#include "relay/containers/salted_hash.hpp"
#include "store/disk/record_file.hpp"
#include "store/events/event.hpp"

namespace larkspur::store {

// SQLite's file system, on a `Folder`.
class FolderVfs {
 public:
  explicit FolderVfs(Folder& folder) : vfs_(*sqlite3_vfs_find(nullptr)) {
    vfs_.zName = "folder";
    vfs_.szOsFile = sizeof(Opened);
    vfs_.pAppData = &folder;
    vfs_.xOpen = [](sqlite3_vfs* vfs, const char* name, sqlite3_file* place, int, int*) {
      place->pMethods = nullptr;
      return guarded([&] {
        auto file = folder_of(vfs).open(name);
        if (!file) file = folder_of(vfs).create(name);
        folder_of(vfs).sync();
        new (place) Opened{{&kMethods}, std::move(file)};
      });
    };
    vfs_.xDelete = [](sqlite3_vfs* vfs, const char* name, int) {
      return guarded([&] { folder_of(vfs).remove(name); });
    };
    vfs_.xAccess = [](sqlite3_vfs* vfs, const char* name, int, int* exists) {
      return guarded([&] { *exists = folder_of(vfs).open(name) ? 1 : 0; });
    };
    vfs_.xFullPathname = [](sqlite3_vfs*, const char* name, int size, char* out) {
      sqlite3_snprintf(size, out, "%s", name);
      return SQLITE_OK;
    };
    sqlite3_vfs_register(&vfs_, 0);
  }
  ~FolderVfs() { sqlite3_vfs_unregister(&vfs_); }

 private:
  struct Opened : sqlite3_file {
    std::unique_ptr<File> file;
  };

  static Folder& folder_of(sqlite3_vfs* vfs) { return *static_cast<Folder*>(vfs->pAppData); }
  static File& file_of(sqlite3_file* file) { return *static_cast<Opened*>(file)->file; }
  static int guarded(const std::function<void()>& call) try {
    call();
    return SQLITE_OK;
  } catch (const DiskError&) {
    return SQLITE_IOERR;
  }

  static inline const sqlite3_io_methods kMethods{
      .iVersion = 1,
      .xClose = [](sqlite3_file* file) { return static_cast<Opened*>(file)->~Opened(), SQLITE_OK; },
      .xRead =
          [](sqlite3_file* file, void* out, int size, sqlite3_int64 offset) {
            const Bytes bytes = file_of(file).read(offset, size);
            std::fill(std::ranges::copy(bytes, static_cast<std::uint8_t*>(out)).out,
                      static_cast<std::uint8_t*>(out) + size, 0);
            return std::ssize(bytes) == size ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
          },
      .xWrite =
          [](sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
            return guarded([&] {
              file_of(file).write(offset, ByteView(static_cast<const std::uint8_t*>(bytes), size));
            });
          },
      .xTruncate = [](sqlite3_file* file,
                      sqlite3_int64 size) { return guarded([&] { file_of(file).truncate(size); }); },
      .xSync = [](sqlite3_file* file, int) { return guarded([&] { file_of(file).sync(); }); },
      .xFileSize =
          [](sqlite3_file* file, sqlite3_int64* size) {
            return guarded([&] { *size = static_cast<sqlite3_int64>(file_of(file).size()); });
          },
      .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
      .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
      .xCheckReservedLock = [](sqlite3_file*, int* locked) { return *locked = 0; },
      .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
      .xSectorSize = [](sqlite3_file*) { return 4096; },
      .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; }};

  sqlite3_vfs vfs_;
};

class SqliteRecords {
 public:
  explicit SqliteRecords(Folder& folder) : vfs_(folder) {
    sqlite3_open_v2("records", &db_, SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_NOMUTEX,
                    "folder");
    check(sqlite3_exec(db_, R"(
        PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
        PRAGMA cache_size = -65536; PRAGMA wal_autocheckpoint = 16384; PRAGMA temp_store = MEMORY;
        CREATE TABLE IF NOT EXISTS payments (prefix, body, in_outbox, witnessed, payee, told, height);
        CREATE INDEX IF NOT EXISTS by_id ON payments (prefix);
        CREATE INDEX IF NOT EXISTS by_height ON payments (height);
        CREATE TABLE IF NOT EXISTS payees (key);
        CREATE TABLE IF NOT EXISTS events (payee, seq, type, id, body);
        CREATE INDEX IF NOT EXISTS by_payee ON events (payee, seq);
        BEGIN)",
                       nullptr, nullptr, nullptr));
    // A node needs these in memory, since it looks up each payment's payee and each id of each block.
    for (auto* keys = run("SELECT key FROM payees"); sqlite3_data_count(keys) > 0; sqlite3_step(keys))
      numbers_.emplace(load<Recipient>(blob(keys, 0), 0), numbers_.size());
    for (auto* open = run("SELECT prefix, rowid FROM payments WHERE height IS NULL");
         sqlite3_data_count(open) > 0; sqlite3_step(open))
      open_[sqlite3_column_int64(open, 0)] = {sqlite3_column_int64(open, 1)};
  }
  ~SqliteRecords() {
    for (const auto& [text, statement] : statements_) sqlite3_finalize(statement);
    sqlite3_close(db_);
  }

  void follow(const Recipient& key) {
    run("INSERT INTO payees VALUES (?)", ByteView(key));
    add_event(static_cast<PayeeNumber>(numbers_.emplace(key, numbers_.size()).first->second),
              EventType::kStart, {key});
  }
  void save(const Transaction& payment) {
    run("INSERT INTO payments VALUES (?, ?, 1, 0, NULL, NULL, NULL)", prefix(payment.id()),
        payment.raw().bytes());
    open_[prefix(payment.id())] = {sqlite3_last_insert_rowid(db_)};
  }
  void retire(const Transaction& payment, std::optional<PayeeNumber> payee) {
    Open& open = open_.at(prefix(payment.id()));
    run("UPDATE payments SET in_outbox = 0, witnessed = 1, payee = ?, told = 1 WHERE rowid = ?",
        std::int64_t{payee.value_or(0)}, open.row);
    open.payee = payee;
    if (payee) add_event(*payee, EventType::kSeen, payment.id(), payment.raw().bytes());
    if (payee) add_event(*payee, EventType::kCovered, payment.id());
  }
  void confirm(const TxId& id, std::uint64_t height) {
    const Open open = open_.at(prefix(id));
    open_.erase(prefix(id));
    run("UPDATE payments SET height = ?, told = 2 WHERE rowid = ?", static_cast<std::int64_t>(height),
        open.row);
    if (open.payee) add_event(*open.payee, EventType::kConfirmed, id);
  }
  void commit() {
    run("COMMIT");
    run("BEGIN");
  }
  void pass_a_second() {}
  std::optional<std::pair<TxId, std::uint64_t>> find(const TxId& id) {
    sqlite3_stmt* found = run("SELECT body, height FROM payments WHERE prefix = ?", prefix(id));
    if (sqlite3_data_count(found) == 0) return std::nullopt;
    return std::pair(TxId::of(blob(found, 0)), sqlite3_column_int64(found, 1));
  }
  static bool reports_loss() { return false; }  // a bad frame is the log's end, whatever follows it

 private:
  struct Open {
    std::int64_t row = 0;
    std::optional<PayeeNumber> payee;
  };

  static std::int64_t prefix(const TxId& id) { return load<std::int64_t>(id.bytes, 0); }
  static ByteView blob(sqlite3_stmt* row, int column) {
    return ByteView(static_cast<const std::uint8_t*>(sqlite3_column_blob(row, column)),
                    sqlite3_column_bytes(row, column));
  }
  static void bind(sqlite3_stmt* to, int at, std::int64_t number) { sqlite3_bind_int64(to, at, number); }
  static void bind(sqlite3_stmt* to, int at, ByteView bytes) {
    sqlite3_bind_blob64(to, at, bytes.data(), bytes.size(), SQLITE_STATIC);
  }
  void check(int code) const {
    if (code != SQLITE_OK && code != SQLITE_ROW && code != SQLITE_DONE) throw DiskError(sqlite3_errmsg(db_));
  }
  sqlite3_stmt* run(const char* text, const auto&... values) {
    sqlite3_stmt*& statement = statements_[text];
    if (statement == nullptr) check(sqlite3_prepare_v2(db_, text, -1, &statement, nullptr));
    sqlite3_reset(statement);
    [[maybe_unused]] int at = 0;
    (bind(statement, ++at, values), ...);
    check(sqlite3_step(statement));
    return statement;
  }
  void add_event(PayeeNumber payee, EventType type, const TxId& id, ByteView body = {}) {
    last_seq_.resize(numbers_.size());
    run("INSERT INTO events VALUES (?, ?, ?, ?, ?)", std::int64_t{payee}, ++last_seq_[payee],
        static_cast<std::int64_t>(type), ByteView(id.bytes), body);
  }

  FolderVfs vfs_;
  sqlite3* db_ = nullptr;
  std::map<const char*, sqlite3_stmt*> statements_;
  boost::unordered_flat_map<Recipient, std::size_t, SaltedHasher> numbers_;
  std::vector<std::int64_t> last_seq_;
  boost::unordered_flat_map<std::int64_t, Open> open_;
};

}  // namespace larkspur::store
