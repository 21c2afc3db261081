#include "node/api/event_walk.hpp"

#include <fmt/format.h>

#include <ranges>

#include "node/http/http.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

constexpr ReadersGap kEventsTooOld{"too-old"};
constexpr Cursor kCursorOfNoStream{.seq = UINT64_MAX};

ReadersGap gap_before(const EventPage& page) {
  return page.gap == EventPage::Gap::kTooOld ? kEventsTooOld : ReadersGap{"unknown-cursor"};
}

bool leaves_it_open(const EventWalk::Step& step) {
  using enum EventType;
  return step && step->event.type != kConfirmed && step->event.type != kReplaced &&
         step->event.type != kExpired && step->event.type != kUnknown;
}

}  // namespace

std::optional<WalkPlace> WalkPlace::parse(std::string_view text) {
  WalkPlace place;
  const auto count = static_cast<std::size_t>(std::ranges::count(text, '-'));
  std::vector numbers{&place.after.seq};
  if (count > 4) numbers.insert(numbers.end(), {&place.cut, &place.listed_at, &place.open, &place.retold});
  if (count > numbers.size()) numbers.insert(numbers.end(), {&place.keys.run, &place.keys.number});
  const auto run = from_hex(split_off(text, '-'));
  if (!run || run->size() != sizeof place.after.run || count != numbers.size()) return std::nullopt;
  place.after.run = load<std::uint32_t>(*run, 0);
  for (std::uint64_t* number : numbers) {
    const auto parsed = parse_decimal<std::uint64_t>(split_off(text, '-'));
    if (!parsed) return std::nullopt;
    *number = *parsed;
  }
  return place;
}

std::string WalkPlace::text() const {
  std::string text = fmt::format("{}-{}", to_hex(store::bytes_of(after.run)), after.seq);
  if (cut != 0) text += fmt::format("-{}-{}-{}-{}", cut, listed_at, open, retold);
  if (keys.number != 0) text += fmt::format("-{}-{}", keys.run, keys.number);
  return text;
}

EventWalk::EventWalk(const store::StreamView& log, std::optional<WalkPlace> place,
                     std::optional<std::uint64_t> height, std::vector<std::uint64_t> open)
    : log_(&log), place_(place.value_or(WalkPlace{})) {
  if (!log.has_had(std::exchange(place_.keys, {}))) place_ = {kCursorOfNoStream};
  const auto goes_on = [&] { return place && log.page(place_.after, 0).gap == EventPage::Gap::kNone; };
  if (height && !goes_on()) {
    seek(*height);
    if (place && !gap_) gap_.emplace();
    place_.listed_at = log.last_seq();
    list_open(std::move(open));
  } else if (place_.is_among_open() && goes_on()) {
    list_open(std::move(open));
  }
}

void EventWalk::seek(std::uint64_t height) {
  const auto after_start = std::views::iota(std::uint64_t{2}, log_->last_seq() + 1);
  const auto first_above = std::ranges::partition_point(after_start, [&](std::uint64_t seq) {
    const auto event = log_->at(seq);
    return !event || event->reached <= height;
  });
  const auto cut = 1 + static_cast<std::uint64_t>(first_above - after_start.begin());
  const auto at_cut = log_->at(cut);
  place_ = {at_cut ? at_cut->cursor : at_cut.error(), cut};
  // The gravest reason is shown, with the greatest height.
  for (const ReadersGap gap : {ReadersGap{"late-key", log_->head().keys_began_at},
                               ReadersGap{"skipped-blocks", log_->notes().skipped_below},
                               ReadersGap{"late-watch", log_->head().began_at}}) {
    if (gap.height > height) gap_ = {gap.reason, std::max(gap.height, gap_.value_or(gap).height)};
  }
  if (log_->notes().reset_through > std::max(height, log_->head().began_at))
    gap_ = ReadersGap{"ledger-reset"};
  if (!at_cut) gap_ = kEventsTooOld;
}

void EventWalk::list_open(std::vector<std::uint64_t> open) {
  const auto rest = history(place_.retold != 0 ? place_.open : 0);
  // If its events have been deleted meanwhile, it may have been.
  is_half_shown_ = !rest.empty() && (rest.back().second ? rest.back().second->event.previous == place_.retold
                                                        : rest.back().first > place_.retold);
  open_ = std::move(open);
  std::erase_if(open_, [&](std::uint64_t seq) { return seq <= place_.open || seq > place_.cut; });
  std::ranges::sort(open_, std::greater{});
  if (log_->last_seq() > place_.listed_at) changed_through_ = log_->last_seq();
}

std::vector<std::pair<std::uint64_t, EventWalk::Step>> EventWalk::history(std::uint64_t seq) const {
  std::vector<std::pair<std::uint64_t, Step>> steps;
  while (seq != 0 && seq != place_.retold) {
    const Step& step =
        steps.emplace_back(seq, log_->at(seq).map_error([](Cursor) { return kEventsTooOld; })).second;
    seq = step ? step->event.previous : 0;
  }
  return steps;
}

bool EventWalk::advance(const store::StreamView& log, std::size_t most, const Show& show) {
  log_ = &log;
  if (gap_) {
    show(tl::unexpected(*std::exchange(gap_, std::nullopt)));
    return true;
  }
  if (is_half_shown_ && !finish_open(most, show)) return true;
  if (place_.after.seq < changed_through_) {
    show_later(std::min(most, changed_through_ - place_.after.seq), show);
    return true;
  }
  while (!open_.empty()) {
    if (most == 0) return true;
    place_.open = open_.back();
    open_.pop_back();
    if (!finish_open(most, show)) return true;
  }
  if (place_.cut != 0) place_.open = place_.cut + 1;
  return show_later(most, show);
}

bool EventWalk::finish_open(std::size_t& most, const Show& show) {
  is_half_shown_ = true;
  for (const auto steps = history(place_.open); const auto& [seq, step] : steps | std::views::reverse) {
    if (most == 0) return false;
    --most;
    place_.retold = seq != place_.open ? seq : 0;
    show(step);
  }
  is_half_shown_ = false;
  return true;
}

bool EventWalk::show_later(std::size_t most, const Show& show) {
  EventPage page = log_->page(place_.after, most);
  if (page.gap != EventPage::Gap::kNone) {
    place_ = {page.start};
    open_.clear();
    changed_through_ = 0;
    gap_ = gap_before(page);
    return true;
  }
  for (LoggedEvent& next : page.events) {
    auto earlier = history(next.event.previous <= place_.cut ? next.event.previous : 0);
    // Then it was in the list.
    if (!earlier.empty() && next.cursor.seq > place_.listed_at && next.event.previous <= place_.open &&
        leaves_it_open(earlier.front().second))
      earlier.clear();
    for (const auto& [seq, step] : earlier | std::views::reverse) {
      if (most-- == 0) return true;
      place_.retold = seq;
      show(step);
    }
    if (most-- == 0) return true;
    place_.after = next.cursor;
    place_.retold = 0;
    show(std::move(next));
  }
  return page.more;
}

}  // namespace larkspur
