#include "cli/gateway_backend.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <thread>

#include "link/clock.hpp"

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// The first check comes at a random time, and the others count from it. A fixed time would tell a checker
// just when the payment was made.
constexpr std::chrono::milliseconds kEarliestCheck = 1500ms, kLatestCheck = 3s;
constexpr std::chrono::milliseconds kSecondCheck = 1s, kCheckAfterResend = 2s;
constexpr int kLeastRounds = 4;           // of checks, unless the payment is out
constexpr int kPatientRounds = 2;         // after which each round gives it to two more carriers, and not one
constexpr int kEnoughRefusals = 2;        // more carriers would only learn whose it is
constexpr unsigned kMostPrefixBits = 12;  // right for 60,000 payments a second
constexpr unsigned kWholeIdBits = 8 * sizeof(TxId);
constexpr unsigned kListedIds = 300;                // at least 10 s of them
constexpr unsigned kLongestPrefixBits = 20;         // no pool has enough ids to cut a list of those
constexpr std::chrono::seconds kStandInTime = 20s;  // after which the own gateway is tried again

// A stranger's document may lack a member, or have one of another type.
template <typename Read>
auto read_answer(const ApiClient& gateway, const ApiClient::Answer& answer, const Read& read)
    -> tl::expected<decltype(read(*answer)), ApiError> {
  try {
    return answer.map(read);
  } catch (const std::exception&) {
    return tl::unexpected(ApiError{0, gateway.address().text() + " answered, but not as a gateway does"});
  }
}

std::uint64_t number_in(const boost::json::value& document, std::string_view member) {
  return document.at(member).to_number<std::uint64_t>();
}

std::string prefix_of(TxId id, unsigned bits) {
  if (bits % 8 != 0) id.bytes.at(bits / 8) &= static_cast<std::uint8_t>(0xff00U >> (bits % 8));
  return id.hex().substr(0, (bits + 3) / 4);
}

Report joint(Report report, const Report& second) {
  report.is_final = report.is_final && second.is_final;
  for (const std::string& name : second.reported_by) {
    if (std::ranges::count(report.reported_by, name) == 0) report.reported_by.push_back(name);
  }
  return report;
}

}  // namespace

GatewayBackend::GatewayBackend(std::vector<ApiClient> gateways, Network network)
    : gateways_(std::move(gateways)), network_(network) {
  gateways_.resize(std::min(gateways_.size(), kMostGateways));
}

GatewayBackend::Places GatewayBackend::carriers_from(std::size_t first) const {
  Places carriers;
  for (std::size_t place = first; place < gateways_.size(); ++place) {
    if (!is_checker(place)) carriers.push_back(place);
  }
  return carriers;
}

GatewayBackend::Places GatewayBackend::checkers() const {
  Places places;
  for (std::size_t place = 0; place < gateways_.size(); ++place) {
    if (is_checker(place)) places.push_back(place);
  }
  return places;
}

// The checkers come last, since what they learnt here would narrow down the prefixes that they see.
GatewayBackend::Places GatewayBackend::seconders() const {
  Places places = carriers_from(own_.value().from + 1);
  std::ranges::copy(checkers(), std::back_inserter(places));
  return places;
}

tl::expected<GatewayBackend::Quote, ApiError> GatewayBackend::first_quote(const Places& places,
                                                                          bool unless_busy) const {
  std::string troubles = "no gateway can be used:";
  for (const std::size_t place : places) {
    const ApiClient& gateway = gateways_[place];
    bool is_our_network = false;
    auto quote = read_answer(gateway, gateway.get("/v1/fees"), [&](const boost::json::value& fees) {
      is_our_network = fees.at("network").as_string() == name(network_);
      const auto bits = std::min<std::uint64_t>(number_in(fees, "prefix_bits"), kMostPrefixBits);
      const std::int64_t now = read_clocks().minute;  // older gateways name none
      std::optional<Minute> theirs;
      if (fees.as_object().contains("minute")) theirs = fees.at("minute").to_number<Minute>();
      return Quote{place,
                   number_in(fees, "min_fee"),
                   number_in(fees, "suggested"),
                   static_cast<unsigned>(bits),
                   theirs ? *theirs - now : 0,
                   theirs};
    });
    if (quote ? is_our_network : unless_busy && quote.error().status == 429) return quote;
    troubles +=
        "\n  " + (quote ? fmt::format("{} is not on the network {}", gateway.address().text(), name(network_))
                        : quote.error().message);
  }
  return tl::unexpected(ApiError{0, troubles});
}

tl::expected<GatewayBackend::Listing, ApiError> GatewayBackend::first_listing(const Places& places,
                                                                              const TxId& id,
                                                                              unsigned bits) const {
  const std::string target =
      fmt::format("/v1/ids?prefix={}&bits={}&limit={}", prefix_of(id, bits), bits, kListedIds);
  const auto find = [hex = id.hex()](const boost::json::value& list) {
    for (const boost::json::value& entry : list.at("ids").as_array()) {
      if (entry.at("id").as_string() != hex) continue;
      const std::string state(entry.at("state").as_string());
      const bool is_final =
          state == "confirmed" && entry.as_object().contains("final") && entry.at("final") == true;
      return Listing{.report = {.state = state == "confirmed" || state == "replaced" ? state : "seen",
                                .is_final = is_final}};
    }
    return Listing{.cut = list.at("more").as_bool()};
  };
  tl::expected<Listing, ApiError> listing = tl::unexpected(ApiError{0, "there is no other gateway to ask"});
  for (auto place = places.begin(); place != places.end() && !listing; ++place) {
    // Whoever can tell that two prefixes came from one wallet can look for the key that they have in common.
    const ApiClient gateway = bits == kWholeIdBits ? gateways_[*place] : gateways_[*place].on_fresh_circuit();
    listing = read_answer(gateway, gateway.get(target), find);
    if (!listing) continue;
    listing->from = *place;
    listing->report.reported_by = {gateway.address().text()};
  }
  return listing;
}

tl::expected<Address, ApiError> GatewayBackend::own_gateway() {
  if (!own_ || (own_->from != 0 && std::chrono::steady_clock::now() >= chosen_at_ + kStandInTime)) {
    auto quote = first_quote({0}, true);
    if (!quote && quote.error().status != 429) {  // it may have been our own line that was down
      std::this_thread::sleep_for(kRetryPause);
      quote = first_quote(carriers_from(0), true);
    }
    if (!quote) return tl::unexpected(quote.error());
    own_ = *quote;
    chosen_at_ = std::chrono::steady_clock::now();
  }
  return gateways_[own_->from].address();
}

ApiClient::Answer GatewayBackend::ask_own(const std::string& target, std::chrono::seconds wait) {
  for (int attempt = 1;; ++attempt, std::this_thread::sleep_for(kRetryPause)) {
    if (const auto own = own_gateway(); !own) return tl::unexpected(own.error());
    auto answer = gateways_[own_.value().from].get(target, wait);
    if (answer || answer.error().is_final() || answer.error().status == 429) return answer;
    own_.reset();
    if (attempt == kSubmitAttempts) return answer;
  }
}

tl::expected<boost::json::object, ApiError> GatewayBackend::account_of(const PublicKey& payer) {
  const std::string target = "/v1/accounts/" + to_hex(payer);
  const auto read = [&](const boost::json::value& given) {
    boost::json::object checked{{"key", to_hex(payer)}};
    for (const char* member : {"balance", "next_nonce", "height", "pending_nonce", "available"})
      checked[member] = number_in(given, member);
    if (given.as_object().contains("watching")) checked["watching"] = given.at("watching").as_bool();
    return checked;
  };
  const auto is_stale = [](const auto& account) {
    return account && account->contains("watching") && account->at("watching") == false;
  };
  const auto ask = [&] {
    const auto answer = ask_own(target, {});
    accountant_ = own_.value_or(Quote()).from;
    return read_answer(gateways_[accountant_], answer, read);
  };
  if (auto first = ask(); !is_stale(first)) return first;
  std::this_thread::sleep_for(kRetryPause);
  auto account = ask();
  if (!is_stale(account)) return account;
  const auto stand_in = first_quote(carriers_from(accountant_ + 1));
  if (!stand_in) return account;
  auto other = read_answer(gateways_[stand_in->from], gateways_[stand_in->from].get(target), read);
  if (!other || !other->contains("watching") || is_stale(other) ||
      number_in(*other, "height") < number_in(*account, "height"))
    return account;
  accountant_ = stand_in->from;
  return other;
}

tl::expected<PaymentTerms, std::string> GatewayBackend::terms(const PublicKey& payer) {
  const Minute minute = read_clocks().minute;
  const auto account = account_of(payer);
  if (!account) return tl::unexpected(account.error().message);
  const Quote own = own_.value();
  const bool needs_a_second = std::max(own.min_fee, own.suggested) > 1 || std::abs(own.minutes_ahead) > 1;
  const Quote other = needs_a_second ? first_quote(seconders()).value_or(own) : own;
  PaymentTerms terms =
      PaymentTerms::of(minute, network_, *account,
                       boost::json::object{{"min_fee", std::min(own.min_fee, other.min_fee)},
                                           {"suggested", std::min(own.suggested, other.suggested)}});
  const std::int64_t nearer =
      std::abs(own.minutes_ahead) < std::abs(other.minutes_ahead) ? own.minutes_ahead : other.minutes_ahead;
  terms.set_minutes_ahead(nearer);
  terms.account.as_object()["reported_by"] = boost::json::array{accountant().text()};
  return terms;
}

// A gateway that has just started names too few. A spy would name too many, so more take two gateways' word.
unsigned GatewayBackend::others_prefix_bits() const {
  return std::min(first_quote(carriers_from(own_.value().from + 1)).value_or(Quote()).prefix_bits,
                  first_quote(checkers()).value_or(Quote()).prefix_bits);
}

// Returns whether one more carrier has taken it.
bool GatewayBackend::hand_on(Delivery& delivery, const RawTx& payment, Submission kind) const {
  while (!delivery.waiting.empty() && delivery.refusals < kEnoughRefusals) {
    const std::size_t place = delivery.waiting.front();
    delivery.waiting.erase(delivery.waiting.begin());
    const auto answer = gateways_[place].submit(payment, kind == Submission::kReplace);
    delivery.given.push_back(place);
    if (answer) return delivery.is_taken = true;
    if (answer.error().is_final()) ++delivery.refusals;
    if (answer.error().is_final() || delivery.refusals == 0) delivery.trouble = answer.error();
  }
  return false;
}

std::optional<bool> GatewayBackend::is_listed(Delivery& delivery, const Places& places, const TxId& id,
                                              unsigned bits) const {
  const auto listing = first_listing(places, id, bits);
  delivery.was_cut = listing && listing->cut;
  if (!listing) return std::nullopt;
  const std::string& state = listing->report.state;
  if (state == "replaced" && delivery.call_it_replaced.insert(listing->from).second) {
    for (const std::size_t taker : delivery.given) is_listed(delivery, {taker}, id, kWholeIdBits);
  }
  if (state != "seen" && state != "confirmed") return false;
  delivery.out = joint(delivery.out, listing->report);
  return true;
}

bool GatewayBackend::takers_outvote_the_rest(Delivery& delivery, const TxId& id) const {
  const auto votes = std::ranges::count_if(delivery.given, [&](std::size_t place) {
    return is_listed(delivery, {place}, id, kWholeIdBits) == true;
  });
  return votes >= quorum() && votes > delivery.refusals + (delivery.denied ? 1 : 0);
}

tl::expected<Report, ApiError> GatewayBackend::submit(const RawTx& payment, Submission kind) {
  if (const auto own = own_gateway(); !own) return tl::unexpected(own.error());
  Quote own = own_.value();
  Delivery delivery{.waiting = carriers_from(own.from)};
  int checks = 0;
  const auto is_out_after = [&](std::chrono::milliseconds pause) {
    std::this_thread::sleep_for(pause);
    Places places = checkers();
    if (checks++ > 0) std::ranges::reverse(places);
    const auto listed = is_listed(delivery, places, payment.id(), own.prefix_bits);
    delivery.denied = listed == false;
    if (checks == 1 && delivery.was_cut) own.prefix_bits = std::max(own.prefix_bits, others_prefix_bits());
    return listed == true;
  };
  const auto next_carrier_agrees = [&] {
    const auto lists_it = [&](std::size_t place, unsigned bits = kWholeIdBits) {
      return is_listed(delivery, {place}, payment.id(), bits) == true;
    };
    return !delivery.waiting.empty() && lists_it(delivery.waiting.front(), own.prefix_bits) &&
           std::ranges::any_of(delivery.given, lists_it);
  };
  const auto first_check = kEarliestCheck + randombytes_uniform((kLatestCheck - kEarliestCheck) / 1ms) * 1ms;
  bool had_carriers = true;
  for (int round = 0; round < kLeastRounds || had_carriers; ++round) {
    had_carriers = hand_on(delivery, payment, kind);
    if (round >= kPatientRounds) hand_on(delivery, payment, kind);
    const bool is_last_carrier = !had_carriers || delivery.waiting.empty();
    if (!delivery.is_taken) break;
    const bool is_out = round == 0 ? is_out_after(first_check) || is_out_after(kSecondCheck)
                                   : is_out_after(kCheckAfterResend);
    // When no carrier is left to try, it may be the checkers that lie.
    const bool is_shown = is_out || next_carrier_agrees() ||
                          (is_last_carrier && takers_outvote_the_rest(delivery, payment.id()));
    if (delivery.call_it_replaced.size() > 1)
      return tl::unexpected(
          ApiError{409, "two gateways say that the chain has spent the payment's nonce otherwise"});
    if (is_shown) return known_out_[payment.id()] = delivery.out;
  }
  return tl::unexpected(
      delivery.trouble.value_or(ApiError{0, "gateways have taken the payment, but it has not come out"}));
}

std::optional<Report> GatewayBackend::narrowed_report(std::size_t place, const TxId& id,
                                                      unsigned bits) const {
  for (; bits <= kLongestPrefixBits; ++bits) {
    const auto listing = first_listing({place}, id, bits);
    if (!listing) break;
    if (!listing->cut) return listing->report;
  }
  return std::nullopt;
}

// Each gives one word at most. A checker is shown a longer prefix only when nobody else is left.
void GatewayBackend::ask_others(const TxId& id, const std::function<bool(const Report&)>& is_enough) const {
  const Quote own = own_.value();
  Places rest = carriers_from(own.from + 1);
  unsigned bits = own.prefix_bits;
  for (const std::size_t checker : checkers()) {
    const auto listing = first_listing({checker}, id, own.prefix_bits);
    if (listing && !listing->cut && is_enough(listing->report)) return;
    if (!listing || !listing->cut) continue;
    rest.push_back(checker);
    bits = own.prefix_bits + 1;
  }
  for (const std::size_t place : rest) {
    if (const auto report = narrowed_report(place, id, bits); report && is_enough(*report)) return;
  }
}

std::optional<Minute> GatewayBackend::minute() const {
  return std::max(first_quote({own_.value().from}).value_or(Quote()).minute,
                  first_quote(seconders()).value_or(Quote()).minute);
}

bool GatewayBackend::is_no_news(const TxId& id) const {
  if (!known_out_.contains(id) || known_out_.at(id).state != "seen") return false;
  const auto account = gateways_[own_.value().from].get("/v1/accounts/" + to_hex(PublicKey()));
  return account && (!account->as_object().contains("watching") || account->at("watching") == true);
}

std::optional<Report> GatewayBackend::seconded(const TxId& id, const Report& report) const {
  if (quorum() == 1) return report;
  const Quote own = own_.value();
  const auto listing =
      first_listing(checkers().empty() ? carriers_from(own.from + 1) : checkers(), id, own.prefix_bits);
  if (!listing || listing->report.state != report.state) return std::nullopt;
  return joint(report, listing->report);
}

Report GatewayBackend::glance(const RawTx& payment) {
  if (!own_ || payment.header().expiry <= read_clocks().minute) return {};
  const Report own = first_listing({own_->from}, payment.id(), kWholeIdBits).value_or(Listing()).report;
  return own.is_final ? seconded(payment.id(), own).value_or(joint(own, {})) : own;
}

tl::expected<Report, ApiError> GatewayBackend::look_up(const TxId& id) {
  const auto own = own_gateway().and_then(
      [&](const Address&) { return first_listing({own_.value().from}, id, kWholeIdBits); });
  if (!own) {
    own_.reset();
    return tl::unexpected(own.error());
  }
  if (own->report.state == "seen" && is_no_news(id)) return own->report;
  std::map<std::string, Report> said;  // by state
  std::ptrdiff_t words = 0;
  std::optional<Report> agreed;
  const auto is_enough = [&](const Report& word) {
    ++words;
    const auto [alike, is_first] = said.try_emplace(word.state, word);
    if (!is_first || quorum() == 1) agreed = joint(alike->second, word);
    return agreed.has_value();
  };
  if (own->cut || !is_enough(own->report)) ask_others(id, is_enough);
  if (!agreed && (words < quorum() || said.contains("replaced")))
    return tl::unexpected(ApiError{0, "too few gateways answer, or agree, about payment " + id.hex()});
  const bool is_out = (said.contains("seen") && said.contains("confirmed")) || known_out_.contains(id);
  const Report out = joint(joint(joint({.state = "seen"}, known_out_[id]), said["seen"]), said["confirmed"]);
  Report report = agreed.value_or(is_out ? out : said["unknown"]);
  known_out_.erase(id);
  if (report.state == "seen" || report.state == "confirmed") known_out_[id] = report;
  return report;
}

}  // namespace larkspur
