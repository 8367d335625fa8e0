#include "media/sources/picture_source.h"

#include <filesystem>

#include "media/sources/ffmpeg.h"
#include "media/sources/road.h"

namespace sidelink::media {
namespace {

constexpr Duration kPatience = 60s;

class Clip final : public PictureSource {
 public:
  Clip(std::string name, const PictureFormat& format, std::stop_token stop)
      : name_(std::move(name)), format_(format), stop_(std::move(stop)) {}

  Result<> open() {
    return start().map_error([this](const Error& error) { return named(error); });
  }

  Result<const Picture*> read() override {
    Result<> done = ffmpeg_ ? read_next() : fail("not running");
    // Some clips cannot be rewound.
    if (!done && !stop_.stop_requested()) done = start().and_then([this] { return read_next(); });
    if (done) return &picture_;
    ffmpeg_.reset();
    return fail(named(done.error()));
  }

 private:
  Result<> start() {
    ffmpeg_.reset();
    // The prefix keeps a name such as "concat:a|b" a name, and a playlist may point only at other files.
    std::vector<std::string> words{
        "-filter_threads", "1", "-threads", "1", "-protocol_whitelist", "file", "-stream_loop", "-1", "-i",
        "file:" + name_};
    std::ranges::move(
        y4m_output(format_.size, fmt::format("fps={},scale=out_color_matrix=bt601,", format_.fps)),
        std::back_inserter(words));
    Result<std::unique_ptr<Ffmpeg>> started = Ffmpeg::start(words, stop_);
    if (!started) return fail(started.error());
    ffmpeg_ = std::move(*started);
    return ffmpeg_->read_line(kPatience).and_then(parse_y4m_header).map([this](PictureSize size) {
      picture_ = Picture(size);
    });
  }

  Result<> read_next() {
    if (const Result<std::string> line = ffmpeg_->read_line(kPatience); !line) return fail(line.error());
    return ffmpeg_->read(picture_.bytes(), kPatience);
  }

  Error named(const Error& error) const {
    return {fmt::format("{}: cannot read pictures: {}", name_, error.message)};
  }

  std::string name_;
  PictureFormat format_;
  std::stop_token stop_;
  std::unique_ptr<Ffmpeg> ffmpeg_;
  Picture picture_;
};

}  // namespace

Result<std::unique_ptr<PictureSource>> open_pictures(const std::string& name, const PictureFormat& format,
                                                     std::stop_token stop) {
  if (Result<> usable = check_size(format.size); !usable) return fail(usable.error());
  if (name == "road") return std::make_unique<Road>(format);
  // A clip's pictures are dated as they are sent, so live video would be shown at any age.
  if (std::error_code ignored; std::filesystem::is_other(name, ignored))
    return fail("{} is not a file but a pipe, a socket or a device: send live video to the rtp port instead",
                name);
  auto source = std::make_unique<Clip>(name, format, std::move(stop));
  if (Result<> opened = source->open(); !opened) return fail(opened.error());
  return source;
}

}  // namespace sidelink::media
