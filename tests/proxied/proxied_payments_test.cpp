#include <gtest/gtest-spi.h>

#include "proxied/visitor.hpp"
#include "tests/proxied/proxied_node.hpp"
#include "tests/relay/chained.hpp"

namespace larkspur::testing {
namespace {

template <typename Field>
auto all_of(const std::vector<Visited>& visits, Field Visited::* field) {
  std::set<Field> found;
  for (const Visited& visit : visits) found.insert(visit.*field);
  return found;
}

TEST(ProxiedPayments, APaymentIsAcknowledgedAndSentOnlyOnceItIsSynced) {
  ProxiedNode world;
  world.outbox_syncs = false;
  EXPECT_EQ(world.submit(kSecret), "after-sync");
  world.run(1s);
  EXPECT_EQ(world.submit(kSecret), "after-sync");
  EXPECT_TRUE(world.acknowledged.empty() && world.carrying(kSecret).empty());
  world.outbox_syncs = true;
  world.run(100ms);
  EXPECT_TRUE(world.acknowledged.contains(kSecret.id()));
  EXPECT_EQ(all_of(world.carrying(kSecret), &Visited::to).size(), KeyRoutes::kUsualRoutes);
  EXPECT_EQ(all_of(world.carrying(kSecret), &Visited::circuit).size(), KeyRoutes::kUsualRoutes);
  EXPECT_EQ(world.submit(kSecret), "durable");
}

TEST(ProxiedPayments, APaymentIsKeptUntilThePoolHasItOnDisk) {
  ProxiedNode world;
  world.submit(kSecret);
  world.run(1s);
  EXPECT_TRUE(world.own->relaying(kSecret.id()));
  EXPECT_EQ(world.own->status().waiting, 1);
  world.pool_syncs = false;
  world.bring_back(kSecret);
  world.run(1s);
  EXPECT_FALSE(world.own->relaying(kSecret.id()));
  EXPECT_EQ(world.outbox.size(), 1);
  world.pool_syncs = true;
  world.run(1s);
  EXPECT_TRUE(world.outbox.empty());
}

TEST(ProxiedPayments, ASwallowedPaymentGoesToEverMoreRecipientsAndNeverToAPeer) {
  ProxiedNode world;
  world.submit(kSecret);
  world.run(KeyRoutes::kPatience + 500ms);
  const auto recipients = all_of(world.carrying(kSecret), &Visited::to);
  EXPECT_EQ(recipients.size(), KeyRoutes::kWideRoutes + ProxiedNode::kSeeds);
  EXPECT_TRUE(recipients.contains(SeedIndex{0}) && recipients.contains(SeedIndex{2}));
  world.run(50s);
  EXPECT_GE(all_of(world.carrying(kSecret), &Visited::to).size(),
            recipients.size() + 2 * KeyRoutes::kUsualRoutes);
  EXPECT_TRUE(world.given(kSecret).empty());
  EXPECT_FALSE(world.fluffed(kSecret));
}

TEST(ProxiedPayments, AKeyStaysWideAndKeepsItsRecipientsWhileIdle) {
  ProxiedNode world;
  world.submit(payment(1));
  world.run(6s);
  world.bring_back(payment(1));
  world.run(KeyRoutes::kIdleKept);
  world.submit(payment(2));
  world.run(1s);
  EXPECT_EQ(all_of(world.carrying(payment(2)), &Visited::to),
            all_of(world.carrying(payment(1)), &Visited::to));
  EXPECT_FALSE(all_of(world.carrying(payment(1)), &Visited::circuit).contains(world.visits.back().circuit));
}

TEST(ProxiedPayments, WithFewRecipientsTheSameOnesGetASecondChanceWhateverComesBack) {
  ProxiedNode world;
  world.seeds_name = 0;
  world.recipients.clear();
  world.restart_all();
  world.submit(payment(1));
  world.run(6s);
  EXPECT_EQ(world.carrying(payment(1)).size(), 5 * ProxiedNode::kSeeds);
  EXPECT_EQ(all_of(world.carrying(payment(1)), &Visited::circuit).size(), 2 * ProxiedNode::kSeeds);
  world.submit(payment(2));
  world.run(1s);
  world.bring_back(payment(2));
  world.run(5s);
  EXPECT_EQ(world.carrying(payment(2)).size(), 4 * ProxiedNode::kSeeds);
}

TEST(ProxiedPayments, ARestartSendsWhatIsNotBackToTheSameRecipientsAndAsksNoSeed) {
  ProxiedNode world;
  world.submit(payment(1));
  world.submit(payment(2));
  world.run(1s);
  world.bring_back(payment(2));
  const auto before = all_of(world.carrying(payment(1)), &Visited::to);
  world.visits.clear();
  world.restart_all();
  world.run(1s);
  EXPECT_EQ(all_of(world.visits, &Visited::to), before);
  EXPECT_EQ(all_of(world.visits, &Visited::ids), (std::set{std::vector{payment(1).id()}}));
}

TEST(ProxiedPayments, NoCircuitServesTwoKeysOrAKeyAndAQuestionForAddresses) {
  ProxiedNode world;
  Random chance(seed_of(9));
  world.fails = [&](auto) {
    return chance.below(4) == 0 ? std::optional(VisitFailure::kNoAnswer) : std::nullopt;
  };
  for (std::uint64_t nonce = 0; nonce < 200; ++nonce) {
    world.submit(make({.nonce = nonce, .payer = chance.below(10)}));
    if (nonce == 100) world.own->proxy_tested(world.now(), false);
    world.run(100ms);
  }
  std::map<CircuitTag, std::set<Sender>> served;
  for (const Visited& visit : world.visits) {
    EXPECT_TRUE(visit.keys.empty() || (visit.keys.size() == 1 && visit.wanted == 0));
    EXPECT_EQ(served.try_emplace(visit.circuit, visit.keys).first->second, visit.keys);
  }
  EXPECT_EQ(all_of(world.visits, &Visited::keys).size(), 11);
}

TEST(ProxiedPayments, AKeyThatSendsFiftyASecondKeepsItsCircuitsAndSharesVisits) {
  ProxiedNode world;
  world.visits.clear();
  for (std::uint64_t nonce = 0; nonce < 550; ++nonce) {
    if (nonce < 500) world.submit(payment(nonce));
    if (nonce >= 50) world.bring_back(payment(nonce - 50));
    world.run(20ms);
  }
  std::erase_if(world.visits, [](const Visited& visit) { return visit.wanted > 0; });
  constexpr std::size_t kRoutes = KeyRoutes::kUsualRoutes + ProxiedNode::kSeeds;
  EXPECT_EQ(all_of(world.visits, &Visited::circuit).size(), kRoutes);
  EXPECT_LE(world.visits.size(), 23 * kRoutes);
  constexpr std::size_t kFirst = KeyRoutes::kPaymentsThatMayWiden;
  for (const RawTx& raw : payments(0, kFirst)) ASSERT_EQ(world.carrying(raw).size(), KeyRoutes::kUsualRoutes);
  for (const RawTx& raw : payments(kFirst, 500 - kFirst)) ASSERT_GE(world.carrying(raw).size(), kRoutes);
  world.run(KeyRoutes::kRepeatAfter);
  for (const RawTx& raw : payments(kFirst, 500 - kFirst)) ASSERT_EQ(world.carrying(raw).size(), 2 * kRoutes);
}

// One key at a time pays fifty times a second for 40 s. Each payment comes back once it has been handed over.
struct BusyKey {
  void pay() {
    std::map<TxId, std::pair<RawTx, Time>> waiting;
    std::uint64_t nonce = 0;
    for (Duration at{}; at < 70s; at += 20ms) {
      if (at < 40s) {
        const RawTx raw = make({.nonce = nonce % 900, .payer = 1 + nonce / 900});  // within a payer's cap
        const bool taken = world.submit(raw) == "after-sync";
        if (taken) waiting.emplace(raw.id(), std::pair(raw, world.network.time()));
        taken ? ++nonce : ++refused;
      }
      world.run(20ms);
      std::erase_if(waiting, [&](const auto& each) {
        longest = std::max(longest, world.network.time() - each.second.second);
        const auto handed = world.handed_over.find(each.first);
        const bool is_back = handed != world.handed_over.end() && handed->second <= world.network.time();
        if (is_back) world.bring_back(each.second.first);
        return is_back;
      });
    }
  }

  ProxiedNode world;
  std::size_t refused = 0;
  Duration longest{};
};

TEST(ProxiedPayments, WalletsAreRefusedWhileTheUploadIsTooThinAndTheOthersAreInTime) {
  for (const Duration payment_takes : {1800us, 2400us, 3500us, 5000us}) {
    BusyKey key;
    key.world.payment_takes = payment_takes;
    key.pay();
    EXPECT_GT(key.refused, 0);
    EXPECT_LT(key.refused, 1000);
    EXPECT_LT(key.longest, 10s) << payment_takes.count();
  }
}

TEST(ProxiedPayments, APauseOfTheProxyLeavesNoPaceThatHoldsABatchUp) {
  ProxiedNode world;
  auto pay = [&, count = std::uint64_t{0}]() mutable {
    const RawTx raw = make({.nonce = count / 10, .payer = 1 + count % 10});
    ++count;
    return world.submit(raw) == "after-sync" ? std::optional(raw.id()) : std::nullopt;
  };
  const Time resumes = world.network.time() + 13500ms;
  for (Duration at{}; at < 17s; at += 50ms) {
    const Duration paused_for = at >= 10s ? resumes - world.network.time() : Duration{};
    world.visit_takes = 100ms + std::max(paused_for, Duration{});
    pay();
    world.run(50ms);
  }
  std::vector<TxId> batch;
  while (batch.size() < 4000) batch.push_back(pay().value());
  const Time due = world.network.time() + 2s;
  world.run(2s);
  for (const TxId& id : batch) ASSERT_TRUE(world.handed_over.contains(id) && world.handed_over[id] <= due);
}

TEST(KnownIssue, ASuddenLoadThroughTorIsInTimeOnAFarTooThinUpload) {
  BusyKey key;
  key.world.payment_takes = 10ms;
  key.pay();
  EXPECT_LT(key.longest, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(key.longest, 10s), "");
}

TEST(ProxiedPayments, ABusyKeyIsNotRefusedForAProxysOwnDelay) {
  for (const Duration delay : {500ms, 2500ms, 5000ms}) {
    BusyKey key;
    key.world.visit_takes = delay;
    key.world.run(20s);
    key.pay();
    EXPECT_EQ(key.refused, 0) << delay.count();
  }
}

TEST(KnownIssue, ABusyKeyIsNotRefusedWhenTheProxysOwnDelayLeaps) {
  BusyKey key;
  key.world.visit_takes = 5s;
  key.pay();
  EXPECT_LT(key.longest, 10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(key.refused, 0), "");
}

TEST(KnownIssue, APaymentThroughTorFollowsABlockThatItsRecipientsGetVeryLate) {
  ProxiedNode world;
  world.submit(payment(0));
  world.run(17s);
  world.visits.clear();
  world.run(9s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(world.carrying(payment(0)).empty()), "");
}

TEST(KnownIssue, TwoSeedsOfThreeGiveASenderRecipientsThatOutlastThem) {
  ProxiedNode world;
  std::size_t seeds_away = 1;
  world.fails = [&](const Destination& to) -> std::optional<VisitFailure> {
    const auto* seed = std::get_if<SeedIndex>(&to);
    if (seed == nullptr || static_cast<std::size_t>(*seed) >= seeds_away) return std::nullopt;
    return VisitFailure::kNoAnswer;
  };
  world.recipients.clear();
  world.restart_all();
  world.run(15s);
  seeds_away = ProxiedNode::kSeeds;
  ASSERT_EQ(world.submit(payment(0)), "after-sync");
  world.run(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(world.handed_over.contains(payment(0).id())), "");
}

TEST(ProxiedPayments, ABurstIsSplitIntoVisitsThatLeaveAtOnce) {
  ProxiedNode world;
  for (const RawTx& raw : payments(0, 600)) world.submit(raw);
  world.run(20ms);
  for (std::uint64_t nonce = 0; nonce < 600; ++nonce) {
    const std::size_t seeds = nonce < KeyRoutes::kPaymentsThatMayWiden ? 0 : ProxiedNode::kSeeds;
    ASSERT_EQ(world.carrying(payment(nonce)).size(), KeyRoutes::kUsualRoutes + seeds);
  }
}

TEST(ProxiedPayments, ARecipientThatDoesNotAnswerIsReplacedOnANewCircuit) {
  ProxiedNode world;
  int failures = 1;
  world.fails = [&](auto) { return failures-- > 0 ? std::optional(VisitFailure::kNoAnswer) : std::nullopt; };
  world.submit(kSecret);
  world.run(2s);
  EXPECT_EQ(all_of(world.carrying(kSecret), &Visited::to).size(), KeyRoutes::kUsualRoutes + 1);
  EXPECT_EQ(all_of(world.carrying(kSecret), &Visited::circuit).size(), KeyRoutes::kUsualRoutes + 1);
}

TEST(ProxiedPayments, ABusyKeyDoesNotPileUpVisitsToRecipientsThatHang) {
  ProxiedNode world;
  world.visit_takes = ProxyVisit::kTimeout;
  for (std::uint64_t nonce = 0; nonce < 80; ++nonce) {
    world.submit(payment(nonce));
    world.bring_back(payment(nonce));
    world.run(100ms);
  }
  std::erase_if(world.visits, [](const Visited& visit) { return visit.ids.empty(); });
  constexpr std::size_t kRoutes = KeyRoutes::kUsualRoutes + ProxiedNode::kSeeds;
  EXPECT_EQ(world.visits.size(), 8 * kRoutes);
  EXPECT_EQ(all_of(world.visits, &Visited::circuit).size(), 3 * kRoutes);
}

TEST(ProxiedPayments, WhileTheProxyIsDownNewPaymentsAreRefusedAndOldOnesWait) {
  for (const VisitFailure failure : {VisitFailure::kNoProxy, VisitFailure::kNoAnswer}) {
    ProxiedNode world;
    world.fails = [&](auto) { return failure; };
    world.submit(kSecret);
    world.run(failure == VisitFailure::kNoProxy ? 1s : ProxyHealth::kLongestSilence + 1s);
    EXPECT_EQ(world.submit(payment(2)), "proxy-down");
    EXPECT_EQ(world.submit(kSecret), "durable");
    world.own->proxy_tested(world.now(), true);  // as Tor does before it has any circuit
    world.visits.clear();
    world.run(30s);
    EXPECT_TRUE(world.own->status().proxy_down);
    EXPECT_TRUE(world.carrying(kSecret).empty() && world.given(kSecret).empty());

    world.fails = [](auto) { return std::nullopt; };
    world.own->proxy_tested(world.now(), true);
    world.run(2s);
    EXPECT_GE(world.carrying(kSecret).size(), KeyRoutes::kUsualRoutes);
    EXPECT_EQ(world.submit(payment(2)), "after-sync");
  }
}

TEST(ProxiedPayments, TheProxysReturnIsNoticedAtOnceThoughMostVisitsFail) {
  ProxiedNode world;
  world.own->proxy_tested(world.now(), false);
  world.run(5s);
  world.fails = [visits = 0](auto) mutable {
    return ++visits % 10 == 0 ? std::nullopt : std::optional(VisitFailure::kNoAnswer);
  };
  world.own->proxy_tested(world.now(), true);
  world.run(world.visit_takes + 100ms);
  EXPECT_EQ(world.submit(kSecret), "after-sync");
}

TEST(ProxiedPayments, ASeedThatIsGoneDoesNotMakeTheProxySeemDown) {
  ProxiedNode world;
  world.fails = [](const Destination& to) {
    return to == Destination(SeedIndex{0}) ? std::optional(VisitFailure::kNoAnswer) : std::nullopt;
  };
  world.recipients.clear();
  world.restart_all();
  for (int steps = 0; steps < 600; ++steps) {
    world.run(100ms);
    ASSERT_FALSE(world.own->status().proxy_down);
  }
  EXPECT_GE(world.own->status().visits_failed, 2 * Recipients::kAsksInARound);
}

TEST(ProxiedPayments, ANewNodeGetsItsRecipientsThoughEverySeedCutsItsAnswersShortAndAnExitLies) {
  ProxiedNode world;
  Random chance(seed_of(4));
  std::map<CircuitTag, std::size_t> circuits;
  world.seeds_name = wire::kMaxAddresses;
  world.alter_answer = [&](const CircuitTag& circuit, std::vector<NetAddress>& addresses) {
    if (circuits.try_emplace(circuit, circuits.size()).first->second % Recipients::kAsksInARound == 0)
      addresses = public_addresses(1000, wire::kMaxAddresses);
    for (std::size_t place = 0; place < AddressServer::kShortAnswer; ++place)
      std::swap(addresses[place], addresses[place + chance.below(addresses.size() - place)]);
    addresses.resize(AddressServer::kShortAnswer);
  };
  world.recipients.clear();
  world.restart_all();
  world.run(2500ms);
  EXPECT_GT(world.own->status().recipients, 450);
  EXPECT_LE(world.own->status().recipients, wire::kMaxAddresses);
  EXPECT_EQ(circuits.size(), ProxiedNode::kSeeds * Recipients::kAsksInARound);
}

TEST(ProxyHealth, AFreezeIsNotHeldAgainstTheProxyAndSeveralProbesBeginTogether) {
  ProxyHealth health;
  for (unsigned visits = 0; visits < ProxyHealth::kSeveralVisits; ++visits) health.visit_began({});
  const Time resumed = Time{} + 1min;
  health.wanted(resumed);
  health.tick(resumed);
  EXPECT_FALSE(health.down());
  unsigned probes = 0;
  while (health.poll_probe(resumed)) ++probes;
  EXPECT_EQ(probes, ProxyHealth::kProbesAtOnce);
  health.tick(resumed + ProxyHealth::kLongestSilence);
  EXPECT_TRUE(health.down());
}

TEST(ProxiedPayments, AnIdleNodeLearnsFromItsShellThatTheProxyIsDown) {
  ProxiedNode world;
  world.own->proxy_tested(world.now(), false);
  EXPECT_EQ(world.submit(kSecret), "proxy-down");
}

TEST(ProxiedPayments, NoNewKeyIsRefusedOrKeptWaitingWhileTheProxyKeepsUp) {
  ProxiedNode world;
  world.visit_takes = 2500ms;
  for (std::uint64_t payer = 1; payer <= 1500; ++payer) {
    ASSERT_EQ(world.submit(make({.payer = payer})), "after-sync") << payer;
    if (payer % 3 == 0) world.run(10ms);
  }
  EXPECT_EQ(world.handed_over.size(), 1500);
}

TEST(ProxiedPayments, WalletsAreRefusedWhileTheProxyIsCloggedAndWhatItTookGetsOut) {
  ProxiedNode world;
  world.circuit_takes = 20ms;
  for (std::uint64_t payer = 1; payer <= 200; ++payer)
    EXPECT_EQ(world.submit(make({.payer = payer})), "after-sync");
  world.run(3500ms);
  EXPECT_EQ(world.submit(kSecret), "queue-full");
  world.visits.clear();
  world.run(3s);
  EXPECT_LE(world.visits.size(), 31);
  world.run(3s);
  EXPECT_EQ(world.handed_over.size(), 200);
}

TEST(ProxiedPayments, AConfirmedPaymentIsAcknowledgedThoughTheProxyIsCloggedOrDown) {
  for (const bool down : {false, true}) {
    ProxiedNode world;
    world.circuit_takes = 20ms;
    if (down) world.fails = [](auto) { return VisitFailure::kNoProxy; };
    for (std::uint64_t payer = 1; payer <= 200; ++payer) world.submit(make({.payer = payer}));
    world.run(3500ms);
    ASSERT_EQ(world.submit(kSecret), down ? "proxy-down" : "queue-full");
    world.network.settle(world.node, {.confirmed = {kSecret.id()}});
    EXPECT_EQ(world.submit(kSecret), "after-sync");
  }
}

TEST(ProxiedPayments, WalletsAreRefusedWhenTheSocketsRunOut) {
  ProxiedNode world;
  world.most_visits = 256;
  world.restart_all();
  world.visit_takes = 3s;
  for (std::uint64_t payer = 0; payer < 200; ++payer)
    EXPECT_EQ(world.submit(make({.payer = payer + 1})), "after-sync");
  world.run(1500ms);
  EXPECT_EQ(world.open.size(), 256);
  EXPECT_EQ(world.submit(kSecret), "queue-full");
}

TEST(ProxiedPayments, VisitsThatHangOnRecipientsThatAreAwayKeepNoOtherWaiting) {
  ProxiedNode world;
  world.failures_hang = true;
  world.fails = [](auto) { return VisitFailure::kNoAnswer; };
  for (std::uint64_t payer = 1; payer <= 100; ++payer) world.submit(make({.payer = payer}));
  world.run(2s);
  world.fails = [](auto) { return std::nullopt; };
  world.run(3s);
  EXPECT_EQ(world.handed_over.size(), 100);
}

TEST(ProxiedPayments, ARouteKeepsTryingUntilItsRecipientsReturnThoughAnotherSwallowsThePayment) {
  for (const Duration away : {5s, 11s, 17s}) {
    ProxiedNode world;
    world.failures_hang = true;
    const Destination swallower = SeedIndex{0};
    world.fails = [&](const Destination& to) {
      return to == swallower ? std::nullopt : std::optional(VisitFailure::kNoAnswer);
    };
    world.submit(kSecret);
    world.run(away);
    world.visits.clear();
    world.run(Visitor::kStalledAfter + 100ms);
    EXPECT_GE(world.carrying(kSecret).size(), KeyRoutes::kUsualRoutes);
  }
}

TEST(ProxiedPayments, APaymentFindsTheFewRecipientsThatAreLeft) {
  ProxiedNode world;
  world.failures_hang = true;
  world.fails = [](const Destination& to) {
    const auto* address = std::get_if<NetAddress>(&to);
    return address != nullptr && address->ip[13] % 16 == 0 ? std::nullopt
                                                           : std::optional(VisitFailure::kNoAnswer);
  };
  for (std::uint64_t payer = 1; payer <= 30; ++payer) world.submit(make({.payer = payer}));
  world.run(KeyRoutes::kPatience + 500ms);
  EXPECT_EQ(world.handed_over.size(), 30);
}

TEST(ProxiedPayments, APaymentThatWaitedForTheProxyGoesByAllRoutesAtOnce) {
  ProxiedNode world;
  world.submit(kSecret);
  world.own->proxy_tested(world.now(), false);
  world.run(5s);
  world.own->proxy_tested(world.now(), true);
  world.run(1s);
  EXPECT_GE(world.carrying(kSecret).size(), KeyRoutes::kWideRoutes);
}

TEST(ProxiedPayments, APaymentThatIsTakenJustAsTheProxyReturnsGoesByAllOfItsKeysRoutes) {
  ProxiedNode world;
  world.submit(payment(1));
  world.run(1s);
  world.own->proxy_tested(world.now(), false);
  world.run(5s + 100ms);
  world.own->proxy_tested(world.now(), true);
  while (world.own->status().proxy_down) world.run(10ms);
  ASSERT_EQ(world.submit(payment(2)), "after-sync");
  world.run(10ms);
  ASSERT_EQ(world.carrying(payment(2)).size(), KeyRoutes::kUsualRoutes);
  world.run(KeyRoutes::kPatience + 1s);
  EXPECT_GE(all_of(world.carrying(payment(2)), &Visited::to).size(), KeyRoutes::kWideRoutes);
}

TEST(ProxiedPayments, ABusyKeyIsWidenedWhenMostOfItsRecipientsAreAwayWhateverComesBack) {
  for (const bool comes_back : {false, true}) {
    ProxiedNode world;
    for (const RawTx& raw : payments(0, KeyRoutes::kPaymentsThatMayWiden)) {
      world.submit(raw);
      world.run(10ms);
      world.bring_back(raw);
    }
    world.run(10s);
    world.failures_hang = true;
    world.fails = [](const Destination& to) {
      return to == Destination(SeedIndex{0}) ? std::nullopt : std::optional(VisitFailure::kNoAnswer);
    };
    const RawTx last = payment(KeyRoutes::kPaymentsThatMayWiden);
    world.submit(last);
    world.run(1s);
    if (comes_back) world.bring_back(last);
    world.run(KeyRoutes::kPatience);
    EXPECT_EQ(all_of(world.carrying(last), &Visited::to).size(),
              KeyRoutes::kUsualRoutes + KeyRoutes::kWideRoutes + ProxiedNode::kSeeds);
  }
}

TEST(ProxiedPayments, AProxyThatHoldsEveryRequestIsProbedAtFullPaceOnlyForAWhileAndOnlyIfSomebodyWaits) {
  ProxiedNode world;
  world.failures_hang = true;
  world.fails = [](auto) { return VisitFailure::kNoAnswer; };
  world.own->proxy_tested(world.now(), false);
  world.own->proxy_tested(world.now(), true);
  const auto probes_in_20_s = [&](bool wallet_waits) {
    world.visits.clear();
    EXPECT_TRUE(!wallet_waits || world.submit(kSecret) == "proxy-down");
    world.run(20s);
    return world.visits.size();
  };
  world.run(20s);
  EXPECT_LE(probes_in_20_s(false), 20);
  EXPECT_GE(probes_in_20_s(true), 150);
  for (int more = 0; more < 25; ++more) probes_in_20_s(true);
  EXPECT_LE(probes_in_20_s(true), 20);
}

TEST(ProxiedPayments, ProbesDoNotKeepASlowProxyDownForEver) {
  ProxiedNode world;
  world.own->proxy_tested(world.now(), false);
  world.circuit_takes = 250ms;
  world.proxy_free_at = world.network.time() + 20s;  // it takes connections while it is still starting
  world.own->proxy_tested(world.now(), true);
  world.run(70s);
  EXPECT_EQ(world.submit(kSecret), "after-sync");
}

TEST(ProxiedPayments, QuestionsThatHangAtTheSeedsLeaveRoomForPayments) {
  ProxiedNode world;
  world.most_visits = 200;
  world.seeds_name = AddressServer::kShortAnswer;
  world.recipients.clear();
  world.restart_all();
  world.run(100ms);
  world.failures_hang = true;
  world.fails = [](const Destination& to) {
    return std::holds_alternative<SeedIndex>(to) ? std::optional(VisitFailure::kNoAnswer) : std::nullopt;
  };
  world.run(1s);
  world.submit(kSecret);
  world.run(100ms);
  EXPECT_EQ(world.carrying(kSecret).size(), ProxiedNode::kSeeds);
}

// How many recipients get payments of two keys, if the second pays so much later, and Tor is then slow.
std::size_t recipients_of_both_keys(Duration later) {
  ProxiedNode world;
  world.submit(make({.payer = 1}));
  world.run(1s);
  world.bring_back(make({.payer = 1}));
  world.run(later);
  world.visit_takes = 5s;
  world.submit(make({.payer = 2}));
  world.run(KeyRoutes::kPatience + 500ms);
  const auto first = all_of(world.carrying(make({.payer = 1})), &Visited::to);
  return std::ranges::count_if(all_of(world.carrying(make({.payer = 2})), &Visited::to),
                               [&](const Destination& to) { return first.contains(to); });
}

TEST(ProxiedPayments, AStrandedKeyDoesNotTurnToTheRecipientsOfAKeyThatPaidLongBefore) {
  EXPECT_EQ(recipients_of_both_keys(10s), 0);
}

TEST(KnownIssue, AStrandedKeyDoesNotShareTheRecipientsOfAKeyThatHasJustPaid) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(recipients_of_both_keys(1s), 0), "");
}

TEST(ProxiedPayments, ASlowProxyThatPausesIsNotKeptCloggedByRetries) {
  for (const int circuits_a_second : {5, 10, 30}) {
    ProxiedNode world;
    world.circuit_takes = Duration(1s) / circuits_a_second;
    world.visit_takes = 1500ms;
    std::vector<std::pair<RawTx, Time>> waiting;
    const Time start = world.network.time(), recovered = start + 60s;
    world.proxy_free_at = start + 5s;
    // New keys take 40% of its circuits.
    for (std::uint64_t payer = 1; world.network.time() < recovered + 30s; ++payer) {
      const bool taken = world.submit(make({.payer = payer})) == "after-sync";
      ASSERT_TRUE(taken || world.network.time() < recovered) << circuits_a_second;
      if (taken) waiting.emplace_back(make({.payer = payer}), world.network.time());
      for (int step = 0; step < 10; ++step) {
        world.run(world.circuit_takes);
        std::erase_if(waiting, [&](const auto& each) {
          const auto handed = world.handed_over.find(each.first.id());
          if (handed == world.handed_over.end() || handed->second > world.network.time()) return false;
          world.bring_back(each.first);
          return true;
        });
        ASSERT_TRUE(waiting.empty() || world.network.time() < waiting.front().second + 29s);
      }
    }
  }
}

// New keys pay at even intervals. Each payment comes back once a recipient that is `honest` has it.
struct Payers {
  void pay_for(Duration duration, Duration between) {
    for (Duration at{}; at < duration; at += between) {
      const RawTx raw = make({.payer = ++payer});
      if (world.submit(raw) == "after-sync") {
        waiting.emplace(raw.id(), std::pair(raw, world.network.time()));
      } else {
        ++refused;
      }
      for (Duration step{}; step < between; step += 10ms) advance();
    }
  }
  void advance() {
    for (const auto& [ends, visit] : world.open) {
      if (ends > world.network.time() + 10ms) break;
      const Visited& seen = world.visits.at(static_cast<std::size_t>(visit.first));
      for (const TxId& id : visit.second&& honest(seen.to) ? seen.ids : std::vector<TxId>{}) {
        if (const auto back = waiting.extract(id)) world.bring_back(back.mapped().first);
      }
    }
    world.run(10ms);
    for (const auto& [id, payment] : waiting)
      longest = std::max(longest, world.network.time() - payment.second);
  }

  ProxiedNode world;
  std::function<bool(const Destination&)> honest = [](auto&) { return true; };
  std::map<TxId, std::pair<RawTx, Time>> waiting;
  std::uint64_t payer = 0;
  std::size_t refused = 0;
  Duration longest{};
};

std::size_t refused_with_no_queue(Duration lag, Duration between) {
  Payers payers;
  payers.world.circuit_lag = lag;
  payers.pay_for(40s, between);
  EXPECT_LT(payers.longest, 9s);
  return payers.refused;
}

TEST(ProxiedPayments, AProxyThatIsSlowButHasNoQueueKeepsNoWalletOut) {
  for (const Duration between : {2000ms, 500ms, 50ms}) EXPECT_EQ(refused_with_no_queue(4100ms, between), 0);
  for (const Duration between : {2000ms, 500ms, 100ms}) EXPECT_EQ(refused_with_no_queue(5500ms, between), 0);
}

TEST(KnownIssue, AVerySlowProxyWithNoQueueKeepsNoWalletOut) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_with_no_queue(5500ms, 50ms), 0), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_with_no_queue(7s, 500ms), 0), "");
}

TEST(ProxiedPayments, TheRateOfAQuietTimeIsNotTakenForASlowProxysLimit) {
  for (const Duration quiet_for : {6s, 10s}) {
    Payers payers;
    payers.world.circuit_lag = 4100ms;
    payers.pay_for(quiet_for, 1s);
    payers.pay_for(10s, 100ms);
    EXPECT_EQ(payers.refused, 0);
  }
}

TEST(ProxiedPayments, AFirstTryThatFailsIsMadeAgainAtOnceThoughTheProxyIsSlow) {
  Payers payers;
  payers.world.circuit_lag = 3700ms;
  payers.pay_for(2s, 200ms);
  payers.world.fails = [](auto) { return VisitFailure::kNoAnswer; };
  payers.pay_for(200ms, 200ms);
  payers.world.fails = [](auto) { return std::nullopt; };
  payers.pay_for(10s, 200ms);
  EXPECT_LT(payers.longest, 9s);
}

TEST(ProxiedPayments, ABacklogOfSpareVisitsDoesNotBeginAllAtOnce) {
  Payers payers;
  payers.world.circuit_lag = 4100ms;
  payers.pay_for(6s, 50ms);
  for (int second = 0; second < 20; ++second) {
    const std::size_t before = payers.world.visits.size();
    payers.pay_for(1s, 50ms);
    ASSERT_LT(payers.world.visits.size() - before, 350);
  }
}

TEST(ProxiedPayments, ASpellOfSlowCircuitsKeepsNoWalletOut) {
  for (const Duration usual : {1500ms, 3000ms}) {
    Payers payers;
    for (const auto& [lag, lasts] : {std::pair(usual, 15s), {4500ms, 6s}, {usual, 30s}}) {
      payers.world.circuit_lag = lag;
      payers.pay_for(lasts, 200ms);
    }
    EXPECT_EQ(payers.refused, 0) << usual.count();
  }
}

TEST(ProxiedPayments, KeysAreWidenedInTimeOnceADelayHasTurnedOutToBeLatency) {
  Payers payers;
  payers.world.circuit_lag = 3700ms;
  payers.pay_for(60s, 500ms);
  payers.honest = [](const Destination& to) { return std::holds_alternative<SeedIndex>(to); };
  payers.pay_for(20s, 500ms);
  EXPECT_EQ(payers.refused, 0);
  EXPECT_LT(payers.longest, 9s);
}

TEST(ProxiedPayments, ASlowProxyHoldsBackNoRepeatOnACircuitThatIsBuilt) {
  Payers payers;
  ProxiedNode& world = payers.world;
  for (const RawTx& raw : payments(0, 9)) {
    world.submit(raw);
    world.run(1s);
    world.bring_back(raw);
  }
  payers.payer = 1000;
  world.circuit_lag = 4100ms;
  payers.pay_for(2s, 200ms);
  ASSERT_EQ(world.submit(payment(9)), "after-sync");
  payers.pay_for(5200ms, 200ms);
  EXPECT_EQ(world.carrying(payment(9)).size(), 2 * (KeyRoutes::kUsualRoutes + ProxiedNode::kSeeds));
}

TEST(KeyRoutes, AStrandedKeyDoesNotWaitBehindABacklogOfSpareVisits) {
  Random random(seed_of(1));
  Time now{};
  const Recipients recipients(now, 4, false, {}, random);
  KeyRoutes routes(recipients, random);
  const auto first_tries = [&](std::uint64_t payer) {
    routes.send(now, make({.payer = payer}));
    std::vector<KeyRoutes::Delivery> begun;
    while (auto delivery = routes.poll(now, false)) begun.push_back(std::move(*delivery));
    return begun;
  };
  auto slow = first_tries(1);
  now += 1s;
  auto hung = first_tries(2);
  now += 3s;
  for (auto& delivery : slow) routes.stalled(now, delivery);
  EXPECT_FALSE(routes.poll(now, false));
  for (const auto& delivery : slow) routes.delivered(now, delivery);
  now += 1s;
  for (auto& delivery : hung) routes.stalled(now, delivery);
  EXPECT_EQ(routes.poll(now, true).value().key, hung.at(0).key);
}

// Only the last of each ten visits is answered.
TEST(ProxyQueue, TheWindowReopensThoughMostVisitsAreOvertaken) {
  ProxyQueue queue;
  Time now{};
  std::uint64_t next = 0;
  const auto begin = [&](std::size_t visits) {
    for (; visits > 0; --visits) queue.began(now, VisitId{next++}, true, false);
  };
  const auto wait = [&](Duration duration) {
    for (const Time end = now + duration; now < end;) queue.running(now += 100ms);
  };
  queue.running(now);
  begin(ProxyQueue::kRun);
  wait(ProxyQueue::kLate);
  for (std::uint64_t id = 0; id < next; ++id) queue.ended(now, VisitId{id}, true);
  for (int round = 0; round < 10; ++round) {
    begin(10);
    wait(200ms);
    queue.ended(now, VisitId{next - 1}, true);
  }
  begin(60);
  EXPECT_LT(queue.spare_at(), now + 100ms);
}

TEST(ProxiedPayments, AKeyWhoseFourRoutesHangIsInTimeWhileTorTurnsSlow) {
  Payers payers;
  ProxiedNode& world = payers.world;
  world.circuit_lag = 3700ms;
  payers.pay_for(1s, 200ms);
  world.failures_hang = true;
  world.fails = [](auto) { return VisitFailure::kNoAnswer; };
  payers.pay_for(200ms, 200ms);
  world.fails = [](auto) { return std::nullopt; };
  payers.pay_for(15s, 200ms);
  EXPECT_LT(payers.longest, 10s);
}

// The proxy builds 30 circuits a second, and first tries take 24 of those.
TEST(KnownIssue, AProxyNearItsLimitThatTurnsSlowKeepsNoPaymentLateAndNoWalletOut) {
  Payers payers;
  payers.world.circuit_takes = 33ms;
  for (const auto& [lag, lasts] : {std::pair(0ms, 20s), {4500ms, 10s}, {0ms, 50s}}) {
    payers.world.circuit_lag = lag;
    payers.pay_for(lasts, 170ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(payers.longest, 10s), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(payers.refused, 0), "");
}

TEST(ProxiedPayments, WalletsThatOverrunASlowProxyAreRefusedAndTheOthersAreThenInTime) {
  Payers payers;
  payers.world.circuit_takes = 100ms;
  payers.pay_for(40s, 200ms);
  payers.longest = {};
  payers.refused = 0;
  payers.pay_for(100s, 200ms);
  EXPECT_GE(payers.refused, 250);
  EXPECT_LT(payers.refused, 400);
  EXPECT_LT(payers.longest, 7s);
}

TEST(ProxiedPayments, AnswersThatWaitedForAFrozenNodeAreNotTakenForAQueue) {
  ProxiedNode world;
  for (std::uint64_t payer = 1; payer <= 20; ++payer) world.submit(make({.payer = payer}));
  world.run(100ms);
  world.network.run(5s);
  world.run(100ms);
  EXPECT_EQ(world.submit(kSecret), "after-sync");
}

TEST(KnownIssue, APaymentThroughTorFindsTheLastHonestRecipientInTime) {
  ProxiedNode world;
  world.failures_hang = true;
  const Destination swallower = SeedIndex{0}, honest = public_address(7);
  world.fails = [&](const Destination& to) {
    return to == swallower || to == honest ? std::nullopt : std::optional(VisitFailure::kNoAnswer);
  };
  ASSERT_EQ(world.submit(kSecret), "after-sync");
  world.run(9s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(all_of(world.carrying(kSecret), &Visited::to).contains(honest)), "");
}

// Each exit answers and swallows it. The next circuit might have had an honest one.
TEST(KnownIssue, APaymentThroughTorOutlastsTwoHostileExitsToEachOfAFewRecipients) {
  ProxiedNode world;
  world.seeds_name = 0;
  world.recipients.clear();
  world.restart_all();
  ASSERT_EQ(world.submit(kSecret), "after-sync");
  world.run(9s);
  const std::size_t circuits = all_of(world.carrying(kSecret), &Visited::circuit).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(circuits, 2 * ProxiedNode::kSeeds), "");
}

TEST(KnownIssue, ThreeThousandNewKeysASecondAreTakenThroughTor) {
  ProxiedNode world;
  world.visit_takes = 2500ms;
  bool refused = false;
  for (std::uint64_t payer = 1; payer <= 9000 && !refused; ++payer) {
    refused = world.submit(make({.payer = payer})) != "after-sync";
    if (payer % 30 == 0) world.run(10ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(refused), "");
}

TEST(ProxiedPayments, WhatIsOnItsWayCountsAgainstTheBalanceExactlyOnce) {
  ProxiedNode world(chained(home()));
  world.network.settle(world.node, funding(1, 2000));
  EXPECT_EQ(world.submit(spend(1, 0)), "after-sync");
  world.run(100ms);
  world.bring_back(spend(1, 0));
  EXPECT_EQ(world.submit(spend(1, 1)), "after-sync");
  EXPECT_EQ(world.submit(spend(1, 2)), "unfunded");
  EXPECT_EQ(world.submit(spend(1, 0, 1)), "conflict");
}

TEST(ProxiedPayments, AReplacedPaymentIsSentAgainSoonAfterItsRivalsBlockIsDropped) {
  ProxiedNode world(chained(home()));
  world.network.settle(world.node, funding(1, 2000));
  world.submit(spend(1, 0));
  world.network.settle(world.node, confirming({spend(1, 0, 1)}, funding(1, 1000, 1)));
  world.run(35s);
  world.visits.clear();
  world.run(25s);
  EXPECT_TRUE(world.carrying(spend(1, 0)).empty());
  world.network.drop_blocks(world.node, 1);
  world.run(2500ms);
  EXPECT_EQ(world.carrying(spend(1, 0)).size(), KeyRoutes::kUsualRoutes);
}

TEST(ProxiedPayments, EveryKindOfKeySendsAgainOnceItsRecipientsMustHaveTheFundingBlock) {
  // How many payments the key has made, and how long each took to come back.
  for (const auto& [earlier, took] : {std::pair(0U, 1s), std::pair(1U, 5s), std::pair(9U, 1s)}) {
    ProxiedNode world;
    for (const RawTx& raw : payments(0, earlier)) {
      world.submit(raw);
      world.run(took);
      world.bring_back(raw);
    }
    world.run(10s);
    world.submit(payment(earlier));
    world.run(5s - 10ms);
    world.visits.clear();
    world.run(1s);
    EXPECT_GE(world.carrying(payment(earlier)).size(), KeyRoutes::kUsualRoutes) << earlier;
  }
}

TEST(ProxiedPayments, AConfirmedPaymentThatThePoolLacksIsNoConflict) {
  ProxiedNode world(chained(home()));
  world.network.settle(world.node, funding(1, 1000));
  world.network.settle(world.node, confirming({spend(1, 0)}, funding(1, 0, 1)));
  EXPECT_EQ(world.submit(spend(1, 0, 1)), "conflict");
  EXPECT_EQ(world.submit(spend(1, 0)), "after-sync");
  world.run(1s);
  EXPECT_EQ(world.submit(spend(1, 0)), "durable");
}

TEST(ProxiedPayments, AClockThatLeapsAheadAndBackLosesNoPayment) {
  ProxiedNode world;
  world.submit(kSecret);
  world.run(1s);
  world.node.clock_error = 100;
  world.visits.clear();
  world.run(15s);
  EXPECT_TRUE(world.own->lapsed(kSecret.id()) && world.carrying(kSecret).empty());
  world.node.clock_error = 0;
  world.run(2s);
  EXPECT_FALSE(world.carrying(kSecret).empty());
}

TEST(ProxiedPayments, OneThatTheOutboxHasGivenUpIsNotSentWhenTheClockGoesBack) {
  ProxiedNode world;
  world.submit(kSecret);
  world.node.clock_error = 100;
  world.run(15s);
  world.own->give_up(std::array{kSecret.id()});
  world.visits.clear();
  world.node.clock_error = 0;
  world.run(30s);
  EXPECT_TRUE(world.carrying(kSecret).empty());
}

TEST(ProxiedPayments, AnExpiredPaymentLapsesAndIsGivenUpAfterTheLongestLifetime) {
  ProxiedNode world;
  const RawTx brief = make({.expiry = kToday + 5});
  world.submit(brief);
  for (TestLink* peer : world.peers) world.network.hang_up(*peer);
  world.run(5min);
  EXPECT_EQ(world.submit(brief), "durable");
  world.run(65min - 2s);
  EXPECT_EQ(world.outbox.size(), 1);
  world.run(4s);
  EXPECT_TRUE(world.outbox.empty() && !world.acknowledged.empty());
}

TEST(ProxiedPayments, AClockThatStaysAheadTakesNoPaymentBeforeItsLastSecond) {
  ProxiedNode world;
  world.submit(make({.expiry = kToday + 5}));
  for (TestLink* peer : world.peers) world.network.hang_up(*peer);
  world.node.clock_error = 100;
  world.run(4min + world.now().rest_of_minute() - 2s);
  EXPECT_EQ(world.outbox.size(), 1);
}

TEST(ProxiedPayments, AnOutboxFullOfExpiredPaymentsKeepsNoWalletOut) {
  ProxiedNode world;
  for (const RawTx& raw : payments(0, tuning::kMostOwnPayments))
    world.outbox.emplace(raw.id(), Transaction::checked_earlier(raw));
  world.node.clock_error = 1000;
  world.restart_all();
  world.run(1s);
  EXPECT_EQ(world.submit(make({.expiry = kToday + 1030, .payer = 7})), "after-sync");
}

}  // namespace
}  // namespace larkspur::testing
