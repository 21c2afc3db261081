// A thread that has overflowed its stack has no room there for a signal's handler, so the process would die
// without its last words. While this exists, the thread that made it has a spare stack for handlers.
#pragma once

#include <array>
#include <csignal>
#include <memory>

namespace larkspur {

class SignalStack {
 public:
  SignalStack() {
    stack_t stack{};
    // A sanitizer brings its own.
    if (::sigaltstack(nullptr, &stack) != 0 || (stack.ss_flags & SS_DISABLE) == 0) return;
    memory_ = std::make_unique_for_overwrite<Memory>();
    stack = {.ss_sp = memory_->data(), .ss_size = memory_->size()};
    ::sigaltstack(&stack, nullptr);
  }
  ~SignalStack() {
    const stack_t none{.ss_flags = SS_DISABLE};
    if (memory_) ::sigaltstack(&none, nullptr);
  }

 private:
  using Memory = std::array<char, 64 << 10>;

  std::unique_ptr<Memory> memory_;
};

}  // namespace larkspur
