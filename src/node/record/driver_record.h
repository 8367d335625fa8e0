// What each of a car's screens showed, and when. docs/driver-record.md describes the files.
#pragma once

#include <memory>

#include "base/frame.h"
#include "media/codec/vp8_decoder.h"
#include "media/decoding/nal_decoder.h"
#include "node/io/clock.h"
#include "node/record/record_lines.h"
#include "node/record/ring_files.h"

namespace sidelink::node {

inline constexpr std::string_view kPicturesExtension = ".pictures";

// Takes one screen's evidence. It is called by one thread at a time, and no call waits.
class Witness {
 public:
  // What is known of a picture's way to the driver.
  enum class Proof : uint8_t { kTaken, kSent, kNoScreen };
  struct Showing {
    CarId sender{};
    Coverage coverage;
    std::string caption;
    std::string warning;
    std::shared_ptr<media::Picture> picture;  // from copy()
    bool decoded = false;                     // or else it is the frame that was last given to decoding()
  };

  Witness(class DriverRecord& record, std::string output, Proof proof = Proof::kTaken)
      : record_(record), output_(std::move(output)), proof_(proof) {}

  void decoding(const ReceivedFrame& frame);  // The screen's own decoder has been given it.
  std::shared_ptr<media::Picture> copy(const media::Picture* picture) const;  // null unless it could be kept
  // Each is dated when it happened, but never before the last.
  void shown(const Showing& showing, Instant at = system_now());
  void lost(std::string_view why, Instant at = system_now());
  void blanked(const std::string& words,
               Instant at = system_now());  // what the screen says in place of video

 private:
  // The picture thread's. It follows the screen's own decoder.
  struct Decoder {
    static constexpr media::PictureSize kSizeMax{4096, 4096};

    void decode(const ReceivedFrame& frame);
    void decode_with_gaps(const ReceivedFrame& frame, const std::vector<ByteView>& units);

    media::Vp8Decoder vp8;
    media::NalDecoder h264{media::CameraCodec::kH264, kSizeMax};
    std::unique_ptr<media::SliceDecoder> long_term;
    const media::Picture* picture = nullptr;
    bool broken = false;
  };

  bool keeps_entries() const;
  absl::Time date(Instant at);
  void write(std::string_view view, std::string_view whose, std::string_view why, absl::Time wall);

  DriverRecord& record_;
  std::string output_;
  Proof proof_;
  LineWriter lines_{output_};
  Instant dated_ = kLongAgo;
  absl::Time dated_wall_;
  bool has_shown_ = false;
  std::optional<std::string> words_;  // of the last entry, if that was a blank
  std::shared_ptr<Decoder> decoder_;
  bool undecoded_ = false;  // it has missed a frame
};

class DriverRecord {
 public:
  DriverRecord(const std::filesystem::path& data, size_t video_minutes);

  // A car that fails to start leaves the files alone: they are touched only after this, or once something has
  // been shown. With no minutes of video, any that an earlier run kept is then deleted.
  void start();

  uint64_t failures() const { return lines_.failures() + pictures_.failures(); }
  Result<> written() const {
    return lines_.failing() || pictures_.failing() ? fail("cannot write the driver's record to the disk")
                                                   : Result<>();
  }
  Result<> timely() const {
    return lines_.overdue().check().and_then([this] { return pictures_.overdue().check(); });
  }

 private:
  friend class Witness;

  bool keeps_video_;
  RingFiles lines_;
  RingFiles pictures_;
  std::atomic<int> backlog_ = 0;
  LoopThread encoder_;
};

}  // namespace sidelink::node
