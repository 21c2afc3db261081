// Jobs that wait for a thread. Parties get equal time while all have work, and so do the clients of one
// party. A client's own jobs leave in the order in which they came.
#pragma once

#include <map>
#include <utility>

#include "link/fair_queue.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

template <typename Party, typename Client, typename Job>
class PartyQueue {
 public:
  bool empty() const { return parties_.empty(); }

  void push(Party party, const Client& client, Job job) {
    jobs_[client].push(std::move(job));
    clients_[party].push(client);
    parties_.push(party);
  }

  // The queue must not be empty.
  Job pop() {
    const Party party = parties_.pop();
    FairQueue<Client>& clients = clients_[party];
    const Client client = clients.pop();
    Fifo<Job>& jobs = jobs_[client];
    Job job = std::move(jobs.front());
    jobs.pop();
    if (!jobs.empty()) clients.push(client);
    if (!clients.empty()) parties_.push(party);
    return job;
  }

  void charge(Party party, const Client& client, Duration cost) {
    parties_.charge(party, cost);
    clients_[party].charge(client, cost);
  }

  // Returns the client's jobs.
  Fifo<Job> remove(Party party, const Client& client) {
    clients_[party].remove(client);
    if (clients_[party].empty()) parties_.withdraw(party);
    auto removed = jobs_.extract(client);
    return removed ? std::move(removed.mapped()) : Fifo<Job>();
  }

 private:
  FairQueue<Party> parties_;
  std::map<Party, FairQueue<Client>> clients_;
  std::map<Client, Fifo<Job>> jobs_;
};

}  // namespace larkspur
