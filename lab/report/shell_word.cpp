#include "lab/report/shell_word.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cstring>

namespace larkspur::lab {

std::string shell_word(const std::string& word) {
  const auto plain = [](unsigned char letter) {
    return std::isalnum(letter) || std::strchr("_-+=./:,", letter);
  };
  return std::ranges::all_of(word, plain) ? word : "'" + boost::replace_all_copy(word, "'", "'\\''") + "'";
}

}  // namespace larkspur::lab
