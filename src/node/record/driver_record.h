// What each of a car's screens showed, and when. docs/driver-record.md describes the files.
#pragma once

#include <memory>

#include "base/frame.h"
#include "media/codec/vp8_decoder.h"
#include "media/decoding/nal_decoder.h"
#include "node/record/ring_files.h"

namespace sidelink::node {

inline constexpr std::string_view kRecordFolder = "seen";
inline constexpr std::string_view kLinesExtension = ".txt";
inline constexpr std::string_view kPicturesExtension = ".pictures";
inline constexpr const char* kRecordTimeFormat = "%Y-%m-%dT%H:%M:%E3SZ";

// Takes one screen's evidence. It is called by one thread at a time, and no call waits.
class Witness {
 public:
  Witness(class DriverRecord& record, std::string output) : record_(record), output_(std::move(output)) {
    lost("nothing has been shown yet");
  }

  void decoding(const ReceivedFrame& frame);  // The screen's own decoder has been given it.
  // Without a picture, it is the frame that was last given to decoding().
  void shown(const ReceivedFrame& frame, const media::Picture* picture, const std::string& caption,
             const std::string& warning);
  void lost(std::string_view why);

 private:
  // The picture thread's. It follows the screen's own decoder.
  struct Decoder {
    void decode(const ReceivedFrame& frame);

    media::Vp8Decoder vp8;
    media::NalDecoder h264{media::CameraCodec::kH264, {4096, 4096}};
    const media::Picture* picture = nullptr;
    bool broken = false;
  };

  void write(std::string_view view, std::string_view whose, std::string_view why);

  DriverRecord& record_;
  std::string output_;
  std::string said_;  // the last line's gist
  Instant said_at_ = kLongAgo;
  std::shared_ptr<Decoder> decoder_;
  bool undecoded_ = false;  // it has missed a frame
};

class DriverRecord {
 public:
  // With no minutes of video, any that an earlier run kept is deleted.
  DriverRecord(const std::filesystem::path& data, size_t video_minutes);

  uint64_t failures() const { return lines_.failures() + pictures_.failures(); }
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
