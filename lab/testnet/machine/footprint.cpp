#include "lab/testnet/machine/footprint.hpp"

#include <fmt/format.h>

#include <boost/json/value_from.hpp>

#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {
namespace {

namespace fs = std::filesystem;

double rounded(double value) { return std::round(value * 10) / 10; }

// The node may remove a file at any moment.
double mib_under(const fs::path& folder) {
  double bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator file(folder, error), end; file != end; file.increment(error)) {
    if (const std::uintmax_t size = file->file_size(error); !error) bytes += static_cast<double>(size);
  }
  return bytes / (1 << 20);
}

}  // namespace

bool Footprint::begin_sample(Duration now) {
  if (now < next_) return false;
  next_ = std::max(next_ + step_, now);
  seconds_.push_back(rounded(to_seconds(now)));
  return true;
}

void Footprint::add(NodeIndex node, double private_mib, const fs::path& folder) {
  nodes_[node].private_mib.push_back(rounded(private_mib));
  nodes_[node].disk_mib.push_back(rounded(mib_under(folder)));
}

boost::json::object Footprint::to_json() const {
  boost::json::array nodes;
  for (const auto& [node, series] : nodes_) {
    nodes.push_back({{"node", node},
                     {"private_mib", boost::json::value_from(series.private_mib)},
                     {"disk_mib", boost::json::value_from(series.disk_mib)}});
  }
  return {{"seconds", boost::json::value_from(seconds_)}, {"nodes", nodes}};
}

std::string Footprint::peaks(std::vector<double> Series::* figure) const {
  std::array<double, 6> most{};
  for (const auto& [node, series] : nodes_) {
    for (std::size_t sample = 0; sample < seconds_.size(); ++sample) {
      double& peak = most.at(sample * most.size() / seconds_.size());
      peak = std::max(peak, (series.*figure)[sample]);
    }
  }
  return fmt::format("{:.0f}", fmt::join(most, ", "));
}

std::string Footprint::summary() const {
  if (empty() || seconds_.back() < 60 * kWalletExpiry) return "";
  return fmt::format("In each sixth of the run, the largest node had {} MiB of memory, and {} MiB on disk.\n",
                     peaks(&Series::private_mib), peaks(&Series::disk_mib));
}

}  // namespace larkspur::lab
