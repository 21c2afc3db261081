#include "store/ledger/playback.hpp"

#include <ranges>

#include "store/ledger/block_rows.hpp"

namespace larkspur::store {
namespace {

// Up to `most` of `all`, from `given` on.
template <typename T>
std::vector<T> next_of(const std::vector<T>& all, std::size_t& given, std::size_t most) {
  const auto part = std::span(all).subspan(given, std::min(most, all.size() - given));
  given += part.size();
  return {part.begin(), part.end()};
}

}  // namespace

Playback::Playback(const Chain& chain, std::shared_ptr<const LedgerState> before,
                   std::shared_ptr<const LedgerState> after, Step step, bool rolls_back)
    : chain_(chain),
      before_(std::move(before)),
      after_(std::move(after)),
      keep_(step.keep.height),
      accounts_(std::move(step.accounts)),
      rolls_back_(rolls_back),
      dropped_(before_->above(keep_)),
      unread_(step.blocks.empty() ? after_->above(keep_) : std::span<const KeptBlock>()),
      blocks_(std::make_move_iterator(step.blocks.begin()), std::make_move_iterator(step.blocks.end())) {}

bool Playback::must_read() const {
  return rolls_back_ ? unconfirmed_.empty() && !dropped_.empty() : blocks_.empty() && !unread_.empty();
}

void Playback::read_dropped(const KeptBlock& block) {
  const KeptBlock* successor = after_->at(block.height);
  const auto without_era = [](std::uint64_t mark) { return static_cast<std::uint32_t>(mark); };
  if (successor != nullptr && successor->hash == block.hash &&
      without_era(successor->mark) == without_era(block.mark))
    return;
  for (const Confirmation& one : read_ids(*before_->view, block).confirmed) unconfirmed_.push_back(one.id);
}

void Playback::read() {
  std::span<const KeptBlock>& rest = rolls_back_ ? dropped_ : unread_;
  for (std::size_t size = 0; size < kReadAtOnce && !rest.empty(); rest = rest.subspan(1)) {
    const KeptBlock& block = rest.front();
    size += 1 + block.spends;
    if (rolls_back_) {
      read_dropped(block);
    } else if (block.spends > 0) {
      BlockBodies bodies = read_bodies(*after_->view, chain_, block);
      blocks_.push_back(
          {block.height, block.hash, block.date(), std::move(bodies.transactions), std::move(bodies.failed)});
    }
  }
}

Rollback Playback::next_undone() {
  Rollback piece{.height = keep_, .accounts = next_of(accounts_, accounts_given_, kPieceSize)};
  for (; !unconfirmed_.empty() && piece.accounts.size() + piece.unconfirmed.size() < kPieceSize;
       unconfirmed_.pop_front())
    piece.unconfirmed.push_back(unconfirmed_.front());
  rolls_back_ = piece.partial =
      accounts_given_ < accounts_.size() || !unconfirmed_.empty() || !dropped_.empty();
  if (!rolls_back_) accounts_given_ = 0;
  return piece;
}

Block Playback::next_taken() {
  Block piece;
  if (blocks_.empty()) {
    const ChainHead head = after_->chain_head();
    piece.height = head.height;
    piece.hash = head.hash;
    piece.time = head.time;
    piece.accounts = next_of(accounts_, accounts_given_, kPieceSize);
    piece.partial = accounts_given_ < accounts_.size();
    return piece;
  }
  const StepBlock& block = blocks_.front();
  piece.height = block.height;
  piece.hash = block.hash;
  piece.time = block.time;
  piece.partial = true;
  // Each copy counts a reference, which would wait for its miss alone.
  for (const RawTx& raw :
       block.transactions | std::views::drop(transactions_given_) | std::views::take(kPieceSize))
    raw.prefetch();
  piece.transactions = next_of(block.transactions, transactions_given_, kPieceSize);
  piece.failed = next_of(block.failed, failed_given_, kPieceSize - piece.transactions.size());
  piece.confirmed.reserve(piece.transactions.size());
  for (const RawTx& raw : piece.transactions) piece.confirmed.push_back(raw.id());
  if (transactions_given_ == block.transactions.size() && failed_given_ == block.failed.size()) {
    if (block.transactions.size() > kPieceSize) played_ = std::move(blocks_.front().transactions);
    blocks_.pop_front();
    transactions_given_ = failed_given_ = 0;
  }
  return piece;
}

}  // namespace larkspur::store
