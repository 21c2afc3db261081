// Holds a watch whose keys come and go to docs/shops-and-wallets/many-keys.md. It shares those keys with the
// shops.
#pragma once

#include <random>

#include "tests/model/checks/shop.hpp"

namespace larkspur::model {

class Processor {
 public:
  Processor(Model& model, std::span<const Shop> shops) : model_(model), shops_(shops) {}

  // Adds or removes a key, or ends the watch.
  void act(TestedNode& node, std::mt19937_64& dice);
  // Reads it all, and again from some height. An earlier walk from a height goes on by one page.
  void check(TestedNode& node, std::mt19937_64& dice);
  void tables_lost() { all_ = {}, quick_ = slow_ = std::nullopt; }
  // As in `Shop`, for the readers that began from a height.
  void check_no_sale_is_missed(TestedNode& node);

 private:
  enum class Change : std::uint8_t { kAdd, kRemove, kEnd };
  struct Walk {
    std::optional<std::uint64_t> height;
    std::size_t limit = 1000;
    Duration began_at{};
    std::size_t events_before = 0;
    PaymentSet due;  // they were open, or settled above the height
    std::string cursor;
    boost::json::array events;
  };

  void repeat_change(TestedNode& node);
  // Returns whether there may be more.
  bool read_page(TestedNode& node, Walk& walk) const;
  void read_all(TestedNode& node);
  // Those that `all_` has too.
  boost::json::array events_of(const Walk& walk, const SignedPayment& payment) const;
  State state_of(const SignedPayment& payment) const;
  void check_sale(const SignedPayment& payment) const;
  Walk begin_walk(TestedNode& node, std::mt19937_64& dice) const;
  void finish(TestedNode& node, Walk& walk) const;
  void check_its_gaps(const Walk& walk) const;
  void wrong(const std::string& kind, const Payment* payment = nullptr) const;

  Model& model_;
  std::span<const Shop> shops_;
  std::optional<std::pair<Change, std::size_t>> unanswered_;  // with its payee
  bool exists_ = false;
  std::array<std::optional<Duration>, kShops> added_at_;
  std::array<Duration, kShops> removed_at_{};
  Walk all_;
  std::optional<Walk> quick_;
  std::optional<Walk> slow_;
};

}  // namespace larkspur::model
