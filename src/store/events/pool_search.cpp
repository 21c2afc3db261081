#include "store/events/pool_search.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kMostKeysSoughtSingly = 16;
constexpr std::size_t kBodiesPerSearchStep = 512;
constexpr std::size_t kTagsPerSearchStep = 200'000;  // about a millisecond
constexpr Duration kRestPerSearchStep = std::chrono::milliseconds(10);

}  // namespace

void PoolSearch::want(const Recipient& key) {
  keys_.push_back(key);
  ++wanted_;
}

void PoolSearch::want_all() {
  wants_all_ = true;
  ++wanted_;
}

PoolSearch::Pass PoolSearch::next_pass(Time now) {
  Pass pass{.next = pool_.begin(), .end = pool_.end(), .serves = wanted_};
  if (!wants_all_ && tags_.empty() && keys_.size() <= kMostKeysSoughtSingly) {
    pass.only = keys_.front();
    pass.serves = done_ + 1;
    keys_.pop_front();
    return pass;
  }
  for (const Recipient& key : std::exchange(keys_, {})) pass.tags.insert(tag_of(key));
  if (std::exchange(wants_all_, false) || pass.next < first_tagged_) tags_.clear();
  for (; !tags_.empty() && first_tagged_ < pass.next; ++first_tagged_) tags_.pop_front();
  first_tagged_ = pass.next;
  rested_at_ = now + kRestPerSearchStep * static_cast<std::int64_t>(tags_.size() / kTagsPerSearchStep);
  return pass;
}

bool PoolSearch::step(Time now, const std::function<void(const RawTx&)>& found) {
  if (idle() || (!pass_ && now < rested_at_)) return false;
  Pass& pass = pass_ ? *pass_ : pass_.emplace(next_pass(now));
  if (!pass.only && pass.next < end_of_tags()) {
    const Position end = std::min(end_of_tags(), pass.next + kTagsPerSearchStep);
    for (std::size_t reads = 0; pass.next < end && reads < kBodiesPerSearchStep; ++pass.next) {
      if (!pass.tags.contains(tags_[pass.next - first_tagged_])) continue;
      ++reads;
      if (const auto raw = entry_at(pool_, pass.next).present ? pool_.body(pass.next) : std::nullopt)
        found(*raw);
    }
    return true;
  }
  const bool all_synced = pool_.synced() >= pass.end;
  const Page page = pool_.page({pass.next, kBodiesPerSearchStep, {pass.only, /*settled=*/true}});
  for (const PageEntry& entry : page.entries) {
    found(entry.raw);
    if (pass.only) continue;
    tags_.resize(entry.seq - first_tagged_);
    tags_.back() = tag_of(chain_.recipient(entry.raw).value_or(Recipient{}));
  }
  pass.next = page.resume_after;
  if (pass.next >= pass.end || (all_synced && !page.more)) {
    done_ = pass.serves;
    pass_.reset();
    return !idle();
  }
  if (!page.more) pool_.hurry();
  return page.more;
}

void PoolSearch::note_confirmed(Minute expiry, std::uint64_t height) {
  const auto [noted, is_new] = highest_confirming_.try_emplace(expiry);
  noted->second = std::max(noted->second, height);
  if (is_new) blind_through();  // which forgets the minutes that have passed
}

std::uint64_t PoolSearch::blind_through() {
  while (!highest_confirming_.empty() && highest_confirming_.begin()->first <= pool_.expired_through())
    blind_through_ =
        std::max(blind_through_, highest_confirming_.extract(highest_confirming_.begin()).mapped());
  return blind_through_;
}

}  // namespace larkspur::store
