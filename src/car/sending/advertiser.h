// Tells the cars in range that a stream can be joined. Offers ride on the camera's pictures, so a car whose
// camera has stopped makes none.
#pragma once

#include <deque>

#include "car/common/context.h"
#include "wire/joining.h"

namespace sidelink::car {

// Who could want a place in the stream.
enum class Vacancy : uint8_t {
  kForAnyone,
  kForItsOwn,  // it is full, but a receiver is not heard on the direct link, and may have to join again
  kNone,
};

// With each frame, of an offer or a welcome that seems to have been lost. A crowded channel passes only one.
inline constexpr int kJoiningCopies = 3;

class Advertiser {
 public:
  Advertiser(Context& context, StreamId stream, Codec codec)
      : context_(context), offer_{.stream = stream, .writer = context.writer, .codec = codec} {}

  // Call it for each picture. It sends an offer if one is due. Offers cost airtime and checks, so there are
  // two a second. There are four while the stream is on the air and has room for a receiver, and eight while
  // a car is alone, has room, and gives no position.
  void advertise(Vacancy vacancy, Instant now);

  // A car hears the video, and lacks the offer. Anyone can say so, and gains only offers with each picture.
  void note_hail() { hailed_left_ = kHailedOffers; }

  // Whether a join that answers the offer with that number can still be genuine, and not a recording.
  bool is_recent(uint32_t number, Instant now) const;

 private:
  // One for each picture: a new stream's receivers may be waiting, and neighbours must learn its standing at
  // once.
  static constexpr int kFirstOffers = 4;

  // A radio that has lost the usual offers loses most hails too, so one must do for half a second.
  static constexpr int kHailedOffers = 15;

  struct Replaced {
    uint32_t number = 0;
    Instant at;
  };

  void sign(Instant now);

  Context& context_;
  wire::Offer offer_;
  Bytes datagram_;
  std::deque<Replaced> replaced_;
  Instant signed_at_ = kLongAgo;
  Instant sent_at_ = kLongAgo;
  int quick_left_ = kFirstOffers;
  int hailed_left_ = 0;
};

}  // namespace sidelink::car
