// Keeps discovery's address book in the data folder.
//
// It is saved within a second of a change of outbound peers, otherwise once a minute if it has changed, and
// at the end. A damaged or unwritable book costs a warning, and the node goes back to its seeds.
#pragma once

#include "link/clock.hpp"
#include "node/service/cache_file.hpp"
#include "peers/discovery.hpp"

namespace larkspur {

class BookFile {
 public:
  static std::optional<SavedBook> load(const std::filesystem::path& folder);

  BookFile(boost::asio::io_context& io, const std::filesystem::path& folder, const Discovery& discovery);
  ~BookFile();

 private:
  void look();
  void save();

  CacheFile file_;
  const Discovery& discovery_;
  std::vector<NetAddress> outbound_;
  SavedBook saved_;
  Time saved_at_ = kLongAgo;
  Alarm alarm_;
};

}  // namespace larkspur
