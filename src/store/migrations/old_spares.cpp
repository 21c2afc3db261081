#include "store/migrations/old_spares.hpp"

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

constexpr int kFormatWithSpares = 5;

// The name of its file, or nothing if it is no spare.
std::optional<std::string> file_of_spare(std::string name) {
  constexpr std::string_view kMark = "-spare";
  const std::size_t at = name.find('-');
  if (at == std::string::npos || name.compare(at, kMark.size(), kMark) != 0) return std::nullopt;
  name.erase(at, kMark.size());
  const std::array<NumberedName, 4> series{
      {{"pool-segment-", 20}, {"events-", 10}, {"ledger-blocks-", 20}, {"ledger-part-", 20}}};
  const bool is_known =
      name == "ledger-accounts" || name == "ledger-accounts.new" ||
      std::ranges::any_of(series, [&](const NumberedName& each) { return each.number_in(name).has_value(); });
  return is_known ? std::optional(name) : std::nullopt;
}

void mend_from_spare(Folder& folder, const std::string& name, File& spare) {
  const auto file = folder.open(name);
  const auto merged =
      RecordFile::merge(name, file ? read_what_remains(*file) : Bytes(), read_what_remains(spare));
  if (merged && !merged->empty()) folder.create(name)->write(0, *merged);
}

}  // namespace

void migrate_from_spares(const Migration& migration) {
  Folder& folder = migration.folder;
  const std::vector<std::string> names = folder.list();
  // Without any of its files, the operator has reset the ledger.
  const bool has_ledger = std::ranges::any_of(names, [](const std::string& name) {
    return name == "ledger-accounts" || name.starts_with("ledger-blocks-");
  });
  for (const std::string& spare : names) {
    const auto name = file_of_spare(spare);
    if (!name) continue;
    const bool is_of_draft =
        name->ends_with(RecordFile::kDraftSuffix) ||
        (!folder.open(*name) && folder.open(*name + std::string(RecordFile::kDraftSuffix)));
    // An older backup may have been unpacked over their files.
    if (migration.from == kFormatWithSpares && !is_of_draft && (has_ledger || !name->starts_with("ledger-")))
      mend_from_spare(folder, *name, *folder.open(spare));
    folder.remove(spare);
  }
}

}  // namespace larkspur::store
