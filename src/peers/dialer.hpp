// Keeps a node's outbound slots filled from a fixed list of addresses. It is a pure state machine.
//
// The first candidates, one for each slot, are the *primaries*, and the rest are *backups*. A backup that
// fails goes to the back of the line. A primary is redialled even while a backup has its slot, and takes the
// slot back. Otherwise the two sides of a long partition would refill their slots and never meet again.
#pragma once

#include "larkspur/protocol/time.hpp"

namespace larkspur {

class Dialer {
 public:
  // An index into the shell's list of addresses.
  using Candidate = std::size_t;

  // The shell gives up on an attempt once its connection, or its handshake, has taken this long.
  static constexpr Duration kDialTimeout = std::chrono::seconds(2);

  Dialer(std::size_t candidates, std::size_t slots);

  // This many links seem to be dead, so backups are dialled for their slots too. The shell closes one of them
  // before it reports `connected`, if the slots are `full`.
  void set_replaceable(std::size_t links) { replaceable_ = links; }
  bool full() const { return connected_ >= slots_; }

  // The next candidate to dial now. Every attempt ends in `closed`, or in `connected` once the far end has
  // admitted us.
  std::optional<Candidate> poll_dial(Time now);
  // False for a backup if the slots filled in the meantime: the shell then closes the link, and reports
  // nothing more.
  [[nodiscard]] bool connected(Time now, Candidate candidate);
  // An attempt failed, or a link ended. A peer that misbehaved is left alone for longer.
  void closed(Time now, Candidate candidate, bool misbehaved);
  // A backup whose slot a primary has taken back. The shell closes the link, and reports nothing more.
  std::optional<Candidate> poll_surplus();
  // When `poll_dial`, having returned nothing, may have something again.
  Time deadline() const;

 private:
  enum class State : std::uint8_t { kIdle, kDialling, kConnected };
  struct Record {
    State state = State::kIdle;
    std::uint8_t failures = 0;  // in a row
    Time connected_at{};
    Time not_before = kLongAgo;
  };

  std::optional<Candidate> next_in_line() const;

  std::vector<Record> records_;
  std::size_t slots_;
  std::size_t connected_ = 0;
  std::size_t replaceable_ = 0;
  std::size_t dialling_ = 0;
  bool struggling_ = false;  // the last attempt failed
};

}  // namespace larkspur
