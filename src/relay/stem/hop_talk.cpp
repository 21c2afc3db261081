#include "relay/stem/hop_talk.hpp"

namespace larkspur {

void HopTalk::stem_crossed(Time now, PeerId peer) {
  if (!links_[peer].quiet) return;
  // A stem may leave before the hop's hello has come, so it is counted whatever the features are.
  Talk& talk = talks_[peer];
  if (!owes_a_word(peer)) talk.first_at = now;
  const Time before = std::exchange(talk.latest_at, now);
  ++talk.stems;
  if (links_[peer].outbound() || !is_talking(peer)) return;
  if (std::ranges::count(senders_, peer) == 0) senders_.push_back(peer);
  // Or the answers to a busy sender would overdraw its budget.
  if (before <= now - tuning::kReviewInterval / 2) speak(peer);
}

void HopTalk::take(PeerId hop, const wire::StemsTaken& word) {
  talks_[hop].taken = word.count;
  if (has_answered(hop)) links_[hop].stopped_at = kLongAgo;
}

void HopTalk::speak(PeerId sender) {
  Talk& talk = talks_[sender];
  if (links_[sender].control.size() >= tuning::kMostBeforePulse) return;
  talk.taken = talk.stems;
  links_.send(sender, wire::StemsTaken{talk.stems});
}

void HopTalk::review(Time now) {
  std::erase_if(senders_, [&](PeerId peer) {
    const Talk& talk = talks_[peer];
    return !links_.is_open(peer) || links_[peer].outbound() ||
           (talk.taken == talk.stems && talk.latest_at < now - tuning::kTalkFor);
  });
  for (const PeerId sender : senders_) speak(sender);
  const bool was_paused = std::exchange(reviewed_at_, now) < now - tuning::kLongestReviewGap;
  if (was_paused || links_.backed_up() || links_.upload_queue() > Duration{} ||
      !peers_heard_since(now - tuning::kHopStops))
    deaf_at_ = now;
  for (const PeerId hop : links_.dialled()) look_at(hop);
}

bool HopTalk::owes_a_word(PeerId hop) const {
  const Talk& talk = talks_[hop];
  return talk.taken != talk.stems ||
         links_[hop].heard_at < talk.latest_at + tuning::kTalkFor - tuning::kHopStops;
}

bool HopTalk::peers_heard_since(Time time) const {
  const auto heard = [&](PeerId peer) { return fluff_.heard_promptly(peer) >= time; };
  return std::cmp_greater_equal(std::ranges::count_if(links_.outbound(), heard), tuning::kOutageLinks);
}

Time HopTalk::stops_at(PeerId hop) const {
  const Link& link = links_[hop];
  const Time first_at = talks_[hop].first_at;
  if (!is_talking(hop) || !owes_a_word(hop) || std::max(link.heard_at, first_at) <= deaf_at_) return kNever;
  const Time answer_due = first_at + links_.round_trip_to(hop) - tuning::kReviewInterval / 2;
  return std::max(link.heard_at + links_.queueing(), answer_due) + links_.upload_queue() + tuning::kHopStops;
}

void HopTalk::look_at(PeerId hop) {
  const Time at = stops_at(hop);
  if (at <= reviewed_at_ + tuning::kLongestReviewGap && peers_heard_since(at))
    links_[hop].stopped_at = has_answered(hop) ? at : kNever;
}

}  // namespace larkspur
