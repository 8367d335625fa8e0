// A receiver's end of a repair path. It proves the path with a probe, which its sender answers through the
// same relay. When a probe goes unanswered, or the sender names another relay, it searches: it tries the
// named relay again and again, and the others in turn, until the sender answers through the one that it
// names.
#pragma once

#include <functional>

#include "car/common/path_state.h"
#include "car/path/relay_link.h"

namespace sidelink::car {

class ReceiverPath {
 public:
  ReceiverPath(Context& context, RelayLink& link, StreamId stream, CarId sender, Credit& credit)
      : context_(context), link_(link), stream_(stream), sender_(sender), credit_(credit) {}

  void begin(bool sender_repairs, Instant now);
  void end(Instant now);

  void on_direct_notice(const wire::Notice& notice, Instant now);
  void note_video(Instant now) { last_video_ = now; }  // on the direct link
  void note_reply(Instant now);                        // the relay's own
  void on_answer(SiteId via, const wire::Answer& answer, Instant now);

  // `feedback` gives what a probe should carry, which is nothing while the direct link carries it for free.
  void tick(const std::function<Bytes()>& feedback, Instant now);
  Instant next_wakeup() const;

  // False if it could not be paid for with `kept` to spare.
  bool request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now);

  PathStatus status(Instant now) const;
  bool usable(Instant now) const;     // a repair has a fair chance of reaching us
  bool searching(Instant now) const;  // and has been for longer than a trip takes
  bool awaits_answer() const { return unanswered_since_ != kNever; }
  SiteId home() const { return link_.home(); }
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 private:
  StreamAt place(SiteId site) const { return {site, stream_, sender_}; }
  Duration trip_wait() const { return 3 * round_trip().wait() / 2; }
  Instant probe_due() const;
  Instant search_begins() const;
  void follow(SiteId site, Instant now);
  Instant search(Instant now);
  Instant tried(SiteId site) const;
  Instant due(SiteId site, Instant now) const;
  bool has_spare_credit(Instant now) const;
  bool post(SiteId site, wire::Probe probe, int64_t kept, Instant now);

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  const CarId sender_;
  Credit& credit_;
  PathState rest_state_ = PathState::kIdle;  // kWorking between begin() and end()
  SiteId relay_ = kNoSite;                   // where the last answer came from
  SiteId named_ = kNoSite;
  bool told_to_wait_ = false;             // the sender has no relay, or cannot yet pay for its part
  bool pays_next_ = false;                // the sender has not paid for passing on the next probe
  Instant relay_silent_from_ = kLongAgo;  // until then, its own replies show that the relay in use is there
  Instant named_since_ = kLongAgo;        // the search at the named relay begins anew from here
  Instant called_since_ = kNever;         // the sender has been saying that it misses us there
  Instant quiet_until_ = kLongAgo;
  Instant last_notice_ = kLongAgo;
  Instant last_video_ = kLongAgo;
  Instant unanswered_since_ = kNever;
  Instant probe_at_ = kNever;
  Instant try_at_ = kLongAgo;  // no relay but the named one is tried before
  std::map<SiteId, Instant> tried_;
  std::array<Instant, 32> sent_at_{};  // of the last probes, by their counters
  uint32_t address_changes_ = 0;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car
