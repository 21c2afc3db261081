#include "lab/cluster/clock_exchange.hpp"

#include <poll.h>

#include "lab/testnet/machine/stopwatch.hpp"
#include "lab/testnet/machine/workers.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReadingsToChooseFrom = 16;
constexpr Duration kFirstAskEvery = 50ms;

}  // namespace

struct ClockExchange::Datagram {
  std::uint64_t run = 0;
  Clock::time_point asked;  // by the asker's steady clock
  Duration answered{};      // by machine 0's wall clock
};

ClockExchange::ClockExchange(const Placement& placement) : placement_(placement) {
  socket_.non_blocking(true);
  if (placement.index != 0) return;
  ErrorCode error;
  if (socket_.bind({placement.listens_at().address(), placement.listens_at().port()}, error)) {
    throw std::runtime_error("can't listen at " + Address::of(placement.listens_at()).text() + ": " +
                             error.message());
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (Udp::endpoint asker; !stop.stop_requested();) {
      auto datagram = receive(asker, kAskEvery);
      if (!datagram) continue;
      datagram->answered = unix_time();
      ErrorCode lost;
      socket_.send_to(asio::buffer(&*datagram, sizeof(Datagram)), asker, 0, lost);
    }
  });
}

std::optional<ClockExchange::Datagram> ClockExchange::receive(Udp::endpoint& sender, Duration patience) {
  pollfd readable{socket_.native_handle(), POLLIN, 0};
  ::poll(&readable, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(patience).count()));
  Datagram datagram;
  ErrorCode error;
  const std::size_t size = socket_.receive_from(asio::buffer(&datagram, sizeof datagram), sender, 0, error);
  return size == sizeof datagram && datagram.run == placement_.run ? std::optional(datagram) : std::nullopt;
}

void ClockExchange::ask(Duration listen_for, const std::function<void(ClockReading)>& listener) {
  const Datagram question{placement_.run, Clock::now()};
  Udp::endpoint other(placement_.machines[0].address(), placement_.machines[0].port());
  ErrorCode lost;
  socket_.send_to(asio::buffer(&question, sizeof question), other, 0, lost);
  const auto since = [](Clock::time_point then) {
    return std::chrono::duration_cast<Duration>(Clock::now() - then);
  };
  for (Duration left = listen_for; left > 0s; left = listen_for - since(question.asked)) {
    const auto answer = receive(other, left);
    if (!answer) continue;
    const Duration wall = unix_time(), round_trip = since(answer->asked);
    listener({wall - round_trip / 2 - answer->answered, round_trip});
  }
}

std::optional<ClockReading> ClockExchange::best_reading(const std::function<bool()>& give_up) {
  if (placement_.index == 0) return ClockReading{};
  std::optional<ClockReading> best;
  for (std::size_t readings = 0; readings < kReadingsToChooseFrom && !give_up();) {
    ask(kFirstAskEvery, [&](ClockReading reading) {
      ++readings;
      if (!best || reading.round_trip < best->round_trip) best = reading;
    });
  }
  return best;
}

void ClockExchange::keep_reading(std::function<void(ClockReading)> listener) {
  if (placement_.index == 0) return;
  thread_ = std::jthread([this, listener = std::move(listener)](const std::stop_token& stop) {
    while (!stop.stop_requested()) ask(kAskEvery, listener);
  });
}

}  // namespace larkspur::lab
