#include "relay/pledges/pledge_book.hpp"

#include "relay/containers/prefetch.hpp"

namespace larkspur {

std::optional<Position> find_entry(const Pool& pool, Fingerprint id) {
  const auto match = pool.find(id.short_id());
  if (!match || match->id == id) return match ? std::optional(match->position) : std::nullopt;
  for (const Position position : pool.find_all(id.short_id())) {
    if (entry_at(pool, position).id == id) return position;
  }
  return std::nullopt;
}

void PledgeBook::read(Time now, const Sheets& sheets) {
  while (makers_.size() < sheets.makers())
    makers_.push_back({.waiting = decltype(OfMaker::waiting)(0, hasher_)});
  for (MakerIndex maker = 0; maker < sheets.makers(); ++maker) {
    std::vector<std::uint64_t> unread;
    sheets.numbers(maker).without(makers_[maker].numbers).for_each([&](std::uint64_t number) {
      unread.push_back(number);
    });
    for (; !unread.empty(); unread.pop_back()) add(now, maker, *sheets.find(maker, unread.back()));
    drop_old(makers_[maker]);
  }
}

void PledgeBook::add(Time now, MakerIndex maker, const wire::Sheet& sheet) {
  OfMaker& own = makers_[maker];
  const wire::Sheet::Contents& contents = *sheet.contents;
  const std::uint64_t number = sheet.name.number;
  own.numbers.add(number);
  own.sheets[number] = {sheet.contents, std::vector<bool>(contents.followers.size())};
  in_passes(contents.outright, std::bind_front(&PledgeBook::prefetch, this), [&](Fingerprint id) {
    name(maker, id);
    sign(now, maker, id);
  });
  in_passes(
      contents.followers, [&](const auto& follower) { prefetch(follower.id); },
      [&](const auto& follower) { name(maker, follower.id); });
  if (const auto waited = own.lacking.extract(number))
    std::ranges::copy(waited.mapped(), std::back_inserter(to_try_));
  for (std::size_t index = contents.followers.size(); index-- > 0;)
    to_try_.push_back({maker, static_cast<std::uint16_t>(index), number});
  while (!to_try_.empty()) {
    const Follower next = to_try_.back();
    to_try_.pop_back();
    try_follower(now, next);
  }
}

void PledgeBook::name(MakerIndex maker, Fingerprint id) {
  bool is_first = false;
  payments_.update(id, [&](Payment& payment) {
    ++payment.uses;
    is_first = payment.named_by == 0;
    payment.named_by |= 1U << maker;
  });
  if (is_first) listener_.named(id);
}

void PledgeBook::sign(Time now, MakerIndex maker, Fingerprint id) {
  bool is_news = false;
  payments_.update(id, [&](Payment& payment) {
    payment.signed_by |= 1U << maker;
    is_news = payment.pledged_at == kNever && std::popcount(payment.signed_by) >= std::ssize(makers_);
    if (is_news) payment.pledged_at = now;
  });
  if (is_news) listener_.pledged(id);
  if (!is_pledged(id)) return;
  for (OfMaker& each : makers_) {
    const auto found = each.waiting.empty() ? each.waiting.end() : each.waiting.find(id);
    if (found == each.waiting.end()) continue;
    to_try_.push_back(found->second);
    each.waiting.erase(found);
  }
}

void PledgeBook::try_follower(Time now, Follower follower) {
  OfMaker& own = makers_[follower.maker];
  const auto sheet = own.sheets.find(follower.sheet);
  if (sheet == own.sheets.end()) return;
  const auto& [id, sheets_back, place] = sheet->second.contents->followers[follower.index];
  if (sheets_back >= follower.sheet) return;
  const auto earlier = own.sheets.find(follower.sheet - sheets_back);
  if (earlier == own.sheets.end()) return own.lacking[follower.sheet - sheets_back].push_back(follower);

  const wire::Sheet::Contents& contents = *earlier->second.contents;
  const bool follows_too = place >= wire::Sheet::kFirstFollower;
  const std::size_t index = place % wire::Sheet::kFirstFollower;
  if (index >= (follows_too ? contents.followers.size() : contents.outright.size())) return;
  const Fingerprint leader = follows_too ? contents.followers[index].id : contents.outright[index];
  if ((follows_too && !earlier->second.counts[index]) || !is_pledged(leader)) {
    Follower& waiting = own.waiting[leader];
    if (waiting.sheet <= follower.sheet) waiting = follower;
    return;
  }
  sheet->second.counts[follower.index] = true;
  sign(now, follower.maker, id);
}

void PledgeBook::drop_old(OfMaker& maker) {
  const auto is_old = [&](std::uint64_t number) { return maker.numbers.is_too_old(number); };
  while (!maker.lacking.empty() && is_old(maker.lacking.begin()->first))
    maker.lacking.erase(maker.lacking.begin());
  for (; !maker.sheets.empty() && is_old(maker.sheets.begin()->first);
       maker.sheets.erase(maker.sheets.begin())) {
    drop(maker.sheets.begin()->second);
    if (++maker.dropped % tuning::kSheetsPerReview == 0)
      boost::unordered::erase_if(maker.waiting, [&](const auto& each) { return is_old(each.second.sheet); });
  }
}

void PledgeBook::drop(const ReadSheet& sheet) {
  std::vector<Fingerprint> ids = sheet.contents->outright;
  for (const wire::Sheet::Follower& follower : sheet.contents->followers) ids.push_back(follower.id);
  release(ids);
}

void PledgeBook::release(const std::vector<Fingerprint>& ids) {
  in_passes(
      ids, std::bind_front(&PledgeBook::prefetch, this),
      [&](Fingerprint id) {
        if (payments_.get(id).uses == 1) pool_.prefetch_match(id.short_id());
      },
      [&](Fingerprint id) { release(id); });
}

void PledgeBook::release(Fingerprint id) {
  payments_.update(id, [&](Payment& payment) {
    if (--payment.uses > 0) return;
    const auto position = payment.pledged_at != kNever ? find_entry(pool_, id) : std::nullopt;
    if (position && !is_settled(entry_at(pool_, *position).fate)) {
      payment.uses = 1;
      outlasting_.push(id);
    } else {
      payment = {};
    }
  });
}

void PledgeBook::start_over() {
  for (const OfMaker& maker : std::exchange(makers_, {})) {
    for (const auto& [number, sheet] : maker.sheets) drop(sheet);
  }
  for (const Fingerprint id : outlasting_) payments_.update(id, [](Payment& each) { each.named_by = 0; });
}

void PledgeBook::review() {
  const auto reviews = static_cast<std::size_t>(tuning::kPromisedSpread / tuning::kReviewInterval);
  std::vector<Fingerprint> ids((outlasting_.size() + reviews - 1) / reviews);
  for (Fingerprint& id : ids) id = outlasting_.pop().value();
  release(ids);
}

Time PledgeBook::pledged_since(Fingerprint id) const {
  const Payment* payment = payments_.find(id);
  return payment != nullptr ? payment->pledged_at : kNever;
}

unsigned PledgeBook::named_by(Fingerprint id) const {
  const Payment* payment = payments_.find(id);
  return payment != nullptr ? payment->named_by : 0;
}

}  // namespace larkspur
