#include "lab/testnet/links/traffic_window.hpp"

namespace larkspur::lab {

void TrafficWindow::sample(Duration now, Duration last_delivery_so_far) {
  Sample& sample = trail_.emplace_back(Sample{now, {}});
  for (std::size_t slot = 0; slot < slots_; ++slot)
    sample.totals.push_back(links_.traffic(placement_.node_in(slot)));
  if (now <= opens_ || first_.totals.empty()) first_ = sample;
  while (trail_.size() > 1 && trail_.front().at < std::max(last_delivery_so_far, first_.at))
    trail_.pop_front();
  if (trail_.size() > kLongestTrail) trail_.erase(trail_.begin() + 1);
}

std::vector<Traffic> TrafficWindow::traffic() const {
  std::vector<Traffic> traffic;
  for (NodeIndex node = 0; node < first_.totals.size(); ++node)
    traffic.push_back(trail_.front().totals[node] - first_.totals[node]);
  return traffic;
}

}  // namespace larkspur::lab
