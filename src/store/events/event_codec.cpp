#include "store/events/event_codec.hpp"

namespace larkspur::store {
namespace {

struct EventHead {
  TxId id;
  std::int64_t at_ms = 0;
  std::uint32_t run = 0;
  std::uint32_t details = 0;  // their size
  EventType type = EventType::kStart;
  bool has_trail = false;
  bool awaited = false;

  static void fields(auto& self, const auto& visit) {
    visit(self.id, self.at_ms, self.run, self.details, self.type, self.has_trail, self.awaited);
  }
};

bool has_height(EventType type) {
  return type == EventType::kConfirmed || type == EventType::kGap || type == EventType::kLateKey;
}

void transfer_trail(auto& archive, auto& logged) {
  archive.copy(logged.reached);
  if (logged.event.type == EventType::kGap) return;
  archive.copy(logged.event.previous);
  archive.copy(logged.event.payee);
}

}  // namespace

void append_event(const LoggedEvent& logged, bool has_trail, Bytes& out) {
  const Event& event = logged.event;
  codec::Writer details;
  details.bytes.reserve(2 * sizeof(EventHead) + (event.payment ? event.payment->size() : 0));
  if (has_trail) transfer_trail(details, logged);
  if (event.payment) details.append(event.payment->bytes());
  if (has_height(event.type)) details.copy(event.height);
  if (event.type == EventType::kGap) details.copy(event.count);
  if (event.hash) details.copy(*event.hash);
  for (const TxId& other : event.others) details.copy(other);

  const auto size = static_cast<std::uint32_t>(details.bytes.size());
  const EventHead head{event.id, logged.at_ms, logged.cursor.run, size, event.type, has_trail, event.awaited};
  codec::Writer all{std::move(out)};
  codec::transfer(all, head);
  all.append(details.bytes);
  out = std::move(all.bytes);
}

LoggedEvent take_event(const Chain& chain, ByteView& rest) {
  EventHead head;
  const auto after = decode_fields(rest, head);
  if (!after || after->size() < head.details || head.type > EventType::kPledged)
    throw DamagedTables("an event makes no sense");
  LoggedEvent logged{
      {.run = head.run}, head.at_ms, {.type = head.type, .id = head.id, .awaited = head.awaited}};
  read_event_details(chain, after->first(head.details), head.has_trail, logged);
  rest = after->subspan(head.details);
  return logged;
}

void read_event_details(const Chain& chain, ByteView details, bool has_trail, LoggedEvent& logged) {
  Event& event = logged.event;
  codec::Reader fields{details};
  const ByteView& rest = fields.rest;
  if (has_trail) transfer_trail(fields, logged);
  if (event.type == EventType::kSeen) event.payment.emplace(chain, Bytes(rest.begin(), rest.end()));
  if (has_height(event.type)) fields.copy(event.height);
  if (event.type == EventType::kGap) fields.copy(event.count);
  if (event.type == EventType::kConfirmed && !rest.empty()) fields.copy(event.hash.emplace());
  while (!event.payment && fields.sound && !rest.empty()) fields.copy(event.others.emplace_back());
}

}  // namespace larkspur::store
