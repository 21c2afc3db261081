#include "lab/adversary/search/sabotage.hpp"

#include <fmt/format.h>

namespace larkspur::lab {
namespace {

using Edit = Treatment::Edit;

// The delays lie just inside and well outside each of a node's timers.
Treatment decode_treatment(std::uint8_t byte) {
  constexpr std::array kEdits{Edit::kNone, Edit::kNone, Edit::kThin, Edit::kEmpty, Edit::kFalsify};
  constexpr std::array<Duration, 12> kDelays{0ms,   0ms,   0ms,   0ms, 0ms, 180ms,
                                             330ms, 600ms, 900ms, 2s,  4s,  Treatment::kNeverSent};
  return {kEdits[byte % kEdits.size()], kDelays[byte / kEdits.size() % kDelays.size()]};
}

std::string describe_treatment(Treatment treatment) {
  if (treatment.delay == Treatment::kNeverSent) return "never sent";
  constexpr std::array kWords{"true", "thinned", "empty", "false"};
  return fmt::format("{} and {} ms late", kWords[static_cast<std::size_t>(treatment.edit)],
                     treatment.delay / 1ms);
}

}  // namespace

Sabotage Sabotage::decode(std::span<const std::uint8_t, kBytes> bytes) {
  return {.pushes = decode_treatment(bytes[0]),
          .offers = decode_treatment(bytes[1]),
          .answers = decode_treatment(bytes[2]),
          .tallies = decode_treatment(bytes[3]),
          .pages = decode_treatment(bytes[4]),
          .stems = static_cast<Stems>(bytes[5] % 3),
          .dates = static_cast<Dates>(bytes[5] / 12 % 3),
          .claims_to_be_near = bytes[5] / 3 % 4 != 0,
          .claims_to_be_full = bytes[5] >= 224};
}

// Each way of not answering has its own harm. A quick end keeps the peer's window wide, so it asks for much.
// A late one holds each claim for all of its time, and is still not overdue. No end at all holds up the
// peer's round of tallies.
Sabotage Sabotage::withholding(const Settings& settings, Random& random) {
  const std::array<Duration, 3> delays{tuning::kLongestQueue * 9 / 10, settings.request_timeout,
                                       Treatment::kNeverSent};
  return {.pushes = {Edit::kFalsify},
          .answers = {Edit::kEmpty, delays[random.below(delays.size())]},
          .dates = Dates::kFast,
          .claims_to_be_near = true};
}

// It pushes just enough, and just soon enough, to keep its share. A true offer tells a sender that its
// payment is out, which makes it patient. So only one link in four gets those, and has its requests sat on.
Sabotage Sabotage::delaying(const Settings& settings, Random& random) {
  return {.pushes = {Edit::kThin, settings.grace},
          .offers = {random.below(4) == 0 ? Edit::kNone : Edit::kFalsify},
          .answers = {Edit::kEmpty, settings.request_timeout},
          .tallies = {Edit::kEmpty},
          .stems = Stems::kSwallowed,
          .dates = Dates::kFast,
          .claims_to_be_near = true};
}

std::string Sabotage::describe() const {
  constexpr std::array kStems{"relayed", "swallowed", "echoed"};
  constexpr std::array kDates{"", "; watermarks fast", "; watermarks slow"};
  return fmt::format("pushes {}; offers {}; answers {}; tallies {}; pages {}; stems {}{}{}{}",
                     describe_treatment(pushes), describe_treatment(offers), describe_treatment(answers),
                     describe_treatment(tallies), describe_treatment(pages),
                     kStems[static_cast<std::size_t>(stems)], kDates[static_cast<std::size_t>(dates)],
                     claims_to_be_near ? "; claims to be near" : "",
                     claims_to_be_full ? "; claims to be full" : "");
}

}  // namespace larkspur::lab
