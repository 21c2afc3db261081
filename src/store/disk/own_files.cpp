#include "store/disk/own_files.hpp"

#include "store/disk/numbered_name.hpp"

namespace larkspur::store {
namespace {

bool is_in_any(std::initializer_list<NumberedName> all, std::string_view name) {
  return !name.ends_with(RecordFile::kDraftSuffix) &&
         std::ranges::any_of(all, [&](const NumberedName& each) { return each.number_in(name).has_value(); });
}

// Nothing in the draft of one of these counts until it has taken its name.
bool is_of_pool(std::string_view name) {
  return name == "pool-manifest" || name == "pool-spare-manifest" ||
         is_in_any({{"pool-segment-", 20}, {"pool-index-", 20}}, name);
}

bool is_of_todays_format(std::string_view name) {
  return is_of_pool(name) || is_in_any({{"outbox-", 10}, {"outbox-copy-", 10}, {"events-", 10}}, name);
}

}  // namespace

bool is_data_file(std::string_view name) {
  return is_of_todays_format(name) || name == "outbox" || name == "ledger-accounts" ||
         is_in_any({{"ledger-blocks-", 20}, {"events-"}, {"acknowledged-", 15}}, name);
}

std::vector<std::string> data_files(Folder& folder, std::string_view prefix) {
  std::vector<std::string> names = folder.list();
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(prefix) || !is_of_todays_format(name);
  });
  std::ranges::sort(names);
  return names;
}

void remove_dead_drafts(Folder& folder) {
  for (const std::string& name : folder.list()) {
    if (name.ends_with(RecordFile::kDraftSuffix) &&
        is_of_pool(name.substr(0, name.size() - RecordFile::kDraftSuffix.size())))
      folder.remove(name);
  }
}

}  // namespace larkspur::store
