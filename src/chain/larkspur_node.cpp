#include "chain/larkspur_node.hpp"

#include <fmt/format.h>

#include "chain/account_policy.hpp"
#include "chain/larkspur_chain.hpp"
#include "larkspur/ed25519.hpp"

namespace larkspur {
namespace {

constexpr const char* kOpenApi =
#include "openapi_json.inc"
    ;

constexpr const char* kExamples = R"(Examples:
  larkspur node --data home --seed-node 192.0.2.1:7400
  larkspur node --data hub --listen 0.0.0.0:7400 --seed-node 192.0.2.1:7400 --log-format json
  larkspur node --data home --connect 192.0.2.1:7400 --connect [2001:db8::1]:7400
  larkspur node --config /etc/larkspur/node.toml --check

Port 0 takes any free port; DIR/api.address and DIR/listen.address say which.)";

constexpr std::array<std::pair<std::string_view, ed25519::Method>, 3> kSignatureChecks{
    {{"libsodium", ed25519::Method::kLibsodium},
     {"avx2", ed25519::Method::kAvx2},
     {"avx512", ed25519::Method::kAvx512}}};

// So one that this processor lacks is refused like a misspelt one.
std::vector<std::string> signature_checks_here() {
  std::vector<std::string> names{"auto"};
  for (const auto& [name, method] : kSignatureChecks) {
    if (ed25519::runs_here(method)) names.emplace_back(name);
  }
  return names;
}

NodeProgram::Setup set_up(std::string_view network_name, const NodeProgram::OptionValues& options) {
  const auto check = options.find("signature_check");
  ed25519::allow_lanes(true);
  for (const auto& [name, method] : kSignatureChecks) {
    if (check != options.end() && check->second == name) ed25519::allow_up_to(method);
  }
  const Network network = parse_network(network_name).value();
  const auto ledger = options.find("ledger");
  // Without the ledger, anyone can fill every pool for nothing.
  // It also lets payments be `covered`. Those gains were not measured against an open ledger. It is off on
  // test networks, since it needs a chain that posts blocks. Turn it on there to try a shop.
  // journal/covered.md
  return {.chain = &larkspur_chain(network),
          .checks_accounts = ledger == options.end() ? network == Network::kLark : ledger->second == "chain"};
}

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

// The field to blame, and a sentence about it.
std::pair<const char*, std::string> why_malformed(ByteView bytes) {
  if (bytes.size() < layout::kMinSize)
    return {"", fmt::format("A transaction is at least {} bytes, and this is {}.", layout::kMinSize,
                            bytes.size())};
  if (bytes[0] != layout::kCurrentVersion)
    return {"version", "The version, in the first byte, must be 1. Send the raw bytes, and not hex or JSON."};
  if (const auto memo = load<std::uint16_t>(bytes, layout::kMemoLength);
      layout::kMinSize + memo != bytes.size()) {
    return {"memo_length",
            fmt::format("The memo length says {}, but the transaction has room for a memo of {} bytes.", memo,
                        bytes.size() - layout::kMinSize)};
  }
  if (load<std::uint64_t>(bytes, layout::kAmount) == 0) return {"amount", "The amount must be above 0."};
  return {"fee", "The amount plus the fee must fit in 64 bits."};
}

// The ledger forgets ids, and keeps accounts. So it may no longer know that this very payment spent the
// nonce.
void explain_conflict(ByteView submitted, const Policy& policy, NodeProgram::Answer& answer) {
  const Account payer = AccountPolicy::of(policy).account(load<PublicKey>(submitted, layout::kPayer));
  const bool spent = load<std::uint64_t>(submitted, layout::kNonce) < payer.next_nonce;
  answer.field = "nonce";
  answer.detail = spent
                      ? "The chain has spent this nonce. If this payment was sent before, it may be the one "
                        "that did."
                      : "The pool holds another transaction with this payer and nonce.";
  if (spent) answer.numbers["next_nonce"] = payer.next_nonce;
}

void explain(const Refusal& refusal, ByteView submitted, const Policy& policy, NodeProgram::Answer& answer) {
  if (refusal == Refusal(Invalid::kMalformed)) {
    std::tie(answer.field, answer.detail) = why_malformed(submitted);
  } else if (refusal == Refusal(kUnfunded)) {
    answer.field = "payer";
  } else if (code(refusal) == kFeeTooLow.code) {
    answer.field = "fee";
    answer.status = 402;
    answer.numbers["min_fee"] = std::max(min_fee(policy), std::get<PolicyRefusal>(refusal).needed);
  } else if (refusal == Refusal(kReplacedAlready)) {
    answer.field = "nonce";
    answer.status = 409;
  } else if (refusal == Refusal(Invalid::kTooLarge)) {
    answer.detail = "A transaction is at most 1,024 bytes.";
  } else if (refusal == Refusal(Invalid::kBadSignature)) {
    answer.detail = "The signature is not the payer's.";
  } else if (refusal == Refusal(Busy::kConflict)) {
    explain_conflict(submitted, policy, answer);
  } else if (refusal == Refusal(Busy::kQueueFull)) {
    answer.detail =
        "The node is overloaded, or this payer has too much unsettled. The payment may yet be relayed, so "
        "retry with the same bytes.";
  }
}

}  // namespace

const NodeProgram& larkspur_node() {
  static const NodeProgram kProgram{
      .command = "larkspur node",
      .help_footer = kExamples,
      .networks = {{std::string(name(Network::kLark))}, {std::string(name(Network::kTest)), true}},
      .options =
          {{"ledger",
            {"open", "chain"},
            "chain: payers must be funded by its blocks; open (the default on test networks): all are"},
           {"signature_check", signature_checks_here(),
            "auto (the default) is the fastest that this processor has; all give the same verdicts"}},
      .set_up = set_up,
      .account_fields = {{"balance", "next_nonce"}},
      .pending_fields = {{"available", "pending_nonce"}},
      .gauges = {{"min_fee", "The least fee that a wallet must pay for each byte.", min_fee}},
      .pages = {{"/v1/fees", fees_page}},
      .explain = explain,
      .openapi = kOpenApi};
  return kProgram;
}

}  // namespace larkspur
