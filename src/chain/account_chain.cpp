#include <fmt/format.h>

#include "chain/account_policy.hpp"
#include "larkspur/accounts.hpp"

namespace larkspur {
namespace {

std::uint64_t min_fee(const Policy& policy) { return AccountPolicy::of(policy).min_fee(); }

std::string fees_page(const Policy& policy) {
  const FeeMarket& market = AccountPolicy::of(policy).market();
  std::vector<std::string> bands;
  for (FeeBand band = market.histogram().end(); band-- > 0;) {
    if (const std::int64_t bytes = market.histogram()[band]; bytes > 0)
      bands.push_back(fmt::format(R"({{"fee_per_byte":{},"bytes":{}}})", least_in(band), bytes));
  }
  return fmt::format(R"({{"min_fee":{},"suggested":{},"histogram":[{}]}})", min_fee(policy),
                     std::max(min_fee(policy), market.suggested()), fmt::join(bands, ","));
}

// The ledger forgets ids, and keeps accounts. So it may no longer know that this very payment spent the
// nonce.
void explain_conflict(ByteView submitted, const AccountPolicy& policy, NodeProgram::Answer& answer) {
  const std::optional<Header> header = policy.chain().read_within_limits(submitted);
  if (!header) return;
  const Account payer = policy.account(header->sender);
  const bool spent = policy.chain().is_spent(*header, payer);
  answer.field = "nonce";
  answer.detail = spent
                      ? "The chain has spent this nonce. If this payment was sent before, it may be the one "
                        "that did."
                      : "The pool holds another transaction with this payer and nonce.";
  if (spent) answer.numbers["next_nonce"] = payer.next_nonce;
}

void explain_by_account(const Refusal& refusal, ByteView submitted, const Policy& policy,
                        NodeProgram::Answer& answer) {
  if (refusal == Refusal(kUnfunded)) {
    answer.field = "payer";
  } else if (code(refusal) == kFeeTooLow.code) {
    answer.field = "fee";
    answer.status = 402;
    answer.numbers["min_fee"] = std::max(min_fee(policy), std::get<PolicyRefusal>(refusal).needed);
  } else if (refusal == Refusal(kReplacedAlready)) {
    answer.field = "nonce";
    answer.status = 409;
  } else if (refusal == Refusal(Invalid::kBadSignature)) {
    answer.detail = "The signature is not the payer's.";
  } else if (refusal == Refusal(Busy::kConflict)) {
    explain_conflict(submitted, AccountPolicy::of(policy), answer);
  } else if (refusal == Refusal(Busy::kQueueFull)) {
    answer.detail =
        "The node is overloaded, or this payer has too much unsettled. The payment may yet be relayed, so "
        "retry with the same bytes.";
  }
}

}  // namespace

std::optional<Invalid> AccountChain::check(const RawTx& transaction) const {
  const auto [amount, fee] = transaction.header().terms;
  return fee > UINT64_MAX - amount ? std::optional(Invalid::kMalformed) : std::nullopt;
}

std::unique_ptr<Policy> AccountChain::make_policy(const Policy::Context& context) const {
  return std::make_unique<AccountPolicy>(context, *this);
}

void AccountChain::describe(const RawTx& transaction, JsonFields& fields) const {
  const Header& header = transaction.header();
  const auto [amount, fee] = header.terms;
  fields.hex("payer", header.sender);
  if (const std::optional<Recipient> payee = recipient(transaction)) fields.hex("payee", *payee);
  fields.number("amount", amount);
  fields.number("fee", fee);
  fields.number("nonce", header.conflict_key);
}

bool AccountChain::is_spent(const Header& header, const PolicyData& account) const {
  return header.conflict_key < Account::of(account).next_nonce;
}

NodeProgram account_node(const AccountChain& chain) {
  NodeProgram program = NodeProgram::of(chain);
  program.set_up = [&chain](std::string_view, const NodeProgram::OptionValues&) {
    return NodeProgram::Setup{.chain = &chain, .checks_accounts = true};
  };
  program.account_fields = {{"balance", "next_nonce"}};
  program.pending_fields = {{"available", "pending_nonce"}};
  program.gauges = {{"min_fee", "The least fee that a wallet must pay for each byte.", min_fee}};
  program.pages = {{"/v1/fees", fees_page}};
  program.explain = explain_by_account;
  return program;
}

}  // namespace larkspur
