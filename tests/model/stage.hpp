// All that surrounds the node under test, and what each kind of step does to it.
#pragma once

#include <random>

#include "tests/model/chain_software.hpp"
#include "tests/model/checks/pool_reader.hpp"
#include "tests/model/checks/processor.hpp"
#include "tests/model/checks/wallet.hpp"
#include "tests/model/script.hpp"

namespace larkspur::model {

// How a step ends the node's life.
struct Stop {
  enum class How : std::uint8_t { kOrderly, kKilled, kPowerCut };
  How how = How::kOrderly;
  Duration lasts{};
  bool resets_ledger = false;
  std::optional<Duration> sets_clock_ahead;
  enum class Folder : std::uint8_t { kLeft, kCopied, kRestored, kWiped };
  Folder folder = Folder::kLeft;
};

class Stage {
 public:
  Stage(Transcript& transcript, const Script& script, Disk& disk);

  Network& network() { return model_.peers; }
  TestedNode::Start next_start() const { return {boot_, accounts_held_}; }
  // These three throw `Died` if the node does.
  void started(TestedNode& node);
  std::optional<Stop> perform(TestedNode& node, const Step& step);
  void check(TestedNode& node);
  void stopped(const Stop& stop);

 private:
  // The node's folder, and what had passed between the node and the world by then. To a node that starts on
  // it, all that has happened since is one long stop.
  struct Backup {
    Disk::Files files;
    ToldLedger ledger;
    std::array<History, kMostPayments> histories;
    PaymentSet given;
    PaymentSet shown;
    Duration closed_through;
    PoolReader pool_reader;
    Wallet wallet;
    std::array<Shop, kShops> shops;
    std::optional<Processor> processor;
  };

  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[dice_() % values.size()];
  }

  const SignedPayment* new_payment(bool by_nodes_clock);
  const SignedPayment* recent_payment();
  void pay(TestedNode& node, Act act);
  void push(TestedNode& node, const SignedPayment& payment);
  void make_block();
  void advance_chain(TestedNode& node, Act act);
  void pass_time(TestedNode& node, Act act);
  Stop plan_stop(Act act);
  Stop plan_mishap(Act act);
  Backup back_up();
  void restore(const Backup& backup);
  Duration wrong_time();
  void set_clock(Duration ahead);
  void audit(TestedNode& node);
  void squeeze(TestedNode& node);
  void end_squeeze(TestedNode& node);
  void pass_a_day(TestedNode& node);

  Disk& disk_;
  bool has_crowd_;
  bool has_damage_;
  bool ruins_all_;
  bool starts_from_zeros_;
  std::uint64_t boot_ = 1;
  std::optional<std::size_t> accounts_held_;
  Model model_;
  PoolReader pool_reader_{model_};
  Wallet wallet_{model_};
  std::array<Shop, kShops> shops_{Shop(model_, 0), Shop(model_, 1)};
  std::optional<Processor> processor_;
  ReferenceChain chain_;
  ChainSoftware software_;
  std::mt19937_64 dice_;
  std::vector<Backup> backups_;                    // the first is of the empty folder
  const SignedPayment* must_be_pooled_ = nullptr;  // by this step
};

}  // namespace larkspur::model
