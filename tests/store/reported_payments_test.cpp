#include "store/events/reported_payments.hpp"

#include <gmock/gmock.h>

#include <random>

#include "store/disk/record_file.hpp"
#include "tests/store/naive_shop.hpp"
#include "tests/store/samples.hpp"

namespace larkspur::store {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum EventType;

struct Reporter {
  TxId see(const Sample& sample) {
    const Transaction payment = make(sample);
    tell({.type = kSeen, .id = payment.id(), .payment = payment.raw()});
    return payment.id();
  }
  void tell(const Event& event) {
    reported.apply(event);
    shop.hear(event);
  }
  std::vector<EventType> report(const TxId& id, const PaymentState& present) {
    std::vector<EventType> types;
    while (const auto event = ReportedPayments::next_event(*reported.find(id.fingerprint()), present)) {
      tell(*event);
      types.push_back(event->type);
      if (types.size() > 3) break;
    }
    return types;
  }

  ReportedPayments reported{1};
  NaiveShop shop;
};

std::string name_of(const PaymentState& state) {
  if (state.fate == Fate::kConfirmed) return "confirmed";
  if (state.fate == Fate::kReplaced) return "replaced";
  if (state.expired) return "expired";
  return state.covered ? "covered" : "seen";
}

TEST(ReportedPayments, AShopThatBelievesTheEventsKnowsEachPaymentsState) {
  std::mt19937_64 random(1);
  Reporter reporter;
  std::vector<TxId> ids;
  for (std::uint64_t serial = 0; serial < 20; ++serial) ids.push_back(reporter.see({serial}));
  for (std::uint64_t step = 0; step < 50'000 && !HasFailure(); ++step) {
    const TxId id = ids[random() % ids.size()];
    PaymentState present{
        .fate = std::array{Fate::kOpen, Fate::kOpen, Fate::kConfirmed, Fate::kReplaced}[random() % 4],
        .expired = random() % 4 == 0};
    if (random() % 3 == 0) present.rivals = {make({100 + random() % 3}).id()};
    present.covered = present.rivals.empty() && random() % 2 == 0;
    const NaiveShop::Belief& belief = reporter.shop.payments[id];
    const bool is_news = belief.state != name_of(present);

    const std::vector<EventType> events = reporter.report(id, present);
    EXPECT_EQ(belief.state, name_of(present));
    EXPECT_LE(events.size(), 3U);
    if (belief.state == "seen" && !present.rivals.empty()) {
      EXPECT_EQ(belief.rivals, present.rivals);
    }
    EXPECT_EQ(std::ranges::any_of(events, [](EventType type) { return type != kConflict; }), is_news);
    EXPECT_THAT(reporter.report(id, present), IsEmpty());
  }
}

TEST(ReportedPayments, CoverEndsBeforeTheConflictIsToldAndSilentlyWhenTheChainSettles) {
  Reporter reporter;
  const TxId id = reporter.see({1});
  EXPECT_THAT(reporter.report(id, {.covered = true}), ElementsAre(kCovered));
  EXPECT_THAT(reporter.report(id, {.rivals = {make({2}).id()}}), ElementsAre(kUncovered, kConflict));
  EXPECT_THAT(reporter.report(id, {.covered = true}), ElementsAre(kCovered));
  EXPECT_THAT(reporter.report(id, {.fate = Fate::kConfirmed}), ElementsAre(kConfirmed));
  EXPECT_THAT(reporter.report(id, {.fate = Fate::kReplaced}), ElementsAre(kUnsettled, kReplaced));
}

TEST(ReportedPayments, APaymentThatHasLeftThePoolKeepsItsFateUntilABlockSaysOtherwise) {
  Reporter reporter;
  const TxId id = reporter.see({1});
  EXPECT_THAT(reporter.report(id, {.expired = true}), ElementsAre(kExpired));
  EXPECT_THAT(reporter.report(id, {.fate = Fate::kConfirmed, .expired = true}), ElementsAre(kConfirmed));
  EXPECT_THAT(reporter.report(id, {.expired = true}), IsEmpty());
  EXPECT_THAT(reporter.report(id, {.fate = Fate::kOpen, .expired = true}), ElementsAre(kUnsettled, kExpired));
}

TEST(ReportedPayments, ItForgetsAPaymentTwoHoursAfterItsExpiryButNotBeforeItsEndIsReported) {
  Reporter reporter;
  const TxId ended = reporter.see({.serial = 1, .expiry = 100});
  const TxId open = reporter.see({.serial = 2, .expiry = 100});
  reporter.report(ended, {.expired = true});
  reporter.reported.forget_old(219);
  EXPECT_NE(reporter.reported.find(ended.fingerprint()), nullptr);
  reporter.reported.forget_old(220);
  EXPECT_EQ(reporter.reported.find(ended.fingerprint()), nullptr);
  EXPECT_NE(reporter.reported.find(open.fingerprint()), nullptr);
}

TEST(ReportedPayments, ItForgetsExpiredPaymentsSoonerWhenThereAreTooMany) {
  ReportedPayments reported(1);
  const auto add = [&](std::uint64_t serial, Minute expiry) {
    TxId id;
    std::memcpy(id.bytes.data(), &serial, sizeof serial);
    reported.restore({.id = id, .expiry = expiry, .stage = ReportedPayments::Stage::kExpired});
  };
  for (std::uint64_t serial = 0; serial < ReportedPayments::kMostExpired; ++serial) add(serial, 100);
  reported.forget_old(110);
  EXPECT_EQ(reported.all().size(), ReportedPayments::kMostExpired);
  add(UINT64_MAX, 110);
  reported.forget_old(110);
  EXPECT_EQ(reported.all().size(), 1U);
}

TEST(ReportedPayments, NoFloodMakesItForgetAConfirmedPayment) {
  Reporter reporter;
  const TxId sale = reporter.see({.serial = 1, .expiry = 100});
  reporter.report(sale, {.fate = Fate::kConfirmed, .height = 2});
  for (std::uint64_t serial = 0; serial <= ReportedPayments::kMostExpired; ++serial) {
    reporter.reported.restore(
        {.id = TxId::of(bytes_of(serial)), .expiry = 100, .stage = ReportedPayments::Stage::kExpired});
  }
  reporter.reported.forget_old(101);
  EXPECT_EQ(reporter.reported.all().size(), 1U);
  EXPECT_NE(reporter.reported.find(sale.fingerprint()), nullptr);
}

}  // namespace
}  // namespace larkspur::store
