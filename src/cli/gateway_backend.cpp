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
constexpr int kDeliveryRounds = 4;
constexpr int kEnoughRefusals = 2;        // more carriers would only learn whose it is
constexpr unsigned kMostPrefixBits = 12;  // right for 60,000 payments a second
constexpr unsigned kWholeIdBits = 8 * sizeof(TxId);
constexpr unsigned kListedIds = 300;  // at least 10 s of them
// A prefix that matches 10 s of ids matches as many of the pool's with up to this many more bits.
constexpr unsigned kMostExtraBits = 9;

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

GatewayBackend::Places GatewayBackend::checkers(const Places& unused) const {
  Places places;
  for (std::size_t place = 0; place < gateways_.size(); ++place) {
    if (is_checker(place)) places.push_back(place);
  }
  return places.empty() ? unused : places;
}

// The checkers come last, since what they learnt here would narrow down the prefixes that they see.
GatewayBackend::Places GatewayBackend::seconders() const {
  Places places = carriers_from(own_.value().from + 1);
  std::ranges::copy(checkers({}), std::back_inserter(places));
  return places;
}

tl::expected<GatewayBackend::Quote, ApiError> GatewayBackend::first_quote(const Places& places) const {
  std::string troubles = "no gateway can be used:";
  for (const std::size_t place : places) {
    const ApiClient& gateway = gateways_[place];
    bool is_our_network = false;
    auto quote = read_answer(gateway, gateway.get("/v1/fees"), [&](const boost::json::value& fees) {
      is_our_network = fees.at("network").as_string() == name(network_);
      const auto bits = std::min<std::uint64_t>(number_in(fees, "prefix_bits"), kMostPrefixBits);
      return Quote{place, number_in(fees, "min_fee"), number_in(fees, "suggested"),
                   static_cast<unsigned>(bits)};
    });
    if (quote && is_our_network) return quote;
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
      return Listing{.state = state == "confirmed" || state == "replaced" ? state : "seen"};
    }
    return Listing{.cut = list.at("more").as_bool()};
  };
  tl::expected<Listing, ApiError> listing = tl::unexpected(ApiError{0, "there is no other gateway to ask"});
  for (auto place = places.begin(); place != places.end() && !listing; ++place) {
    // Whoever can tell that two prefixes came from one wallet can look for the key that they have in common.
    const ApiClient gateway = bits == kWholeIdBits ? gateways_[*place] : gateways_[*place].on_fresh_circuit();
    listing = read_answer(gateway, gateway.get(target), find);
  }
  return listing;
}

tl::expected<Address, ApiError> GatewayBackend::own_gateway() {
  if (!own_) {
    auto quote = first_quote(carriers_from(0));
    if (!quote || quote->from != 0) {  // it may have been our own line that was down
      std::this_thread::sleep_for(kRetryPause);
      quote = first_quote(carriers_from(0));
    }
    if (!quote) return tl::unexpected(quote.error());
    own_ = *quote;
  }
  return gateways_[own_->from].address();
}

ApiClient::Answer GatewayBackend::ask_own(const std::string& target, std::chrono::seconds wait) {
  for (int attempt = 1;; ++attempt, std::this_thread::sleep_for(kRetryPause)) {
    if (const auto own = own_gateway(); !own) return tl::unexpected(own.error());
    auto answer = gateways_[own_.value().from].get(target, wait);
    if (answer || answer.error().is_final()) return answer;
    own_.reset();
    if (attempt == kSubmitAttempts) return answer;
  }
}

tl::expected<PaymentTerms, std::string> GatewayBackend::terms(const PublicKey& payer) {
  const Minute minute = read_clocks().minute;
  const auto answer = ask_own("/v1/accounts/" + to_hex(payer));
  if (!answer) return tl::unexpected(answer.error().message);
  const Quote own = own_.value();
  const auto account = read_answer(gateways_[own.from], answer, [&](const boost::json::value& given) {
    boost::json::object checked{{"key", to_hex(payer)}};
    for (const char* member : {"balance", "next_nonce", "height", "pending_nonce", "available"})
      checked[member] = number_in(given, member);
    if (given.as_object().contains("watching")) checked["watching"] = given.at("watching").as_bool();
    return checked;
  });
  if (!account) return tl::unexpected(account.error().message);
  const Quote other = std::max(own.min_fee, own.suggested) > 1 ? first_quote(seconders()).value_or(own) : own;
  return PaymentTerms::of(minute, network_, *account,
                          boost::json::object{{"min_fee", std::min(own.min_fee, other.min_fee)},
                                              {"suggested", std::min(own.suggested, other.suggested)}});
}

// Returns whether one more carrier has taken it.
bool GatewayBackend::hand_on(Delivery& delivery, const RawTx& payment, Submission kind) const {
  while (!delivery.waiting.empty() && delivery.refusals < kEnoughRefusals) {
    const std::size_t place = delivery.waiting.front();
    delivery.waiting.erase(delivery.waiting.begin());
    const auto answer = gateways_[place].submit(payment, kind == Submission::kReplace);
    if (answer) {
      delivery.takers.push_back(place);
      return true;
    }
    if (answer.error().is_final()) ++delivery.refusals;
    if (answer.error().is_final() || delivery.refusals == 0) delivery.trouble = answer.error();
  }
  return false;
}

bool GatewayBackend::takers_outvote_the_rest(const Delivery& delivery, const TxId& id) const {
  const auto lists_it = [&](std::size_t place) {
    return first_listing({place}, id, kWholeIdBits).value_or(Listing()).state != "unknown";
  };
  return std::ranges::count_if(delivery.takers, lists_it) > delivery.refusals + (delivery.denied ? 1 : 0);
}

std::optional<Unsent> GatewayBackend::submit(const RawTx& payment, Submission kind) {
  if (const auto own = own_gateway(); !own) return Unsent{own.error(), true};
  const Quote own = own_.value();
  Delivery delivery{.waiting = carriers_from(own.from)};
  int checks = 0;
  const auto is_out_after = [&](std::chrono::milliseconds pause) {
    std::this_thread::sleep_for(pause);
    Places places = checkers(delivery.waiting);
    if (checks++ > 0) std::ranges::reverse(places);
    const auto listing = first_listing(places, payment.id(), own.prefix_bits);
    delivery.denied = listing && listing->state == "unknown";
    return listing && !delivery.denied;
  };
  const auto next_lists_it = [&] {
    return !delivery.waiting.empty() &&
           first_listing({delivery.waiting.front()}, payment.id(), own.prefix_bits)
                   .value_or(Listing())
                   .state != "unknown";
  };
  const auto first_check = kEarliestCheck + randombytes_uniform((kLatestCheck - kEarliestCheck) / 1ms) * 1ms;
  for (int round = 0; round < kDeliveryRounds; ++round) {
    const bool is_last_carrier = !hand_on(delivery, payment, kind) || delivery.waiting.empty();
    if (delivery.takers.empty()) break;
    const bool is_out = round == 0 ? is_out_after(first_check) || is_out_after(kSecondCheck)
                                   : is_out_after(kCheckAfterResend);
    // When no carrier is left to try, it may be the checkers that lie.
    if (is_out || next_lists_it() || (is_last_carrier && takers_outvote_the_rest(delivery, payment.id()))) {
      known_out_.insert(payment.id());
      return std::nullopt;
    }
  }
  return Unsent{
      delivery.trouble.value_or(ApiError{0, "gateways have taken the payment, but it has not come out"}),
      true};
}

std::string GatewayBackend::second_opinion(const TxId& id) const {
  const Quote own = own_.value();
  Listing listing =
      first_listing(checkers(carriers_from(own.from + 1)), id, own.prefix_bits).value_or(Listing());
  for (unsigned extra = 1; listing.cut && extra <= kMostExtraBits; ++extra)
    listing = first_listing(seconders(), id, own.prefix_bits + extra).value_or(Listing());
  return listing.state;
}

tl::expected<std::string, ApiError> GatewayBackend::state_of(const TxId& id) {
  const auto own = own_gateway().and_then(
      [&](const Address&) { return first_listing({own_.value().from}, id, kWholeIdBits); });
  if (!own) {
    own_.reset();
    return tl::unexpected(own.error());
  }
  if (gateways_.size() == 1 || (own->state == "seen" && known_out_.contains(id))) return own->state;
  std::string other = second_opinion(id);
  if (other != "unknown") known_out_.insert(id);
  if (other == own->state) return other;
  return known_out_.contains(id) ? "seen" : "unknown";
}

}  // namespace larkspur
