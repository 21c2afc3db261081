#include "relay/stem/stem_intake.hpp"

#include "larkspur/protocol/codec.hpp"
#include "relay/stem/ladder.hpp"

namespace larkspur {

// A stem is free at a public node, whatever becomes of it. Strangers can replay one through an honest relay.
void StemIntake::take_stem(Now now, PeerId peer, const wire::Stem& stem) {
  if (!context_.settings.listens) return context_.budgets.charge_waste(peer, wire::encoded_size(stem));
  // At a node that is behind, a public peer's stem has waited for longer than that peer does.
  if (context_.links.too_thin() && context_.links[peer].listens && !context_.links[peer].quiet) return;
  Objections declined;
  for (const RawTx& raw : stem.transactions) {
    if (context_.links[peer].leaving) return;
    // Whoever sent it has a timer on it, and other ways.
    const auto whose = stems_.queues.takes_from(now.time, peer, raw.size());
    // Asked before the signature is checked, or one stem sent over and over would cost a check each time.
    const auto objection = admission_.objection_to_stem(now, raw, stem.hops == 0);
    if (objection) declined[*objection].insert(raw.id().short_id());
    if (objection || !whose || !stems_.embargo->admits(peer, raw.header(), stem.hops)) continue;
    const auto transaction = admission_.check_stem(peer, raw);
    if (!transaction) continue;
    const Sender sender = transaction->sender();
    if (stems_.embargo->bytes_of(sender) > admission_.policy().most_in_stems(sender) &&
        !ledger_.confirmed(raw.id()))
      continue;
    const auto next = stems_.routes->next_hop(now.time, peer, raw.header(), stem.hops);
    // Only small networks have loops. Elsewhere this would be one more way to probe for a stem.
    const bool looped = !stems_.first_hops().are_quiet() && stems_.embargo->has_looped(raw.id(), stem.hops);
    if (next && !looped && stems_.embargo->make_room(now.time, peer, raw.header())) {
      stems_.embargo->hold(now.time, peer, stem.hops, *next, *transaction);
      if (stems_.embargo->may_pass_on(next->peer, raw.id()))
        stems_.queues.send(now.time, *next, *transaction, *whose);
    } else {
      stems_.own->launch(now, *transaction);
    }
  }
  decline(peer, declined);
}

// The proxy hides the sender already, so the stem ends here. Nothing is held for a visitor, and so there is
// nothing that one could use up. Only a forgery, or a transaction that the pool then takes, costs a check.
bool StemIntake::receive_visit(Now now, const wire::Stem& stem) {
  for (const RawTx& raw : stem.transactions) {
    if (!context_.settings.listens || !raw.readable()) return false;
    if (!admission_.would_take(now, raw.header())) continue;
    const auto transaction = validate(chain_, raw, admission_.acceptable(now));
    if (!transaction) return false;
    admission_.confirmed(raw.id()) ? admission_.keep(now, *transaction)
                                   : stems_.own->launch(now, *transaction);
  }
  return true;
}

// Without quiet links, a sender hands its hop a launch if its own pool has the payment, as after a restart.
void StemIntake::decline_held(PeerId peer, const wire::Bodies& bodies) {
  if (bodies.ends != wire::Bodies::Ends::kLaunch || context_.links[peer].listens) return;
  Objections declined;
  for (const RawTx& raw : bodies.transactions) {
    if (context_.pool.find(raw.id())) declined[wire::Declined::Why::kHeld].insert(raw.id().short_id());
  }
  decline(peer, declined);
}

// Only a sender has a use for the answer. Strangers could make a relay draw any number of them.
void StemIntake::decline(PeerId peer, const Objections& objections) {
  if (context_.links[peer].listens || (context_.links[peer].features & wire::kDeclines) == 0) return;
  for (const auto& [why, ids] : objections)
    context_.links.send(peer, wire::Declined{why, {ids.begin(), ids.end()}});
}

// A gateway is its guest's first hop.
std::optional<Duration> StemIntake::pass_on_for_guest(Time now, const Transaction& payment) {
  constexpr PeerId kNoLink{std::numeric_limits<std::underlying_type_t<PeerId>>::max()};
  const auto next = stems_.routes->next_hop(now, kNoLink, payment.header(),
                                            static_cast<std::uint8_t>(context_.settings.stem_hops - 1));
  if (!next) return std::nullopt;
  stems_.queues.send(now, *next, payment, StemQueues::Whose::kBulk);
  return sender_wait(context_, *next, /*quiet=*/true);
}

void StemIntake::launch_overdue(Now now, const Transaction& stem) {
  if (stem.expiry() <= now.minute) return;
  const auto position = context_.pool.find(stem.id());
  position ? fluff_.feed().launch(now.time, *position) : stems_.own->launch(now, stem);
}

bool StemIntake::would_check(Now now, PeerId from, const RawTx& raw, bool as_stem) const {
  if (!context_.links.is_open(from) || !admission_.would_take(now, raw.header())) return false;
  if (context_.links[from].quiet && (!as_stem || context_.links[from].outbound())) return false;
  return !as_stem ||
         (context_.settings.listens && stems_.embargo->admits(from, raw.header(), wire::kMaxStemHops));
}

}  // namespace larkspur
