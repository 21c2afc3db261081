// Holds one key's events to docs/shops.md, and to "What a shop is promised" in docs/interfaces.md.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

// Adds or removes the payee, with enough other keys to make the node search for many. False if it is refused.
bool change_watch(TestedNode& node, std::string_view name, std::string_view list, std::size_t payee);

class Shop {
 public:
  Shop(Model& model, std::size_t payee) : model_(model), payee_(payee) {}

  // In place of the key's own stream.
  void use_a_watch() { watch_ = fmt::format("shop-{}", payee_); }
  bool has_asked() const { return has_asked_; }
  bool is_followed() const { return followed_at_.has_value(); }
  States allowed_states(const Payment& payment) const;
  // Reads on, and checks that its picture of each sale is then the model's. The first call follows the key.
  void check(TestedNode& node);

  // Call these before the node is given the step.
  void blocks_skipped();
  void step_may_count_twice();
  void blocks_dropped() { gaps_["skipped-blocks"].due = false; }
  // Its events go with the ledger. Its key must stay followed, and its cursor must be unknown.
  void ledger_reset();
  void tables_lost();
  void ledger_may_be_reset();
  // The node's folder has gone back in time. The next `check` also tries the cursor that the shop had later.
  void keep_cursor_of(const Shop& later) {
    if (!later.events_.empty()) abandoned_ = later.events_.back();
  }

 private:
  struct Sale {
    State state = kUnknown;
    bool covered = false;
    bool due = false;  // it must have been reported
    PaymentSet conflicts;
  };
  struct Gaps {
    std::size_t allowed = 0;
    bool due = false;
  };

  std::optional<boost::json::array> read(TestedNode& node, std::string_view after) const;
  void check_abandoned_cursor(TestedNode& node);
  void take(const boost::json::object& event);
  void take_change(const Payment& payment, std::string_view type, const boost::json::object& event);
  void take_gap(const boost::json::object& event);
  void take_late_key() const;
  void check_sale(const Payment& payment);
  void wrong(const std::string& kind, const Payment* payment = nullptr) const;

  Model& model_;
  std::size_t payee_;
  std::string watch_;
  bool has_asked_ = false;
  std::optional<Duration> followed_at_;
  Duration key_came_by_{};  // by any clock
  Duration read_at_{};
  boost::json::array events_;
  boost::json::value abandoned_;  // the event with that cursor, or null
  std::array<Sale, kMostPayments> sales_;
  std::map<std::string, Gaps, std::less<>> gaps_;  // by reason
};

}  // namespace larkspur::model
