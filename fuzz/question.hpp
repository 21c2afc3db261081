// Which messages call for an answer.
#pragma once

#include "larkspur/protocol/messages.hpp"

namespace larkspur::fuzz {

inline bool is_question(const wire::Message& message) {
  return std::holds_alternative<wire::Request>(message) || std::holds_alternative<wire::GetTally>(message) ||
         std::holds_alternative<wire::Itemize>(message);
}

}  // namespace larkspur::fuzz
