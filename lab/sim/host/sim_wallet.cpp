#include "lab/sim/host/sim_wallet.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kOutboxSyncTime = 2ms;

bool is_503(const Refusal& refusal) {
  return std::holds_alternative<Busy>(refusal) && refusal != Refusal(Busy::kConflict);
}

}  // namespace

void SimWallet::submit(TxIndex submission, OwnSide node, std::uint32_t process) {
  const Submission& planned = stage_.plan.submission(submission);
  Answer& answer = stage_.record.answer(submission);
  const bool again = answer.sent != kForever;
  if (again && to_retry_.erase(submission) == 0) return;
  answer.send(again ? clock_.time() : planned.at);
  Relay* const* relay = std::get_if<Relay*>(&node);
  relay != nullptr ? hold(submission, false, **relay, process) : judge(submission, node, process);
}

void SimWallet::hold(TxIndex submission, bool of_guest, Relay& relay, std::uint32_t process) {
  Fifo<Held>& held = held_[of_guest ? 1 : 0];
  // A wallet's second runs while its node's processor is busy.
  const Duration waited = of_guest ? Duration{} : clock_.time() - stage_.record.answer(submission).sent;
  held.push({submission, clock_.now().time - waited});
  if (held.size() == 1) look_at_held(of_guest, relay, process);
}

void SimWallet::look_at_held(bool of_guests, Relay& relay, std::uint32_t process) {
  for (Fifo<Held>& held = held_[of_guests ? 1 : 0]; !held.empty(); held.pop()) {
    const auto [submission, arrived] = held.front();
    if (const auto until = relay.holds(clock_.now().time, arrived, 0, of_guests))
      return chores_.schedule(HostClock::run_time(*until),
                              {Chore::Kind::kLookAtHeld, of_guests ? 1U : 0U, process});
    if (!of_guests) {
      judge(submission, &relay, process);
    } else if (const auto refusal = relay.submit_for_guest(clock_.now(), stage_.catalogue.raw(submission))) {
      stage_.record.answer(submission).hear(clock_.time(), code(*refusal));
    }
  }
}

void SimWallet::judge(TxIndex submission, OwnSide node, std::uint32_t process) {
  const Submission& planned = stage_.plan.submission(submission);
  Answer& answer = stage_.record.answer(submission);
  const auto verdict = std::visit(
      [&](auto* side) {
        side->pool_synced(pool_.synced_by(clock_.time()));
        return side->submit(clock_.now(), stage_.catalogue.raw(planned.tx));
      },
      node);
  const Duration at = clock_.time();
  if (verdict && *verdict == Accepted::kAfterSync) {
    unanswered_.emplace(planned.tx, submission);
    if (pool_.holds(planned.tx))
      chores_.schedule(at + SimPool::kSyncLag + 1ms, {Chore::Kind::kPoolSynced, 0, process});
    return;
  }
  // Rounded as deliveries are, or a refusal could seem to come before those that filled the pool.
  answer.answered = verdict ? at : std::chrono::ceil<std::chrono::milliseconds>(at);
  if (verdict) return;
  const Refusal told = ledger_age_.as_told(clock_.now().time, verdict.error());
  answer.refusal = code(told);
  if (is_503(told)) try_again(submission);
}

void SimWallet::try_again(TxIndex submission) {
  if (submission >= stage_.plan.submissions.size()) return;
  to_retry_.insert(submission);
  if (!stage_.record.answer(submission).earlier.empty()) return;
  const Duration first = stage_.plan.submission(submission).at;
  for (std::uint32_t seconds = 1; seconds <= stage_.plan.scenario.retry_for(to_seconds(first)); ++seconds)
    chores_.schedule(first + std::chrono::seconds(seconds), {Chore::Kind::kSubmit, submission});
}

void SimWallet::process_stopped() {
  for (const Held& held : held_[0]) try_again(held.submission);
  held_ = {};
  for (const auto& [tx, submission] : std::exchange(unanswered_, {})) try_again(submission);
}

void SimWallet::save(const action::Save& save, std::uint32_t process) {
  // Group commit: a record joins the commit that has yet to start.
  if (clock_.time() > commit_starts_)
    commit_starts_ = std::max(clock_.time(), commit_starts_ + kOutboxSyncTime);
  const TxIndex tx = stage_.catalogue.find(save.transaction.id());
  const Duration synced_at = outbox_[{tx, save.for_guest}] = commit_starts_ + kOutboxSyncTime;
  chores_.schedule(synced_at,
                   {save.for_guest ? Chore::Kind::kGuestSynced : Chore::Kind::kOutboxSynced, tx, process});
}

void SimWallet::submit_for_guest(const RawTx& raw, Relay& relay, std::uint32_t process) {
  hold(stage_.catalogue.find(raw.id()), true, relay, process);
}

void SimWallet::guest_synced(TxIndex tx, Relay& relay) {
  relay.guest_synced(clock_.now(), stage_.catalogue.raw(tx).id());
  stage_.record.answer(tx).hear(clock_.time());
}

void SimWallet::acknowledge(const TxId& id) {
  const auto [first, last] = unanswered_.equal_range(stage_.catalogue.find(id));
  for (auto waiting = first; waiting != last; ++waiting)
    stage_.record.answer(waiting->second).answered = clock_.time();
  unanswered_.erase(first, last);
}

void SimWallet::recover(Recovered& recovered) const {
  for (const auto& saved : outbox_) {
    const auto [tx, for_guest] = saved.first;
    (for_guest ? recovered.guests : recovered.outbox)
        .push_back(Transaction::checked_earlier(stage_.catalogue.raw(tx)));
  }
}

void SimWallet::lose_unsynced(Duration at) {
  std::erase_if(outbox_, [&](const auto& saved) { return saved.second > at; });
}

}  // namespace larkspur::lab
