// A thread that does jobs for the disk, in the order in which it was given them, and in groups that share
// their syncs. A `DiskError` raises the alarm, and after any alarm it does nothing more.
#pragma once

#include <condition_variable>
#include <thread>

#include "program/signal_stack.hpp"
#include "store/disk/alarm.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

template <typename Job>
class DiskThread {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kIdleAfter{1};

  // The functions run on the thread.
  struct Habits {
    std::function<void(std::vector<Job>)> perform;
    // For how long jobs that are not urgent wait for company, given the time since the last group.
    std::function<Clock::duration(Clock::duration)> leisure;
    Clock::duration interval{};  // at least, from the start of one group to the next
    // Called after `kIdleAfter` with no job, and again for as long as it returns true.
    std::function<bool()> idle = [] { return false; };
  };

  DiskThread(Alarm& alarm, Habits habits) : alarm_(alarm), habits_(std::move(habits)) {}
  // Does what is pending.
  ~DiskThread() {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    lock.unlock();
    changed_.notify_all();
    thread_.join();
  }

  void add(Job job, bool urgent) {
    if (alarm_.raised()) return;
    std::unique_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    const bool is_news = (urgent && !std::exchange(hurried_, true)) || jobs_.size() == 1;
    lock.unlock();
    if (is_news) changed_.notify_all();
  }
  // The jobs that wait become urgent.
  void hurry() {
    const std::lock_guard lock(mutex_);
    if (!jobs_.empty() && !std::exchange(hurried_, true)) changed_.notify_all();
  }
  // Waits until all are done, or the disk has failed.
  void flush() {
    hurry();
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return stopping_ || (jobs_.empty() && !working_); });
  }

 private:
  static constexpr std::size_t kMostReserved = 8192;

  void run() {
    const SignalStack spare;
    try {
      while (do_next_group()) continue;
    } catch (const DiskError& error) {
      alarm_.raise(error.what());
    }
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    changed_.notify_all();
  }

  bool do_next_group() {
    const auto free_since = Clock::now();
    std::unique_lock lock(mutex_);
    working_ = false;
    changed_.notify_all();
    const auto has_work = [&] { return stopping_ || !jobs_.empty(); };
    for (bool again = true; again && !changed_.wait_for(lock, kIdleAfter, has_work); lock.lock()) {
      lock.unlock();
      again = !alarm_.raised() && habits_.idle();
    }
    changed_.wait(lock, has_work);
    changed_.wait_for(lock, habits_.leisure(Clock::now() - free_since),
                      [&] { return stopping_ || hurried_; });
    changed_.wait_until(lock, next_group_, [&] { return stopping_; });
    if (jobs_.empty() || alarm_.raised()) return false;
    std::vector<Job> group = std::exchange(jobs_, {});
    jobs_.reserve(
        std::min(group.size() * 5 / 4, kMostReserved));  // or the caller would move them as it grows
    hurried_ = false;
    working_ = true;
    lock.unlock();
    next_group_ = Clock::now() + habits_.interval;
    habits_.perform(std::move(group));
    return true;
  }

  Alarm& alarm_;
  Habits habits_;
  Clock::time_point next_group_ = Clock::now();
  std::mutex mutex_;  // for all that follows
  std::condition_variable changed_;
  std::vector<Job> jobs_;
  bool hurried_ = false;
  bool working_ = false;
  bool stopping_ = false;
  std::thread thread_{[this] { run(); }};
};

}  // namespace larkspur::store
