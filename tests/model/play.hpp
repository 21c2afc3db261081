// Plays a script to a new node, through all its lives, and checks its answers.
#pragma once

#include "tests/model/script.hpp"
#include "tests/model/transcript.hpp"

namespace larkspur::model {

Transcript play(const Script& script, bool printed);

}  // namespace larkspur::model
