// What a lab's chain costs for each payment, before its first block and after. A lab that rejoins pays both.
#include <benchmark/benchmark.h>

#include "lab/blocks/block_history.hpp"
#include "lab/blocks/stand_in_chain.hpp"

namespace larkspur::lab {
namespace {

constexpr const char* kBusyChain = R"(
  network = {public = 8, home = 12}
  chain = {interval = 2, confirms_after = 6, keys = 50000, makers = 0}
  load = [{seconds = 300, rate = 10000, skew = 0.6}])";

std::chrono::sys_seconds far_off(TxIndex /*tx*/) { return std::chrono::sys_seconds::max(); }

void set_up(benchmark::State& state) {
  for ([[maybe_unused]] auto round : state) {
    const Plan plan = make_plan(parse_scenario(kBusyChain, "").value());
    benchmark::DoNotOptimize(StandInChain(plan, nullptr, far_off).blocks());
    state.SetItemsProcessed(std::ssize(plan.submissions));
  }
}

void replay(benchmark::State& state) {
  const Plan plan = make_plan(parse_scenario(kBusyChain, "").value());
  StandInChain chain(plan, nullptr, far_off);
  BlockHistory history;
  for ([[maybe_unused]] auto round : state) {
    for (const Submission& submission : plan.submissions) {
      while (chain.next_block_at() <= submission.at) {
        history.add(chain.make_block(chain.next_block_at(), {}, /*with_bodies=*/false));
        history.forget_before(chain.blocks());
      }
      chain.saw(submission.tx, submission.at);
    }
  }
  state.SetItemsProcessed(std::ssize(plan.submissions));
}

BENCHMARK(set_up)->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);
BENCHMARK(replay)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace larkspur::lab
