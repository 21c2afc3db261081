// Keeps discovery's address book in the data folder, and its hops in a file beside that.
//
// It is saved within a second of a change of outbound peers, otherwise once a minute if it has changed, and
// at the end. A damaged or unwritable book costs a warning, and the node goes back to its seeds.
// The hops are saved within a second of any change. A hop's first payment waits for that, or a crash would
// draw new ones. That holds up the node for two syncs, once for each hop.
#pragma once

#include "link/clock.hpp"
#include "node/service/cache_file.hpp"
#include "peers/discovery.hpp"

namespace larkspur {

class BookFile {
 public:
  static std::optional<SavedBook> load(const std::filesystem::path& folder);
  static std::optional<SavedHops> load_hops(const std::filesystem::path& folder);

  BookFile(boost::asio::io_context& io, const std::filesystem::path& folder, Discovery& discovery);
  ~BookFile();

 private:
  void look();
  void save();
  void save_hops();

  CacheFile file_;
  CacheFile hops_file_;
  Discovery& discovery_;
  std::vector<NetAddress> outbound_;
  SavedBook saved_;
  SavedHops saved_hops_;
  Time saved_at_ = kLongAgo;
  Alarm alarm_;
};

}  // namespace larkspur
