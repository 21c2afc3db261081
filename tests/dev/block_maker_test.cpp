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
    proposal.push_back(raw);
    return raw.id();
  }
  std::vector<TxId> confirm(const std::optional<Roster>& makers = {}) {
    std::vector<TxId> ids;
    for (const RawTx& payment : maker.make_block(now, proposal, makers).transactions)
      ids.push_back(payment.id());
    return ids;
  }

  SigningKey alice{{1}}, bob{{2}};
  BlockMaker maker{{{alice.public_key(), 100}}, 0s, 10};
  std::vector<RawTx> proposal;
  Now now{Time{}, 0};
};

TEST_F(BlockMakerTest, ABlockMovesTheMoneyStatesWhatChangedAndIsFinal) {
  const MadeBlock first = maker.make_block(now, proposal);
  ASSERT_EQ(maker.all_accounts().size(), 1);
  show(alice, bob, 30, 0);
  const MadeBlock second = maker.make_block(now, proposal);
  std::map<PublicKey, Account> stated;
  for (const auto& [key, account] : second.accounts) stated[key] = Account::of(account);
  EXPECT_EQ(stated, (decltype(stated){{alice.public_key(), {69, 1}}, {bob.public_key(), {30, 0}}}));
  EXPECT_EQ(second.final_height, 2);
  EXPECT_NE(second.hash, first.hash);
  EXPECT_THAT(maker.make_block(now, proposal).accounts, IsEmpty());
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
  maker = BlockMaker({{alice.public_key(), 100}}, 5s, 10);
  const TxId id = show(alice, bob, 10, 0);
  EXPECT_THAT(confirm(), IsEmpty());
  now.time += 4s;
  EXPECT_THAT(confirm(), IsEmpty());
  now.time += 1s;
  EXPECT_THAT(confirm(), ElementsAre(id));
}

TEST_F(BlockMakerTest, WithMakersAPaymentIsNotHeldBackUntilItExpires) {
  maker = BlockMaker({{alice.public_key(), 100}}, 1h, 10);
  const TxId id = show(alice, bob, 10, 0);
  now.minute = 18;
  EXPECT_THAT(confirm(Roster{}), IsEmpty());
  now.minute = 19;
  EXPECT_THAT(confirm(), IsEmpty());
  EXPECT_THAT(confirm(Roster{}), ElementsAre(id));
}

}  // namespace
}  // namespace larkspur::lab
