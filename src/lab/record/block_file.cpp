#include "lab/record/block_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>

#include "base/hash.h"

namespace sidelink::lab::record {
namespace {

constexpr uint32_t kMagic = 0x534c5243;  // "SLRC"
constexpr size_t kFileHeaderBytes = 8;
constexpr size_t kBlockHeaderBytes = 16;
constexpr size_t kQueueBytesWake = 128 << 10;
constexpr size_t kQueueBytesMax = 32 << 20;

uint32_t checksum_of(ByteView bytes) { return static_cast<uint32_t>(content_hash(bytes)); }

template <size_t N>
std::array<uint8_t, N> read_at(std::ifstream& file, uint64_t offset) {
  std::array<uint8_t, N> bytes{};
  file.seekg(static_cast<std::streamoff>(offset));
  file.read(reinterpret_cast<char*>(bytes.data()), N);
  return bytes;
}

}  // namespace

Result<std::unique_ptr<BlockWriter>> BlockWriter::create(const std::filesystem::path& path, Pace pace) {
  const int descriptor = ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644);
  if (descriptor < 0) return fail("{}: cannot create it: {}", path.string(), std::strerror(errno));
  return std::make_unique<BlockWriter>(path, descriptor, pace);
}

BlockWriter::BlockWriter(std::filesystem::path path, int descriptor, Pace pace)
    : path_(std::move(path)), descriptor_(descriptor) {
  ByteWriter header(queue_);
  header.put(kMagic);
  header.put(kFormatVersion);
  drain();
  if (pace == Pace::kVirtualTime) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    while (true) {
      std::unique_lock lock(queue_mutex_);
      if (!queue_grew_.wait(lock, stop, [this] { return queue_.size() >= kQueueBytesWake; })) return;
      lock.unlock();
      drain();
    }
  });
}

BlockWriter::~BlockWriter() { (void)close(); }

void BlockWriter::append(uint32_t convoy, ByteView payload) {
  std::unique_lock lock(queue_mutex_);
  ByteWriter out(queue_);
  out.put(convoy);
  out.put(static_cast<uint32_t>(payload.size()));
  out.put(checksum_of(payload));
  // The header has a checksum of its own, or a damaged size would pass for a file that was cut short.
  out.put(checksum_of(ByteView(queue_).last(kBlockHeaderBytes - 4)));
  out.put_bytes(payload);
  const size_t queued = queue_.size();
  lock.unlock();
  if (queued >= (thread_.joinable() ? kQueueBytesMax : kQueueBytesWake)) {
    drain();
  } else if (queued >= kQueueBytesWake) {
    queue_grew_.notify_one();
  }
}

void BlockWriter::drain() {
  const std::lock_guard writing(write_mutex_);
  Bytes taken;
  {
    const std::lock_guard lock(queue_mutex_);
    taken.swap(queue_);
  }
  for (ByteView left = taken; !left.empty() && error_ == 0;) {
    const ssize_t written = ::write(descriptor_, left.data(), left.size());
    if (written >= 0) {
      left = left.subspan(written);
    } else if (errno != EINTR) {
      error_ = errno;
    }
  }
}

Result<> BlockWriter::close() {
  if (descriptor_ >= 0) {
    thread_ = {};
    drain();
    if (::close(descriptor_) != 0 && error_ == 0) error_ = errno;
    descriptor_ = -1;
  }
  if (error_ != 0) return fail("{}: cannot write it: {}", path_.string(), std::strerror(error_));
  return {};
}

Result<std::vector<BlockPlace>> list_blocks(const std::filesystem::path& path) {
  std::error_code error;
  const uint64_t size = std::filesystem::file_size(path, error);
  std::ifstream file(path, std::ios::binary);
  if (error || !file) return fail("{}: cannot read it", path.string());
  std::vector<BlockPlace> places;
  if (size == 0) return places;

  const auto file_header = read_at<kFileHeaderBytes>(file, 0);
  ByteReader start(file_header);
  if (start.get<uint32_t>() != kMagic) return fail("{}: not a record file", path.string());
  const auto version = start.get<uint32_t>();
  if (version < 1 || version > kFormatVersion)
    return fail("{}: records of version {}, and this program reads 1 to {}", path.string(), version,
                kFormatVersion);

  for (uint64_t offset = kFileHeaderBytes; offset + kBlockHeaderBytes <= size;) {
    const auto header = read_at<kBlockHeaderBytes>(file, offset);
    ByteReader in(header);
    const BlockPlace place{in.get<uint32_t>(), in.get<uint32_t>(), in.get<uint32_t>(),
                           offset + kBlockHeaderBytes, version};
    if (in.get<uint32_t>() != checksum_of(ByteView(header).first(kBlockHeaderBytes - 4)))
      return fail("{}: the block header at byte {} is damaged", path.string(), offset);
    offset = place.offset + place.size;
    if (offset <= size) places.push_back(place);
  }
  return places;
}

Result<ByteView> BlockReader::read(const std::filesystem::path& path, const BlockPlace& place) {
  if (!file_ || path != path_) {
    file_.reset(std::fopen(path.c_str(), "rbe"));
    path_ = path;
    if (!file_) return fail("{}: cannot read it: {}", path.string(), std::strerror(errno));
  }
  payload_.resize(place.size);
  const ssize_t got =
      ::pread(fileno(file_.get()), payload_.data(), place.size, static_cast<off_t>(place.offset));
  if (got != place.size || checksum_of(payload_) != place.checksum)
    return fail("{}: the block at byte {} is damaged", path.string(), place.offset);
  return payload_;
}

}  // namespace sidelink::lab::record
