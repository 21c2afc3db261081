// A maker's marks on their real files, through any order of blocks, forks, snapshots, power cuts and damage.
#include <bitset>

#include "fuzz/input.hpp"
#include "relay/pledges/marks.hpp"
#include "store/marks/mark_log.hpp"
#include "tests/relay/chained.hpp"
#include "tests/store/fragile_folder.hpp"

namespace larkspur::fuzz {
namespace {

constexpr std::size_t kSlots = 24;
constexpr std::size_t kVariants = 3;  // of each slot's payment, which expire a minute apart
constexpr std::size_t kSpare = 2;

const Transaction& payment(std::size_t slot, std::size_t variant) {
  static const std::vector<Transaction> kAll = [] {
    std::vector<Transaction> all;
    for (std::uint64_t each = 0; each < kSlots * kVariants; ++each) {
      all.push_back(Transaction::checked_earlier(
          testing::make({.nonce = each / kVariants,
                         .expiry = testing::kToday + static_cast<Minute>(1 + (each % kVariants))})));
    }
    return all;
  }();
  return kAll[(slot * kVariants) + variant];
}

class Stage {
 public:
  explicit Stage(Input& input) : input_(input) { start(); }

  void step() {
    const std::size_t deed = input_.below(32);
    if (deed < 10) return mark(input_.below(kSlots), input_.below(kVariants));
    if (deed < 18) return add_block();
    if (deed < 20) return go_back(1 + input_.below(blocks_.size()));
    if (deed < 28) return sync();
    if (deed < 31) return cut_power();
    damage_one_copy();
  }

  void judge() {
    for (std::size_t rounds = 0; !marks_->are_whole(final_); ++rounds) {
      require(rounds < 1000, "every shelf in doubt comes back");
      sync();
    }
    review();
    for (const auto& [slot, kept] : saved_) {
      if (is_spent(slot) || has_expired(kept.expiry(), latest_final_time_)) continue;
      const Marks::Entry* entry = marks_->find(slot_of(kept.header()));
      require(entry != nullptr && entry->payment.id() == kept.id(), "only a final block's time ends a mark");
      require(entry->pledged && std::ranges::count(marks_->unsettled(), entry) == 1,
              "a pledge that no block has settled waits for the next, once");
    }
  }

  // A record with a right checksum may still hold anything.
  void read_any_record() {
    log_.reset();
    Bytes record;
    while (!input_.empty()) record.push_back(input_.number<std::uint8_t>());
    store::RecordFile file = store::RecordFile::draft(folder_, "marks-9999999999");
    file.add({}, record);
    file.sync();
    log_.emplace(larkspur_chain(), folder_, alarm_, store::MarkLog::Options{[] {}, [](auto, auto) {}});
  }

 private:
  struct Made {
    std::bitset<kSlots> spent;
    std::chrono::sys_seconds time{std::chrono::minutes(testing::kToday)};
  };

  bool is_spent(std::size_t slot) const { return blocks_.back().spent[slot]; }

  void start() {
    const auto repaired = [](std::string_view event, std::string_view) {
      require(event != "marks-lost", "one copy is enough");
    };
    log_.emplace(larkspur_chain(), folder_, alarm_, store::MarkLog::Options{[] {}, repaired, 2000});
    marks_.emplace(log_->take_memory(), kSpare, /*salt=*/1);
    marks_->doubt_shelves_above(final_);
    unsaved_.clear();
    review();
  }
  void review() {
    for (Marks::Entry* entry : marks_->unsettled()) {
      if (is_spent(entry->payment.conflict_key())) {
        entry->state = Marks::State::kSpent;
      } else if (has_expired(entry->payment.expiry(), blocks_[final_ - 1].time)) {
        entry->state = Marks::State::kExpired;
      }
    }
    latest_final_time_ = std::max(latest_final_time_, blocks_[final_ - 1].time);
    marks_->settle({.height = blocks_.size(),
                    .time = blocks_.back().time,
                    .final_height = final_,
                    .final_time = blocks_[final_ - 1].time});
  }
  void mark(std::size_t slot, std::size_t variant) {
    const Transaction& chosen = payment(slot, variant);
    if (is_spent(slot) || !marks_->are_whole(final_) || marks_->find(slot_of(chosen.header())) != nullptr ||
        has_expired(chosen.expiry(), std::max(latest_final_time_, blocks_.back().time)))
      return;
    marks_->set_pledged(marks_->add(chosen), true);
    unsaved_.insert_or_assign(slot, chosen);
  }
  void add_block() {
    Made block = blocks_.back();
    for (std::size_t count = input_.below(8); count > 0; --count) block.spent.set(input_.below(kSlots));
    block.time += std::chrono::seconds(input_.below(16));
    blocks_.push_back(block);
    final_ += input_.below(blocks_.size() - final_ + 1);
    review();
  }
  // The shell saves what this changes before the ledger can take another step.
  void go_back(std::size_t height) {
    blocks_.resize(height);
    final_ = std::min(final_, height);
    marks_->reopen_above(height);
    marks_->doubt_shelves_above(height);
    review();
    sync();
    if (input_.flag()) judge();
  }
  void sync() {
    marks_->recall();
    marks_->save();
    while (auto save = marks_->poll_save()) log_->save(std::move(*save));
    log_->flush();
    for (const auto& [slot, kept] : std::exchange(unsaved_, {})) saved_.insert_or_assign(slot, kept);
    if (const auto shelf = log_->poll_recalled()) marks_->recalled(*shelf);
  }
  void cut_power() {
    log_.reset();
    std::mt19937_64 random(input_.number<std::uint8_t>());
    folder_.lose_power(random);
    start();
  }
  void damage_one_copy() {
    log_.reset();
    std::mt19937_64 random(input_.number<std::uint8_t>());
    for (const std::string& name : folder_.list()) {
      if ((name.find("-copy-") != std::string::npos) == ruins_copies_) folder_.ruin(name, random);
    }
    start();
  }

  Input& input_;
  const bool ruins_copies_ = input_.flag();
  store::FragileFolder folder_;
  store::Alarm alarm_{[] {}};
  std::optional<store::MarkLog> log_;
  std::optional<Marks> marks_;
  std::vector<Made> blocks_{Made{}};
  std::size_t final_ = 1;
  std::chrono::sys_seconds latest_final_time_{};
  std::map<std::size_t, Transaction> saved_;
  std::map<std::size_t, Transaction> unsaved_;
};

}  // namespace

void run(Input input) {
  Stage stage(input);
  for (std::size_t steps = input.below(256); steps > 0 && !input.empty(); --steps) stage.step();
  stage.judge();
  stage.read_any_record();
}

}  // namespace larkspur::fuzz
