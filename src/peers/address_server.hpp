// Answers other nodes' requests for addresses, from the address book.
//
// Each network group has a budget of about 9 kB of addresses a second. Once that is spent, it gets short
// answers.
#pragma once

#include "larkspur/protocol/messages.hpp"
#include "peers/address_book.hpp"

namespace larkspur {

class AddressServer {
 public:
  // A sender with a send proxy knows a short answer by this size, and asks again.
  static constexpr std::size_t kShortAnswer = 32;

  // `book` and `random` must outlive it.
  AddressServer(const AddressBook& book, Random& random, bool listens)
      : book_(book), random_(random), budgets_(listens ? kBudgets : 1, RateLimiter(kAddressesAnswered)) {}

  // A newcomer that was refused a link gets a short answer, and is not charged for it.
  std::vector<NetAddress> answer(Time now, const NetAddress& asker, std::size_t wanted, bool refused) {
    RateLimiter& budget = budgets_[book_.rank_of({asker.ip, 1}) % budgets_.size()];
    const bool in_full = !refused && budget.ready_at() <= now;
    const std::size_t count = std::min<std::size_t>(wanted, in_full ? wire::kMaxAddresses : kShortAnswer);
    std::vector<NetAddress> addresses = book_.sample(count, asker, random_);
    if (in_full) budget.spend(now, addresses.size());
    return addresses;
  }

 private:
  static constexpr std::size_t kBudgets = 64;
  static constexpr Rate kAddressesAnswered{std::chrono::milliseconds(2), 4096};

  const AddressBook& book_;
  Random& random_;
  std::vector<RateLimiter> budgets_;  // in addresses, by a keyed hash of the asker's group
};

}  // namespace larkspur
