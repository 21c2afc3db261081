// POST /v1/transactions/batch: many submissions in one request. Each gets the answer that it would have got
// alone, and the request is answered when the last one is.
//
// A thousand transactions would hold up the event loop. So batches queue in the order in which they came, and
// get 5 ms of each turn of the loop. They go a part at a time to `WorkerPool`, and then to the relay. A
// transaction that queues too long on that way is told `queue-full`.
#pragma once

#include <deque>

#include "node/api/batch_limit.hpp"
#include "node/api/submissions.hpp"

namespace larkspur {

class Batches {
 public:
  static constexpr std::size_t kMostTransactions = 1000;
  // A batch beyond this, or beyond its `BatchLimit`, is told `queue-full` as a whole.
  static constexpr std::size_t kAllBodies = std::size_t{128} << 20;
  // In hex, with room for the layout that a JSON printer adds.
  static std::size_t largest_body(const Chain& chain) {
    return kMostTransactions * (2 * chain.traits().max_size + 64);
  }

  Batches(boost::asio::io_context& io, const Chain& chain, Submissions& submissions, WorkerPool& workers);

  // For `Api::prepare`. It parses the JSON and reads the transactions.
  PreparedRequest prepare(const HttpRequest& request);

 private:
  struct Batch;
  using Part = Submissions::Arrivals;

  void enqueue(std::shared_ptr<Batch> batch, HttpReply reply);
  void wake();
  Time held_since() const;
  void take_turn();
  void check_next_part();

  boost::asio::io_context& io_;
  const Chain& chain_;
  Submissions& submissions_;
  std::list<std::shared_ptr<Batch>> open_;    // unanswered; at most one for each connection
  std::deque<std::shared_ptr<Batch>> queue_;  // those with parts that have yet to begin
  Alarm queue_alarm_;
  CheckQueue<Part> parts_;
  std::atomic<std::size_t> unanswered_ = 0;  // transactions in batches that have yet to be answered
  BatchLimit limit_;
  bool turn_posted_ = false;
};

}  // namespace larkspur
