#include "relay/fluff.hpp"

#include <boost/hana/functional/overload.hpp>

namespace larkspur {
namespace {

// A home node has no reason to hurry after an offer that it never subscribed to, and one reason not to:
// that is how a peer that swallowed a stem would make its sender fluff it.
constexpr Duration kUnsubscribedPatience = 4s;

// How many excuses for a needless push a peer can save up: five seconds of the network's peak.
constexpr Position kMostExcuses = 16'384;

// Of the bodies that are declined anyway, one in so many is checked, which finds out a peer that forges them.
constexpr std::size_t kSpotChecks = 16;

}  // namespace

Fluff::Fluff(Time now, Context context, Pool& pool, const Chain& chain, const Ledger& ledger)
    : context_(context),
      pool_(pool),
      chain_(chain),
      ledger_(ledger),
      summary_(context.pool),
      policy_(chain.make_policy({context.settings, pool, ledger, *this, context.random.table_salt()})),
      declined_(context, *policy_),
      feed_(context),
      hearsay_(context),
      fetcher_(context, feed_, declined_, hearsay_),
      subscriptions_(context),
      nudges_(context),
      tally_checker_(context, nudges_),
      tally_sender_(now, context),
      catch_up_(context, summary_, fetcher_, nudges_),
      catch_up_server_(context, summary_),
      missed_(context),
      confirmed_server_(context) {
  policy_->reload();
}

ExpiryRange Fluff::acceptable(Minute now) const {
  ExpiryRange range = ExpiryRange::from_peer(now);
  range.earliest = std::max(range.earliest, context_.pool.expired_through() + 1);
  return range;
}

std::optional<Transaction> Fluff::check(Now now, PeerId peer, RawTx raw) {
  auto checked = validate(chain_, std::move(raw), acceptable(now.minute));
  if (checked) return std::move(*checked);
  if (checked.error() != Invalid::kBadExpiry) context_.links.condemn(peer, Drop::Why::kMisbehaved);
  return std::nullopt;
}

// What can't be read is left for `check` to condemn. What is confirmed may join the log, already settled.
Verdict Fluff::verdict(const RawTx& raw) const {
  return !raw.readable() || ledger_.confirmed(raw.id()) ? Verdict::kAccept : policy_->judge(raw.header());
}

void Fluff::set_fate(Position position, Fate fate) {
  const PoolEntry entry = entry_at(pool_, position);
  if (entry.fate == fate) return;
  if (entry.fate == Fate::kOpen) summary_.removed(entry);
  if (fate == Fate::kOpen) summary_.added(position, entry.id, entry.expiry);
  revived_ |= entry.fate == Fate::kUnaffordable && fate == Fate::kOpen;
  pool_.settle(position, fate);
}

std::optional<Transaction> Fluff::check_stem(Now now, PeerId peer, RawTx raw) {
  // A declined stem is not held against the peer, since strangers can replay one through an honest relay.
  if (ledger_.confirmed(raw.id()) || verdict(raw) != Verdict::kAccept) return std::nullopt;
  return check(now, peer, std::move(raw));
}

bool Fluff::has_room() const {
  return context_.pool.bytes() + hearsay_.bytes() + chain_.traits().max_size <= context_.settings.pool_bytes;
}

Position Fluff::append(Time now, const Transaction& transaction, bool backlog) {
  const Position position = context_.pool.end();
  tally_checker_.appending(now);
  pool_.append(transaction, backlog);
  summary_.added(position, transaction.id().fingerprint(), transaction.expiry());
  policy_->appended(position, transaction.header());
  feed_.appended(now);
  fetcher_.cross_off(now, transaction.id());
  return position;
}

void Fluff::launch(Time now, const Transaction& transaction, Upload upload) {
  const Pool& pool = context_.pool;
  if (!has_room() || transaction.expiry() <= pool.expired_through() || pool.find(transaction.id())) return;
  if (hearsay_.holds(transaction.id())) return;
  end_wait_of(now, transaction.sender());
  if (ledger_.confirmed(transaction.id()) || verdict(transaction.raw()) != Verdict::kAccept) return;
  ++fresh_deliveries_;
  feed_.launch(now, append(now, transaction, false), upload);
}

void Fluff::set_aside(Time now, const Transaction& transaction) {
  if (transaction.expiry() > context_.pool.expired_through()) append(now, transaction, /*backlog=*/true);
}

void Fluff::expire(Time now, const ExpiryClock& clock) {
  Pool& pool = pool_;
  minute_ = clock.minute();
  if (pool.bring_back(minute_)) {
    summary_.recount();
    policy_->reload();
    // Every feed is past them, and ours may be the only pool that has them.
    for (const PeerId peer : context_.links.all()) nudges_.owe(peer);
  }
  clock.on_probation(now) ? pool.set_aside(minute_) : pool.expire(minute_);
  summary_.expire(minute_);
  policy_->expired(minute_);
  reconsider(now);
}

void Fluff::settle(Now now, const Block& block) {
  policy_->block_added(block);
  for (const TxId& id : block.confirmed) {
    if (block.history || context_.pool.find(id)) continue;
    missed_.add({block.height, id, ExpiryRange::from_peer(now.minute).latest});
    if (declined_.forget_confirmed(id)) missed_.hurry();
  }
  reconsider(now.time);
}

// Catch-up compares open entries, so it finds what is open again at one end of a link and missing at the
// other. Either end may hear of the reorganisation last, so each asks for a catch-up in both directions.
void Fluff::unsettle(Time now, const Rollback& rollback) {
  policy_->rolled_back(rollback);
  missed_.forget_above(rollback.height);
  declined_.forget_all(now);
  for (const PeerId peer : context_.links.all()) nudges_.owe(peer);
  catch_up_with_everyone(now);
}

void Fluff::reconsider(Time now) {
  // Every feed is past an entry that is open again, and catch-up has been leaving it out.
  if (std::exchange(revived_, false)) {
    for (const PeerId peer : context_.links.all()) nudges_.owe(peer);
  }
  const Minute expired = std::max(minute_, context_.pool.expired_through());
  for (auto& [peer, offer] : declined_.reconsider(now, expired))
    fetcher_.ask_again(now, peer, std::move(offer));
}

void Fluff::catch_up_with_everyone(Time now) {
  for (const PeerId peer : context_.links.all()) catch_up_.want(now, peer);
}

void Fluff::connected(Time now, PeerId peer) {
  context_.links[peer].repeats_excused = context_.pool.end();
  feed_.connected(now, peer);
  hearsay_.connected(peer);
  fetcher_.connected(peer);
  declined_.connected(peer);
  subscriptions_.connected(now, peer);
  tally_checker_.connected(peer);
  tally_sender_.connected(peer);
  catch_up_.connected(now, peer);
  catch_up_server_.reset(peer);
  missed_.connected(peer);
  confirmed_server_.connected(peer);
  subscriptions_.revise(now);
}

void Fluff::disconnected(Time now, PeerId peer) {
  feed_.disconnected(peer);
  hearsay_.disconnected(peer);
  fetcher_.disconnected(now, peer);
  declined_.disconnected(peer);
  missed_.disconnected(peer);
  catch_up_server_.reset(peer);
  subscriptions_.revise(now);
}

Duration Fluff::patience(Time now, PeerId peer, const wire::Offer& offer) {
  if (!subscriptions_.by_slices()) return {};
  if (offer.kind == wire::Offer::Kind::kItemized && tally_checker_.itemized(now, peer, offer)) return {};
  wire::Slices slices = 0;
  for (const ShortId id : offer.short_ids) slices |= wire::slice_of(id);
  for (const TxId& id : offer.ids) {
    // The full id behind a short id that we hold clears up a collision, and has been waited for already.
    if (!context_.pool.find(id.short_id())) slices |= wire::slice_of(id.short_id());
  }
  const wire::Subscribe& subscription = subscriptions_.to(peer);
  slices &= ~(subscription.offer | subscriptions_.pushed_by(now, peer));
  return slices == 0 ? Duration{} : kUnsubscribedPatience;
}

void Fluff::offered(Time now, PeerId peer, wire::Offer&& offer) {
  if (offer.kind >= wire::Offer::Kind::kPage) return catch_up_.page(now, peer, std::move(offer));
  const Time ask_from = now + patience(now, peer, offer);
  fetcher_.offered(now, peer, std::move(offer), ask_from);
}

bool Fluff::excuse_repeat(PeerId peer) {
  Link& link = context_.links[peer];
  const Position end = context_.pool.end();
  if (link.direction != Direction::kInbound || link.repeats_excused >= end) return false;
  link.repeats_excused = std::max(link.repeats_excused + 1, end - std::min(end, kMostExcuses));
  return true;
}

void Fluff::decline(Now now, PeerId peer, const RawTx& raw, Verdict verdict) {
  declined_.add(now.time, peer, raw.header(), verdict);
  fetcher_.cross_off(now.time, raw.id());
  if (declined_.resting(now.time, peer)) subscriptions_.pushed_spam(peer);
  if (context_.random.below(kSpotChecks) == 0) check(now, peer, raw);
}

void Fluff::take(Now now, PeerId peer, const Transaction& transaction, const Fetcher::Answer& answer) {
  const Time time = now.time;
  const bool second = end_wait_of(time, transaction.sender());
  if (second) {
    const Verdict found = verdict(transaction.raw());
    if (found != Verdict::kAccept) return decline(now, peer, transaction.raw(), found);
  }
  fresh_deliveries_ += answer.backlog ? 0 : 1;
  const bool backlog = answer.backlog && catch_up_.gained(time, peer);
  if (!second && !backlog && hearsay_.hold(time, peer, transaction, answer.witnesses, !answer.asked)) return;
  const Position position = append(time, transaction, backlog);
  if (!subscriptions_.by_slices()) return feed_.holds(peer, position);
  if (!answer.backlog) subscriptions_.delivered(time, peer, transaction.id().short_id());
}

bool Fluff::end_wait_of(Time now, const Sender& sender) {
  const bool waited = hearsay_.believe(sender);
  if (waited) take_believed(now);
  return waited;
}

void Fluff::take_believed(Time now) {
  const Pool& pool = context_.pool;
  while (const auto story = hearsay_.poll_believed()) {
    const Transaction& transaction = story->transaction;
    if (transaction.expiry() <= pool.expired_through() || pool.find(transaction.id())) continue;
    // A block may have come meanwhile.
    if (const Verdict found = verdict(transaction.raw()); found != Verdict::kAccept) {
      if (story->from) decline({now, minute_}, *story->from, transaction.raw(), found);
      continue;
    }
    const Position position = append(now, transaction, false);
    if (story->from) feed_.holds(*story->from, position);
    if (story->handed_to) feed_.holds(*story->handed_to, position);
  }
}

void Fluff::take_bodies(Now now, PeerId peer, wire::Bodies&& bodies) {
  const Time time = now.time;
  const bool by_slices = subscriptions_.by_slices();
  const wire::Slices pushed = subscriptions_.pushed_by(time, peer);
  bool answered_backlog = false;
  for (RawTx& raw : bodies.transactions) {
    const bool in_its_slices = (wire::slice_of(raw.id().short_id()) & pushed) != 0;
    const Fetcher::Answer answer = fetcher_.arrived(time, peer, raw.id(), in_its_slices);
    answered_backlog |= answer.backlog;
    const auto held = context_.pool.find(raw.id());
    const bool invited = in_its_slices || answer.asked;
    if (held || hearsay_.holds(raw.id()) || (by_slices && !invited)) {
      if (held) feed_.holds(peer, *held);
      if (!invited && !excuse_repeat(peer)) context_.links.wasted(time, peer, raw.size());
      if (in_its_slices && !answer.asked) subscriptions_.pushed_too_late(peer);
      continue;
    }
    if (!has_room()) {
      catch_up_.want(time, peer);
      continue;
    }
    const Verdict found = verdict(raw);
    if (found != Verdict::kAccept) decline(now, peer, raw, found);
    const auto transaction = found != Verdict::kAccept ? std::nullopt : check(now, peer, std::move(raw));
    if (!transaction) {
      if (context_.links.any_condemned()) return;
      continue;
    }
    take(now, peer, *transaction, answer);
  }
  if (answered_backlog) catch_up_.advance(time, peer);
}

// These join the log as settled backlog, so they take no room, are not fed on, and are not counted as load.
void Fluff::take_confirmed(Now now, PeerId peer, wire::Confirmed&& answer) {
  if (!missed_.expects(peer, answer.transactions.size()))
    return context_.links.condemn(peer, Drop::Why::kMisbehaved);
  std::size_t gained = 0;
  for (RawTx& raw : answer.transactions) {
    if (context_.pool.find(raw.id()) || !ledger_.confirmed(raw.id())) continue;
    const auto transaction = check(now, peer, std::move(raw));
    if (context_.links.any_condemned()) return;
    if (!transaction) continue;
    append(now.time, *transaction, true);
    confirmed_server_.gained();
    ++gained;
  }
  missed_.answered(now.time, peer, gained, answer.last);
}

void Fluff::receive(Now now, PeerId peer, wire::Message&& message) {
  const Time time = now.time;
  std::visit(boost::hana::overload(
                 [&](wire::Subscribe& subscription) {
                   feed_.subscribe(time, peer, subscription);
                   tally_sender_.subscribe(peer, subscription.tallies);
                   subscriptions_.heard_lag(peer, subscription.lag_centiseconds);
                 },
                 [&](wire::Offer& offer) { offered(time, peer, std::move(offer)); },
                 [&](wire::Request& request) { feed_.request(time, peer, request); },
                 [&](wire::Bodies& bodies) { take_bodies(now, peer, std::move(bodies)); },
                 [&](wire::Clarify& clarify) { feed_.clarify(time, peer, clarify); },
                 [&](wire::Tally& tally) {
                   if (!subscriptions_.to(peer).tallies) return;
                   if (!tally_checker_.received(time, peer, std::move(tally))) catch_up_.want(time, peer);
                 },
                 [&](wire::Itemize& itemize) { tally_sender_.itemize(peer, itemize); },
                 [&](wire::Survey&) { catch_up_server_.survey(time, peer); },
                 [&](wire::Summary& theirs) {
                   catch_up_.summary(time, peer, theirs, acceptable(now.minute));
                   subscriptions_.distances_changed();
                 },
                 [&](wire::Digests& digests) { catch_up_server_.digests(time, peer, std::move(digests)); },
                 [&](wire::NextPage&) { catch_up_server_.next_page(peer); },
                 [&](wire::GetConfirmed& request) { confirmed_server_.request(peer, std::move(request)); },
                 [&](wire::Confirmed& answer) { take_confirmed(now, peer, std::move(answer)); },
                 [&](wire::MoreConfirmed&) { missed_.ask_again(peer); },
                 [&](wire::Nudge&) {
                   catch_up_.want(time, peer);
                   missed_.ask_again(peer);
                 },
                 [](wire::Hello&) {}, [](wire::KeepAlive&) {}, [](wire::Stem&) {}, [](wire::Full&) {},
                 [](wire::Introduce&) {}, [](wire::Addresses&) {}, [](wire::Unknown&) {}),
             message);
  take_believed(time);
  fetcher_.send_requests(time);
}

std::optional<wire::Message> Fluff::poll_fresh(Time now, PeerId peer) {
  if (auto bodies = hearsay_.poll_handed(peer)) return bodies;
  return feed_.poll_fresh(now, peer);
}

std::optional<wire::Message> Fluff::poll_backlog(PeerId peer) {
  if (auto page = catch_up_server_.poll_page(peer)) return page;
  if (auto bodies = feed_.poll_backlog(peer)) return bodies;
  return confirmed_server_.poll_answer(peer);
}

void Fluff::tick(Time now) {
  fetcher_.tick(now);
  hearsay_.tick(now);
  take_believed(now);
  fetcher_.send_requests(now);
  feed_.tick(now);
  tally_checker_.tick(now);
  tally_sender_.tick(now);
}

Time Fluff::deadline() const {
  return std::min({fetcher_.deadline(), hearsay_.deadline(), feed_.deadline(), tally_checker_.deadline(),
                   tally_sender_.deadline()});
}

void Fluff::prefetch(PeerId peer) const {
  summary_.prefetch();
  fetcher_.prefetch(peer);
  subscriptions_.prefetch(peer);
  if (!subscriptions_.by_slices()) feed_.prefetch(peer);
}

void Fluff::review(Time now) {
  fetcher_.set_paused(!has_room());
  subscriptions_.review(now, catch_up_.caught_up(now));
  if (declined_.second_look_due(now)) reconsider(now);
  for (const PeerId peer : declined_.poll_missed(now)) catch_up_.want(now, peer);
  catch_up_.review(now);
  const bool behind = fetcher_.behind(now);
  tally_checker_.set_behind(behind && !fetcher_.paused());
  nudges_.review(now, behind || catch_up_.gaining(now));
  catch_up_server_.review(now);
  missed_.review(now, minute_, catch_up_);
  confirmed_server_.review(now);
}

}  // namespace larkspur
