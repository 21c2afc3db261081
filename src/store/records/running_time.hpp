// How long the node has run, in all. It is read from the monotonic clock, and adds up across restarts.
//
// Time that the node can't vouch for is not counted, so a crash can only make it lag. It is kept as the name
// of an empty file, so counting needs no room on the disk.
#pragma once

#include "larkspur/protocol/time.hpp"
#include "store/disk/keyed_log.hpp"

namespace larkspur::store {

class RunningTime {
 public:
  static constexpr NumberedName kName{"outbox-clock-", 10};

  // The log's files are numbered by the running time at which they were begun.
  RunningTime(Folder& folder, KeyedLog& log, std::function<Time()> monotonic)
      : folder_(folder), log_(log), monotonic_(std::move(monotonic)), ran_before_(log.end().file) {
    for (const std::string& name : folder.list()) {
      const auto seconds = kName.number_in(name);
      if (!seconds || *seconds > INT32_MAX) continue;
      !saved_&& name == kName.of(*seconds) ? void(saved_ = static_cast<std::uint32_t>(*seconds))
                                           : folder.remove(name);
    }
    ran_before_ = std::max(ran_before_, saved_.value_or(0));
  }

  std::uint32_t seconds() const {
    return ran_before_ + static_cast<std::uint32_t>((monotonic_() - started_at_) / std::chrono::seconds(1));
  }

  // With the log's next batch. It needs no sync, since an older time errs on the safe side.
  void save() {
    const std::uint32_t now = seconds();
    if (saved_ ? now <= *saved_ : log_.files().empty() || folder_.space().available == 0) return;
    log_.afterwards([&folder = folder_, before = std::exchange(saved_, now), now] {
      before ? folder.rename(kName.of(*before), kName.of(now)) : void(folder.create(kName.of(now)));
    });
  }

 private:
  Folder& folder_;
  KeyedLog& log_;
  std::function<Time()> monotonic_;
  Time started_at_ = monotonic_();
  std::uint32_t ran_before_;
  std::optional<std::uint32_t> saved_;
};

}  // namespace larkspur::store
