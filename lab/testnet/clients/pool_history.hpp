// What one node's pool stream has shown over all its disks, and whether the node kept to its word about it.
//
// Two things are held against a node: a `seq` that changes its meaning on the same disk, and an `at_ms` well
// before a moment at which the entry was still not to be seen. It does no I/O.
#pragma once

#include "lab/judge/record/record.hpp"

namespace larkspur::lab {

class PoolHistory {
 public:
  // The API promises "about 100 ms". Past the first of these the reader's time replaces the node's own, and
  // past the second the node has failed.
  static constexpr Duration kBelievedWithin = std::chrono::milliseconds(250);
  static constexpr Duration kToleratedWithin = std::chrono::seconds(1);

  struct Entry {
    std::uint64_t seq = 0;
    TxIndex tx = kUnknownTx;
    Duration at{};  // as the node claims, in true time
  };

  // One of the calls below that change it. The same steps make the same history, in another process too.
  struct Step {
    enum class Kind : std::uint8_t { kPage, kCompletePage, kShown, kResumed, kRestarted, kWiped };
    Kind kind = Kind::kPage;
    Duration at{};
    std::span<const Entry> entries;
  };

  PoolHistory(const Plan& plan, NodeIndex node);

  void tell_steps_to(std::function<void(const Step&)> listener) { listener_ = std::move(listener); }
  void repeat(const Step& step);

  // The `after` of the next page to read.
  std::uint64_t cursor() const { return cursor_; }
  std::uint64_t last_seq() const { return known_.empty() ? 0 : known_.back().entry.seq; }
  // A page asked for at `asked`. It is `complete` if it was not cut short by its limit.
  void read(std::span<const Entry> page, Duration asked, bool complete);
  // A live stream showed this entry at `now`. Returns how long that took, unless a fault explains the wait.
  std::optional<Duration> shown(const Entry& entry, Duration now);

  // The node runs again. After a restart the whole stream is read anew, and compared.
  void resumed(Duration now);
  Duration running_since() const { return running_since_; }
  void restarted();
  void wiped();
  // For a run without end: entries from before then, but for the last, are no longer kept or compared.
  void forget_before(Duration at);

  std::uint32_t disk() const { return disk_; }
  bool holds(TxIndex tx) const { return held_[tx]; }
  // When an entry that has been read counts as delivered.
  Duration believed(std::uint64_t seq) const;
  Duration last_delivery() const { return last_delivery_; }
  void append_deliveries(std::vector<Delivery>& out) const;
  const std::vector<Witnessed>& witnessed() const { return witnessed_; }

 private:
  struct Known {
    Entry entry;
    Duration believed{};
  };
  void tell(const Step& step) const;
  void add(const Entry& entry);
  void hidden_until(Known& known, Duration until);
  void vanished(const Entry& entry, Duration now);
  void witness(Witnessed::What what, const Entry& entry, Duration at, std::string detail);

  const Plan& plan_;
  NodeIndex node_;
  std::function<void(const Step&)> listener_;
  std::vector<Delivery> wiped_;  // of earlier disks
  std::uint32_t disk_ = 0;
  std::vector<Known> known_;
  std::vector<bool> held_;
  std::size_t compared_ = 0;  // of `known_`, since the last restart
  std::uint64_t cursor_ = 0;
  std::uint64_t seq_before_restart_ = 0;
  std::uint64_t forgotten_through_ = 0;
  Duration complete_at_ = Duration::min();  // when the last complete page was asked for
  Duration running_since_{};
  Duration last_delivery_{};
  std::vector<Witnessed> witnessed_;
};

}  // namespace larkspur::lab
