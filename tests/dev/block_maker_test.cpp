#include "lab/dev/block_maker.hpp"

#include <gmock/gmock.h>

#include "chain/signing_key.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

class BlockMakerTest : public ::testing::Test {
 protected:
  TxId show(const SigningKey& payer, const SigningKey& payee, std::uint64_t amount, std::uint64_t nonce) {
    const RawTx raw =
        payer.sign({.payee = payee.public_key(), .amount = amount, .fee = 1, .nonce = nonce, .expiry = 20});
    proposal.push_back(raw.id());
    EXPECT_THAT(maker.propose(proposal, now.time), ElementsAre(raw.id()));
    maker.show(raw);
    return raw.id();
  }
  std::vector<TxId> confirm() { return maker.make_block(now).confirmed; }

  SigningKey alice{{1}}, bob{{2}};
  BlockMaker maker{{{alice.public_key(), 100}}};
  std::vector<TxId> proposal;
  Now now{Time{}, 0};
};

TEST_F(BlockMakerTest, ABlockMovesTheMoneyStatesWhatChangedAndFollowsItsParent) {
  const Block first = maker.make_block(now);
  ASSERT_EQ(first.accounts.size(), 1);
  show(alice, bob, 30, 0);
  const Block second = maker.make_block(now);
  std::map<PublicKey, Account> stated;
  for (const auto& [key, account] : second.accounts) stated[key] = Account::of(account);
  EXPECT_EQ(stated, (decltype(stated){{alice.public_key(), {69, 1}}, {bob.public_key(), {30, 0}}}));
  EXPECT_EQ(second.parent, first.hash);
  EXPECT_NE(second.hash, first.hash);
  EXPECT_THAT(maker.make_block(now).accounts, IsEmpty());
}

TEST_F(BlockMakerTest, APaymentWaitsForTheNoncesBeforeItAndForItsFunds) {
  const TxId second = show(alice, bob, 10, 1), onward = show(bob, alice, 15, 0);
  EXPECT_THAT(confirm(), IsEmpty());
  const TxId first = show(alice, bob, 10, 0);
  std::vector<TxId> confirmed = confirm();
  std::ranges::copy(confirm(), std::back_inserter(confirmed));
  EXPECT_THAT(confirmed, ElementsAre(first, second, onward));
}

TEST_F(BlockMakerTest, OfTwoSpendsOfANonceOnlyTheFirstIsConfirmedHoweverOftenItIsProposed) {
  const TxId first = show(alice, bob, 10, 0);
  show(alice, alice, 10, 0);
  EXPECT_THAT(confirm(), ElementsAre(first));
  EXPECT_THAT(maker.propose(proposal, now.time), IsEmpty());
  EXPECT_THAT(confirm(), IsEmpty());
}

TEST_F(BlockMakerTest, WhatIsNoLongerProposedIsNotConfirmed) {
  show(alice, bob, 10, 0);
  proposal.clear();
  const TxId rival = show(alice, alice, 10, 0);
  EXPECT_THAT(confirm(), ElementsAre(rival));
}

TEST_F(BlockMakerTest, AnExpiredPaymentIsNeverConfirmed) {
  show(alice, bob, 10, 0);
  now.minute = 20;
  EXPECT_THAT(confirm(), IsEmpty());
}

TEST_F(BlockMakerTest, APaymentIsHeldBackForAsLongAsWasAsked) {
  maker = BlockMaker({{alice.public_key(), 100}}, 5s);
  const TxId id = show(alice, bob, 10, 0);
  now.time += 4s;
  EXPECT_THAT(confirm(), IsEmpty());
  now.time += 1s;
  EXPECT_THAT(confirm(), ElementsAre(id));
}

}  // namespace
}  // namespace larkspur::lab
