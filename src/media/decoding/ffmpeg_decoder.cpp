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
#include "media/syntax/h264_format.h"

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

  Result<bool> end_picture(Instant capture) override { return await(submit(capture)); }

  struct Submitted {
    Result<> written;
    bool in_step;
  };

  Submitted submit(Instant capture) {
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
    return {written, in_step};
  }

  Result<bool> await(const Submitted& frame) {
    std::unique_lock lock(mutex_);
    if (frame.in_step)
      changed_.wait_for(lock, kDecodeWait, [this] { return answered_ == sent_ || !outcome_; });
    return (outcome_ ? frame.written : outcome_).map([] { return true; });
  }

  std::optional<TimedPicture> take() override {
    const std::scoped_lock lock(mutex_);
    if (!newest_capture_) return std::nullopt;
    std::swap(taken_, newest_);
    taken_number_ = answered_;
    return TimedPicture{&taken_, *std::exchange(newest_capture_, std::nullopt)};
  }

  uint64_t taken_number() const { return taken_number_; }  // frames count from 1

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
  uint64_t taken_number_ = 0;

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

// ffmpeg reads zeros past the end of a CABAC slice, and often takes them for its last blocks. So a second
// command is given each slice with ones after it. An arithmetic code keeps the order of its numbers: if the
// least and the greatest ending give one picture, so does the true one, and a whole slice depends on neither.
class CheckedDecoder final : public SliceDecoder {
 public:
  explicit CheckedDecoder(ColourMatrix matrix) : plain_(matrix), padded_(matrix) {}

  Result<> start(PictureSize most) {
    return plain_.start(CameraCodec::kH264, most).and_then([&] {
      return padded_.start(CameraCodec::kH264, most);
    });
  }

  Result<> add_unit(ByteView unit) override {
    if (h264::type_of(unit[0]) == h264::UnitType::kPps) {
      const h264::EntropyCoding coding = h264::parse_entropy_coding(unit);
      cabac_[coding.pps] = coding.cabac;
    }
    return plain_.add_unit(unit).and_then([&] { return padded_.add_unit(unit); });
  }

  Result<bool> decode(const Slice& slice) override {
    Bytes padded(slice.unit.begin(), slice.unit.end());
    if (const auto start = h264::parse_slice(slice.unit); start && cabac_[start->pps])
      padded.insert(padded.end(), kPaddingBytes, 0xff);
    plain_.add_unit(slice.unit);
    padded_.add_unit(padded);
    return slice.marked ? end_picture(slice.capture) : false;
  }

  Result<bool> end_picture(Instant capture) override {
    if (differed_) return fail("the camera left out the end of a slice");
    const FfmpegDecoder::Submitted plain = plain_.submit(capture);
    const FfmpegDecoder::Submitted padded = padded_.submit(capture);
    return plain_.await(plain).and_then([&](bool) { return padded_.await(padded); });
  }

  // The one that is ahead keeps its picture until the other has caught up.
  std::optional<TimedPicture> take() override {
    for (int round = 0; round < 2; ++round) {
      if (!plain_picture_ || plain_.taken_number() < padded_.taken_number()) plain_picture_ = plain_.take();
      if (!padded_picture_ || padded_.taken_number() < plain_.taken_number())
        padded_picture_ = padded_.take();
    }
    if (!plain_picture_ || !padded_picture_ || plain_.taken_number() != padded_.taken_number())
      return std::nullopt;
    differed_ =
        differed_ || !std::ranges::equal(plain_picture_->picture->bytes(), padded_picture_->picture->bytes());
    padded_picture_.reset();
    const std::optional<TimedPicture> agreed = std::exchange(plain_picture_, std::nullopt);
    return differed_ ? std::nullopt : agreed;
  }

 private:
  static constexpr size_t kPaddingBytes = 16;

  FfmpegDecoder plain_;
  FfmpegDecoder padded_;
  std::map<uint32_t, bool> cabac_;  // by the id of the PPS
  std::optional<TimedPicture> plain_picture_;
  std::optional<TimedPicture> padded_picture_;
  bool differed_ = false;
};

}  // namespace

Result<std::unique_ptr<SliceDecoder>> make_ffmpeg_decoder(CameraCodec codec, ColourMatrix matrix,
                                                          PictureSize most) {
  auto decoder = std::make_unique<FfmpegDecoder>(matrix);
  if (const Result<> started = decoder->start(codec, most); !started) return fail(started.error());
  return decoder;
}

Result<std::unique_ptr<SliceDecoder>> make_cabac_decoder(ColourMatrix matrix, PictureSize most) {
  auto decoder = std::make_unique<CheckedDecoder>(matrix);
  if (const Result<> started = decoder->start(most); !started) return fail(started.error());
  return decoder;
}

}  // namespace sidelink::media
