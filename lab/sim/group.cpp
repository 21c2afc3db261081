#include "lab/sim/group.hpp"

#include "relay/containers/prefetch.hpp"

namespace larkspur::lab {
namespace {

// The elements of an array, or the first 1 KiB of them: the processor takes over from there.
void prefetch_all(const auto& array) {
  const std::span elements(array);
  prefetch_bytes(elements.data(), elements.size_bytes() < 1024 ? elements.size_bytes() : 1024);
}

}  // namespace

Group::Group(std::span<const std::unique_ptr<Host>> all, std::size_t number, std::size_t groups,
             Duration start, Duration window)
    : number_(number), groups_(static_cast<HostIndex>(groups)), expected_(start, window) {
  for (std::size_t index = number; index < all.size(); index += groups)
    members_.push_back({all[index].get(), start});
}

void Group::plan_turns(Duration end, std::span<const Mailbag> mailbags) {
  for (const Mailbag& mailbag : mailbags) prefetch_all(mailbag.notices(number_));
  for (const Mailbag& mailbag : mailbags) {
    for (const Notice& notice : mailbag.notices(number_)) expected_.at(notice.at).push_back(notice);
  }
  expected_.advance(arriving_);

  // A counting sort by host, and then each host's few by time.
  const auto member_of = [&](const Notice& notice) -> Member& { return members_[notice.to / groups_]; };
  for (const Notice& notice : arriving_) ++member_of(notice).mail;
  sorted_.resize(arriving_.size());
  turns_.clear();
  std::uint32_t first = 0;
  for (Member& member : members_) {
    if (member.mail > 0 || member.due < end)
      turns_.push_back({&member, {sorted_.data() + first, member.mail}});
    first += std::exchange(member.mail, first);
  }
  for (const Notice& notice : arriving_) sorted_[member_of(notice).mail++] = notice;
  for (Member& member : members_) member.mail = 0;
  for (const Turn& turn : turns_) {
    if (turn.mail.size() > 1) std::sort(turn.mail.begin(), turn.mail.end());
  }
}

void Group::run(Duration end, std::span<const Mailbag> mailbags, Mailbag& own) {
  plan_turns(end, mailbags);
  std::vector<Packet> mail;
  std::vector<Packet> next_mail;
  for (std::size_t step = 0; step < turns_.size() + 3; ++step) {
    const auto turn = [&](std::size_t stage) {
      return step >= stage && step - stage < turns_.size() ? &turns_[step - stage] : nullptr;
    };
    // A core waits if it has too many fetches under way, so they are spread through the turn.
    if (const Turn* distant = turn(0)) distant->member->host->prefetch_shell();
    mail.swap(next_mail);
    next_mail.clear();
    if (const Turn* next = turn(2)) {
      for (const Notice& notice : next->mail)
        next->member->host->prefetch_for(next_mail.emplace_back(mailbags[notice.mailbag].unpack(notice)));
    }
    const Turn* present = turn(3);
    if (present != nullptr) present->member->host->use(own);
    for (Packet& packet : mail) present->member->host->arrive(std::move(packet));
    if (const Turn* near = turn(1)) {
      near->member->host->prefetch_relay();
      for (const Notice& notice : near->mail) prefetch_all(mailbags[notice.mailbag].packed(notice));
    }
    if (present == nullptr) continue;
    Host& host = *present->member->host;
    host.run_until(end);
    present->member->due = host.next_due();
    delivered_ |= host.poll_delivered();
  }
}

}  // namespace larkspur::lab
