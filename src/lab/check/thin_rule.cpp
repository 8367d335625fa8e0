#include "lab/check/thin_rule.h"

#include <fmt/core.h>

#include <map>

#include "lab/record/least_rate.h"

namespace sidelink::lab::check {
namespace {

bool said_thin(const Convoy& convoy, CarId car, Instant from, Instant until) {
  return std::ranges::any_of(convoy.all<record::SaidThin>(), [&](const record::SaidThin& said) {
    return said.car == car && from <= said.at && said.at <= until;
  });
}

// A handshake tells a car all that there is, unless the run has limits, which it fetches by heartbeats. It
// may try the next relay as often as a stream may fail over.
void check_spending(const record::RunInfo& run, const Stream& stream, const std::string& what,
                    Findings& findings) {
  constexpr Duration kQuestionGapMin = 2s;
  const int64_t questions_max = (stream.frames.back().deadline() - stream.first_capture()) / kQuestionGapMin;
  constexpr int64_t kForSettings = 9;  // three for each of a run's three versions
  const std::map<record::CellularKind, int64_t> allowed{
      {record::CellularKind::kHandshake, questions_max},
      {record::CellularKind::kHeartbeat, run.limits.any() ? questions_max + kForSettings : 0}};
  std::map<std::tuple<CarId, record::Direction, record::CellularKind>, int64_t> counts;
  for (const record::MeteredDatagram* each : stream.cellular) {
    if (!allowed.contains(each->kind) ||
        ++counts[{each->car, each->direction, each->kind}] > allowed.at(each->kind))
      return findings.violate(kThinSpent, each->at,
                              what + ", and yet it used cellular for more than to hear of revocations");
  }
}

}  // namespace

bool says_thin(const Convoy& convoy, const Stream& stream) {
  return said_thin(convoy, stream.sender, stream.first_capture(), stream.frames.back().deadline());
}

void check_thin(const Convoy& convoy, const Stream& stream, Findings& findings) {
  const Instant at = stream.first_capture();
  const double rate = convoy.group().video_bytes_per_s;
  const std::string what =
      fmt::format("the stream of {} has no repairs at {:g} Mbps", convoy.name_of(stream.sender), rate * 8e-6);
  if (std::round(rate) >=
      record::least_bytes_per_s_max(convoy.group().overhead_bytes, convoy.run().budget_share))
    return findings.violate(kNotSoThin, at, what + ", which can pay for a repair path");
  findings.set_aside(kTooThin, at, what + ", which cannot pay for a repair path");
  check_spending(convoy.run(), stream, what, findings);
  for (const Viewing& viewing : stream.viewings) {
    if (viewing.first_shown != kNever &&
        !said_thin(convoy, viewing.receiver, viewing.from, viewing.first_shown))
      findings.violate(kThinUnsaid, viewing.first_shown,
                       fmt::format("{}, and {} did not say so", what, convoy.name_of(viewing.receiver)));
  }
}

}  // namespace sidelink::lab::check
