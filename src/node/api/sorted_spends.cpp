#include "node/api/sorted_spends.hpp"

namespace larkspur {
namespace {

bool comes_after(const SortedSpends::Spend& left, const SortedSpends::Spend& right) {
  return std::tie(right.sender, left.conflict_key) < std::tie(left.sender, right.conflict_key);
}

}  // namespace

bool SortedSpends::is_later(const Run& left, const Run& right) {
  return comes_after(left.piece.back(), right.piece.back());
}

StepOutcome SortedSpends::add(const Spend& spend, SnapshotSink& sink) {
  static_assert(kInRun % kInPiece == 0);
  unsorted_.push_back(spend);
  if (unsorted_.size() < kInRun) return {};
  std::ranges::sort(unsorted_, comes_after);
  Run& run = runs_.emplace_back(Run{.next_piece = pieces_});
  for (; !unsorted_.empty(); unsorted_.resize(unsorted_.size() - kInPiece)) {
    const ByteView piece(reinterpret_cast<const std::uint8_t*>(&*(unsorted_.end() - kInPiece)),
                         kInPiece * sizeof(Spend));
    if (StepOutcome kept = sink.put_aside(piece); !kept) return kept;
    run.end_piece = ++pieces_;
  }
  return {};
}

StepOutcome SortedSpends::refill(Run& run, SnapshotSink& sink) {
  if (!run.piece.empty() || run.next_piece == run.end_piece) return {};
  return sink.take_back(run.next_piece++).map([&](const Bytes& bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += sizeof(Spend))
      run.piece.push_back(load<Spend>(bytes, at));
  });
}

StepOutcome SortedSpends::finish(SnapshotSink& sink) {
  std::ranges::sort(unsorted_, comes_after);
  if (!unsorted_.empty()) runs_.push_back({std::exchange(unsorted_, {})});
  for (Run& run : runs_) {
    if (StepOutcome filled = refill(run, sink); !filled) return filled;
  }
  std::ranges::make_heap(runs_, is_later);
  return {};
}

StepOutcome SortedSpends::pop(SnapshotSink& sink) {
  for (const Sender sender = front()->sender; front() != nullptr && front()->sender == sender;) {
    std::ranges::pop_heap(runs_, is_later);
    runs_.back().piece.pop_back();
    if (StepOutcome filled = refill(runs_.back(), sink); !filled) return filled;
    runs_.back().piece.empty() ? runs_.pop_back() : void(std::ranges::push_heap(runs_, is_later));
  }
  return {};
}

}  // namespace larkspur
