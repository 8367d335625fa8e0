// A receiver's own way to the fleet's records. They ride on the repair path, which its sender opens, so a
// sender that has been revoked could keep the news from its receivers for as long as it liked.
//
// A receiver that gets video, and has had no word from any relay for longer than a failover takes, therefore
// attaches by itself as a sender would. The relay's answer says whether it has records that the car lacks.
#pragma once

#include "car/path/relay_link.h"
#include "wire/joining.h"

namespace sidelink::car {

class RelayInquiry {
 public:
  RelayInquiry(Context& context, RelayLink& link, StreamId stream, Credit& lent)
      : context_(context), link_(link), stream_(stream), lent_(lent) {}

  void begin(const wire::Welcome& welcome, Instant now);
  void end(Instant now);

  void on_video(size_t bytes, Instant arrived);
  void on_cellular(const RelayLink::Delivery& delivery);
  void tick(Instant now);  // it needs no wake-up, since it acts only while video comes

 private:
  enum class Funds : uint8_t {
    kNone,  // this car's repairs are off, or the stream is thin and must spend nothing
    kLent,
    kEarned,  // the sender's repairs are off, so nobody else spends what the video earns
  };

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  Credit& lent_;
  Funds funds_ = Funds::kNone;
  Credit earned_;
  uint64_t earned_bytes_ = 0;
  Instant video_at_ = kLongAgo;
  Instant due_ = kNever;
  size_t unanswered_ = 0;
  SiteId answered_by_ = kNoSite;
  Instant answered_at_ = kLongAgo;
};

}  // namespace sidelink::car
