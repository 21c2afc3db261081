// Events to and from the rows that hold them.
#pragma once

#include "store/events/shop_rows.hpp"

namespace larkspur::store {

// Only a watch needs the trail: `payee`, `previous` and `reached`.
void append_event(const LoggedEvent& logged, bool has_trail, Bytes& out);
// Takes it from `rest`. Its cursor has only the `run`, as that is stored.
LoggedEvent take_event(const Chain& chain, ByteView& rest);
// Fills in all that follows an event's head: those of its trail, payment, height, count, hash and others that
// it has.
void read_event_details(const Chain& chain, ByteView details, bool has_trail, LoggedEvent& logged);

}  // namespace larkspur::store
