#include "store/ledger/snapshot_parts.hpp"

#include <ranges>

#include "store/disk/numbered_name.hpp"
#include "store/ledger/ledger_files.hpp"
#include "store/ledger/record_codec.hpp"

namespace larkspur::store {
namespace {

constexpr NumberedName kPartName{"ledger-part-", 20};

void append_part(Folder& folder, const std::string& name, Block& whole) {
  Block part;
  bool sound = false;
  RecordFile::recover(folder, name, [&](std::size_t offset, ByteView record) {
    if (offset > RecordFile::kHeaderSize)
      sound = decode_fields(record, part.confirmed, part.accounts).has_value();
  });
  if (!sound) throw Damage(name, "it is missing, or holds no part of a snapshot");
  std::ranges::copy(part.confirmed, std::back_inserter(whole.confirmed));
  std::ranges::copy(part.accounts, std::back_inserter(whole.accounts));
}

}  // namespace

SnapshotParts::Label SnapshotParts::Label::of(const Block& part) {
  return {part.height, part.hash.value_or(BlockHash{}), checksum_of(part), part.confirmed.size(),
          part.accounts.size()};
}

SnapshotParts::SnapshotParts(Folder& folder) : folder_(folder) {
  for (const std::string& name : folder.list()) {
    const auto number = kPartName.number_in(name);
    if (!number) continue;
    if (name.ends_with(RecordFile::kDraftSuffix)) {
      folder.remove(name);
      continue;
    }
    with_remedy([&] {
      const Bytes label = RecordFile::read(*folder.open(name), name, RecordFile::kHeaderSize, sizeof(Label));
      labels_[*number] = load<Label>(label, 0);
    });
    next_number_ = std::max(next_number_, *number + 1);
  }
}

SnapshotParts::Labels SnapshotParts::siblings_of(const Block& part) const {
  Labels siblings;
  if (!part.since) return siblings;
  for (const auto& [number, label] : labels_) {
    if (label.height == part.height && (!part.hash || label.hash == BlockHash{} || label.hash == *part.hash))
      siblings.emplace(number, label);
  }
  return siblings;
}

std::pair<std::size_t, std::size_t> SnapshotParts::size_with(const Block& part) const {
  std::pair size(part.confirmed.size(), part.accounts.size());
  for (const auto& [number, label] : siblings_of(part))
    size = {size.first + label.ids, size.second + label.accounts};
  return size;
}

bool SnapshotParts::fits(const Block& part) const {
  const auto [ids, accounts] = size_with(part);
  const Labels siblings = siblings_of(part);
  return ids + accounts <= kMostItems ||
         std::ranges::count(siblings | std::views::values, Label::of(part)) > 0;
}

SnapshotParts::Work SnapshotParts::keep(Block part) {
  const Label label = Label::of(part);
  if (std::ranges::count(labels_ | std::views::values, label) > 0) return {};
  labels_[next_number_] = label;
  return [&folder = folder_, name = kPartName.of(next_number_++), label, part = std::move(part)] {
    RecordFile file = RecordFile::draft(folder, name);
    file.add(bytes_of(label), {});
    file.add(encode_fields(part.confirmed, part.accounts), {});
    file.sync();
  };
}

SnapshotParts::Work SnapshotParts::join(Block& last) const {
  Labels siblings = siblings_of(last);
  if (siblings.empty()) return {};
  return [&folder = folder_, &last, siblings = std::move(siblings)] {
    Block whole;
    for (const std::uint64_t number : siblings | std::views::keys)
      with_remedy([&] { append_part(folder, kPartName.of(number), whole); });
    std::ranges::copy(last.confirmed, std::back_inserter(whole.confirmed));
    std::ranges::copy(last.accounts, std::back_inserter(whole.accounts));
    last.confirmed = std::move(whole.confirmed);
    last.accounts = std::move(whole.accounts);
  };
}

SnapshotParts::Work SnapshotParts::remove_below(std::uint64_t height) {
  std::vector<std::string> names;
  std::erase_if(labels_, [&](const auto& each) {
    if (each.second.height < height) names.push_back(kPartName.of(each.first));
    return each.second.height < height;
  });
  if (names.empty()) return {};
  return [&folder = folder_, names = std::move(names)] {
    for (const std::string& name : names) folder.remove(name);
  };
}

}  // namespace larkspur::store
