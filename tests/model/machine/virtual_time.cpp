#include "tests/model/machine/virtual_time.hpp"

#include <pthread.h>
#include <sodium.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <ucontext.h>

#include <algorithm>
#include <memory>
#include <random>
#include <vector>

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr Duration kForEver = Duration::max();
constexpr Duration kTurnOfEventLoop = 10us;  // so that time passes for a loop that never waits
constexpr std::size_t kStackSize = 512 << 10;

struct Thread {
  ucontext_t context{};
  std::unique_ptr<char[]> stack;
  void* (*run)(void*) = nullptr;  // none once it has ended
  void* argument = nullptr;
  const void* waits_for = nullptr;
  Duration wakes_at{};
};

struct Machine {
  Duration uptime = 1h;
  Duration booted_at{};
  Duration wall_ahead{};
  std::mt19937_64 random;
  std::mt19937_64 story;
  Thread first;
  Thread* running = &first;
  std::vector<Thread*> threads{&first};
  std::vector<std::unique_ptr<char[]>> spare_stacks;
};

// Libraries call in before `main` and after it, so it is made on first use and never destroyed.
Machine& machine() {
  static auto* const only = new Machine;
  return *only;
}

// What the event loop waits for. It has no sockets, so only another thread can give it work.
constexpr char kAnyOtherThread = 0;

void wake(const void* subject) {
  for (Thread* thread : machine().threads) {
    if (thread->waits_for == subject) thread->wakes_at = {};
  }
}

Thread& next_to_run() {
  Machine& m = machine();
  const Duration earliest = std::ranges::min(m.threads, {}, &Thread::wakes_at)->wakes_at;
  if (earliest == kForEver) std::abort();  // a deadlock
  m.uptime = std::max(m.uptime, earliest);
  Thread* chosen = nullptr;
  for (std::uint64_t ready = 0; Thread * thread : m.threads) {
    if (thread->wakes_at <= m.uptime && chance(++ready) == 0) chosen = thread;
  }
  return *chosen;
}

void wait_for(const void* subject, Duration deadline) {
  Thread& self = *machine().running;
  wake(&kAnyOtherThread);
  self.waits_for = subject;
  self.wakes_at = deadline;
  Thread& next = next_to_run();
  next.waits_for = nullptr;
  machine().running = &next;
  if (&next != &self) swapcontext(&self.context, &next.context);
}

void run_thread() {
  Thread& self = *machine().running;
  self.run(self.argument);
  self.run = nullptr;
  wake(&self);
  wait_for(nullptr, kForEver);
}

Duration zero_of(clockid_t clock) {
  return clock == CLOCK_REALTIME ? machine().booted_at + machine().wall_ahead : Duration{};
}

Duration duration_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) +
         std::chrono::ceil<Duration>(std::chrono::nanoseconds(time.tv_nsec));
}

int wait_on_condition(pthread_cond_t* condition, pthread_mutex_t* mutex, Duration deadline) {
  pthread_mutex_unlock(mutex);
  wait_for(condition, deadline);
  pthread_mutex_lock(mutex);
  return machine().uptime >= deadline ? ETIMEDOUT : 0;
}

randombytes_implementation seeded_bytes{
    .implementation_name = [] { return "seeded"; },
    .random = [] { return static_cast<std::uint32_t>(machine().random()); },
    .buf =
        [](void* bytes, std::size_t size) {
          std::generate_n(static_cast<std::uint8_t*>(bytes), size, std::ref(machine().random));
        }};

}  // namespace

void start_time(Duration date) {
  machine().uptime = 1h;
  machine().booted_at = date - 1h;
  machine().wall_ahead = {};
  randombytes_set_implementation(&seeded_bytes);
}

void seed_machine(std::uint64_t seed) {
  machine().random.seed(seed);
  machine().story.seed(~seed);
}
std::uint64_t chance(std::uint64_t bound) { return machine().random() % bound; }
std::uint64_t choice(std::uint64_t bound) { return machine().story() % bound; }
Duration true_date() { return machine().booted_at + machine().uptime; }
void set_wall_clock_ahead(Duration ahead) { machine().wall_ahead = ahead; }
void skip_time(Duration duration) { machine().uptime += duration; }
void pause(Duration duration) { wait_for(nullptr, machine().uptime + duration); }

// A program's own definitions come before those of the C library, for its shared libraries too.
extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const Duration now = zero_of(clock) + machine().uptime;
  *time = {now / 1s, now % 1s / 1ns};
  return 0;
}

int nanosleep(const timespec* duration, timespec* /*left*/) { return pause(duration_of(*duration)), 0; }

int pthread_create(pthread_t* handle, const pthread_attr_t* /*attributes*/, void* (*run)(void*),
                   void* argument) noexcept {
  auto& spare = machine().spare_stacks;
  if (spare.empty()) spare.push_back(std::make_unique_for_overwrite<char[]>(kStackSize));
  auto* thread =
      new (std::nothrow) Thread{.stack = std::move(spare.back()), .run = run, .argument = argument};
  if (thread == nullptr) return EAGAIN;
  spare.pop_back();
  getcontext(&thread->context);
  thread->context.uc_stack = {.ss_sp = thread->stack.get(), .ss_size = kStackSize};
  makecontext(&thread->context, run_thread, 0);
  machine().threads.push_back(thread);
  *handle = std::bit_cast<pthread_t>(thread);
  return 0;
}

int pthread_join(pthread_t handle, void** /*result*/) {
  const std::unique_ptr<Thread> thread(std::bit_cast<Thread*>(handle));
  while (thread->run != nullptr) wait_for(thread.get(), kForEver);
  std::erase(machine().threads, thread.get());
  machine().spare_stacks.push_back(std::move(thread->stack));
  return 0;
}

// Its holder can only be waiting for the disk.
int pthread_mutex_lock(pthread_mutex_t* mutex) noexcept {
  while (pthread_mutex_trylock(mutex) != 0) pause(100us);
  return 0;
}

int pthread_cond_wait(pthread_cond_t* condition, pthread_mutex_t* mutex) {
  return wait_on_condition(condition, mutex, kForEver);
}
int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock,
                           const timespec* deadline) {
  return wait_on_condition(condition, mutex, duration_of(*deadline) - zero_of(clock));
}
int pthread_cond_signal(pthread_cond_t* condition) noexcept { return wake(condition), 0; }
int pthread_cond_broadcast(pthread_cond_t* condition) noexcept { return wake(condition), 0; }

// Without this kind of timer, Asio gives `epoll_wait` its next deadline.
int timerfd_create(int /*clock*/, int /*flags*/) noexcept { return errno = ENOSYS, -1; }
int epoll_ctl(int /*epoll*/, int /*operation*/, int /*file*/, epoll_event* /*event*/) noexcept { return 0; }
int epoll_wait(int /*epoll*/, epoll_event* /*events*/, int /*most*/, int milliseconds) {
  machine().uptime += kTurnOfEventLoop;
  wait_for(&kAnyOtherThread, milliseconds < 0 ? kForEver : machine().uptime + milliseconds * 1ms);
  return 0;
}

}  // extern "C"

}  // namespace larkspur::model
