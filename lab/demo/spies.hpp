// The demo's spies, and their guess at who sent each of the lab's payments.
//
// They blame the first honest node to show a payment to any of them, allowing for each link's delay. That
// needs no knowledge of the protocol, and can be made at once. lab/estimators has stronger guesses.
#pragma once

#include "lab/demo/logbook.hpp"
#include "lab/scenario/plan/tx_directory.hpp"
#include "larkspur/protocol/messages.hpp"

namespace larkspur::lab {

// For the logbook's thread only.
class Spies final : private TxDirectory {
 public:
  // They listen for this many of the newest payments, and are scored on that many.
  static constexpr std::size_t kMostFollowed = 2000;
  static constexpr std::size_t kMostScored = 200;

  struct Score {
    std::size_t guesses = 0;
    std::size_t right = 0;
  };

  Spies(const Plan& plan, Logbook& logbook) : plan_(plan), logbook_(logbook) {}

  void heard(Duration at, NodeIndex spy, NodeIndex from, const wire::Message& message);
  Score score() const;

 private:
  // An index is a place in `Logbook::all_sent`.
  TxIndex find(const TxId& id) const override;
  TxIndex first(ShortId id) const override;
  bool shared(ShortId /*id*/) const override { return false; }
  TxIndex newest(const std::function<bool(const TxId&)>& matches) const;

  const Plan& plan_;
  Logbook& logbook_;
};

}  // namespace larkspur::lab
