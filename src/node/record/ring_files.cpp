#include "node/record/ring_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/io/clock.h"

namespace sidelink::node {

namespace fs = std::filesystem;

RingFiles::RingFiles(fs::path folder, std::string extension, Limits limits)
    : folder_(std::move(folder)),
      extension_(std::move(extension)),
      limits_(limits),
      task_(thread_.loop(), [this] { return flush(); }) {
  thread_.loop().post([this] { prune(limits_.files); });
  thread_.start();
}

RingFiles::~RingFiles() {
  thread_.finish();
  flush();
}

void RingFiles::append(std::string bytes) {
  if (bytes_waiting_ > limits_.bytes_waiting) return static_cast<void>(++failures_);
  bytes_waiting_ += bytes.size();
  thread_.loop().post([this, bytes = std::move(bytes)] { waiting_ += bytes; });
}

std::vector<fs::path> RingFiles::list(const fs::path& folder, std::string_view extension) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); each != fs::directory_iterator(); each.increment(error))
    if (each->path().extension() == extension) files.push_back(each->path());
  std::ranges::sort(files);
  return files;
}

void RingFiles::prune(size_t files_kept) {
  const std::vector<fs::path> files = list(folder_, extension_);
  std::error_code error;
  size_t bytes = 0;
  for (size_t age = 0; age < files.size(); ++age) {
    const fs::path& file = files[files.size() - 1 - age];
    if (const uintmax_t size = fs::file_size(file, error); !error) bytes += size;
    if (age >= files_kept || bytes > limits_.bytes) fs::remove(file, error);
  }
}

Result<> RingFiles::write() {
  if (!file_ || writes_ >= limits_.writes_per_file) {
    std::error_code ignored;  // The file's opening names the cause.
    fs::create_directories(folder_, ignored);
    const std::vector<fs::path> files = list(folder_, extension_);
    const uint64_t last = files.empty() ? 0 : std::strtoull(files.back().filename().c_str(), nullptr, 10);
    const fs::path next = folder_ / fmt::format("{:010}{}", last + 1, extension_);
    prune(limits_.files - 1);
    file_ = Descriptor(::open(next.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640));
    if (!file_) return fail("{}", last_error());
    for (const fs::path& folder : {folder_, folder_.parent_path()})
      fsync(Descriptor(::open(folder.c_str(), O_RDONLY | O_CLOEXEC)).get());
    file_bytes_ = 0;
    writes_ = 0;
  }
  errno = ENOSPC;  // which a short write does not say
  if (pwrite(file_.get(), waiting_.data(), waiting_.size(), file_bytes_) != std::ssize(waiting_) ||
      fdatasync(file_.get()) != 0) {
    const std::string cause = last_error();
    if (ftruncate(file_.get(), file_bytes_) != 0) file_ = Descriptor();
    return fail("{}", cause);
  }
  file_bytes_ += std::ssize(waiting_);
  ++writes_;
  return {};
}

// What could not be written waits for the next time.
Instant RingFiles::flush() {
  const Instant next = system_now() + 500ms;
  if (waiting_.empty()) return next;
  const Overdue::Job job = overdue_.begin("writing the driver's record to the disk");
  if (const Result<> written = write(); !written) {
    ++failures_;
    if (std::exchange(failure_, written.error().message) != written.error().message)
      spdlog::error("{}: cannot keep the driver's record: {}", folder_.string(), failure_);
    return next;
  }
  failure_.clear();
  bytes_waiting_ -= std::exchange(waiting_, {}).size();
  return next;
}

}  // namespace sidelink::node
