// Which of the plan's transactions an id stands for. Wallets add to it, and readers and witnesses look in it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <future>
#include <mutex>
#include <shared_mutex>
#include <thread>

#include "lab/scenario/plan/tx_directory.hpp"

namespace larkspur::lab {

// Any thread may call it.
class SentTransactions final : public TxDirectory {
 public:
  // With room for `expected`, so that nobody waits while it grows.
  explicit SentTransactions(std::size_t expected = 0) {
    indexes_.reserve(expected);
    firsts_.reserve(expected);
  }

  void add(const TxId& id, TxIndex tx) {
    const std::lock_guard lock(mutex_);
    indexes_.emplace(id, tx);
    add_short_id(id, tx);
  }
  // Millions take many seconds, so this returns at once, and any later call waits for them.
  void add_all(std::vector<std::pair<TxId, TxIndex>> ids) {
    std::promise<void> locked;
    const std::future<void> is_locked = locked.get_future();
    adding_ = std::jthread([this, locked = std::move(locked), ids = std::move(ids)]() mutable {
      const std::lock_guard lock(mutex_);
      locked.set_value();
      const std::jthread beside([&] { indexes_.insert(ids.begin(), ids.end()); });
      for (const auto& [id, tx] : ids) add_short_id(id, tx);
    });
    is_locked.wait();
  }
  // For a chain, whose blocks carry the bodies.
  void keep_body(TxIndex tx, const RawTx& body) {
    const std::lock_guard lock(mutex_);
    bodies_.emplace(tx, body);
  }
  std::optional<RawTx> body_of(TxIndex tx) const {
    const std::shared_lock lock(mutex_);
    const auto found = bodies_.find(tx);
    return found == bodies_.end() ? std::nullopt : std::optional(found->second);
  }
  TxIndex find(const TxId& id) const override { return look_up(indexes_, id); }
  TxIndex first(ShortId id) const override { return look_up(firsts_, id); }
  bool shared(ShortId id) const override {
    const std::shared_lock lock(mutex_);
    return shared_.contains(id);
  }

 private:
  struct Hash {
    std::size_t operator()(const TxId& id) const { return id.fingerprint().low; }
  };
  void add_short_id(const TxId& id, TxIndex tx) {
    TxIndex& first = firsts_.emplace(id.short_id(), tx).first->second;
    if (first != tx) shared_.insert(id.short_id());
    first = std::min(first, tx);
  }
  TxIndex look_up(const auto& table, const auto& key) const {
    const std::shared_lock lock(mutex_);
    const auto found = table.find(key);
    return found == table.end() ? kUnknownTx : found->second;
  }

  mutable std::shared_mutex mutex_;
  boost::unordered_flat_map<TxId, TxIndex, Hash> indexes_;
  boost::unordered_flat_map<TxIndex, RawTx> bodies_;
  boost::unordered_flat_map<ShortId, TxIndex> firsts_;
  boost::unordered_flat_set<ShortId> shared_;
  std::jthread adding_;
};

}  // namespace larkspur::lab
