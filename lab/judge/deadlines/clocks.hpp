// Promises 1 and 2 as deadlines: for each acknowledgement, when its clocks run.
//
// A clock needs a source: the sender, present with its disk from start to deadline, or an honest node that
// had the transaction by the time the sender left and that stays connected. No clock outlasts the
// transaction, and none binds if the chain replaces that first. None runs while it is its payer's surplus
// (over_cap.hpp).
//
// What gets out while its sender is away has two ten-second clocks: one from then, and one from the return.
//
// A sender with a send proxy is a source only while Tor works (`tor_outages`), and its clocks start again
// after.
//
// A block that confirms the transaction ends no clock, but a node that takes it has the transaction. No
// ten-second clock starts again, on a sender's return, for a transaction that is settled by then.
//
// A reorganisation that leaves it unsettled again starts a new clock to all nodes, and so does each later
// return. So does the moment when the last full pool has room, since holders must have kept their backlog.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// Whoever is connected from `start` to `deadline` is bound by it.
struct Clock {
  Duration start{};
  Duration deadline{};
  bool binding = false;      // the run lasted, and the transaction was not replaced, until the deadline
  bool after_fault = false;  // a heal, restart or resume started it
};

// Every acknowledgement is a promise. That of a repeat starts no clock if the transaction has got out.
struct Promise {
  TxIndex submission = 0;
  TxIndex tx = 0;
  NodeIndex sender = 0;
  Duration acknowledged{};
  std::optional<Clock> to_most;  // 99% within 10 s
  std::vector<Clock> to_all;     // within 30 s of the acknowledgement and of each later return, in order
  std::string_view excuse;       // if none of those binds: why not
  bool at_return = false;        // it only adds the clock of the sender's return to an earlier promise
};

// In order of submission, but those `at_return` come last. Reads the streams, if any sender was ever away or
// repeated a payment.
std::vector<Promise> find_promises(const Evidence& evidence, Duration room_from = kForever);

}  // namespace larkspur::lab
