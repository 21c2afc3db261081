// All that one machine recorded of a run, read back: by the merge, or by the machine itself when it rejoins.
#pragma once

#include <filesystem>

#include "lab/cluster/entries.hpp"

namespace larkspur::lab {

struct MachineRecord {
  // From one start of the lab to its end.
  struct Life {
    Duration last_beat = Duration::min();
    std::vector<Span> pauses;  // between beats that were `Stopwatch::kLongestStall` apart
    std::vector<ClockReading> readings;
    std::optional<ShareReport> report;  // the last; none if it never took part
    std::optional<std::string> failure;
  };

  // The error is a sentence for the user. A torn end is left out.
  static tl::expected<MachineRecord, std::string> read(const std::filesystem::path& file);

  bool finished() const { return lives.back().report && lives.back().report->finished; }
  // Makes a new history into what the machine's labs had.
  void recall(NodeIndex node, PoolHistory& history) const;

  Launch launch;  // the first
  std::vector<Life> lives;
  std::map<TxIndex, Answer> answers;
  std::map<NodeIndex, std::vector<PackedStep>> steps;
  std::map<NodeIndex, Settlements::Hearings> heard;
  std::vector<Witnessed> witnessed;  // by the chain
  std::vector<Told> told;
  std::vector<std::string_view> news;
  std::shared_ptr<const std::string> bytes;  // that the steps and the news point into
  std::size_t whole_size = 0;                // up to the end of the last whole entry
};

}  // namespace larkspur::lab
