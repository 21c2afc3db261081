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

AccountCache::AccountCache(std::shared_ptr<const LedgerState> state, std::size_t most, Failed failed)
    : most_(most), failed_(std::move(failed)) {
  auto all = read_all(*state, most);
  show_all(std::move(state), std::move(all));
}

PolicyData AccountCache::get(const Sender& key) const {
  if (is_resident_) return newer_.get(key).account;
  std::unique_lock lock(mutex_);
  if (const Known* known = newer_.find(key)) return known->account;
  Known known = older_.get(key);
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
  remember(key, known.account);
  return known.account;
}

void AccountCache::prefetch(const Sender& key) const {
  if (is_resident_) newer_.prefetch(key);
}

std::size_t AccountCache::size() const {
  const std::lock_guard lock(mutex_);
  return newer_.size() + older_.size();
}

void AccountCache::remember(const Sender& key, const PolicyData& account) const {
  if (newer_.size() >= most_) older_ = std::exchange(newer_, {});
  newer_.set(key, {account, true});
}

void AccountCache::show(std::shared_ptr<const LedgerState> state, std::span<const AccountUpdate> changes) {
  const std::lock_guard lock(mutex_);
  std::swap(state_, state);
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const auto& [key, account] = changes[index];
    if (index + kAccountsAhead < changes.size()) newer_.prefetch(changes[index + kAccountsAhead].key);
    is_resident_ ? newer_.set(key, {account, account != PolicyData{}}) : remember(key, account);
  }
  if (newer_.size() > most_) is_resident_ = false;
}

void AccountCache::show_all(std::shared_ptr<const LedgerState> state, std::optional<Accounts> all) {
  const std::lock_guard lock(mutex_);
  std::swap(state_, state);
  is_resident_ = all.has_value();
  newer_ = all ? std::move(*all) : Accounts();
  older_ = {};
}

void AccountCache::read(const Sender& key) const {
  std::unique_lock lock(mutex_);
  // If a step shows meanwhile, it may have changed the account.
  while (!is_resident_) {
    const std::shared_ptr<const LedgerState> state = state_;
    lock.unlock();
    const PolicyData account = state->account(key);
    lock.lock();
    if (state == state_) return remember(key, account);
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
