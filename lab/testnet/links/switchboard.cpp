#include "lab/testnet/links/switchboard.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>

namespace larkspur::lab {
namespace {

constexpr std::chrono::milliseconds kTendEvery{250};
// A caller that has not said which machine it is by then is a stranger.
constexpr std::chrono::seconds kGreetingWithin{10};
// While a machine is paused, every other calls it about once a second. Taking one call for each turn of a
// busy thread may never get to those whose callers still wait.
constexpr int kCallsInATurn = 64;

}  // namespace

Switchboard::Switchboard(const Placement& placement, Trunk::Site site, Workers& workers)
    : placement_(placement), site_(std::move(site)), acceptor_(workers.next(), Tcp::v4()) {
  acceptor_.set_option(Tcp::acceptor::reuse_address(true));
  if (ErrorCode error; acceptor_.bind(placement.listens_at(), error)) {
    throw std::runtime_error("can't listen at " + Address::of(placement.listens_at()).text() + ": " +
                             error.message());
  }
  acceptor_.listen();
  acceptor_.non_blocking(true);
  while (others_.size() < placement.machines.size()) others_.push_back({asio::steady_timer(workers.next())});
}

void Switchboard::start() {
  for (std::size_t machine = 0; machine < others_.size(); ++machine) {
    if (machine != placement_.index) asio::post(thread_of(machine), [this, machine] { tend(machine); });
  }
  accept();
}

Trunk* Switchboard::trunk_to(std::size_t machine, Clock::time_point now) const {
  for (const auto& trunk : others_[machine].trunks) {
    if (trunk->lively(now)) return trunk.get();
  }
  return nullptr;
}

void Switchboard::accept() {
  acceptor_.async_accept([this](ErrorCode error, Socket socket) {
    if (!error) read_greeting(std::move(socket));
    for (int calls = 1; !error && calls < kCallsInATurn; ++calls) {
      if (Socket next = acceptor_.accept(error); !error) read_greeting(std::move(next));
    }
    accept();
  });
}

void Switchboard::read_greeting(Socket socket) {
  struct Caller {
    asio::steady_timer patience;
    Socket socket;
    Greeting greeting;
  };
  const auto caller = std::make_shared<Caller>(
      Caller{asio::steady_timer(socket.get_executor(), kGreetingWithin), std::move(socket)});
  caller->patience.async_wait([caller](ErrorCode error) { caller->socket.close(error); });
  const auto greeted = [this, caller](ErrorCode error, std::size_t) {
    caller->patience.cancel();
    const auto [run, machine] = caller->greeting;
    if (error || !caller->socket.is_open() || run != placement_.run) return;
    if (machine <= placement_.index || machine >= others_.size()) return;
    auto trunk = std::make_shared<Trunk>(site_, machine, moved_to(thread_of(machine), caller->socket), false);
    asio::post(thread_of(machine), [&other = others_[machine], trunk = std::move(trunk)] {
      other.trunks.emplace_front(trunk)->start();
    });
  };
  asio::async_read(caller->socket, asio::buffer(&caller->greeting, sizeof(Greeting)), greeted);
}

void Switchboard::dial(std::size_t machine) {
  const auto trunk = std::make_shared<Trunk>(site_, machine, Socket(thread_of(machine)), true);
  others_[machine].trunks.push_front(trunk);
  trunk->socket().async_connect(
      placement_.machines[machine], [&trunks = others_[machine].trunks, trunk,
                                     greeting = Greeting{placement_.run, placement_.index}](ErrorCode error) {
        // A new socket has room for it.
        if (!error) trunk->socket().write_some(asio::buffer(&greeting, sizeof greeting), error);
        if (error) return trunk->close();
        trunk->start();
        // Only one may greet, or the two labs could differ on which is the newest.
        for (const auto& rival : trunks) {
          if (!rival->started()) rival->close();
        }
      });
}

void Switchboard::tend(std::size_t machine) {
  const Clock::time_point now = Clock::now();
  Other& other = others_[machine];
  bool has_lively = false;
  for (const auto& trunk : other.trunks) {
    if (trunk->idle() && (has_lively || trunk->silent(now))) trunk->close();
    has_lively |= trunk->lively(now);
  }
  std::erase_if(other.trunks, std::mem_fn(&Trunk::closed));
  const Trunk* newest = other.trunks.empty() ? nullptr : other.trunks.front().get();
  if (machine < placement_.index && (!newest || !newest->started() || newest->has_been_silent(now)))
    dial(machine);
  other.timer.expires_at(next_beat(now + kTendEvery));
  other.timer.async_wait([this, machine](ErrorCode) { tend(machine); });
}

}  // namespace larkspur::lab
