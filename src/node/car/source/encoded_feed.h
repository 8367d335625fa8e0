// Frames that the car's own encoder makes. It is told before each what to refer to and how large to make it.
#pragma once

#include <atomic>

#include "media/codec/settings.h"
#include "node/car/source/feed.h"
#include "node/car/source/horizon_memory.h"

namespace sidelink::node {

struct OwnEncoder {
  Codec codec = Codec::kOther;
  bool chained = false;
  bool narrows = false;  // it can make a smaller frame by softening it. If not, it is never asked for one
};

// As SidelinkAdvice in the library's header, which explains each.
struct Advice {
  bool watched = false;
  bool key_wanted = true;
  uint64_t safe = 0;
  size_t bytes = 0;
  bool small = false;
};

class EncodedFeed final : public Feed {
 public:
  // Of the settings it takes the usual rate, the frame rate and the floor.
  static Result<std::unique_ptr<Feed>> open(EventLoop& loop, CarProcess& car, const OwnEncoder& encoder,
                                            const media::EncoderSettings& settings);

  ~EncodedFeed() override { note_count(media::Count::kNew); }

  // Whether the last picture of any such feed in this process had no count. sidelink_mask() then draws the
  // mark, and it is not told which vehicle's picture it has.
  static bool any_unverified() { return unverified_feeds_ > 0; }

  // We see no pixels, so only the sensor's count is evidence of life. With none, the frame is withheld or
  // marked.
  Advice advise(Instant capture, media::Count count);
  // The sharp part of the picture that was last advised on: the band, if that share is under 1. The pixels
  // are needed only while no horizon has been given.
  Result<Coverage> advise_coverage(media::PictureSize size, const media::Picture* picture, double share_max);
  Result<> declare(const Coverage& coverage);  // of the frame whose last piece is sent next
  // A frame, or with `more` a piece of one.
  Result<> send(ByteView bytes, Instant capture, uint32_t reference_distance, bool more);

 private:
  struct Begun {
    Instant capture;
    uint32_t reference_distance = 0;
    size_t bytes = 0;
    size_t pieces = 0;
  };

  EncodedFeed(EventLoop& loop, CarProcess& car, const SourceInfo& source,
              const media::EncoderSettings& settings)
      : Feed(loop),
        chained_(source.chained),
        usual_bytes_(static_cast<size_t>(source.fixed_bytes_per_s / settings.format.fps)),
        memory_(settings.horizon_file, finder_),
        stream_(loop, car, *this, source) {}

  void note_count(media::Count count);
  Result<> check_start(Instant capture, uint32_t reference_distance) const;

  static inline std::atomic<int> unverified_feeds_ = 0;

  const bool chained_;
  const size_t usual_bytes_;
  uint64_t sent_ = 0;             // frames
  std::optional<Advice> advice_;  // for the next frame, until that is sent
  media::Count count_ = media::Count::kNew;
  bool withheld_ = false;
  bool warned_ = false;
  Narrowing cause_ = Narrowing::kNone;
  Narrowing reduced_for_ = Narrowing::kNone;
  Instant advised_for_;            // the capture of the next frame
  Instant reduced_at_ = kLongAgo;  // that of the last one that had to be reduced
  std::optional<Coverage> declared_;
  std::optional<Begun> begun_;  // a frame whose last piece is still to come
  media::HorizonFinder finder_;
  HorizonMemory memory_;
  Instant capture_last_ = kLongAgo;
  Instant key_last_ = kLongAgo;
  StreamHandle stream_;
};

}  // namespace sidelink::node
