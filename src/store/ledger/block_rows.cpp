#include "store/ledger/block_rows.hpp"

#include <sodium.h>
#include <xxhash.h>

#include "program/in_parallel.hpp"
#include "tx/byte_order.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kBytesAsOneRow = 512;
constexpr std::size_t kSpendsInAShare = 4096;

struct HashedSpend {
  SpendHash hash;
  std::uint32_t index;  // in its block
};

PartKey part_key(std::uint64_t serial, BlockPart part, std::uint32_t index = 0) {
  return {NumberKey(serial), part, boost::endian::big_uint32_buf_t(index)};
}

template <typename Row>
Row read_part(const TableView& view, const PartKey& key) {
  return decode_row<Row>(view.get(Table::kBlocks, bytes_of(key)));
}

void visit_kept(const StepBlock& block, const std::vector<bool>& keeps_body, const auto& visit) {
  std::size_t index = 0;
  for (const auto* list : {&block.transactions, &block.failed}) {
    for (const RawTx& raw : *list) {
      if (keeps_body.empty() || keeps_body[index++]) visit(raw, /*failed=*/list == &block.failed);
    }
  }
}

BodyFlags flags_of(const RawTx& raw, bool failed) {
  const std::optional<bool> verdict = raw.verdict();
  return {failed, verdict.has_value(), verdict.value_or(false)};
}

}  // namespace

SpendHash spend_hash_of(const Header& header) {
  const std::pair<Sender, std::uint64_t> spend{header.sender, header.conflict_key};
  SpendHash hash{};
  crypto_generichash(hash.data(), hash.size(), bytes_of(spend).data(), sizeof spend, nullptr, 0);
  return hash;
}

KeptBlock put_block(Batch& batch, const StepBlock& block, std::uint64_t serial,
                    const std::vector<bool>& keeps_body) {
  KeptBlock kept{.height = block.height,
                 .hash = block.hash,
                 .time = block.time.time_since_epoch().count(),
                 .serial = serial};
  const std::size_t count = block.transactions.size() + block.failed.size();
  const auto has_failed = [&](std::size_t index) { return index >= block.transactions.size(); };
  const auto raw_at = [&](std::size_t index) -> const RawTx& {
    return has_failed(index) ? block.failed[index - block.transactions.size()] : block.transactions[index];
  };
  // Only this pass reads the transactions, which are all over memory.
  BlockIds ids{std::vector<Confirmation>(block.transactions.size()),
               std::vector<FateRecord>(block.failed.size())};
  std::vector<HashedSpend> spends(count);
  in_parallel(count, kSpendsInAShare, [&](std::size_t index, std::size_t end) {
    for (; index < end; ++index) {
      const Header& header = raw_at(index).header();
      spends[index] = {spend_hash_of(header), static_cast<std::uint32_t>(index)};
      if (!has_failed(index)) ids.confirmed[index] = {header.id, header.expiry};
      if (has_failed(index))
        ids.replaced[index - ids.confirmed.size()] = {header.id.fingerprint(), header.expiry,
                                                      Fate::kReplaced};
    }
  });
  for (const Confirmation& one : ids.confirmed) kept.count(one.expiry);
  for (const FateRecord& one : ids.replaced) kept.count(one.expiry, /*failed=*/true);
  const Bytes listed = encode_fields(ids);
  kept.mark = static_cast<std::uint32_t>(XXH3_64bits_withSeed(
                  listed.data(), listed.size(), XXH3_64bits(block.hash.data(), block.hash.size()))) |
              1U;
  kept.spends = static_cast<std::uint32_t>(spends.size());
  kept.has_bodies = count > 0 && (keeps_body.empty() || std::ranges::count(keeps_body, true) > 0);
  if (spends.empty()) return kept;

  batch.put(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kIds)), listed);
  if (kept.has_bodies) batch.put(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kBodies)), {});
  visit_kept(block, keeps_body, [&](const RawTx& raw, bool failed) {
    batch.extend(bytes_of(static_cast<std::uint32_t>(raw.size())));
    batch.extend(bytes_of(flags_of(raw, failed)));
    batch.extend(raw.bytes());
  });
  std::ranges::sort(spends, kByBytes, &HashedSpend::hash);
  std::vector<SpendHash> hashes;
  hashes.reserve(spends.size());
  codec::Writer value;
  for (const auto& [hash, index] : spends) {
    const SpendRow row{has_failed(index) ? ids.replaced[index - ids.confirmed.size()].id
                                         : ids.confirmed[index].id.fingerprint(),
                       block.height, has_failed(index)};
    value.bytes.clear();
    codec::transfer(value, row);
    batch.put(Table::kSpends, bytes_of(SpendKey{hash, NumberKey(serial)}), value.bytes);
    hashes.push_back(hash);
  }
  batch.put(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kSpendHashes)), encode_fields(hashes));
  return kept;
}

Batch batch_for(const Step& step, std::span<const std::vector<bool>> keeps_body, std::size_t more_bytes) {
  constexpr std::size_t kOfASpend =
      sizeof(SpendKey) + sizeof(SpendRow) + sizeof(SpendHash) + sizeof(Confirmation);
  std::size_t rows = step.accounts.size();
  std::size_t bytes = rows * (sizeof(AccountUpdate) + sizeof(Sender));
  for (std::size_t place = 0; place < step.blocks.size(); ++place) {
    const StepBlock& block = step.blocks[place];
    rows += block.transactions.size() + block.failed.size();
    bytes += kOfASpend * (block.transactions.size() + block.failed.size());
    visit_kept(block, keeps_body[place], [&](const RawTx& raw, bool) { bytes += raw.size(); });
  }
  return {rows + (rows / 16), bytes + (bytes / 16) + more_bytes};
}

void put_later_flags(Batch& batch, const StepBlock& block, std::uint64_t serial,
                     const std::vector<bool>& keeps_body) {
  batch.put(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kLaterFlags)), {});
  visit_kept(block, keeps_body,
             [&](const RawTx& raw, bool failed) { batch.extend(bytes_of(flags_of(raw, failed))); });
}

void put_ids(Batch& batch, std::uint64_t serial, const BlockIds& ids) {
  batch.put(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kIds)), encode_fields(ids));
}

void put_changed_keys(Batch& batch, KeptBlock& block, std::span<const AccountUpdate> accounts) {
  std::vector<Sender> keys(accounts.size());
  std::ranges::transform(accounts, keys.begin(), &AccountUpdate::key);
  batch.put(Table::kBlocks, bytes_of(part_key(block.serial, BlockPart::kChangedKeys, block.key_lists++)),
            encode_fields(keys));
}

void put_note(Batch& batch, std::uint64_t serial, ByteView note) {
  batch.put(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kNote)), note);
}

Bytes read_note(const TableView& view, std::uint64_t serial) {
  auto note = view.get(Table::kBlocks, bytes_of(part_key(serial, BlockPart::kNote)));
  if (!note) throw DamagedTables("a snapshot lacks a note");
  return std::move(*note);
}

void erase_bodies(Batch& batch, KeptBlock& block) {
  batch.erase(Table::kBlocks, bytes_of(part_key(block.serial, BlockPart::kBodies)));
  block.has_bodies = false;
}

std::size_t sweep_block(Batch& batch, const TableView& view, std::uint64_t serial) {
  std::size_t rows = 0;
  view.scan(Table::kBlocks, bytes_of(NumberKey(serial)), [&](ByteView key, ByteView value) {
    batch.erase(Table::kBlocks, key);
    rows += 1 + (value.size() / kBytesAsOneRow);
    if (load<PartKey>(key, 0).part != BlockPart::kSpendHashes) return true;
    for (const SpendHash& hash : decode_row<std::vector<SpendHash>>(value)) {
      batch.erase(Table::kSpends, bytes_of(SpendKey{hash, NumberKey(serial)}));
      ++rows;
    }
    return true;
  });
  return rows;
}

BlockIds read_ids(const TableView& view, const KeptBlock& block) {
  return block.spends == 0 ? BlockIds{} : read_part<BlockIds>(view, part_key(block.serial, BlockPart::kIds));
}

void visit_bodies(const TableView& view, const Chain& chain, const KeptBlock& block,
                  const std::function<void(RawTx, BodyFlags)>& visit) {
  if (!block.has_bodies) return;
  const auto row = view.get(Table::kBlocks, bytes_of(part_key(block.serial, BlockPart::kBodies)));
  if (!row) throw DamagedTables("a block lacks its transactions");
  const Bytes later =
      view.get(Table::kBlocks, bytes_of(part_key(block.serial, BlockPart::kLaterFlags))).value_or(Bytes());
  for (codec::Reader reader{*row}, later_flags{later}; !reader.rest.empty();) {
    std::uint32_t size = 0;
    BodyFlags flags;
    reader.copy(size);
    reader.copy(flags);
    if (!later_flags.rest.empty()) later_flags.copy(flags);
    if (!reader.sound || size > reader.rest.size())
      throw DamagedTables("a block's transactions make no sense");
    const ByteView body = reader.rest.first(size);
    visit(RawTx(chain, Bytes(body.begin(), body.end())), flags);
    reader.rest = reader.rest.subspan(size);
  }
}

BlockBodies read_bodies(const TableView& view, const Chain& chain, const KeptBlock& block) {
  BlockBodies bodies;
  visit_bodies(view, chain, block, [&](RawTx raw, BodyFlags flags) {
    (flags.failed ? bodies.failed : bodies.transactions).push_back(std::move(raw));
  });
  return bodies;
}

std::vector<Sender> read_changed_keys(const TableView& view, const KeptBlock& block) {
  std::vector<Sender> keys;
  for (std::uint32_t list = 0; list < block.key_lists; ++list) {
    const auto more =
        read_part<std::vector<Sender>>(view, part_key(block.serial, BlockPart::kChangedKeys, list));
    keys.insert(keys.end(), more.begin(), more.end());
  }
  return keys;
}

}  // namespace larkspur::store
