#include "node/service/link_log.hpp"

#include <spdlog/spdlog.h>

namespace larkspur {
namespace {

constexpr Duration kPeriod = std::chrono::minutes(1);
constexpr unsigned kLinesPerPeriod = 30;

bool is_routine(const LinkStatus& link) {
  return link.direction == Direction::kInbound || link.purpose == DialPurpose::kVisit ||
         (link.purpose == DialPurpose::kFound && !link.peer);
}

// What an operator would do about it is the same for all of a kind.
std::string_view kind_of(CloseReason why) {
  switch (why) {
    case CloseReason::kUnresolved:
    case CloseReason::kUnreachable:
    case CloseReason::kTimedOut:
    case CloseReason::kProxyGaveUp:
    case CloseReason::kOnionAbsent:
    case CloseReason::kOnionMisspelt:
      return "unreachable";
    case CloseReason::kNoProxy:
    case CloseReason::kProxyRefused:
    case CloseReason::kProxyForbids:
    case CloseReason::kOnionLocked:
      return "proxy";
    case CloseReason::kHungUp:
      return "hung-up";
    case CloseReason::kSilent:
      return "silent";
    case CloseReason::kNotLarkspur:
    case CloseReason::kOtherVersion:
    case CloseReason::kOtherNetwork:
    case CloseReason::kImpostor:
    case CloseReason::kOversizedOutput:
    case CloseReason::kException:
    case CloseReason::kNoLastingAddress:
      return "incompatible";
    case CloseReason::kBadFrame:
    case CloseReason::kBadMessage:
    case CloseReason::kMisbehaved:
      return "misbehaved";
    case CloseReason::kSelf:
    case CloseReason::kDuplicate:
    case CloseReason::kNoRoom:
      return "unneeded";
    case CloseReason::kBanned:
      return "banned";
  }
  return {};
}

}  // namespace

void LinkLog::opened(const LinkStatus& link) {
  if (link.purpose == DialPurpose::kQuiet) return;
  if (link.direction == Direction::kOutbound) last_failure_.erase(link.address.key());
  if (link.purpose != DialPurpose::kSeed) return write(link, spdlog::level::info, "connected");
  if (link.remote.port != 0 && scope_of(link.remote) == Scope::kNowhere)
    write(link, spdlog::level::warn, "unusable", CloseReason::kNoLastingAddress);
}

void LinkLog::closed(const LinkStatus& link, CloseReason why) {
  if (link.purpose == DialPurpose::kQuiet) return;
  ++endings_[kind_of(why)];
  if (link.peer && link.purpose == DialPurpose::kSeed) return;
  if (link.peer) return write(link, spdlog::level::info, "closed", why);
  if (!is_routine(link)) {
    const auto [last, first_time] = last_failure_.try_emplace(link.address.key(), why);
    if (why == CloseReason::kNoRoom || (!first_time && std::exchange(last->second, why) == why)) return;
  }
  write(link, spdlog::level::warn, "failed", why);
}

void LinkLog::write(const LinkStatus& link, spdlog::level::level_enum level, std::string_view what,
                    std::optional<CloseReason> why) {
  const std::string_view kind = link.purpose == DialPurpose::kSeed       ? "seed"
                                : link.direction == Direction::kOutbound ? "outbound"
                                                                         : "inbound";
  if (is_routine(link)) level = spdlog::level::debug;
  Quota& quota = is_routine(link) ? inbound_ : outbound_;
  if (const Time now = monotonic_time(); now - quota.since > kPeriod) {
    if (quota.lines > kLinesPerPeriod) {
      spdlog::log(level, "left out {} lines about {} links", quota.lines - kLinesPerPeriod, kind);
    }
    quota = {now, 0};
  }
  if (++quota.lines > kLinesPerPeriod) return;
  boost::json::object fields{{"link", kind}, {"peer", link.address.text()}};
  std::string message = fmt::format("{} link {} {}", kind, link.address.text(), what);
  if (why) {
    fields["reason"] = kind_of(*why);
    message += fmt::format(": {}", describe(*why));
  }
  log_event(level, fmt::format("link-{}", what), std::move(fields), message);
}

}  // namespace larkspur
