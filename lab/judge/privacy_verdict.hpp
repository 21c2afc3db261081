// The fifth promise. It is about a share of many senders, so a run with too few, or with more spies than
// promised, is measured and not judged. Senders with a send proxy are a kind of their own.
#pragma once

#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

// Adds violations, and notes in the result what was not judged and why.
void judge_privacy(const Plan& plan, Result& result);

}  // namespace larkspur::lab
