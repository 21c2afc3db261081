// What a gateway publishes, how wallets search that, and its limits on callers.
#include <gtest/gtest.h>

#include <boost/json.hpp>
#include <set>

#include "link/address.hpp"
#include "node/gateway/caller_limits.hpp"
#include "node/gateway/prefix_search.hpp"
#include "node/http/message_heads.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::testing {
namespace {

using List = Bulletin::List;

// Every payment pays its own id, but for one in four, which pay the key of zeros.
struct ManyPayees final : LarkspurChain {
  std::optional<Recipient> recipient(const RawTx& raw) const override {
    return raw.header().conflict_key % 4 == 0 ? Recipient{} : raw.id().bytes;
  }
};

// It has forgotten which snapshot spent the nonces.
struct IncompleteLedger final : Ledger {
  PolicyData account(const Sender&) const override { return {0, next_nonce}; }
  std::uint64_t next_nonce = 0;
};

struct Published : ::testing::Test {
  std::vector<std::string> arrive(std::size_t count, Minute expiry = kToday + 30) {
    std::vector<std::string> ids;
    while (ids.size() < count) {
      const RawTx raw = make({.nonce = pool.end(), .expiry = expiry});
      pool.append(Transaction::checked_earlier(raw), false);
      ids.push_back(raw.id().hex());
    }
    return ids;
  }
  void pass_periods(int count = 2) {
    for (; count > 0; --count) {
      bulletin->note_end();
      while (bulletin->work(Time{})) continue;
    }
  }
  boost::json::object ask(List list, const std::string& query) const {
    HttpRequest request;
    read_target("/?" + std::string(PrefixQuery::parameters(list).front()) + "=" + query, request);
    HttpResponse response = PrefixQuery::parse(request, list).value().answer(*bulletin);
    auto next = BodySource::Next::kMore;
    while (response.source && next == BodySource::Next::kMore) next = response.source->produce(response.body);
    if (next == BodySource::Next::kRefused) response = response.source->refusal();
    return boost::json::parse(response.body).as_object();
  }
  static std::vector<std::string> ids_in(const boost::json::object& page) {
    std::vector<std::string> ids;
    for (const auto& item : page.begin()->value().as_array()) ids.emplace_back(item.at("id").as_string());
    return ids;
  }
  static std::string after(const boost::json::object& page) {
    return "&after=" + std::string(page.at("next_after").as_string());
  }
  // By looking at every entry.
  std::multiset<std::string> matches(List list, std::uint32_t prefix, unsigned bits) const {
    std::multiset<std::string> ids;
    for (Position position = 0; position < bulletin->published_end(); ++position) {
      const RawTx raw = pool.body(position).value();
      const std::uint64_t key =
          Bulletin::key_of(list == List::kIds ? raw.id().bytes : chain.recipient(raw).value());
      if ((key ^ prefix) >> (32 - bits) == 0) ids.insert(raw.id().hex());
    }
    return ids;
  }

  NaivePool pool;
  IncompleteLedger ledger;
  ManyPayees chain;
  std::unique_ptr<Bulletin> bulletin = std::make_unique<Bulletin>(pool, ledger, chain, 0);
};

TEST_F(Published, AnEntryWaitsAWholePeriodAndItsBatchShowsNoOrderOfArrival) {
  std::vector<std::string> arrived = arrive(200);
  std::vector<std::string> to_one_payee;
  for (std::size_t index = 0; index < arrived.size(); index += 4) to_one_payee.push_back(arrived[index]);
  pass_periods(1);
  arrive(5);
  EXPECT_TRUE(ids_in(ask(List::kIds, "")).empty());
  pass_periods(1);
  std::ranges::sort(arrived);
  std::ranges::sort(to_one_payee);
  EXPECT_EQ(ids_in(ask(List::kIds, "")), arrived);
  EXPECT_EQ(ids_in(ask(List::kPayees, std::string(64, '0'))), to_one_payee);
  EXPECT_EQ(ids_in(ask(List::kIds, arrived[7])), std::vector{arrived[7]});
  EXPECT_TRUE(ids_in(ask(List::kPayees, std::string(63, '0') + "1")).empty());
  EXPECT_EQ(ids_in(ask(List::kPayees, std::string(63, '0') + "1&bits=255")), to_one_payee);
}

TEST_F(Published, CursorsGiveEachMatchOnceWhateverThePagesAndBatches) {
  Random random({});
  for (int reader = 0; reader < 20; ++reader) {
    const List list = reader % 2 == 0 ? List::kIds : List::kPayees;
    const auto prefix = static_cast<std::uint8_t>(random.bits());
    const auto bits = static_cast<unsigned>(random.below(6));
    const std::string query = to_hex({&prefix, 1}) + "&bits=" + std::to_string(bits) +
                              "&limit=" + std::to_string(1 + random.below(20));
    std::multiset<std::string> read;
    std::string cursor = "&after=";
    for (bool more = true; more;) {
      arrive(random.below(4));
      pass_periods(static_cast<int>(random.below(2)));
      const auto page = ask(list, query + cursor);
      for (const std::string& id : ids_in(page)) read.insert(id);
      cursor = after(page);
      more = page.at("more").as_bool() || random.below(10) > 0;
    }
    EXPECT_EQ(read, matches(list, std::uint32_t{prefix} << 24, bits));
  }
}

TEST_F(Published, IdsAreListedAlikeOnceOnlyTheirBodiesHaveThem) {
  for (const Minute minutes : {30, 5, 30}) {
    arrive(40, kToday + minutes);
    pass_periods();
  }
  const std::string cursor = after(ask(List::kIds, "&after=&limit=1"));
  pool.expire(kToday + 5);
  const auto pages = [&] { return std::array{ask(List::kIds, ""), ask(List::kIds, "8&bits=1" + cursor)}; };
  const auto from_memory = pages();
  ASSERT_EQ(bulletin->at(bulletin->end() - 1).whole_ids.size(), 40);
  bulletin->work(Time{} + Bulletin::kWholeIdsFor);
  ASSERT_EQ(bulletin->at(bulletin->end() - 1).whole_ids.capacity(), 0);
  EXPECT_EQ(pages(), from_memory);
  EXPECT_EQ(ids_in(from_memory[0]).size(), 80);
}

TEST_F(Published, AnAnswerIsBoundedAndWithoutACursorHasTheNewestIds) {
  arrive(1200);
  pass_periods();
  const std::vector<std::string> newest = arrive(1);
  pass_periods();
  const auto ids = ask(List::kIds, "");
  EXPECT_EQ(ids_in(ids).size(), 1000);
  EXPECT_EQ(ids_in(ids).front(), newest.front());
  EXPECT_EQ(ids.at("more"), true);
  EXPECT_TRUE(ids_in(ask(List::kIds, after(ids))).empty());
  EXPECT_LT(serialize(ask(List::kPayees, "")).size(), 100 << 10);
  EXPECT_EQ(bulletin->prefix_bits(Time{}), 3);
  EXPECT_EQ(bulletin->prefix_bits(Time{} + publishing::kRecent), 0);
}

TEST_F(Published, AReaderThatHasMissedSomethingIsTold) {
  bulletin = std::make_unique<Bulletin>(pool, ledger, chain, 0, 2);
  const std::string cursor = after(ask(List::kPayees, "&after=now"));
  arrive(1, kToday + 5);
  const std::vector<std::string> lasting = arrive(1);
  pass_periods();
  const auto in_time = ask(List::kPayees, cursor);
  EXPECT_FALSE(in_time.contains("gap"));
  pool.expire(kToday + 5);
  EXPECT_EQ(ids_in(ask(List::kPayees, cursor)), lasting);
  EXPECT_EQ(ask(List::kPayees, cursor).at("gap"), true);
  arrive(2);
  pass_periods();
  EXPECT_EQ(ask(List::kPayees, cursor).at("code"), "stale-cursor");
  EXPECT_EQ(ids_in(ask(List::kPayees, after(in_time))).size(), 2);
}

TEST_F(Published, AReaderThatPassedOverWhatWasSetAsideGetsItWhenItReturns) {
  std::vector<std::string> ids = arrive(3);
  for (Position position = 0; position < ids.size(); ++position) pool.settle(position, Fate::kDeferred);
  pass_periods();
  const auto page = ask(List::kIds, "&after=");
  EXPECT_TRUE(ids_in(page).empty());
  pool.settle(0, Fate::kOpen);
  pool.settle(1, Fate::kConfirmed);
  ids.back() = arrive(1).front();
  pass_periods(1);
  EXPECT_TRUE(ids_in(ask(List::kIds, after(page))).empty());
  pass_periods(4);
  std::ranges::sort(ids);
  EXPECT_EQ(ids_in(ask(List::kIds, after(page))), ids);
}

TEST_F(Published, WhatAnIncompleteSnapshotMayHaveConfirmedIsListedAsSeen) {
  const std::vector<std::string> ids = arrive(2);
  for (Position position = 0; position < ids.size(); ++position) pool.settle(position, Fate::kDeferred);
  pass_periods();
  const auto before = ask(List::kPayees, "&after=");
  ASSERT_TRUE(ids_in(before).empty());
  ledger.next_nonce = 1;
  EXPECT_EQ(ids_in(ask(List::kIds, "&after=")), std::vector{ids[0]});
  pass_periods(4);
  const auto page = ask(List::kPayees, after(before));
  ASSERT_EQ(ids_in(page), std::vector{ids[0]});
  EXPECT_EQ(page.at("entries").at(0).at("state"), "seen");
}

TEST_F(Published, AnAnswerHasTheStatesOfOneLedgerHoweverAForkFallsIntoItsSearch) {
  arrive(300);
  pass_periods();
  const auto settle_all = [&](Fate fate) {
    for (Position position = 0; position < pool.end(); ++position) pool.settle(position, fate);
  };
  HttpRequest request;
  read_target("/?prefix=", request);
  for (const Fate after_the_fork : {Fate::kConfirmed, Fate::kReplaced}) {
    for (int turns_before = 0; turns_before < 4; ++turns_before) {
      if (entry_at(pool, 0).fate != Fate::kOpen) settle_all(Fate::kOpen);
      settle_all(Fate::kConfirmed);
      const auto search = PrefixQuery::parse(request, List::kIds).value().answer(*bulletin).source;
      std::string body;
      for (int turn = 0; turn < turns_before; ++turn)
        ASSERT_EQ(search->produce(body), BodySource::Next::kMore);
      bulletin->set_mid_step(true);
      settle_all(Fate::kOpen);
      for (int turn = 0; turn < 10; ++turn) ASSERT_EQ(search->produce(body), BodySource::Next::kLater);
      settle_all(after_the_fork);
      bulletin->set_mid_step(false);
      while (search->produce(body) == BodySource::Next::kMore) continue;
      const auto ids = boost::json::parse(body).at("ids").as_array();
      ASSERT_EQ(ids.size(), 300);
      for (const auto& item : ids)
        ASSERT_EQ(item.at("state"), after_the_fork == Fate::kConfirmed ? "confirmed" : "replaced");
    }
  }
}

TEST_F(Published, AReaderIsToldOnceOfAMissedPaymentAndOfALongTimeWithoutPeers) {
  auto page = ask(List::kPayees, "&after=");
  const auto has_gap_at = [&](Duration time, bool is_ready) {
    bulletin->publish_gaps(Time{} + time, is_ready);
    page = ask(List::kPayees, after(page));
    return page.contains("gap");
  };
  EXPECT_FALSE(has_gap_at(0min, true));
  bulletin->note_gap();
  EXPECT_TRUE(has_gap_at(1min, true));
  EXPECT_FALSE(has_gap_at(2min, false));
  EXPECT_FALSE(has_gap_at(5min, false));
  EXPECT_TRUE(has_gap_at(6min, false));
  EXPECT_TRUE(ask(List::kPayees, "&after=").contains("gap"));
  EXPECT_FALSE(ask(List::kPayees, "&after=now").contains("gap"));
  EXPECT_FALSE(has_gap_at(15min, true));
  EXPECT_FALSE(ask(List::kPayees, "&after=").contains("gap"));
}

TEST_F(Published, WhatAFastClockHidAtTheStartIsListedOnceItIsBack) {
  const std::vector<std::string> hidden = arrive(1);
  pool.set_aside(kToday + 30);
  bulletin = std::make_unique<Bulletin>(pool, ledger, chain, 0);
  pass_periods();
  const std::string cursor = after(ask(List::kPayees, ""));
  ASSERT_TRUE(pool.bring_back(kToday));
  pass_periods();
  EXPECT_EQ(ask(List::kPayees, cursor).at("code"), "stale-cursor");
  EXPECT_EQ(ids_in(ask(List::kPayees, "")), hidden);
}

TEST_F(Published, AfterARestartNewEntriesShowWhileTheNewestOfTheOldAreReadAgain) {
  const std::vector<std::string> old = arrive(4000);
  pass_periods();
  const std::string cursor = after(ask(List::kPayees, "&after=now"));
  bulletin = std::make_unique<Bulletin>(pool, ledger, chain, std::uint64_t{1} << 40, 3000);
  const std::vector<std::string> fresh = arrive(1);
  bulletin->note_end();
  bulletin->note_end();
  EXPECT_TRUE(bulletin->work(Time{}));
  EXPECT_EQ(ids_in(ask(List::kIds, fresh.front())), fresh);
  EXPECT_EQ(ask(List::kPayees, "").at("status"), 503);
  pass_periods();
  EXPECT_EQ(ask(List::kPayees, cursor).at("status"), 410);
  EXPECT_EQ(ids_in(ask(List::kPayees, old[1001])), std::vector{old[1001]});
  EXPECT_EQ(ask(List::kPayees, old[999]).at("gap"), true);
  EXPECT_EQ(ask(List::kIds, old[999]).at("more"), true);
}

std::size_t admitted_of(CallerLimits& limits, Time now, const NetAddress& caller, std::size_t tries) {
  std::size_t admitted = 0;
  for (; tries > 0; --tries) admitted += limits.admit(now, caller, 1) == Duration{} ? 1 : 0;
  return admitted;
}

NetAddress caller_at(const std::string& ip) { return net_address(Address{ip}.literal().value()); }

TEST(CallerLimits, ACallerGetsItsBurstAndThenItsRateHoweverOftenItIsRefused) {
  CallerLimits limits(50);
  const NetAddress caller = caller_at("192.0.2.1");
  EXPECT_EQ(admitted_of(limits, Time{}, caller, 1000), 201);
  EXPECT_EQ(admitted_of(limits, Time(1s), caller, 1000), 50);
  limits.charge(Time(1s), caller, 99);
  EXPECT_EQ(limits.admit(Time(1s), caller, 1), 2s);
  EXPECT_EQ(admitted_of(limits, Time(1s), caller_at("192.0.2.2"), 1000), 201);
}

TEST(CallerLimits, TheNetworksOfOneIpv6SiteShareSixteenAllowances) {
  CallerLimits limits(50);
  std::size_t admitted = 0;
  for (int network = 0; network < 100; ++network)
    admitted += admitted_of(limits, Time{}, caller_at("2001:db8:1:" + std::to_string(network) + "::"), 1000);
  EXPECT_EQ(admitted, (16 * 200) + 1);
  EXPECT_EQ(admitted_of(limits, Time{}, caller_at("2001:db8:2::"), 1000), 201);
}

TEST(CallerLimits, CallersThatAreTooManyToRememberShareAnAllowanceUntilOthersAreForgotten) {
  CallerLimits limits(50);
  std::size_t admitted = 0;
  for (std::uint32_t ip = 0; ip < CallerLimits::kMostRemembered + 10'000; ++ip)
    admitted +=
        admitted_of(limits, Time{}, NetAddress::v4(std::bit_cast<std::array<std::uint8_t, 4>>(ip), 0), 1);
  EXPECT_EQ(admitted - CallerLimits::kMostRemembered, (16 * 200) + 1);
  EXPECT_EQ(admitted_of(limits, Time(1s), caller_at("192.0.2.99"), 1000), 201);
}

}  // namespace
}  // namespace larkspur::testing
