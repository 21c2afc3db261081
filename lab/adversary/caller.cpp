#include "lab/adversary/caller.hpp"

#include "lab/adversary/censor.hpp"

namespace larkspur::lab {

std::unique_ptr<Caller> make_caller(Time now, const Plan& plan, NodeIndex victim, HeardIds& heard,
                                    Hooks hooks, const RandomSeed& seed) {
  return std::make_unique<Censor>(now, plan.settings, plan.nodes[victim].behaviour.role, heard,
                                  std::move(hooks), seed);
}

}  // namespace larkspur::lab
