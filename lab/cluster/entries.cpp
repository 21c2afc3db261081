#include "lab/cluster/entries.hpp"

#include <sys/utsname.h>
#include <unistd.h>
#include <xxhash.h>

#include <cereal/archives/portable_binary.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/map.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/utility.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <fstream>
#include <sstream>

namespace larkspur::lab {

// The fields that are stored.
void serialize(auto& archive, Hardware& it) { archive(it.processor, it.cores, it.memory_mib, it.kernel); }
void serialize(auto& archive, Launch& it) {
  archive(it.run, it.scenario, it.submissions, it.machine, it.unix_time_at_start, it.clock, it.hardware);
}
void serialize(auto& archive, Beat& it) { archive(it.at); }
void serialize(auto& archive, ClockReading& it) { archive(it.ahead, it.round_trip, it.at); }
void serialize(auto& archive, Answer& it) { archive(it.sent, it.answered, it.refusal); }
void serialize(auto& archive, Answered& it) { archive(it.submission, it.answer); }
void serialize(auto& archive, Failure& it) { archive(it.why); }
void serialize(auto& archive, Span& it) { archive(it.begin, it.end); }
void serialize(auto& archive, Traffic& it) { archive(it.sent, it.received, it.packets); }
void serialize(auto& archive, Percentiles& it) { archive(it.p50, it.p99, it.max); }
void serialize(auto& archive, ChildProcess::Usage& it) {
  archive(it.cpu_seconds, it.waited_seconds, it.private_mib);
}
void serialize(auto& archive, Witnessed& it) { archive(it.what, it.node, it.tx, it.at, it.detail); }
void serialize(auto& archive, Sighting& it) {
  archive(it.at, it.spy, it.from, it.phase, it.passed_to, it.launch, it.hops);
}
void serialize(auto& archive, Conditions& it) {
  archive(it.home_nodes, it.public_nodes, it.link_lateness, it.wallet_lateness, it.live_lag, it.disk_sync,
          it.busy, it.watched_live, it.examined, it.lab_cpu_seconds, it.seconds, it.footprint);
}
void serialize(auto& archive, Settling& it) { archive(it.in, it.dropped_by, it.confirmed); }
void serialize(auto& archive, Settlements& it) {
  archive(it.made, it.settled_in, it.confirmed, it.undone, it.reorganisations, it.unrelayed, it.turned_down,
          it.roster_changes);
}
void serialize(auto& archive, Hearing& it) { archive(it.node, it.disk, it.block, it.span); }
void serialize(auto& archive, ShopEvent& it) { archive(it.at, it.tx, it.disk, it.what); }
void serialize(auto& archive, Told& it) { archive(it.node, it.shop, it.cursor, it.event); }
void serialize(auto& archive, OutboundLink& it) { archive(it.peer, it.span); }
void serialize(auto& archive, Discovered& it) {
  archive(it.formed_after, it.peers, it.hops, it.peers_at_end);
}
void serialize(auto& archive, ShareReport& it) {
  archive(it.up_at, it.unsettled, it.conditions, it.traffic, it.fault_spans, it.finished, it.witnessed,
          it.sightings, it.settlements, it.discovered, it.shops_until);
}

namespace {

constexpr char kPoolStep = 'p', kNews = 'n', kOther = 'o';

struct Frame {
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;
};

std::uint32_t checksum_of(std::string_view body) {
  return static_cast<std::uint32_t>(XXH3_64bits(body.data(), body.size()));
}

std::string framed(const std::string& body) {
  const auto frame = std::bit_cast<std::array<char, sizeof(Frame)>>(
      Frame{static_cast<std::uint32_t>(body.size()), checksum_of(body)});
  return std::string(frame.begin(), frame.end()) + body;
}

// Seven bits a byte, with the sign in the lowest.
void put_number(std::string& out, std::int64_t number) {
  std::uint64_t bits = (static_cast<std::uint64_t>(number) << 1) ^ static_cast<std::uint64_t>(number >> 63);
  for (; bits >= 0x80; bits >>= 7) out += static_cast<char>(bits | 0x80);
  out += static_cast<char>(bits);
}

std::int64_t take_number(std::string_view& bytes) {
  std::uint64_t bits = 0;
  for (int shift = 0; shift < 64 && !bytes.empty(); shift += 7) {
    const auto byte = static_cast<std::uint8_t>(bytes.front());
    bytes.remove_prefix(1);
    bits |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  return static_cast<std::int64_t>((bits >> 1) ^ -(bits & 1));
}

// Entries come in batches, so most have the next `seq` and the same time as the one before. A step holds each
// entry's change of `tx`, and these flags for what else follows.
constexpr std::int64_t kHasTime = 1, kHasSeq = 2, kFlags = 4;

RecordEntry decode(std::string_view body) {
  std::istringstream in{std::string(body)};
  RecordEntry entry;
  cereal::PortableBinaryInputArchive{in}(entry);
  if (in.peek() != EOF) throw std::runtime_error("the entry has more fields");
  return entry;
}

}  // namespace

std::string encode(const RecordEntry& entry) {
  std::ostringstream body;
  body << kOther;
  cereal::PortableBinaryOutputArchive{body}(entry);
  return framed(body.str());
}

std::string encode(NodeIndex node, const PoolHistory::Step& step) {
  std::string body{kPoolStep};
  put_number(body, node);
  put_number(body, static_cast<std::int64_t>(step.kind));
  put_number(body, step.at.count());
  PoolHistory::Entry last{.tx = 0};
  for (const PoolHistory::Entry& entry : step.entries) {
    const std::int64_t flags =
        (entry.at != last.at ? kHasTime : 0) | (entry.seq != last.seq + 1 ? kHasSeq : 0);
    put_number(body, (std::int64_t{entry.tx} - last.tx) * kFlags + flags);
    if ((flags & kHasTime) != 0) put_number(body, (entry.at - last.at).count());
    if ((flags & kHasSeq) != 0) put_number(body, static_cast<std::int64_t>(entry.seq));
    last = entry;
  }
  return framed(body);
}

std::string encode(PieceOfNews news) { return framed(kNews + std::string(news.bytes)); }

PoolHistory::Step PackedStep::unpack(std::size_t submissions,
                                     std::vector<PoolHistory::Entry>& entries) const {
  std::string_view left = bytes;
  const auto kind = static_cast<PoolHistory::Step::Kind>(take_number(left));
  const Duration at{take_number(left)};
  entries.clear();
  for (PoolHistory::Entry entry{.tx = 0}; !left.empty();) {
    const std::int64_t number = take_number(left), flags = number & (kFlags - 1);
    entry.tx += static_cast<TxIndex>((number - flags) / kFlags);
    if ((flags & kHasTime) != 0) entry.at += Duration(take_number(left));
    entry.seq = (flags & kHasSeq) != 0 ? take_number(left) : entry.seq + 1;
    entries.push_back({entry.seq, entry.tx < submissions ? entry.tx : kUnknownTx, entry.at});
  }
  return {kind, at, entries};
}

std::optional<std::variant<RecordEntry, PackedStep, PieceOfNews>> take_entry(std::string_view& bytes) {
  Frame frame;
  if (bytes.size() <= sizeof frame) return std::nullopt;
  std::memcpy(static_cast<void*>(&frame), bytes.data(), sizeof frame);
  std::string_view body = bytes.substr(sizeof frame, frame.size);
  if (body.empty() || body.size() != frame.size || checksum_of(body) != frame.checksum) return std::nullopt;
  bytes.remove_prefix(sizeof frame + frame.size);
  if (body.front() == kNews) return PieceOfNews{body.substr(1)};
  if (body.front() != kPoolStep) return decode(body.substr(1));
  body.remove_prefix(1);
  const auto node = static_cast<NodeIndex>(take_number(body));
  return PackedStep{node, body};
}

Hardware Hardware::of_this_machine() {
  Hardware hardware{
      .cores = usable_cores(),
      .memory_mib = static_cast<std::size_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE) >> 20)};
  std::ifstream processors("/proc/cpuinfo");
  for (std::string line; hardware.processor.empty() && std::getline(processors, line);) {
    if (line.starts_with("model name")) hardware.processor = line.substr(line.find(": ") + 2);
  }
  if (utsname system{}; ::uname(&system) == 0) hardware.kernel = system.release;
  return hardware;
}

}  // namespace larkspur::lab
