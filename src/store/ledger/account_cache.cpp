#include "store/ledger/account_cache.hpp"

#include <condition_variable>

#include "relay/containers/prefetch.hpp"

namespace larkspur::store {

template <typename Value>
const Value* AccountCache::Recent<Value>::find(const Sender& key) const {
  const Value* found = newer.find(key);
  return found != nullptr ? found : older.find(key);
}

template <typename Value>
void AccountCache::Recent<Value>::remember(const Sender& key, const Value& value) {
  if (value == Value{}) return newer.erase(key), older.erase(key);
  if (2 * newer.size() >= most || size() >= most) older = std::exchange(newer, {});
  newer.set(key, value);
}

AccountCache::AccountCache(std::shared_ptr<const LedgerState> state, std::size_t most, std::size_t most_held,
                           Failed failed)
    : most_(most), failed_(std::move(failed)), named_{most_held}, read_{2 * most} {
  auto all = read_all_accounts(*state, most);
  show_all(std::move(state), std::move(all));
}

PolicyData AccountCache::get(const Sender& key) const {
  if (is_resident_) return all_.get(key).account;
  std::unique_lock lock(mutex_);
  if (const HeldAccount* held = named_.find(key)) return held->account;
  if (const auto account = read_.newer.get(key)) return *account;
  std::optional<PolicyData> account = read_.older.get(key);
  if (!account) {
    lock.unlock();
    try {
      account = state_->account(key);
    } catch (const DiskError&) {
      failed_();
      throw;
    }
    lock.lock();
  }
  read_.remember(key, account);
  return *account;
}

// Only this thread changes the named.
void AccountCache::prefetch(const Sender& key) const {
  is_resident_ ? all_.prefetch(key) : named_.prefetch(key);
}

std::size_t AccountCache::size() const {
  const std::lock_guard lock(mutex_);
  return all_.size() + named_.size() + read_.size();
}

std::optional<AccountTable> AccountCache::read_beside(const LedgerState& state) const {
  return read_all_accounts(state, std::max(most_, most_resident() - std::min(most_resident(), size())));
}

void AccountCache::show(std::shared_ptr<const LedgerState> state, std::span<const AccountUpdate> changes) {
  const std::lock_guard lock(mutex_);
  std::swap(state_, state);
  if (is_resident_) {
    set_accounts(all_, changes);
    named_ = {named_.most};
    read_ = {read_.most};
    is_resident_ = all_.size() <= most_resident();
    if (!is_resident_) named_.older = std::exchange(all_, {});
    return;
  }
  if (load_) load_->changes.insert(load_->changes.end(), changes.begin(), changes.end());
  for (const AccountUpdate& change : changes) {
    const Sender& next = some_way_after(some_way_after(change, changes), changes).key;
    named_.newer.prefetch(next);
    read_.prefetch(next);
    read_.remember(change.key, std::nullopt);
    named_.remember(change.key, {change.account});
  }
}

void AccountCache::show_all(std::shared_ptr<const LedgerState> state, std::optional<AccountTable> all) {
  give_up_load();
  std::unique_lock lock(mutex_);
  state_ = state;
  is_resident_ = all.has_value();
  all_ = std::move(all).value_or(AccountTable());
  named_ = {named_.most};
  read_ = {read_.most};
  if (is_resident_ || most_resident() == most_ || state->head.snapshot_accounts > most_resident()) return;
  const std::shared_ptr<Load> begun = load_ = std::make_shared<Load>();
  lock.unlock();
  loader_.run(1, [this, state = std::move(state), begun] { load(*state, *begun); });
}

void AccountCache::load(const LedgerState& state, Load& load) {
  std::optional<AccountTable> all;
  try {
    all = read_all_accounts(state, most_resident(), load.is_given_up);
  } catch (const DiskError&) {
    failed_();
  }
  std::unique_lock lock(mutex_);
  // Adding changes is far quicker than committing them, so this ends.
  while (all && !load.changes.empty()) {
    const std::vector<AccountUpdate> changes = std::exchange(load.changes, {});
    lock.unlock();
    set_accounts(*all, changes);
    lock.lock();
  }
  if (load.is_given_up) return;
  load_.reset();
  if (!all) return;
  all_ = std::move(*all);
  is_resident_ = true;
}

void AccountCache::give_up_load() {
  const std::lock_guard lock(mutex_);
  if (load_) std::exchange(load_, nullptr)->is_given_up = true;
}

void AccountCache::read(const Sender& key) const {
  std::unique_lock lock(mutex_);
  // If a step shows meanwhile, it may have changed the account.
  while (!is_resident_) {
    const std::shared_ptr<const LedgerState> state = state_;
    lock.unlock();
    const PolicyData account = state->account(key);
    lock.lock();
    if (state == state_) return read_.remember(key, account);
  }
}

void AccountCache::fetch(std::vector<Sender> keys, bool for_stranger, std::function<void()> done) const {
  struct Fetch {
    std::vector<Sender> keys;
    std::function<void()> done;
    std::atomic<std::size_t> readers;
    std::atomic<std::size_t> next = 0;
  };
  constexpr std::size_t kKeysForAReader = 4;
  std::unique_lock lock(mutex_);
  for (const Sender& key : keys) named_.prefetch(key);
  std::erase_if(keys, [&](const Sender& key) { return named_.find(key) != nullptr; });
  lock.unlock();
  if (keys.empty()) return done();
  const std::size_t threads = for_stranger ? kStrangersReaders : kReaders;
  const std::size_t readers = std::min(threads, 1 + (keys.size() / kKeysForAReader));
  const std::shared_ptr<Fetch> fetch(new Fetch{std::move(keys), std::move(done), readers});
  const auto work = [this, fetch] {
    try {
      for (std::size_t index = fetch->next++; index < fetch->keys.size(); index = fetch->next++)
        read(fetch->keys[index]);
    } catch (const DiskError&) {
      failed_();
    }
    if (--fetch->readers == 0) fetch->done();
  };
  LazyThreads& pool = for_stranger ? strangers_readers_ : readers_;
  for (std::size_t each = 0; each < readers; ++each) pool.run(threads, work);
}

void AccountCache::fetch_now(std::vector<Sender> keys) const {
  if (is_resident_ || keys.empty()) return;
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  bool is_done = false;
  std::condition_variable done;  // the store's model can't wait for a future
  fetch(std::move(keys), /*for_stranger=*/false, [&] {
    const std::lock_guard lock(mutex_);
    is_done = true;
    done.notify_one();
  });
  std::unique_lock lock(mutex_);
  done.wait(lock, [&] { return is_done; });
}

}  // namespace larkspur::store
