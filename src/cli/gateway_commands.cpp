#include "cli/gateway_commands.hpp"

#include <fmt/format.h>

#include <boost/json/value_from.hpp>
#include <thread>

#include "cli/funds.hpp"
#include "cli/wallet_file.hpp"
#include "link/clock.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::seconds kLongPoll = 55s;  // nginx waits for 60
constexpr std::size_t kPayeeDigits = 16;         // as good as all 64, and each poll is shorter
constexpr Minute kLongestLife = 60;

bool is_page(const boost::json::object& page) {
  const auto is_entry = [](const boost::json::value& entry) {
    return entry.is_object() && entry.get_object().contains("hex") && entry.get_object().contains("state");
  };
  return page.contains("next_after") && page.contains("more") && page.contains("entries") &&
         page.at("entries").is_array() && std::ranges::all_of(page.at("entries").get_array(), is_entry);
}

class IncomingPayments {
 public:
  IncomingPayments(const CommandContext& context, GatewayBackend& gateways, std::string payee,
                   std::optional<std::uint64_t> count)
      : context_(context), gateways_(gateways), payee_(std::move(payee)), count_(count) {}

  Outcome run() {
    while (shown_count_ != count_) {
      const auto asked_at = std::chrono::steady_clock::now();
      const auto page = gateways_.ask_own(
          "/v1/payments?payee_prefix=" + payee_.substr(0, kPayeeDigits) +
              (cursor_.empty() ? "" : fmt::format("&after={}&wait={}", cursor_, kLongPoll.count())),
          kLongPoll);
      if (!page && page.error().code == "stale-cursor") {
        cursor_.clear();
      } else if (!page && page.error().is_final()) {
        return tl::unexpected(page.error().message);
      } else if (!page || !is_page(page->as_object())) {
        fmt::print(stderr, "Lost the gateways; trying again.\n");
      } else if (take_page(page->as_object())) {
        continue;
      }
      std::this_thread::sleep_until(asked_at + kRetryPause);
    }
    return {};
  }

 private:
  // Returns whether to go on at once.
  bool take_page(const boost::json::object& page) {
    const Minute now = read_clocks().minute;
    source_ = gateways_.last_asked().text();
    // A payment may come out just before it expires, so a lost cursor is a gap however soon it is noticed.
    const bool is_start = std::exchange(is_first_, false) && now <= heard_at_ + 1;
    if (page.contains("gap") || (cursor_.empty() && !is_start)) say_gap();
    if (std::exchange(heard_at_, now) != now)
      std::erase_if(
          shown_, [&](const auto& each) { return each.second + kLateBlocks + kLongestLife + ahead_ < now; });
    cursor_ = text(page.at("next_after"));
    std::erase_if(cursor_, [](char letter) { return letter <= ' ' || letter > '~'; });
    is_in_step_ = trusts_clock_ = true;
    for (const boost::json::value& entry : page.at("entries").as_array()) {
      take_entry(entry);
      if (shown_count_ == count_) return true;
    }
    return page.at("more") == true && !page.at("entries").as_array().empty();
  }

  static void say_gap() {
    fmt::print(stderr, "Payments may have come and expired unseen. Check the balance.\n");
  }

  // Unless it is this machine's clock that is fast.
  bool is_replay(Minute expiry) {
    if (expiry + kLateBlocks < heard_at_ && std::exchange(trusts_clock_, false)) {
      const auto minute = gateways_.minute();
      if (minute) ahead_ = heard_at_ - std::min(heard_at_, *minute);
      if (!minute) say_gap();
    }
    return expiry + kLateBlocks + ahead_ < heard_at_;
  }

  void take_entry(const boost::json::value& entry) {
    const Chain& chain = larkspur_chain(gateways_.network());
    const RawTx payment = larkspur_tx(from_hex(text(entry.at("hex"))).value_or(Bytes()));
    if (!payment.readable() || !to_hex(payee_of(payment)).starts_with(payee_)) return;
    const Header& header = payment.header();
    if (chain.check(payment) || !chain.verify(payment) || is_replay(header.expiry)) return;
    if (!shown_.emplace(payment.id(), header.expiry).second) return;
    ++shown_count_;
    const std::string said = text(entry.at("state"));
    const bool is_settled = said == "confirmed" || said == "replaced";
    Report report{.state = "seen", .reported_by = {source_}};
    if (is_settled && is_in_step_) {
      const auto both = gateways_.seconded(payment.id(), {.state = said, .reported_by = {source_}});
      is_in_step_ = both.has_value();
      report = both.value_or(report);
    }
    show(context_,
         {{"id", payment.id().hex()},
          {"state", report.state},
          {"reported_by", boost::json::value_from(report.reported_by)},
          {"hex", to_hex(payment.bytes())},
          {"payer", to_hex(header.sender)},
          {"payee", to_hex(payee_of(payment))},
          {"amount", amount_of(payment)},
          {"fee", fee_of(payment)},
          {"nonce", header.conflict_key},
          {"expiry", header.expiry}},
         fmt::format("{} from {:.16} to {:.16}  id {}  {}{}", amount_of(payment), to_hex(header.sender),
                     to_hex(payee_of(payment)), payment.id().hex(), report.state, as_reported(report)));
  }

  const CommandContext& context_;
  GatewayBackend& gateways_;
  std::string payee_;  // empty for anyone
  std::optional<std::uint64_t> count_;
  std::string cursor_;
  std::string source_;  // the gateway that gave this page
  bool is_first_ = true;
  bool is_in_step_ = true;    // the checker, on this page. One that is down would hold up each entry.
  bool trusts_clock_ = true;  // on this page
  Minute ahead_ = 0;          // this machine's clock, of the gateways'
  Minute heard_at_ = read_clocks().minute;
  std::map<TxId, Minute> shown_;  // with their expiries, since a gateway that restarts lists them again
  std::uint64_t shown_count_ = 0;
};

}  // namespace

Outcome show_status(const CommandContext& context, GatewayBackend& gateways, const std::string& id) {
  if (const auto payment = TxId::parse(id)) {
    const auto report = gateways.look_up(*payment);
    if (!report) return tl::unexpected(report.error().message);
    if (report->state == "unknown") {
      return tl::make_unexpected(
          "the gateways don't list it.\nIt may be paid all the same: one may be holding it back, and they "
          "forget a payment soon after its expiry.");
    }
    show(context,
         {{"id", payment->hex()},
          {"state", report->state},
          {"final", report->is_final},
          {"reported_by", boost::json::value_from(report->reported_by)}},
         fmt::format("{}{}{}", report->state, meaning(report->state), as_reported(*report)));
    return {};
  }
  const auto key = read_wallet(context.wallet);
  const auto terms = key.and_then([&](const SigningKey& own) { return gateways.terms(own.public_key()); });
  if (!terms) return tl::unexpected(terms.error());
  const std::string gateway = gateways.accountant().text();
  const boost::json::value& account = terms->account;
  show(context,
       {{"key", account.at("key")},
        {"gateway", gateway},
        {"reported_by", account.at("reported_by")},
        {"network", name(gateways.network())},
        {"account", account},
        {"fees", terms->fees}},
       fmt::format(
           "key   {}\nvia   the gateway {} on network {}; the rest is its word\nfee   {} for each byte{}",
           text(account.at("key")), gateway, name(gateways.network()), text(terms->fees.at("suggested")),
           funds_lines(account)));
  return {};
}

Outcome watch(const CommandContext& context, GatewayBackend& gateways, const WatchRequest& request) {
  if (request.after != 0) return tl::make_unexpected("--after needs a node, since a gateway shows no seq");
  const auto payee = watched_key(context, request);
  if (!payee) return tl::unexpected(payee.error());
  const auto own = gateways.own_gateway();
  if (!own) return tl::unexpected(own.error().message);
  if (!context.json)
    fmt::print(stderr, "Watching payments to {} at {}. Ctrl-C stops.\n", request.all ? "anyone" : *payee,
               own->text());
  return IncomingPayments(context, gateways, *payee, request.count).run();
}

}  // namespace larkspur
