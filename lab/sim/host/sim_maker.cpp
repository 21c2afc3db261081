#include "lab/sim/host/sim_maker.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kChainLooksEvery = std::chrono::milliseconds(100);

}  // namespace

void SimMaker::update(Relay& relay, BlockNumber taken, std::uint32_t process) {
  const Duration now = clock_.time();
  if (now >= look_at_) {
    look_at_ = now + kChainLooksEvery;
    if (const auto key = relay.pledge_status(clock_.now()).own_key; key && key != key_) new_key_ = key_ = key;
    if (!drafted_ && taken == stage_.chain->blocks() && stage_.chain->drafter(now) == index_)
      ask_for_draft(relay, taken);
    // Only a save that is synced may have earlier ones deleted.
    const auto synced = std::ranges::upper_bound(saves_, now, {}, &Save::synced_at);
    const std::uint64_t keep_from = synced == saves_.begin() ? 0 : std::prev(synced)->marks.keep_from;
    while (saves_.size() > 1 && saves_.front().marks.save < keep_from) saves_.pop_front();
  }
  while (auto marks = relay.poll_marks()) {
    chores_.schedule(now + kSyncLag,
                     {Chore::Kind::kMarksSynced, static_cast<std::uint32_t>(marks->save), process});
    if (!marks->shelved.empty()) shelves_[marks->save] = std::move(marks->shelved);
    if (marks->recall) relay.marks_recalled({*marks->recall, shelves_.at(*marks->recall)});
    saves_.push_back({now + kSyncLag, std::move(*marks)});
  }
  if (drafted_ && relay.marks_are_synced(drafted_->draft.save))
    answer_ = std::exchange(drafted_, std::nullopt);
}

void SimMaker::ask_for_draft(Relay& relay, BlockNumber parent) {
  const Duration time = stage_.record.unix_time_at_start + stage_.chain->next_block_at();
  auto draft = relay.draft(clock_.now(), stage_.blocks[parent].block.hash,
                           std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(time)),
                           stage_.plan.maker_bytes());
  if (draft) drafted_ = {parent, clock_.time(), std::move(*draft)};
}

MakerMemory SimMaker::recover() const {
  if (saves_.empty()) return {};
  const MarksToSave& last = saves_.back().marks;
  MakerMemory memory{last.secret, last.save, last.sheet, {}, last.shelves};
  for (const Save& save : saves_) std::ranges::copy(save.marks.marks, std::back_inserter(memory.marks));
  return memory;
}

void SimMaker::lose_unsynced(Duration at) {
  while (!saves_.empty() && saves_.back().synced_at > at) saves_.pop_back();
}

}  // namespace larkspur::lab
