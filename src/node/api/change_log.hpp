// What it takes to keep a copy of the pool's open entries: which have left, and which are open again.
//
// A reader finds new entries by walking the pool's log, so only changes behind it need a record. Those are
// noted as positions, at a bit each, and become records when the foremost reader asks for them. So neither a
// large block nor a minute's expiry outruns it. A reader that is over `most` records behind must start again.
//
// An entry's bytes may be gone before its removal is told. So the ids of the open entries that readers have
// been shown are kept here, at 50 to 100 bytes each, for all readers together.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>

#include "relay/containers/position_set.hpp"

namespace larkspur {

class ChangeLog {
 public:
  // 12 MiB. At 10,000 payments a second, a reader may be away for 26 s.
  static constexpr std::size_t kMost = std::size_t{1} << 18;

  struct Change {
    Position position = 0;
    TxId id;
    std::optional<Fate> fate;  // `kOpen` if it is open again, and nothing if it has expired
  };

  explicit ChangeLog(const Pool& pool, std::size_t most = kMost) : pool_(pool), most_(most) {}

  // The entry is new, or has a new fate.
  void touch(Position position) {
    if (position < walked_) touched_.insert(position);
  }
  // A reader that has had every change has walked this far, or has been shown this open entry.
  void walked(Position end) { walked_ = std::max(walked_, end); }
  void shown(Position position, const Header& header) { open_[header.expiry][position] = header.id; }

  // Changes are numbered from 0. Whether a reader can go on from this one, and this position.
  bool continues(std::uint64_t number, Position position) const {
    return number >= first_ && number <= end() && position <= walked_;
  }
  std::uint64_t end() const { return first_ + changes_.size(); }
  const Change& operator[](std::uint64_t number) const { return changes_[number - first_]; }
  // Takes a small step, which may add a change. False if there is nothing left to do.
  bool advance();

 private:
  using Ids = boost::unordered_flat_map<Position, TxId>;

  void add(const Change& change);
  void look_at(Position position);

  const Pool& pool_;
  std::size_t most_;
  std::map<Minute, Ids> open_;  // by expiry
  std::vector<std::pair<Position, TxId>> expired_;
  Position walked_ = 0;
  PositionSet touched_;
  std::vector<Position> to_look_at_;
  std::deque<Change> changes_;
  std::uint64_t first_ = 0;
};

}  // namespace larkspur
