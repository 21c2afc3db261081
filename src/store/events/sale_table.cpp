#include "store/events/sale_table.hpp"

#include <map>
#include <ranges>

#include "tx/byte_order.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kMostSalesInList = 1024;
constexpr std::size_t kSalesTidiedAtOnce = 16'384;

bool is_told_confirmed(const Sale& sale) {
  return sale.is_confirmed() && std::ranges::all_of(sale.tellings, [](const Telling& each) {
           return each.told == Told::kConfirmed && !each.has_moved;
         });
}

}  // namespace

SaleTable::SaleTable(const std::shared_ptr<const TableView>& view, ShopNotes& notes, Batch& batch)
    : view_(view), notes_(notes), batch_(batch) {
  if (!view) return;
  view->scan(Table::kOpenSales, {}, [&](ByteView, ByteView value) {
    add(decode_row<Sale>(value)).has_open_row = true;
    return true;
  });
}

std::optional<Sale> SaleTable::read(const TableView& view, Table table, Fingerprint id) {
  const auto row = view.get(table, bytes_of(id));
  return row ? std::optional(decode_row<Sale>(row)) : std::nullopt;
}

SaleTable::Held* SaleTable::find(Fingerprint id, bool reads) {
  if (const auto found = held_.find(id); found != held_.end()) return &found->second;
  auto closed = reads && notes_.closed_sales > 0 ? read(*view_, Table::kClosedSales, id) : std::nullopt;
  return closed ? &add(std::move(*closed)) : nullptr;
}

SaleTable::Held& SaleTable::add(Sale sale) {
  const Fingerprint id = sale.id.fingerprint();
  Held& held = held_.try_emplace(id, Held{std::move(sale)}).first->second;
  report(held);
  return held;
}

void SaleTable::report(Held& sale) {
  if (!std::exchange(sale.is_reported, true)) reported_.push_back(&sale);
}

// In the order of their last events, which is the same at each run.
std::vector<Fingerprint> SaleTable::select(const std::function<bool(const Sale&)>& wanted) const {
  std::vector<std::tuple<StreamNumber, std::uint64_t, Fingerprint>> found;
  for (const auto& [id, sale] : held_) {
    const Telling first = sale.tellings.empty() ? Telling{} : sale.tellings.front();
    if (wanted(sale)) found.emplace_back(first.stream, first.last, id);
  }
  std::ranges::sort(found);
  std::vector<Fingerprint> ids(found.size());
  std::ranges::copy(found | std::views::elements<2>, ids.begin());
  return ids;
}

void SaleTable::visit_lists(std::uint64_t height, const ListVisitor& visit) const {
  if (notes_.closed_sales == 0) return;
  // A visitor may commit, and so change `view_`.
  std::shared_ptr(view_)->scan_from(Table::kSaleLists, {}, bytes_of(NumberKey(height)),
                                    [&](ByteView key, ByteView value) {
                                      return visit(decode_row<ListKey>(key), decode_row<SaleList>(value));
                                    });
}

bool SaleTable::rest(Minute minute) {
  const auto unpaid_for = [&](Minute minutes) {
    return select([&](const Sale& sale) {
      return !sale.is_confirmed() && sale.expiry + minutes <= minute &&
             std::ranges::none_of(sale.tellings, &Telling::is_open);
    });
  };
  std::vector<Fingerprint> ids = unpaid_for(1);
  if (ids.size() <= kMostExpired) ids = unpaid_for(kMinutesFollowed);
  for (const Fingerprint id : ids | std::views::take(kSalesTidiedAtOnce)) {
    Held& sale = held_.at(id);
    notes_.rested_through = std::max(notes_.rested_through, sale.expiry);
    sale.rests = true;
    change(sale);
  }
  return ids.size() > kSalesTidiedAtOnce;
}

bool SaleTable::forget(Minute minute, std::uint64_t oldest_kept, std::size_t most) {
  std::size_t forgotten = 0;
  // Those that rest on no block come first, and must not hold up the others.
  for (const std::uint64_t from : {0, 1}) {
    visit_lists(from, [&](ListKey key, const SaleList& list) {
      if (key.height.value() >= (from == 0 ? 1 : oldest_kept) || list.expiry + kMinutesFollowed > minute ||
          notes_.closed_sales <= most || forgotten >= kSalesTidiedAtOnce)
        return false;
      batch_.erase(Table::kSaleLists, bytes_of(key));
      for (const Fingerprint id : list.ids) batch_.erase(Table::kClosedSales, bytes_of(id));
      count(key, -std::ssize(list.ids));
      notes_.rested_through = std::max(notes_.rested_through, list.expiry);
      forgotten += list.ids.size();
      return true;
    });
  }
  return forgotten >= kSalesTidiedAtOnce;
}

void SaleTable::count(ListKey key, std::int64_t sales) {
  notes_.closed_sales += sales;
  if (key.height.value() != 0) notes_.settled_sales += sales;
}

void SaleTable::unlist(ListKey key, std::vector<Fingerprint> ids) {
  auto list = decode_row<SaleList>(view_->get(Table::kSaleLists, bytes_of(key)));
  std::ranges::sort(ids);
  const std::int64_t before = std::ssize(list.ids);
  std::erase_if(list.ids, [&](Fingerprint id) { return std::ranges::binary_search(ids, id); });
  count(key, std::ssize(list.ids) - before);
  list.ids.empty() ? batch_.erase(Table::kSaleLists, bytes_of(key))
                   : batch_.put(Table::kSaleLists, bytes_of(key), encode_fields(list));
}

void SaleTable::seal(const LedgerState& ledger, Minute latest,
                     const std::function<void(const Held&)>& visit) {
  std::map<std::uint64_t, std::pair<ListKey, std::vector<Fingerprint>>> leaving;  // by serial
  std::map<std::uint64_t, std::pair<ListKey, SaleList>> lists;                    // by height
  const auto put_list = [&](std::uint64_t height) {
    auto [key, list] = std::move(lists.extract(height).mapped());
    if (const KeptBlock* block = ledger.at(height)) list.mark = static_cast<std::uint32_t>(block->mark);
    batch_.put(Table::kSaleLists, bytes_of(key), encode_fields(list));
    count(key, std::ssize(list.ids));
  };
  const auto join_list = [&](Sale& sale) {
    auto& [key, list] = lists[sale.verdict.height];
    if (list.ids.empty()) key = {NumberKey(sale.verdict.height), NumberKey(++notes_.lists)};
    sale.list = key;
    list.expiry = std::max(list.expiry, std::min(sale.expiry, latest));
    list.ids.push_back(sale.id.fingerprint());
    if (list.ids.size() == kMostSalesInList) put_list(sale.verdict.height);
  };
  struct Rows {
    std::array<std::uint8_t, sizeof(Fingerprint)> key;
    bool closes;
    bool leaves_other_table;
    Bytes value;
  };
  std::vector<Rows> rows;
  for (Held* sale : std::exchange(reported_, {})) {
    const Fingerprint id = sale->id.fingerprint();
    if (std::exchange(sale->is_changed, false)) {
      const bool closes = sale->rests || is_told_confirmed(*sale);
      const ListKey was = std::exchange(sale->list, {});
      const bool was_closed = was.serial.value() != 0;
      if (was_closed) leaving.try_emplace(was.serial.value(), was, 0).first->second.second.push_back(id);
      if (closes) join_list(*sale);
      const bool was_open = std::exchange(sale->has_open_row, !closes);
      rows.push_back({std::bit_cast<decltype(Rows::key)>(id), closes, closes ? was_open : was_closed,
                      encode_fields(static_cast<const Sale&>(*sale))});
    }
    sale->is_reported = false;
    visit(*sale);
    sale->is_tracked = true;
    if (!sale->has_open_row) held_.erase(id);
  }
  // The engine takes rows by rising key several times as fast.
  std::ranges::sort(rows, kByBytes, &Rows::key);
  for (const auto& [key, closes, leaves_other_table, value] : rows) {
    if (leaves_other_table) batch_.erase(closes ? Table::kOpenSales : Table::kClosedSales, key);
    batch_.put(closes ? Table::kClosedSales : Table::kOpenSales, key, value);
  }
  while (!lists.empty()) put_list(lists.begin()->first);
  for (auto& [serial, left] : leaving) unlist(left.first, std::move(left.second));
}

}  // namespace larkspur::store
