// Each honest node's memory and disk over a run, to show whether they stay flat.
#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <map>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

class Footprint {
 public:
  // A run of any length has about this many samples at most.
  static constexpr int kMostSamples = 360;

  Footprint() = default;
  explicit Footprint(Duration run_lasts) : step_(run_lasts / kMostSamples) {}

  // Whether one is due. If so, `add` every node.
  bool begin_sample(Duration now);
  void add(NodeIndex node, double private_mib, const std::filesystem::path& folder);

  bool empty() const { return seconds_.empty(); }
  boost::json::object to_json() const;
  // The peaks in each sixth of a run that is long enough for transactions to expire.
  std::string summary() const;
  void serialize(auto& archive) { archive(seconds_, nodes_); }

 private:
  struct Series {
    std::vector<double> private_mib, disk_mib;
    void serialize(auto& archive) { archive(private_mib, disk_mib); }
  };
  std::string peaks(std::vector<double> Series::* figure) const;

  Duration step_{};
  Duration next_{};
  std::vector<double> seconds_;
  std::map<NodeIndex, Series> nodes_;
};

}  // namespace larkspur::lab
