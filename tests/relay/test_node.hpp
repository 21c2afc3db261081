// A relay with a pool, an outbox and a disk that a test can hold up.
#pragma once

#include <deque>
#include <set>

#include "chain/account_policy.hpp"
#include "chain/larkspur_chain.hpp"
#include "lab/baselines/designs.hpp"
#include "lab/baselines/diffusion.hpp"
#include "lab/baselines/stem_design.hpp"
#include "larkspur/relay.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::testing {

inline Settings home(Settings settings = {}) {
  settings.listens = false;
  return settings;
}

inline Settings listening(Settings settings = {}) {
  settings.listens = true;
  return settings;
}

// One of the lab's designs, or "quick-textbook": the textbook with timers short enough for a test's
// deadlines.
inline Settings design(const std::string& name) {
  if (name != "quick-textbook") return lab::make_lab_settings({{"design", name}}).value();
  Settings settings = design("textbook");
  lab::plug_in_embargo(settings, Delay{3s, {}, 2s, 6s});
  lab::plug_in_diffusion(settings, Delay::exponential(100ms));
  settings.public_delay = Delay::exponential(250ms);
  return settings;
}

inline Duration longest(const Delay& delay) {
  return delay.exponential_mean > Duration{} ? delay.most : delay.least + delay.spread;
}

inline RandomSeed seed_of(std::uint64_t number) {
  RandomSeed seed{};
  std::memcpy(seed.data(), &number, sizeof number);
  return seed;
}

struct NaiveLedger final : Ledger {
  std::uint64_t height() const override { return blocks; }
  ChainHead chain_head() const override {
    ChainHead now = head;
    now.height = blocks;
    return now;
  }
  PolicyData account(const PublicKey& key) const override {
    ++account_reads;
    return accounts.contains(key) ? accounts.at(key) : PolicyData{};
  }
  bool confirmed(const TxId& id) const override { return ids.contains(id); }

  void take(const Block& block) {
    if (block.time) head.time = block.time;
    Rollback& undo = undos.emplace_back(Rollback{.height = blocks++});
    for (const TxId& id : block.confirmed) {
      if (ids.insert(id).second) undo.unconfirmed.push_back(id);
    }
    for (const AccountUpdate& update : block.accounts)
      undo.accounts.push_back({update.key, account(update.key)});
    for (const AccountUpdate& update : block.accounts) accounts[update.key] = update.account;
  }

  // Drops the newest blocks.
  Rollback drop(std::size_t count) {
    Rollback rollback{.height = blocks -= count};
    std::set<PublicKey> changed;
    for (; count > 0; --count, undos.pop_back()) {
      for (const TxId& id : undos.back().unconfirmed) ids.erase(rollback.unconfirmed.emplace_back(id));
      for (const AccountUpdate& update : undos.back().accounts) {
        accounts[update.key] = update.account;
        changed.insert(update.key);
      }
    }
    for (const PublicKey& key : changed) rollback.accounts.push_back({key, account(key)});
    return rollback;
  }

  std::uint64_t blocks = 0;
  ChainHead head;
  std::map<PublicKey, PolicyData> accounts;
  std::set<TxId> ids;
  std::vector<Rollback> undos;  // of each block
  mutable std::size_t account_reads = 0;
};

// A maker's disk, which deletes all that it may.
struct NaiveMarks {
  MakerMemory read() const {
    if (saves.empty()) return {};
    MakerMemory memory{saves.back().secret, saves.back().save, saves.back().sheet, {}, saves.back().shelves};
    for (const MarksToSave& save : saves) std::ranges::copy(save.marks, std::back_inserter(memory.marks));
    return memory;
  }
  std::optional<std::uint64_t> sync() {
    if (unsynced.empty()) return std::nullopt;
    for (MarksToSave& save : std::exchange(unsynced, {})) {
      if (!save.shelved.empty()) shelves[save.save] = save.shelved;
      if (save.recall) recalled = {*save.recall, shelves.at(*save.recall)};
      saves.push_back(std::move(save));
    }
    while (saves.front().save < saves.back().keep_from) saves.pop_front();
    return saves.back().save;
  }

  std::deque<MarksToSave> saves;
  std::vector<MarksToSave> unsynced;
  std::map<std::uint64_t, std::vector<Mark>> shelves;
  std::optional<RecalledShelf> recalled;
};

struct TestNode {
  bool has(const RawTx& raw) const { return pool.find(raw.id()).has_value(); }
  bool has(const std::vector<RawTx>& all) const {
    return std::ranges::all_of(all, [&](const RawTx& raw) { return has(raw); });
  }

  // From what is on its disk.
  void start(Now now) {
    Recovered recovered{.routes = routes};
    for (const auto& [id, transaction] : outbox) recovered.outbox.push_back(transaction);
    for (const auto& [id, transaction] : guests) recovered.guests.push_back(transaction);
    recovered.maker = marks.read();
    marks.unsynced.clear();
    unsynced.clear();
    unsynced_guests.clear();
    relay = std::make_unique<Relay>(now, settings, pool, chain != nullptr ? *chain : signatures,
                                    seed_of(seed++), std::move(recovered), ledger);
  }

  void serve_disk(Now now) {
    take_actions();
    if (!disk_works) return;
    for (const Transaction& transaction : std::exchange(unsynced, {})) {
      outbox.emplace(transaction.id(), transaction);
      relay->outbox_synced(now, transaction.id());
    }
    for (const Transaction& transaction : std::exchange(unsynced_guests, {})) {
      guests.emplace(transaction.id(), transaction);
      relay->guest_synced(now, transaction.id());
    }
    if (const auto save = marks.sync()) relay->marks_synced(now, *save);
    if (const auto shelf = std::exchange(marks.recalled, std::nullopt)) relay->marks_recalled(*shelf);
    relay->pool_synced(pool.end());
    take_actions();
  }

  void take_actions() {
    while (auto save = relay->poll_marks()) marks.unsynced.push_back(std::move(*save));
    while (const auto action = relay->poll_action()) {
      if (const auto* save = std::get_if<action::Save>(&*action))
        (save->for_guest ? unsynced_guests : unsynced).push_back(save->transaction);
      if (const auto* retire = std::get_if<action::Retire>(&*action))
        (retire->for_guest ? guests : outbox).erase(retire->id);
      if (const auto* done = std::get_if<action::Acknowledge>(&*action)) acknowledged.insert(done->id);
      if (const auto* memory = std::get_if<action::RememberRoutes>(&*action)) routes = memory->routes;
    }
  }

  Settings settings;
  AddressKey address{};
  std::uint64_t seed = 0;
  NaivePool pool;
  NaiveLedger ledger;
  MarkChecker signatures;
  const Chain* chain = nullptr;  // in place of that one
  std::unique_ptr<Relay> relay;

  int clock_error = 0;     // minutes
  Duration clock_ahead{};  // on top of that
  bool disk_works = true;
  std::vector<Transaction> unsynced;
  std::map<TxId, Transaction> outbox;
  std::vector<Transaction> unsynced_guests;
  std::map<TxId, Transaction> guests;
  RouteMemory routes;
  NaiveMarks marks;
  std::multiset<TxId> acknowledged;
};

}  // namespace larkspur::testing
