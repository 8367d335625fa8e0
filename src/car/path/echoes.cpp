#include "car/path/echoes.h"

namespace sidelink::car {
namespace {

using enum Grade;

constexpr size_t kOpenMax = 16;

// One repair may fail by chance. After this many, or if no other soon follows it, a small echo is not enough.
constexpr int kFailedRepairsMax = 2;

// A padded sounding is dear, so the gap between those that fail doubles, this often.
constexpr int kDoublingsMax = 5;

// A relay that has lost repairs may pass it all the same, so it waits this long if it is not needed.
constexpr Duration kUnneededGap = 8s;

}  // namespace

bool Echoes::fails_repairs(SiteId site) const { return record(site).repairs_failed >= kFailedRepairsMax; }

Grade Echoes::grade(SiteId site) const {
  return std::min(record(site).grade, fails_repairs(site) ? kSlow : kGood);
}

void Echoes::keep_only(std::span<const SiteId> in_reach, Instant now) {
  std::erase_if(records_, [&](const auto& each) { return std::ranges::count(in_reach, each.first) == 0; });
  for (const SiteId site : in_reach) {
    Record& record = records_.try_emplace(site, Record{.fell_at = now}).first->second;
    if (record.repairs_failed == 1 && now - record.repair_failed_at > kRoundGap) doubt_size(site, now);
    const Duration life = 3 * kRoundGap + (fails_repairs(site) ? kFailingTryGapMax : 0us);
    if (record.grade == kNone || now - record.graded <= life) continue;
    if (std::exchange(record.grade, kNone) == kGood) record.fell_at = now;
  }
}

void Echoes::lower(SiteId site, Grade grade, Instant now) {
  if (record(site).grade <= grade) return;
  if (std::exchange(records_[site].grade, grade) == kGood) doubted_at_ = records_[site].fell_at = now;
}

// Echoes that are under way together fail together.
void Echoes::note_failed(SiteId site, Instant sent, Grade shown, Instant now) {
  const Record known = record(site);
  if (known.grade != kShaken || sent > known.fell_at + kAnswerWait)
    lower(site, known.grade == kGood ? kShaken : shown, now);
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

  ++records_[echo.site].padded_in_vain;
  if (doubts_size(echo.site, echo.sent)) doubt_size(echo.site, echo.sent);
}

std::optional<Echoes::Echo> Echoes::note_arrival(uint16_t number, Instant arrived, Duration allowed,
                                                 Instant now) {
  const auto found = std::ranges::find(open_, number, &Echo::number);
  if (found == open_.end()) return {};
  const Echo echo = *found;
  open_.erase(found);
  const Duration took = arrived - echo.sent;
  if (echo.padded && took < allowed) note_carried(echo.site);
  if (echo.padded && took >= kFrameDeadline) note_repair_failed(echo.site, now);
  if (echo.padded && took >= allowed) return echo;
  const Grade shown = took >= kFrameDeadline                           ? kSlow
                      : took >= allowed || doubts_size(echo.site, now) ? kDoubtful
                                                                       : kGood;
  // Jitter alone makes many echoes doubtful, so only a slow one lowers a grade.
  if (shown == kSlow) note_failed(echo.site, echo.sent, kSlow, now);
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
    note_failed(echo.site, echo.sent, kNone, now);
    lost = true;
  }
  return lost;
}

void Echoes::note_granted(SiteId site, FrameNumber frame, Instant now) {
  if (grants_.size() == kOpenMax) grants_.pop_front();
  grants_.push_back({frame, site, now});
}

std::optional<SiteId> Echoes::note_repaired(uint16_t newest_frame, Instant due, Instant now) {
  // Its 16 bits may be of any age, so they say nothing until they name a grant.
  for (const Grant& grant : grants_) {
    if (static_cast<uint16_t>(grant.frame) == newest_frame) repaired_ = grant.frame;
  }
  for (const Grant& grant : grants_) {
    if (grant.frame != repaired_) continue;
    note_carried(grant.site);
    records_[grant.site].lost_repair_at = kLongAgo;
  }
  if (repaired_)
    std::erase_if(grants_, [&](const Grant& grant) { return wire::ahead(grant.frame, *repaired_) <= 0; });
  std::optional<SiteId> site;
  for (Grant& grant : grants_) {
    if (grant.at >= due || std::exchange(grant.missed, true)) continue;
    // The last failure may have been mended since, as by a new address.
    if (grant.at < record(grant.site).repair_failed_at + kSummonsGap / 2 && !record(grant.site).carried)
      continue;
    note_repair_failed(site.emplace(grant.site), now);
    records_[grant.site].lost_repair_at = now;
  }
  return site;
}

void Echoes::note_repair_failed(SiteId site, Instant now) {
  Record& record = records_[site];
  record.carried = false;
  record.repair_failed_at = now;
  ++record.repairs_failed;
  if (doubts_size(site, now)) doubt_size(site, now);
}

void Echoes::excuse_repairs(SiteId site) {
  std::erase_if(grants_, [&](const Grant& grant) { return grant.site == site; });
  if (records_.contains(site) && records_[site].padded_in_vain == 0) records_[site].repairs_failed = 0;
}

void Echoes::excuse_handoff() {
  while (!grants_.empty()) excuse_repairs(grants_.front().site);
}

void Echoes::note_carried(SiteId site) {
  Record& record = records_[site];
  record.carried = true;
  record.repairs_failed = record.padded_in_vain = 0;
}

void Echoes::doubt_size(SiteId site, Instant now) {
  records_[site].repair_failed_at = now;
  records_[site].carried = false;
  records_[site].repairs_failed = kFailedRepairsMax;
}

bool Echoes::doubts_size(SiteId site, Instant now) const {
  int failed = 0;
  for (const auto& [each, record] : records_)
    if (each == site || now - record.repair_failed_at < 2 * kFailoverMax) failed += record.repairs_failed;
  return failed >= kFailedRepairsMax && !record(site).carried;
}

Instant Echoes::padded_due(SiteId site, bool needed, bool pressing, Instant now) const {
  const Record known = record(site);
  if (known.grade < kDoubtful || grade(site) > kDoubtful || !doubts_size(site, now)) return kNever;
  const Duration gap = kRoundGap * (1 << std::min(known.padded_in_vain, pressing ? 1 : kDoublingsMax));
  return known.repair_failed_at + std::max(gap, needed ? 0us : kUnneededGap);
}

}  // namespace sidelink::car
