#include "store/repairs.hpp"

#include <fmt/format.h>

#include "store/disk/own_files.hpp"
#include "store/ledger/ledger_files.hpp"
#include "store/pool/pool_repair.hpp"
#include "store/records/records.hpp"
#include "tx/validity.hpp"

namespace larkspur::store {
namespace {

// Each of the three parts may need a few. A disk that needs more is failing as we watch.
constexpr int kMostAttempts = 12;
constexpr NumberedName kEventsName{"events-", 10};

// Gives the outbox those of a damaged pool's strays that it knew as this node's own, and that have no record.
void rescue_own(const Chain& chain, Folder& folder, const StoreOptions& options,
                std::span<const StrayEntry> strays) {
  Alarm alarm([] {});
  PaymentRecords records(chain, folder, alarm, {.monotonic = options.monotonic});
  for (const StrayEntry& stray : strays) {
    const auto payment = stray.own ? validate(chain, stray.raw, {.earliest = 0, .latest = UINT32_MAX})
                                   : tl::unexpected(Invalid{});
    if (!payment) continue;
    PaymentRecord record =
        records.find(payment->id().fingerprint()).value_or(PaymentRecord::unjudged(payment->header()));
    if (!std::exchange(record.own, PaymentRecord::Own{.in_outbox = true})) records.update(record, *payment);
  }
  records.own_log().flush();
}

bool correct_any(Folder& folder, std::string_view prefix) {
  bool any = false;
  for (const std::string& name : data_files(folder, prefix)) any |= RecordFile::correct(folder, name);
  return any;
}

// The first stays, and is damaged, until the others are gone. So a crash leaves no part that passes for all.
void remove_together(Folder& folder, std::span<const std::string> names) {
  if (names.empty()) return;
  if (const auto first = folder.open(names.front())) {
    first->truncate(0);
    first->sync();
  }
  for (const std::string& name : names.subspan(1)) folder.remove(name);
  folder.sync();
  folder.remove(names.front());
  folder.sync();
}

// The operator may have files that are named just like those of the events, and that look like damage. A run
// of numbers is the node's own if it starts at 1, has a sound mark, or starts as `remove_together` leaves it.
void demand_own_events(Folder& folder, std::span<const std::string> names) {
  const auto number_of = [&](std::size_t index) { return kEventsName.number_in(names[index]).value_or(0); };
  const auto has_mark = [&](const std::string& name) {
    try {
      return RecordFile::synced_length(*folder.open(name), name) != 0;
    } catch (const Unreadable&) {
      return true;
    }
  };
  for (std::size_t first = 0, end = 0; first < names.size(); first = end) {
    while (end < names.size() && number_of(end) - number_of(first) == end - first) ++end;
    if (number_of(first) != 1 && (first > 0 || folder.open(names[first])->size() > 0) &&
        std::ranges::none_of(names.subspan(first, end - first), has_mark))
      throw DiskError(names[first] +
                      " has the name of a file of events, and is none. Move it out of the folder");
  }
}

struct Repairs {
  // Call it while the error is being handled. It throws that again if no repair can help.
  void mend(const DiskError& error) const try { throw; } catch (const DamagedPool&) {
    mend_pool(error);
  } catch (const DamagedLedger& ledger) {
    mend_ledger(ledger);
  } catch (const DamagedLog&) {
    mend_events(error);
  }

  void tell(std::string_view event, std::string_view damage, std::string_view outcome) const {
    options.repaired(event, fmt::format("{}. {}. Suspect the disk", damage, outcome));
  }

  void mend_pool(const DiskError& error) const {
    const bool lost =
        repair_pool(chain, folder, [&](auto strays) { rescue_own(chain, folder, options, strays); });
    tell("pool-repaired", error.what(),
         lost ? "The pool may have lost entries, which peers will bring again. Its readers are told to start "
                "again"
              : "Nothing is lost");
  }

  void mend_ledger(const DamagedLedger& error) const {
    if (correct_any(folder, "ledger-")) return tell("ledger-repaired", error.cause.what(), "Nothing is lost");
    if (!lasts) return;
    // The last part of a snapshot does not count the others, so it would be taken without this one.
    if (std::string_view(error.cause.what()).find("ledger-part-") != std::string_view::npos) throw error;
    tell("ledger-lost", error.cause.what(),
         "The ledger is reset, so the chain must post a snapshot of every account. Shops are told of a gap");
    std::vector<std::string> names = data_files(folder, "ledger-accounts");
    std::ranges::move(data_files(folder, "ledger-blocks-"), std::back_inserter(names));
    remove_together(folder, names);
  }

  void mend_events(const DiskError& error) const {
    if (correct_any(folder, kEventsName.prefix))
      return tell("events-repaired", error.what(), "Nothing is lost");
    if (!lasts) return;
    const std::vector<std::string> names = data_files(folder, kEventsName.prefix);
    demand_own_events(folder, names);
    tell(
        "events-lost", error.what(),
        "The shops' events and watches are given up. Shops are told of a gap, and must add their keys again");
    remove_together(folder, names);
  }

  const Chain& chain;
  Folder& folder;
  const StoreOptions& options;
  bool lasts;  // the attempt before this one met the same error
};

}  // namespace

std::unique_ptr<Store> start_with_repairs(const Chain& chain, std::unique_ptr<Folder> folder,
                                          const std::function<std::unique_ptr<Folder>()>& reopen,
                                          const StoreOptions& options) {
  std::string last_error;
  for (int attempt = 1;; ++attempt) {
    try {
      return std::make_unique<Store>(chain, std::exchange(folder, nullptr), options);
    } catch (const DiskError& error) {
      if (attempt == kMostAttempts) throw;
      folder = reopen();
      Repairs{chain, *folder, options, std::exchange(last_error, error.what()) == error.what()}.mend(error);
    }
  }
}

}  // namespace larkspur::store
