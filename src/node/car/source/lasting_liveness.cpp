#include "node/car/source/lasting_liveness.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "base/file.h"
#include "node/io/ask_disk.h"

namespace sidelink::node {
namespace {

using media::Sketch;
static_assert(std::has_unique_object_representations_v<Sketch>);

constexpr Duration kWriteEvery = 200ms;
constexpr Duration kAwaitedMax = 30s;  // in which a disk of under a megabyte a second reads the files
constexpr Duration kRecallGapMax = 60s;
constexpr off_t kSketchBytes = sizeof(Sketch);
constexpr off_t kFullBytes = media::LongMemory::kSketchesMax / 2 * kSketchBytes;

std::filesystem::path older(std::filesystem::path file) { return file += ".old"; }

Result<> append(const std::filesystem::path& path, std::string_view sketches) {
  const Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1;
  // Over any part of a sketch that a crash or a full disk has left.
  if (size < 0 || ::lseek(file.get(), size - size % kSketchBytes, SEEK_SET) < 0 ||
      !write_all(file.get(), sketches) ||
      (size + std::ssize(sketches) >= kFullBytes && ::rename(path.c_str(), older(path).c_str()) != 0))
    return fail("cannot write {}: {}", path.string(), last_error());
  return {};
}

void add_all(std::string_view sketches, media::LongMemory& memory) {
  for (; sketches.size() >= sizeof(Sketch); sketches.remove_prefix(sizeof(Sketch))) {
    Sketch sketch;
    std::memcpy(&sketch, sketches.data(), sizeof sketch);
    memory.add(sketch);
  }
}

}  // namespace

LastingLiveness::Recollection LastingLiveness::recall(const std::filesystem::path& path) {
  Recollection all;
  for (const std::filesystem::path& each : {older(path), path}) {
    if (std::error_code error; !std::filesystem::exists(each, error) && !error) continue;
    if (const Result<std::string> bytes = read_file(each, 2 * kFullBytes))
      add_all(*bytes, all.memory);
    else
      all.obstacle = bytes.error().message;
  }
  return all;
}

LastingLiveness::LastingLiveness(std::filesystem::path file, Teller tell)
    : file_(std::move(file)), tell_(std::move(tell)), recalled_(file_.empty()) {
  if (recalled_) return;
  begin_to_recall();
  if (recalling_.valid()) recalling_.wait_for(kDiskPatience);
}

void LastingLiveness::begin_to_recall() try {
  // Each stream that began would leave one more thread behind.
  if (!disk_questions().within(kDiskPatience)) return;
  recalling_ = run_detached([path = file_, job = disk_questions().begin("asking the disk")]() mutable {
    const Overdue::Job ending = std::move(job);
    return recall(path);
  });
} catch (const std::system_error& error) {
  obstacle_ = error.what();
}

// The files are not read and written at once, so each of this run's sketches is in them or in `unwritten_`.
void LastingLiveness::try_to_recall(Instant now) {
  awaited_until_ = std::min(awaited_until_, now + kAwaitedMax);
  if (!recalling_.valid() && now >= recall_at_ && (!writing_.valid() || is_answered(writing_)))
    begin_to_recall();
  if (recalling_.valid() && is_answered(recalling_)) {
    Recollection read = recalling_.get();
    obstacle_ = read.obstacle;
    recalled_ = obstacle_.empty();
    if (!std::exchange(answered_, true) || recalled_) {
      add_all(unwritten_, read.memory);
      liveness_ = media::Liveness(std::move(read.memory));
    }
    recall_at_ = now + std::exchange(recall_gap_, std::min(2 * recall_gap_, kRecallGapMax));
  }
  if (std::exchange(obstacle_logged_, obstacle_) == obstacle_) return;
  const std::string trouble =
      recalled_ ? ""
                : "no picture can be proved live until the car has read which ones it has seen: " + obstacle_;
  if (!recalled_) spdlog::warn("{}", trouble);
  if (tell_) tell_(trouble);
}

LastingLiveness::~LastingLiveness() {
  if (writing_.valid()) writing_.wait_for(100ms);
  write();
  if (writing_.valid()) writing_.wait_for(100ms);
}

media::Life LastingLiveness::judge(const media::Picture& picture, Instant capture,
                                   const media::Provenance& from) {
  if (!recalled_) try_to_recall(capture);
  const media::Life life = liveness_.judge(picture, capture, from);
  if (const Sketch* sketch = liveness_.new_sketch(); sketch != nullptr && std::ssize(unwritten_) < kFullBytes)
    unwritten_.append(reinterpret_cast<const char*>(sketch), sizeof *sketch);
  if (capture - kWriteEvery >= written_at_) {
    written_at_ = capture;
    write();
  }
  return answered_ || capture >= awaited_until_ ? life : std::max(life, media::Life::kUnknown);
}

void LastingLiveness::write() try {
  static auto& writes = *new Overdue;  // of all streams, so that a hung disk holds few threads
  if (file_.empty() || !answered_ || recalling_.valid() || unwritten_.empty() || !writes.within(kWriteEvery))
    return;
  if (writing_.valid()) {
    if (!is_answered(writing_)) return;
    if (const Result<> written = writing_.get(); !written && !std::exchange(warned_, true))
      spdlog::warn("a restart would forget which pictures the camera has given: {}", written.error().message);
  }
  writing_ =
      run_detached([file = file_, sketches = unwritten_, job = writes.begin("keeping sketches")]() mutable {
        const Overdue::Job ending = std::move(job);
        return append(file, sketches);
      });
  unwritten_.clear();
} catch (const std::system_error& error) {
  if (!std::exchange(warned_, true)) spdlog::warn("cannot keep the camera's sketches: {}", error.what());
}

}  // namespace sidelink::node
