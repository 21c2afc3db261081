// The estimators' figures for a terminal: a row for each, then the best with its confidence interval.
#pragma once

#include "lab/estimators/privacy.hpp"

namespace larkspur::lab {

std::string privacy_table(const Privacy& privacy);

}  // namespace larkspur::lab
