// Holds the answers to submissions, lookups and accounts to docs/shops-and-wallets/api.md.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

class Wallet {
 public:
  explicit Wallet(Model& model) : model_(model) {}

  void submit(TestedNode& node, const SignedPayment& payment);
  // Looks up every payment and account.
  void check(TestedNode& node);
  // Whether the first promise still binds the node to get it out.
  bool is_owed(const Payment& payment) const;

 private:
  struct Said {
    State state = kUnknown;
    Duration at{};
  };

  // Why that answer is wrong, if it is.
  std::optional<std::string_view> fault_in(const Payment& payment, const std::string& code,
                                           bool is_new) const;
  std::optional<std::string_view> fault_in_refusal(const Payment& payment, const std::string& code) const;
  States allowed_states(const Payment& payment) const;
  void look_up(TestedNode& node, const SignedPayment& payment);
  void check_details(const Payment& payment, const boost::json::object& answer) const;

  Model& model_;
  std::array<Said, kMostPayments> said_;
};

}  // namespace larkspur::model
