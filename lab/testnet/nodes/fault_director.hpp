// Carries out a plan's faults on the members and the links, and notes when each really held.
#pragma once

#include "lab/scenario/plan/plan.hpp"
#include "lab/testnet/links/link_emulator.hpp"
#include "lab/testnet/machine/stopwatch.hpp"
#include "lab/testnet/nodes/member.hpp"

namespace larkspur::lab {

class FaultDirector {
 public:
  FaultDirector(const Plan& plan, const Stopwatch& stopwatch, LinkEmulator& links,
                const std::vector<std::unique_ptr<Member>>& members);

  // For a lab that starts late: faults that are past by now are taken to have kept to the plan.
  void skip_the_past();
  // Begins and ends whatever is due. Call it every few milliseconds.
  void step();
  bool over() const;
  // For `Record::fault_spans`. A fault lasts until each of its nodes is up again, or held by another fault.
  std::vector<Span> spans() const;

 private:
  enum class Stage : std::uint8_t { kAhead, kHolding, kReturning, kOver };
  struct Progress {
    Stage stage = Stage::kAhead;
    Span span{kForever, kForever};
  };
  void begin(std::size_t index);
  void release(std::size_t index);
  bool held(NodeIndex node) const;
  void choose_sides();

  const Plan& plan_;
  const Stopwatch& stopwatch_;
  LinkEmulator& links_;
  const std::vector<std::unique_ptr<Member>>& members_;
  std::vector<Progress> progress_;
  // Nodes are on one side when the same partitions hold them. A side keeps its number for the whole run.
  std::map<std::vector<std::uint32_t>, std::uint32_t> sides_{{{}, 0}};
};

}  // namespace larkspur::lab
