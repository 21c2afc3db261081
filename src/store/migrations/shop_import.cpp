#include "store/migrations/shop_import.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kRowsImportedAtOnce = 16'384;

}  // namespace

void ShopImport::add(const LoggedEvent& logged) {
  const Event& event = logged.event;
  log_.add(logged);
  const std::pair key(event.stream, event.id.fingerprint());
  const KeptBlock* block = ledger().at(event.height);
  const bool is_kept = ledger().height() > 0 && event.height >= ledger().blocks.front().height;
  if (event.type == EventType::kConfirmed && is_kept && (block == nullptr || event.hash != block->hash)) {
    suspects_[key] = event.hash ? 0 : event.height;
  } else {
    suspects_.erase(key);
  }
  if (++added_ % kRowsImportedAtOnce == 0) commit();
}

void ShopImport::add(Sale sale, bool rests) {
  if (const KeptBlock* block = sale.is_confirmed() ? ledger().at(sale.verdict.height) : nullptr)
    sale.verdict.hash = block->hash;
  sale.lacks_sender = sale.sender == Sender{} && sale.conflict_key == 0;
  ShopNotes& notes = log_.notes();
  for (Telling& telling : sale.tellings) {
    if (telling.stream >= log_.stream_count()) throw Damage("an events-* file", "a sale has no stream");
    const auto suspect = suspects_.find({telling.stream, sale.id.fingerprint()});
    telling.has_moved = telling.told == Told::kConfirmed && sale.is_confirmed() && sale.verdict.height != 0 &&
                        suspect != suspects_.end() && suspect->second != sale.verdict.height;
    if (telling.told >= Told::kExpired) notes.lapsed_through = std::max(notes.lapsed_through, sale.expiry);
  }
  if (rests) notes.rested_through = std::max(notes.rested_through, sale.expiry);
  SaleTable::Held& held = sales_.add(std::move(sale));
  held.rests = rests;
  sales_.change(held);
  if (++added_ % kRowsImportedAtOnce == 0) commit();
}

void ShopImport::finish(bool had_ledger) {
  if (log_.stream_count() == 0) return;
  ShopNotes& notes = log_.notes();
  notes.key_changes = 1;
  notes.reached = std::max(notes.reached, ledger().height());
  notes.unplayed.emplace();  // so that the first start judges each open sale
  if (ledger().height() > 0) notes.lapsed_through = ledger().blocks.back().minute();
  if (had_ledger && ledger().height() == 0) {
    const auto now = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
    add({{.run = log_.run()}, now, {.type = EventType::kGap, .stream = kEveryStream}, notes.reached});
    notes.reset_through = UINT64_MAX;
  }
  commit();
  migration_.folder.create(KeyCopy::kBeside);
}

void ShopImport::commit() {
  sales_.seal(ledger(), ~Minute{0} - SaleTable::kMinutesFollowed, [](const SaleTable::Held&) {});
  log_.seal(/*writes_notes=*/true);
  tables_.commit_rows(std::exchange(batch_, {}));
}

}  // namespace larkspur::store
