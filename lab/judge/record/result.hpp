// The figures of a run and the promises that it broke. docs/interfaces.md defines the figures.
#pragma once

#include <array>
#include <map>

#include "lab/estimators/privacy.hpp"
#include "lab/judge/record/details.hpp"
#include "lab/judge/record/graph.hpp"
#include "lab/judge/record/work.hpp"

namespace larkspur::lab {

// In seconds, which may be infinite.
struct Percentiles {
  double p50 = 0;
  double p99 = 0;
  double max = 0;
  std::vector<double> ladder;  // the least value, and then every half percentile up to the greatest

  // By nearest rank, of at least one value.
  static Percentiles of(std::vector<double> seconds);
  bool operator==(const Percentiles&) const = default;
};

inline double share_of(std::size_t part, std::size_t whole) {
  return whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole);
}

enum class Broken : std::uint8_t {
  kLost,
  kLate,
  kInvalid,
  kDuplicate,
  kUnanswered,
  kRefusedNeedlessly,
  kPrivate,
  kSilentRival,
  kMissedSale,
  kStaleAnswer,
  kUnpaidSale,
};
inline constexpr std::array<std::string_view, 11> kBrokenNames = {
    "lost",    "late",         "invalid",     "duplicate",    "unanswered", "refused_needlessly",
    "private", "silent_rival", "missed_sale", "stale_answer", "unpaid_sale"};

struct Violation {
  Broken promise = Broken::kLost;
  TxIndex tx = kUnknownTx;
  NodeIndex node = kNoNode;
  std::string detail;     // a sentence with the times
  std::string_view rule;  // for the rules of the chain and of cheats, which are also counted by these names
  bool operator==(const Violation&) const = default;
};

// Counts every violation, and keeps the first few of each kind.
class Violations {
 public:
  static constexpr std::size_t kExamplesOfEach = 10;

  void add(Violation violation);
  void add(const Violations& later);

  std::size_t count(Broken promise) const { return counts_[static_cast<std::size_t>(promise)]; }
  std::size_t total() const;
  const std::map<std::string_view, std::size_t>& by_rule() const { return by_rule_; }
  const std::vector<Violation>& examples() const { return examples_; }
  bool operator==(const Violations&) const = default;

 private:
  std::array<std::size_t, kBrokenNames.size()> counts_{};
  std::map<std::string_view, std::size_t> by_rule_;
  std::vector<Violation> examples_;
};

struct Overhead {
  std::optional<double> home;
  std::optional<double> home_wire;  // with packet headers and acknowledgements
  double network = 0;
  // Only with adversaries. `network` leaves out the payments that they hand over, so it can be negative. This
  // counts all that honest nodes received, whoever sent it.
  std::optional<double> network_received;
  // Each kind of message's bytes over the transaction bytes delivered; these add up to the overhead plus 1.
  std::map<std::string, double> home_by_message;
  std::map<std::string, double> network_by_message;
};

// The judge counts the deliveries, and the shell fills in the rest.
struct Cost {
  std::uint64_t deliveries = 0;
  double cpu_seconds = 0;
  double wall_seconds = 0;
  double peak_mib = 0;
};

struct ChainFigures {
  std::size_t blocks = 0;
  std::size_t reorganisations = 0;
  std::size_t roster_changes = 0;
  // Of the wallets' payments, spam aside.
  std::size_t confirmed = 0;
  std::size_t passed_over = 0;  // acknowledged, and replaced though nothing conflicted with it
  std::size_t fresh_funds = 0;  // acknowledged, and paid with money from the latest block
  std::size_t skipped = 0;      // turns of running nodes' wallets, mostly since the node was behind the chain
};

// The counts say how often each of a shop's promises was put to the test.
struct ShopFigures {
  std::size_t nodes = 0;                       // that a shop watched
  std::optional<Percentiles> covered_seconds;  // from the acknowledgement of an honest payer's payment
  std::optional<Percentiles> pledged_seconds;  // from its wallet's first try; infinite if it never was
  double pledged_share = 0;                    // of the sales that those time
  std::size_t pledged = 0;                     // payments that were pledged at any shop
  std::size_t pledged_to_cheats = 0;           // of those, the double spenders' and overspenders'
  std::size_t unpaid_after_fork = 0;           // of those, the ones whose earlier nonce a fork took back
  std::size_t unpaid_after_wipe = 0;           // and the ones that every maker lost with its disk
  std::size_t rivals_covered = 0;              // payments that were covered somewhere while a rival was too
  // The rest are summed over those nodes.
  std::size_t sales = 0;              // payments confirmed by a block that the node took
  std::size_t sales_after_block = 0;  // of those, shown over a second after it had taken the block
  Duration longest_after_block{};     // the longest of those delays
  std::size_t unsettled_again = 0;    // answers that were taken back after a reorganisation
};

struct DoubleSpendFigures {
  std::size_t sent = 0;
  std::size_t both_acknowledged = 0;
  // From the submissions of those, for each honest node that stayed connected to both senders.
  std::optional<Percentiles> alert_seconds;       // until its pool held both
  std::optional<Percentiles> shop_alert_seconds;  // until its stream of the shop's payments said so
};

struct SpamFigures {
  double wallets_per_second = 0;  // as really sent
  double nodes_per_second = 0;    // different transactions that left the spammers' nodes
  std::size_t acknowledged = 0;
  std::map<std::string, std::size_t> refused;
  std::size_t confirmed = 0;
  std::size_t most_delivered = 0;   // to one honest node
  std::size_t most_bytes_held = 0;  // unsettled, by one honest node at one time
};

struct LightWalletFigures {
  std::size_t wallets = 0;
  std::size_t payments = 0;
  // The rest are shares of those payments.
  double sent_again = 0;
  double given_to_spies = 0;
  double hit_rate = 0;  // those, and the ones that spies work out from wallets' checks
};

// Acknowledged payments that took so long to some running honest node, whatever the judge excuses.
struct Unexcused {
  std::size_t over_10s = 0;
  std::size_t over_30s = 0;
  // Of the first, those that took so long to over 1% of the honest nodes. Only they can be `late`.
  std::size_t short_of_99 = 0;

  void add(Duration slowest);
};

// Deliveries that a block made before the relay could.
struct ByBlockOnly {
  std::size_t deliveries = 0;
  std::size_t at_healthy_nodes = 0;  // those with no planned fault or shortage
  std::size_t of = 0;                // all the deliveries there

  double share() const { return share_of(at_healthy_nodes, of); }
  // Then the run's times are the chain's, and not the relay's.
  bool too_many() const;
};

struct Result {
  std::string scenario;
  std::uint64_t seed = 0;
  std::size_t nodes = 0;  // without the supernode and the censor

  std::size_t submitted = 0;
  std::size_t skipped = 0;  // turns that running nodes' wallets did not take
  std::size_t acknowledged = 0;
  std::map<std::string, std::size_t> refused;  // by the last answer
  std::size_t retried = 0;
  std::map<std::string, std::size_t> retried_after;  // those, by the first answer
  std::size_t ever_refused = 0;                      // valid submissions, also if a retry got through
  std::optional<Percentiles> ack_seconds;

  std::optional<Percentiles> reach99_seconds;
  std::optional<Percentiles> reach100_seconds;  // to the last of the same nodes
  Percentiles reach99_from_first_try;  // of every valid payment that was sent; infinite if never served
  // The same, of those whose node ran until then. Nothing unless some other's did not.
  std::optional<Percentiles> reach99_where_node_ran;
  Unexcused unexcused;
  ByBlockOnly by_block_only;
  // The p99 of reach99 for each second of acknowledgement, which shows drift. Nothing for an idle second.
  std::vector<std::optional<double>> reach99_p99_by_second;
  std::optional<double> catch_up_seconds;
  std::size_t payments = 0;  // different transactions that were acknowledged
  std::size_t excused = 0;   // of those, the ones that no 30 s deadline applied to
  std::map<std::string_view, std::size_t> excused_by_reason;

  Violations violations;
  std::optional<Overhead> overhead;
  std::optional<Work> work;
  std::optional<Privacy> privacy;
  bool privacy_judged = false;  // the run had enough senders, and few enough spies, for the promise to apply
  std::vector<std::string> privacy_notes;  // sentences on whose privacy was not judged, and why
  std::optional<DiscoveryFigures> discovery;
  std::optional<ChainFigures> chain;
  std::optional<ShopFigures> shops;
  std::optional<DoubleSpendFigures> double_spends;
  std::optional<SpamFigures> spam;
  std::optional<LightWalletFigures> light_wallets;
  Cost cost;
  std::optional<Details> details;  // only if the shell was asked for them
  std::string replay;              // the command that runs it again; the command line fills this in

  double refused_share() const { return share_of(ever_refused, submitted); }
  double skipped_share() const { return share_of(skipped, submitted + skipped); }
  // As a timed run. The swarm's chains race the relay on purpose, so it looks only at `violations`.
  bool passed() const { return violations.total() == 0 && !by_block_only.too_many(); }
};

}  // namespace larkspur::lab
