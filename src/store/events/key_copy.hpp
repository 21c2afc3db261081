// The second copy of the followed keys. Nobody could give those back, and a watch that lacked one would miss
// sales in silence. The first copy is in the log of the events.
//
// It is a file of changes, which is written anew once it has grown to twice its keys. A change is synced here
// before its batch is in the log, and both count the changes. So a start sees which of the two has lost some,
// and mends that one from the other.
//
// It is named as file 0 of the events, which no log has. So whoever deletes all those has the keys forgotten.
#pragma once

#include <set>

#include "store/events/event_log.hpp"

namespace larkspur::store {

class KeyCopy {
 public:
  static constexpr const char* kName = "events-0000000000";

  // A stream, by what outlasts its number.
  struct Follower {
    Recipient name{};  // as `StreamHead::key`
    bool is_watch = false;

    static void fields(auto& self, const auto& visit) { visit(self.name, self.is_watch); }
    auto operator<=>(const Follower&) const = default;
  };
  using Followers = std::map<Follower, std::set<Recipient>>;

  // Reads the file. A damaged one counts as empty.
  explicit KeyCopy(Folder& folder);

  // All of them, if the log has had fewer changes. Otherwise nothing, and a copy that has had fewer is
  // mended.
  std::optional<Followers> if_ahead_of(const EventLog& log);
  // Whether the log is known to have had a batch on disk. If not, no shop has been told of its keys.
  bool has_had_log() const { return has_had_log_; }
  // A key's own stream lists no keys.
  void note(const Follower& follower, std::vector<Recipient> added = {}, std::vector<Recipient> removed = {});
  void note_end(const Follower& watch);
  // Call before the log is sealed. It has the log's writer make the changes so far.
  void hand_over(EventLog& log, KeyedLog& writer);

 private:
  struct Change {
    std::uint64_t number = 0;  // those that begin a file all have the same
    Follower follower;
    bool ends = false;
    bool follows_batch = false;  // of the log
    std::vector<Recipient> added{};
    std::vector<Recipient> removed{};

    static void fields(auto& self, const auto& visit) {
      visit(self.number, self.follower, self.ends, self.follows_batch, self.added, self.removed);
    }
  };

  std::optional<RecordFile> read(const std::function<void(const Change&)>& visit);
  std::vector<Change> all_in(const EventLog& log) const;

  Folder& folder_;
  std::uint64_t changes_ = 0;
  std::size_t keys_written_ = 0;  // a stream counts as one
  bool needs_rewrite_ = false;
  bool has_had_log_ = false;
  std::vector<Change> unwritten_;
  // The writer's alone, after the start.
  std::shared_ptr<std::optional<RecordFile>> file_ = std::make_shared<std::optional<RecordFile>>();
};

}  // namespace larkspur::store
