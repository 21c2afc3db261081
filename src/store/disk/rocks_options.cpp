#include "store/disk/rocks_options.hpp"

#include <rocksdb/cache.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>

#include "store/disk/rocks_engine.hpp"

namespace larkspur::store {
namespace {

// Each failure reaches the node's own log, as an error.
class NoRocksLog final : public rocksdb::Logger {
 public:
  NoRocksLog() : Logger(rocksdb::InfoLogLevel::NUM_INFO_LOG_LEVELS) {}
  using Logger::Logv;
  void Logv(const char* /*format*/, va_list /*arguments*/) override {}
};

rocksdb::ColumnFamilyOptions rocks_options_of_table(rocksdb::BlockBasedTableOptions files) {
  files.no_block_cache = files.block_cache == nullptr;
  files.checksum = rocksdb::kXXH3;
  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(files));
  options.compression = rocksdb::kNoCompression;  // keys and hashes are random
  options.level_compaction_dynamic_level_bytes = true;
  options.write_buffer_size = kMostMemtableBytes;
  options.max_write_buffer_number = 3;  // so that a step need not wait for the last one's flush
  options.arena_block_size = std::size_t{64} << 10;
  options.target_file_size_base = kTableFileBytes;
  options.max_compaction_bytes = kMostCompactedBytes;
  options.max_bytes_for_level_base = 16 * kMostMemtableBytes;
  options.level0_file_num_compaction_trigger = 6;
  // A step has each table's rows by rising key, so each is looked for from the last one's place on.
  options.memtable_insert_with_hint_prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(1));
  options.ttl = 0;
  return options;
}

// Random keys make each compaction rewrite a whole level, so many flushes go down at once, and a level is
// only four times the one above. Filters make many files cheap to read. journal/accounts-in-memory.md
rocksdb::ColumnFamilyOptions compacted_seldom(rocksdb::ColumnFamilyOptions options) {
  options.level0_file_num_compaction_trigger = 20;
  options.level0_slowdown_writes_trigger = 36;
  options.level0_stop_writes_trigger = 44;
  options.max_bytes_for_level_base = kMostCompactedBytes / 2;
  options.max_bytes_for_level_multiplier = 4;
  return options;
}

rocksdb::BlockBasedTableOptions rocks_files_with_filters() {
  constexpr double kBitsPerKey = 12;
  rocksdb::BlockBasedTableOptions files;
  files.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kBitsPerKey));
  return files;
}

}  // namespace

rocksdb::DBOptions rocks_options(bool bypasses_kernel) {
  rocksdb::DBOptions options;
  options.info_log = std::make_shared<NoRocksLog>();
  options.stats_dump_period_sec = options.stats_persist_period_sec = 0;
  // The default takes a damaged record of the log for its end.
  options.wal_recovery_mode = rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  options.track_and_verify_wals_in_manifest = true;
  options.max_bgerror_resume_count = 0;  // the first error is final: alarm.hpp
  options.max_total_wal_size = kMostLogBytes;
  options.max_manifest_file_size = std::size_t{1} << 20;
  options.avoid_flush_during_recovery = true;  // so a start needs next to no room
  options.allow_fallocate = false;
  options.use_direct_reads = bypasses_kernel;
  options.compaction_readahead_size = std::size_t{256} << 10;
  options.max_open_files = kMostEngineFiles;
  options.table_cache_numshardbits = 0;
  options.max_file_opening_threads = 1;
  options.max_background_jobs = 2;
  options.allow_concurrent_memtable_write = false;
  return options;
}

rocksdb::ColumnFamilyOptions rocks_options_of_blocks() {
  rocksdb::ColumnFamilyOptions options = rocks_options_of_table({});
  options.compaction_pri = rocksdb::kOldestSmallestSeqFirst;
  // Every flush has the head and the stamp, so it spans all keys, and each compaction would copy the blocks.
  options.enable_blob_files = true;
  options.min_blob_size = kLeastBlobBytes;
  return options;
}

rocksdb::ColumnFamilyOptions rocks_options_of_spends() {
  rocksdb::BlockBasedTableOptions files = rocks_files_with_filters();
  files.whole_key_filtering = false;
  rocksdb::ColumnFamilyOptions options = compacted_seldom(rocks_options_of_table(files));
  options.prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(1 + kSpendHashSize));
  options.compression = rocksdb::kLZ4Compression;  // a row's numbers are mostly zeros
  return options;
}

rocksdb::ColumnFamilyOptions rocks_options_of_accounts() {
  rocksdb::BlockBasedTableOptions files = rocks_files_with_filters();
  files.max_auto_readahead_size = std::size_t{1} << 20;  // for the scan of a whole ledger
  rocksdb::ColumnFamilyOptions options = compacted_seldom(rocks_options_of_table(files));
  options.optimize_filters_for_hits = true;  // filters for all 200 million would take 300 MB
  return options;
}

// Indexes and filters are read in parts, through a cache, so memory does not grow with the events that are
// kept.
rocksdb::ColumnFamilyOptions rocks_options_of_shops() {
  constexpr std::size_t kCachedBytes = std::size_t{16} << 20;
  rocksdb::BlockBasedTableOptions files = rocks_files_with_filters();
  files.block_cache = rocksdb::NewLRUCache(kCachedBytes, /*num_shard_bits=*/0);
  files.cache_index_and_filter_blocks = files.partition_filters = true;
  files.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  files.block_size = std::size_t{16} << 10;
  return rocks_options_of_table(files);
}

}  // namespace larkspur::store
