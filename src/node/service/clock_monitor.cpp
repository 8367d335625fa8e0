#include "node/service/clock_monitor.h"

#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "base/calendar.h"

namespace sidelink::node {
namespace {

constexpr Duration kLogGap = 1min;

}  // namespace

std::string text_of(WallTime time) {
  return absl::FormatTime("%F %T UTC", absl::FromUnixSeconds(time.time_since_epoch().count()),
                          absl::UTCTimeZone());
}

void ClockMonitor::look(WallTime wall, std::optional<std::chrono::seconds> error, const wire::Credential& own,
                        const wire::Trust& trust, Instant now) {
  error_ = error.value_or(0s);
  Finding finding = Finding::kNone;
  trouble_.clear();
  if (wall > own.expiry + wire::kExpiryGrace) {
    finding = Finding::kPastExpiry;
    trouble_ = fmt::format("its clock reads {}, and its credential expired on {}; set the clock, or renew it",
                           text_of(wall), text_of(own.expiry));
  } else if (!is_set(wall)) {
    finding = Finding::kUnset;
    trouble_ = fmt::format("its clock is not set: it reads {}", text_of(wall));
  } else if (std::chrono::abs(error_) > kClockWrongBeyond) {
    finding = Finding::kWrong;
    trouble_ = fmt::format("its clock is wrong: it reads {}, and others agree on {}", text_of(wall),
                           text_of(wall - error_));
  }
  if (std::exchange(finding_, finding) != finding) {
    finding == Finding::kNone ? spdlog::info("its clock is right again") : spdlog::warn("{}", trouble_);
  }

  const wire::Trust::Expired expired = trust.expired();
  if (std::exchange(refusals_, expired.refusals) >= expired.refusals || now - refusal_logged_ < kLogGap)
    return;
  refusal_logged_ = now;
  spdlog::warn("refused {} {}, whose credential expired on {}; this machine's clock reads {}",
               name_of(expired.last.role), expired.last.id, text_of(expired.last.expiry), text_of(wall));
}

void ClockMonitor::look_at_cars(uint64_t sessions, CarId last, Instant now) {
  if (sessions == sessions_ || now - car_logged_ < kLogGap) return;
  sessions_ = sessions;
  car_logged_ = now;
  spdlog::warn("car {} has a wrong clock; it dates its bytes by other clocks", raw(last));
}

void ClockMonitor::add_metrics(Metrics& out) const {
  out.gauge("clock_wrong", "Whether the wall clock is unset, outvoted, or past the credential's expiry",
            !trouble_.empty());
  out.gauge("clock_error_seconds", "How far it is ahead of the time that other clocks agree on",
            error_.count());
  out.counter("expired_credentials", "Genuine credentials refused as expired by this clock", refusals_);
}

}  // namespace sidelink::node
