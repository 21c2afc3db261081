// `larkspur wallet pay`.
#include <fmt/format.h>

#include <thread>

#include "cli/commands.hpp"
#include "cli/wallet_file.hpp"
#include "link/clock.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr int kSubmitAttempts = 4;
constexpr Duration kLongestWait = 30s;  // by then the network has promised it to everyone
// A block that confirmed a payment at the last moment may take this long to reach the node.
constexpr Minute kLateBlocks = 5;

struct NodeTerms {
  Network network = Network::kLark;
  std::uint64_t fee_per_byte = 0;
  NonceQuery nonces;
};

tl::expected<NodeTerms, std::string> ask_terms(const ApiClient& node, const PublicKey& payer) {
  const auto status = node.get("/v1/status");
  const auto account =
      status.and_then([&](const auto&) { return node.get("/v1/accounts/" + to_hex(payer)); });
  if (!account) return tl::unexpected(account.error().message);
  const auto network = parse_network(text(status->at("network")));
  if (!network) return tl::make_unexpected("the node is on a network that this version does not know");
  const bool chained = status->at_pointer("/chain/ledger") == "chain";
  return NodeTerms{
      .network = *network,
      .fee_per_byte = std::max<std::uint64_t>(status->at("min_fee").to_number<std::uint64_t>(), 1),
      .nonces = {.next_nonce = account->at("next_nonce").to_number<std::uint64_t>(),
                 .dead_through = chained ? read_clocks().minute - kLateBlocks : 0}};
}

struct Unsent {
  ApiError error;
  bool may_travel = false;  // some attempt got a 503, or no answer
};

// The same bytes every time, so that a retry can never pay twice.
std::optional<Unsent> submit(const ApiClient& node, const RawTx& transaction) {
  bool may_travel = false;
  for (int attempt = 1;; ++attempt) {
    const auto answer = node.submit(transaction);
    if (answer) return std::nullopt;
    const bool refused = answer.error().status != 0 && answer.error().status != 503;
    may_travel |= !refused && !answer.error().proxy_down;
    if (refused || attempt == kSubmitAttempts) return Unsent{answer.error(), may_travel};
    std::this_thread::sleep_for(kRetryPause);
  }
}

// Signs it again only if the least fee rose in the meantime, and the node has surely not kept it.
tl::expected<TxId, std::string> sign_and_submit(const CommandContext& context, const ApiClient& node,
                                                const SigningKey& key, Payment& payment, bool follow_fee) {
  for (int attempt = 1;; ++attempt) {
    const RawTx transaction = key.sign(payment);
    const auto unsent = submit(node, transaction);
    if (!unsent) return transaction.id();
    const ApiError& error = unsent->error;
    if (unsent->may_travel) {
      return tl::unexpected(fmt::format("{}\nBefore paying again, check with: larkspur wallet status {}",
                                        error.message, transaction.id().hex()));
    }
    if (error.min_fee && follow_fee && attempt < kSubmitAttempts) {
      payment.fee = *error.min_fee * transaction.size();
      continue;
    }
    // After a conflict the nonce is somebody's: another copy of this wallet's, most likely.
    const Outcome freed = error.status == 409 ? Outcome() : free_nonce(context.wallet, payment.nonce);
    const std::string advice =
        error.min_fee ? fmt::format(" This payment needs a fee of {}.", *error.min_fee * transaction.size())
        : error.proxy_down ? " Nothing was paid. Start the proxy, and pay again."
                           : "";
    return tl::unexpected(error.message + advice + (freed ? "" : "\n" + freed.error()));
  }
}

Outcome wait_until_seen(const ApiClient& node, const std::string& id) {
  for (const Time end = monotonic_time() + kLongestWait; monotonic_time() < end;
       std::this_thread::sleep_for(50ms)) {
    const auto answer = node.get("/v1/transactions/" + id);
    const std::string state = answer ? text(answer->at("state")) : "";
    if (state == "seen" || state == "confirmed") return {};
    if (state == "replaced")
      return tl::unexpected(fmt::format("the chain has spent the nonce of payment {} otherwise", id));
  }
  const auto status = node.get("/v1/status");
  return tl::unexpected(
      fmt::format("payment {} has reached no peer yet. The node keeps relaying it, so don't pay again{}", id,
                  status ? send_proxy_line(*status) : ""));
}

}  // namespace

Outcome pay(const CommandContext& context, const ApiClient& node, const PayRequest& request) {
  const auto key = read_wallet(context.wallet);
  if (!key) return tl::unexpected(key.error());
  const auto terms = ask_terms(node, key->public_key());
  if (!terms) return tl::unexpected(terms.error());
  const Minute expiry = read_clocks().minute + request.expires_in;
  const auto nonce = take_nonce(context.wallet, terms->nonces, expiry);
  if (!nonce) return tl::unexpected(nonce.error());

  Payment payment{.network = terms->network,
                  .payee = load<PublicKey>(from_hex(request.payee).value(), 0),
                  .amount = request.amount,
                  .fee = request.fee.value_or(terms->fee_per_byte * (layout::kMinSize + request.memo.size())),
                  .nonce = *nonce,
                  .expiry = expiry,
                  .memo = Bytes(request.memo.begin(), request.memo.end())};
  const auto sent = sign_and_submit(context, node, *key, payment, !request.fee);
  if (!sent) return tl::unexpected(sent.error());
  const std::string id = sent->hex();
  // Before any wait, since someone who sees no id may give up and pay again.
  show(context, {{"id", id}, {"amount", payment.amount}, {"fee", payment.fee}, {"nonce", payment.nonce}},
       fmt::format("Paid {} with a fee of {} on network {}; the node has it safe. Its id is\n{}",
                   payment.amount, payment.fee, name(payment.network), id));
  if (!request.wait) return {};
  if (!context.json)
    fmt::print(stderr, "Waiting until it reaches a peer. If you stop waiting, don't pay again.\n");
  return wait_until_seen(node, id).map([&] {
    if (!context.json) fmt::print(stderr, "It has reached a peer, and it is in the pool.\n");
  });
}

}  // namespace larkspur
