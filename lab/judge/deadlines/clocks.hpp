// Promises 1 and 2 as deadlines: for each acknowledgement, when its clocks run.
//
// A clock needs a source: the sender, present with its disk from start to deadline, or an honest node that
// had the transaction by the time the sender left and that stays connected. No clock outlasts the
// transaction, and none binds if the chain settles that first. None runs while its payer is over the cap.
//
// A reorganisation that leaves it unsettled again starts one more clock to all nodes, if some pool holds it.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// Whoever is connected from `start` to `deadline` is bound by it.
struct Clock {
  Duration start{};
  Duration deadline{};
  bool binding = false;      // the run lasted, and the transaction was unsettled, until the deadline
  bool after_fault = false;  // a heal, restart or resume started it
};

// Every acknowledgement is a promise, that of a duplicate too.
struct Promise {
  TxIndex submission = 0;
  TxIndex tx = 0;
  NodeIndex sender = 0;
  Duration acknowledged{};
  std::optional<Clock> to_most;  // 99% within 10 s
  std::vector<Clock> to_all;     // within 30 s of the acknowledgement and of each later return, in order
};

// In order of submission. Reads the streams, if any sender was ever away.
std::vector<Promise> find_promises(const Evidence& evidence);

}  // namespace larkspur::lab
