// A receiver's end of a repair path. It leaves a probe where and when its sender's last answer said to, and
// the sender collects and answers it. It also sends one try for each summons.
//
// If an answer is overdue, it tries its own two relays. One that does not hear its sender goes on to the
// others in reach, in turn, until the sender answers through one.
#pragma once

#include <functional>
#include <set>

#include "car/common/path_state.h"
#include "car/path/relay_link.h"
#include "wire/joining.h"

namespace sidelink::car {

class ReceiverPath {
 public:
  ReceiverPath(Context& context, RelayLink& link, StreamId stream, CarId sender, Credit& credit)
      : context_(context), link_(link), stream_(stream), sender_(sender), credit_(credit) {}

  void begin(const wire::Welcome& welcome, Instant now);
  void end(Instant now);
  void follow_pause(Instant now);  // ours or the sender's: see RelayLink::pause()
  bool paused() const { return paused_; }

  void on_notice(const wire::Notice& notice, bool direct, Instant now);
  void note_reply() { relay_silent_from_ = kNever; }  // the relay's own
  void on_answer(const RelayLink::Delivery& delivery, Instant now);

  // `feedback` gives what a probe should carry, which is nothing while the direct link carries it for free.
  void tick(const std::function<Bytes()>& feedback, Instant now);
  Instant next_wakeup() const;

  int64_t credit_kept() const;  // for a search

  // False if it could not be paid for with `kept` to spare.
  bool request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now);

  void report(SiteId via, ByteView feedback, Instant now);  // of an answer, for a sender that may not hear us

  // A repair may be on its way, so the modem must be listening.
  void wake_modem(FrameNumber frame, Instant now);
  void note_repair(FrameNumber frame, bool late, Instant arrived);

  bool thin() const { return rest_state_ == PathState::kThin; }
  PathStatus status(Instant now) const;
  bool usable(Instant now) const;     // a repair has a fair chance of reaching us
  bool searching(Instant now) const;  // an answer is overdue
  bool awaits_answer() const { return overdue_at_ != kNever; }
  int64_t last_report_bytes() const { return link_.last_report_bytes(credit_); }
  SiteId home() const { return link_.home(); }
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 private:
  StreamAt place(SiteId site) const { return {site, stream_, sender_}; }
  bool is_own(SiteId site) const { return site == via_ || site == next_ || site == relay_; }
  bool is_held_up(Duration took) const;
  void move_to(SiteId site, Instant now);
  Instant search(Instant now);
  Instant due(SiteId site) const;
  bool affords_reply(int64_t credit) const;
  bool can_only_report(SiteId own, Instant now) const;
  bool tell_another(std::span<const SiteId> sites, bool final, int64_t kept, Instant now);
  wire::Probe new_try() const;
  bool send_try(SiteId site, bool summoned, Instant now);
  bool post(SiteId site, wire::UpMessage message, int64_t kept, Instant now);

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  const CarId sender_;
  Credit& credit_;
  PathState rest_state_ = PathState::kIdle;  // kWorking between begin() and end()
  bool paused_ = false;
  bool sender_paused_ = false;
  SiteId relay_ = kNoSite;                // which brings its repairs, and takes its requests
  SiteId via_ = kNoSite;                  // where the last answer came from
  SiteId next_ = kNoSite;                 // and where that said to probe
  uint16_t echo_ = 0;                     // of that answer
  SiteId named_ = kNoSite;                // in the last notice or summons
  bool summoned_ = false;                 // a try is owed there
  std::optional<uint8_t> summons_;        // the last that was heard
  Instant relay_silent_from_ = kLongAgo;  // until then, its own replies show that the relay in use is there
  Instant last_notice_ = kLongAgo;
  int64_t held_at_notice_ = 0;   // of credit
  Instant overdue_at_ = kNever;  // the answer to the oldest probe that has had none
  Instant probe_at_ = kNever;
  bool withheld_feedback_ = false;  // from the last probe, for want of credit

  std::map<FrameNumber, Instant> unwoken_;  // requests that have left the modem idle
  Instant try_at_ = kLongAgo;               // the search pauses until then
  std::map<SiteId, Instant> tried_;
  SiteId untold_ = kNoSite;  // had the last try, of which no other relay has been told
  std::set<SiteId> told_;    // the relays that have heard from its present address
  uint32_t address_changes_ = 0;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car
