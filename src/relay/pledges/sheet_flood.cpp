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

void SheetFlood::start_over(PeerId id, Peer& peer) {
  peer = {.theirs = peer.theirs,
          .ours = peer.ours,
          .proven = peer.proven,
          .late_until = peer.late_until,
          .owed_list = true,
          .owed_offer = true,
          .makers = std::vector<OfMaker>(sheets_.makers())};
  say_want(id, peer, peer.ours.promptly || !is_shop_at_home());
}

void SheetFlood::say_want(PeerId id, Peer& peer, bool promptly) {
  const wire::WantSheets want{sheets_.tag(), promptly};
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
  sheets_.add(now, sheet);
  offer_to_all(/*lazy_too=*/false);
}

void SheetFlood::receive(PeerId peer, const wire::WantSheets& want) {
  Peer& state = enrol(peer);
  if (std::exchange(state.theirs, want).roster == want.roster) return;
  context_.budgets.charge(peer, Flow::kTaken, tuning::kPriceOfSheetList);
  for (OfMaker& maker : state.makers) maker.told = {};
  state.owed_list = state.owed_offer = true;
  context_.links.wake(peer, Lane::kControl);
}

void SheetFlood::receive(Time now, PeerId peer, const wire::SheetOffer& offer) {
  Peer* state = find(peer, offer.roster);
  if (state == nullptr) return;
  state->listed = true;
  for (const wire::SheetOffer::Run& run : offer.runs) {
    if (run.maker < sheets_.makers()) state->makers[run.maker].offered.add(run.highest, run.count);
  }
  if (is_asked_at_once(now, peer, *state)) ask(now, peer, *state);
}

void SheetFlood::receive(PeerId peer, const wire::GetSheet& request) {
  const auto [roster, maker, number] = request.name;
  Peer* state = find(peer, roster);
  if (state == nullptr || maker >= sheets_.makers() || !sheets_.numbers(maker).has(number) ||
      state->makers[maker].given.has(number) || state->owed.size() >= 2 * tuning::kMostSheetRequests)
    return;
  state->makers[maker].given.add(number);
  state->owed.emplace_back(maker, number);
  context_.links.wake(peer, Lane::kFresh);
}

bool SheetFlood::receive(Time now, PeerId peer, const wire::Sheet& sheet) {
  const auto [roster, maker, number] = sheet.name;
  Peer* state = find(peer, roster);
  if (state == nullptr || maker >= sheets_.makers() || !state->makers[maker].asked.has(number) ||
      state->makers[maker].brought.has(number)) {
    // It may have been asked for under the last roster.
    context_.budgets.charge_waste(peer, wire::encoded_size(sheet),
                                  state == nullptr ? Drop::Why::kUnwanted : Drop::Why::kMisbehaved);
    return false;
  }
  state->makers[maker].brought.add(number);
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
    sheets_.add(now, sheet);
    offer_to_all(/*lazy_too=*/false);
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
  if (context_.budgets.spent(id, Flow::kTaken)) return;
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
  for (const Rank rank : {Rank::kPrompt, Rank::kLateOutbound, Rank::kLateStranger}) {
    for (auto& [id, peer] : peers_) {
      if (rank_of(now, id, peer) == rank) ask(now, id, peer);
    }
  }
  if (is_shop_at_home()) choose_prompt_offerers(now);
  if (now < lazy_offers_at_) return;
  lazy_offers_at_ = now + tuning::kLazySheetOffers;
  offer_to_all(/*lazy_too=*/true);
}

// The oldest links whose far ends have our roster, and of those first the ones that answer in time.
void SheetFlood::choose_prompt_offerers(Time now) {
  std::size_t chosen = 0;
  for (const bool are_late : {false, true}) {
    for (const PeerId id : context_.links.outbound()) {
      Peer* peer = find(id, sheets_.tag());
      if (peer != nullptr && are_late == (now < peer->late_until || context_.links[id].stalled))
        say_want(id, *peer, peer->theirs.roster == sheets_.tag() && chosen++ < tuning::kPromptOfferers);
    }
  }
}

void SheetFlood::offer_to_all(bool lazy_too) {
  if (is_shop_at_home() && !lazy_too) return;
  for (auto& [id, peer] : peers_) {
    if (peer.theirs.roster != sheets_.tag() || !(lazy_too || peer.theirs.promptly)) continue;
    peer.owed_offer = true;
    context_.links.wake(id, Lane::kControl);
  }
}

std::optional<wire::Message> SheetFlood::poll_offer(PeerId peer) {
  Peer* state = find(peer, sheets_.tag());
  if (state == nullptr || state->theirs.roster != sheets_.tag() || !std::exchange(state->owed_offer, false))
    return std::nullopt;
  wire::SheetOffer offer{.roster = sheets_.tag()};
  for (MakerIndex maker = 0; maker < sheets_.makers(); ++maker) {
    OfMaker& known = state->makers[maker];
    const SheetNumbers untold = sheets_.numbers(maker).without(known.told);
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
