#include "lab/cluster/machine_record.hpp"

#include <fstream>

#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {
namespace {

struct Filer {
  void operator()(Launch& launch) const {
    if (record.lives.empty()) record.launch = std::move(launch);
    record.lives.emplace_back();
  }
  void operator()(Beat beat) const {
    MachineRecord::Life& life = record.lives.back();
    if (life.last_beat != Duration::min() && beat.at - life.last_beat > Stopwatch::kLongestStall) {
      life.pauses.push_back({life.last_beat, beat.at});
    }
    life.last_beat = beat.at;
  }
  void operator()(ClockReading reading) const { record.lives.back().readings.push_back(reading); }
  void operator()(Answered& answered) const {
    Answer& kept = record.answers[answered.submission];
    if (kept.sent != answered.answer.sent) kept.send(answered.answer.sent);
    kept.answered = answered.answer.answered;
    kept.refusal = std::move(answered.answer.refusal);
  }
  void operator()(ShareReport& report) const { record.lives.back().report = std::move(report); }
  void operator()(Failure& failure) const { record.lives.back().failure = std::move(failure.why); }
  void operator()(const Hearing& hearing) const {
    Settlements::Hearings& disks = record.heard[hearing.node];
    disks.resize(std::max(disks.size(), hearing.disk + 1));
    std::vector<Span>& blocks = disks[hearing.disk];
    blocks.resize(std::max<std::size_t>(blocks.size(), hearing.block));
    blocks.at(hearing.block - 1) = hearing.span;
  }
  void operator()(Witnessed& witnessed) const { record.witnessed.push_back(std::move(witnessed)); }
  void operator()(Told& told) const { record.told.push_back(std::move(told)); }

  MachineRecord& record;
};

}  // namespace

tl::expected<MachineRecord, std::string> MachineRecord::read(const std::filesystem::path& file) try {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(file, error);
  const auto bytes = std::make_shared<std::string>(error ? 0 : size, '\0');
  if (error || !std::ifstream(file, std::ios::binary).read(bytes->data(), std::ssize(*bytes))) {
    return tl::unexpected("can't read " + file.string());
  }
  MachineRecord record{.bytes = bytes};
  std::string_view left = *bytes;
  while (auto taken = take_entry(left)) {
    RecordEntry* entry = std::get_if<RecordEntry>(&*taken);
    if (record.lives.empty() && (entry == nullptr || !std::holds_alternative<Launch>(*entry))) break;
    if (entry != nullptr) std::visit(Filer{record}, *entry);
    if (const auto* step = std::get_if<PackedStep>(&*taken)) record.steps[step->node].push_back(*step);
    if (const auto* news = std::get_if<PieceOfNews>(&*taken)) record.news.push_back(news->bytes);
  }
  if (record.lives.empty()) return tl::unexpected(file.string() + " is not a record");
  record.whole_size = bytes->size() - left.size();
  return record;
} catch (const std::exception&) {
  return tl::unexpected(file.string() + " was made by another version of the lab");
}

void MachineRecord::recall(NodeIndex node, PoolHistory& history) const {
  const auto found = steps.find(node);
  if (found == steps.end()) return;
  std::vector<PoolHistory::Entry> entries;
  for (const PackedStep& step : found->second) history.repeat(step.unpack(launch.submissions, entries));
}

}  // namespace larkspur::lab
