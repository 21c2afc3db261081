#include "lab/judge/record/journey.hpp"

namespace larkspur::lab {

std::vector<TxIndex> transactions_to_follow(const Plan& plan, std::size_t submissions, std::size_t most) {
  std::vector<TxIndex> originals;
  for (TxIndex tx = 0; tx < submissions; ++tx) {
    if (plan.submissions[tx].tx == tx && plan.submissions[tx].valid()) originals.push_back(tx);
  }
  std::vector<TxIndex> chosen(std::min(originals.size(), most));
  for (std::size_t place = 0; place < chosen.size(); ++place) {
    chosen[place] = originals[place * originals.size() / chosen.size()];
  }
  return chosen;
}

}  // namespace larkspur::lab
