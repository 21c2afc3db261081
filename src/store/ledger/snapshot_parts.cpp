#include "store/ledger/snapshot_parts.hpp"

#include <xxhash.h>

#include <ranges>
#include <set>

#include "store/disk/numbered_name.hpp"
#include "store/disk/own_files.hpp"
#include "store/ledger/ledger_files.hpp"
#include "store/ledger/record_codec.hpp"

namespace larkspur::store {
namespace {

constexpr NumberedName kPartName{"ledger-part-", 20};
// In place of a label that is lost.
constexpr std::uint64_t kAnyHeight = UINT64_MAX;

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

void cut_to_label(Folder& folder, const std::string& name) {
  std::size_t last_record = 0;
  auto file = RecordFile::recover(folder, name, [&](std::size_t offset, ByteView) { last_record = offset; });
  if (file && last_record > RecordFile::kHeaderSize) file->cut_at(last_record);
}

// The newest of these labels that ends parts with this base, or else `rend`.
auto last_end(const auto& labels, std::uint64_t base) {
  return std::find_if(labels.rbegin(), labels.rend(), [&](const auto& each) {
    return each.second.ends != 0 && (base == 0 || each.second.base == base);
  });
}

bool is_ended(const auto& labels, const auto& part) {
  const auto end = last_end(labels, part.second.base);
  return end != labels.rend() && end->first >= part.first;
}

// The newest for each lower number.
template <typename Labels>
Labels numbered_before(const Labels& labels, const auto& own) {
  Labels found;
  std::set<std::uint64_t> parts;
  for (const auto& [number, label] : labels | std::views::reverse) {
    const bool is_lower = label.part != 0 && label.part < own.part;
    if (is_lower && label.ends == 0 && label.base == own.base && parts.insert(label.part).second)
      found.emplace(number, label);
  }
  return found;
}

}  // namespace

SnapshotParts::Label SnapshotParts::Label::of(const Block& part) {
  const Bytes base = encode_fields(part.parent, part.since);
  return {part.height,
          part.hash.value_or(BlockHash{}),
          checksum_of(part),
          part.confirmed.size(),
          part.accounts.size(),
          XXH3_64bits(base.data(), base.size()) | 1,
          0,
          part.part};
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
      Bytes label;
      lost_.insert(*number);
      RecordFile::recover(folder, name, [&](std::size_t offset, ByteView record) {
        offset == RecordFile::kHeaderSize ? label.assign(record.begin(), record.end())
                                          : void(lost_.erase(*number));
      });
      if (label.empty()) throw Damage(name, "it has no label");
      label.resize(sizeof(Label));
      labels_[*number] = load<Label>(label, 0);
    });
    next_number_ = std::max(next_number_, *number + 1);
  }
}

void SnapshotParts::give_up_damaged(Folder& folder) {
  for (const std::string& name : data_files(folder, kPartName.prefix)) {
    const RecordFile::Remains remains = RecordFile::remains_of(folder, name);
    if (remains.whole && !remains.head.empty()) continue;
    const Label unknown{.height = kAnyHeight};
    RecordFile file = RecordFile::draft(folder, name);
    file.add(remains.head.empty() ? bytes_of(unknown) : ByteView(remains.head.front()), {});
    file.sync();
  }
}

SnapshotParts::Labels SnapshotParts::of_same_block(const Block& part) const {
  Labels siblings;
  if (!part.since) return siblings;
  for (const auto& [number, label] : labels_) {
    if (label.height == part.height && (!part.hash || label.hash == BlockHash{} || label.hash == *part.hash))
      siblings.emplace(number, label);
  }
  return siblings;
}

SnapshotParts::Labels SnapshotParts::siblings_of(const Block& part) const {
  const Labels all = of_same_block(part);
  if (all.empty()) return {};
  const Label own = Label::of(part);
  if (own.part != 0) return numbered_before(all, own);
  Labels found;
  std::set<std::uint64_t> contents;
  for (const auto& each : all) {
    const Label& label = each.second;
    const bool may_be_its = label.base == 0 || label.base == own.base || !is_ended(all, each);
    if (label.ends == 0 && label.part == 0 && may_be_its && contents.insert(label.contents).second)
      found.insert(each);
  }
  return found;
}

bool SnapshotParts::lacks_some_of(const Block& last) const {
  if (last.partial || !last.since) return false;
  const Labels siblings = siblings_of(last);
  const auto may_be_its = [&](std::uint64_t lost) {
    return siblings.contains(lost) || (last.part == 0 && labels_.at(lost).height == kAnyHeight);
  };
  if (std::ranges::any_of(lost_, may_be_its)) return true;
  if (last.part != 0) return siblings.size() + 1 < last.part;
  // It may be the last of these, or a whole snapshot in their place.
  const Labels all = of_same_block(last);
  const std::uint64_t base = all.empty() ? 0 : Label::of(last).base;
  return std::ranges::any_of(all, [&](const auto& each) {
    return each.second.part != 0 && each.second.base == base && !is_ended(all, each);
  });
}

bool SnapshotParts::joins_ended_parts(const Block& last) const {
  if (last.partial || last.part != 0) return false;
  const Labels all = of_same_block(last);
  return std::ranges::any_of(siblings_of(last), [&](const auto& each) { return is_ended(all, each); });
}

bool SnapshotParts::differs_from_ended_parts(const Block& last) const {
  if (!joins_ended_parts(last)) return false;
  const Labels all = of_same_block(last);
  const auto end = last_end(all, Label::of(last).base);
  return end != all.rend() && !is_split_anew(last, end->second.contents);
}

bool SnapshotParts::leaves_out_ended_parts(const Block& last) const {
  const Labels all = last.partial || last.part == 0 ? Labels() : of_same_block(last);
  if (all.empty()) return false;
  const Label own = Label::of(last);
  const auto end = last_end(all, own.base);
  return end != all.rend() && end->second.part == 0 &&
         end->second.contents == own.contents + contents_before(last);
}

std::uint64_t SnapshotParts::contents_before(const Block& last) const {
  if (last.part == 0) return 0;
  std::uint64_t sum = 0;
  for (const auto& [number, label] : siblings_of(last)) sum += label.contents;
  return sum;
}

// The newest parts go with this one. With the one that was taken went the oldest, or those just before its
// end if a try was abandoned.
bool SnapshotParts::is_split_anew(const Block& last, std::uint64_t taken) const {
  const Labels all = of_same_block(last);
  if (last.partial || last.part != 0 || all.empty()) return false;
  const auto totals = [](std::uint64_t sum, const auto& labels) {
    std::set<std::uint64_t> counted;
    std::set<std::uint64_t> sums{sum};
    for (const auto& [number, label] : labels) {
      if (label.ends == 0 && label.part == 0 && counted.insert(label.contents).second)
        sums.insert(sum += label.contents);
    }
    return sums;
  };
  std::set<std::uint64_t> earlier = totals(taken, all);
  for (auto each = all.rbegin(); each != all.rend(); ++each) {
    if (each->second.ends != 0 && each->second.part == 0)
      earlier.merge(totals(each->second.contents, std::ranges::subrange(each, all.rend())));
  }
  return std::ranges::any_of(totals(checksum_of(last), all | std::views::reverse),
                             [&](std::uint64_t total) { return earlier.contains(total); });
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

SnapshotParts::Work SnapshotParts::write(std::uint64_t number, const Label& label, Block part,
                                         const Choice& outdated) {
  const Work tidy = remove(outdated);
  labels_[number] = label;
  lost_.erase(number);
  return [&folder = folder_, name = kPartName.of(number), label, part = std::move(part), tidy] {
    RecordFile file = RecordFile::draft(folder, name);
    file.add(bytes_of(label), {});
    file.add(encode_fields(part.confirmed, part.accounts), {});
    file.sync();
    if (tidy) tidy();
  };
}

SnapshotParts::Work SnapshotParts::keep(Block part) {
  const Label label = Label::of(part);
  const Labels all = of_same_block(part);
  const auto has_its_number = [&](const auto& each) {
    return label.part != 0 && all.contains(each.first) && each.second.part == label.part &&
           each.second.base == label.base;
  };
  // In its old place, since the later of two entries counts.
  for (const std::uint64_t lost : lost_) {
    const Label& its = labels_.at(lost);
    if (label.part == 0 && its.part == 0 && its.ends == 0 && its.contents == label.contents &&
        all.contains(lost) && (its.base == 0 || its.base == label.base))
      return write(lost, label, std::move(part), has_its_number);
  }
  const auto is_kept = [&](const auto& each) {
    return each.second == label && !is_ended(all, each) && !lost_.contains(each.first);
  };
  if (std::ranges::any_of(all, is_kept) && std::ranges::count_if(all, has_its_number) <= 1) return {};
  return write(next_number_++, label, std::move(part), has_its_number);
}

SnapshotParts::Work SnapshotParts::end(const Block& last) {
  const Labels all = of_same_block(last);
  if (all.empty()) return {};
  Label label = Label::of(last);
  const auto has_its_base = [&](const auto& each) {
    return each.second.base == 0 || each.second.base == label.base;
  };
  const Labels siblings = siblings_of(last);
  // Or its own repeat would pass for another correction.
  if (siblings.empty() && leaves_out_ended_parts(last))
    return remove([&](const auto& each) { return all.contains(each.first) && has_its_base(each); });
  if (std::ranges::none_of(all, [&](const auto& each) { return has_its_base(each) && !is_ended(all, each); }))
    return {};
  // `is_split_anew` needs it.
  const auto first_end = std::ranges::find_if(all, [&](const auto& each) {
    return each.second.ends != 0 && each.second.part == 0 && has_its_base(each);
  });
  const auto is_outdated = [&](const auto& each) {
    if (first_end != all.end() && each.first == first_end->first) return false;
    const bool is_of_its_kind = (each.second.part == 0) == (label.part == 0);
    return all.contains(each.first) && has_its_base(each) && is_of_its_kind && !siblings.contains(each.first);
  };
  if (siblings.empty() ||
      (label.part == 0 && first_end != all.end() && siblings.rbegin()->first < first_end->first))
    return remove(is_outdated);
  label.ends = next_number_ - siblings.begin()->first;
  return write(next_number_++, label, {}, is_outdated);
}

SnapshotParts::Work SnapshotParts::join(Block& last) const {
  std::set<std::pair<std::uint64_t, std::uint64_t>> in_order;  // of their `part`, or else of their files
  for (const auto& [number, label] : siblings_of(last)) in_order.emplace(label.part, number);
  if (in_order.empty()) return {};
  return [&folder = folder_, &last, in_order = std::move(in_order)] {
    Block whole;
    for (const std::uint64_t number : in_order | std::views::values)
      with_remedy([&] { append_part(folder, kPartName.of(number), whole); });
    std::ranges::copy(last.confirmed, std::back_inserter(whole.confirmed));
    std::ranges::copy(last.accounts, std::back_inserter(whole.accounts));
    last.confirmed = std::move(whole.confirmed);
    last.accounts = std::move(whole.accounts);
  };
}

SnapshotParts::Work SnapshotParts::remove_below(std::uint64_t height) {
  return remove([&](const auto& each) { return each.second.height < height; });
}

SnapshotParts::Work SnapshotParts::make_room(const Block& block, std::size_t bytes) {
  const Labels own = of_same_block(block);
  std::vector<std::uint64_t> others;
  std::size_t freed = 0;
  for (const auto& [number, label] : labels_) {
    if (label.ends != 0 || own.contains(number) || lost_.contains(number)) continue;
    others.push_back(number);
    freed += label.ids * sizeof(TxId) + label.accounts * sizeof(AccountUpdate);
  }
  if (others.empty() || freed < bytes) return {};
  lost_.insert(others.begin(), others.end());
  return [&folder = folder_, others = std::move(others)] {
    for (const std::uint64_t number : others)
      with_remedy([&] { cut_to_label(folder, kPartName.of(number)); });
  };
}

SnapshotParts::Work SnapshotParts::remove(const Choice& is_useless) {
  std::vector<std::string> names;
  std::erase_if(labels_, [&](const auto& each) {
    if (!is_useless(each)) return false;
    names.push_back(kPartName.of(each.first));
    lost_.erase(each.first);
    return true;
  });
  if (names.empty()) return {};
  return [&folder = folder_, names = std::move(names)] {
    for (const std::string& name : names) folder.remove(name);
  };
}

}  // namespace larkspur::store
