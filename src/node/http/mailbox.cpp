#include "node/http/mailbox.hpp"

#include <boost/asio/post.hpp>

namespace larkspur {

Mailbox::Mailbox(boost::asio::io_context& from, boost::asio::io_context& to)
    : from_(from), to_(to), alarm_(from, [this] { cross(); }) {}

void Mailbox::send_with_others(Call call, Exchange exchange) {
  if (gathered_.empty()) alarm_.ring_by(monotonic_time() + kWaitForCompany);
  gathered_.emplace_back(std::move(call), std::move(exchange));
}

void Mailbox::send(Call call, Exchange exchange) {
  gathered_.emplace_back(std::move(call), std::move(exchange));
  if (std::exchange(crossing_posted_, true)) return;
  boost::asio::post(from_, [this] {
    crossing_posted_ = false;
    cross();
  });
}

void Mailbox::cross() {
  if (gathered_.empty()) return;
  std::unique_lock lock(mutex_);
  std::ranges::move(gathered_, std::back_inserter(crossed_));
  const bool is_expected = std::exchange(delivery_posted_, true);
  lock.unlock();
  gathered_.clear();
  if (!is_expected) boost::asio::post(to_, [this] { deliver(); });
}

void Mailbox::deliver() {
  std::unique_lock lock(mutex_);
  std::ranges::move(crossed_, std::back_inserter(arrived_));
  crossed_.clear();
  lock.unlock();
  for (const Time end = monotonic_time() + kShare; !arrived_.empty() && monotonic_time() < end;) {
    const auto [call, exchange] = std::move(arrived_.front());
    arrived_.pop_front();
    call(exchange);
  }
  lock.lock();
  delivery_posted_ = !arrived_.empty() || !crossed_.empty();
  if (delivery_posted_) boost::asio::post(to_, [this] { deliver(); });
}

}  // namespace larkspur
