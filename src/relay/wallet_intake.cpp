#include "relay/wallet_intake.hpp"

namespace larkspur {

tl::expected<Accepted, Refusal> WalletIntake::submit(Now now, RawTx raw, Intent intent) {
  // A repeat gets the same answer even if the payment is by now too near its expiry, or the pool is full.
  const OwnStage stage = stems_.own->stage(raw.id());
  const auto position = context_.pool.find(raw.id());
  const bool repeat = stage != OwnStage::kUnknown || position;
  const bool confirmed = ledger_.confirmed(raw.id());
  // Where an id does not vouch for every byte, a forgery can have the id of a known transaction.
  if ((repeat || confirmed) && !(raw.readable() && chain_.traits().id_covers_all_bytes)) {
    const auto genuine = validate(chain_, raw, {.earliest = 0, .latest = UINT32_MAX});
    if (!genuine) return tl::unexpected(genuine.error());
  }
  if (repeat) return repeats_.answer(raw.id(), stage, position, readiness_.disk_failed());

  if (sheds(now.time, raw)) return tl::unexpected(Busy::kQueueFull);
  const PaymentsInFlight& in_flight = stems_.own->in_flight();
  const auto transaction =
      intent == Intent::kReplace
          ? vet(now, raw, stems_.own->with_shelved_rivals(raw.header()), in_flight.bytes(), intent)
          : vet(now, raw, in_flight.of(raw.header().sender).headers, in_flight.bytes());
  if (!transaction) return tl::unexpected(transaction.error());
  if (!confirmed && stems_.first_hops().refuses_wallets(now.time)) return tl::unexpected(Busy::kFirstHopAway);
  if (stems_.own->count() >= most_own_payments(confirmed) ||
      (!confirmed && !can_carry(now.time, *transaction)))
    return tl::unexpected(Busy::kQueueFull);
  stems_.own->save(clock_.read(now), *transaction);
  return Accepted::kAfterSync;
}

std::optional<Refusal> WalletIntake::submit_for_guest(Now now, RawTx raw, Intent intent) {
  if (sheds(now.time, raw, 0, /*of_guest=*/true)) return Busy::kQueueFull;
  // What is set aside may never have left this node.
  const auto position = context_.pool.find(raw.id());
  const bool is_out = position && entry_at(context_.pool, *position).fate != Fate::kDeferred;
  const auto transaction =
      is_out ? validate(chain_, raw, {.earliest = 0, .latest = UINT32_MAX}).map_error([](Invalid why) {
        return Refusal(why);
      })
             : vet(now, std::move(raw), {}, 0, intent);
  if (!transaction) return transaction.error();
  if (readiness_.disk_failed()) return Busy::kDiskFailed;
  if (context_.pool.short_of_disk()) return Busy::kPoolFull;
  if (!guests_.has_room_for(transaction->header()) ||
      !(is_out || ledger_.confirmed(transaction->id()) || guests_overload_.admit(now.time)))
    return Busy::kQueueFull;
  guests_.save(now.time, *transaction);
  return std::nullopt;
}

std::optional<Time> WalletIntake::holds(Time now, Time arrived, std::size_t ahead, bool of_guest) const {
  const Overload& windows = of_guest ? guests_overload_ : overload_;
  const bool heavy = lag_.seems_heavy(now, fluff_.fresh_deliveries());
  if (now - arrived >= tuning::kLongestHold || !windows.holds(now, ahead, heavy)) return std::nullopt;
  return std::min(now + tuning::kLookAtHeld, arrived + tuning::kLongestHold);
}

bool WalletIntake::sheds(Time now, const RawTx& raw, std::size_t ahead, bool of_guest) {
  Overload& windows = of_guest ? guests_overload_ : overload_;
  if (windows.has_room(now, ahead) || !raw.readable()) return false;
  if (context_.pool.find(raw.id()) || ledger_.confirmed(raw.id())) return false;
  if (!of_guest && (stems_.own->stage(raw.id()) != OwnStage::kUnknown ||
                    stems_.own->in_flight().crowded_by_another(raw.header().sender)))
    return false;
  windows.refused(now);
  return true;
}

tl::expected<Transaction, Refusal> WalletIntake::vet(Now now, RawTx raw, const InFlight& in_flight,
                                                     std::size_t bytes_to_come, Intent intent) const {
  auto [possible, sure] = clock_.for_wallets(now);
  now = clock_.read(now);
  // What a block has listed is kept like any other, since the chain may drop that block. It is taken even if
  // it seems to have expired, since the clock may be wrong.
  const bool confirmed = ledger_.confirmed(raw.id());
  sure.earliest = std::max(sure.earliest, admission_.expired_through() + 1);
  if (confirmed) sure = {.earliest = 0, .latest = ExpiryRange::from_peer(now.minute).latest};
  possible = {std::min(possible.earliest, sure.earliest),
              std::max(possible.latest, confirmed ? sure.latest : 0)};
  auto valid = validate(chain_, std::move(raw), clock_.is_on_a_chain() ? possible : sure);
  if (!valid) return tl::unexpected(valid.error());
  if (readiness_.disk_failed()) return tl::unexpected(Busy::kDiskFailed);
  const bool needs_the_time = valid->expiry() < sure.earliest || valid->expiry() > sure.latest;
  // With no block and no entry, nothing that the policy refuses by can have expired.
  if (needs_the_time && (ledger_.height() > 0 || context_.pool.end() > 0))
    return tl::unexpected(Busy::kLedgerBehind);
  if (confirmed) return *valid;
  if (admission_.reloading()) return tl::unexpected(Busy::kQueueFull);
  if (const auto refusal = intent == Intent::kReplace
                               ? admission_.judge_replacement(valid->raw(), in_flight)
                               : admission_.policy().judge_own(valid->header(), in_flight)) {
    return tl::unexpected(admission_.unless_it_has_expired(now, valid->header(), in_flight, *refusal));
  }
  if (needs_the_time) return tl::unexpected(Busy::kLedgerBehind);
  if (in_flight.count(valid->conflict_key()) >= tuning::kMostOwnRivals)
    return tl::unexpected(Busy::kQueueFull);
  if (full_for_wallets() || context_.links.most_outbound_full(now.time))
    return tl::unexpected(Busy::kPoolFull);
  if (context_.pool.bytes() + bytes_to_come >=
      context_.settings.pool_bytes - context_.settings.headroom() / 2)
    return tl::unexpected(Busy::kQueueFull);
  return *valid;
}

bool WalletIntake::can_carry(Time now, const Transaction& payment) {
  std::size_t on_their_way =
      context_.settings.listens ? 0 : fluff_.feed().launches_waiting() * payment.size();
  // Those that have crossed the line may be slow to return only because the download is full.
  on_their_way += fluff_.download_queues() ? stems_.queues.yet_to_cross() : stems_.own->in_flight().bytes();
  held_back_.offered(payment.size());
  const bool has_room = stems_.queues.carries_in_time(now, on_their_way) ||
                        held_back_.leaves_room(now, on_their_way, uplink_.line());
  return stems_.own->in_flight().crowded_by_another(payment.sender()) || (has_room && overload_.admit(now));
}

void WalletIntake::follow_load(Time now) {
  lag_.tick(now, fluff_.fresh_deliveries());
  context_.links.set_overloaded(2 * lag_.network_rate() > tuning::kHeavyRate &&
                                std::min(lag_.own(), lag_.of_network()) >= tuning::kStandingLag);
  const bool cut_off = 2 * context_.links.sources_heard_since(now - tuning::kUsualSpread / 2) <=
                           std::ssize(context_.links.sources()) ||
                       context_.links.most_sources_silent(now);
  const auto signs = [&](std::size_t in_flight) {
    return Overload::Signs{lag_.network_rate(),
                           lag_.of_network(),
                           lag_.own(),
                           cut_off,
                           in_flight,
                           lag_.input_wait(),
                           context_.links.usual_round_trip()};
  };
  overload_.review(now, signs(stems_.own->in_flight().count()));
  if (context_.settings.takes_guests) guests_overload_.review(now, signs(guests_.on_their_way()));
}

}  // namespace larkspur
