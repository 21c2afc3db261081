#include "lab/testnet/links/bulletins.hpp"

#include <boost/beast/core/buffers_to_string.hpp>

namespace larkspur::lab {
namespace {

// Until `step` returns false.
void keep_stepping(const asio::any_io_executor& thread, std::function<bool()> step) {
  const auto timer =
      std::make_shared<asio::steady_timer>(thread, next_beat(Clock::now() + Bulletins::kLatency));
  timer->async_wait([timer, step = std::move(step)](ErrorCode) mutable {
    if (step()) keep_stepping(timer->get_executor(), std::move(step));
  });
}

// False once the channel has ended.
bool read_all(Channel& channel, boost::beast::flat_buffer& into) {
  while (const auto piece = channel.read(into, Channel::kWindow)) {
    if (piece->size == 0) return false;
  }
  return true;
}

}  // namespace

void Bulletins::publish(std::string_view bytes) {
  const std::lock_guard lock(mutex_);
  own_ += bytes;
}

std::string Bulletins::read(Switchboard& switchboard, std::size_t machine, std::size_t from) {
  const std::lock_guard lock(mutex_);
  const auto [copy, is_new] = copies_.try_emplace(machine, Copy{from});
  if (is_new) follow(switchboard, machine);
  return copy->second.bytes.erase(0, from - std::exchange(copy->second.from, from));
}

void Bulletins::follow(Switchboard& switchboard, std::size_t machine) {
  keep_stepping(switchboard.thread_of(machine),
                [this, &switchboard, machine, called_on = std::weak_ptr<Trunk>(),
                 channel = std::shared_ptr<Channel>()]() mutable {
                  const Clock::time_point now = Clock::now();
                  const std::lock_guard lock(mutex_);
                  boost::beast::flat_buffer news;
                  if (channel) read_all(*channel, news);
                  Copy& copy = copies_.at(machine);
                  const std::uint64_t held =
                      copy.from + (copy.bytes += boost::beast::buffers_to_string(news.data())).size();
                  Trunk* trunk = switchboard.trunk_to(machine, now);
                  if (trunk == nullptr || trunk == called_on.lock().get()) return true;
                  if (channel) channel->close();
                  called_on = trunk->weak_from_this();
                  channel = trunk->call({kNoNode, kNoNode, now}, kLatency);
                  channel->write(now, asio::buffer(&held, sizeof held));
                  return true;
                });
}

void Bulletins::serve(const asio::any_io_executor& thread, const std::shared_ptr<Channel>& channel) {
  keep_stepping(thread,
                [this, channel, request = boost::beast::flat_buffer(), sent = std::size_t{0}]() mutable {
                  if (!read_all(*channel, request)) return false;
                  std::uint64_t held = 0;
                  if (asio::buffer_copy(asio::buffer(&held, sizeof held), request.data()) < sizeof held)
                    return true;
                  const std::lock_guard lock(mutex_);
                  if (held + sent < own_.size())
                    sent += channel->write(Clock::now(), asio::buffer(own_) + (held + sent));
                  return true;
                });
}

}  // namespace larkspur::lab
