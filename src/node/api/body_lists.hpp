// The long answers that a maker of blocks asks for: POST /v1/transactions/lookup, and the entries that GET
// /v1/pool/best has chosen. They read only the pool, so a stem is never among them.
//
// Their bodies lie all over the pool's log. They are read a few milliseconds' worth at a time, when the
// socket has room, and each time in the order of the log. An answer holds 2 to 8 MiB meanwhile.
#pragma once

#include "larkspur/pool.hpp"
#include "node/api/feed.hpp"

namespace larkspur {

class BodyLists {
 public:
  static constexpr std::size_t kMostIds = 10'000;
  // With room for the layout that a JSON printer adds.
  static constexpr BodyLimits kLookupBodies{kMostIds * 128, std::size_t{64} << 20};
  static constexpr long kMostAtOnce = 32;

  // The responses must outlive neither of these.
  BodyLists(const Pool& pool, const Chain& chain) : pool_(pool), chain_(chain) {}

  // For `Api::prepare`. It parses the JSON.
  PreparedRequest prepare_lookup(const HttpRequest& request);
  // If there are too many under way.
  std::optional<HttpResponse> refusal() const;
  // A later entry may depend on an earlier one. So if one expires before it is read, the list ends there.
  HttpResponse entries(std::vector<Position> positions, std::uint64_t height, const FeedQuery& shown) const;

 private:
  class List;
  class Entries;
  class Lookup;

  const Pool& pool_;
  const Chain& chain_;
  std::shared_ptr<void> ticket_ = std::make_shared<bool>();  // each answer that is under way has a copy
};

}  // namespace larkspur
