// A car's own way to the fleet's records. They ride on the repair path, but a stream may have none, and a
// sender that has been revoked cannot open one.
//
// A car whose video flows, and that has had no word from any relay for longer than a failover takes,
// therefore attaches by itself as a sender would, and asks about the members that it deals with. A receiver
// that has a path does the same at the relays that its path leaves out.
#pragma once

#include "car/path/inquiry_purse.h"
#include "car/path/news_schedule.h"
#include "car/path/relay_link.h"
#include "wire/joining.h"

namespace sidelink::car {

class RelayInquiry {
 public:
  RelayInquiry(Context& context, RelayLink& link, StreamId stream)
      : context_(context), link_(link), stream_(stream) {}

  // Neither does anything at a car whose own repairs are off.
  void begin(const wire::Welcome& welcome, Credit& lent, Instant now);  // as a receiver
  void begin_without_path(const wire::InquiryTerms& terms, Instant now);
  void end();
  // While a path is paused, its `funds` pay for the questions. Null ends that.
  void set_paused(Allowance* funds, Instant now);

  void on_video(size_t bytes, Instant arrived);
  void on_cellular(const RelayLink::Delivery& delivery);
  void tick(Instant now);  // it needs no wake-up, since it acts only while video or a search goes on

  int64_t spent_lately_max(Instant now) const;  // by any one car of a stream without a path

 private:
  bool lacks_path() const { return purse_ || paused_ != nullptr; }
  bool is_due(Instant now) const;
  bool attach(const RelayLink::Route& route, Instant now);
  void ask_beside_path(Instant now);
  void introduce(Instant now);
  void use_session(Allowance& funds, Instant now);

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  Credit* lent_ = nullptr;  // in a stream that has a path
  Allowance* paused_ = nullptr;
  std::optional<InquiryPurse> purse_;  // in one that has none
  NewsSchedule news_;
  Instant looked_beside_at_ = kLongAgo;
  Instant unpaid_since_ = kNever;  // a question beside the path has been due
  Instant video_at_ = kLongAgo;
  Instant due_ = kNever;
  Instant second_question_at_ = kLongAgo;  // since the path was paused
  bool seated_ = false;                    // by any relay, in this stream
  size_t unanswered_ = 0;
  SiteId answered_by_ = kNoSite;
  Instant answered_at_ = kLongAgo;
  Instant reported_at_ = kLongAgo;
  std::optional<Bytes> deposit_;  // that the last attach had, if it had all that we needed to tell
  bool left_deposit_ = false;     // the last attach could not pay for one
  Instant asked_at_ = kLongAgo;
  Instant earned_at_ =
      kNever;  // when the video will have lasted kFailoverMax for each question, and one more
};

}  // namespace sidelink::car
