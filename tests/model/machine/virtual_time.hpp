// Threads and clocks that a seed decides.
//
// The store syncs on threads of its own, and waits by real clocks. This program replaces the C library's
// calls for both. Threads take turns on one processor, in a random order, and give way only where they would
// wait. When all of them wait, time jumps to the first deadline. So a run is exactly repeatable, and idling
// is free. It can't show a data race: `make test-races` does that.
#pragma once

#include "larkspur/protocol/time.hpp"

namespace larkspur::model {

// No other thread may be running. `date` is the true time since the Unix epoch, and the wall clock is right.
void start_time(Duration date);
// Decides the order of threads, what `chance` draws, and the bytes that libsodium gives for random.
void seed_machine(std::uint64_t seed);
// Uniform in [0, bound).
std::uint64_t chance(std::uint64_t bound);
// The same, for the story. The node never draws on it, so a change to the node leaves a story as it was.
std::uint64_t choice(std::uint64_t bound);

Duration true_date();
void set_wall_clock_ahead(Duration ahead);
// The time passes, and no thread runs meanwhile.
void skip_time(Duration duration);
// The calling thread waits, and the others run.
void pause(Duration duration);

}  // namespace larkspur::model
