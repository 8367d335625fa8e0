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
      limits_(std::move(limits)),
      task_(thread_.loop(), [this] { return flush(); }) {
  thread_.start();
}

RingFiles::~RingFiles() {
  thread_.finish();
  flush();
}

void RingFiles::start() {
  if (!started_.exchange(true))
    thread_.loop().post([this] {
      if (!file_) prune();
    });
}

void RingFiles::append(std::string bytes, std::string stand_in) {
  if (bytes_waiting_ > limits_.bytes_waiting) {
    ++failures_;
    if (stand_in.empty() || bytes_waiting_ > 2 * limits_.bytes_waiting) return;
    bytes = std::move(stand_in);
  }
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

// While no file is open.
void RingFiles::prune() {
  const std::vector<fs::path> files = list(folder_, extension_);
  std::error_code error;
  size_t bytes = 0;
  Duration covered{};
  const Instant measure_until = system_now() + 500ms;  // On a slow disk, the rest waits for the next time.
  for (auto file = files.rbegin(); file != files.rend(); ++file) {
    if (const uintmax_t size = fs::file_size(*file, error); !error) bytes += size;
    if (bytes > limits_.bytes || (limits_.time_in && covered >= limits_.time)) {
      fs::remove(*file, error);
      times_.erase(*file);
    } else if (limits_.time_in) {
      if (!times_.contains(*file) && system_now() < measure_until) times_[*file] = limits_.time_in(*file);
      if (times_.contains(*file)) covered += times_[*file];
    }
  }
}

bool RingFiles::resume(const fs::path& last) {
  Descriptor file(::open(last.c_str(), O_RDWR | O_CLOEXEC));
  const off_t size = lseek(file.get(), 0, SEEK_END);
  char end = '\n';
  if (size < 0 || static_cast<size_t>(size) >= limits_.bytes_per_file) return false;
  if ((size > 0 && pread(file.get(), &end, 1, size - 1) != 1) || end != '\n') return false;
  file_ = std::move(file);
  file_bytes_ = size;
  return true;
}

Result<> RingFiles::open_next() {
  file_ = Descriptor();
  file_bytes_ = 0;
  opened_at_ = system_now();
  std::error_code ignored;  // The file's opening names the cause.
  fs::create_directories(folder_, ignored);
  prune();
  const std::vector<fs::path> files = list(folder_, extension_);
  if (limits_.lines && !files.empty() && resume(files.back())) return {};
  const uint64_t last = files.empty() ? 0 : std::strtoull(files.back().filename().c_str(), nullptr, 10);
  const fs::path next = folder_ / fmt::format("{:010}{}", last + 1, extension_);
  file_ = Descriptor(::open(next.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0640));
  if (!file_) return fail("{}", last_error());
  times_.erase(next);
  for (const fs::path& folder : {folder_, folder_.parent_path()})
    fsync(Descriptor(::open(folder.c_str(), O_RDONLY | O_CLOEXEC)).get());
  return {};
}

Result<> RingFiles::write() {
  const bool full = system_now() - opened_at_ >= limits_.time_per_file ||
                    static_cast<size_t>(file_bytes_) >= limits_.bytes_per_file;
  if (Result<> opened = !file_ || full ? open_next() : Result<>(); !opened) return opened;
  errno = ENOSPC;  // which a short write does not say
  if (pwrite(file_.get(), waiting_.data(), waiting_.size(), file_bytes_) != std::ssize(waiting_) ||
      fdatasync(file_.get()) != 0) {
    const std::string cause = last_error();
    if (ftruncate(file_.get(), file_bytes_) != 0) file_ = Descriptor();
    return fail("{}", cause);
  }
  file_bytes_ += std::ssize(waiting_);
  return {};
}

// What could not be written waits for the next time.
Instant RingFiles::flush() {
  const Instant next = system_now() + 500ms;
  if (waiting_.empty() || !started_) return next;
  const Overdue::Job job = overdue_.begin("writing the driver's record to the disk");
  const Result<> written = write();
  failing_ = !written;
  if (!written) {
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
