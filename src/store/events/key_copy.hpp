// The second copy of the followed keys. Nobody could give those back, and a watch that lacked one would miss
// sales in silence. The first copy is in the tables.
//
// It is a file of changes, which is written anew once it has grown to twice its keys. A change is synced here
// just after its commit, and both count the changes. So if this has more, the tables have lost some.
//
// An empty file stands beside it. Damage takes one of the two, and an operator who removes both wants the
// keys forgotten.
#pragma once

#include "store/events/followed_keys.hpp"

namespace larkspur::store {

class KeyCopy {
 public:
  static constexpr const char* kName = "events-0000000000";
  static constexpr const char* kBeside = "events-0000000001";

  // A stream, by what outlasts its number.
  struct Follower {
    Recipient name{};  // as in `StreamHead`
    bool is_watch = false;

    static Follower of(const StreamHead& head) { return {head.name, head.kind == StreamHead::Kind::kWatch}; }
    static void fields(auto& self, const auto& visit) { visit(self.name, self.is_watch); }
    auto operator<=>(const Follower&) const = default;
  };
  using Followers = std::map<Follower, std::set<Recipient>>;

  // A damaged file counts as empty.
  KeyCopy(Folder& folder, EventLog& log, const FollowedKeys& keys);

  // What the tables should follow, if that is not what they do.
  std::optional<Followers> correction();
  // A key's own stream lists no keys.
  void note(const Follower& follower, std::vector<Recipient> added = {}, std::vector<Recipient> removed = {});
  void note_end(const Follower& follower);
  void before_commit();
  void after_commit();

 private:
  struct Change {
    std::uint64_t number = 0;  // those that begin a file all have the same
    Follower follower;
    bool ends = false;
    std::vector<Recipient> added{};
    std::vector<Recipient> removed{};

    static void fields(auto& self, const auto& visit) {
      visit(self.number, self.follower, self.ends, self.added, self.removed);
    }
  };

  std::optional<RecordFile> read(const std::function<void(const Change&)>& visit);
  std::vector<Change> all_followed() const;

  Folder& folder_;
  EventLog& log_;
  const FollowedKeys& keys_;
  bool has_file_beside_ = folder_.open(kBeside) != nullptr;
  std::size_t keys_written_ = 0;    // a stream counts as one
  std::optional<RecordFile> file_;  // unless it must be written anew
  std::vector<Change> unwritten_;
};

}  // namespace larkspur::store
