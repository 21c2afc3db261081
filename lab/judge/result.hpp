// The figures of a run and the promises that it broke. docs/interfaces.md defines the figures.
#pragma once

#include <array>
#include <map>

#include "lab/estimators/privacy.hpp"
#include "lab/judge/details.hpp"
#include "lab/judge/graph.hpp"
#include "lab/judge/work.hpp"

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

enum class Broken : std::uint8_t {
  kLost,
  kLate,
  kInvalid,
  kDuplicate,
  kUnanswered,
  kRefusedNeedlessly,
  kPrivate,
};
inline constexpr std::array<std::string_view, 7> kBrokenNames = {
    "lost", "late", "invalid", "duplicate", "unanswered", "refused_needlessly", "private"};

struct Violation {
  Broken promise = Broken::kLost;
  TxIndex tx = kUnknownTx;
  NodeIndex node = kNoNode;
  std::string detail;  // a sentence with the times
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
  const std::vector<Violation>& examples() const { return examples_; }
  bool operator==(const Violations&) const = default;

 private:
  std::array<std::size_t, kBrokenNames.size()> counts_{};
  std::vector<Violation> examples_;
};

struct Overhead {
  std::optional<double> home;
  double network = 0;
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

struct Result {
  std::string scenario;
  std::uint64_t seed = 0;
  std::size_t nodes = 0;  // without the supernode

  std::size_t submitted = 0;
  std::size_t acknowledged = 0;
  std::map<std::string, std::size_t> refused;
  std::optional<Percentiles> ack_seconds;

  std::optional<Percentiles> reach99_seconds;
  std::optional<Percentiles> reach100_seconds;  // to the last of the same nodes
  // The p99 of reach99 for each second of acknowledgement, which shows drift. Nothing for an idle second.
  std::vector<std::optional<double>> reach99_p99_by_second;
  std::optional<double> catch_up_seconds;
  // Acknowledgements that no deadline applied to: wiped with their sender, expired, or due after the run.
  std::size_t excused = 0;

  Violations violations;
  std::optional<Overhead> overhead;
  std::optional<Work> work;
  std::optional<Privacy> privacy;
  bool privacy_judged = false;  // the run had enough senders, and few enough spies, for the promise to apply
  std::optional<DiscoveryFigures> discovery;
  Cost cost;
  std::optional<Details> details;  // only if the shell was asked for them
  std::string replay;              // the command that runs it again; the command line fills this in
};

}  // namespace larkspur::lab
