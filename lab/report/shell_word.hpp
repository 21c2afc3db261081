// For the commands that the lab prints to be copied.
#pragma once

#include <string>

namespace larkspur::lab {

// Quoted, if a shell would otherwise read it as something else.
std::string shell_word(const std::string& word);

}  // namespace larkspur::lab
