#include "lab/adversary/wire_witness.hpp"

#include <gmock/gmock.h>

#include "lab/testnet/clients/sent_transactions.hpp"
#include "relay/links/long_id.hpp"
#include "tests/adversary/puppet.hpp"

namespace larkspur::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using What = Witnessed::What;

class Witness : public testing::Test {
 protected:
  Witness() {
    plan.nodes[1].behaviour.role = Role::kFlooder;
    sent.add(valid.id(), 0);
    sent.add(flawed.id(), 1);
    witness.introduce(kHonest, 0);
    witness.introduce(kHostile, 1);
  }
  void hear(wire::Message message, PeerId from = kHonest) { witness.receive({}, from, std::move(message)); }
  std::vector<What> wrongs() const {
    std::vector<What> kinds;
    for (const Witnessed& wrong : testimony.wrongs) kinds.push_back(wrong.what);
    return kinds;
  }

  static constexpr PeerId kHonest{0}, kHostile{1};
  const RawTx valid = larkspur_tx({1}), flawed = larkspur_tx({2}), unknown = larkspur_tx({3});
  const wire::Inventory listing{.ids = {long_id(valid.id().fingerprint(), 0)}};
  Plan plan{.nodes = std::vector<NodePlan>(3), .submissions = {{}, {.tx = 1, .flaw = Flaw::kSignature}}};
  SentTransactions sent;
  Puppet puppet;
  WireWitness::Testimony testimony;
  WireWitness witness{plan, [] { return Duration{}; }, sent, 2, puppet, testimony};
};

TEST_F(Witness, AStemThatReturnsAsFluffAndAResendOnANewLinkAreNoDuplicates) {
  hear(wire::Stem{{valid}});
  hear(wire::Bodies{{valid}});
  witness.introduce(kHonest, 0);
  hear(wire::Bodies{{valid}});
  EXPECT_THAT(wrongs(), IsEmpty());
  EXPECT_EQ(testimony.examined, 3);
  EXPECT_EQ(puppet.heard.size(), 3);
}

TEST_F(Witness, AStemMayCrossItsOwnPathButNotGoRoundAndRound) {
  hear(wire::Stem{std::vector(WireWitness::kMostStems, valid)});
  EXPECT_THAT(wrongs(), IsEmpty());
  hear(wire::Stem{{valid}});
  EXPECT_THAT(wrongs(), ElementsAre(What::kForwardedDuplicate));
}

TEST_F(Witness, AStemOfWhatTheNodeHasShownAsFluffIsADuplicate) {
  const std::vector<wire::Message> fluffs{wire::Bodies{{valid}}, wire::Offer{{valid.id().short_id()}},
                                          listing};
  for (const wire::Message& fluff : fluffs) {
    witness.introduce(kHonest, 0);
    hear(fluff);
    hear(wire::Stem{{valid}});
  }
  EXPECT_EQ(wrongs(), std::vector(fluffs.size(), What::kForwardedDuplicate));
}

TEST_F(Witness, CatchUpMayNameATransactionAgainButItIsNotNewsOverAndOver) {
  const std::vector<ShortId> ids{valid.id().short_id()};
  for (unsigned round = 0; round < WireWitness::kMostOffers; ++round) {
    hear(wire::Offer{.ids = ids});
    hear(listing);
  }
  EXPECT_THAT(wrongs(), IsEmpty());
  hear(wire::Offer{.ids = ids});
  EXPECT_THAT(wrongs(), ElementsAre(What::kForwardedDuplicate));
}

TEST_F(Witness, EachRequestAccountsForOneMoreBody) {
  hear(wire::Bodies{{valid}});
  puppet.says.push(wire::Request{.ids = {valid.id().short_id(), valid.id().short_id()}});
  witness.poll_transmit({}, kHonest);
  hear(wire::Bodies{{valid, valid}});
  EXPECT_THAT(wrongs(), IsEmpty());
  hear(wire::Bodies{{valid}});
  EXPECT_THAT(wrongs(), ElementsAre(What::kForwardedDuplicate));
}

TEST_F(Witness, InvalidTransactionsAreHeldAgainstHonestNodesOnly) {
  hear(wire::Bodies{{flawed, unknown, valid, valid}}, kHostile);
  EXPECT_THAT(wrongs(), IsEmpty());
  hear(wire::Stem{{flawed}});
  hear(wire::Bodies{{unknown}});
  EXPECT_THAT(wrongs(), ElementsAre(What::kForwardedInvalid, What::kForwardedInvalid));
}

}  // namespace
}  // namespace larkspur::lab
