// Carries out a plan on real processes, and judges what wallets, pool readers and listening peers saw.
#pragma once

#include "lab/testnet/machine/conditions.hpp"
#include "lab/testnet/nodes/local_network.hpp"

namespace larkspur::lab {

struct TestnetOptions {
  LocalNetwork::Options network;
  // On only for `--html`, which lab/cli/run_options.hpp explains.
  bool details = false;  // fill in the result's
  // Called at time 0, with the API port of each honest node. May be empty.
  std::function<void(const std::map<NodeIndex, std::uint16_t>&)> on_start;
};

struct TestnetResult {
  Result result;
  Conditions conditions;
};

// Call it on the main thread. Setting `stop`, from anywhere, ends the run early and leaves it without a
// verdict. The error is a sentence for the user, with the log of any node that it blames.
tl::expected<TestnetResult, std::string> run_testnet(const Plan& plan, const TestnetOptions& options,
                                                     const std::atomic<bool>& stop);

// Carries out one machine's share, which `options.network.share` describes and is told about. The stopwatch
// must have its time 0. The rest is as above.
tl::expected<void, std::string> run_share(const Plan& plan, const TestnetOptions& options,
                                          Stopwatch& stopwatch, const std::atomic<bool>& stop);

}  // namespace larkspur::lab
