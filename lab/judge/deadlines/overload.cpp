#include "lab/judge/deadlines/overload.hpp"

#include <algorithm>

namespace larkspur::lab {

std::vector<Span> overloads(std::vector<Payload> payloads, const LineSchedule& line,
                            double Bandwidth::* direction, Duration tolerated) {
  std::ranges::sort(payloads, {}, &Payload::at);
  std::vector<Span> spans;
  for (auto next = payloads.begin(); next != payloads.end();) {
    Span busy{next->at, next->at};
    for (double bits = 0; next != payloads.end() && next->at <= busy.end; ++next) {
      bits += 8 * static_cast<double>(next->bytes);
      busy.end = carried_by(line, direction, busy.begin, bits);
    }
    if (busy.end - busy.begin > tolerated) spans.push_back(busy);
  }
  return spans;
}

bool any_touches(const std::vector<Span>& spans, Duration first, Duration last) {
  return std::ranges::any_of(spans, [&](const Span& span) { return span.touches(first, last); });
}

}  // namespace larkspur::lab
