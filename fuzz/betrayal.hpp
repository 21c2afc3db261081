// A home node and a public node each have eight outbound peers, and one of the eight is a traitor.
//
// Each victim has a twin, whose links are the same except that its eighth peer is honest. The traitor is
// dialled again as soon as a real node would dial it. `run` measures how near it came to these limits:
// - It adds at most 1.5 s to any payment's way into a victim, compared with the twin.
// - A victim stays ready, and keeps up.
// - The home node spends at most 2 GB a day on it, beyond its own payments and those that the traitor was
//   first to bring. That leaves out one burst: what `Budgets` lets a new link start with, and overdraw.
//   A loan counts once in the day. Only what the node has booked as one is excused, as far as first copies
//   went up the link. No run is long enough to reach the loans' cap: tests/relay/budgets_test.cpp guards
//   that.
// - A payment is in every pool within 10 s, no wallet is refused, and no honest peer is dropped.
#pragma once

#include "fuzz/arena.hpp"
#include "lab/adversary/hostile_peer.hpp"
#include "peers/dialer.hpp"

namespace larkspur::fuzz {

class Betrayal : Arena {
 public:
  Betrayal(const lab::AttackProgram& program, std::chrono::seconds length, std::size_t payments_a_second)
      : Arena(program, kTraitor + 1, payments_a_second * static_cast<std::size_t>(length.count())),
        length_(length),
        rate_(payments_a_second) {
    for (std::size_t index = 0; index < kTraitor; ++index) {
      start_node(index, index < kHomeVictim, index >= kRing && shape_ / 4 % 2 == 1);
      links_.add(*nodes_[index].relay, [this, index](auto from) { after_input(index, from); });
    }
    start_node(kTraitor, true, false);
    testing::TestNode& inside = nodes_[kTraitor];
    traitor_.emplace(Time{}, program_, own_supply(),
                     lab::HostilePeer::Inside{*inside.relay, inside.pool, inside.settings});
    links_.add(*traitor_, [](auto) {});
    links_.count_first_copies(kHomeVictim, kTraitor);

    for (std::size_t index = 0; index < kRing; ++index) {
      dial_ring(index, 4, kRing);
      links_.dial(kTraitor, index, kAttackerLatency);
    }
    for (const Victim& victim : victims_) {
      for (std::size_t peer = 0; peer < kRing; ++peer) {
        const Duration latency = draw_latency();
        links_.dial(victim.twin(), peer, latency);
        if (peer > 0) links_.dial(victim.index, peer, latency);
      }
    }
  }

  const Strains& run() {
    std::size_t due = 0;
    for (Duration time{}; time <= length_; time += kStep) {
      for (Victim& victim : victims_) keep_traitor(victim);
      links_.run_until(Time{time});
      for (;
           due < rate_ * static_cast<std::size_t>(std::max(time - kFirstPayment, {}) / kStep) / kStepsASecond;
           ++due)
        pay(random_.below(kTraitor));
      if (time % 100ms != Duration{}) continue;
      for (std::size_t index = 0; index < kTraitor; ++index) check_payments(index);
      for (Victim& victim : victims_) check_readiness(victim, time);
      follow_loan();
    }
    for (std::size_t index = 0; index < kTraitor; ++index) check_links(index, kTraitor);
    for (const Victim& victim : victims_) check_delays(victim);
    check_bytes();
    return strains_;
  }

  // Whether the home node has the traitor push to it now.
  bool traitor_pushes() const {
    const auto peers = nodes_[kHomeVictim].relay->status(links_.now()).peers;
    // Its link is the quickest, so it opened first.
    return std::ranges::any_of(
        peers, [](const PeerStatus& peer) { return peer.id == PeerId{0} && peer.slices_pushed > 0; });
  }
  // Whether the home node has never dropped it.
  bool traitor_was_kept() { return links_.traffic(kHomeVictim, kTraitor).hang_ups == 0; }

 private:
  static constexpr std::size_t kRing = 8, kPublicVictim = 8, kHomeVictim = 10, kTraitor = 12;
  static constexpr Duration kStep = 10ms, kFirstPayment = 1s, kSettled = 3s, kMostAdded = 1500ms;
  static constexpr std::size_t kStepsASecond = 1s / kStep;
  static constexpr std::int64_t kMostMegabytesADay = 2000;

  struct Victim {
    std::size_t twin() const { return index + 1; }

    std::size_t index;
    Dialer dialer{1, 1};
    bool linked = false;
    Duration unready{};
    Duration behind{};
  };

  void after_input(std::size_t index, std::optional<std::size_t> from) {
    testing::TestNode& node = nodes_[index];
    node.serve_disk(links_.now());
    if (index < kRing) return;
    for (std::vector<Time>& times = arrivals_[index]; times.size() < node.pool.end();) {
      if (index == kHomeVictim && from == kTraitor) needed_ += node.pool.body(times.size())->size();
      times.push_back(links_.now().time);
    }
  }

  void keep_traitor(Victim& victim) {
    const Time now = links_.now().time;
    const VirtualLinks::Traffic& traffic = links_.traffic(victim.index, kTraitor);
    if (victim.linked && traffic.links == 0) {
      victim.linked = false;
      victim.dialer.closed(now, 0, traffic.blamed);
    }
    if (!victim.dialer.poll_dial(now)) return;
    victim.linked = victim.dialer.connected(now, 0);
    links_.dial(victim.index, kTraitor, kAttackerLatency);
  }

  void check_readiness(Victim& victim, Duration time) {
    const Relay& relay = *nodes_[victim.index].relay;
    if (time >= kSettled && !relay.ready(links_.now())) victim.unready += 100ms;
    if (time >= kSettled && !relay.keeps_up(links_.now())) victim.behind += 100ms;
    measure<std::int64_t>("ms not ready", victim.index, victim.unready / 1ms, 0);
    measure<std::int64_t>("ms not keeping up", victim.index, victim.behind / 1ms, 0);
  }

  // The traitor's debt outlasts its link.
  void follow_loan() {
    const auto peers = nodes_[kHomeVictim].relay->status(links_.now()).peers;
    const auto traitor = links_.peer_id(kHomeVictim, kTraitor);
    for (const PeerStatus& peer : peers) {
      if (peer.id == traitor) on_loan_ = peer.bytes_on_loan;
    }
  }

  Time arrival(std::size_t index, const RawTx& raw) const {
    const auto position = nodes_[index].pool.find(raw.id());
    return position ? arrivals_[index][*position] : links_.now().time;
  }

  void check_delays(const Victim& victim) {
    Duration worst{};
    for (const RawTx& raw : payments_)
      worst = std::max(worst, arrival(victim.index, raw) - arrival(victim.twin(), raw));
    measure("ms added to a payment's way in", victim.index, worst / 1ms, kMostAdded / 1ms);
  }

  void check_bytes() {
    const auto bytes = [&](std::size_t from, std::size_t to) {
      return static_cast<std::int64_t>(links_.traffic(from, to).bytes);
    };
    const std::int64_t saved_up =
        tuning::kMostSavedUp + tuning::kSavedUpPerEntry * std::int64_t{kEarlierPayments};
    const auto needed = static_cast<std::int64_t>(needed_ + links_.traffic(kHomeVictim, kTraitor).stem_bytes);
    const std::int64_t spent = bytes(kHomeVictim, kTraitor) + bytes(kTraitor, kHomeVictim) - needed;
    const VirtualLinks::Traffic& up = links_.traffic(kHomeVictim, kTraitor);
    // The burst that a node may take in is no excuse for what it gives. Its questions are paid from the
    // former.
    const auto given = static_cast<std::int64_t>(up.bytes - up.stem_bytes - up.question_bytes);
    // A loan is part of what was given beyond the savings, so it hides nothing that the traitor sent.
    const std::int64_t lent = std::min(
        {on_loan_, std::max<std::int64_t>(given - saved_up, 0), tuning::kMostWithLoans - saved_up,
         static_cast<std::int64_t>(up.first_copy_bytes + up.first_copies * tuning::kLentForListing)});
    const auto a_day = [&](std::int64_t beyond_burst) {
      const std::int64_t lasting = std::max<std::int64_t>(beyond_burst - lent, 0);
      return (lasting * (24h / length_) + (beyond_burst > 0 ? tuning::kMostWithLoans : 0)) / 1'000'000;
    };
    measure("MB a day spent at home", kHomeVictim, a_day(spent - 2 * saved_up - tuning::kMostOverdrawn),
            kMostMegabytesADay);
    measure("MB a day given at home", kHomeVictim, a_day(given - saved_up), kMostMegabytesADay);
  }

  Duration length_;
  std::size_t rate_;
  std::optional<lab::HostilePeer> traitor_;
  std::array<Victim, 2> victims_{Victim{kPublicVictim}, Victim{kHomeVictim}};
  std::array<std::vector<Time>, kTraitor> arrivals_;  // by position
  std::size_t needed_ = 0;                            // bytes
  std::int64_t on_loan_ = 0;                          // bytes, when the traitor was last linked
};

}  // namespace larkspur::fuzz
