// The frame of migrations, with made-up steps. old_folders_test.cpp has the real ones.
#include "store/migrations/migrations.hpp"

#include <gmock/gmock.h>

#include "chain/larkspur_chain.hpp"
#include "tests/store/folder_contents.hpp"

namespace larkspur::store {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::string line_of(int format) {
  return "larkspur data, format " + std::to_string(format) + ", network lark\n";
}

FolderContents old_files(int format = 1) {
  return {{"format", line_of(format)}, {"changed", "old"}, {"kept", "kept"},       {"moved", "moved"},
          {"removed", "removed"},      {"remade", "old"},  {"shortened", "a tail"}};
}

FolderContents new_files() {
  return {{"format", line_of(kDataFormat)}, {"changed", "odd"}, {"kept", "kept"},
          {"moved here", "moved"},          {"remade", "new"},  {"shortened", "a"},
          {"made", std::string(1000, 'm')}};
}

void first_step(const Migration& migration) {
  Folder& folder = migration.folder;
  folder.open("changed")->write(1, Bytes{'d'});
  folder.open("shortened")->truncate(1);
  folder.rename("moved", "halfway");
  folder.remove("removed");
  folder.remove("remade");
}

void second_step(const Migration& migration) {
  Folder& folder = migration.folder;
  folder.rename("halfway", "moved here");
  folder.create("remade")->write(0, Bytes{'n', 'e', 'w'});
  folder.create("made")->write(0, Bytes(1000, 'm'));
  FolderContents seen = contents_of(folder);
  seen["format"] = line_of(kDataFormat);
  EXPECT_EQ(seen, new_files());
}

void take_both_steps(Folder& folder) {
  migrate(larkspur_chain(), folder, std::vector<MigrationStep>{{2, first_step}, {3, second_step}});
}

TEST(Migrations, AStepRunsOnceAndOnlyOnAFolderBelowItsFormat) {
  FragileFolder folder;
  fill(folder, old_files(2));
  std::vector<int> ran;
  const std::vector<MigrationStep> steps{{2, [&](const Migration&) { ran.push_back(2); }},
                                         {3, [&](const Migration&) { ran.push_back(3); }}};
  migrate(larkspur_chain(), folder, steps);
  migrate(larkspur_chain(), folder, steps);
  EXPECT_EQ(ran, std::vector{3});
  EXPECT_EQ(contents_of(folder), old_files(kDataFormat));
}

// The first crash is a kill or a power cut, and the second a power cut.
TEST(Migrations, AfterCrashesAtAnyTwoPointsTheFolderIsAllOldOrBecomesAllNew) {
  std::mt19937_64 random(1);
  for (std::size_t first = 0, finished = 0; finished == 0; ++first) {
    for (std::size_t second = 0; second < 120; ++second) {
      FragileFolder folder;
      fill(folder, old_files());
      finished += survives(folder, first, take_both_steps) ? 1 : 0;
      if (second % 2 == 0) folder.lose_power(random);
      survives(folder, second / 2, take_both_steps);
      folder.lose_power(random);
      if (FolderContents found = contents_of(folder); found["format"] == line_of(1)) {
        std::erase_if(found, [](const auto& file) { return file.first.starts_with('.'); });
        ASSERT_EQ(found, old_files());
      }
      take_both_steps(folder);
      folder.lose_power(random);
      ASSERT_EQ(contents_of(folder), new_files()) << first << ", " << second;
    }
  }
}

TEST(Migrations, OnAShortDiskItSaysSoAndLeavesTheFolderAsItWas) {
  FragileFolder folder;
  fill(folder, old_files());
  folder.set_capacity(folder.total_size() + 500);
  EXPECT_THAT([&] { take_both_steps(folder); },
              ThrowsMessage<DiskError>(AllOf(HasSubstr("free space"), HasSubstr("Nothing was changed"))));
  EXPECT_EQ(contents_of(folder), old_files());
  folder.set_capacity(SIZE_MAX);
  take_both_steps(folder);
  EXPECT_EQ(contents_of(folder), new_files());
}

TEST(Migrations, AUsedFolderThatHasLostItsFormatIsRefused) {
  FragileFolder folder;
  fill(folder, {{"pool-manifest", ""}});
  EXPECT_THAT([&] { take_both_steps(folder); },
              ThrowsMessage<Damage>(HasSubstr("format is damaged: it is missing")));
}

TEST(Migrations, OneThatAnEarlierVersionLeftHalfDoneCountsOnlyIfTheFormatSaysSo) {
  for (const int format : {2, 3}) {
    FragileFolder folder;
    fill(folder, {{"format", line_of(format)},
                  {"changed", "old"},
                  {".staged.changed", "new"},
                  {"removed", ""},
                  {".obsolete.removed", ""}});
    migrate(larkspur_chain(), folder, std::span<const MigrationStep>());
    FolderContents expected{{"format", line_of(kDataFormat)}, {"changed", format == 3 ? "new" : "old"}};
    if (format == 2) expected["removed"] = "";
    EXPECT_EQ(contents_of(folder), expected);
  }
}

}  // namespace
}  // namespace larkspur::store
