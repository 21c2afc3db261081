#include "chain/larkspur_node.hpp"

#include <fmt/format.h>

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

void explain_format(const Refusal& refusal, ByteView submitted, NodeProgram::Answer& answer) {
  if (refusal == Refusal(Invalid::kMalformed)) {
    std::tie(answer.field, answer.detail) = why_malformed(submitted);
  } else if (refusal == Refusal(Invalid::kTooLarge)) {
    answer.detail = "A transaction is at most 1,024 bytes.";
  }
}

NodeProgram make_program() {
  NodeProgram program = account_node(larkspur_chain());
  program.command = "larkspur node";
  program.help_footer = kExamples;
  program.networks = {{std::string(name(Network::kLark))}, {std::string(name(Network::kTest)), true}};
  program.options = {
      {"ledger",
       {"open", "chain"},
       "chain: payers must be funded by its blocks; open (the default on test networks): all are"},
      {"signature_check", signature_checks_here(),
       "auto (the default) is the fastest that this processor has; all give the same verdicts"}};
  program.set_up = set_up;
  program.explain = [by_account = program.explain](const Refusal& refusal, ByteView submitted,
                                                   const Policy& policy, NodeProgram::Answer& answer) {
    by_account(refusal, submitted, policy, answer);
    explain_format(refusal, submitted, answer);
  };
  program.openapi = kOpenApi;
  return program;
}

}  // namespace

const NodeProgram& larkspur_node() {
  static const NodeProgram kProgram = make_program();
  return kProgram;
}

}  // namespace larkspur
