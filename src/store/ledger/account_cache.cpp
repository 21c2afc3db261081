#include "store/ledger/account_cache.hpp"

#include <boost/asio/post.hpp>
#include <deque>
#include <future>

namespace larkspur::store {
namespace {

constexpr std::size_t kAccountsAhead = 16;  // are prefetched

}  // namespace

std::optional<AccountCache::Accounts> AccountCache::read_all(const LedgerState& state, std::size_t most) {
  if (state.head.snapshot_accounts > most) return std::nullopt;
  Accounts all(state.head.snapshot_accounts);
  std::deque<AccountUpdate> announced;
  const auto set_all_but = [&](std::size_t left) {
    for (; announced.size() > left; announced.pop_front())
      all.set(announced.front().key, {announced.front().account, true});
  };
  state.visit_accounts([&](const AccountUpdate& each) {
    all.prefetch(announced.emplace_back(each).key);
    set_all_but(kAccountsAhead);
    return all.size() <= most;
  });
  set_all_but(0);
  return all.size() <= most ? std::optional(std::move(all)) : std::nullopt;
}

const AccountCache::Known* AccountCache::Recent::find(const Sender& key) const {
  const Known* known = newer.find(key);
  return known != nullptr ? known : older.find(key);
}

void AccountCache::Recent::remember(const Sender& key, const PolicyData& account) {
  if (newer.size() >= most) older = std::exchange(newer, {});
  newer.set(key, {account, true});
}

void AccountCache::Recent::forget(const Sender& key) {
  for (Accounts* table : {&newer, &older}) {
    if (table->find(key) != nullptr) table->set(key, {});
  }
}

AccountCache::AccountCache(std::shared_ptr<const LedgerState> state, std::size_t most, std::size_t most_named,
                           Failed failed)
    : failed_(std::move(failed)), named_{most_named}, read_{most} {
  auto all = read_all(*state, most);
  show_all(std::move(state), std::move(all));
}

PolicyData AccountCache::get(const Sender& key) const {
  if (is_resident_) return named_.newer.get(key).account;
  std::unique_lock lock(mutex_);
  if (const Known* known = named_.find(key)) return known->account;
  if (const Known* known = read_.newer.find(key)) return known->account;
  Known known = read_.older.get(key);
  if (!known.is_known) {
    lock.unlock();
    try {
      known.account = state_->account(key);
    } catch (const DiskError&) {
      failed_();
      throw;
    }
    lock.lock();
  }
  read_.remember(key, known.account);
  return known.account;
}

// Only this thread changes the named.
void AccountCache::prefetch(const Sender& key) const { named_.prefetch(key); }

std::size_t AccountCache::size() const {
  const std::lock_guard lock(mutex_);
  return named_.newer.size() + named_.older.size() + read_.newer.size() + read_.older.size();
}

void AccountCache::show(std::shared_ptr<const LedgerState> state, std::span<const AccountUpdate> changes) {
  const std::lock_guard lock(mutex_);
  std::swap(state_, state);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const auto& [key, account] = changes[index];
    const Sender& next = changes[std::min(index + kAccountsAhead, changes.size() - 1)].key;
    named_.newer.prefetch(next);
    if (is_resident_) {
      named_.newer.set(key, {account, account != PolicyData{}});
    } else {
      read_.prefetch(next);
      read_.forget(key);
      named_.remember(key, account);
    }
  }
  if (named_.newer.size() > read_.most) is_resident_ = false;
}

void AccountCache::show_all(std::shared_ptr<const LedgerState> state, std::optional<Accounts> all) {
  const std::lock_guard lock(mutex_);
  std::swap(state_, state);
  is_resident_ = all.has_value();
  named_ = {named_.most, all ? std::move(*all) : Accounts()};
  read_ = {read_.most};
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
  const auto done = std::make_shared<std::promise<void>>();
  fetch(std::move(keys), /*for_stranger=*/false, [done] { done->set_value(); });
  done->get_future().wait();
}

}  // namespace larkspur::store
