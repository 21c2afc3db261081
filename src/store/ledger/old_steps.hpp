// Takes the chain's steps on a ledger that knows only single blocks and rollbacks.
//
// A step of several blocks is not one commit there. So the file `chain-head` is written last, and a start
// that finds the ledger elsewhere asks for a snapshot.
#pragma once

#include "store/ledger/durable_ledger.hpp"
#include "store/ledger/step.hpp"

namespace larkspur::store {

class OldSteps final : public StepTaker {
 public:
  struct Hooks {
    std::function<void(std::uint64_t after, Block block)> save;
    std::function<void(std::uint64_t height)> announce_reset;
    std::function<void()> wake;
  };

  OldSteps(Folder& folder, DurableLedger& ledger, Hooks hooks);

  ChainState chain_state() const override;
  void take(Step step, Done done) override { begin(std::move(step), false, std::move(done)); }
  tl::expected<std::unique_ptr<SnapshotSink>, StepRefusal> begin_snapshot(Step head) override;
  void take(std::unique_ptr<SnapshotSink> snapshot, Done done) override;

  // Call when the relay has reviewed all that the ledger has taken.
  void advance();
  bool busy() const { return done_ != nullptr && !head_written_at_; }

 private:
  struct Known {
    std::uint64_t height = 0;
    BlockHash hash{};
    std::int64_t time = 0;
    std::vector<Sender> keys{};  // of its step's accounts, if it was the last block of that

    static void fields(auto& self, const auto& visit) { visit(self.height, self.hash, self.time); }
  };
  struct Saved {
    std::uint64_t final_height = 0;
    std::uint64_t epoch = 0;
    std::vector<MakerKey> makers{};
    std::vector<Known> blocks{};
    bool had_ledger = false;

    static void fields(auto& self, const auto& visit) {
      visit(self.final_height, self.epoch, self.makers, self.blocks, self.had_ledger);
    }
  };

  bool needs_snapshot() const;
  StepOutcome judge(const Step& step, bool is_snapshot) const;
  void begin(Step step, bool is_snapshot, Done done);
  void note(const Step& step, bool is_snapshot);
  void publish();

  Folder& folder_;
  DurableLedger& ledger_;
  Hooks hooks_;
  std::uint64_t version_;
  Saved saved_;
  Saved coming_;
  std::uint64_t floor_;  // no plain step may keep less
  std::uint64_t after_ = 0;
  std::deque<Block> queue_;
  Done done_;
  std::optional<std::uint64_t> head_written_at_;
};

}  // namespace larkspur::store
