#include "store/migrations/migrations.hpp"

#include <fmt/format.h>

#include "store/disk/own_files.hpp"
#include "store/disk/record_file.hpp"
#include "store/migrations/old_ledger.hpp"
#include "store/migrations/old_spares.hpp"
#include "store/migrations/staged_folder.hpp"
#include "store/migrations/to_records.hpp"
#include "store/migrations/to_tables.hpp"

namespace larkspur::store {
namespace {

const char* const kFormatFile = "format";
const char* const kSpareFormatFile = "format-spare";
constexpr int kFirstFormatWithTables = 6;

// In the order in which they run.
std::vector<MigrationStep> all_steps() {
  return {
      {kFirstFormatWithTables, migrate_from_spares}, {3, migrate_ledger_blocks},
      {kFirstFormatWithTables, migrate_to_tables},   {3, migrate_to_records},
      {kFirstFormatWithTables, remove_old_ledger},
  };
}

std::string format_line(int format, std::string_view network) {
  return fmt::format("larkspur data, format {}, network {}\n", format, network);
}

// Over an older line, one byte changes in place. So it needs no room, and can't be torn.
void write_format(File& file, std::string_view network, int format = kDataFormat) {
  const std::string line = format_line(format, network);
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

void replace_format(Folder& folder, const std::string& name, std::string_view network, int format) {
  write_format(*folder.create("format.new"), network, format);
  folder.rename("format.new", name);
}

// Nothing unless the file is sound, and of this network. It may be of a later version.
std::optional<int> sound_format_in(Folder& folder, const std::string& name, std::string_view network) {
  constexpr int kBeyondAnyFormat = 100;
  try {
    const auto file = folder.open(name);
    const Bytes contents = file ? file->read(0, format_line(kBeyondAnyFormat, network).size()) : Bytes();
    for (int format = 1; format < kBeyondAnyFormat; ++format) {
      if (std::string(contents.begin(), contents.end()) == format_line(format, network)) return format;
    }
    return std::nullopt;
  } catch (const Unreadable&) {
    return std::nullopt;
  }
}

void start_folder(Folder& folder, std::string_view network) {
  // Every version has this file. To guess its format might pass over payments in silence.
  if (folder.open("pool-manifest")) {
    throw Damage(kFormatFile, "it is missing. Copy it from another folder of the version that last ran here");
  }
  replace_format(folder, kFormatFile, network, kDataFormat);
}

// Today's files are at most about twice as large.
std::string advice_on_space(Folder& folder) {
  constexpr std::size_t kMiB = std::size_t{1} << 20;
  std::size_t enough = 0;
  for (const std::string& name : folder.list()) {
    if (const auto file = is_data_file(name) ? folder.open(name) : nullptr) enough += 2 * file->size();
  }
  enough += kMiB;
  const std::size_t available = folder.space().available;
  if (available >= enough) return "";
  return fmt::format(". An upgrade may need {} MiB of free space, and there are {}", enough / kMiB + 1,
                     available / kMiB);
}

// A crash may have interrupted a migration, by this version or an earlier one. It counts if `format` says so.
void settle_interrupted(Folder& folder, File& file, std::string_view network, int on_disk) {
  for (int format = StagedFolder::kFirstFormat; format <= kDataFormat; ++format) {
    StagedFolder staged(folder, format);
    if (!staged.has_changes()) continue;
    write_format(file, network, on_disk);  // since it may be in the page cache only
    format == on_disk ? staged.apply() : staged.discard();
  }
}

void stage(const Migration& migration, StagedFolder& staged, std::span<const MigrationStep> steps) {
  try {
    for (const MigrationStep& step : steps) {
      if (migration.from < step.format) step.run(migration);
    }
    staged.prepare();
  } catch (const DiskError& error) {
    staged.discard();
    if (migration.from < kFirstFormatWithTables) staged.remove_tables();
    throw DiskError(fmt::format("cannot upgrade the folder from format {} to {}: {}. Nothing was changed{}",
                                migration.from, kDataFormat, error.what(), advice_on_space(staged)));
  }
}

}  // namespace

bool is_record_file(Folder& folder, const std::string& name) {
  const auto file = folder.open(name);
  return file && RecordFile::synced_length(*file, name) != 0;
}

std::set<std::uint64_t> own_among(Folder& folder, const NumberedName& series,
                                  const std::set<std::uint64_t>& numbers) {
  constexpr std::uint64_t kBeyondAnySeries = 1'000'000;
  std::set<std::uint64_t> own;
  for (const std::uint64_t number : numbers) {
    const std::string name = series.of(number);
    if (is_record_file(folder, name) || !RecordFile::remains_of(folder, name).head.empty())
      own.insert(number);
  }
  if (own.empty()) return {numbers.begin(), numbers.upper_bound(kBeyondAnySeries)};
  for (const std::uint64_t sound : std::set(own)) {
    for (auto next = sound + 1; numbers.contains(next) && own.insert(next).second;) ++next;
    for (auto next = sound - 1; numbers.contains(next) && own.insert(next).second;) --next;
  }
  return own;
}

MigrationLoss migrate(const Chain& chain, Folder& folder, const EventsLost& events_lost) {
  const NetworkName name = chain.traits().network;
  const std::string_view network(name.data(), name.size());
  const auto spare = sound_format_in(folder, kSpareFormatFile, network);
  if (spare && !sound_format_in(folder, kFormatFile, network))
    replace_format(folder, kFormatFile, network, *spare);
  if (spare && *spare < kDataFormat) {
    folder.sync();
    folder.remove(kSpareFormatFile);  // the upgrade syncs that, before the spare would be wrong
  }
  MigrationLoss loss = migrate(chain, folder, all_steps(), events_lost);
  if (spare != kDataFormat && !folder.space().is_short()) {
    replace_format(folder, kSpareFormatFile, network, kDataFormat);
    folder.sync();
  }
  return loss;
}

MigrationLoss migrate(const Chain& chain, Folder& folder, std::span<const MigrationStep> steps,
                      const EventsLost& events_lost) {
  const NetworkName name = chain.traits().network;
  const std::string_view network(name.data(), name.size());
  MigrationLoss loss;
  if (const auto file = folder.open(kFormatFile)) {
    const int from = read_format(*file, network);
    settle_interrupted(folder, *file, network, from);
    remove_dead_drafts(folder);
    if (from < kDataFormat) {
      StagedFolder staged(folder, kDataFormat);
      stage({chain, staged, from, loss, events_lost}, staged, steps);
      write_format(*file, network);
      staged.apply();
    }
  } else {
    start_folder(folder, network);
  }
  folder.sync();
  return loss;
}

}  // namespace larkspur::store
