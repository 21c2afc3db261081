#include "lab/demo/till.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

namespace larkspur::lab {
namespace {

constexpr std::size_t kCustomers = 256;
constexpr std::uint64_t kPurchaseFee = 2 * layout::kMinSize;
constexpr Duration kTillAsksEvery = std::chrono::milliseconds(50);

SigningKey till_key(std::size_t number) {
  const std::string name = fmt::format("larkspur demo till {}", number);
  return SigningKey(TxId::of(Bytes(name.begin(), name.end())).bytes);
}

NodeIndex shops_node(const Plan& plan) {
  const NodeIndex first_home = plan.scenario.network.public_nodes;
  for (NodeIndex turn = 0; turn < plan.network_size(); ++turn) {
    if (const NodeIndex node = (first_home + turn) % plan.network_size(); plan.nodes[node].honest())
      return node;
  }
  return 0;
}

}  // namespace

Till::Till(WatchedNetwork& network, asio::io_context& loop, const Stopwatch& stopwatch)
    : network_(network),
      stopwatch_(stopwatch),
      client_(loop),
      node_(shops_node(network.plan)),
      key_(till_key(0).public_key()) {
  while (customers_.size() < kCustomers) customers_.push_back(till_key(1 + customers_.size()));
}

std::vector<PublicKey> Till::customers() const {
  std::vector<PublicKey> keys(customers_.size());
  std::ranges::transform(customers_, keys.begin(), &SigningKey::public_key);
  return keys;
}

// The shop's own comes last.
std::vector<NodeIndex> Till::customers_nodes() const {
  std::vector<NodeIndex> nodes;
  for (NodeIndex turn = 1; turn <= network_.plan.network_size(); ++turn) {
    const NodeIndex node = (node_ + turn) % network_.plan.network_size();
    if (network_.fault_panel.condition(node) == Condition::kRunning &&
        network_.fault_panel.api_port(node) != 0)
      nodes.push_back(node);
  }
  return nodes;
}

tl::expected<TxId, std::string> Till::buy(Trick trick, const Ledger& chain) {
  const std::vector<NodeIndex> nodes = customers_nodes();
  if (nodes.empty()) return tl::unexpected<std::string>("No node is running.");
  if (!network_.logbook.has_room_for_payment())
    return tl::unexpected<std::string>("The demo holds all the payments that it can, until some expire.");
  const SigningKey& customer = customers_[purchases_++ % customers_.size()];
  const Duration now = stopwatch_.unix_time_at_start() + stopwatch_.now();
  Payment payment{.payee = key_,
                  .amount = kPrice,
                  .fee = kPurchaseFee,
                  .nonce = Account::of(chain.account(customer.public_key())).next_nonce,
                  .expiry = static_cast<Minute>(now / std::chrono::minutes(1)) + kWalletExpiry};
  const RawTx purchase = customer.sign(payment);
  payment.payee = customer.public_key();
  payment.fee *= trick == Trick::kCancel ? 2 : 1;
  Sale& sale = add({trick, {purchase}, {customer.sign(payment)}});
  send(sale, &Sale::purchase, nodes[purchases_ % nodes.size()]);
  if (trick == Trick::kRace)
    send(sale, &Sale::rival, nodes[(purchases_ + (nodes.size() / 2)) % nodes.size()]);
  return purchase.id();
}

std::string Till::request() const {
  return fmt::format("larkspur:{}?amount={}&memo={}", to_hex(key_), kPrice, memo());
}

Till::Sale& Till::add(Sale sale) {
  if (sales_.size() == kSalesKept) sales_.pop_front();
  return sales_.emplace_back(std::move(sale));
}

void Till::take_if_requested(const RawTx& payment) {
  if (load<PublicKey>(payment.bytes(), layout::kPayee) != key_) return;
  const ByteView its_memo = payment.bytes().subspan(layout::kMemo, payment.size() - layout::kMinSize);
  if (amount_of(payment) < kPrice || std::string(its_memo.begin(), its_memo.end()) != memo()) return;
  ++scans_;
  add({Trick::kScan, {payment, stopwatch_.now()}, {payment}});
}

Till::Sale* Till::find(const TxId& purchase) {
  const auto found =
      std::ranges::find(sales_, purchase, [](const Sale& sale) { return sale.purchase.payment.id(); });
  return found == sales_.end() ? nullptr : &*found;
}

void Till::send(Sale& sale, Attempt Sale::* attempt, NodeIndex node) {
  Attempt& sent = sale.*attempt;
  sent.sent_at = stopwatch_.now();
  sent.node = node;
  const bool replaces = attempt == &Sale::rival && sale.trick == Trick::kCancel;
  // The judge knows no rivals, so it is told only of a purchase that has none yet.
  const bool is_judged = attempt == &Sale::purchase && sale.trick != Trick::kRace;
  if (is_judged)
    network_.logbook.sent(sent.payment.id(), sent.payment.size(), Origin::kPage, node, sent.sent_at);
  client_.post(network_.fault_panel.api_port(node),
               replaces ? "/v1/transactions?replace=true" : "/v1/transactions",
               {sent.payment.bytes().begin(), sent.payment.bytes().end()},
               [this, attempt, is_judged,
                id = sale.purchase.payment.id()](const std::optional<ApiClient::Reply>& reply) {
                 if (is_judged && reply)
                   network_.logbook.answered(id, refusal_in(*reply, id), stopwatch_.now());
                 Sale* still = find(id);
                 if (still == nullptr) return;
                 Attempt& answered = still->*attempt;
                 answered.refusal = reply ? refusal_in(*reply, answered.payment.id()) : "no-answer";
               });
}

void Till::step(std::map<MakerKey, NodeIndex> makers) {
  makers_ = std::move(makers);
  const std::uint16_t port = network_.fault_panel.api_port(node_);
  if (port == 0 || stopwatch_.now() < ask_at_) return;
  ask_at_ = stopwatch_.now() + kTillAsksEvery;
  if (!is_following_) follow_events(port);
  for (Sale& sale : sales_) {
    if (sale.seen_at != kForever && sale.shipped_at == kForever && sale.rival.block == 0 && !sale.is_asking)
      look_up(sale, port);
  }
}

void Till::follow_events(std::uint16_t port) {
  is_following_ = true;
  client_.follow(
      port, fmt::format("/v1/events?payee={}{}{}", to_hex(key_), cursor_.empty() ? "" : "&after=", cursor_),
      [this](std::string_view data) {
        take_event(data);
        return true;
      },
      [this] { is_following_ = false; });
}

void Till::take_event(std::string_view data) {
  const boost::json::object event = boost::json::parse(data).as_object();
  if (event.contains("cursor")) cursor_ = event.at("cursor").as_string();
  if (event.contains("hex") && event.at("type") == "seen")
    take_if_requested({larkspur_chain(Network::kTest), from_hex(event.at("hex").as_string()).value()});
  Sale* sale = event.contains("id") ? find(TxId::parse(event.at("id").as_string()).value()) : nullptr;
  if (sale == nullptr) return;
  const Duration now = stopwatch_.now();
  sale->seen_at = std::min(sale->seen_at, now);
  if (event.at("type") == "pledged") {
    sale->pledged_at = now;
    sale->signers.clear();
    for (const auto& [key, maker] : makers_) sale->signers.push_back(maker);
  }
  if (sale->shipped_at != kForever || (event.at("type") != "pledged" && event.at("type") != "confirmed"))
    return;
  sale->shipped_at = now;
  if (sale->trick == Trick::kCancel) send(*sale, &Sale::rival, sale->purchase.node);
}

void Till::look_up(Sale& sale, std::uint16_t port) {
  sale.is_asking = true;
  const TxId id = sale.purchase.payment.id();
  client_.get(port, "/v1/transactions/" + id.hex(), [this, id](const std::optional<ApiClient::Reply>& reply) {
    Sale* still = find(id);
    if (still == nullptr) return;
    still->is_asking = false;
    const boost::json::object state =
        reply && reply->status == 200 ? boost::json::parse(reply->body).as_object() : boost::json::object();
    if (!state.contains("waiting_for")) return;
    still->waiting_for = state.at("waiting_for").as_string();
    still->signers.clear();
    if (!state.contains("signed_by")) return;
    for (const boost::json::value& key : state.at("signed_by").as_array()) {
      if (const auto maker = makers_.find(TxId::parse(key.as_string()).value().bytes); maker != makers_.end())
        still->signers.push_back(maker->second);
    }
  });
}

void Till::block_made(const MadeBlock& block) {
  for (const RawTx& payment : block.transactions) take_if_requested(payment);  // it may overtake `seen`
  for (Sale& sale : sales_) {
    for (Attempt* attempt : {&sale.purchase, &sale.rival}) {
      if (attempt == &sale.rival && sale.trick == Trick::kScan) continue;
      if (std::ranges::count(block.transactions, attempt->payment.id(), &RawTx::id) > 0)
        attempt->block = block.height;
    }
  }
}

}  // namespace larkspur::lab
