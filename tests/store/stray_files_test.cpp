// What a start does to files in the data folder that the node did not make.
#include <gmock/gmock.h>

#include "store/disk/keyed_log.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

void write_text(Folder& folder, const std::string& name) { folder.create(name)->write(0, Bytes(100, 'x')); }

void open_events(Folder& folder) {
  Alarm alarm{[] {}};
  const KeyedLog log(folder, alarm, {.name = "events-"});
}

TEST(StrayFiles, AStartLeavesAloneThoseWhoseNamesOnlyBeginLikeItsOwn) {
  const std::vector<std::string> names{"events-2026.csv",
                                       "events-007",
                                       "events-2026",
                                       "events-calendar.new",
                                       "pool-segment-00000000000000000000.bak",
                                       "pool-segment-notes",
                                       "ledger-blocks-00000000000000000000.bak"};
  FragileFolder folder;
  for (const std::string& name : names) write_text(folder, name);
  for (const std::uint64_t height : {1, 2}) {
    open_events(folder);
    ASSERT_TRUE(RunningPool(folder).take({height}));
  }
  EXPECT_THAT(folder.list(), testing::IsSupersetOf(names));
}

TEST(StrayFiles, NothingIsDeletedBecauseOfOneThatIsNamedExactlyLikeAFileOfEvents) {
  FragileFolder folder;
  RecordFile::draft(folder, "events-0000000001").sync();
  for (const char* name : {"events-0000002024", "events-0000002026"}) write_text(folder, name);
  EXPECT_THROW(open_events(folder), DiskError);
  EXPECT_THAT(folder.list(),
              testing::ElementsAre("events-0000000001", "events-0000002024", "events-0000002026"));
}

TEST(StrayFiles, WhatACrashLeftOfTheNodesOwnIsStillRemoved) {
  FragileFolder folder;
  RecordFile::draft(folder, "events-0000000003").sync();
  write_text(folder, "events-0000000004.new");
  open_events(folder);
  EXPECT_THAT(folder.list(), testing::ElementsAre("events-0000000003"));
}

}  // namespace
}  // namespace larkspur::store
