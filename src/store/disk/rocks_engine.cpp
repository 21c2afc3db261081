#include "store/disk/rocks_engine.hpp"

#include <rocksdb/db.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_writer.h>

#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "store/disk/commit_count.hpp"
#include "store/disk/posix_file.hpp"
#include "store/disk/record_file.hpp"
#include "store/disk/rocks_options.hpp"

namespace larkspur::store {
namespace {

// The column families are `default`, `spends`, `shops` and `accounts-N`. A key begins with its table's
// number, or with one of these.
constexpr std::string_view kBirthKey = "\xfe the first of its rows";  // it stays for good
constexpr std::string_view kStampPrefix = "\xff";
constexpr std::string_view kDraftPrefix = "draft-";
constexpr std::size_t kDraftBytesAtOnce = std::size_t{2} << 20;
// A start checks all of a database that is smaller than this.
constexpr std::uint64_t kMostBytesChecked = std::uint64_t{64} << 20;

// Each commit leaves this as a key in every family, and erases the last one's. So a family that has lost some
// commits has an old stamp, whether or not it has the newest too.
struct RocksStamp {
  bool operator==(const RocksStamp&) const = default;
  std::string key() const {
    return std::string(kStampPrefix).append(reinterpret_cast<const char*>(this), sizeof *this);
  }

  std::uint64_t commits = 0;
  std::uint64_t accounts = 0;  // the N of the family that counts
};

using RocksFamily = std::shared_ptr<rocksdb::ColumnFamilyHandle>;

rocksdb::Slice slice_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
ByteView view_of(const rocksdb::Slice& slice) {
  return {reinterpret_cast<const std::uint8_t*>(slice.data()), slice.size()};
}
std::string accounts_family(std::uint64_t number) { return "accounts-" + std::to_string(number); }

// Calls `read` until it throws no `Unreadable`. If that lasts, it calls `give_up`, and the tables are
// damaged.
auto patiently(const auto& read, const auto& give_up) {
  for (auto tries = kLongestReadError / kBetweenReads;; std::this_thread::sleep_for(kBetweenReads)) {
    try {
      return read();
    } catch (const Unreadable& error) {
      if (--tries > 0) continue;
      give_up();
      throw DamagedTables(error.what());
    }
  }
}

// Where each table's rows are.
struct RocksFamilies {
  rocksdb::ColumnFamilyHandle* of(Table table) const {
    if (table == Table::kAccounts) return accounts.get();
    if (table >= Table::kStreams) return shops.get();
    return table == Table::kSpends ? spends.get() : rest.get();
  }
  std::vector<rocksdb::ColumnFamilyHandle*> all() const {
    return {rest.get(), spends.get(), shops.get(), accounts.get()};
  }
  static rocksdb::Slice key_in(Table table, ByteView key, Bytes& buffer) {
    buffer.assign(1, static_cast<std::uint8_t>(table));
    buffer.insert(buffer.end(), key.begin(), key.end());
    return slice_of(buffer);
  }

  RocksFamily rest, spends, shops, accounts;
};

class RocksEngine final : public Engine {
 public:
  RocksEngine(std::filesystem::path folder, RoomWanted room)
      : folder_(std::move(folder)), room_(std::move(room)), count_(folder_) {
    make_folder(folder_);
    const auto counted = count_.read();
    open(/*is_new=*/!counted);
    if (counted ? stamp_.commits < *counted : stamp_.commits > 0)
      throw DamagedTables(counted ? "it has lost commits" : "its file COMMITS is missing");
    if (!counted) count_.create();
    if (stamp_.commits > counted.value_or(0)) count_.write(stamp_.commits);
    rocksdb::ReadOptions in_small_reads;
    in_small_reads.readahead_size = std::size_t{64} << 10;
    if (size_of(rocksdb::DB::Properties::kLiveSstFilesSize) < kMostBytesChecked)
      check(db_->VerifyChecksum(in_small_reads));
    note_room();
    is_open_ = true;
  }

  std::shared_ptr<const TableView> view() override {
    const std::lock_guard lock(mutex_);
    return std::make_shared<View>(*this);
  }

  void commit(const Batch& batch) override {
    const std::lock_guard lock(mutex_);
    write(batch, families_, stamp_.accounts);
  }

  std::unique_ptr<AccountsDraft> draft_accounts() override { return std::make_unique<Draft>(*this); }

  void replace_accounts(std::unique_ptr<AccountsDraft> draft, const Batch& batch) override {
    const std::vector<std::string>& files = dynamic_cast<Draft&>(*draft).finish();
    const std::lock_guard lock(mutex_);
    RocksFamilies families = families_;
    rocksdb::ColumnFamilyHandle* made = nullptr;
    check(db_->CreateColumnFamily(rocks_options_of_accounts(), accounts_family(stamp_.accounts + 1), &made));
    families.accounts.reset(made);
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;
    // No view has this family yet. Its rows then get no sequence number, which RocksDB would rewrite them all
    // to clear.
    options.snapshot_consistency = false;
    check(db_->IngestExternalFile(made, files, options));
    write(batch, families, stamp_.accounts + 1);
    // Its files go with the last view that has it.
    check(db_->DropColumnFamily(std::exchange(families_, families).accounts.get()));
  }

  void reclaim() override {
    std::unique_lock lock(mutex_);
    const RocksFamilies families = families_;
    lock.unlock();
    flush({}, families);
    // A blob file goes by itself only with its last row. This rewrites the oldest, as far as room is kept.
    rocksdb::CompactRangeOptions how;
    how.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
    how.blob_garbage_collection_age_cutoff =
        kMostCompactedBytes / static_cast<double>(std::max<std::uint64_t>(blob_bytes(), kMostCompactedBytes));
    for (const Table table : {Table::kBlocks, Table::kSpends})
      check(db_->CompactRange(how, families.of(table), nullptr, nullptr));
    lock.lock();
    unflushed_bytes_ = 0;
    note_room();
  }

 private:
  class View final : public TableView {
   public:
    explicit View(RocksEngine& engine) : engine_(engine), families_(engine.families_) {
      options_.snapshot = engine_.db_->GetSnapshot();
    }
    View(const View&) = delete;
    View& operator=(const View&) = delete;
    ~View() override { engine_.db_->ReleaseSnapshot(options_.snapshot); }

    std::optional<Bytes> get(Table table, ByteView key) const override {
      const DiskWait wait;
      Bytes buffer;
      rocksdb::PinnableSlice value;
      return engine_.read([&]() -> std::optional<Bytes> {
        const rocksdb::Status status = engine_.db_->Get(options_, families_.of(table),
                                                        RocksFamilies::key_in(table, key, buffer), &value);
        if (status.IsNotFound()) return std::nullopt;
        engine_.check(status, /*may_pass=*/true);
        return Bytes(view_of(value).begin(), view_of(value).end());
      });
    }

    void scan_from(Table table, ByteView prefix, ByteView from, const Visitor& visit) const override {
      const DiskWait wait;
      Bytes buffer;
      const rocksdb::Slice first = RocksFamilies::key_in(table, prefix, buffer);
      rocksdb::ReadOptions options = options_;
      // Or the scan would end only after all the erased rows that follow it.
      std::string end = first.ToString();
      end.resize(end.find_last_not_of('\xff') + 1);
      ++end.back();
      const rocksdb::Slice bound(end);
      if (table != Table::kSpends) options.iterate_upper_bound = &bound;
      Bytes next;
      RocksFamilies::key_in(table, from, next);
      (table == Table::kSpends ? options.prefix_same_as_start : options.total_order_seek) = true;
      engine_.read([&] {
        const std::unique_ptr<rocksdb::Iterator> row(engine_.db_->NewIterator(options, families_.of(table)));
        // One damaged file among several leaves the iterator invalid, so no row is skipped in silence.
        for (row->Seek(slice_of(next)); row->Valid() && row->key().starts_with(first); row->Next()) {
          const ByteView key = view_of(row->key());
          if (!visit(key.subspan(1), view_of(row->value()))) break;
          next.assign(key.begin(), key.end());
          next.push_back(0);
        }
        engine_.check(row->status(), /*may_pass=*/true);
      });
    }

   private:
    RocksEngine& engine_;
    RocksFamilies families_;
    rocksdb::ReadOptions options_;
  };

  class Draft final : public AccountsDraft {
   public:
    explicit Draft(RocksEngine& engine) : engine_(engine) {}
    Draft(const Draft&) = delete;
    Draft& operator=(const Draft&) = delete;
    ~Draft() override {
      if (writing_.valid()) writing_.wait();
      for (const std::string& file : files_) ::unlink(file.c_str());
    }

    // Another thread writes the last rows, while the caller reads the next.
    void add(ByteView key, ByteView value) override {
      unwritten_.put(Table::kAccounts, key, value);
      if (unwritten_.size() < kDraftBytesAtOnce) return;
      if (writing_.valid()) writing_.get();
      writing_ = std::async([this, rows = std::exchange(unwritten_, {})] { write(rows); });
    }
    const std::vector<std::string>& finish() {
      if (writing_.valid()) writing_.get();
      write(unwritten_);
      put(kBirthKey, {});
      end_file();
      return files_;
    }

   private:
    void write(const Batch& rows) {
      Bytes buffer;
      rows.visit([&](Table table, ByteView key, std::optional<ByteView> value) {
        put(RocksFamilies::key_in(table, key, buffer), slice_of(value.value_or(ByteView())));
        if (writer_->FileSize() >= kTableFileBytes) end_file();
      });
    }
    void put(const rocksdb::Slice& key, const rocksdb::Slice& value) {
      if (!writer_) {
        files_.push_back(engine_.folder_ / (std::string(kDraftPrefix) + std::to_string(engine_.drafts_++)));
        // Without filters, as the last level has none.
        writer_.emplace(rocksdb::EnvOptions(rocks_options(false)),
                        rocksdb::Options(rocks_options(false), rocks_options_of_accounts()), nullptr,
                        /*invalidate_page_cache=*/true, rocksdb::Env::IO_TOTAL, /*skip_filters=*/true);
        engine_.check(writer_->Open(files_.back()));
      }
      engine_.check(writer_->Put(key, value));
    }
    void end_file() {
      engine_.check(writer_->Finish());
      writer_.reset();
    }

    RocksEngine& engine_;
    std::vector<std::string> files_;
    std::optional<rocksdb::SstFileWriter> writer_;
    Batch unwritten_;
    std::future<void> writing_;
  };

  template <typename Read>
  std::invoke_result_t<Read> read(const Read& once) {
    return patiently(once, [this] { count_.spoil(); });
  }

  void check(const rocksdb::Status& status, bool may_pass = false) {
    if (status.ok()) return;
    if (status.IsNoSpace()) throw NoRoom(status.ToString());
    // These say nothing about the files.
    if (status.IsTryAgain() || status.IsBusy() || status.IsTimedOut() || status.IsAborted())
      throw DiskError(status.ToString());
    const bool is_unreadable = status.ToString().ends_with(std::generic_category().message(EIO)) &&
                               status.ToString().find("read") != std::string::npos;
    if (status.IsIOError() && !status.IsPathNotFound() && !is_unreadable) throw DiskError(status.ToString());
    if (is_unreadable && (may_pass || !is_open_)) throw Unreadable(status.ToString());
    count_.spoil();
    throw DamagedTables(status.ToString());
  }

  void remove_drafts() const {
    std::error_code error;
    for (std::filesystem::directory_iterator file(folder_, error), end; !error && file != end;
         file.increment(error)) {
      if (file->path().filename().string().starts_with(kDraftPrefix)) ::unlink(file->path().c_str());
    }
  }

  bool can_bypass_kernel() const {
    const int file =
        ::open((folder_ / "LOCK").c_str(), O_RDONLY | O_CREAT | O_DIRECT | O_CLOEXEC, S_IRUSR | S_IWUSR);
    return file >= 0 && ::close(file) == 0;
  }

  void open(bool is_new) {
    remove_drafts();
    rocksdb::DBOptions options = rocks_options(can_bypass_kernel());
    options.create_if_missing = options.create_missing_column_families = is_new;
    std::vector<std::string> names{rocksdb::kDefaultColumnFamilyName, "spends", "shops", accounts_family(0)};
    if (!is_new) check(rocksdb::DB::ListColumnFamilies(options, folder_, &names));
    std::vector<rocksdb::ColumnFamilyDescriptor> wanted;
    wanted.reserve(names.size());
    for (const std::string& name : names) {
      const auto options_of = name == "spends"  ? rocks_options_of_spends
                              : name == "shops" ? rocks_options_of_shops
                                                : rocks_options_of_accounts;
      wanted.emplace_back(
          name, name == rocksdb::kDefaultColumnFamilyName ? rocks_options_of_blocks() : options_of());
    }
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* db = nullptr;
    check(rocksdb::DB::Open(options, folder_, wanted, &handles, &db));
    db_.reset(db);
    std::map<std::string, RocksFamily> found;
    for (rocksdb::ColumnFamilyHandle* handle : handles) found[handle->GetName()].reset(handle);
    const auto take = [&](const std::string& name) {
      if (!found.contains(name)) throw DamagedTables("it lacks the column family " + name);
      return std::move(found.extract(name).mapped());
    };
    families_.rest = take(rocksdb::kDefaultColumnFamilyName);
    stamp_ = stamp_in(*families_.rest);
    families_.spends = take("spends");
    families_.shops = take("shops");
    families_.accounts = take(accounts_family(stamp_.accounts));
    if (std::ranges::any_of(families_.all(), [&](auto* family) { return stamp_in(*family) != stamp_; }))
      throw DamagedTables("a column family has lost commits");
    // A crash has interrupted `replace_accounts`.
    for (const auto& [name, unused] : found) check(db_->DropColumnFamily(unused.get()));
  }

  RocksStamp stamp_in(rocksdb::ColumnFamilyHandle& family) {
    rocksdb::ReadOptions options;
    options.total_order_seek = true;
    const std::unique_ptr<rocksdb::Iterator> row(db_->NewIterator(options, &family));
    RocksStamp stamp;
    for (row->Seek(kStampPrefix); row->Valid(); row->Next()) {
      if (stamp.commits != 0 || row->key().size() != stamp.key().size())
        throw DamagedTables("a column family has lost commits");
      stamp = load<RocksStamp>(view_of(row->key()), kStampPrefix.size());
    }
    check(row->status());
    if (std::string none; stamp.commits > 0) check(db_->Get({}, &family, kBirthKey, &none));
    return stamp;
  }

  std::uint64_t size_of(const std::string& property) const {
    std::uint64_t bytes = 0;
    return db_->GetAggregatedIntProperty(property, &bytes) ? bytes : 0;
  }

  std::uint64_t blob_bytes() const { return size_of(rocksdb::DB::Properties::kLiveBlobFileSize); }

  void note_room() {
    *room_ = std::min<std::size_t>(size_of(rocksdb::DB::Properties::kLiveSstFilesSize) + blob_bytes(),
                                   kMostCompactedBytes) +
             std::min(unflushed_bytes_, kMostLogBytes);
  }

  void write(const Batch& batch, const RocksFamilies& families, std::uint64_t accounts) {
    const RocksStamp stamp{stamp_.commits + 1, accounts};
    std::string text = SpareText::take(batch.size() + (batch.size() / 16) + kDiskPage);
    rocksdb::WriteBatch rows(std::move(text.append(rocksdb::WriteBatch().Data())));
    Bytes buffer;
    bool is_of_shops = true;
    batch.visit([&](Table table, ByteView key, std::optional<ByteView> value) {
      is_of_shops &= table >= Table::kStreams;
      const rocksdb::Slice whole = RocksFamilies::key_in(table, key, buffer);
      check(value ? rows.Put(families.of(table), whole, slice_of(*value))
                  : rows.Delete(families.of(table), whole));
    });
    for (rocksdb::ColumnFamilyHandle* family : families.all()) {
      check(stamp_.commits == 0 ? rows.Put(family, kBirthKey, {}) : rows.Delete(family, stamp_.key()));
      check(rows.Put(family, stamp.key(), {}));
    }
    rocksdb::WriteOptions options;
    options.sync = true;
    rocksdb::SetPerfLevel(rocksdb::kDisable);  // or this thread would count each comparison
    check(db_->Write(options, &rows));
    stamp_ = stamp;
    count_.write(stamp.commits);
    const bool is_first_of_run = !std::exchange(has_committed_, true);
    if (is_first_of_run) count_.leave_in_a_name(stamp.commits);
    unflushed_bytes_ += rows.GetDataSize();
    SpareText::give(
        std::move(const_cast<std::string&>(rows.Data())));  // NOLINT(*const-cast): it has no other way
    note_room();
    if (!is_of_shops || stamp.commits % kShopsCommitsAsOne == 0) ++unflushed_commits_;
    const bool is_due = unflushed_commits_ >= kCommitsPerFlush && unflushed_bytes_ >= kLeastFlushedBytes;
    // The first also flushes what earlier runs left in their logs.
    if (!is_due && (!is_first_of_run || stamp.commits == 1)) return;
    unflushed_bytes_ = unflushed_commits_ = 0;
    rocksdb::FlushOptions soon;
    soon.wait = false;
    soon.allow_write_stall = true;
    flush(soon, families);
  }

  // RocksDB declines while it is behind with its own flushes, and those do as well.
  void flush(const rocksdb::FlushOptions& how, const RocksFamilies& families) {
    if (const rocksdb::Status status = db_->Flush(how, families.all()); !status.IsTryAgain()) check(status);
  }

  std::filesystem::path folder_;
  RoomWanted room_;
  CommitCount count_;
  bool is_open_ = false;
  std::atomic<std::uint64_t> drafts_ = 0;
  std::unique_ptr<rocksdb::DB> db_;
  std::mutex mutex_;  // for all that follows
  RocksFamilies families_;
  RocksStamp stamp_;
  std::uint64_t unflushed_commits_ = 0;
  std::size_t unflushed_bytes_ = 0;
  bool has_committed_ = false;
};

}  // namespace

std::unique_ptr<Engine> open_rocks_engine(const std::filesystem::path& folder, RoomWanted room) {
  return patiently([&] { return std::make_unique<RocksEngine>(std::filesystem::absolute(folder), room); },
                   [] {});
}

}  // namespace larkspur::store

#ifdef __SANITIZE_THREAD__
// Debian's RocksDB is not instrumented, so the sanitizer sees its calls to the C library and not its atomics.
// It also sees RocksDB's use of our copies of the standard templates, and not the locks around that.
extern "C" const char* __tsan_default_suppressions() {
  return "called_from_lib:librocksdb.so\nrace:librocksdb.so\n";
}
#endif
