#include "larkspur/policy.hpp"

namespace larkspur {

std::string_view code(const Refusal& refusal) {
  if (const auto* invalid = std::get_if<Invalid>(&refusal)) return code(*invalid);
  if (const auto* by_policy = std::get_if<PolicyRefusal>(&refusal)) return by_policy->code;
  constexpr std::array<std::string_view, 8> kCodes{"conflict",       "pool-full",  "queue-full",
                                                   "disk-failed",    "proxy-down", "ledger-behind",
                                                   "first-hop-away", "draining"};
  return kCodes.at(static_cast<std::size_t>(std::get<Busy>(refusal)));
}

bool Policy::any_settled(std::span<const Position> positions) const {
  return std::ranges::any_of(positions, [&](Position position) { return is_settled(fate_of(position)); });
}

Verdict Policy::judge(const Header& header) const {
  const std::vector<Position> rivals = pool().conflicts(header);
  return rivals.size() >= kMostRivals || any_settled(rivals) ? Verdict::kReject : Verdict::kAccept;
}

std::optional<Refusal> Policy::judge_own(const Header& header, const InFlight& /*in_flight*/) const {
  const auto stands = [&](Position rival) { return fate_of(rival) != Fate::kDeferred; };
  if (std::ranges::any_of(pool().conflicts(header), stands)) return Busy::kConflict;
  return std::nullopt;
}

std::vector<bool> Policy::fit_together(std::span<const Header> headers) const {
  std::vector<bool> all(headers.size(), true);
  return all;
}

void Policy::confirm(Position position) {
  set_fate(position, Fate::kConfirmed);
  const auto raw = pool().contested(position) ? pool().body(position) : std::nullopt;
  if (!raw) return;
  for (const Position rival : pool().conflicts(raw->header())) {
    if (is_settled(fate_of(rival))) continue;
    const auto other = pool().body(rival);
    if (other && !ledger().confirmed(other->id())) set_fate(rival, Fate::kReplaced);
  }
}

void Policy::reload() {
  for (Position position = pool().begin(); position < pool().end(); ++position) {
    const PoolEntry entry = entry_at(pool(), position);
    const auto raw = entry.present && !is_settled(entry.fate) ? pool().body(position) : std::nullopt;
    if (raw) appended(position, raw->header());
  }
}

void Policy::appended(Position position, const Header& header) {
  if (ledger().confirmed(header.id)) return confirm(position);
  if (!pool().contested(position)) return;
  const std::vector<Position> rivals = pool().conflicts(header);
  if (any_settled(rivals)) return set_fate(position, Fate::kReplaced);
}

void Policy::block_added(const Block& block) {
  for (const TxId& id : block.confirmed) {
    if (const auto position = pool().find(id)) confirm(*position);
  }
}

void Policy::rolled_back(const Rollback& rollback) {
  const auto is_confirmed = [&](Position position) { return fate_of(position) == Fate::kConfirmed; };
  for (const TxId& id : rollback.unconfirmed) {
    const auto position = pool().find(id);
    const auto raw = position && is_confirmed(*position) ? pool().body(*position) : std::nullopt;
    if (!raw) continue;
    set_fate(*position, Fate::kOpen);
    const std::vector<Position> rivals = pool().conflicts(raw->header());
    if (std::ranges::any_of(rivals, is_confirmed)) continue;
    for (const Position rival : rivals) {
      if (fate_of(rival) == Fate::kReplaced) set_fate(rival, Fate::kOpen);
    }
  }
  for (const Position position : still_replaced(rollback)) {
    const auto raw = pool().body(position);
    if (raw && std::ranges::none_of(pool().conflicts(raw->header()), is_confirmed))
      set_fate(position, Fate::kOpen);
  }
}

std::vector<Position> Policy::still_replaced(const Rollback& rollback) const {
  std::vector<Position> found;
  for (const Fingerprint id : rollback.replaced) {
    for (const Position position : pool().find_all(id.short_id())) {
      const PoolEntry entry = entry_at(pool(), position);
      if (entry.id == id && entry.fate == Fate::kReplaced) found.push_back(position);
    }
  }
  return found;
}

}  // namespace larkspur
