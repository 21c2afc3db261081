#include "store/ledger/lost_ledger.hpp"

#include "store/disk/own_files.hpp"

namespace larkspur::store {
namespace {

const char* const kLostNote = "ledger-lost";
constexpr std::uint64_t kUnknownHeight = UINT64_MAX;

std::optional<std::uint64_t> noted_height(Folder& folder) {
  const auto file = folder.open(kLostNote);
  if (!file) return std::nullopt;
  const Bytes bytes = read_what_remains(*file);
  return bytes.size() == sizeof(std::uint64_t) ? ~load<std::uint64_t>(bytes, 0) : 1;
}

// Each record of the accounts and of the blocks begins with the ledger's height.
std::uint64_t height_in_files(Folder& folder) {
  for (const char* prefix : {"ledger-accounts", "ledger-blocks-"}) {
    const std::vector<std::string> names = data_files(folder, prefix);
    const auto remains = names.empty() ? RecordFile::Remains{} : RecordFile::remains_of(folder, names.back());
    std::uint64_t height = 0;
    if (remains.whole && !remains.head.empty() && decode_fields(remains.head.back(), height)) return height;
  }
  return kUnknownHeight;
}

}  // namespace

void LostLedger::leave_note(Folder& folder) {
  // Inverted, so that zeros say that it is unknown.
  const std::uint64_t height = ~std::max(height_in_files(folder), noted_height(folder).value_or(1));
  const auto file = folder.create(kLostNote);
  if (folder.space().has_room_for(kDiskPage)) file->write(0, bytes_of(height));
  file->sync();
}

LostLedger::LostLedger(Folder& folder, DurableLedger& ledger, std::int64_t wall_ms)
    : folder_(folder),
      ledger_(ledger),
      lost_height_(noted_height(folder)),
      started_at_(std::chrono::seconds(wall_ms / 1000)),
      seems_new_(ledger.lists_several_blocks(ledger.height())) {
  end_if_made_up();
}

void LostLedger::note_coming(const Block& block) {
  seems_new_ = block.since || (block.time ? block.time > started_at_ : ledger_.oldest_kept() > 1U);
}

void LostLedger::end_if_made_up() {
  if (!lost_height_ || ledger_.busy()) return;
  if (lost_height_ == kUnknownHeight ? !seems_new_ : ledger_.height() < *lost_height_) return;
  lost_height_.reset();
  ledger_.enqueue([&folder = folder_] {
    folder.remove(kLostNote);
    folder.sync();
  });
}

}  // namespace larkspur::store
