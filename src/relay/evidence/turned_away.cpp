#include "relay/evidence/turned_away.hpp"

#include <algorithm>
#include <utility>

#include "larkspur/protocol/tuning.hpp"
#include "tx/validity.hpp"

namespace larkspur {

std::size_t TurnedAway::size_of(const Kept& kept) {
  std::size_t bytes = 0;
  for (const RawTx& spend : kept.spends) bytes += spend.size() + tuning::kOverheadOfTurnedAway;
  return bytes;
}

bool TurnedAway::is_genuine(const RawTx& spend) const {
  return validate(chain_, spend, {.earliest = 0, .latest = UINT32_MAX}).has_value();
}

TurnedAway::News TurnedAway::add(Kept& kept, const RawTx& spend) const {
  auto& spends = kept.spends;
  const auto is_copy = [&](const RawTx& each) { return std::ranges::equal(each.bytes(), spend.bytes()); };
  const auto expiry = [](const RawTx& each) { return each.header().expiry; };
  if (std::ranges::any_of(spends, is_copy)) return News::kNone;
  if (!spends.empty() && !is_genuine(spend)) return News::kForgery;
  if (spends.size() == 1 && !is_genuine(spends[0])) spends.clear();
  // Where an id does not cover all bytes, one transaction may have several forms.
  if (std::ranges::find(spends, spend.id(), &RawTx::id) != spends.end()) return News::kNone;
  // Peers may have used the offer up on an entry that has since expired, so any further spend renews it.
  if (spends.size() == 2 && expiry(spend) <= expiry(spends[1])) return News::kDispute;
  if (spends.size() == 2) spends.pop_back();
  spends.push_back(spend);
  if (spends.size() == 1) return News::kNone;
  if (expiry(spends[0]) < expiry(spends[1])) std::swap(spends[0], spends[1]);
  return News::kDispute;
}

TurnedAway::News TurnedAway::keep(const RawTx& spend, std::uint64_t place) {
  const wire::Contest contest = wire::contest_of(spend.header());
  const auto [found, is_new] = kept_.try_emplace(contest);
  if (is_new) order_.push(contest);
  Kept& kept = found->second;
  bytes_ -= size_of(kept);
  const News news = add(kept, spend);
  bytes_ += size_of(kept);
  if (news == News::kDispute) {
    log_.erase(std::exchange(kept.place, place));
    log_.emplace(place, contest);
  }
  for (; bytes_ > tuning::kRoomForTurnedAway; order_.pop()) {
    const auto oldest = kept_.find(order_.front());
    bytes_ -= size_of(oldest->second);
    log_.erase(oldest->second.place);
    kept_.erase(oldest);
  }
  return news;
}

void TurnedAway::clear() {
  if (empty()) return;
  kept_ = decltype(kept_)(0, kept_.hash_function());
  order_ = {};
  log_.clear();
  bytes_ = 0;
}

Minute TurnedAway::until(const wire::Contest& contest) const {
  const auto found = kept_.find(contest);
  return found != kept_.end() && found->second.spends.size() == 2 ? found->second.spends[1].header().expiry
                                                                  : 0;
}

const RawTx& TurnedAway::rival_to(const wire::Contest& contest, Fingerprint against) const {
  const auto& spends = kept_.at(contest).spends;
  return spends[0].id().fingerprint() != against ? spends[0] : spends[1];
}

std::uint64_t TurnedAway::read(std::uint64_t from, std::uint64_t to, wire::Disputes& page) const {
  for (auto line = log_.lower_bound(from); line != log_.end() && line->first < to; ++line) {
    if (page.disputes.size() >= wire::kMaxWanted) return line->first;
    page.disputes.push_back({line->second, until(line->second)});
  }
  return to;
}

}  // namespace larkspur
