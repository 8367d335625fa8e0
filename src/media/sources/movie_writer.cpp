#include "media/sources/movie_writer.h"

#include "media/sources/ffmpeg.h"

namespace sidelink::media {

MovieWriter::MovieWriter(std::filesystem::path path, double fps) : path_(std::move(path)), fps_(fps) {}

MovieWriter::~MovieWriter() = default;

Result<> MovieWriter::write(const Picture& picture) {
  if (!ffmpeg_) {
    size_ = picture.size();
    // clang-format off
    Result<std::unique_ptr<Ffmpeg>> started = Ffmpeg::start({
        "-f", "rawvideo", "-pixel_format", "yuv420p", "-framerate", fmt::format("{}", fps_),
        "-video_size", fmt::format("{}x{}", size_.width, size_.height), "-i", "pipe:0",
        "-c:v", "libx264", "-preset", "superfast", "-crf", "25", "-threads", "2",
        "-movflags", "+faststart", "-f", "mp4", "-y", "file:" + path_.string()});
    // clang-format on
    if (!started) return fail(named(started.error()));
    ffmpeg_ = std::move(*started);
  }
  SIDELINK_ASSERT(picture.size() == size_);
  if (Result<> written = ffmpeg_->write(picture.bytes(), 10min); !written)
    return fail(named(written.error()));
  return {};
}

Result<> MovieWriter::finish() {
  if (!ffmpeg_) return fail(named({"there were no pictures"}));
  if (Result<> finished = ffmpeg_->finish(); !finished) return fail(named(finished.error()));
  return {};
}

Error MovieWriter::named(const Error& error) const {
  return {fmt::format("{}: cannot write the video: {}", path_.string(), error.message)};
}

}  // namespace sidelink::media
