// A wallet with no node. docs/shops-and-wallets/light-wallets.md has what it shows to whom.
//
// The gateways have lasting roles, by their place in the list. The second and fourth are *checkers*, and the
// others are *carriers*. The first carrier that answers is the wallet's *own*, and the next its *stand-in*.
//
// - Only the own gateway is asked what names a key. The stand-in takes its place while it is down, but not
//   while it is busy, and is asked for the account while the own one's ledger may be old.
// - A payment is out once a checker lists it under a prefix. A checker can't make up an id that it has not
//   seen. If neither lists it, the same bytes go to the next carrier, and then to two more at each
//   check, until none is left. The next is asked first, or two checkers that lie would have it shown to them
//   all.
// - A checker is never given a payment, or a spy there would only have to say "not out". With just two
//   gateways, the second has to do both.
// - A fee above the chain's least, and a payment's state, take the word of two gateways. So does "out", when
//   no checker says it: a carrier may have been given the bytes, by this command or an earlier one.
// - An arrival is called settled only if a checker says the same. It is `seen` on the own gateway's word.
// - Nothing proves any of it. So each report names the gateways that made it.
// - No answer, a 429 and a list that is cut are no word. The next gateway is asked, or a longer prefix.
//
// A hostile gateway can cost one `ApiClient`'s timeout and one bounded answer for each request.
// clients/ has the same rules, and tests/process/test_lying_gateways.py holds all three to them.
#pragma once

#include <set>

#include "cli/wallet_backend.hpp"

namespace larkspur {

class GatewayBackend final : public WalletBackend {
 public:
  static constexpr std::size_t kMostGateways = 12;

  // At least one, in their lasting order.
  GatewayBackend(std::vector<ApiClient> gateways, Network network);

  bool is_trusted() const override { return false; }
  tl::expected<PaymentTerms, std::string> terms(const PublicKey& payer) override;
  // Returns once it is out.
  tl::expected<Report, ApiError> submit(const RawTx& payment, Submission kind) override;
  // What two gateways agree on. It is final only if both say so. It fails if too few answer.
  tl::expected<Report, ApiError> look_up(const TxId& id) override;
  Report glance(const RawTx& payment) override;
  // Adds a checker's word to the own gateway's, if it gives the same state under the usual prefix.
  std::optional<Report> seconded(const TxId& id, const Report& report) const;

  // The later of two gateways' times. Older ones name none.
  std::optional<Minute> minute() const;

  Network network() const { return network_; }
  // It stays the same until a request to it has failed. A stand-in serves for a short while at a time.
  tl::expected<Address, ApiError> own_gateway();
  // Whose word the last `terms` took for the account.
  const Address& accountant() const { return gateways_[accountant_].address(); }
  // It may take `wait` longer than usual.
  ApiClient::Answer ask_own(const std::string& target, std::chrono::seconds wait);
  // Who has just answered that.
  const Address& last_asked() const { return gateways_[own_.value().from].address(); }

 private:
  using Places = std::vector<std::size_t>;  // in `gateways_`

  struct Quote {
    std::size_t from = 0;
    std::uint64_t min_fee = 0;
    std::uint64_t suggested = 0;
    unsigned prefix_bits = 0;
    std::int64_t minutes_ahead = 0;  // of this machine's clock
    std::optional<Minute> minute;
  };
  struct Listing {
    std::size_t from = 0;
    Report report;
    bool cut = false;  // it is not listed, but older ids were left out
  };
  struct Delivery {
    Places waiting;  // the carriers that have yet to be given it
    Places given;
    bool is_taken = false;
    Report out{.state = "seen"};  // by those that have listed it
    bool was_cut = false;         // the last list
    std::set<std::size_t> call_it_replaced;
    int refusals = 0;
    bool denied = false;  // the last check was answered, and did not list it
    std::optional<ApiError> trouble;
  };

  tl::expected<Quote, ApiError> first_quote(const Places& places, bool unless_busy = false) const;
  tl::expected<Listing, ApiError> first_listing(const Places& places, const TxId& id, unsigned bits) const;
  bool is_checker(std::size_t place) const { return gateways_.size() > 2 && (place == 1 || place == 3); }
  std::ptrdiff_t quorum() const { return gateways_.size() > 1 ? 2 : 1; }
  Places carriers_from(std::size_t first) const;
  Places checkers() const;
  Places seconders() const;
  unsigned others_prefix_bits() const;
  // Whether the own gateway's `seen` will do: it was so already, and that one would have heard of a block.
  bool is_no_news(const TxId& id) const;
  tl::expected<boost::json::object, ApiError> account_of(const PublicKey& payer);
  std::optional<Report> narrowed_report(std::size_t place, const TxId& id, unsigned bits) const;
  // Stops once `is_enough` has said so of a report.
  void ask_others(const TxId& id, const std::function<bool(const Report&)>& is_enough) const;
  // Whether the first of these that answers lists it as out. None if nobody answers.
  std::optional<bool> is_listed(Delivery& delivery, const Places& places, const TxId& id,
                                unsigned bits) const;
  bool hand_on(Delivery& delivery, const RawTx& payment, Submission kind) const;
  bool takers_outvote_the_rest(Delivery& delivery, const TxId& id) const;

  std::vector<ApiClient> gateways_;
  Network network_;
  std::optional<Quote> own_;
  std::chrono::steady_clock::time_point chosen_at_;
  std::size_t accountant_ = 0;
  std::map<TxId, Report> known_out_;
};

}  // namespace larkspur
