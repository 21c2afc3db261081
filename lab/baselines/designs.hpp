// The protocols that the lab can run, and the [protocol] keys that choose and adjust them.
//
//   default     the released node's
//   textbook    Dandelion++ as in the paper, with Bitcoin's fluff
//   diffusion   Bitcoin's fluff alone
//   no-stem     the default's fluff alone
#pragma once

#include <tl/expected.hpp>
#include "relay/boundary/protocol_keys.hpp"

namespace larkspur::lab {

// Starts from the protocol that the key `design` names, and then applies the other keys. It takes every key
// of `make_settings` at any value, and also those that docs/scenario-format.md lists for the baselines.
tl::expected<Settings, BadSetting> make_lab_settings(const ProtocolKeys& keys);

}  // namespace larkspur::lab
