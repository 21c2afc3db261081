#include "relay/catch_up/sync.hpp"

#include <boost/hana/functional/overload.hpp>

namespace larkspur {

Sync::Sync(Time now, Context context, Admission& admission, Fluff& fluff)
    : context_(context),
      admission_(admission),
      fluff_(fluff),
      resync_hints_(context),
      tally_checker_(context, resync_hints_),
      tally_sender_(now, context),
      catch_up_(context, admission.summary(), fluff.fetcher(), resync_hints_),
      catch_up_server_(context, admission.summary()),
      missed_(context),
      confirmed_server_(context) {}

void Sync::connected(Time now, PeerId peer) {
  tally_checker_.connected(peer);
  tally_sender_.connected(peer);
  catch_up_.connected(now, peer);
  catch_up_server_.reset(peer);
  missed_.connected(peer);
  confirmed_server_.connected(peer);
}

void Sync::disconnected(PeerId peer) {
  missed_.disconnected(peer);
  catch_up_server_.reset(peer);
}

void Sync::offered(Time now, PeerId peer, wire::Offer&& offer) {
  if (offer.kind >= wire::Offer::Kind::kPage) return catch_up_.page(now, peer, std::move(offer));
  const bool expected = offer.kind == wire::Offer::Kind::kItemized && fluff_.subscriptions().by_slices() &&
                        tally_checker_.itemized(now, peer, offer);
  fluff_.offered(now, peer, std::move(offer), expected);
}

void Sync::receive(Now now, PeerId peer, wire::Message&& message) {
  const Time time = now.time;
  std::visit(boost::hana::overload(
                 [&](wire::Subscribe& subscription) { tally_sender_.subscribe(peer, subscription.tallies); },
                 [&](wire::Offer& offer) { offered(time, peer, std::move(offer)); },
                 [&](wire::Tally& tally) {
                   if (fluff_.subscriptions().to(peer).tallies)
                     tally_checker_.received(time, peer, std::move(tally));
                 },
                 [&](wire::Itemize& itemize) { tally_sender_.itemize(peer, itemize); },
                 [&](wire::GetSummary&) { catch_up_server_.send_summary(time, peer); },
                 [&](wire::Summary& theirs) {
                   catch_up_.summary(time, peer, theirs,
                                     admission_.unexpired(ExpiryRange::from_peer(now.minute)));
                   fluff_.subscriptions().distances_changed();
                 },
                 [&](wire::Digests& digests) { catch_up_server_.digests(time, peer, std::move(digests)); },
                 [&](wire::NextPage&) { catch_up_server_.next_page(peer); },
                 [&](wire::GetConfirmed& request) { confirmed_server_.request(peer, std::move(request)); },
                 [&](wire::MoreConfirmed&) { missed_.ask_again(peer); },
                 [&](wire::ResyncHint&) {
                   catch_up_.want(time, peer);
                   missed_.ask_again(peer);
                 },
                 [](const auto&) {}),
             message);
}

void Sync::admitted(Time now, const Outcome& outcome) {
  using enum Outcome::Kind;
  const Candidate& candidate = outcome.candidate;
  if (outcome.kind == kAppended) tally_checker_.appended(now, outcome.position);
  if (candidate.source == Candidate::Source::kConfirmed) confirmed_server_.gained();
  if (!candidate.from || outcome.kind == kDeclined) return;
  if (outcome.kind == kNoRoom) return catch_up_.want(now, *candidate.from);
  if (candidate.source == Candidate::Source::kCatchUp) catch_up_.gained(now, *candidate.from);
}

void Sync::confirmed_answered(Time now, PeerId peer, std::size_t gained, bool last) {
  missed_.answered(now, peer, gained, last);
}

void Sync::block_added(Now now, const Block& block) {
  for (const TxId& id : block.confirmed) {
    if (block.history || context_.pool.find(id)) continue;
    missed_.add({block.height, id, ExpiryRange::from_peer(now.minute).latest});
    if (admission_.rejects().forget_confirmed(id)) missed_.hurry();
  }
}

// Catch-up compares open entries, so it finds what is open again at one end of a link and missing at the
// other. Either end may hear of the reorganisation last, so each asks for a catch-up in both directions.
void Sync::rolled_back(Time now, const Rollback& rollback) {
  missed_.forget_above(rollback.height);
  hint_everyone();
  catch_up_with_everyone(now);
}

void Sync::hint_everyone() {
  for (const PeerId peer : context_.links.all()) resync_hints_.owe(peer);
}

void Sync::catch_up_with_everyone(Time now) {
  for (const PeerId peer : context_.links.all()) catch_up_.want(now, peer);
}

std::optional<wire::Message> Sync::poll_backlog(PeerId peer) {
  if (auto page = catch_up_server_.poll_page(peer)) return page;
  if (auto bodies = fluff_.poll_backlog(peer)) return bodies;
  return confirmed_server_.poll_answer(peer);
}

void Sync::tick(Time now) {
  tally_checker_.tick(now);
  tally_sender_.tick(now);
}

void Sync::review(Time now) {
  // Every feed is past an entry that is open again, and catch-up has been leaving it out.
  if (admission_.poll_revived()) hint_everyone();
  for (const PeerId peer : admission_.rejects().poll_missed(now)) catch_up_.want(now, peer);
  catch_up_.review(now, ExpiryRange::from_peer(admission_.minute()).latest);
  const Fetcher& fetcher = fluff_.fetcher();
  const bool behind = fetcher.behind(now);
  tally_checker_.set_behind(behind && !fetcher.paused());
  resync_hints_.review(now, behind || catch_up_.gaining(now));
  catch_up_server_.review(now);
  missed_.review(now, admission_.minute(), catch_up_);
  confirmed_server_.review(now);
}

}  // namespace larkspur
