// How long a start takes to bring a large ledger into memory. Its files are in $TMPDIR.
#include <benchmark/benchmark.h>

#include <boost/endian/conversion.hpp>
#include <random>

#include "store/disk/data_folder.hpp"
#include "store/ledger/account_table.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "tests/store/scratch_folder.hpp"

namespace larkspur::store {
namespace {

void load_all_accounts(benchmark::State& timing) {
  const auto count = static_cast<std::uint64_t>(timing.range(0));
  const ScratchFolder scratch;
  const auto folder = open_data_folder(scratch.path);
  LedgerTables tables(*folder);
  LedgerTables::Snapshot snapshot(tables, {});
  std::mt19937_64 random(count);
  std::vector<AccountUpdate> accounts(1000);
  for (std::uint64_t number = 0; number < count;) {
    for (AccountUpdate& each : accounts) {
      const std::uint64_t rising = boost::endian::native_to_big(number++ * (UINT64_MAX / count));
      each = {std::bit_cast<Sender>(std::array{rising, random(), random(), random()}), {random() >> 32, 1}};
    }
    if (!snapshot.add_accounts(accounts)) return timing.SkipWithError("the disk has no room");
  }
  if (!tables.take(snapshot, {})) return timing.SkipWithError("the disk has no room");
  while (timing.KeepRunning()) {
    if (!read_all_accounts(*tables.state(), count)) timing.SkipWithError("it has too many accounts");
  }
}
BENCHMARK(load_all_accounts)
    ->Arg(20'000'000)
    ->Iterations(3)
    ->MeasureProcessCPUTime()
    ->UseRealTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace larkspur::store
