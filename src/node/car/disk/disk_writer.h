// Takes what a car must keep to the disk, on a thread of its own: its state, a renewed credential, and the
// traces of a drive.
#pragma once

#include <atomic>
#include <future>

#include "base/overdue.h"
#include "node/car/common/car_process.h"
#include "node/car/disk/side_file.h"
#include "node/car/disk/state_file.h"
#include "node/car/display/watches.h"
#include "node/car/links/drive_recorder.h"
#include "node/io/loop_thread.h"

namespace sidelink::node {

class DiskWriter {
 public:
  // `recorder` may be null. `given` has the records of the city file, which need no keeping.
  DiskWriter(EventLoop& loop, CarProcess& car, const Watches& watches, std::optional<StateFile> file,
             DriveRecorder* recorder, wire::Trust given);

  // Writes once more and waits for it. The loop must have stopped.
  ~DiskWriter();

  // For a file that the disk had not opened when the car started. Nothing is written until its state is taken
  // in.
  void await_file(std::future<Result<StateFile>> opening);

  // Stores a renewal in `folder`, and then calls `stored` on the loop. After a failure, call it again.
  void store(const std::filesystem::path& folder, const wire::Credential& renewal,
             std::function<void()> stored);

  void post(std::function<void()> work) { disk_.loop().post(std::move(work)); }  // to the disk's thread

  uint64_t failures() const { return failures_ + overdue_.count(); }
  Result<> health() const;

 private:
  Instant cycle();
  void write(bool last = false);
  Result<> keep_spares(std::optional<Bytes> spares);
  void read_month();
  Result<> write_traces(const FileAdditions& traces);
  void take_in(const CarState& recovered);

  EventLoop& loop_;
  CarProcess& car_;
  const Watches& watches_;
  std::optional<StateFile> file_;      // the disk thread's
  bool traces_stopped_ = false;        // likewise
  SideFile spares_file_{"spares"};     // likewise
  SideFile month_file_{"month"};       // likewise
  std::optional<Bytes> month_stored_;  // none until the file has been read
  bool spares_taken_in_ = false;
  DriveRecorder* recorder_;
  wire::Trust given_;
  size_t record_count_ = 0;  // of the car, when `learnt_` was made
  std::vector<Bytes> learnt_;
  bool taken_in_ = file_.has_value();
  size_t files_recovered_ = file_ ? file_->state().files_recovered : 0;
  Overdue overdue_;
  std::atomic<bool> failing_ = false;
  std::atomic<uint64_t> failures_ = 0;
  LoopThread disk_;
  Task task_;
};

}  // namespace sidelink::node
