#include "node/car/disk/disk_writer.h"

#include <spdlog/spdlog.h>

#include "node/service/stored_renewal.h"

namespace sidelink::node {
namespace {

// A killed car may lose its last second, and the write takes some of that.
constexpr Duration kWriteEvery = 800ms;

}  // namespace

DiskWriter::DiskWriter(EventLoop& loop, CarProcess& car, const Watches& watches,
                       std::optional<StateFile> file, DriveRecorder* recorder, wire::Trust given)
    : loop_(loop),
      car_(car),
      watches_(watches),
      file_(std::move(file)),
      recorder_(recorder),
      given_(std::move(given)),
      task_(loop, [this] { return cycle(); }) {
  disk_.start();
}

DiskWriter::~DiskWriter() {
  write(true);
  disk_.finish();
}

void DiskWriter::await_file(std::future<Result<StateFile>> opening) {
  disk_.loop().post([this, opening = std::make_shared<decltype(opening)>(std::move(opening)),
                     job = overdue_.begin("opening the data folder on the disk")] {
    Result<StateFile> opened = opening->get();
    failing_ = !opened;
    if (!opened) return spdlog::error("nothing can be kept: {}", opened.error().message);
    file_ = std::move(*opened);
    loop_.post([this, state = file_->state()] { take_in(state); });
  });
}

Instant DiskWriter::cycle() {
  if (!overdue_.busy()) write();
  return system_now() + kWriteEvery;
}

Result<> DiskWriter::health() const { return failing_ ? fail("cannot write to the disk") : overdue_.check(); }

void DiskWriter::store(const std::filesystem::path& folder, const wire::Credential& renewal,
                       std::function<void()> stored) {
  if (!taken_in_ || !overdue_.within(kWriteEvery)) return;
  disk_.loop().post([this, folder, renewal, trust = car_.core().trust(), stored = std::move(stored),
                     job = overdue_.begin("writing to the disk")] {
    const Result<> outcome = store_renewal(folder, renewal, trust);
    if (outcome) return loop_.post(stored);
    if (failures_++ == 0) spdlog::error("cannot keep a renewed credential: {}", outcome.error().message);
  });
}

void DiskWriter::take_in(const CarState& recovered) {
  car_.change().restore(recovered.entries, recovered.revocations);
  files_recovered_ = recovered.files_recovered;
  taken_in_ = true;
}

// Once stopped they stay so, since a trace with a hole would mislead.
Result<> DiskWriter::write_traces(const FileAdditions& traces) {
  if (traces.empty() || traces_stopped_) return {};
  const std::filesystem::path folder = traces.begin()->first.parent_path();
  std::error_code unknown;
  traces_stopped_ = !has_room_for_traces(std::filesystem::space(folder, unknown));
  if (!traces_stopped_) return append_to_files(traces);
  spdlog::warn("{}: its disk is nearly full, so no more of this drive is recorded", folder.string());
  return {};
}

Result<> DiskWriter::keep_spares(std::optional<Bytes> spares) {
  if (const std::optional<Bytes> stored = spares_file_.read_once(file_->folder())) {
    loop_.post([this, stored] {
      car_.change().restore_spares(*stored);
      spares_taken_in_ = true;
    });
  }
  return spares_file_.write(file_->folder(), std::move(spares));
}

void DiskWriter::read_month() {
  if (const std::optional<Bytes> stored = month_file_.read_once(file_->folder())) {
    loop_.post([this, stored] {
      car_.change().month().restore(*stored);
      month_stored_ = car_.core().month().status().bytes == 0 ? car_.core().month().to_store() : *stored;
    });
  }
}

void DiskWriter::write(bool last) {
  if (!taken_in_) return;
  const wire::Trust& trust = car_.core().trust();
  if (const size_t count = trust.record_count() + car_.core().slip_changes();
      std::exchange(record_count_, count) != count) {
    learnt_ = trust.records(given_);
    std::ranges::move(car_.core().slips().all(), std::back_inserter(learnt_));
  }
  CarState state{
      .entries = car_.entries_to_store(), .revocations = learnt_, .files_recovered = files_recovered_};

  FileAdditions traces;
  if (recorder_ != nullptr) {
    std::map<CarId, std::optional<StreamId>> watched;
    for (const WatchStatus& watch : watches_.status()) watched[watch.car];
    for (const car::HeardOffer& offer : car_.core().offers(car_.now()))
      if (watched.contains(offer.car)) watched[offer.car] = offer.stream;
    traces = recorder_->collect(watched);
  }

  std::optional<Bytes> spares;
  if (spares_taken_in_) spares = car_.spares_to_store(last);
  std::optional<Bytes> month = month_stored_ ? std::optional(car_.core().month().to_store()) : std::nullopt;
  if (std::exchange(month_stored_, month) == month) month.reset();

  disk_.loop().post([this, state = std::move(state), traces = std::move(traces), spares = std::move(spares),
                     month = std::move(month), job = overdue_.begin("writing to the disk")] {
    read_month();
    const Result<> saved = file_->save(state);
    const Result<> month_saved = month_file_.write(file_->folder(), month);
    const Result<> outcome =
        (saved ? month_saved : saved).and_then([&] { return keep_spares(spares); }).and_then([&] {
          return write_traces(traces);
        });
    if (!outcome && !failing_) spdlog::error("cannot write: {}", outcome.error().message);
    failing_ = !outcome;
    failures_ += outcome ? 0 : 1;
    if (const std::optional<CarState> more = file_->recover()) loop_.post([this, more] { take_in(*more); });
  });
}

}  // namespace sidelink::node
