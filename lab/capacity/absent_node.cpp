#include "lab/capacity/absent_node.hpp"

namespace larkspur::lab {
namespace {

constexpr auto kFeedEvery = std::chrono::milliseconds(20);

// The blocks of one step, which are all that it needs of the chain.
struct SomeBlocks final : ChainView {
  std::uint64_t height() const override { return blocks.back().height; }
  const MadeBlock* block_at(std::uint64_t at) const override {
    const auto found = std::ranges::find(blocks, at, &MadeBlock::height);
    return found != blocks.end() ? &*found : nullptr;
  }
  std::vector<AccountUpdate> all_accounts() const override {
    throw std::runtime_error("the node that was away asked for a snapshot");
  }

  std::vector<MadeBlock> blocks;
};

}  // namespace

AbsentNode::AbsentNode(Workload& workload, std::unique_ptr<MeasuredNode> node, const ChainView& chain)
    : workload_(workload), node_(std::move(node)), audit_(workload, *node_, /*is_first=*/false) {
  while (!node_->feed(chain)) std::this_thread::sleep_for(kFeedEvery);
  audit_.block_taken(wall_seconds());
  node_->kill();
}

void AbsentNode::block_made(const MadeBlock& block) {
  const std::scoped_lock lock(mutex_);
  missed_.push_back(block);
}

std::vector<MadeBlock> AbsentNode::take_missed() {
  std::vector<MadeBlock> blocks;
  const std::scoped_lock lock(mutex_);
  for (std::size_t payments = 0; !missed_.empty() && payments < kPaymentsInStep; missed_.pop_front())
    payments += blocks.emplace_back(std::move(missed_.front())).transactions.size();
  return blocks;
}

bool AbsentNode::post_step() {
  SomeBlocks step;
  step.blocks = next_blocks_.empty() ? take_missed() : std::move(next_blocks_);
  if (step.blocks.empty()) return false;
  next_blocks_ = take_missed();
  NextStep::Blocks next;
  for (const MadeBlock& block : next_blocks_) next.push_back(&block);
  const bool newest = next.empty();
  NextStep written = std::exchange(next_step_, newest ? NextStep{} : NextStep::of(next));
  while (!node_->feed(step, newest, std::exchange(written, {}))) std::this_thread::sleep_for(kFeedEvery);
  for (std::size_t count = step.blocks.size(); count > 0; --count) audit_.block_taken(wall_seconds());
  if (newest && !level_at_) level_at_ = wall_seconds();
  return true;
}

void AbsentNode::come_back_at(double wall) {
  std::packaged_task<Return(std::stop_token)> task([this, wall](const std::stop_token& stop) {
    sleep_until_wall(wall);
    started_at_ = wall_seconds();
    node_->restart();
    while (!stop.stop_requested()) {
      if (!post_step()) std::this_thread::sleep_for(kFeedEvery);
    }
    return judge();
  });
  return_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

AbsentNode::Return AbsentNode::finish() {
  thread_.request_stop();
  return return_.get();
}

AbsentNode::Return AbsentNode::judge() {
  while (post_step()) continue;
  audit_.read_on();
  audit_.check_states();
  Return figures{.ledger_seconds = level_at_.value_or(started_at_) - started_at_,
                 .wrong = audit_.verdict().wrong};
  for (Workload::Index index = 0; index < workload_.size(); ++index) {
    const Workload::Entry& entry = workload_[index];
    if (entry.stage != Workload::Stage::kAcknowledged) continue;
    double& slowest = entry.answered_at < started_at_ ? figures.caught_up_seconds : figures.slowest_later;
    slowest = std::max(slowest, audit_.had_at(index) - std::max(entry.answered_at, started_at_));
  }
  return figures;
}

}  // namespace larkspur::lab
