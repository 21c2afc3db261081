#include "lab/testnet/shim/synced_disk.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <fstream>
#include <random>
#include <thread>

#include "lab/testnet/machine/child_process.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;
using Contents = std::map<std::string, std::string>;

Contents contents_of(const fs::path& folder) {
  Contents contents;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(folder)) {
    if (entry.is_directory()) continue;
    std::ifstream file(entry.path());
    contents[fs::relative(entry.path(), folder)] = std::string(std::istreambuf_iterator<char>(file), {});
  }
  return contents;
}

class Disk : public testing::Test {
 protected:
  Disk() {
    fs::create_directory(data);
    SyncedDisk(data).sync_everything();
  }

  // Runs a shell script in the data folder, under the shim. Coreutils' `sync FILE` calls fsync.
  void run(const std::string& script, const std::string& setting = "UNUSED=") const {
    ChildProcess shell({{"/bin/sh", "-ec", "cd \"$0\"; " + script, data},
                        {"LD_PRELOAD=" LARKSPUR_SHIM, "LARKSPUR_SHIM_FOLDER=" + data.string(), setting},
                        scratch.path() / "log"});
    while (!shell.ending()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    ASSERT_EQ(shell.ending(), "exited with status 0");
  }
  Contents after_power_loss() const {
    SyncedDisk(data).lose_power();
    return contents_of(data);
  }

  ScratchFolder scratch;
  fs::path data = scratch.path() / "data";
};

TEST_F(Disk, BytesWrittenSinceTheLastSyncAreDiscarded) {
  run("printf synced > log; sync log .; printf ' and not' >> log");
  ASSERT_EQ(contents_of(data), (Contents{{"log", "synced and not"}}));
  EXPECT_EQ(after_power_loss(), (Contents{{"log", "synced"}}));
}

TEST_F(Disk, ASyncedFileIsLostUnlessItsFolderWasSyncedToo) {
  run("mkdir kept; printf a > kept/a; sync kept/a kept .; printf b > b; sync b; mkdir lost; printf c > "
      "lost/c; "
      "sync lost/c lost");
  EXPECT_EQ(after_power_loss(), (Contents{{"kept/a", "a"}}));
}

TEST_F(Disk, RenamesAndUnlinksAreUndoneWithoutASyncOfTheFolder) {
  run("printf old > a; printf gone > b; sync a b .; printf new > c; sync c; mv c a; rm b");
  EXPECT_EQ(after_power_loss(), (Contents{{"a", "old"}, {"b", "gone"}}));
}

TEST_F(Disk, AFileRenamedIntoPlaceWithoutASyncComesBackEmpty) {
  run("printf new > c; mv c a; sync .");
  EXPECT_EQ(after_power_loss(), (Contents{{"a", ""}}));
}

TEST_F(Disk, AnOverwriteLastsOnceItIsSynced) {
  run(R"py(/usr/bin/python3 -c "
import os
file = os.open('a', os.O_RDWR | os.O_CREAT)
os.write(file, b'aaaaaa'); os.fsync(file); os.fsync(os.open('.', os.O_RDONLY))
os.pwrite(file, b'b', 1); os.fdatasync(file)
os.ftruncate(file, 4); os.ftruncate(file, 5); os.lseek(file, 2, 0); os.write(file, b'c'); os.fsync(file)
os.pwrite(file, b'x', 0)")py");
  EXPECT_EQ(after_power_loss(), (Contents{{"a", std::string("abca\0", 5)}}));
}

TEST_F(Disk, TheShimSkewsTheWallClock) {
  const auto before = std::time(nullptr);
  run("date +%s > now", "LARKSPUR_SHIM_SKEW_MS=-3600000");
  const auto shown = std::stoll(contents_of(data).at("now")) + 3600;
  EXPECT_TRUE(before <= shown && shown <= std::time(nullptr) + 1);
}

TEST_F(Disk, ASyncCoversNeitherWhatIsWrittenDuringItNorAnythingUntilItEnds) {
  run("printf first > log; sync .");
  SyncedDisk disk(data);
  const int file = ::open((data / "log").c_str(), O_WRONLY | O_APPEND);
  disk.sync(file, [&] { ASSERT_EQ(::write(file, " during", 7), 7); });
  EXPECT_THROW(disk.sync(file, [] { throw std::runtime_error("the power goes"); }), std::runtime_error);
  ::close(file);
  EXPECT_EQ(after_power_loss(), (Contents{{"log", "first"}}));
}

TEST_F(Disk, ItAgreesWithANaiveModelUnderRandomOperations) {
  struct File {
    std::string written, synced;
  };
  std::map<std::string, std::shared_ptr<File>> names, synced_names;
  std::optional<SyncedDisk> disk(data);
  const auto sync = [&](const fs::path& path) {
    const int descriptor = ::open(path.c_str(), O_RDONLY);
    disk->sync(descriptor, [] {});
    ::close(descriptor);
  };
  std::minstd_rand random(1);
  for (int step = 0; step < 3000; ++step) {
    const std::string name = std::to_string(random() % 3), other = std::to_string(3 + random() % 2);
    const auto choice = random() % 20;
    if (choice < 8 || !names.contains(name)) {
      File& file = *names.try_emplace(name, std::make_shared<File>()).first->second;
      const auto offset = static_cast<off_t>(random() % (file.written.size() + 1));
      const std::string text = std::to_string(random());
      file.written.replace(offset, text.size(), text);
      const int descriptor = ::open((data / name).c_str(), O_WRONLY | O_CREAT, 0600);
      struct stat status{};
      ASSERT_TRUE(::pwrite(descriptor, text.data(), text.size(), offset) > 0 &&
                  ::fstat(descriptor, &status) == 0);
      ::close(descriptor);
      disk->changed(status.st_ino, offset, offset + std::ssize(text));
    } else if (choice < 13) {
      names[name]->synced = names[name]->written;
      sync(data / name);
    } else if (choice < 16) {
      synced_names = names;
      sync(data);
    } else if (choice < 18) {
      names[other] = names.extract(name).mapped();
      fs::rename(data / name, data / other);
    } else if (choice < 19) {
      disk.emplace(data);  // a crash
    } else {
      Contents expected;
      for (const auto& [kept, file] : names = synced_names) expected[kept] = file->written = file->synced;
      ASSERT_EQ(after_power_loss(), expected) << "at step " << step;
      disk.emplace(data);
    }
  }
}

}  // namespace
}  // namespace larkspur::lab
