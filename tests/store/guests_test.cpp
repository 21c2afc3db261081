// The outbox keeps a gateway's guests' payments too, and never mistakes them for the node's own.
#include <gtest/gtest.h>

#include "chain/signing_key.hpp"
#include "store/pool/pool_repair.hpp"
#include "store/records/outbox.hpp"
#include "store/repairs.hpp"
#include "tests/store/borrowed_folder.hpp"
#include "tests/store/fragile_folder.hpp"
#include "tests/store/keeping_node.hpp"

namespace larkspur::store {
namespace {

struct HostingNode : KeepingNode {
  using KeepingNode::KeepingNode;

  void host(const Transaction& payment) {
    store.save_for_guest(payment);
    EXPECT_TRUE(eventually([&] { return store.poll().saved_for_guests == std::vector{payment.id()}; }));
  }
  void see_off(const Transaction& payment) { store.retire({.id = payment.id(), .for_guest = true}); }
  std::size_t guests() { return store.recovered().guests.size(); }
};

TEST(GuestsOnDisk, OneOutlivesALossOfPowerAndIsNoOwnPaymentEvenWithASendProxy) {
  for (const bool proxied : {false, true}) {
    FragileFolder folder;
    std::mt19937_64 random(proxied ? 1 : 2);
    {
      HostingNode node(folder, proxied);
      node.host(make({1}));
      folder.fail_after(0);
    }
    folder.lose_power(random);
    folder.repair();
    HostingNode node(folder, proxied);
    EXPECT_EQ(node.guests(), 1);
    EXPECT_TRUE(node.outbox().empty());
    EXPECT_EQ(node.store.history(make({1}).id()).state, TxHistory::State::kOwn);
    EXPECT_TRUE(node.store.has_acknowledged(make({1}).raw()));
    node.see_off(make({1}));
    EXPECT_EQ(node.guests(), 0);
  }
}

TEST(GuestsOnDisk, OneThatIsRescuedFromADamagedPoolWithoutItsRecordIsNoOwnPayment) {
  constexpr std::size_t kRecordSize = 320;
  FragileFolder folder;
  {
    HostingNode node(folder, /*proxied=*/false);
    for (std::uint64_t serial = 0; serial < 5; ++serial) {
      const auto payment = Transaction::checked_earlier(SigningKey({}).sign(
          {.network = Network::kLark, .amount = 1, .nonce = serial, .expiry = 100, .memo = Bytes(137)}));
      node.host(payment);
      node.pool.append(payment, false);
      ASSERT_TRUE(node.settle());
      node.see_off(payment);
    }
  }
  for (const std::string& name : folder.list()) {
    if (name.starts_with("outbox-")) folder.remove(name);
  }
  // The entries after these two can be read, but their positions are unknown.
  folder.tamper(Segment{0}.file_name(), [](Bytes& bytes) {
    for (const std::size_t record : {1, 3})
      std::fill_n(&bytes.at(RecordFile::kHeaderSize + (record * kRecordSize)), 16, 0xee);
  });
  const auto borrow = [&] { return std::make_unique<BorrowedFolder>(folder); };
  StoreOptions options{.wall_ms = [] { return 0; }, .repaired = [](std::string_view, std::string_view) {}};
  options.pool_is_shown = true;
  start_with_repairs(larkspur_chain(), borrow(), borrow, options);
  HostingNode node(folder, /*proxied=*/false);
  EXPECT_EQ(node.guests(), 2);
  EXPECT_TRUE(node.outbox().empty());
}

TEST(GuestsOnDisk, AnOwnPaymentStaysOneWhicheverCameFirstAndItsCopyStillTakesASync) {
  for (const bool guest_first : {false, true}) {
    FragileFolder folder;
    {
      HostingNode node(folder, /*proxied=*/true);
      if (guest_first) node.host(make({1}));
      node.store.save(make({1}));
      ASSERT_TRUE(node.await(make({1})));
      const std::size_t syncs = folder.syncs();
      node.host(make({1}));
      EXPECT_GT(folder.syncs(), syncs);
      node.see_off(make({1}));
    }
    HostingNode node(folder, /*proxied=*/false);
    EXPECT_EQ(node.store.proxied_outbox().size(), 1);
    EXPECT_EQ(node.guests(), 0);
  }
}

TEST(GuestsOnDisk, AnOwnPaymentStaysOneThoughItsCopyComesAfterItHasLeftThePool) {
  FragileFolder folder;
  HostingNode node(folder, /*proxied=*/false, /*has_ledger=*/true, /*started_at=*/50);
  const Transaction payment = make({1});
  ASSERT_TRUE(node.take({.height = 2, .confirmed = {payment.id()}}));
  node.send(payment);
  node.pool.set_aside(node.minute = payment.expiry() + 1);
  node.poll_all();
  ASSERT_TRUE(node.ledger.confirmed(payment.id()));  // so a gateway takes the copy
  ASSERT_TRUE(!node.pool.find(payment.id()) && node.store.has_acknowledged(payment.raw()));
  node.host(payment);
  EXPECT_TRUE(node.store.has_acknowledged(payment.raw()));
  EXPECT_TRUE(node.store.history(payment.id()).raw);
}

TEST(GuestsOnDisk, AGuestIsAcknowledgedAgainOnlyForWhatAGuestHasSubmitted) {
  for (const bool proxied : {false, true}) {
    FragileFolder folder;
    {
      HostingNode node(folder, proxied);
      for (const std::uint64_t serial : {1, 2}) node.host(make({serial}));
      for (const std::uint64_t serial : {2, 3, 4}) node.send(make({serial}));
      node.host(make({3}));
    }
    HostingNode node(folder, proxied);
    for (const std::uint64_t serial : {1, 2, 3, 4}) {
      EXPECT_EQ(node.store.has_acknowledged(make({serial}).raw(), true, /*to_guest=*/true), serial != 4);
      EXPECT_TRUE(node.store.has_acknowledged(make({serial}).raw()));
    }
  }
}

TEST(GuestsOnDisk, OneThatTheGatewayLaunchedIsSeenOnlyWithAWitnessThoughTheOwnWalletRepeatsIt) {
  for (const bool proxied : {false, true}) {
    FragileFolder folder;
    HostingNode node(folder, proxied);
    const Transaction payment = make({1});
    node.host(payment);
    proxied ? node.send(payment) : node.pool.append(payment, false);
    node.see_off(payment);
    EXPECT_EQ(node.state(payment.id()), "relaying");
    ASSERT_TRUE(
        eventually([&] { return node.poll(), node.store.claim(payment.id()) == Accepted::kDurable; }));
    EXPECT_EQ(node.state(payment.id()), "relaying");
    node.store.witness(payment.id());
    EXPECT_EQ(node.state(payment.id()), "seen");
  }
}

TEST(GuestsOnDisk, HoweverManyAreStuckAnOwnPaymentThatThePoolDropsIsReturned) {
  FragileFolder folder;
  HostingNode node(folder, /*proxied=*/true, /*has_ledger=*/true, /*started_at=*/50);
  for (std::uint64_t serial = 0; serial < Outbox::kMostReturned; ++serial)
    node.store.save_for_guest(make({.serial = 10'000 + serial, .payer = 8}));
  node.send(make({1}));
  node.flood();
  EXPECT_TRUE(node.holds(make({1})));
}

TEST(GuestsOnDisk, OneThatWasLeftToTheDiskReturnsAsAGuestsIfTheChainDropsItsRival) {
  FragileFolder folder;
  HostingNode node(folder, /*proxied=*/true, /*has_ledger=*/true, /*started_at=*/50);
  const Transaction payment = make({1});
  node.host(payment);
  ASSERT_TRUE(node.take({.height = 2, .accounts = {{payment.sender(), {0, payment.conflict_key() + 1}}}}));
  node.poll_all();
  node.see_off(payment);
  node.poll_all();
  ASSERT_EQ(node.guests(), 0);
  ASSERT_TRUE(node.take({.height = 2}, /*after=*/1));
  EXPECT_TRUE(eventually([&] { return node.poll(), node.guests() == 1; }));
  EXPECT_TRUE(node.returned.empty());
}

}  // namespace
}  // namespace larkspur::store
