// What a sender knows of its ways to one receiver. The only evidence is an echo: a probe and its answer that
// have made the whole trip through one relay, or failed to. A repair that is lost or late is a failed echo.
// This keeps the evidence and ranks the relays by it. It sends nothing.
#pragma once

#include <deque>
#include <map>

#include "car/path/timing.h"
#include "wire/cellular.h"

namespace sidelink::car {

// From worst to best.
enum class Grade : uint8_t {
  kNone,      // the last echo failed, or there has been none lately
  kSlow,      // it took a frame's whole time, or the relay fails repairs
  kDoubtful,  // it was quicker, but repairs are not known to be in time, or the relay is unfit
  kShaken,    // it was good, and one echo has failed since, as any may by chance
  kGood,
};

// Where a receiver is to leave its next probe, and from when a call should find it.
struct Appointment {
  SiteId site = kNoSite;
  Instant due = kNever;
};

class Echoes {
 public:
  // An answer or a sounding, whose arrival the receiver will report.
  struct Echo {
    uint16_t number = 0;
    SiteId site{};
    Instant sent;
    bool padded = false;  // to a packet's size
    Appointment next;     // none in a sounding
  };

  Grade grade(SiteId site) const;
  bool fails_repairs(SiteId site) const;
  bool was_sounded_in_vain(SiteId site) const { return record(site).padded_in_vain > 0; }
  Instant fell_at(SiteId site) const { return record(site).fell_at; }  // from good, or when it came in reach
  Instant failed_repair_at(SiteId site) const { return record(site).repair_failed_at; }  // or sounding
  // When its last repair was missed, or kLongAgo if that came.
  Instant lost_repair_at(SiteId site) const { return record(site).lost_repair_at; }
  Instant doubted_at() const { return doubted_at_; }  // a good way last failed

  void keep_only(std::span<const SiteId> in_reach, Instant now);  // and forgets grades that are stale
  void lower(SiteId site, Grade grade, Instant now);
  void note_failed(SiteId site, Instant sent, Grade shown, Instant now);

  void note_sent(const Echo& echo);
  // Its requests leave `allowed` for a repair. Gives the echo, unless it was reported before.
  std::optional<Echo> note_arrival(uint16_t number, Instant arrived, Duration allowed, Instant now);
  // A routine probe has come. The report of a good way's answer may give way to a repair's, and need not
  // come.
  void note_probe(SiteId site, Instant now) { records_[site].graded = now; }
  // The receiver had no path at that time. True if that shows an answer to be lost.
  bool note_searching(Instant as_of, Duration wait, Instant now);

  void note_granted(SiteId site, FrameNumber frame, Instant now);
  // Feedback names its newest repaired frame. Those granted before `due` should have come, and this gives the
  // relay of one that is newly missed.
  std::optional<SiteId> note_repaired(uint16_t newest_frame, Instant due, Instant now);
  void excuse_repairs(SiteId site);  // the missing ones had another cause
  void excuse_handoff();
  void doubt_size(SiteId site, Instant now);
  // When a padded sounding should next go that way. One that is `pressing` waits two rounds at most.
  Instant padded_due(SiteId site, bool needed, bool pressing, Instant now) const;

 private:
  struct Record {
    Grade grade = Grade::kNone;
    Instant graded = kLongAgo;
    Instant fell_at = kLongAgo;
    int repairs_failed = 0;  // since anything of a packet's size came through
    Instant repair_failed_at = kLongAgo;
    Instant lost_repair_at = kLongAgo;
    bool carried = false;  // the last thing of that size came through
    int padded_in_vain = 0;
  };
  struct Grant {
    FrameNumber frame = 0;
    SiteId site{};
    Instant at;
    bool missed = false;
  };

  Record record(SiteId site) const { return records_.contains(site) ? records_.at(site) : Record{}; }
  bool doubts_size(SiteId site, Instant now) const;
  void note_carried(SiteId site);
  void note_repair_failed(SiteId site, Instant now);

  std::map<SiteId, Record> records_;
  std::deque<Echo> open_;
  std::deque<Grant> grants_;
  std::optional<FrameNumber> repaired_;  // the newest grant that is known to have come
  Instant doubted_at_ = kLongAgo;
};

}  // namespace sidelink::car
