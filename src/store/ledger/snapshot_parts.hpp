// The parts of snapshots that said `more`, which wait on disk for the last.
//
// A last part looks just like a whole snapshot. If the earlier ones were lost it would pass for that, and
// the payments in them would look replaced. So a part is synced before it is answered, and nothing that can
// come between two parts removes it: not a crash, another block or another snapshot. It stays until the
// ledger can take no block of its height any more.
//
// Parts belong together if they have one height, and no two have different hashes. The last one gives `since`
// and `parent`. Of two entries for an account, the later counts. A part that comes twice counts once.
//
// A last part *ends* the earlier ones with its `parent` and `since`. They then join no snapshot with others.
// They still join one with the same, since that may be the rest of a retry. If it does not add up to them,
// it may as well be a correction, so it must have a number.
//
// A part is *lost* if damage has hit it, or another block needed its room. Its label stays, so its snapshot
// lacks it until it comes again. If the label is lost too, so may any snapshot that has no number.
//
// Only *numbered* parts show that some were lost with the disk, or that the chain has begun again. Such a
// part takes the place of any other with its number, `parent` and `since`, and joins only the lower ones.
//
//   ledger-part-N   two records: the part's `Label`, and its ids and accounts. N counts up. A last part
//                   has a file only if it ends others, and its lists are left empty. A lost part
//                   has only its label.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "larkspur/ledger.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

// It is used by one thread. The work that it returns uses only the folder, and must run in that order.
class SnapshotParts {
 public:
  // Ids and accounts, in all parts together. The ledger's record of a block must stay below 4 GiB.
  static constexpr std::size_t kMostItems = 60'000'000;

  using Work = std::function<void()>;

  explicit SnapshotParts(Folder& folder);
  // Makes each damaged part a lost one.
  static void give_up_damaged(Folder& folder);

  // Whether this part leaves its snapshot within `kMostItems`.
  bool fits(const Block& part) const;
  // How many ids and accounts it has, with its earlier parts.
  std::pair<std::size_t, std::size_t> size_with(const Block& part) const;
  bool lacks_some_of(const Block& last) const;
  // Whether it has no number, and would be joined with parts that another last one has ended.
  bool joins_ended_parts(const Block& last) const;
  // The same, and it does not add up to what that one ended.
  bool differs_from_ended_parts(const Block& last) const;
  // Whether it has a number, and its snapshot is just the last part of one that had more, and no numbers.
  bool leaves_out_ended_parts(const Block& last) const;
  // The checksum of the numbered parts that it would be joined with.
  std::uint64_t contents_before(const Block& last) const;
  // Whether it ends a new split, with no numbers, of the snapshot whose last part had this checksum.
  bool is_split_anew(const Block& last, std::uint64_t taken) const;
  // These five return nothing if there is nothing to do.
  Work keep(Block part);
  Work end(const Block& last);
  // Puts the earlier parts' ids and accounts in front of its own. Leave it alone until the work is done.
  Work join(Block& last) const;
  Work remove_below(std::uint64_t height);
  // Loses the parts of all other blocks, if that frees so many bytes.
  Work make_room(const Block& block, std::size_t bytes);

 private:
  struct Label {
    std::uint64_t height = 0;
    BlockHash hash{};  // zeros if it has none
    std::uint64_t contents = 0;
    std::uint64_t ids = 0;
    std::uint64_t accounts = 0;
    // Format 3 lacks the rest.
    std::uint64_t base = 0;  // a checksum of `parent` and `since`
    std::uint64_t ends = 0;  // in a last part: how many numbers back its first one lies
    std::uint64_t part = 0;  // as in `Block`

    static Label of(const Block& part);
    bool operator==(const Label&) const = default;
  };
  using Labels = std::map<std::uint64_t, Label>;  // by the file's number
  using Choice = std::function<bool(const Labels::value_type&)>;

  Labels of_same_block(const Block& part) const;
  // The earlier parts that it would be joined with, were it the last.
  Labels siblings_of(const Block& part) const;
  // It then removes the `outdated` ones.
  Work write(std::uint64_t number, const Label& label, Block part, const Choice& outdated);
  Work remove(const Choice& is_useless);

  Folder& folder_;
  Labels labels_;
  std::set<std::uint64_t> lost_;  // by number too
  std::uint64_t next_number_ = 0;
};

}  // namespace larkspur::store
