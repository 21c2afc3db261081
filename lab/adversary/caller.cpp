#include "lab/adversary/caller.hpp"

#include "lab/adversary/censor.hpp"
#include "lab/adversary/searcher.hpp"

namespace larkspur::lab {

std::unique_ptr<Caller> make_caller(Time now, const Plan& plan, NodeIndex victim, HeardIds& heard,
                                    Hooks hooks, const RandomSeed& seed) {
  for (const Scenario::Adversary& adversary : plan.scenario.adversaries) {
    if (adversary.behaviour.role != Role::kSearcher) continue;
    AttackProgram program = AttackProgram::decode(from_hex(adversary.program).value());
    if (victim > 0) program.links_to_first = program.links_to_others;
    // A flooder's false offers would drown the ids that matter.
    if (!plan.nodes[victim].honest()) program.links_to_first = 0;
    return std::make_unique<Searcher>(now, std::move(program), heard, std::move(hooks));
  }
  return std::make_unique<Censor>(now, plan.settings, plan.nodes[victim].behaviour.role, heard,
                                  std::move(hooks), seed);
}

}  // namespace larkspur::lab
