// What a view shows on: a raw output, an RTP player, or the car's own software.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/frame.h"
#include "base/trouble.h"
#include "media/display/corner_label.h"
#include "node/record/driver_record.h"

namespace sidelink::node {

inline constexpr Duration kRegularKeyGap = 2s;

// What a driver should be told beside the video. Any of them may be empty.
struct Notes {
  std::string caption;                      // whose camera it is, and how far ahead
  std::string warning;                      // for as long as frames are shown
  std::string lost_reason;                  // for when they are not
  std::string refusal;                      // why there will be no video
  std::optional<media::CornerPlan> corner;  // It and its caption are drawn on every screen.
  bool elsewhere = false;  // It is not the road ahead, so no picture is shown that cannot say so.

  bool operator==(const Notes&) const = default;
};

// A screen answers that a frame was shown, or else why it was not. The timer for a lost view, the status, the
// driver's record and the ledger all follow from that.
inline constexpr ViewTrouble kShown = ViewTrouble::kNone;
// For an answer that comes later. It is called at most once, on any thread, and must not wait.
using Receipt = std::function<void(ViewTrouble, Instant at)>;

constexpr uint32_t bit_of(Codec codec) { return 1U << static_cast<unsigned>(codec); }
inline constexpr uint32_t kDrawableCodecs = bit_of(Codec::kVp8) | bit_of(Codec::kTiles);

// The virtual calls come from the view's thread.
class Screen {
 public:
  enum class Takes : uint8_t { kNothing, kPictures, kBitstream };
  struct Traits {
    Takes takes = Takes::kNothing;  // of a sender's VP8
    uint32_t codecs = ~0U;          // that it can show
    Witness::Proof proof = Witness::Proof::kNoScreen;
    bool caption = true;        // is drawn into its pictures
    bool pieces = false;        // are given to its decoder
    bool regular_keys = false;  // Its decoder may start at any time, and cannot ask for a key frame.
    bool bare = false;          // Nothing beyond it can be told what to draw.
  };

  Screen() : Screen(Traits{}) {}  // one that only counts frames
  explicit Screen(Traits own) : traits(own) {}
  virtual ~Screen() = default;

  bool shows(Codec codec) const { return (traits.codecs & bit_of(codec)) != 0; }
  Takes takes() const { return traits.takes; }

  // A screen with a decoder of its own is given every frame before the clock is read, and then either shows
  // or skips it. False if the decoder failed.
  virtual void decode_piece(const ReceivedPiece& /*piece*/) {}
  virtual bool decode(const ReceivedFrame& /*frame*/) { return true; }
  virtual void skip(const ReceivedFrame& /*late*/) {}

  // Memory from which it can show a picture of that size without copying it, if it has any.
  virtual std::shared_ptr<media::Picture> canvas(media::PictureSize /*size*/) { return nullptr; }
  // `picture` is set if the screen takes pictures and the frame is VP8. With no answer, the receipt tells.
  virtual std::optional<ViewTrouble> show(const ReceivedFrame& /*frame*/, const media::Picture* /*picture*/,
                                          const Receipt& /*later*/) {
    return kShown;
  }
  virtual void blank() {}
  virtual void annotate(const Notes& /*notes*/) {}
  // What it can show of those notes' warning, on a frame that the view has not drawn on.
  virtual std::string own_warning(const ReceivedFrame& /*frame*/, const Notes& notes) const {
    return notes.warning;
  }

  const Traits traits;
  bool passed_through = false;          // The view could not draw on the frame that it is being given,
  bool must_dim = false;                // and would have dimmed it.
  std::atomic<bool> needs_key = false;  // A decoder beyond the screen has nothing to build on.
  std::shared_ptr<Witness> witness;     // of what it shows, for the driver's record; may be null
};

}  // namespace sidelink::node
