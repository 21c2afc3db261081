// Bitcoin's fluff, which the lab can plug into a relay. Nothing is pushed or launched, every peer offers
// everything, and pools are compared only as a link opens.
#pragma once

#include "larkspur/settings.hpp"

namespace larkspur::lab {

// Each outbound peer gets a timer of its own, drawn from `delay`. Inbound peers share
// `Settings::public_delay`.
void plug_in_diffusion(Settings& settings, const Delay& delay);
// That delay, if relays with these settings diffuse.
std::optional<Delay> diffusion_delay(const Settings& settings);

}  // namespace larkspur::lab
