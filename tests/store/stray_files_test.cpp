// What a start does to files in the data folder that the node did not make.
#include <gmock/gmock.h>

#include "store/migrations/old_shop_log.hpp"
#include "store/migrations/to_tables.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/running_pool.hpp"

namespace larkspur::store {
namespace {

void write_text(Folder& folder, const std::string& name) { folder.create(name)->write(0, Bytes(100, 'x')); }

void open_events(Folder& folder) {
  MigrationLoss loss;
  migrate_to_tables({larkspur_chain(), folder, 5, loss});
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
  open_events(folder);
  for (const std::uint64_t height : {1, 2}) ASSERT_TRUE(RunningPool(folder).take({height}));
  EXPECT_THAT(folder.list(), testing::IsSupersetOf(names));
}

TEST(StrayFiles, OneThatIsNamedExactlyLikeAFileOfEventsIsPassedOver) {
  FragileFolder folder;
  for (const char* name : {"events-0000000007", "events-0000000008"}) RecordFile::draft(folder, name).sync();
  const std::vector<std::string> strays{"events-0000000002", "events-0000002024", "events-0000002025"};
  for (const std::string& name : strays) write_text(folder, name);
  open_events(folder);
  EXPECT_THAT(folder.list(), testing::UnorderedElementsAreArray(strays));
}

TEST(StrayFiles, ARuinedFileOfEventsIsNotTakenForOne) {
  for (const char* ruined : {"events-0000000006", "events-0000000008"}) {
    FragileFolder folder;
    RecordFile::draft(folder, "events-0000000007").sync();
    for (const char* name : {ruined, "events-0000002024"}) write_text(folder, name);
    open_events(folder);
    EXPECT_THAT(folder.list(),
                testing::UnorderedElementsAre("damaged-events-0000000007", std::string("damaged-") + ruined,
                                              "events-0000002024"));
  }
}

TEST(StrayFiles, WhatACrashLeftOfTheNodesOwnIsStillRemoved) {
  FragileFolder folder;
  RecordFile::draft(folder, "events-0000000003").sync();
  write_text(folder, "events-0000000004.new");
  EXPECT_THAT(old_shop_log_files(folder), testing::ElementsAre("events-0000000003"));
  EXPECT_THAT(folder.list(), testing::ElementsAre("events-0000000003"));
}

}  // namespace
}  // namespace larkspur::store
