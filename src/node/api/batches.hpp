// POST /v1/transactions/batch: many submissions in one request. Each gets the answer that it would have got
// alone, and the request is answered when the last one is.
//
// Checking a thousand signatures would hold up the event loop. So batches queue in the order in which
// they came, and get 5 ms of each turn of the loop. A transaction whose second runs out in that queue is told
// `queue-full`.
#pragma once

#include <deque>

#include "node/api/submissions.hpp"

namespace larkspur {

class Batches {
 public:
  static constexpr std::size_t kMostTransactions = 1000;
  // In hex, with room for the layout that a JSON printer adds.
  static std::size_t largest_body(const Chain& chain) {
    return kMostTransactions * (2 * chain.traits().max_size + 64);
  }

  Batches(boost::asio::io_context& io, Submissions& submissions) : io_(io), submissions_(submissions) {}

  void submit(const HttpRequest& request, HttpReply reply);

 private:
  struct Batch;

  void take_turn();

  boost::asio::io_context& io_;
  Submissions& submissions_;
  std::deque<std::shared_ptr<Batch>> queue_;  // at most one for each connection
};

}  // namespace larkspur
