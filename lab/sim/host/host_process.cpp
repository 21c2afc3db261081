// A host's process: how faults stop and start it, and its wallet and disk. host.cpp has its links.
#include "lab/adversary/listening_peer.hpp"
#include "lab/scenario/plan/dice.hpp"
#include "lab/sim/host/host.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kOutboxSyncTime = 2ms;

RandomSeed draw_seed(Dice& dice) {
  return std::bit_cast<RandomSeed>(std::array{dice.bits(), dice.bits(), dice.bits(), dice.bits()});
}

}  // namespace

void Host::apply_faults(std::optional<std::uint32_t> begun) {
  const FaultSchedule& faults = stage_.plan.faults;
  if (begun) strike(faults.all()[*begun].kind);
  const NodeState wanted = faults.state(stage_.node_of(index_), clock_);
  if (state_ == NodeState::kDown && wanted != NodeState::kDown) start_process();
  if (state_ == NodeState::kRunning && wanted == NodeState::kPaused) {
    state_ = NodeState::kPaused;
    stopped_at_ = clock_;
  }
  if (state_ == NodeState::kPaused && wanted == NodeState::kRunning) resume();
  await_block();
}

void Host::strike(FaultKind kind) {
  if (kind == FaultKind::kPause || kind == FaultKind::kPartition) return;
  stopped_at_ = std::min(stopped_at_, clock_);
  stop_process(kind == FaultKind::kPowerLoss ||
               (kind == FaultKind::kWipe && stage_.plan.moves_when_wiped(index_)));
  if (kind == FaultKind::kPowerLoss) {
    pool_.lose_unsynced(stopped_at_);
    pool_.forget_fates();
    std::erase_if(outbox_, [&](const auto& saved) { return saved.second > stopped_at_; });
  } else if (kind == FaultKind::kWipe) {
    pool_.wipe(stopped_at_);
    outbox_.clear();
    first_hops_.clear();
    saved_book_.reset();
    ledger_.forget_everything();
    heard_.emplace_back();
    if (shop_) shop_->wiped();
  }
}

void Host::resume() {
  state_ = NodeState::kRunning;
  stopped_at_ = kForever;
  resumed_at_ = clock_;
  for (const Chore& chore : std::exchange(chores_while_paused_, {})) schedule(clock_, chore);
  settle();
  for (Packet& packet : std::exchange(while_paused_, {})) {
    // Its dialler has given up, so the handshake fails before the link takes a slot.
    if (packet.kind == Packet::Kind::kDial && packet.at + Dialer::kDialTimeout < resumed_at_) continue;
    packet.at = resumed_at_;
    arrive(std::move(packet));
  }
}

void Host::start_process() {
  Dice dice(stage_.plan.scenario.seed, "process", std::uint64_t{++process_} << 32 | index_);
  state_ = NodeState::kRunning;
  stopped_at_ = block_awaited_at_ = kForever;
  powered_ = dialer_stale_ = true;
  line_.power_on(clock_);
  if (plan_.behaviour.calls()) {
    auto caller = make_caller(now().time, stage_.plan, candidates_.front(), stage_.censor_heard, hooks(),
                              draw_seed(dice));
    endpoint_ = caller_ = caller.get();
    adversary_ = std::move(caller);
    return;
  }
  if (stage_.is_supernode(index_)) {
    dialer_.emplace(1, 1);
    adversary_ = std::make_unique<ListeningPeer>(hooks());
    endpoint_ = adversary_.get();
    return;
  }

  dialer_.emplace(candidates_.size(), plan_.links);
  Settings settings = stage_.plan.settings;
  settings.listens = plan_.kind == NodeKind::kPublic;
  Recovered recovered{.first_hops = first_hops_, .missed = missed_payments()};
  for (const auto& saved : outbox_)
    recovered.outbox.push_back(Transaction::checked_earlier(stage_.catalogue.raw(saved.first)));
  has_wallet_work_ = !outbox_.empty();
  relay_.emplace(now(), settings, pool_, chain_, draw_seed(dice), std::move(recovered), ledger_);
  if (shop_) shop_->restarted(clock_, *relay_);
  if (!plan_.honest())
    adversary_ = std::make_unique<HostilePeer>(plan_.behaviour, *relay_, hooks(), draw_seed(dice));
  endpoint_ = adversary_ ? adversary_.get() : &*relay_;
  if (stage_.has_witness(index_)) {
    endpoint_ = &witness_.emplace(
        stage_.plan, [this] { return clock_; }, stage_.catalogue, index_, *endpoint_, testimony_);
  }
  if (!stage_.plan.discovers()) return;
  const RandomSeed seed = draw_seed(dice);
  start_discovery(seed, draw_seed(dice));
}

void Host::stop_process(bool silently) {
  for (std::size_t socket = 0; socket < line_.socket_count(); ++socket)
    line_.close(clock_, static_cast<PeerId>(socket), !silently);
  while (line_.next_read() != kForever) line_.read_queued(clock_);
  if (!silently) {
    for (const Packet& packet : while_paused_) line_.reset(clock_, packet);
  }
  state_ = NodeState::kDown;
  powered_ = powered_ && !silently;
  endpoint_ = nullptr;
  stop_discovery();
  witness_.reset();
  adversary_.reset();
  relay_.reset();
  inbound_ = 0;
  while_paused_.clear();
  chores_while_paused_.clear();
  unanswered_.clear();
}

Hooks Host::hooks() {
  Hooks hooks;
  const auto far_node = [this](PeerId peer) { return stage_.node_of(line_[peer].far_host); };
  if (plan_.behaviour.spies()) {
    const NodeIndex spy = stage_.node_of(index_);
    hooks.heard = [=, this](Now, PeerId peer, const wire::Message& message) {
      stage_.spies.heard(clock_, spy, far_node(peer), message);
    };
    hooks.sent = [=, this](Now, PeerId peer, const wire::Message& message) {
      stage_.spies.sent(spy, far_node(peer), message);
    };
  }
  hooks.wants_echo = [=, this](Now, PeerId peer, const RawTx& raw) {
    const NodeIndex sender = far_node(peer);
    std::vector<NodeIndex> accomplices = stage_.hostile_neighbours[sender];
    if (std::ranges::count(accomplices, index_) == 0) accomplices.push_back(index_);
    for (const NodeIndex accomplice : accomplices) {
      line_.tell(clock_, accomplice,
                 {.size = sender, .kind = Packet::Kind::kEcho, .message = wire::Bodies{{raw}}});
    }
  };
  if (plan_.behaviour.role == Role::kSpammer) hooks.spam = spam_supply();
  return hooks;
}

void Host::submit(TxIndex submission) {
  if (state_ != NodeState::kRunning) return;
  if (stage_.timetable && ledger_.taken() < stage_.timetable->awaited_by(submission)) return;
  const Submission& planned = stage_.plan.submission(submission);
  Answer& answer = stage_.record.answer(submission);
  answer.sent = planned.at;
  has_wallet_work_ = true;
  relay_->pool_synced(pool_.synced_by(clock_));
  const auto verdict = relay_->submit(now(), stage_.catalogue.raw(planned.tx));
  if (verdict && *verdict == Accepted::kAfterSync) {
    unanswered_.emplace(planned.tx, submission);
    if (pool_.holds(planned.tx))
      schedule(clock_ + SimPool::kSyncLag + 1ms, {Chore::Kind::kPoolSynced, 0, process_});
    return;
  }
  // Rounded as deliveries are, or a refusal could seem to come before those that filled the pool.
  answer.answered = verdict ? clock_ : std::chrono::ceil<std::chrono::milliseconds>(clock_);
  if (!verdict) answer.refusal = code(verdict.error());
}

void Host::perform(const Action& action) {
  const Catalogue& catalogue = stage_.catalogue;
  if (const auto* save = std::get_if<action::Save>(&action)) {
    // Group commit: a record joins the commit that has yet to start.
    if (clock_ > commit_starts_) commit_starts_ = std::max(clock_, commit_starts_ + kOutboxSyncTime);
    const TxIndex tx = catalogue.find(save->transaction.id());
    outbox_[tx] = commit_starts_ + kOutboxSyncTime;
    schedule(outbox_[tx], {Chore::Kind::kOutboxSynced, tx, process_});
  } else if (const auto* retire = std::get_if<action::Retire>(&action)) {
    outbox_.erase(catalogue.find(retire->id));
  } else if (const auto* acknowledge = std::get_if<action::Acknowledge>(&action)) {
    const auto [first, last] = unanswered_.equal_range(catalogue.find(acknowledge->id));
    for (auto waiting = first; waiting != last; ++waiting)
      stage_.record.answer(waiting->second).answered = clock_;
    unanswered_.erase(first, last);
  } else if (const auto* hops = std::get_if<action::RememberFirstHops>(&action)) {
    first_hops_ = hops->addresses;
    if (discovery_) discovery_->keep_first_hop(first_hops_);
  } else if (shop_) {
    shop_->gap(clock_, std::get<action::ReportGap>(action).id);
  }
}

}  // namespace larkspur::lab
