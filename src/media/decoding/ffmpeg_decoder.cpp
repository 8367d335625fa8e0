// Frames go in as IVF, which gives each one's length, so that ffmpeg need not wait for the next. Beside each
// picture it prints the number of the frame that made it.
#include <absl/strings/str_split.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <thread>

#include "base/number.h"
#include "media/decoding/slice_decoder.h"
#include "media/picture/colour_matrix.h"
#include "media/sources/ffmpeg.h"
#include "media/syntax/h264.h"

namespace sidelink::media {
namespace {

constexpr Duration kDecodeWait = 30ms;
constexpr Duration kPatience = 3s;  // with a command that reads nothing
constexpr Duration kForever = 24h;
constexpr size_t kUnansweredMax = 256;

template <typename T>
void put_little_endian(Bytes& out, T value) {
  ByteWriter(out).put(value);
  std::reverse(out.end() - sizeof value, out.end());
}

// The decoder is named in the arguments.
Bytes ivf_header() {
  Bytes header;
  ByteWriter(header).put_bytes(bytes_of("DKIF"));
  put_little_endian<uint32_t>(header, 32 << 16);  // version, and this header's size
  for (const uint32_t field : {0, 0, 1000, 1, 0, 0}) put_little_endian(header, field);  // times are in ms
  return header;
}

class FfmpegDecoder final : public SliceDecoder {
 public:
  explicit FfmpegDecoder(ColourMatrix matrix) : matrix_(matrix) {}
  ~FfmpegDecoder() override { stop_.request_stop(); }

  Result<> start(CameraCodec codec, PictureSize most) {
    // We read the size of H.264 ourselves, but not that of MPEG-4.
    const std::string name =
        codec == CameraCodec::kH264 ? "h264" : fmt::format("mpeg4 -max_pixels {}", kCodedPixelsMax);
    const std::string line = fmt::format(
        "-xerror -copyts -filter_threads 1 -threads 1 -flags "
        "-output_corrupt "
        "-probesize 32 -analyzeduration 1 -fpsprobesize 0 -c:v {} -f ivf -i pipe:0 "
        "-c:v wrapped_avframe -fps_mode passthrough -enc_time_base -1 -flush_packets 1 -f mkvtimestamp_v2 "
        "pipe:1 "
        "-enc_time_base -1",
        name);
    std::vector<std::string> words = absl::StrSplit(line, ' ');
    std::ranges::move(y4m_output(most), std::back_inserter(words));
    Result<std::unique_ptr<Ffmpeg>> started = Ffmpeg::start(words, stop_.get_token());
    if (!started) return fail(started.error());
    ffmpeg_ = std::move(*started);
    reader_ = std::jthread([this] {
      const Result<> outcome = read_pictures();
      const std::scoped_lock lock(mutex_);
      outcome_ = outcome;
      changed_.notify_one();
    });
    return ffmpeg_->write(ivf_header(), kPatience);
  }

  Result<> add_unit(ByteView unit) override {
    h264::append_unit(frame_, unit);
    return {};
  }

  Result<bool> decode(const Slice& slice) override {
    h264::append_unit(frame_, slice.unit);
    return slice.marked ? end_picture(slice.capture) : false;
  }

  Result<bool> end_picture(Instant capture) override {
    Bytes header;
    put_little_endian(header, static_cast<uint32_t>(frame_.size()));
    put_little_endian(header, ++sent_);
    std::unique_lock lock(mutex_);
    captures_[sent_] = capture;
    if (captures_.size() > kUnansweredMax) captures_.erase(captures_.begin());
    // While it starts, or if it holds pictures back, a wait would only make us fall behind.
    const bool in_step = sent_ > 1 && answered_ + 2 >= sent_;
    lock.unlock();
    const Result<> written =
        ffmpeg_->write(header, kPatience).and_then([this] { return ffmpeg_->write(frame_, kPatience); });
    frame_.clear();
    lock.lock();
    if (in_step) changed_.wait_for(lock, kDecodeWait, [this] { return answered_ == sent_ || !outcome_; });
    return (outcome_ ? written : outcome_).map([] { return true; });
  }

  std::optional<TimedPicture> take() override {
    const std::scoped_lock lock(mutex_);
    if (!newest_capture_) return std::nullopt;
    std::swap(taken_, newest_);
    return TimedPicture{&taken_, *std::exchange(newest_capture_, std::nullopt)};
  }

 private:
  Result<> read_pictures() {
    PictureSize size{0, 0};
    Picture picture;
    std::optional<uint64_t> number;
    for (bool has_pixels = false;;) {
      Result<std::string> line = ffmpeg_->read_line(kForever);
      if (!line) return fail(line.error());
      line->pop_back();
      if (line->starts_with("YUV4MPEG2")) {
        const Result<PictureSize> parsed = parse_y4m_header(*line);
        if (!parsed) return fail(parsed.error());
        size = *parsed;
      } else if (line->starts_with("FRAME")) {
        if (picture.size() != size) picture = Picture(size);
        if (Result<> read = ffmpeg_->read(picture.bytes(), kForever); !read) return read;
        convert_to_bt601(picture, matrix_);
        has_pixels = true;
      } else if (!line->starts_with('#')) {
        number = parse_number<uint64_t>(*line);
      }
      if (!has_pixels || !number) continue;
      has_pixels = false;
      const std::scoped_lock lock(mutex_);
      answered_ = *std::exchange(number, std::nullopt);
      const auto found = captures_.extract(answered_);
      if (!found) return fail("ffmpeg gave a picture of no known frame");
      newest_capture_ = found.mapped();
      std::swap(newest_, picture);
      changed_.notify_one();
    }
  }

  ColourMatrix matrix_;
  std::stop_source stop_;
  std::unique_ptr<Ffmpeg> ffmpeg_;
  Bytes frame_;
  uint64_t sent_ = 0;
  Picture taken_;

  // This guards the members below, which the reader's thread shares.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<uint64_t, Instant> captures_;
  uint64_t answered_ = 0;
  Picture newest_;
  std::optional<Instant> newest_capture_;
  Result<> outcome_;

  std::jthread reader_;
};

}  // namespace

Result<std::unique_ptr<SliceDecoder>> make_ffmpeg_decoder(CameraCodec codec, ColourMatrix matrix,
                                                          PictureSize most) {
  auto decoder = std::make_unique<FfmpegDecoder>(matrix);
  if (const Result<> started = decoder->start(codec, most); !started) return fail(started.error());
  return decoder;
}

}  // namespace sidelink::media
