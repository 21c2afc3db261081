// The parts of snapshots that said `more`, which wait on disk for the last.
//
// A last part looks just like a whole snapshot. If the earlier ones were lost it would pass for that, and
// the payments in them would look replaced. So a part is synced before it is answered, and nothing that can
// come between two parts removes it: not a crash, another block or another snapshot. It stays until the
// ledger can take no block of its height any more.
//
// Parts belong together if they have one height, and no two have different hashes. All such parts speak of
// the same block, so joining too many does no harm. The last one gives `since` and `parent`. Of two entries
// for an account, the later counts. A part that is there already is not kept again.
//
//   ledger-part-N   two records: the part's `Label`, and its ids and accounts. N counts up.
#pragma once

#include <functional>
#include <map>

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

  // Whether this part leaves its snapshot within `kMostItems`.
  bool fits(const Block& part) const;
  // How many ids and accounts it has, with its earlier parts.
  std::pair<std::size_t, std::size_t> size_with(const Block& part) const;
  // These three return nothing if there is nothing to do.
  Work keep(Block part);
  // Puts the earlier parts' ids and accounts in front of its own. Leave it alone until the work is done.
  Work join(Block& last) const;
  Work remove_below(std::uint64_t height);

 private:
  struct Label {
    std::uint64_t height = 0;
    BlockHash hash{};  // zeros if it has none
    std::uint64_t contents = 0;
    std::uint64_t ids = 0;
    std::uint64_t accounts = 0;

    static Label of(const Block& part);
    bool operator==(const Label&) const = default;
  };
  using Labels = std::map<std::uint64_t, Label>;  // by the file's number

  Labels siblings_of(const Block& part) const;

  Folder& folder_;
  Labels labels_;
  std::uint64_t next_number_ = 0;
};

}  // namespace larkspur::store
