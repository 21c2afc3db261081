#include "store/repairs.hpp"

#include <fmt/format.h>

#include "store/disk/patient_folder.hpp"
#include "store/events/shop_tables.hpp"
#include "store/ledger/ledger_tables.hpp"
#include "store/pool/durable_pool.hpp"
#include "store/pool/pool_repair.hpp"
#include "store/records/records.hpp"
#include "tx/validity.hpp"

namespace larkspur::store {
namespace {

// Each part may need a few. A disk that needs more is failing as we watch.
constexpr int kMostAttempts = 12;

// Gives the outbox those of a damaged pool's strays that it knew as this node's own, and that have no record.
// At a gateway one may be a guest's, which must never take the node's own first hops. So all leave as
// guests'.
void rescue_own(const Chain& chain, Folder& folder, const StoreOptions& options,
                std::span<const StrayEntry> strays) {
  Alarm alarm([] {});
  PaymentRecords records(chain, folder, alarm, {.monotonic = options.monotonic});
  for (const StrayEntry& stray : strays) {
    const auto payment = stray.own ? validate(chain, stray.raw, {.earliest = 0, .latest = UINT32_MAX})
                                   : tl::unexpected(Invalid{});
    if (!payment) continue;
    const Fingerprint id = payment->id().fingerprint();
    if (const auto known = records.find(id);
        known && (known->is_confirmed() || records.active(id) != nullptr))
      continue;
    PaymentRecord record = PaymentRecord::of(payment->header(), {.kind = Settlement::Kind::kUnjudged});
    record.own = {.in_outbox = true, .for_guest = options.pool_is_shown, .hosted = options.pool_is_shown};
    records.update(record, *payment);
  }
  records.own_log().flush();
}

// The file goes only after the commit, and before any new block.
void reset_ledger_if_asked(const Chain& chain, Folder& folder, const StoreOptions& options) {
  if (!folder.open(kResetLedgerFile)) return;
  LedgerTables tables(folder);
  ShopTables shops(chain, folder, tables,
                   {options.wall_ms, options.kept_event_bytes, options.needs_ledger, [](const ShopNews&) {}});
  shops.start(/*pool_end=*/UINT64_MAX);
  if (tables.state()->height() > 0) tables.reset();
  folder.remove(kResetLedgerFile);
  folder.sync();
}

struct Repairs {
  // Call it while the error is being handled. It throws that again if no repair can help.
  void mend(const DiskError& error) const try { throw; } catch (const DamagedPool&) {
    mend_pool(error);
  } catch (const DamagedTables&) {
    mend_ledger(error);
  } catch (const NoRoom&) {
    if (lasts) throw;
    // The tables open first, but only a start of the pool makes room.
    Alarm alarm([] {});
    const DurablePool pool(chain, folder, alarm, {.wake = [] {}}, options.wall_ms);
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
              : "This repair has lost nothing");
  }

  void mend_ledger(const DiskError& error) const {
    tell("ledger-lost", error.what(),
         "The ledger is reset, and asks the chain for a snapshot. The shops' events are given up, and shops "
         "are told of a gap. Their keys come back from the second copy");
    // A crash may have kept its first block from doing that.
    if (options.needs_ledger) LedgerTables::note_blocks(folder);
    folder.remove_tables();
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
  const auto patience = std::make_shared<std::atomic<int>>(kLongestReadError / kBetweenReads);
  std::string last_error;
  for (int attempt = 1;; ++attempt) {
    try {
      reset_ledger_if_asked(chain, *folder, options);
      auto store = std::make_unique<Store>(chain, std::exchange(folder, nullptr), options);
      *patience = 0;
      return store;
    } catch (const DiskError& error) {
      if (attempt == kMostAttempts) throw;
      folder = std::make_unique<PatientFolder>(reopen(), patience);
      Repairs{chain, *folder, options, std::exchange(last_error, error.what()) == error.what()}.mend(error);
    }
  }
}

}  // namespace larkspur::store
