#include "media/sources/movie_writer.h"

#include <array>
#include <fstream>

#include "media/sources/ffmpeg.h"

namespace sidelink::media {
namespace {

// ffmpeg can exit with 0 after its last writes have failed. It moves the index before the pictures as its
// last step, so a whole file has its boxes in that order, and ends where the last one does.
bool is_whole(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  if (error) return false;
  std::ifstream file(path, std::ios::binary);
  std::string kinds;
  uint64_t at = 0;
  for (std::array<char, 16> head{};
       file.seekg(static_cast<std::streamoff>(at)).read(head.data(), head.size());) {
    ByteReader in(bytes_of(std::string_view(head.data(), head.size())));
    const auto length = in.get<uint32_t>();
    in.get_bytes(4);
    kinds.append(&head[4], 4);
    at += std::clamp<uint64_t>(length == 1 ? in.get<uint64_t>() : length, 8, size + 8);
  }
  return at == size && kinds.find("moov") != std::string::npos && kinds.ends_with("mdat");
}

}  // namespace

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
  if (!is_whole(path_)) return fail(named({"the file was cut short, as on a full disk"}));
  return {};
}

Error MovieWriter::named(const Error& error) const {
  return {fmt::format("{}: cannot write the video: {}", path_.string(), error.message)};
}

}  // namespace sidelink::media
