// The bodies of one push, as places in the pages that all peers share.
//
// So putting one together touches no transaction. A shell that takes it as `wire::LentBodies` has its workers
// do the rest. journal/batches.md
#pragma once

#include "relay/fluff/exchange/log_pages.hpp"
#include "relay/links/body_batch.hpp"

namespace larkspur {

class Push final : public wire::LentBodies {
 public:
  explicit Push(std::size_t most_bytes) : most_bytes_(std::min(most_bytes, tuning::kBodyBatchBytes)) {}

  // Adds those of these places that have a body, from the first on, until it is full. Returns the place after
  // the one that filled it, or the page's size.
  unsigned add(const std::shared_ptr<LogPages::Page>& page, std::uint64_t places) {
    const std::uint64_t all = places = page->load(places);
    unsigned end = LogPages::kPageSize;
    for (; places != 0 && !full(); places &= places - 1, ++count_) {
      end = static_cast<unsigned>(std::countr_zero(places)) + 1;
      bytes_ += page->size(end - 1);
    }
    if (all != places) parts_.push_back({page, all & ~places});
    return full() ? end : LogPages::kPageSize;
  }

  bool empty() const { return count_ == 0; }
  bool full() const { return bytes_ >= most_bytes_ || count_ == wire::kMaxBodies; }
  std::size_t bytes() const override { return bytes_; }
  std::vector<RawTx> borrow() const override { return in_order(&RawTx::borrow); }
  std::vector<RawTx> copy() const { return in_order(std::identity()); }

 private:
  struct Part {
    std::shared_ptr<const LogPages::Page> page;
    std::uint64_t places = 0;
  };

  std::vector<RawTx> in_order(const auto& take) const {
    BodyBatch batch;
    for (const Part& part : parts_) {
      for (std::uint64_t places = part.places; places != 0; places &= places - 1) {
        const auto place = static_cast<unsigned>(std::countr_zero(places));
        batch.add(part.page->low_id(place), RawTx(std::invoke(take, part.page->body(place))));
      }
    }
    return batch.take();
  }

  boost::container::small_vector<Part, 6> parts_;
  std::size_t count_ = 0;
  std::size_t bytes_ = 0;
  std::size_t most_bytes_;
};

}  // namespace larkspur
