// A queue that shares a thread's time evenly between clients, whatever each step of their work costs.
//
// It is start-time fair queueing. Each client is charged the time that its steps were measured to take, and
// the one that has been charged least goes next. A virtual clock says how much a client that was always
// waiting would have had by now. A new client starts level with that clock, so reconnecting gains no place
// ahead of those who wait. A client that needs less than its share may fall behind the clock by `kMostSaved`.
// It is then served ahead of all the busy ones, even after an odd slow step.
//
// A cost is known only afterwards. So each of many quiet clients can take one long step before it is demoted.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

template <typename Client>
class FairQueue {
 public:
  static constexpr Duration kMostSaved = std::chrono::milliseconds(100);

  bool empty() const { return waiting_.empty(); }

  // Does nothing if the client is waiting already.
  void push(const Client& client) {
    Account& account = accounts_.try_emplace(client, Account{clock_}).first->second;
    if (account.place) return;
    account.charged = std::max<Cost>(account.charged, clock_ - kMostSaved);
    account.place = waiting_.emplace(account.charged, client);
  }

  // The queue must not be empty.
  Client pop() {
    Client client = std::move(waiting_.extract(waiting_.begin()).mapped());
    accounts_.at(client).place.reset();
    return client;
  }

  // For the step that followed a `pop`. That step may have pushed or removed the client.
  void charge(const Client& client, Duration cost) {
    const auto found = accounts_.find(client);
    const bool waits = found != accounts_.end() && leave(found->second);
    clock_ += Cost(cost) / (std::ssize(waiting_) + 1);
    if (found != accounts_.end()) found->second.charged += cost;
    if (waits) push(client);
  }

  // It no longer waits, but keeps its account.
  void withdraw(const Client& client) {
    if (const auto found = accounts_.find(client); found != accounts_.end()) leave(found->second);
  }
  void remove(const Client& client) {
    if (auto account = accounts_.extract(client)) leave(account.mapped());
  }

 private:
  using Cost = std::chrono::nanoseconds;
  using Waiting = std::multimap<Cost, Client>;
  struct Account {
    Cost charged{};
    std::optional<typename Waiting::iterator> place;
  };

  bool leave(Account& account) {
    if (!account.place) return false;
    waiting_.erase(*account.place);
    account.place.reset();
    return true;
  }

  std::map<Client, Account> accounts_;
  Waiting waiting_;
  Cost clock_{};
};

}  // namespace larkspur
