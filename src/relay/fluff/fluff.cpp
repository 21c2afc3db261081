#include "relay/fluff/fluff.hpp"

namespace larkspur {

Fluff::Fluff(Context context, Admission& admission)
    : context_(context),
      admission_(admission),
      feed_(context),
      fetcher_(context, feed_, admission.rejects(), admission.quarantine()),
      subscriptions_(context) {}

void Fluff::connected(Time now, PeerId peer) {
  feed_.connected(now, peer);
  fetcher_.connected(peer);
  subscriptions_.connected(now, peer);
  subscriptions_.revise(now);
}

void Fluff::disconnected(Time now, PeerId peer) {
  feed_.disconnected(peer);
  fetcher_.disconnected(now, peer);
  subscriptions_.revise(now);
}

void Fluff::receive(Time now, PeerId peer, const wire::Message& message) {
  if (const auto* request = std::get_if<wire::Request>(&message)) feed_.request(now, peer, *request);
  if (const auto* lacked = std::get_if<wire::NotFound>(&message)) fetcher_.not_found(now, peer, *lacked);
  if (const auto* question = std::get_if<wire::GetFullIds>(&message))
    feed_.send_full_ids(now, peer, *question);
  if (const auto* subscription = std::get_if<wire::Subscribe>(&message)) {
    feed_.subscribe(now, peer, *subscription);
    subscriptions_.heard_lag(peer, subscription->lag_centiseconds);
  }
}

Duration Fluff::patience(Time now, PeerId peer, const wire::Offer& offer) const {
  if (!subscriptions_.by_slices()) return {};
  wire::Slices slices = 0;
  for (const ShortId id : offer.short_ids) slices |= wire::slice_of(id);
  for (const TxId& id : offer.ids) {
    // The full id behind a short id that we hold clears up a collision, and has been waited for already.
    if (!context_.pool.find(id.short_id())) slices |= wire::slice_of(id.short_id());
  }
  const wire::Subscribe& subscription = subscriptions_.to(peer);
  slices &= ~(subscription.offer | subscriptions_.pushed_by(now, peer));
  return slices == 0 ? Duration{} : tuning::kUnsubscribedWait;
}

void Fluff::offered(Time now, PeerId peer, wire::Offer&& offer, bool expected) {
  const Time ask_from = expected ? now : now + patience(now, peer, offer);
  fetcher_.offered(now, peer, std::move(offer), ask_from);
}

bool Fluff::excuse_repeat(PeerId peer) {
  Link& link = context_.links[peer];
  const Position next = std::max(link.repeats_excused, context_.pool.begin());
  if (link.direction != Direction::kInbound || next >= context_.pool.end()) return false;
  link.repeats_excused = next + 1;
  return true;
}

std::optional<Candidate> Fluff::arrived(Time now, PeerId peer, RawTx&& raw) {
  const TxId& id = raw.id();
  const bool in_its_slices = (wire::slice_of(id.short_id()) & subscriptions_.pushed_by(now, peer)) != 0;
  const Fetcher::Answer answer = fetcher_.arrived(now, peer, id, in_its_slices);
  const auto held = context_.pool.find(id);
  const bool invited = in_its_slices || answer.asked;
  if (held || admission_.quarantine().holds(id) || (subscriptions_.by_slices() && !invited)) {
    if (held) feed_.holds(peer, *held);
    if (!invited && !excuse_repeat(peer)) context_.links.wasted(now, peer, raw.size());
    return std::nullopt;
  }
  return Candidate{.raw = std::move(raw),
                   .source = answer.backlog ? Candidate::Source::kCatchUp : Candidate::Source::kFluff,
                   .from = peer,
                   .may_wait = true,
                   .pushed = !answer.asked,
                   .announcers = answer.announcers};
}

void Fluff::admitted(Time now, const Outcome& outcome, Upload upload) {
  using enum Candidate::Source;
  const auto& [kind, position, candidate] = outcome;
  const TxId& id = candidate.raw.id();
  const std::optional<PeerId> from = candidate.from;
  if (kind == Outcome::Kind::kNoRoom) return;
  if (kind == Outcome::Kind::kDeclined) {
    fetcher_.cross_off(now, id);
    if (from && admission_.rejects().resting(now, *from)) subscriptions_.pushed_spam(*from);
    return;
  }
  if (candidate.source == kFluff || candidate.source == kStem) ++fresh_deliveries_;
  if (kind == Outcome::Kind::kWaiting) return;
  feed_.appended(now);
  fetcher_.cross_off(now, id);
  if (candidate.source == kStem) feed_.launch(now, position, upload);
  if (candidate.handed_to) feed_.holds(*candidate.handed_to, position);
  if (from && !subscriptions_.by_slices()) {
    feed_.holds(*from, position);
  } else if (from && candidate.source == kFluff) {
    subscriptions_.delivered(*from, id.short_id());
  }
}

void Fluff::reconsider(Time now) {
  for (auto& [peer, offer] : admission_.rejects().reconsider(now, admission_.expired_through()))
    fetcher_.ask_again(now, peer, std::move(offer));
}

std::optional<wire::Message> Fluff::poll_fresh(Time now, PeerId peer) {
  if (auto bodies = admission_.quarantine().poll_handed(peer)) return bodies;
  return feed_.poll_fresh(now, peer);
}

void Fluff::tick(Time now) {
  fetcher_.tick(now);
  feed_.tick(now);
}

Time Fluff::deadline() const { return std::min(fetcher_.deadline(), feed_.deadline()); }

void Fluff::prefetch(PeerId peer) const {
  fetcher_.prefetch(peer);
  subscriptions_.prefetch(peer);
  if (!subscriptions_.by_slices()) feed_.prefetch(peer);
}

void Fluff::review(Time now, bool caught_up) {
  fetcher_.set_paused(!admission_.has_room());
  subscriptions_.review(now, caught_up);
  if (admission_.rejects().second_look_due(now)) reconsider(now);
}

}  // namespace larkspur
