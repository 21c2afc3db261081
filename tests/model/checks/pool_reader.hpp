// Holds `GET /v1/pool` to "Read the pool" in docs/shops-and-wallets/api.md, and to the third promise.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

class PoolReader {
 public:
  explicit PoolReader(Model& model) : model_(model) {}

  // Reads on from its cursor, and then reads everything.
  void check(TestedNode& node);

 private:
  // Notes the entries' `seq`, and returns them.
  PaymentSet entries_of(const Answer& page);
  void check_entry(const boost::json::object& entry);
  void check_listing(const Payment& payment, bool in_all, bool in_open);

  Model& model_;
  std::uint64_t cursor_ = 0;
  PaymentSet read_;  // with that cursor
};

}  // namespace larkspur::model
