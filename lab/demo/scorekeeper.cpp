#include "lab/demo/scorekeeper.hpp"

#include <oneapi/tbb/task_arena.h>

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>

#include "lab/judge/judge.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJudgeEvery = 500ms;
constexpr int kRestsTimesAsLong = 10;
constexpr Duration kBehindAfter = 1s;

void add_counts(Result& total, const Result& more) {
  total.submitted += more.submitted;
  total.acknowledged += more.acknowledged;
  for (const auto& [code, times] : more.refused) total.refused[code] += times;
  total.violations.add(more.violations);
  total.cost.deliveries += more.cost.deliveries;
}

Result judge_on_one_core(const Excerpt& excerpt) {
  return tbb::task_arena(1).execute([&] { return judge(excerpt.plan, excerpt.record); });
}

}  // namespace

bool Scorekeeper::wants_more(Duration watched_until) {
  if (judgement_.valid() && judgement_.wait_for(0s) == std::future_status::ready) finish();
  return !judgement_.valid() && watched_until >= next_at_;
}

void Scorekeeper::begin(Progress progress) {
  finish();
  const auto began = std::chrono::steady_clock::now();
  const Duration now = progress.watched_until;
  const auto excerpt = [&](Duration from, Duration until) {
    Excerpt made = logbook_.excerpt({logbook_.mark_at(from), logbook_.mark_at(until)});
    made.record.unix_time_at_start = progress.unix_time_at_start;
    made.record.end = now;
    return made;
  };
  const Duration oldest = logbook_.mark_at(std::min(now - kRemembers, progress.settled_until));
  Excerpt expired = excerpt(0s, oldest);
  logbook_.forget_before(oldest);
  Excerpt alive = excerpt(oldest, progress.settled_until);
  alive.record.witnessed = std::move(progress.witnessed);
  const Span surely_alive{now - std::chrono::minutes(kWalletExpiry - 2), now - kBehindAfter};
  Excerpt recent = excerpt(progress.settled_until - 1min, progress.settled_until);

  std::packaged_task<Judgement()> task([=, expired = std::move(expired), alive = std::move(alive),
                                        recent = std::move(recent), behind = logbook_.missing(surely_alive)] {
    Judgement done{judge_on_one_core(expired), {judge_on_one_core(alive), judge_on_one_core(recent), behind}};
    const auto took = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
    done.next_at = now + std::max(kJudgeEvery, kRestsTimesAsLong * took);
    return done;
  });
  judgement_ = asio::post(thread_.next(), std::move(task));
}

void Scorekeeper::finish() {
  if (!judgement_.valid()) return;
  Judgement done = judgement_.get();
  add_counts(expired_, done.expired);
  standing_ = std::move(done.standing);
  add_counts(standing_.whole, expired_);
  next_at_ = done.next_at;
}

}  // namespace larkspur::lab
