// The two things that a service and systemd tell each other. Both are a few lines of a stable protocol, so
// the node does not link libsystemd and all that comes with it.
#pragma once

#include <string_view>

namespace larkspur {

// As sd_notify(3), such as "READY=1". Does nothing unless systemd started the node.
void notify_systemd(std::string_view state);

// Whether standard error goes straight to the journal.
bool logs_to_journal();

}  // namespace larkspur
