// The shops' events in formats 1 and 2: one log for all keys, in files called `events-N`.
//
// Each file begins with a checkpoint: where each key's stream stands, and what has been reported of each
// sale. Before format 2 deleted a file, it *carried* some of its events to the newest one.
//
// Format 1 showed every key the same `run` in a cursor, and later formats add the key's number. So that is
// taken off here, and each shop's saved cursor stays good.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "store/migrations/shop_import.hpp"

namespace larkspur::store {

// What a shop was last told of a payment. It lies in a checkpoint as it is.
struct OldSale {
  // These mark a `height`.
  static constexpr std::uint64_t kBeforeReset = UINT64_MAX;
  static constexpr std::uint64_t kByRecord = std::uint64_t{1} << 63;  // replaced, though no account shows it
  static constexpr std::uint64_t kForked = std::uint64_t{1} << 62;  // replaced by a block that may be dropped

  TxId id;
  Sender sender{};  // this and the key are zero if format 1 has deleted the `seen`
  std::uint64_t conflict_key = 0;
  std::int64_t at_ms = 0;
  std::uint64_t rival = 0;
  std::uint64_t height = 0;  // of the block that settled it, or 0 if that is not known
  Minute expiry = 0;
  std::uint16_t payee = 0;
  std::uint16_t told = 0;  // a `Told`
};

// Format 2 has these. An unknown one is 0.
struct OldEventNotes {
  std::uint64_t blind_skip = 0;
  std::uint64_t skip = 0;  // the last snapshot that shops needed no more news of
  std::array<std::uint32_t, 3> unused{};
  std::uint32_t had_ledger = 0;
  std::uint64_t skip_mark = 0;
  std::array<std::uint64_t, 4> unused_marks{};
  std::uint64_t logged_before = 0;
  std::array<std::uint64_t, 2> unused_ages{};
  std::uint64_t forgotten_through = 0;
};

class OldEvents {
 public:
  using Sales = boost::unordered_flat_map<Fingerprint, OldSale, FreshHasher>;

  // It removes any events of a later format, if there are these.
  explicit OldEvents(const Migration& migration);

  // Gives it every key and event, in their old order, and calls `added` after each event.
  void copy_to(ShopImport& into, const std::function<void(const Event&)>& added);
  // These two are known after that.
  Sales& sales() { return sales_; }
  const std::optional<OldEventNotes>& notes() const { return notes_; }
  void remove_files();

 private:
  struct Carried {
    std::uint32_t file = 0;
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t previous_run = 0;
  };
  using Place = std::pair<StreamNumber, std::uint64_t>;  // a key and a `seq`

  void read_files(const std::function<void(std::uint32_t file, std::size_t offset, ByteView record)>& visit);
  std::map<Place, Carried> find_carried();
  void start_streams(ByteView streams, const std::map<Place, Carried>& carried);
  void check_streams(ByteView streams);
  void restore_sales(ByteView record);
  void copy(const LoggedEvent& logged);
  void note(const LoggedEvent& logged);
  std::uint32_t new_run(std::uint32_t run, StreamNumber payee) const;

  const Migration& migration_;
  std::set<std::uint32_t> files_;
  ShopImport* into_ = nullptr;
  EventLog* log_ = nullptr;
  std::function<void(const Event&)> added_;
  Sales sales_;
  Sales sales_before_checkpoint_;  // which in format 1 names no senders
  std::optional<OldEventNotes> notes_;
};

}  // namespace larkspur::store
