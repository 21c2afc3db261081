#include "store/migrations/old_verdicts.hpp"

namespace larkspur::store {
namespace {

// Format 1 did not note that a fork had moved a sale to a lower block, and so doubted only this many blocks.
constexpr std::uint64_t kDepthDoubtedByFormat1 = 50;

}  // namespace

void OldVerdicts::want_from_outbox(const Header& payment) {
  want(payment.id.fingerprint());
  outbox_.emplace(payment.sender, Unsent{payment});
}

void OldVerdicts::read_ledger() {
  with_remedy([this] {
    const OldLedgerHead head = read_old_accounts(migration_.folder, accounts_);
    height_ = head.height;
    read_old_blocks(migration_.folder, head, std::bind_front(&OldVerdicts::take, this));
  });
  for (const auto& [sender, own] : outbox_) {
    Settlement& verdict = in_blocks_.at(own.payment.id.fingerprint());
    if (verdict == Settlement{} && own.proves &&
        migration_.chain.is_spent(own.payment, accounts_.get(sender)))
      verdict = {own.listed_at, Settlement::Kind::kReplaced};
  }
}

// The rest of a snapshot came in the next block. Even if it came later, the snapshot named all that was live.
void OldVerdicts::follow_nonces(const OldBlockRecord& record, const OldBlockHeader& header) {
  if (!snapshot_ || header.is_snapshot()) {
    snapshot_ = header.is_snapshot() ? header.height : header.previous_height;
    snapshot_at_ = record.written_at;
  }
  for (const AccountUpdate& before : record.earlier) {
    const auto [first, last] = outbox_.equal_range(before.key);
    for (auto& [sender, own] : std::ranges::subrange(first, last)) {
      if (migration_.chain.is_spent(own.payment, before.account) || own.listed_at == header.height) continue;
      const bool may_be_rest = own.listed_at < snapshot_ &&
                               (header.previous_height == snapshot_ || own.payment.expiry <= snapshot_at_);
      own = {own.payment, header.height, !header.is_snapshot() && !may_be_rest};
    }
  }
}

// Of two blocks that list a payment, the first confirmed it.
void OldVerdicts::take(const OldBlockRecord& record) {
  using enum Settlement::Kind;
  const auto settle = [&](Fingerprint id, Settlement::Kind kind) {
    const auto found = in_blocks_.find(id);
    if (found != in_blocks_.end() && found->second.kind < kind) found->second = {record.height, kind};
  };
  if (record.header) oldest_kept_ = std::min(oldest_kept_, record.header->previous_height + 1);
  if (record.header) follow_nonces(record, *record.header);
  if (record.is_incomplete()) snapshots_.add(record.height);
  for (std::size_t index = 0; index < record.reached.size(); ++index)
    snapshots_.add_account(record.earlier[index], record.reached[index]);
  for (const Confirmation& one : record.confirmed) settle(one.id.fingerprint(), kConfirmed);
  for (const FateRecord& one : record.later)
    settle(one.id, one.fate == Fate::kConfirmed ? kConfirmed : kReplaced);
}

Settlement OldVerdicts::as_told(const Header& payment, const OldSale& sale) const {
  using enum Settlement::Kind;
  const bool before_reset = sale.height == OldSale::kBeforeReset;
  const std::uint64_t height = before_reset ? 0 : sale.height & ~(OldSale::kByRecord | OldSale::kForked);
  const auto told = static_cast<Told>(sale.told);
  if (told == Told::kConfirmed) {
    const bool is_deep = migration_.from == 1 && height + kDepthDoubtedByFormat1 <= height_;
    if (height < oldest_kept_ || is_deep) return {height, kConfirmed};
  } else if (told == Told::kReplaced && (before_reset || (sale.height & OldSale::kForked) == 0) &&
             snapshots_.spender_of(payment) == 0) {
    const PolicyData* account = accounts_.find(payment.sender);
    const bool spent = migration_.chain.is_spent(payment, account != nullptr ? *account : PolicyData{});
    const bool beyond_recall = !before_reset && height != 0 && height < oldest_kept_;
    if (spent || beyond_recall || payment.sender == Sender{})
      return {height != 0 && (beyond_recall || height <= height_) ? height : height_, kReplaced};
  }
  return {.kind = kUnjudged};
}

Settlement OldVerdicts::of(const Header& payment, const OldSale* sale) const {
  const Settlement told =
      sale != nullptr ? as_told(payment, *sale) : Settlement{.kind = Settlement::Kind::kUnjudged};
  const Settlement& in_block = in_blocks_.at(payment.id.fingerprint());
  // A snapshot may have listed an old sale again.
  const bool told_is_older =
      told.kind == Settlement::Kind::kConfirmed && told.height != 0 && told.height < oldest_kept_;
  return in_block.kind >= told.kind && !told_is_older ? in_block : told;
}

}  // namespace larkspur::store
