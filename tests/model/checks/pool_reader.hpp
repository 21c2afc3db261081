// Holds `GET /v1/pool` to "Read the pool" in docs/shops-and-wallets/api.md, and to the third promise.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

class PoolReader {
 public:
  explicit PoolReader(Model& model) : model_(model) {}

  // Reads everything, and reads on from the cursors of a page, a stream and the changes.
  void check(TestedNode& node);
  // The pool may lose entries, but only if it tells its readers to start again.
  void pool_damaged() { is_damaged_ = true; }
  void started(TestedNode& node);

 private:
  struct Cursor {
    std::uint64_t after = 0;
    PaymentSet read;
  };

  void follow_changes(TestedNode& node);
  void read_on(Cursor& cursor, const Answer& news, const PaymentSet& listed);
  // Notes the entries' `seq`, and returns them.
  PaymentSet entries_of(const Answer& page);
  void check_entry(const boost::json::object& entry);
  void check_listing(const Payment& payment, bool in_all, bool in_open);

  Model& model_;
  Cursor pages_;
  Cursor stream_;
  PaymentSet copy_;  // of the open entries, by the changes
  std::string changes_after_;
  bool is_damaged_ = false;
};

}  // namespace larkspur::model
