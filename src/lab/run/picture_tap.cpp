#include "lab/run/picture_tap.h"

#include <fcntl.h>

#include <atomic>

namespace sidelink::lab::run {
namespace {

// A slot's label is its frame's number plus one. It is zero while the slot is empty or being written.
uint64_t label_of(FrameNumber number) { return uint64_t{number} + 1; }

size_t bytes_of(media::PictureSize size) { return static_cast<size_t>(size.width) * size.height * 3 / 2; }

}  // namespace

struct PictureTap::Header {
  media::PictureSize size;
  std::atomic<uint64_t> newest;
  std::array<std::atomic<uint64_t>, kPicturesKept> labels;
  std::array<std::atomic<bool>, kPicturesKept> repaired;
};

std::filesystem::path ViewId::file(const std::filesystem::path& run_folder) const {
  return run_folder / "views" / fmt::format("{}-of-{}", raw(car), raw(sender));
}

Result<PictureTap> PictureTap::create(const std::filesystem::path& file, media::PictureSize size) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  Descriptor opened(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  const auto bytes = static_cast<off_t>(sizeof(Header) + kPicturesKept * bytes_of(size));
  if (!opened || ftruncate(opened.get(), bytes) != 0)
    return fail("{}: cannot be written: {}", file.string(), last_error());
  return SharedMemory::map(std::move(opened)).map([&](SharedMemory memory) {
    PictureTap tap(std::move(memory));
    tap.header().size = size;
    return tap;
  });
}

Result<PictureTap> PictureTap::open(const std::filesystem::path& file) {
  auto memory = SharedMemory::map(Descriptor(::open(file.c_str(), O_RDWR | O_CLOEXEC)));
  if (!memory || memory->as<Header>().empty() || memory->as<Header>()[0].newest == 0)
    return fail("{}: no picture yet", file.string());
  return PictureTap(std::move(*memory));
}

PictureTap::Header& PictureTap::header() const { return memory_.as<Header>()[0]; }

std::span<uint8_t> PictureTap::pixels(FrameNumber number) const {
  const size_t bytes = bytes_of(header().size);
  return memory_.as<uint8_t>().subspan(sizeof(Header) + number % kPicturesKept * bytes, bytes);
}

void PictureTap::publish(FrameNumber number, const media::Picture& picture, bool repaired) {
  if (picture.size() != header().size) return;
  std::atomic<uint64_t>& label = header().labels[number % kPicturesKept];
  label = 0;
  std::atomic_thread_fence(std::memory_order_release);
  std::copy_n(picture.bytes().data(), picture.bytes().size(), pixels(number).data());
  header().repaired[number % kPicturesKept] = repaired;
  header().newest = label = label_of(number);
}

std::optional<FrameNumber> PictureTap::newest() const {
  const uint64_t label = header().newest;
  return label == 0 ? std::nullopt : std::optional(static_cast<FrameNumber>(label - 1));
}

bool PictureTap::repaired(FrameNumber number) const { return header().repaired[number % kPicturesKept]; }

std::optional<media::Picture> PictureTap::read(FrameNumber number) const {
  const std::atomic<uint64_t>& label = header().labels[number % kPicturesKept];
  if (label != label_of(number)) return std::nullopt;
  media::Picture picture(header().size);
  std::ranges::copy(pixels(number), picture.bytes().begin());
  std::atomic_thread_fence(std::memory_order_acquire);
  if (label != label_of(number)) return std::nullopt;  // overwritten meanwhile
  return picture;
}

}  // namespace sidelink::lab::run
