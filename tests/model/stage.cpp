#include "tests/model/stage.hpp"

#include "store/repairs.hpp"
#include "tests/model/checks/crowd.hpp"

namespace larkspur::model {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kRich = 100'000, kSmall = 1000, kLarge = 60'000;
constexpr std::size_t kBytesOfEmptyFile = 32;

std::string numbers_of(const PaymentSet& payments) {
  std::string text;
  for (std::size_t number = 0; number < payments.size(); ++number) {
    if (payments[number]) text += fmt::format(" p{}", number);
  }
  return text.empty() ? " nothing" : text;
}

// For what holds a reference, and so can't be assigned.
template <typename Checker>
void put_back(Checker& checker, const Checker& copy) {
  std::destroy_at(&checker);
  std::construct_at(&checker, copy);
}

}  // namespace

Stage::Stage(Transcript& transcript, const Script& script, Disk& disk)
    : disk_(disk),
      has_crowd_(script.tries_the_disk),
      has_damage_(script.has_damage),
      ruins_all_(script.ruins_all),
      starts_from_zeros_(script.starts_from_zeros),
      model_{transcript},
      chain_(script.final_depth),
      software_(model_, shops_, chain_, disk_, script) {
  model_.payments.reserve(kMostPayments);
  accounts_held_ = script.accounts_held;
  if (!script.has_watches) return;
  shops_[0].use_a_watch();
  processor_.emplace(model_, shops_);
  if (script.has_mishaps) backups_.push_back(back_up());
}

void Stage::started(TestedNode& node) {
  model_.node_started();
  pool_reader_.started(node);
  software_.retry(node);
  end_squeeze(node);
}

std::optional<Stop> Stage::perform(TestedNode& node, const Step& step) {
  using enum Act;
  dice_.seed(step.dice);
  must_be_pooled_ = nullptr;
  model_.observe();
  if (step.act <= kPushAgain) {
    pay(node, step.act);
  } else if (step.act == kFollow) {
    const auto payee = one_of<std::size_t>({0, 0, 0, 1});
    model_.transcript.note("shop {} asks for its events", payee);
    pool_reader_.check(node);
    shops_.at(payee).check(node);
  } else if (step.act <= kSnapshot) {
    advance_chain(node, step.act);
  } else if (step.act <= kSleep) {
    pass_time(node, step.act);
  } else if (step.act <= kReset) {
    return plan_stop(step.act);
  } else if (step.act <= kSetClockRight) {
    set_clock(step.act == kSetClock ? wrong_time() : 0s);
    node.run_for(1500ms);
  } else if (step.act == kChangePeers) {
    const auto mode = one_of({Peers::Mode::kHonest, Peers::Mode::kSwallowing, Peers::Mode::kAway});
    model_.transcript.note("the peers {}",
                           std::array{"are honest", "swallow stems", "are away"}[static_cast<int>(mode)]);
    model_.peers.set_mode(mode);
    node.run_for(100ms);
  } else if (step.act == kChangeWatch && processor_) {
    pool_reader_.check(node);
    processor_->act(node, dice_);
  } else if (step.act == kSqueeze) {
    squeeze(node);
  } else if (step.act == kBadPost) {
    software_.post_badly(node);
  } else if (step.act == kBackUp || step.act == kRestore) {
    return plan_mishap(step.act);
  } else if (step.act == kDayOfBlocks) {
    pass_a_day(node);
  } else {
    audit(node);
  }
  model_.observe();
  return std::nullopt;
}

void Stage::check(TestedNode& node) {
  node.run_for(100ms);
  pool_reader_.check(node);
  if (const Payment* payment = std::exchange(must_be_pooled_, nullptr);
      payment && model_.of(*payment).seq == 0)
    model_.transcript.wrong("pool: it does not take a good payment");
  wallet_.check(node);
  if (has_crowd_) Crowd::check(node, model_);
  for (Shop& shop : shops_) {
    if (shop.has_asked()) shop.check(node);
  }
  if (processor_) processor_->check(node, dice_);
}

void Stage::stopped(const Stop& stop) {
  model_.transcript.note(
      "{}, and is down for {} min",
      std::array{"the node is stopped", "the node is killed", "the power fails"}[static_cast<int>(stop.how)],
      stop.lasts / 1min);
  disk_.revive(stop.how == Stop::How::kPowerCut);
  if (stop.how != Stop::How::kOrderly) model_.crashed_at = true_date();
  must_be_pooled_ = nullptr;
  model_.observe();
  model_.peers.break_links(true);
  if (stop.folder != Stop::Folder::kLeft) {
    model_.transcript.note("its folder is {}",
                           std::array{"", "copied", "restored", "wiped"}[static_cast<int>(stop.folder)]);
    stop.folder == Stop::Folder::kCopied
        ? backups_.push_back(back_up())
        : restore(stop.folder == Stop::Folder::kWiped ? backups_.front() : backups_.back());
  }
  if (stop.resets_ledger) {
    model_.transcript.note("its ledger is {}", ruins_all_ ? "ruined" : "reset");
    ruins_all_ ? disk_.ruin_the_tables() : disk_.touch(store::kResetLedgerFile);
    for (Shop& shop : shops_) ruins_all_ ? shop.tables_lost() : shop.ledger_reset();
    if (processor_ && ruins_all_) processor_->tables_lost();
    model_.reset_ledger();
    model_.ledger.is_lost = true;
  }
  if (has_damage_ && stop.how == Stop::How::kOrderly)
    model_.transcript.note("{} is ruined", disk_.ruin_the_outbox());
  if (ruins_all_ && stop.how == Stop::How::kOrderly && choice(2) == 0) {
    model_.transcript.note("{} is ruined", disk_.ruin_a_file("pool-"));
    pool_reader_.pool_damaged();
  }
  const bool boots = stop.how == Stop::How::kPowerCut;
  boot_ += boots ? 1 : 0;
  model_.dates.node_stops(boots);
  skip_time(stop.lasts + 1s);
  if (stop.sets_clock_ahead) set_clock(*stop.sets_clock_ahead);
  model_.dates.node_stopped();
}

// Mostly it takes its payer's next free nonce. Otherwise it is a rival, or leaves a hole.
const SignedPayment* Stage::new_payment(bool by_nodes_clock) {
  if (model_.payments.size() == kMostPayments) return nullptr;
  Payment terms{.number = model_.payments.size(),
                .payer = one_of<std::size_t>({0, 0, 0, 1, 1, 2}),
                .payee = one_of<std::size_t>({0, 0, 0, 1, 2, 2}),
                .cost = one_of({kSmall, kSmall, kSmall, kSmall, kLarge})};
  const Duration date = one_of({by_nodes_clock, false}) ? model_.dates.wall() : true_date();
  terms.expiry = floor<std::chrono::minutes>(date) + one_of({6min, 10min, 30min, 59min, 59min});
  const std::uint64_t next = terms.nonce = chain_.tip().accounts.at(terms.payer).next_nonce;
  const auto takes_it = [&](const Payment& other) {
    return other.is_rival_of(terms) && other.expiry > true_date();
  };
  while (std::ranges::any_of(model_.payments, takes_it)) ++terms.nonce;
  terms.nonce = one_of({terms.nonce, terms.nonce, terms.nonce, terms.nonce, terms.nonce, terms.nonce + 1,
                        next, next, std::max<std::uint64_t>(terms.nonce, 1) - 1});
  model_.transcript.note("p{}: payer {} pays {} to payee {}, with nonce {}, until {}", terms.number,
                         terms.payer, terms.cost, terms.payee, terms.nonce, time_text(terms.expiry));
  return &model_.payments.emplace_back(terms);
}

const SignedPayment* Stage::recent_payment() {
  const std::size_t back = one_of<std::size_t>({1, 1, 2, 2, 3, 4, 6}), count = model_.payments.size();
  return count == 0 ? nullptr : &model_.payments[count - std::min(back, count)];
}

void Stage::pay(TestedNode& node, Act act) {
  using enum Act;
  const SignedPayment* payment = act <= kPayInSecret ? new_payment(act == kPayHere) : recent_payment();
  if (payment == nullptr) return;
  if (act == kPayHere || act == kRepeat) {
    model_.transcript.note("a wallet submits p{}", payment->number);
    wallet_.submit(node, *payment);
  } else if (act == kPayUnheard) {
    model_.transcript.note("the network has p{}, and does not push it", payment->number);
    model_.peers.publish(*payment);
  } else if (act != kPayInSecret && payment->expiry > true_date() && payment->expiry < true_date() + 70min) {
    push(node, *payment);
  }
}

void Stage::push(TestedNode& node, const SignedPayment& payment) {
  const bool away = model_.peers.mode() == Peers::Mode::kAway;
  model_.transcript.note("the peers {} p{}", away ? "are away, and have" : "push", payment.number);
  // A node remembers for a while what it has turned away.
  const bool is_new = !model_.of(payment).given_at, is_good = model_.must_be_admitted(payment);
  model_.peers.announce(payment);
  node.run_for(50ms);
  for (int left = 20; left > 0 && !away && !model_.peers.given[payment.number]; --left) node.run_for(100ms);
  if (is_new && is_good && model_.peers.given[payment.number]) must_be_pooled_ = &payment;
}

void Stage::make_block() {
  std::array<std::optional<std::uint64_t>, kPayers> balances;
  if (chain_.tip().height == 0) balances = {kRich, kRich};
  if (one_of({true, false, false})) balances.at(dice_() % kPayers) = one_of({kRich, kRich, kSmall, 0UL});
  // By age, so that the choice survives the removal of earlier steps.
  const std::uint64_t some = dice_(), chosen = one_of({some, some | dice_(), UINT64_MAX, 0UL});
  PaymentSet offered;
  for (const Payment& payment : model_.payments)
    offered[payment.number] = (chosen >> (model_.payments.size() - payment.number) % 64 & 1) != 0;
  chain_.extend(model_.payments, offered, PaymentSet(one_of({0UL, 0UL, 0UL, some & some >> 7})), balances);
  const ChainBlock& block = chain_.tip();
  if (!model_.transcript.printed()) return;
  model_.transcript.note("block {} confirms{} and fails{}; the balances are {}, {} and {}", block.height,
                         numbers_of(block.listed), numbers_of(block.failed), block.accounts[0].balance,
                         block.accounts[1].balance, block.accounts[2].balance);
}

void Stage::advance_chain(TestedNode& node, Act act) {
  using enum Act;
  if (act == kFork || act == kUntoldFork) {
    chain_.drop(one_of({1, 1, 2, 3, 5}));
    model_.transcript.note("the chain goes back to block {}", chain_.tip().height);
    if (one_of({true, false})) make_block();  // otherwise the new branch is shorter, or has no block yet
  }
  if (act == kQuietBlocks) {
    if (one_of({true, false})) {
      for (int left = 100; left > 0; --left) chain_.extend(model_.payments, {});
    }
    for (int left = 5; left > 0; --left) chain_.extend(model_.payments, {}), software_.post_blocks(node);
    return;
  }
  if (act == kSnapshot ? software_.common_height() == chain_.tip().height || one_of({true, false})
                       : act != kCatchUp)
    make_block();
  if (act == kSnapshot) {
    const bool from_zeros = starts_from_zeros_ && one_of({true, false});
    const std::uint64_t base = from_zeros ? 0 : software_.common_height(), tip = chain_.tip().height;
    const std::uint64_t old = chain_.height_at(true_date() - 70min);
    const std::uint64_t since =
        one_of({base, old, old, std::min(base, old), base + dice_() % (tip - base + 1)});
    software_.post_snapshot(node, base, since);
  } else if (act != kUntoldBlock && act != kUntoldFork) {
    software_.post_blocks(node);
  }
}

void Stage::pass_time(TestedNode& node, Act act) {
  if (act == Act::kWait) {
    const Duration wait = one_of<Duration>({500ms, 1s, 3s, 3s, 8s, 15s, 65s});
    model_.transcript.note("{} ms pass", wait / 1ms);
    return node.run_for(wait);
  }
  const Duration sleep = one_of({1min, 3min, 3min, 7min, 12min, 35min, 62min, 72min, 85min, 130min, 250min});
  model_.transcript.note("the machine sleeps for {} min", sleep / 1min);
  skip_time(sleep);
  model_.peers.break_links(false);
  node.run_for(1500ms);
}

Stop Stage::plan_stop(Act act) {
  using enum Stop::How;
  Stop stop{.how = one_of({kOrderly, kKilled, kPowerCut, kPowerCut}), .resets_ledger = act == Act::kReset};
  if (act == Act::kReset) stop.how = kOrderly;
  if (act == Act::kLongStop)
    stop.lasts = one_of({3min, 7min, 12min, 35min, 62min, 72min, 85min, 130min, 250min});
  if (model_.dates.wall() != true_date() && one_of({true, false, false})) stop.sets_clock_ahead = 0s;
  if (dice_() % 16 == 0) stop.sets_clock_ahead = wrong_time();
  return stop;
}

Stop Stage::plan_mishap(Act act) {
  using enum Stop::Folder;
  Stop stop = plan_stop(Act::kRestart);
  stop.folder = act == Act::kBackUp ? kCopied : one_of({kRestored, kRestored, kRestored, kWiped});
  if (act == Act::kRestore) stop.how = Stop::How::kPowerCut;
  return stop;
}

Stage::Backup Stage::back_up() {
  return {disk_.copy(),
          model_.ledger,
          model_.histories,
          model_.peers.given,
          model_.peers.shown,
          model_.closed_through,
          pool_reader_,
          wallet_,
          shops_,
          processor_};
}

void Stage::restore(const Backup& backup) {
  disk_.restore(backup.files);
  software_.forget_unanswered();
  model_.ledger = backup.ledger;
  model_.histories = backup.histories;
  model_.peers.given = backup.given;
  model_.peers.shown = backup.shown;
  model_.closed_through = backup.closed_through;
  put_back(pool_reader_, backup.pool_reader);
  put_back(wallet_, backup.wallet);
  put_back(processor_, backup.processor);
  for (std::size_t payee = 0; payee < kShops; ++payee) {
    const Shop later = shops_.at(payee);
    put_back(shops_.at(payee), backup.shops.at(payee));
    shops_.at(payee).keep_cursor_of(later);
  }
}

Duration Stage::wrong_time() {
  return one_of({1, 1, -1}) * one_of<Duration>({20s, 3min, 10min, 40min, 65min, 90min, 5h, 24h});
}

void Stage::set_clock(Duration ahead) {
  const Duration leap = true_date() + ahead - model_.dates.wall();
  if (leap == 0s) return;
  model_.transcript.note("the clock is set to {} s ahead of the true time", ahead / 1s);
  model_.observe();
  model_.dates.set_wall_clock(ahead);
  model_.observe();
}

// If the node dies meanwhile, it starts on that disk.
void Stage::squeeze(TestedNode& node) {
  const auto kib = one_of<std::size_t>({300, 2200, 2700, 3000, 20'000, 50'000});
  model_.transcript.note("the disk has {} KiB free", kib);
  disk_.squeeze(kib << 10);
  model_.disk_is_short = true;
  model_.observe();
  advance_chain(node, one_of({Act::kBlock, Act::kBlock, Act::kFork, Act::kSnapshot}));
  end_squeeze(node);
}

void Stage::end_squeeze(TestedNode& node) {
  if (!model_.disk_is_short) return;
  model_.transcript.note("the disk has room again");
  disk_.release();
  node.run_for(3s);
  model_.observe();
  model_.disk_is_short = false;
}

// The clock may have been a day ahead. Only the events and the outbox's notes are kept for good.
void Stage::pass_a_day(TestedNode& node) {
  set_clock(0s);
  audit(node);
  const std::vector<std::string> before = disk_.read().list();
  model_.transcript.note("30 hours pass, with a block each quarter of an hour");
  for (int left = 120; left > 0; --left) {
    skip_time(15min);
    model_.peers.break_links(false);
    model_.observe();
    chain_.extend(model_.payments, {});
    software_.post_blocks(node);
    node.run_for(left % 30 == 10 ? 35s : 1100ms);
  }
  for (const std::string_view series : {"pool-segment-", "outbox-0", "outbox-copy-"}) {
    const auto left = std::ranges::count_if(before, [&](const std::string& name) {
      const auto file = name.starts_with(series) ? disk_.read().open(name) : nullptr;
      return file && file->size() > kBytesOfEmptyFile;
    });
    if (left > (series.starts_with("outbox") ? 1 : 0))
      model_.transcript.wrong(fmt::format("disk: an old {}* file stays", series));
  }
}

void Stage::audit(TestedNode& node) {
  model_.transcript.note("honest peers are there for 30 s");
  model_.peers.set_mode(Peers::Mode::kHonest);
  model_.peers.heard.reset();
  PaymentSet owed;
  for (const Payment& payment : model_.payments) owed[payment.number] = wallet_.is_owed(payment);
  node.run_for(30s);
  for (const SignedPayment& payment : model_.payments) {
    if (owed[payment.number]) model_.peers.request(payment);
  }
  check(node);
  if (node.get("/v1/status").body.at("peers").at("outbound") != Peers::kCount)
    return model_.transcript.wrong("relay: it has dropped an honest peer");
  for (const Payment& payment : model_.payments) {
    if (owed[payment.number] && wallet_.is_owed(payment) && !model_.peers.heard[payment.number])
      model_.transcript.wrong("relay: an acknowledged payment is not to be had",
                              fmt::format("It is p{}.", payment.number));
  }
  if (processor_) processor_->check_no_sale_is_missed(node);
}

}  // namespace larkspur::model
