// A receiver's end of a repair path. It proves the path with a probe, which is feedback that the sender
// answers through the same relay, and it goes to the relay that the sender names.
#pragma once

#include "car/path/path.h"

namespace sidelink::car {

class ReceiverPath final : public Path {
 public:
  ReceiverPath(Context& context, RelayLink& link, StreamId stream, CarId sender, Allowance& credit,
               Instant now);

  // The sender's notices name the relay to use. One that came over cellular answers a probe, or calls for
  // one.
  void note_named(SiteId site, Instant now);
  void note_answer(SiteId via, Instant now);
  void note_call(SiteId via, Instant now);

  SiteId home() const { return link_.home(); }
  bool awaits_answer() const { return unanswered_since_ != kNever; }
  bool searching(Instant now) const;  // its probes have gone unanswered, which feedback tells the sender

  // Each is false if it could not be paid for.
  bool probe(SiteId via, ByteView feedback, Instant now);
  bool request(ByteView feedback, bool answer_wanted, int64_t kept, Instant now);

 private:
  bool trips_in_time(Instant now) const override { return now - unanswered_since_ < trip_wait(); }
  Instant review(Instant now) override;
  void on_relay_found() override { unanswered_since_ = kLongAgo; }
  int rank(SiteId site) const override { return site == named_ ? 2 : site == link_.home() ? 1 : 0; }
  SiteId preferred(Instant now) const override;
  Duration call_gap_max() const override { return kProbeGap; }
  Duration try_gap(int tries, int relays, Instant now) const override;
  bool defers(Instant now) const override;
  bool frugal(Instant now) const override;
  Duration thinned_gap(Instant now) const;

  SiteId named_ = kNoSite;
  Instant named_at_;
  Instant named_tried_at_ = kLongAgo;  // out of turn, while searching
  Instant probe_at_;
  Instant last_word_;  // a notice on either link, or a probe
  Instant unanswered_since_ = kLongAgo;
};

}  // namespace sidelink::car
