#include "relay/pledges/sheet_flood.hpp"

#include "larkspur/protocol/codec.hpp"

namespace larkspur {

SheetFlood::Peer* SheetFlood::find(PeerId peer, wire::RosterTag tag) {
  const auto found = peers_.find(peer);
  return found != peers_.end() && tag != 0 && tag == sheets_.tag() ? &found->second : nullptr;
}

SheetFlood::Peer& SheetFlood::enrol(PeerId peer) {
  const auto [place, is_new] = peers_.try_emplace(peer);
  if (is_new) start_over(peer, place->second);
  return place->second;
}

void SheetFlood::greeted(PeerId peer) {
  const Link& link = context_.links[peer];
  if (sheets_.tag() != 0 && link.outbound() && (link.features & wire::kSheets) != 0) enrol(peer);
}

void SheetFlood::disconnected(PeerId peer) {
  peers_.erase(peer);
  if (pusher_ == peer) pusher_.reset();
}

void SheetFlood::start_over(PeerId id, Peer& peer) {
  peer = {.theirs = peer.theirs,
          .ours = peer.ours,
          .proven = peer.proven,
          .late_until = peer.late_until,
          .pushes_until = peer.pushes_until,
          .owed_list = true,
          .owed_offer = true,
          .makers = std::vector<OfMaker>(sheets_.makers())};
  say_want(id, peer, is_shop_at_home() ? peer.ours.pace : Pace::kPrompt);
}

void SheetFlood::say_want(PeerId id, Peer& peer, Pace pace) {
  const wire::WantSheets want{sheets_.tag(), pace};
  if (std::exchange(peer.ours, want) != want) context_.links.send(id, want);
}

void SheetFlood::roster_changed() {
  holds_.clear();
  own_.reset();
  for (auto& [id, peer] : peers_) start_over(id, peer);
  for (const PeerId id : context_.links.outbound()) greeted(id);
}

void SheetFlood::publish(Time now, const wire::Sheet& sheet) {
  own_ = sheet.name.maker;
  pass_on(now, sheet);
}

void SheetFlood::pass_on(Time now, const wire::Sheet& sheet) {
  const auto [roster, maker, number] = sheet.name;
  sheets_.add(now, sheet);
  if (is_shop_at_home()) return;
  for (auto& [id, peer] : peers_) {
    if (peer.theirs.roster != roster || peer.theirs.pace == Pace::kLazy) continue;
    if (peer.theirs.pace == Pace::kPrompt || !context_.settings.listens) {
      offer_to(id, peer);
    } else if (!peer.makers[maker].offered.has(number)) {
      give(id, peer, {maker, number});
    }
  }
}

void SheetFlood::give(PeerId id, Peer& peer, Name name) {
  SheetNumbers& given = peer.makers[name.first].given;
  if (given.has(name.second) || peer.owed.size() >= 2 * tuning::kMostSheetRequests) return;
  given.add(name.second);
  peer.owed.push_back(name);
  context_.links.wake(id, Lane::kFresh);
}

void SheetFlood::offer_to(PeerId id, Peer& peer) {
  peer.owed_offer = true;
  context_.links.wake(id, Lane::kControl);
}

void SheetFlood::receive(PeerId peer, const wire::WantSheets& want) {
  Peer& state = enrol(peer);
  if (std::exchange(state.theirs, want).roster == want.roster) return;
  context_.budgets.charge(peer, Flow::kTaken, tuning::kPriceOfSheetList);
  for (OfMaker& maker : state.makers) maker.told = {};
  state.owed_list = true;
  offer_to(peer, state);
}

void SheetFlood::receive(Time now, PeerId peer, const wire::SheetOffer& offer) {
  Peer* state = find(peer, offer.roster);
  if (state == nullptr) return;
  if (std::exchange(state->listed, true) && pusher_ && pusher_ != peer)
    state->asked_from = now + context_.settings.home_offer_wait;
  for (const wire::SheetOffer::Run& run : offer.runs) {
    if (run.maker < sheets_.makers()) state->makers[run.maker].offered.add(run.highest, run.count);
  }
  if (is_asked_at_once(now, peer, *state)) ask(now, peer, *state);
}

void SheetFlood::receive(PeerId peer, const wire::GetSheet& request) {
  const auto [roster, maker, number] = request.name;
  Peer* state = find(peer, roster);
  if (state != nullptr && maker < sheets_.makers() && sheets_.numbers(maker).has(number))
    give(peer, *state, {maker, number});
}

bool SheetFlood::receive(Time now, PeerId peer, const wire::Sheet& sheet) {
  const auto [roster, maker, number] = sheet.name;
  Peer* state = find(peer, roster);
  const bool is_known = state != nullptr && maker < sheets_.makers();
  const bool is_wanted = is_known && (state->makers[maker].asked.has(number) ||
                                      (now < state->pushes_until && sheets_.takes_more(now, maker)));
  if (!is_wanted || state->makers[maker].brought.has(number)) {
    // It may have been asked for under the last roster, or pushed behind a long queue.
    const bool is_blameless = state == nullptr || state->pushes_until != kLongAgo;
    context_.budgets.charge_waste(peer, wire::encoded_size(sheet),
                                  is_blameless ? Drop::Why::kUnwanted : Drop::Why::kMisbehaved);
    return false;
  }
  state->makers[maker].brought.add(number);
  state->makers[maker].offered.add(number);
  const bool in_time = std::erase_if(state->requests, [&](const Request& each) {
                         return each.name == Name{maker, number};
                       }) > 0;
  const bool is_new = !sheets_.numbers(maker).has(number) && !sheets_.numbers(maker).is_too_old(number);
  if (is_new && !sheets_.is_genuine(sheet)) {
    holds_.erase({maker, number});
    context_.links.schedule_disconnect(peer, Drop::Why::kMisbehaved);
    return false;
  }
  if (is_new) {
    state->proven |= in_time;
    pass_on(now, sheet);
    if (pusher_ && pusher_ != peer && now - pusher_since_ > tuning::kUsualSpread &&
        !peers_.at(*pusher_).makers[maker].offered.has(number))
      peers_.at(*pusher_).late_until = now + tuning::kPromisedSpread;
  } else if (const wire::Sheet* held = sheets_.find(maker, number);
             held == nullptr || wire::encoded_size(*held) != wire::encoded_size(sheet)) {
    context_.budgets.charge_waste(peer, wire::encoded_size(sheet), Drop::Why::kUnwanted);
  }
  if (is_asked_at_once(now, peer, *state)) ask(now, peer, *state);
  return is_new;
}

SheetFlood::Rank SheetFlood::rank_of(Time now, PeerId id, const Peer& peer) const {
  const bool outbound = context_.links[id].outbound();
  if (now >= peer.late_until && (outbound || peer.proven)) return Rank::kPrompt;
  return outbound ? Rank::kLateOutbound : Rank::kLateStranger;
}

// When all outbound peers are late, the cause is here, and none should wait for a review.
bool SheetFlood::is_asked_at_once(Time now, PeerId id, const Peer& peer) const {
  const auto is_prompt = [&](const auto& each) {
    return each.second.listed && rank_of(now, each.first, each.second) == Rank::kPrompt;
  };
  const Rank rank = rank_of(now, id, peer);
  return rank == Rank::kPrompt || (rank == Rank::kLateOutbound && std::ranges::none_of(peers_, is_prompt));
}

// The newest go first, and a backlog leaves room for those that are yet to be signed.
void SheetFlood::ask(Time now, PeerId id, Peer& peer) {
  if (now < std::max(full_until_, peer.asked_from) || context_.budgets.spent(id, Flow::kTaken)) return;
  const Rank rank = rank_of(now, id, peer);
  const std::size_t most =
      rank == Rank::kLateStranger ? tuning::kFewSheetRequests : tuning::kMostSheetRequests;
  if (peer.requests.size() >= most) return;
  std::vector<std::pair<std::uint64_t, Name>> lacking;  // each with its distance from the peer's newest
  for (MakerIndex maker = 0; maker < sheets_.makers(); ++maker) {
    const OfMaker& known = peer.makers[maker];
    if (!sheets_.takes_more(now, maker)) continue;
    known.offered.without(sheets_.numbers(maker)).without(known.asked).for_each([&](std::uint64_t number) {
      lacking.push_back({known.offered.newest() - number, {maker, number}});
    });
  }
  std::ranges::sort(lacking);
  for (const auto& [distance, name] : lacking) {
    if (peer.requests.size() >= (distance < tuning::kFreshSheets ? most : tuning::kFewSheetRequests)) return;
    const auto hold = holds_.find(name);
    if (hold != holds_.end() && now < hold->second.until && hold->second.rank >= rank) continue;
    const Time overdue_at = now + context_.settings.request_timeout + context_.links.round_trip_to(id);
    if (rank != Rank::kLateStranger) holds_[name] = {rank, overdue_at};
    peer.requests.push_back({name, overdue_at});
    peer.makers[name.first].asked.add(name.second);
    context_.links.send(id, wire::GetSheet{{sheets_.tag(), name.first, name.second}});
  }
}

void SheetFlood::review(Time now) {
  if (sheets_.tag() == 0) return;
  std::erase_if(holds_, [&](const auto& each) { return each.second.until <= now; });
  for (auto& [id, peer] : peers_) {
    if (std::erase_if(peer.requests, [&](const Request& each) { return each.overdue_at <= now; }) == 0)
      continue;
    peer.late_until = now + tuning::kPromisedSpread;
    peer.proven = false;
  }
  if (is_shop_at_home()) choose_pusher(now);
  for (const Rank rank : {Rank::kPrompt, Rank::kLateOutbound, Rank::kLateStranger}) {
    for (auto& [id, peer] : peers_) {
      if (rank_of(now, id, peer) == rank) ask(now, id, peer);
    }
  }
  if (now < lazy_offers_at_) return;
  lazy_offers_at_ = now + tuning::kLazySheetOffers;
  for (auto& [id, peer] : peers_) {
    if (peer.theirs.roster == sheets_.tag()) offer_to(id, peer);
  }
}

bool SheetFlood::is_line_full() const {
  const Links& links = context_.links;
  return links.too_thin() || links.crowded() || links.queueing() >= tuning::kBackedUp;
}

// A pusher stays while it keeps up.
void SheetFlood::choose_pusher(Time now) {
  if (is_line_full()) full_until_ = now + tuning::kUsualSpread;
  std::optional<PeerId> best;
  const auto merit = [&](PeerId id) {
    const Link& link = context_.links[id];
    return std::tuple(link.stalled || now < peers_.at(id).late_until, id != pusher_,
                      link.round_trip.value_or(Duration::max()));
  };
  for (const auto& [id, peer] : peers_) {
    const bool can_push = peer.theirs.roster == sheets_.tag() && !context_.budgets.spent(id, Flow::kTaken);
    if (can_push && now >= full_until_ && (!best || merit(id) < merit(*best))) best = id;
  }
  if (std::exchange(pusher_, best) != best) pusher_since_ = now;
  for (auto& [id, peer] : peers_) {
    if (id == pusher_) peer.pushes_until = now + tuning::kPromisedSpread;
    say_want(id, peer, id == pusher_ ? Pace::kPushed : Pace::kLazy);
  }
}

std::optional<wire::Message> SheetFlood::poll_offer(PeerId peer) {
  Peer* state = find(peer, sheets_.tag());
  if (state == nullptr || state->theirs.roster != sheets_.tag() || !std::exchange(state->owed_offer, false))
    return std::nullopt;
  wire::SheetOffer offer{.roster = sheets_.tag()};
  for (MakerIndex maker = 0; maker < sheets_.makers(); ++maker) {
    OfMaker& known = state->makers[maker];
    const SheetNumbers untold = sheets_.numbers(maker).without(known.told).without(known.given);
    untold.without(known.offered).for_each([&](std::uint64_t number) {
      wire::SheetOffer::Run* last = offer.runs.empty() ? nullptr : &offer.runs.back();
      if (last != nullptr && last->maker == maker && last->highest - last->count == number) {
        ++last->count;
      } else {
        offer.runs.push_back({maker, number, 1});
      }
    });
    known.told = sheets_.numbers(maker);
  }
  // Even an empty list is news to a maker that has just started.
  if (!std::exchange(state->owed_list, false) && offer.runs.empty()) return std::nullopt;
  return offer;
}

std::optional<wire::Message> SheetFlood::poll_sheet(PeerId peer) {
  Peer* state = find(peer, sheets_.tag());
  while (state != nullptr && !state->owed.empty()) {
    const auto [maker, number] = state->owed.front();
    state->owed.erase(state->owed.begin());
    const wire::Sheet* sheet = sheets_.find(maker, number);
    if (sheet == nullptr) continue;
    const bool is_free = (context_.settings.listens || maker == own_) &&
                         sheets_.came_at(maker, number) >= context_.links[peer].opened_at;
    if (is_free || context_.budgets.try_giving_on_account(peer, wire::encoded_size(*sheet))) return *sheet;
  }
  return std::nullopt;
}

SheetFlood::Replies SheetFlood::replies(MakerIndex maker, std::uint64_t above) const {
  Replies replies;
  for (const auto& [id, peer] : peers_) {
    if (!peer.listed) continue;
    const bool claims = peer.makers[maker].offered.newest() > above;
    replies.some |= claims;
    replies.none += claims ? 0 : 1;
    replies.none_outbound += !claims && context_.links[id].outbound() ? 1 : 0;
  }
  return replies;
}

}  // namespace larkspur
