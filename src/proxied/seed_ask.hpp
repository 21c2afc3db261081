// What one circuit learns from one seed, in as many visits as that takes.
//
// A seed that is asked too much gives short answers, which are random samples of its list. Any stranger can
// bring that about. Samples never agree with each other, so the circuit asks again and puts them together.
// All those visits use the same exit, so a bad one still spoils only its own circuit's answer.
#pragma once

#include <set>

#include "peers/address_server.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

class SeedAsk {
 public:
  // Three batches of samples bring 95% of the longest list.
  static constexpr unsigned kBatch = 16;
  static constexpr unsigned kMostBatches = 3;

  // The first visit is taken to have begun.
  SeedAsk(SeedIndex its_seed, const CircuitTag& its_circuit) : seed(its_seed), circuit(its_circuit) {}

  // Returns how many more visits to begin.
  unsigned ended(const VisitResult& result) {
    if (result) hear(result->addresses);
    if (--open_ > 0 || !std::exchange(growing_, false) || batches_++ == kMostBatches) return 0;
    return open_ = kBatch;
  }
  bool over() const { return open_ == 0; }
  // Nothing if no visit was answered.
  std::optional<std::vector<NetAddress>> answer() const {
    return answered_ ? std::optional(std::vector(heard_.begin(), heard_.end())) : std::nullopt;
  }

  SeedIndex seed;
  CircuitTag circuit;

 private:
  void hear(const std::vector<NetAddress>& addresses) {
    answered_ = true;
    for (const NetAddress& address : addresses) {
      if (heard_.size() < wire::kMaxAddresses && heard_.insert(address).second)
        growing_ |= addresses.size() == AddressServer::kShortAnswer;
    }
  }

  std::set<NetAddress> heard_;
  unsigned open_ = 1;
  unsigned batches_ = 0;
  bool answered_ = false;
  bool growing_ = false;  // a short answer of this batch had something new
};

}  // namespace larkspur
