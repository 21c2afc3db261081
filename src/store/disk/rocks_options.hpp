// How RocksDB is set up, so that a ledger of a thousand accounts is small and one of 200 million is quick.
#pragma once

#include <rocksdb/options.h>

namespace larkspur::store {

// A table's newest rows stay in memory until they take this much, or until `kCommitsPerFlush`.
// Beyond the processor's cache, a row takes three times as long to add.
inline constexpr std::size_t kMostMemtableBytes = std::size_t{8} << 20;
// A start reads the log again.
inline constexpr std::size_t kMostLogBytes = 4 * kMostMemtableBytes;
// So memory and the log hold what the traffic of this many commits needs, or `kLeastFlushedBytes`.
inline constexpr std::uint64_t kCommitsPerFlush = 32;
inline constexpr std::size_t kLeastFlushedBytes = std::size_t{256} << 10;
// The shops' own commits are small and many, so this many count as one.
inline constexpr std::uint64_t kShopsCommitsAsOne = 128;
// A part of a block that is this large goes to a file that no compaction rewrites.
inline constexpr std::size_t kLeastBlobBytes = std::size_t{4} << 10;
// Each file takes a descriptor.
inline constexpr std::size_t kTableFileBytes = std::size_t{256} << 20;
inline constexpr std::size_t kMostCompactedBytes = std::size_t{1} << 30;  // at once

rocksdb::DBOptions rocks_options(bool bypasses_kernel);
// The head, the branch and the blocks. Their keys rise with time, and their values are large.
rocksdb::ColumnFamilyOptions rocks_options_of_blocks();
rocksdb::ColumnFamilyOptions rocks_options_of_spends();
rocksdb::ColumnFamilyOptions rocks_options_of_accounts();
rocksdb::ColumnFamilyOptions rocks_options_of_shops();

}  // namespace larkspur::store
