// What a view shows on: a pipe, an RTP player, or the car's own software.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/frame.h"
#include "media/picture/picture.h"

namespace sidelink::node {

inline constexpr Duration kRegularKeyGap = 2s;

// What a driver should be told beside the video. Any of them may be empty.
struct Notes {
  std::string caption;      // whose camera it is, and how far ahead
  std::string warning;      // for as long as frames are shown
  std::string lost_reason;  // for when they are not

  bool operator==(const Notes&) const = default;
};

// What became of a frame that a screen was asked to show. The timer for a lost view, the status, the driver's
// record and the ledger all follow from this.
enum class Delivery : uint8_t {
  kTaken,    // its reader has the whole picture
  kSent,     // to a player that cannot say whether it got it
  kCounted,  // by an output with no screen
  kPending,  // a receipt will tell
  kLate,
  kUndecoded,  // a decoder beyond the screen could not be given the frame
  kNoPlayer,
  kUnread,    // the reader did not take it in time
  kWithdrawn  // the view was blanked first
};
// Called once, on any thread, and in the order of the frames that are taken. It must not wait.
using Receipt = std::function<void(Delivery, Instant at)>;

// Those calls that are not const come from the view's thread.
class Screen {
 public:
  // What it is given of a sender's VP8.
  enum class Takes : uint8_t { kNothing, kPictures, kBitstream };

  virtual ~Screen() = default;

  virtual bool shows(Codec /*codec*/) const { return true; }
  virtual Takes takes() const = 0;
  virtual bool wants_caption() const { return true; }  // drawn into its pictures
  // From show() until its reader has the picture. That counts toward the deadline.
  virtual Duration handover_time() const { return {}; }
  virtual bool wants_pieces() const { return false; }
  // A decoder beyond the screen may start at any time, and cannot ask for a key frame.
  virtual bool wants_regular_keys() const { return false; }

  // These two are for a screen with a decoder of its own, which is given every frame before the clock is
  // read. False if it failed.
  virtual void decode_piece(const ReceivedPiece& /*piece*/) {}
  virtual bool decode(const ReceivedFrame& /*frame*/) { return true; }
  // `picture` is set if the screen takes pictures and the frame is VP8. `later` is only for kPending.
  virtual Delivery show(const ReceivedFrame& frame, const media::Picture* picture, const Receipt& later) = 0;
  virtual void skip(const ReceivedFrame& /*late*/) {}
  virtual void blank() = 0;
  virtual bool needs_key() { return false; }  // a decoder beyond the screen has nothing to build on
  virtual void annotate(const Notes& /*notes*/) {}
  virtual void refuse(const std::string& /*reason*/) {}

  std::shared_ptr<class Witness> witness;  // of what it shows, for the driver's record; may be null
};

}  // namespace sidelink::node
