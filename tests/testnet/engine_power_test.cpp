// Holds RocksDB to the map through a power cut after each of its syncs, those of its own threads too. The
// testnet's disk changes only then, so that is a cut at every write.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "lab/testnet/machine/child_process.hpp"
#include "lab/testnet/shim/synced_disk.hpp"
#include "store/disk/rocks_engine.hpp"
#include "store/disk/rocks_options.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/random_changes.hpp"

namespace {

// While it is set, it takes the place of every sync in this program.
std::atomic<const std::function<void(int)>*> instead_of_sync = nullptr;

int sync_by(const char* call, int descriptor) {
  if (const auto* instead = instead_of_sync.load()) return (*instead)(descriptor), 0;
  return reinterpret_cast<int (*)(int)>(::dlsym(RTLD_NEXT, call))(descriptor);
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_by("fsync", descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_by("fdatasync", descriptor); }

namespace larkspur::store {
namespace {

namespace fs = std::filesystem;

class EngineThroughPowerCuts : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr int kLives = 8;  // each leaves a file in every family, so some are compacted
  static constexpr int kChangesInALife = 3;

  void TearDown() override { instead_of_sync = nullptr; }

  void live() {
    fs::create_directory(data_);
    lab::SyncedDisk disk(data_);
    disk.sync_everything();
    std::mutex mutex;
    const std::function<void(int)> cut = [&](int descriptor) {
      const std::lock_guard lock(mutex);
      struct stat status{};
      ::fstat(descriptor, &status);
      disk.changed(status.st_ino, 0, status.st_size);
      if (!disk.sync(descriptor, [] {})) return;
      fs::create_directory(image(returned_by_cut_.size()));
      disk.copy_synced_to(image(returned_by_cut_.size()));
      returned_by_cut_.push_back(returned_);
    };
    FragileFolder folder;
    MapEngine map(folder);
    std::mt19937_64 random(GetParam());
    instead_of_sync = &cut;
    for (int life = 0; life < kLives; ++life) {
      const auto rocks = open_rocks_engine(data_ / "tables");
      for (int change = 0; change < kChangesInALife; ++change, ++returned_) {
        std::uint64_t seed = random();
        while (life % 7 == 1 && change == 1 && !drafts_accounts(seed)) ++seed;
        change_at_random(*rocks, seed, 500);
        change_at_random(map, seed, 500);
        rows_.push_back(all_rows(*map.view()));
      }
    }
    rows_.push_back(rows_.back());
    instead_of_sync = &skip_;
  }
  fs::path image(std::size_t cut) const { return scratch_.path() / std::to_string(cut); }

  lab::ScratchFolder scratch_;
  fs::path data_ = scratch_.path() / "data";
  std::function<void(int)> skip_ = [](int) {};
  std::atomic<std::size_t> returned_ = 0;  // changes
  std::vector<std::size_t> returned_by_cut_;
  std::vector<Rows> rows_{{}};  // after so many changes
};

TEST_P(EngineThroughPowerCuts, KeepsEachCommitThatReturnedAndNoPartOfAnother) {
  live();
  ASSERT_GT(returned_by_cut_.size(), 100U);
  for (std::size_t cut = 0; cut < returned_by_cut_.size(); ++cut) {
    SCOPED_TRACE(cut);
    const Rows found = all_rows(*open_rocks_engine(image(cut) / "tables")->view());
    const std::size_t returned = returned_by_cut_[cut];
    ASSERT_TRUE(found == rows_[returned] || found == rows_[returned + 1]);
  }
}
INSTANTIATE_TEST_SUITE_P(Seeds, EngineThroughPowerCuts, testing::Range<std::uint64_t>(1, 3));

TEST(EngineOnASlowDisk, TakesNoFlushThatIsDeclinedForDamage) {
  const lab::ScratchFolder scratch;
  std::atomic<bool> is_slow = true;
  const std::function<void(int)> hang = [&](int descriptor) {
    if (fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).extension() == ".sst")
      is_slow.wait(true);
  };
  instead_of_sync = &hang;
  auto engine = open_rocks_engine(scratch.path() / "tables");
  Batch batch;
  batch.put(Table::kBlocks, Bytes(1), Bytes(kLeastFlushedBytes / kCommitsPerFlush));
  // No flush ends, so the third finds that writes have been stopped.
  const auto commit_all = [&] {
    for (std::uint64_t commit = 0; commit < 3 * kCommitsPerFlush; ++commit) engine->commit(batch);
  };
  EXPECT_NO_THROW(commit_all());
  is_slow = false;
  is_slow.notify_all();
  engine.reset();
  EXPECT_NO_THROW(open_rocks_engine(scratch.path() / "tables"));
  instead_of_sync = nullptr;
}

}  // namespace
}  // namespace larkspur::store
