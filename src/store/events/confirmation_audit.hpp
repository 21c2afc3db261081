// Finds the sales whose last event is a `confirmed` that names a dropped block. An older release told no
// shop when a fork moved a sale, so a log is read through for those once. So is one that has missed a fork,
// and one whose dropped sales have no link to their last events. An event with no hash is always a suspect.
//
// Only the heights that the ledger keeps can be checked. Memory holds the suspects of one stream.
#pragma once

#include "store/events/event_log.hpp"
#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {

class ConfirmationAudit {
 public:
  static constexpr std::size_t kEventsAtOnce = 512;

  // Takes a step, and returns whether there is more to do.
  bool step(const EventLog& log, const DurableLedger& ledger,
            const std::function<void(StreamNumber, Fingerprint, std::uint64_t seq)>& found) {
    const std::uint64_t oldest = ledger.oldest_kept().value_or(UINT64_MAX);
    for (std::size_t done = 0; done < kEventsAtOnce && stream_ < log.stream_count(); ++done) {
      if (seq_ >= log.head(stream_).last) {
        for (const auto& [id, seq] : std::exchange(suspects_, {})) found(stream_, id, seq);
        ++stream_;
        seq_ = 0;
      } else if (const auto logged = log.at(stream_, ++seq_)) {
        const Event& event = logged->event;
        const bool is_stale = event.type == EventType::kConfirmed && event.height >= oldest &&
                              (!event.hash || event.hash != ledger.hash_at(event.height));
        is_stale ? void(suspects_[event.id.fingerprint()] = seq_)
                 : void(suspects_.erase(event.id.fingerprint()));
      } else {
        seq_ = std::max(seq_, logged.error().seq);
      }
    }
    return stream_ < log.stream_count();
  }

 private:
  StreamNumber stream_ = 0;
  std::uint64_t seq_ = 0;
  std::map<Fingerprint, std::uint64_t> suspects_;
};

}  // namespace larkspur::store
