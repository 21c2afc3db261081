#include "tests/model/checks/bystander.hpp"

namespace larkspur::model {
namespace {

using Verdict = ToldLedger::Verdict;

bool is_spent(const ToldLedger& ledger, const Payment& payment) {
  return ledger.verdict(payment) != Verdict::kNone;
}

bool bears_out(const ToldLedger& ledger, const Payment& payment, const Answer& answer) {
  const Verdict verdict = ledger.verdict(payment);
  const bool is_live = ledger.tip().time < payment.expiry;
  if (answer.status != 200) return verdict != Verdict::kConfirmed || !is_live;
  const State state = parse_state(answer.body.at("state").as_string());
  if (const auto* height = answer.body.if_contains("height"))
    return verdict == Verdict::kConfirmed && *height == ledger.listing(payment)->height;
  if (state == kConfirmed) return verdict == Verdict::kConfirmed;
  if (state == kReplaced) return verdict == Verdict::kReplaced || verdict == Verdict::kUnproven;
  const bool is_undecided = verdict == Verdict::kUnproven || answer.body.contains("outcome");
  return (verdict == Verdict::kNone || is_undecided) &&
         (is_live != (state == kExpired) || ledger.tip().height == 0);
}

}  // namespace

void read_during_step(TestedNode& node, Model& model, const ToldLedger& before) {
  const std::array<const ToldLedger*, 2> ledgers{&before, &model.ledger};
  const auto demand = [&](const std::string& what, const auto& holds) {
    if (!holds(*ledgers[0]) && !holds(*ledgers[1]))
      model.transcript.wrong("step: neither ledger bears out " + what);
  };
  const auto chain = node.peek("/v1/status").value().body.at("chain").as_object();
  demand("the status", [&](const ToldLedger& ledger) {
    return chain.at("height") == ledger.tip().height && chain.at("hash").as_string() == ledger.tip().hash() &&
           chain.at("final") == ledger.final_height;
  });
  for (const SignedPayment& payment : model.payments) {
    if (const auto answer =
            model.of(payment).may_be_deleted ? std::nullopt : node.peek("/v1/transactions/" + payment.id))
      demand("a lookup", [&](const ToldLedger& ledger) { return bears_out(ledger, payment, *answer); });
  }
  const auto page = node.peek("/v1/pool");
  for (const auto& entry : page ? page->body.at("entries").as_array() : boost::json::array()) {
    demand("an open entry", [&](const ToldLedger& ledger) {
      return entry.as_object().contains("state") || !is_spent(ledger, *model.find(entry.at("id")));
    });
  }
}

}  // namespace larkspur::model
