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
  SiteId named() const override { return named_; }
  bool trips_in_time(Instant now) const override { return now - unanswered_since_ < trip_wait(); }
  Instant review(Instant now) override;
  void on_relay_found(SiteId /*site*/, Instant /*now*/) override { unanswered_since_ = kLongAgo; }
  void on_answer(const RelayLink::Delivery& delivery, Instant now) override;
  int rank(SiteId site) const override;
  bool settled(Instant now) const override;
  Instant due(SiteId site, Instant now) const override;
  Duration try_gap(Instant now) const override;
  bool introduced(SiteId site, Instant now) const override;
  PathState first_doubt(Instant now) const override;

  // A stream's receivers probe out of step, so that their sender soon notices when its relay falls silent.
  int turn() const { return static_cast<int>(raw(context_.id()) % kReceiversMax); }
  bool guided(Instant now) const;                        // it hears its sender
  bool affords_tries(int64_t count, Instant now) const;  // each with the credential, and then one probe
  Instant due_guided(SiteId site, Instant now) const;
  Instant due_alone(SiteId site) const;

  SiteId named_ = kNoSite;
  SiteId left_ = kNoSite;  // the relay that the sender named before
  Instant named_since_;    // the name last changed
  Instant named_at_;       // the last notice
  Instant probe_at_;
  Instant unanswered_since_ = kLongAgo;
};

}  // namespace sidelink::car
