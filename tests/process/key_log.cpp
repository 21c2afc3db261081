// Preloaded into a node, it appends each link's header and key to $KEY_LOG, so that a test can read a
// capture.
#include <dlfcn.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace {

constexpr int kHeaderSize = 24;
constexpr int kKeySize = 32;

int start_and_log(const char* name, void* state, const unsigned char* header, const unsigned char* key) {
  using Start = int (*)(void*, const unsigned char*, const unsigned char*);
  const int result = reinterpret_cast<Start>(dlsym(RTLD_NEXT, name))(state, header, key);
  std::array<unsigned char, kHeaderSize + kKeySize> record{};
  std::copy_n(key, kKeySize, std::copy_n(header, kHeaderSize, record.begin()));
  static const int file = open(std::getenv("KEY_LOG"), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (write(file, record.data(), record.size()) < 0) std::abort();
  return result;
}

}  // namespace

extern "C" int crypto_secretstream_xchacha20poly1305_init_push(void* state, unsigned char* header,
                                                               const unsigned char* key) {
  return start_and_log(__func__, state, header, key);
}

extern "C" int crypto_secretstream_xchacha20poly1305_init_pull(void* state, const unsigned char* header,
                                                               const unsigned char* key) {
  return start_and_log(__func__, state, header, key);
}
