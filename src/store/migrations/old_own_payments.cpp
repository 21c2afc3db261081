#include "store/migrations/old_own_payments.hpp"

#include <fmt/format.h>

#include <set>

#include "store/disk/numbered_name.hpp"
#include "tx/validity.hpp"

namespace larkspur::store {
namespace {

const char* const kOldOutbox = "outbox";
constexpr NumberedName kOldCopies{"acknowledged-", 15};
constexpr NumberedName kOldRunningTime{"acknowledged-clock-", 15};
constexpr NumberedName kOldSegments{"pool-segment-", 20};
constexpr std::size_t kLargestOldNote = 4096;

// Format 1 has the first four.
enum class OldOutboxRecord : std::uint8_t { kSave, kRetire, kRoutes, kProxied, kSaveProxied, kSpared = 6 };
// The last record of a finished file of copies. The others begin with whether they are proxied.
constexpr std::uint8_t kOldSeal = 2;

RawTx payment_after(const Chain& chain, ByteView record, std::size_t head) {
  return {chain,
          Bytes(record.begin() + static_cast<std::ptrdiff_t>(std::min(head, record.size())), record.end())};
}

// In order, and with their drafts.
std::set<std::string> files_of(Folder& folder, const NumberedName& series) {
  std::set<std::string> names;
  for (const std::string& name : folder.list()) {
    if (series.number_in(name)) names.insert(name);
  }
  return names;
}

RouteMemory read_old_routes(ByteView body) {
  RouteMemory routes{.secret = load<RandomSeed>(body, 0), .first_is_proven = body[sizeof(RandomSeed)] != 0};
  for (std::size_t at = sizeof(RandomSeed) + 2; at + sizeof(AddressKey) <= body.size();
       at += sizeof(AddressKey)) {
    (routes.next_hops.size() < body[sizeof(RandomSeed) + 1] ? routes.next_hops : routes.first_hops)
        .push_back(load<AddressKey>(body, at));
  }
  return routes;
}

// Visits what is intact. After damage, it trusts a payment that follows `head` bytes only if that is signed.
RecordFile::Survey salvage_old(
    const Migration& migration, const std::string& file, std::size_t head,
    const std::function<void(ByteView)>& visit, const std::function<void()>& lost = [] {}) {
  const auto opened = migration.folder.open(file);
  if (!opened) return {};
  const std::string name = file.substr(0, file.rfind(RecordFile::kDraftSuffix));
  RecordFile::Survey survey = RecordFile::salvage(
      name, opened->read(0, opened->size()),
      std::max(kLargestOldNote, head + migration.chain.traits().max_size),
      [&](std::size_t, ByteView record) { visit(record); }, lost,
      [&](ByteView record) {
        const RawTx payment = payment_after(migration.chain, record, head);
        return payment.readable() &&
               validate(migration.chain, payment, {.earliest = 0, .latest = UINT32_MAX}).has_value();
      });
  survey.damaged &= name == file;  // nothing vouches for a draft
  return survey;
}

}  // namespace

OldOwnPayments::OldOwnPayments(const Migration& migration) : migration_(migration) {
  // Format 2 has a flag for each payment. For format 1, to withhold one is the safer error.
  salvage(
      kOldOutbox, [this](ByteView record) { take_outbox_record(record); },
      [this] { proxied_ &= migration_.from == 1; });
}

void OldOwnPayments::salvage(const std::string& name, const std::function<void(ByteView)>& visit,
                             const std::function<void()>& lost) {
  const RecordFile::Survey survey = salvage_old(migration_, name, 1, visit, lost);
  if (!survey.damaged) return;
  migration_.loss = fmt::format(
      "{} was damaged before the upgrade: {} bytes were unreadable. Wallets must send again any payment that "
      "the node "
      "no longer knows. Suspect the disk",
      name, survey.lost_bytes);
}

void OldOwnPayments::take_outbox_record(ByteView record) {
  using enum OldOutboxRecord;
  if (record.empty()) throw Damage(kOldOutbox, "it has an empty record");
  const OldOutboxRecord kind{record[0]};
  const ByteView body = record.subspan(1);
  if (const RawTx payment = payment_after(migration_.chain, record, 1);
      (kind == kSave || kind == kSaveProxied) && payment.readable()) {
    outbox_.insert_or_assign(payment.id(), Payment{payment, proxied_ || kind == kSaveProxied});
  } else if (kind == kRetire && body.size() == sizeof(TxId)) {
    outbox_.erase(load<TxId>(body, 0));
  } else if (kind == kRoutes && body.size() >= sizeof(RandomSeed) + 2) {
    routes_ = read_old_routes(body);
  } else if (kind == kProxied && body.size() == 1) {
    proxied_ = body[0] != 0;
    for (auto& [id, saved] : outbox_) saved.proxied |= proxied_;
  } else if (kind == kSpared && body.size() == sizeof(Position)) {
    spared_ = load<Position>(body, 0);
  } else {
    throw Damage(kOldOutbox, "it has a record of no known kind");
  }
}

void OldOwnPayments::visit_retired(const Visitor& visit) {
  const auto take = [&](const RawTx& body, bool proxied) {
    if (body.readable() && !outbox_.contains(body.id())) visit({body, proxied});
  };
  if (migration_.from == 1) {
    visit_old_pool(migration_, [&](const RawTx& body, bool own) {
      if (own) take(body, false);
    });
  }
  for (const std::string& name : files_of(migration_.folder, kOldCopies)) {
    salvage(
        name,
        [&](ByteView record) {
          if (!record.empty() && record[0] != kOldSeal)
            take(payment_after(migration_.chain, record, 1), record[0] != 0);
        },
        [] {});
  }
}

void OldOwnPayments::remove_files() {
  Folder& folder = migration_.folder;
  for (const NumberedName& series : {kOldCopies, kOldRunningTime}) {
    for (const std::string& name : files_of(folder, series)) folder.remove(name);
  }
  folder.remove(kOldOutbox);
  folder.remove(kOldOutbox + std::string(RecordFile::kDraftSuffix));
}

// An entry begins with twice its time, plus one if it is own. Other records begin with a negative number.
void visit_old_pool(const Migration& migration, const std::function<void(const RawTx&, bool own)>& visit) {
  using Stamped = std::int64_t;
  for (const std::string& name : files_of(migration.folder, kOldSegments)) {
    salvage_old(migration, name, sizeof(Stamped), [&](ByteView record) {
      const RawTx body = payment_after(migration.chain, record, sizeof(Stamped));
      if (body.readable() && load<Stamped>(record, 0) >= 0) visit(body, load<Stamped>(record, 0) % 2 != 0);
    });
  }
}

Minute old_pool_horizon(Folder& folder) {
  const std::vector<Bytes> records = RecordFile::remains_of(folder, "pool-manifest").head;
  return records.empty() || records[0].size() < sizeof(Minute) ? 0 : load<Minute>(records[0], 0);
}

}  // namespace larkspur::store
