// Brings a data folder to today's format. Nothing outside this folder knows of an older one.
//
// The file `format` names the layout's version and the network, so that neither is ever mixed with another.
// `format-spare` is a copy, which takes its place if it is lost or damaged.
//
// A migration happens whole or not at all. Its steps work on a `StagedFolder`, which leaves the old files as
// they are. Then one byte of `format` changes, and only after that do the new files replace the old. So until
// that byte is on disk, the old version can still open the folder, and afterwards any start finishes the job.
// The disk needs room for the new files beside the old.
//
// To change a format: raise `kDataFormat` unless that has been done since the last release, add a step to the
// list in migrations.cpp, and see that the folders in tests/data/old-folders still give their answers.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>

#include "larkspur/chain.hpp"
#include "store/disk/disk.hpp"
#include "store/disk/numbered_name.hpp"

namespace larkspur::store {

inline constexpr int kDataFormat = 6;

// What damage to the old files has cost, as a sentence for the operator.
using MigrationLoss = std::optional<std::string>;

// The same, if they are the shops' events.
using EventsLost = std::function<void(const std::string&)>;

// What a step works on. It need not think of crashes or of syncs, and throws a `DiskError` if it fails.
struct Migration {
  const Chain& chain;
  Folder& folder;  // as the steps before it have left it
  int from = 0;    // the format on disk
  MigrationLoss& loss;
  EventsLost events_lost = [](const std::string&) {};
};

struct MigrationStep {
  int format = 0;  // it runs on folders below this format
  std::function<void(const Migration&)> run;
};

// Whether there is such a file, and it begins as one that was made under this name.
bool is_record_file(Folder& folder, const std::string& name);

// Of these files of a series that has no holes, those that are the node's. The operator may have others with
// just such names, by a date for example. A checksum covers its file's name, so those have nothing intact.
// One that has nothing intact still counts, as damaged, if it continues the series, or if none is better.
std::set<std::uint64_t> own_among(Folder& folder, const NumberedName& series,
                                  const std::set<std::uint64_t>& numbers);

// Call before anything else reads the folder. It gives a new folder its `format`, and refuses one of another
// network or of a later version. It removes dead drafts before it needs any room. Whatever names the folder
// holds are durable on return.
MigrationLoss migrate(
    const Chain& chain, Folder& folder, const EventsLost& events_lost = [](const std::string&) {});
// The same, with other steps than the project's own, and with no spare.
MigrationLoss migrate(
    const Chain& chain, Folder& folder, std::span<const MigrationStep> steps,
    const EventsLost& events_lost = [](const std::string&) {});

}  // namespace larkspur::store
