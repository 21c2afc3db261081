// Holds RocksDB to the map that the store's model runs on, and both to what engine.hpp promises.
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "store/disk/rocks_engine.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/map_engine.hpp"
#include "tests/store/random_changes.hpp"
#include "tests/store/scratch_folder.hpp"

namespace larkspur::store {
namespace {

namespace fs = std::filesystem;

TEST(Engine, RocksDbAnswersAsTheMapDoesThroughCommitsNewAccountsOldViewsAndRestarts) {
  const ScratchFolder scratch;
  FragileFolder folder;
  std::mt19937_64 random(1);
  for (int life = 0; life < 3; ++life) {
    const auto rocks = open_rocks_engine(scratch.path / "tables");
    MapEngine map(folder);
    std::array<std::array<std::shared_ptr<const TableView>, 2>, 3> views;
    views.fill({rocks->view(), map.view()});
    for (int step = 0; step < 80; ++step) {
      const auto& [of_rocks, of_map] = views.at(random() % views.size());
      ASSERT_TRUE(step % 8 != 0 || all_rows(*of_rocks) == all_rows(*of_map)) << life << " " << step;
      for (const Table table : kAllTables) {
        const Bytes key = random_key(table, random);
        ASSERT_EQ(of_rocks->get(table, key), of_map->get(table, key));
      }
      const std::uint64_t seed = random();
      change_at_random(*rocks, seed);
      change_at_random(map, seed);
      views.at(random() % views.size()) = {rocks->view(), map.view()};
    }
    ASSERT_GT(all_rows(*map.view()).size(), 50);
  }
}

TEST(Engine, ACrashOfTheMapKeepsEachCommitThatReturnedAndNoPartOfAnother) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    FragileFolder folder;
    FragileFolder safe;
    MapEngine twin(safe);
    std::uint64_t change = seed << 16;
    folder.fail_after(random() % 150);
    try {
      for (MapEngine map(folder);; change_at_random(twin, change++, 500)) change_at_random(map, change, 500);
    } catch (const DiskError&) {
      folder.lose_power(random);
      folder.repair();
    }
    const Rows found = all_rows(*MapEngine(folder).view());
    if (found != all_rows(*twin.view())) change_at_random(twin, change, 500);
    ASSERT_EQ(found, all_rows(*twin.view())) << seed;
  }
}

TEST(Engine, ReclaimingFreesALargeRowThatSharesItsFileWithOneThatStays) {
  const ScratchFolder scratch;
  const auto engine = open_rocks_engine(scratch.path / "tables");
  const auto bytes_on_disk = [&] {
    std::uintmax_t bytes = 0;
    for (const fs::directory_entry& file : fs::directory_iterator(scratch.path / "tables")) {
      std::error_code gone;
      if (const std::uintmax_t size = file.file_size(gone); !gone) bytes += size;
    }
    return bytes;
  };
  Batch both;
  both.put(Table::kBlocks, Bytes{1}, Bytes(100'000, 1));
  both.put(Table::kBlocks, Bytes{2}, Bytes(2'000'000, 2));
  engine->commit(both);
  engine->reclaim();
  ASSERT_GT(bytes_on_disk(), 2'000'000);
  Batch one;
  one.erase(Table::kBlocks, Bytes{2});
  engine->commit(one);
  engine->reclaim();
  for (int tries = 0; tries < 3000 && bytes_on_disk() > 1'000'000; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  EXPECT_LT(bytes_on_disk(), 1'000'000);
  EXPECT_EQ(engine->view()->get(Table::kBlocks, Bytes{1}), Bytes(100'000, 1));
}

// It has flushed files, a snapshot's file and a log that is not empty.
class DamagedEngine : public testing::Test {
 protected:
  DamagedEngine() {
    for (std::uint64_t life = 0; life < 2; ++life) {
      const auto engine = open_rocks_engine(sound_);
      for (std::uint64_t seed = 0; seed < 20; ++seed) change_at_random(*engine, (life * 20) + seed, 100);
      Batch large;  // for a blob file
      large.put(Table::kBlocks, Bytes(9, static_cast<std::uint8_t>(life)), Bytes(20'000, 7));
      engine->commit(large);
      rows_ = all_rows(*engine->view());
    }
  }

  // Harms each file in a copy of its own, and returns how often that was noticed.
  int harm_each_file(const std::function<void(const fs::path&)>& harm, std::string_view prefix = "") {
    int noticed = 0;
    for (const fs::directory_entry& file : fs::directory_iterator(sound_)) {
      if (file.file_size() == 0 || !file.path().filename().string().starts_with(prefix)) continue;
      const fs::path copy = scratch_.path / "copy";
      fs::remove_all(copy);
      fs::copy(sound_, copy);
      harm(copy / file.path().filename());
      try {
        const auto engine = open_rocks_engine(copy);
        EXPECT_TRUE(all_rows(*engine->view()) == rows_) << file.path();
      } catch (const DamagedTables&) {
        EXPECT_THROW(open_rocks_engine(copy), DamagedTables) << "the next start passed " << file.path();
        ++noticed;
      }
    }
    return noticed;
  }

  ScratchFolder scratch_;
  fs::path sound_ = scratch_.path / "sound";
  Rows rows_;
  std::mt19937_64 random_{1};
};

TEST_F(DamagedEngine, AFlippedBitIsNoticedOrHarmless) {
  for (int round = 0; round < 4; ++round) {
    EXPECT_GE(harm_each_file([&](const fs::path& path) {
                const auto at = static_cast<std::streamoff>(random_() % fs::file_size(path));
                std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
                const int byte = file.seekg(at).get();
                file.seekp(at).put(static_cast<char>(byte ^ (1 << (random_() % 8))));
              }),
              4);
  }
}

TEST_F(DamagedEngine, AFileThatIsCutShortIsNoticedOrHarmless) {
  EXPECT_GE(harm_each_file([](const fs::path& path) { fs::resize_file(path, fs::file_size(path) - 1); }), 4);
  EXPECT_GE(harm_each_file([](const fs::path& path) { fs::resize_file(path, fs::file_size(path) / 2); }), 4);
  EXPECT_GE(harm_each_file([](const fs::path& path) { fs::resize_file(path, 0); }), 4);
}

// The manifest says which files there are, and the later commits are in a log that it need not name.
TEST_F(DamagedEngine, SoIsAManifestThatIsCutAnywhere) {
  for (std::uintmax_t part = 1; part < 24; ++part) {
    harm_each_file([&](const fs::path& path) { fs::resize_file(path, fs::file_size(path) * part / 24); },
                   "MANIFEST");
  }
}

TEST_F(DamagedEngine, ABackupThatIsUnpackedOverItTakesNoCommitBackInSilence) {
  const fs::path backup = scratch_.path / "backup";
  fs::copy(sound_, backup);
  change_at_random(*open_rocks_engine(sound_), 40, 100);
  // As a flush does, sooner or later.
  for (const fs::directory_entry& file : fs::directory_iterator(sound_)) {
    if (file.path().extension() == ".log") fs::remove(file);
  }
  fs::copy(backup, sound_, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  EXPECT_THROW(open_rocks_engine(sound_), DamagedTables);
}

TEST_F(DamagedEngine, AMissingFileIsNoticedOrHarmless) {
  EXPECT_GE(harm_each_file([](const fs::path& path) { fs::remove(path); }), 4);
}

}  // namespace
}  // namespace larkspur::store
