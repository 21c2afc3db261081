#include "program/usable_memory.hpp"

#include <gtest/gtest.h>

#include "tests/store/scratch_folder.hpp"

namespace larkspur {
namespace {

TEST(UsableMemory, IsTheLowestLimitOfAGroupOrItsParentsOrElseTheMachines) {
  const store::ScratchFolder scratch;
  const auto write = [&](const std::filesystem::path& name, const char* text) {
    std::filesystem::create_directories((scratch.path / name).parent_path());
    std::ofstream(scratch.path / name) << text;
  };
  const auto found = [&] { return usable_memory(scratch.path / "groups", scratch.path); };
  const std::size_t machines = found();
  EXPECT_GT(machines, 100'000'000U);
  write("groups", "0::/slice/node\n");
  write("slice/node/memory.max", "max\n");
  EXPECT_EQ(found(), machines);
  write("slice/memory.max", "9000000\n");
  EXPECT_EQ(found(), 9'000'000U);
  write("groups", "3:cpu:/slice\n4:memory:/box\n");
  write("memory/memory.limit_in_bytes", "7000000\n");
  EXPECT_EQ(found(), 7'000'000U);
}

}  // namespace
}  // namespace larkspur
