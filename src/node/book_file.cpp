#include "node/book_file.hpp"

#include <spdlog/spdlog.h>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

constexpr const char* kFile = "address-book";
constexpr const char* kHopsFile = "quiet-hops";
constexpr std::size_t kLargestFile = 64 << 10;
constexpr Duration kLookEvery = 1s;
constexpr Duration kSaveEvery = 1min;
// Wallets are promised an answer within a second, even beside a stalled disk.
constexpr auto kLongestWaitForHops = 500ms;

template <typename Saved>
std::optional<Saved> load_saved(const std::filesystem::path& file, std::string_view otherwise) {
  const auto bytes = CacheFile::read(file, kLargestFile);
  if (!bytes) return std::nullopt;
  auto saved = Saved::decode(*bytes);
  if (!saved) spdlog::warn("{} is damaged; {}", file.string(), otherwise);
  return saved;
}

}  // namespace

std::optional<SavedBook> BookFile::load(const std::filesystem::path& folder) {
  return load_saved<SavedBook>(folder / kFile, "starting again from the seeds");
}

std::optional<SavedHops> BookFile::load_hops(const std::filesystem::path& folder) {
  return load_saved<SavedHops>(folder / kHopsFile, "drawing new first hops");
}

BookFile::BookFile(boost::asio::io_context& io, const std::filesystem::path& folder, Discovery& discovery)
    : file_(folder / kFile),
      hops_file_(folder / kHopsFile),
      discovery_(discovery),
      saved_(discovery.save()),
      saved_hops_(discovery.save_hops()),
      alarm_(io, [this] { look(); }) {
  alarm_.ring_by(monotonic_time() + kLookEvery);
  discovery_.before_first_use([this] {
    save_hops();
    hops_file_.flush(kLongestWaitForHops);
  });
}

BookFile::~BookFile() {
  discovery_.before_first_use({});
  save();
  save_hops();
}

void BookFile::look() {
  const Time now = monotonic_time();
  alarm_.ring_by(now + kLookEvery);
  file_.retry();
  hops_file_.retry();
  save_hops();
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

void BookFile::save_hops() {
  const SavedHops hops = discovery_.save_hops();
  if (std::exchange(saved_hops_, hops) != hops) hops_file_.replace(hops.encode());
}

}  // namespace larkspur
