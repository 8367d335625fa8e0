#include "car/path/echoes.h"

namespace sidelink::car {
namespace {

using enum Grade;

constexpr size_t kOpenMax = 16;

// One repair may fail by chance. After this many, a small echo is not enough.
constexpr int kFailedRepairsMax = 2;

// A padded sounding is dear, so the gap between those that fail doubles, this often.
constexpr int kDoublingsMax = 5;

}  // namespace

void Echoes::keep_only(std::span<const SiteId> in_reach, Instant now) {
  std::erase_if(records_, [&](const auto& each) { return std::ranges::count(in_reach, each.first) == 0; });
  for (const SiteId site : in_reach) {
    Record& record = records_.try_emplace(site, Record{.fell_at = now}).first->second;
    if (record.grade == kNone || now - record.graded <= 3 * kRoundGap) continue;
    if (std::exchange(record.grade, kNone) == kGood) record.fell_at = now;
  }
}

void Echoes::lower(SiteId site, Grade grade, Instant now) {
  if (record(site).grade <= grade) return;
  if (std::exchange(records_[site].grade, grade) == kGood) doubted_at_ = records_[site].fell_at = now;
}

void Echoes::note_sent(const Echo& echo) {
  // A receiver cannot say which of two answers to one probe has come, so the second proves no time.
  if (std::ranges::count(open_, echo.number, &Echo::number) > 0) {
    std::ranges::find(open_, echo.number, &Echo::number)->next = echo.next;
    return;
  }
  if (open_.size() == kOpenMax) open_.pop_front();
  open_.push_back(echo);
  if (!echo.padded) return;
  records_[echo.site].padded = echo.sent;
  ++records_[echo.site].padded_in_vain;
}

std::optional<Echoes::Echo> Echoes::note_arrival(uint16_t number, Instant arrived, Duration allowed,
                                                 Instant now) {
  const auto found = std::ranges::find(open_, number, &Echo::number);
  if (found == open_.end()) return {};
  const Echo echo = *found;
  open_.erase(found);
  const Duration took = arrived - echo.sent;
  if (echo.padded && took < allowed) note_carried(echo.site);
  const Grade shown = took >= kFrameDeadline                      ? kSlow
                      : took >= allowed || doubts_size(echo.site) ? kDoubtful
                                                                  : kGood;
  // Jitter alone makes many echoes doubtful, so only a slow one lowers a grade.
  if (shown == kSlow) lower(echo.site, kSlow, now);
  Record& record = records_[echo.site];
  record.grade = std::max(record.grade, shown);
  record.graded = now;
  return echo;
}

bool Echoes::note_searching(Instant as_of, Duration wait, Instant now) {
  bool lost = false;
  for (const Echo& echo : open_) {
    if (echo.next.site == kNoSite || echo.sent > as_of - wait || echo.sent < as_of - kRoundGap ||
        echo.sent < record(echo.site).graded)
      continue;
    lower(echo.site, kNone, now);
    lost = true;
  }
  return lost;
}

void Echoes::note_granted(SiteId site, FrameNumber frame, Instant now) {
  if (grants_.size() == kOpenMax) grants_.pop_front();
  grants_.push_back({static_cast<uint16_t>(frame), site, now});
}

void Echoes::note_repaired(uint16_t newest_frame, Instant due, Instant now) {
  for (; !grants_.empty() && static_cast<uint16_t>(newest_frame - grants_.front().frame) < UINT8_MAX;
       grants_.pop_front()) {
    if (grants_.front().frame == newest_frame) note_carried(grants_.front().site);
  }
  for (Grant& grant : grants_) {
    if (grant.at >= due || std::exchange(grant.missed, true) || grade(grant.site) == kNone) continue;
    lower(grant.site, kNone, now);
    records_[grant.site].carried = false;
    ++records_[grant.site].repairs_failed;
  }
}

void Echoes::note_refused_late(SiteId site) {
  std::erase_if(grants_, [&](const Grant& grant) { return grant.site == site && !grant.missed; });
  if (record(site).repairs_failed == 1) records_[site].repairs_failed = 0;
}

void Echoes::note_carried(SiteId site) {
  Record& record = records_[site];
  record.carried = true;
  record.repairs_failed = record.padded_in_vain = 0;
}

void Echoes::doubt_size(SiteId site) {
  records_[site].carried = false;
  records_[site].repairs_failed = kFailedRepairsMax;
}

bool Echoes::doubts_size(SiteId site) const {
  int failed = 0;
  for (const auto& [each, record] : records_) failed += record.repairs_failed;
  return failed >= kFailedRepairsMax && !record(site).carried;
}

bool Echoes::wants_padded(SiteId site, Instant now) const {
  const Record known = record(site);
  return known.grade == kDoubtful && doubts_size(site) &&
         now - known.padded >= kRoundGap * (1 << std::min(known.padded_in_vain, kDoublingsMax));
}

}  // namespace sidelink::car
