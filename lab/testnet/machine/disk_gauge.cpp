#include "lab/testnet/machine/disk_gauge.hpp"

#include <fcntl.h>
#include <unistd.h>

namespace larkspur::lab {

DiskGauge::DiskGauge(const std::filesystem::path& file)
    : thread_([this, file](const std::stop_token& stop) {
        const int descriptor = ::open(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
        while (!stop.stop_requested()) {
          const auto began = Clock::now();
          if (::write(descriptor, ".", 1) != 1 || ::fdatasync(descriptor) != 0) break;
          sync_times_.add(Clock::now() - began);
          std::this_thread::sleep_for(std::chrono::milliseconds(100));
        }
        ::close(descriptor);
      }) {}

}  // namespace larkspur::lab
