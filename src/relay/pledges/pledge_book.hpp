// Reads sheets, and says which payments are *pledged*: signed by every maker of the roster.
//
// A maker signs a payment outright, or as the *follower* of one that it has signed before. That second kind
// counts once the earlier signature counts, and the earlier payment is pledged. So a sender's whole run is
// pledged in one round, and only if all makers have checked its funds against the same run.
//
// It consults no peer, clock or rival. A payment stays pledged for as long as a sheet that is held names it,
// or the pool holds it unsettled. Each that a held sheet names takes about 50 bytes, and only a maker can
// name one.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "relay/containers/fifo.hpp"
#include "relay/containers/salted_hash.hpp"
#include "relay/pledges/sheets.hpp"
#include "tx/flat_table.hpp"

namespace larkspur {

// The pool's entry with this fingerprint.
std::optional<Position> find_entry(const Pool& pool, Fingerprint id);

class PledgeBook {
 public:
  // Hears of each payment when a maker first names it, and when it becomes pledged.
  struct Listener {
    std::function<void(Fingerprint)> named;
    std::function<void(Fingerprint)> pledged;
  };

  PledgeBook(const Pool& pool, std::uint64_t salt, Listener listener)
      : pool_(pool), hasher_{salt}, listener_(std::move(listener)), payments_(hasher_) {}

  // Reads those that it has not read yet.
  void read(Time now, const Sheets& sheets);
  // The roster has changed. What is pledged stays so.
  void start_over();
  // Forgets some of the pledged payments that the chain has settled.
  void review();

  // `kNever` if it is not.
  Time pledged_since(Fingerprint id) const;
  bool is_pledged(Fingerprint id) const { return pledged_since(id) != kNever; }
  // A bit for each maker that has named it in either way.
  unsigned named_by(Fingerprint id) const;
  bool has_named(MakerIndex maker, Fingerprint id) const { return (named_by(id) >> maker & 1U) != 0; }
  void prefetch(Fingerprint id) const { payments_.prefetch(id); }

 private:
  struct Payment {
    Time pledged_at = kNever;
    std::uint32_t uses = 0;  // by sheets, and by `outlasting_`
    std::uint8_t named_by = 0;
    std::uint8_t signed_by = 0;

    bool operator==(const Payment&) const = default;
  };
  struct Follower {
    MakerIndex maker = 0;
    std::uint16_t index = 0;
    std::uint64_t sheet = 0;
  };
  struct ReadSheet {
    std::shared_ptr<const wire::Sheet::Contents> contents;
    std::vector<bool> counts;  // of each follower
  };
  struct OfMaker {
    SheetNumbers numbers;
    std::map<std::uint64_t, ReadSheet> sheets;
    std::map<std::uint64_t, std::vector<Follower>> lacking;  // by the sheet that they wait for
    // By the payment that they wait for. Only the latest matters, so no maker can make one wait costly.
    boost::unordered_flat_map<Fingerprint, Follower, SaltedHasher> waiting;
    std::size_t dropped = 0;
  };

  void add(Time now, MakerIndex maker, const wire::Sheet& sheet);
  void name(MakerIndex maker, Fingerprint id);
  void sign(Time now, MakerIndex maker, Fingerprint id);
  void try_follower(Time now, Follower follower);
  void drop_old(OfMaker& maker);
  void drop(const ReadSheet& sheet);
  void release(const std::vector<Fingerprint>& ids);
  void release(Fingerprint id);

  const Pool& pool_;
  SaltedHasher hasher_;
  Listener listener_;
  FlatTable<Fingerprint, Payment, SaltedHasher> payments_;
  std::vector<OfMaker> makers_;
  std::vector<Follower> to_try_;
  Fifo<Fingerprint> outlasting_;  // pledged, and kept for the pool's sake
};

}  // namespace larkspur
