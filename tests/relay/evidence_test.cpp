// What evidence of rivals costs a node, what hostile peers can do with it, and what it shows them.
#include "tests/relay/line_of_nodes.hpp"

namespace larkspur::testing {
namespace {

constexpr std::uint64_t kPayer = 1;

class Evidence : public ::testing::Test {
 protected:
  Evidence() { network.settle(node, funding(kPayer, kRich)); }

  TestLink& peer(Direction direction = Direction::kInbound, wire::Features features = wire::kFeatures) {
    return network.script(node, direction, 0, true, features);
  }
  void hold(const std::vector<RawTx>& entries) {
    network.inject(node, entries);
    network.run(1s);
  }
  static wire::Disputes offer(const std::vector<RawTx>& entries, Minute until = kToday + 30) {
    wire::Disputes page;
    for (const RawTx& raw : entries) page.disputes.push_back({wire::contest_of(raw.header()), until});
    return page;
  }
  static wire::Evidence of(const RawTx& rival) { return {MarkChecker().evidence_of(rival)}; }
  static RawTx rival(Minute expiry, std::uint64_t nonce = 0) {
    return sized(kPayer, nonce, 300, 1000, 9, expiry);
  }
  static std::size_t asked(const TestLink& link) {
    std::size_t count = 0;
    for (const wire::GetEvidence& request : link.out.all<wire::GetEvidence>()) count += request.wanted.size();
    return count;
  }
  static std::vector<Minute> offered(const TestLink& link) {
    std::vector<Minute> dates;
    for (const wire::Disputes& page : link.out.all<wire::Disputes>()) {
      for (const wire::Dispute& dispute : page.disputes) dates.push_back(dispute.until);
    }
    return dates;
  }
  void read_every_page(TestLink& link) {
    link.hears = [&](const wire::Message& message) {
      if (std::holds_alternative<wire::Disputes>(message)) network.say(link, wire::GetDisputes{});
    };
  }
  // Answers each request truly, with a rival of that date.
  void serve(TestLink& link, Minute expiry = kToday + 30) {
    link.hears = [this, &link, expiry](const wire::Message& message) {
      const auto* request = std::get_if<wire::GetEvidence>(&message);
      if (request == nullptr) return;
      for (const auto& [contest, against] : request->wanted)
        network.say(link, of(rival(expiry, contest.conflict_key)));
    };
  }

  TestNetwork network;
  TestNode& node = network.add(chained());
  const RawTx sale = spend(kPayer, 0);
};

std::size_t bytes_about_evidence(const Pipe& pipe) {
  std::size_t bytes = 0;
  for (const auto& [at, message] : pipe.log) {
    const wire::Type type = wire::type_of(message);
    if (type >= wire::GetDisputes::kType && type <= wire::Evidence::kType)
      bytes += wire::encoded_size(message) + wire::kFrameOverhead;
  }
  return bytes;
}

TEST(EvidenceOnALine, CrossesAHomeNodeAsFastAsItsLineAllows) {
  TestNetwork network;
  TestNode &near = network.add(chained()), &far = network.add(chained());
  TestNode& between = network.add(chained(home()));
  std::vector<RawTx> sales, rivals;
  Block funds;
  for (std::uint64_t payer = 0; payer < 900; ++payer) {
    funds.accounts.push_back(funding(payer, 5000).accounts[0]);
    sales.push_back(spend(payer, 0));
    rivals.push_back(sized(payer, 0, 1024, 2000, 2, kToday + 75));
  }
  for (TestNode* node : {&near, &far, &between}) network.settle(*node, funds);
  for (TestNode* node : {&near, &far}) network.dial(between, *node);
  network.inject(near, sales);
  network.inject(far, sales);
  network.run(kSettle);
  network.inject(far, rivals);
  network.run(5s);
  EXPECT_EQ(std::ranges::count_if(sales, [&](const RawTx& sale) { return covered(near, sale); }), 0);
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST(EvidenceOnALine, CostsNoByteWhileNobodyCheatsAndOnlyAnOfferForAnOrdinaryDoubleSpend) {
  LineOfNodes line;
  line.settle_all(funding(kPayer, kRich));
  line.network.inject(*line.line[0], spends(kPayer, 0, 200));
  line.network.run(kPromised);
  for (const TestLink* link : line.links)
    EXPECT_EQ(bytes_about_evidence(link->out) + bytes_about_evidence(link->back), 0);
  line.network.inject(*line.line[4], {spend(kPayer, 7, 1)});
  line.network.run(kPromised);
  for (const TestLink* link : line.links) {
    for (const Pipe* pipe : {&link->out, &link->back})
      EXPECT_EQ(bytes_about_evidence(*pipe), wire::kDisputeSize + 2 * (2 + wire::kFrameOverhead));
  }
}

TEST_F(Evidence, FromOneStrangerEndsACoverAndIsPassedOnButEntersNoPool) {
  hold({sale});
  TestLink& stranger = peer();
  TestLink& reader = peer();
  serve(stranger, kToday + 1000);
  network.say(stranger, offer({sale}));
  network.run(1s);
  EXPECT_FALSE(covered(node, sale));
  EXPECT_EQ(node.pool.end(), 1);
  EXPECT_EQ(offered(reader), std::vector{kToday + 30});
  // Each peer gets a rival to what it holds itself.
  const wire::Contest contest = wire::contest_of(sale.header());
  network.say(reader, wire::GetEvidence{{{contest, sale.id().fingerprint()}, {contest, {}}, {{}, {}}}});
  network.run(1s);
  const auto answers = reader.out.all<wire::Evidence>();
  ASSERT_EQ(answers.size(), 3);
  EXPECT_EQ(answers[0].bytes, of(rival(kToday + 1000)).bytes);
  EXPECT_EQ(answers[1].bytes, of(sale).bytes);
  EXPECT_TRUE(answers[2].bytes.empty());
}

TEST_F(Evidence, AReplacementIsTakenThoughEvidenceOfItCameFirstAndAnyOtherIsAThirdSpend) {
  hold({sale});
  const auto bump = [](std::uint64_t memo) {
    return make({.nonce = 0, .expiry = kToday + 30, .memo = memo, .payer = kPayer, .fee = 100'000});
  };
  TestLink& link = peer();
  link.hears = [&](const wire::Message& message) {
    if (std::holds_alternative<wire::GetEvidence>(message)) network.say(link, of(bump(1)));
  };
  network.say(link, offer({sale}));
  network.run(1s);
  ASSERT_FALSE(covered(node, sale));
  const auto third = node.relay->submit(network.now(node), bump(2), Intent::kReplace);
  EXPECT_TRUE(!third && code(third.error()) == "conflict");
  EXPECT_TRUE(node.relay->submit(network.now(node), bump(1), Intent::kReplace));
}

TEST_F(Evidence, ThatProvesNothingCostsItsPeerTheLinkAndEndsNoCover) {
  hold({sale});
  const RawTx forged = make({.memo = 9, .signed_well = false, .payer = kPayer});
  for (const wire::Evidence& lie :
       {of(sale), of(forged), of(spend(kPayer, 1)), wire::Evidence{Bytes(400, 1)}}) {
    TestLink& liar = peer();
    network.say(liar, offer({sale}));
    network.run(100ms);
    network.say(liar, lie);
    EXPECT_EQ(liar.dropped, Drop::Why::kMisbehaved);
  }
  EXPECT_TRUE(covered(node, sale));
}

TEST_F(Evidence, OfAPaymentThatExpiredBeforeItsNonceWasUsedAgainEndsNoCover) {
  hold({sale});
  TestLink& hoarder = peer();
  serve(hoarder, kToday - kMinutesRivalsLinger);
  network.say(hoarder, offer({sale}));
  network.run(1s);
  EXPECT_EQ(asked(hoarder), 1);
  EXPECT_TRUE(covered(node, sale));
}

TEST_F(Evidence, ThatWasNotAskedForIsNotCheckedAndInTheEndCostsTheLink) {
  hold({sale});
  TestLink& flooder = peer();
  for (int count = 0; count < 10'000; ++count) network.say(flooder, of(rival(kToday + 30)));
  EXPECT_EQ(node.signatures.proofs_checked, 0);
  EXPECT_TRUE(flooder.dropped);
}

TEST_F(Evidence, IsFetchedOnceHoweverManyPeersOfferIt) {
  hold({sale});
  std::vector<TestLink*> peers;
  while (peers.size() < 8) serve(*peers.emplace_back(&peer()));
  for (TestLink* link : peers) network.say(*link, offer({sale}));
  network.run(3s);
  EXPECT_EQ(std::ranges::count_if(peers, [](const TestLink* link) { return asked(*link) > 0; }), 1);
}

TEST_F(Evidence, IsDelayedByUnderASecondByAnyNumberOfWithholders) {
  hold({sale});
  for (int count = 0; count < 50; ++count) network.say(peer(), offer({sale}));
  TestLink& honest = peer();
  serve(honest);
  network.say(honest, offer({sale}));
  EXPECT_TRUE(network.run_until([&] { return !covered(node, sale); }, 1s));
}

TEST_F(Evidence, ThatIsOfferedBeforeItsEntryComesIsAskedForOnlyThen) {
  TestLink& early = peer();
  serve(early);
  network.say(early, offer({sale}));
  network.run(20s);
  EXPECT_EQ(asked(early), 0);
  hold({sale});
  network.run(500ms);
  EXPECT_FALSE(covered(node, sale));
}

TEST_F(Evidence, IsStillFoundIfMoreOffersFoundNoEntryThanANodeKeeps) {
  TestNode& other = network.add(chained(listening({.sender_cap = 1 << 24})));
  network.settle(other, funding(2, kRich));
  network.settle(other, funding(kPayer, kRich));
  constexpr std::size_t kMany = tuning::kMostAwaitedOffers + 100;
  for (const std::uint64_t variant : {1, 2}) network.inject(other, spends(2, 0, kMany, variant));
  network.inject(other, {sale, rival(kToday + 30)});
  network.run(2s);
  TestLink& link = network.dial(node, other);
  // So that only evidence crosses.
  link.out.tamper = [](wire::Message& message) {
    if (std::holds_alternative<wire::Request>(message) || std::holds_alternative<wire::GetTally>(message))
      message = wire::KeepAlive{};
    return true;
  };
  network.run(2s);
  ASSERT_GE(link.back.all<wire::Disputes>().size(), kMany / wire::kMaxDisputes);
  hold({sale});
  EXPECT_TRUE(network.run_until([&] { return !covered(node, sale); }, 5s));
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Evidence, LosesNoOfferWhenAPageCrossesTheRequestForTheWholeList) {
  TestNode& other = network.add(chained());
  network.settle(other, funding(kPayer, kRich));
  TestLink& link = network.dial(node, other);
  const std::vector<RawTx> sales = spends(kPayer, 0, 3);
  network.inject(other, sales);
  network.run(kSettle);
  link.out.latency = link.back.latency = 400ms;
  for (const std::uint64_t nonce : {2, 1, 0}) {
    // A reorganisation makes it ask, and only evidence can tell of these rivals.
    network.settle(node, {});
    network.drop_blocks(node, 1);
    network.inject(other, {rival(kToday + 73, nonce)});
    network.run(5s);
    EXPECT_FALSE(covered(node, sales[nonce]));
  }
  const auto asked_for = link.out.all<wire::GetDisputes>();
  EXPECT_EQ(std::ranges::count(asked_for, true, &wire::GetDisputes::again), 2);
  EXPECT_EQ(std::ranges::count(asked_for, false, &wire::GetDisputes::again),
            link.back.all<wire::Disputes>().size());
}

TEST_F(Evidence, OfEverLaterRivalsIsPassedOnADozenTimesAndThenOnlyAsPeersNeedIt) {
  hold({sale});
  TestLink& reader = peer();
  read_every_page(reader);
  for (Minute expiry = kToday - 1; expiry < kToday + 70; ++expiry) {
    TestLink& cheat = peer();
    serve(cheat, expiry);
    network.say(cheat, offer({sale}, expiry));
    network.run(500ms);
    network.hang_up(cheat);
  }
  EXPECT_EQ(offered(reader).size(), tuning::kEvidenceLead + 3);
  network.run(1min);
  EXPECT_EQ(offered(reader).size(), tuning::kEvidenceLead + 4);
  EXPECT_EQ(offered(reader).back(), kToday + 30);
}

TEST_F(Evidence, IsCheckedAtABoundedPaceAndCostsNoHonestPeerItsLink) {
  TestNode& other = network.add(chained());
  Block funds;
  std::vector<RawTx> entries;
  for (std::uint64_t payer = 100; payer < 6100; ++payer) {
    funds.accounts.push_back({key(payer), {5000, 0}});
    entries.push_back(spend(payer, 0));
  }
  for (TestNode* each : {&node, &other}) network.settle(*each, funds);
  network.dial(node, other);
  network.inject(other, entries);
  network.run(kSettle);
  for (std::uint64_t payer = 100; payer < 6100; ++payer)
    network.inject(other, {sized(payer, 0, 1024, 2000, 1, kToday + 73)});
  network.run(3s);
  EXPECT_LE(node.signatures.proofs_checked, 3500ms / tuning::kTimeOfEvidence);
  network.run(7s);
  EXPECT_EQ(node.signatures.proofs_checked, entries.size());
  EXPECT_TRUE(network.nobody_was_dropped());
}

TEST_F(Evidence, CostsAPeerThatAsksForItAgainAndAgainItsBudget) {
  hold({sale, rival(kToday + 30)});
  TestLink& greedy = peer();
  const wire::GetEvidence request{{wire::kMaxWanted, {wire::contest_of(sale.header()), {}}}};
  for (int turn = 0; turn < 100; ++turn) {
    network.say(greedy, request);
    for (const bool again : {true, false}) network.say(greedy, wire::GetDisputes{again});
    network.run(100ms);
  }
  EXPECT_GT(greedy.out.bytes, tuning::kMostSavedUp / 4);
  EXPECT_LT(greedy.out.bytes, tuning::kMostSavedUp + 10 * tuning::kPublicAllowance);
}

class EvidenceForStrangers : public Evidence {
 protected:
  // Twenty strangers go round these disputes for ten seconds, as fast as their budgets allow.
  std::size_t proofs_made_for(std::uint64_t disputes, std::size_t size) {
    Block funds;
    std::vector<RawTx> entries;
    for (std::uint64_t payer = 100; payer < 100 + disputes; ++payer) {
      funds.accounts.push_back({key(payer), {5000, 0}});
      for (const std::uint64_t memo : {1, 2})
        entries.push_back(sized(payer, 0, size, 2000, memo, kToday + 30));
    }
    network.settle(node, funds);
    hold(entries);
    network.run(kSettle);
    std::vector<TestLink*> strangers(20);
    for (TestLink*& link : strangers) link = &peer();
    std::size_t next = 0;
    for (int turn = 0; turn < 100; ++turn) {
      for (TestLink* link : strangers) {
        wire::GetEvidence request;
        while (request.wanted.size() < wire::kMaxWanted)
          request.wanted.push_back({wire::contest_of(entries[2 * (next++ % disputes)].header()), {}});
        network.say(*link, request);
      }
      network.run(100ms);
    }
    for (const TestLink* link : strangers) EXPECT_FALSE(link->out.all<wire::Evidence>().empty());
    return node.signatures.proofs_made;
  }
};

TEST_F(EvidenceForStrangers, IsMadeOnceHoweverOftenTheyAsk) { EXPECT_EQ(proofs_made_for(1, 300), 1); }

TEST_F(EvidenceForStrangers, IsMadeAgainOnlyAsFastAsTheyPayIfItIsTooMuchToKeep) {
  constexpr std::size_t kDisputes = 12'000;
  const std::size_t savings = tuning::kMostSavedUp + 2 * kDisputes * tuning::kSavedUpPerEntry;
  const std::size_t each_can_pay = (savings + 10 * tuning::kPublicAllowance) / 1024;
  EXPECT_LT(proofs_made_for(kDisputes, 1024), 2 * kDisputes + 20 * each_can_pay);
}

TEST_F(Evidence, IsNotMentionedToAPeerWithoutTheFeature) {
  TestLink& older = peer(Direction::kOutbound, wire::kVouching);
  hold({sale, rival(kToday + 30)});
  network.say(older, offer({sale}, kToday + 40));
  network.run(2s);
  EXPECT_EQ(bytes_about_evidence(older.out), 0);
  EXPECT_TRUE(older.open);
}

// The spy knows the payer, the nonce and even a rival, and tries every message.
TEST(EvidenceAndStems, ASpyHearsTheSameWhetherOrNotTheNodeHoldsAStemOrAnOwnPayment) {
  const RawTx secret = spend(kPayer, 0);
  const wire::Contest contest = wire::contest_of(secret.header());
  const auto transcript = [&](const std::function<void(TestNetwork&, TestNode&)>& prepare) {
    TestNetwork network;
    TestNode& node = network.add(chained(listening({.relay_embargo = 1min, .origin_embargo = 1min})));
    network.settle(node, funding(kPayer, kRich));
    network.scripts(node, Direction::kOutbound, 2);
    TestLink& spy = network.script(node, Direction::kInbound, 0, true, wire::kFeatures);
    prepare(network, node);
    network.say(spy, wire::Bodies{{sized(kPayer, 0, 300, 1000, 9, kToday + 73)}});
    network.say(spy, wire::Disputes{{{contest, kToday + 30}}});
    network.run(1500ms);
    network.say(spy, wire::GetEvidence{{{contest, {}}, {contest, secret.id().fingerprint()}}});
    network.say(spy, wire::GetDisputes{true});
    network.run(1s);
    EXPECT_NE(fate(node, secret), Fate::kOpen);
    std::vector<std::pair<Time, Bytes>> said;
    for (const auto& [at, message] : spy.out.log) {
      if (wire::type_of(message) >= wire::GetDisputes::kType)
        wire::encode(message, said.emplace_back(at, Bytes{}).second);
    }
    return said;
  };
  const auto without = transcript([](TestNetwork&, TestNode&) {});
  EXPECT_FALSE(without.empty());
  EXPECT_EQ(without, transcript([&](TestNetwork& network, TestNode& node) {
              EXPECT_TRUE(network.submit(node, secret));
            }));
  EXPECT_EQ(without, transcript([&](TestNetwork& network, TestNode& node) {
              network.say(network.script(node, Direction::kInbound), wire::Stem{{secret}, 2});
            }));
}

TEST_F(Evidence, ShowsNoEntryThatIsSetAsideOrThatHasOnlyJustCome) {
  TestLink& spy = peer();
  network.inject(node, {sale});
  network.say(spy, offer({sale}));
  network.run(node.settings.grace - 10ms);
  network.settle(node, funding(kPayer, 1));
  ASSERT_EQ(fate(node, sale), Fate::kDeferred);
  network.run(3s);
  EXPECT_EQ(asked(spy), 0);
}

}  // namespace
}  // namespace larkspur::testing
