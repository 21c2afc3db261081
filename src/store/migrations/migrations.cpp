#include "store/migrations/migrations.hpp"

#include <fmt/format.h>

#include "store/migrations/old_ledger.hpp"
#include "store/migrations/staged_folder.hpp"
#include "tx/decimal.hpp"

namespace larkspur::store {
namespace {

const char* const kFormatFile = "format";

// In format 1, each `events-*` file but the first begins with a checkpoint that says too little.
void refuse_short_checkpoints(const Migration& migration) {
  for (const std::string& name : migration.folder.list()) {
    if (name.starts_with("events-") && parse_decimal<std::uint32_t>(name.substr(name.find('-') + 1)) > 1U)
      throw Damage(name, "it is in a form that this version can't read");
  }
}

// In the order in which they run.
std::vector<MigrationStep> all_steps() {
  return {
      {2, refuse_short_checkpoints},
      {3, migrate_ledger_blocks},
  };
}

std::string format_line(int format, std::string_view network) {
  return fmt::format("larkspur data, format {}, network {}\n", format, network);
}

// Over an older line, one byte changes in place. So it needs no room, and can't be torn.
void write_format(File& file, std::string_view network) {
  const std::string line = format_line(kDataFormat, network);
  file.write(0, Bytes(line.begin(), line.end()));
  file.sync();
}

int read_format(File& file, std::string_view network) {
  const Bytes contents = file.read(0, 2 * format_line(kDataFormat, network).size());
  const std::string line(contents.begin(), contents.end());
  const std::string named =
      line.substr(line.size() - std::min(line.size(), network.size() + 1), network.size());
  for (int format = 1; format <= kDataFormat; ++format) {
    if (line == format_line(format, network)) return format;
    if (line == format_line(format, named)) {
      throw DiskError(
          fmt::format("by its file {}, the folder holds data of the network '{}', and this node is on '{}'",
                      kFormatFile, named, network));
    }
  }
  throw DiskError(fmt::format("{} is damaged, or from another version: this one reads formats 1 to {}",
                              kFormatFile, kDataFormat));
}

void start_folder(Folder& folder, std::string_view network) {
  // Every version has this file. To guess its format might pass over payments in silence.
  if (folder.open("pool-manifest")) {
    throw Damage(kFormatFile, "it is missing. Copy it from another folder of the version that last ran here");
  }
  write_format(*folder.create("format.new"), network);
  folder.rename("format.new", kFormatFile);
}

void stage(const Chain& chain, StagedFolder& staged, int from, std::span<const MigrationStep> steps) {
  staged.discard();
  try {
    for (const MigrationStep& step : steps) {
      if (from < step.format) step.run({chain, staged, from});
    }
    staged.prepare();
  } catch (const DiskError& error) {
    const bool is_damage = dynamic_cast<const Damage*>(&error) != nullptr;
    const char* const advice = is_damage ? "" : ". An upgrade needs as much free space as the folder takes";
    staged.discard();
    throw DiskError(fmt::format(
        "cannot upgrade the folder from format {} to {}: {}. Nothing was changed, so the old version still "
        "opens it{}",
        from, kDataFormat, error.what(), advice));
  }
}

}  // namespace

void migrate(const Chain& chain, Folder& folder) { migrate(chain, folder, all_steps()); }

void migrate(const Chain& chain, Folder& folder, std::span<const MigrationStep> steps) {
  const NetworkName name = chain.traits().network;
  const std::string_view network(name.data(), name.size());
  if (const auto file = folder.open(kFormatFile)) {
    StagedFolder staged(folder);
    const int from = read_format(*file, network);
    if (from < kDataFormat) stage(chain, staged, from, steps);
    if (from < kDataFormat || staged.has_changes()) {
      write_format(*file, network);  // again after a crash, since it may be in the page cache only
      staged.apply();
    }
  } else {
    start_folder(folder, network);
  }
  folder.sync();
}

}  // namespace larkspur::store
