#include "node/book_file.hpp"

#include <spdlog/spdlog.h>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr const char* kFile = "address-book";
constexpr std::size_t kLargestFile = 64 << 10;
constexpr Duration kLookEvery = 1s;
constexpr Duration kSaveEvery = 1min;

}  // namespace

std::optional<SavedBook> BookFile::load(const std::filesystem::path& folder) {
  const auto bytes = CacheFile::read(folder / kFile, kLargestFile);
  if (!bytes) return std::nullopt;
  auto book = SavedBook::decode(*bytes);
  if (!book) spdlog::warn("{} is damaged; starting again from the seeds", (folder / kFile).string());
  return book;
}

BookFile::BookFile(boost::asio::io_context& io, const std::filesystem::path& folder,
                   const Discovery& discovery)
    : file_(folder / kFile), discovery_(discovery), saved_(discovery.save()), alarm_(io, [this] { look(); }) {
  alarm_.ring_by(monotonic_time() + kLookEvery);
}

BookFile::~BookFile() { save(); }

void BookFile::look() {
  const Time now = monotonic_time();
  alarm_.ring_by(now + kLookEvery);
  file_.retry();
  const std::vector<NetAddress> outbound = discovery_.outbound();
  if (std::exchange(outbound_, outbound) == outbound && now < saved_at_ + kSaveEvery) return;
  saved_at_ = now;
  save();
}

void BookFile::save() {
  SavedBook book = discovery_.save();
  if (book == saved_) return;
  saved_ = std::move(book);
  file_.replace(saved_.encode());
}

}  // namespace larkspur
