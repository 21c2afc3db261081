#include "store/disk/own_files.hpp"

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

constexpr std::string_view kSpareMark = "-spare";

bool is_in_any(std::initializer_list<NumberedName> all, std::string_view name) {
  return !name.ends_with(RecordFile::kDraftSuffix) &&
         std::ranges::any_of(all, [&](const NumberedName& each) { return each.number_in(name).has_value(); });
}

// Nothing in the draft of one of these counts until it has taken its name.
bool is_of_pool_or_ledger(std::string_view name) {
  return name == "pool-manifest" || name == "pool-spare-manifest" || name == "ledger-accounts" ||
         is_in_any({{"pool-segment-", 20}, {"pool-index-", 20}, {"ledger-blocks-", 20}, {"ledger-part-", 20}},
                   name);
}

bool is_of_todays_format(std::string_view name) {
  return is_of_pool_or_ledger(name) ||
         is_in_any({{"outbox-", 10}, {"outbox-copy-", 10}, {"events-", 10}}, name);
}

}  // namespace

bool is_data_file(std::string_view name) {
  return is_of_todays_format(name) || name == "outbox" ||
         is_in_any({{"events-"}, {"acknowledged-", 15}}, name);
}

std::vector<std::string> data_files(Folder& folder, std::string_view prefix) {
  std::vector<std::string> names = folder.list();
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(prefix) || !is_of_todays_format(name);
  });
  std::ranges::sort(names);
  return names;
}

std::string spare_of(const std::string& name) {
  if (!name.starts_with("ledger-") && !name.starts_with("events-") && !name.starts_with("pool-segment-"))
    return {};
  std::string_view stem = name;
  if (stem.ends_with(RecordFile::kDraftSuffix)) stem.remove_suffix(RecordFile::kDraftSuffix.size());
  return is_of_todays_format(stem) ? std::string(name).insert(name.find('-'), kSpareMark) : std::string();
}

std::string file_of_spare(const std::string& name) {
  std::string file = name;
  file.erase(std::min(name.find(kSpareMark), name.size()), kSpareMark.size());
  return spare_of(file) == name ? file : std::string();
}

void remove_spares(Folder& folder) {
  for (const std::string& name : folder.list()) {
    const auto spare = file_of_spare(name).empty() ? nullptr : folder.open(name);
    if (!spare) continue;
    spare->truncate(0);  // an open file would keep its room
    folder.remove(name);
  }
}

void remove_dead_drafts(Folder& folder) {
  for (const std::string& name : folder.list()) {
    if (name.ends_with(RecordFile::kDraftSuffix) &&
        is_of_pool_or_ledger(name.substr(0, name.size() - RecordFile::kDraftSuffix.size())))
      folder.remove(name);
  }
}

}  // namespace larkspur::store
