// A node that a signal ends says so in its log, since whoever started it may not keep its exit status.
#pragma once

namespace larkspur {

// The process still dies of the signal. One that is ignored, as under nohup, or that a sanitizer handles, is
// left alone. SIGKILL can't be caught, so a log that ends without a word points to that.
// An overflow of the stack is reported only for the calling thread.
void log_fatal_signals();

}  // namespace larkspur
