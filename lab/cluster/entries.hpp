// The entries of a machine's record, to and from bytes.
//
// A record is a log that only grows. Each entry has a length and a checksum, so whatever a power loss tears
// off the end is found and left out. Pool steps take 3 to 4 bytes for a delivery, and the chain's news 8 for
// a payment.
#pragma once

#include <variant>

#include "lab/cluster/clock_exchange.hpp"
#include "lab/testnet/clients/share.hpp"

namespace larkspur::lab {

struct Hardware {
  std::string processor;
  std::size_t cores = 0;
  std::size_t memory_mib = 0;
  std::string kernel;

  static Hardware of_this_machine();
};

// The first entry of each lab that runs on the machine.
struct Launch {
  std::uint64_t run = 0;
  std::string scenario;         // as TOML, with the number of machines
  std::size_t submissions = 0;  // of its plan, which another version of the lab may draw otherwise
  std::size_t machine = 0;
  Duration unix_time_at_start{};
  ClockReading clock;  // by which all the record's times are corrected
  Hardware hardware;
};

// The lab was running.
struct Beat {
  Duration at{};
};

// Of a wallet's latest try. The earlier ones have their own entries.
struct Answered {
  TxIndex submission = 0;
  Answer answer;
};

// A `PoolHistory::Step`, still packed. It points into the bytes that it was read from.
struct PackedStep {
  NodeIndex node = 0;
  std::string_view bytes;

  // The step points into `entries`. A transaction that the plan doesn't have becomes unknown.
  PoolHistory::Step unpack(std::size_t submissions, std::vector<PoolHistory::Entry>& entries) const;
};

// The next piece of machine 0's bulletin. It points into the bytes that it was read from.
struct PieceOfNews {
  std::string_view bytes;
};

// Why the lab gave up.
struct Failure {
  std::string why;
};

using RecordEntry =
    std::variant<Launch, Beat, ClockReading, Answered, ShareReport, Failure, Hearing, Witnessed, Told>;

std::string encode(const RecordEntry& entry);
std::string encode(NodeIndex node, const PoolHistory::Step& step);
std::string encode(PieceOfNews news);
// Takes an entry off the front. Nothing, and takes nothing, unless a whole one is there. Throws if
// a whole one has other fields, as from another version of the lab.
std::optional<std::variant<RecordEntry, PackedStep, PieceOfNews>> take_entry(std::string_view& bytes);

}  // namespace larkspur::lab
