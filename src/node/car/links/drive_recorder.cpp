#include "node/car/links/drive_recorder.h"

#include <fmt/chrono.h>

#include <fstream>

#include "base/descriptor.h"
#include "node/io/clock.h"

namespace sidelink::node {

Batch TappedPort::receive() {
  const Batch batch = inner_.receive();
  for (const Arrival& arrival : batch.arrivals) received_(arrival.bytes, arrival.at);
  return batch;
}

void TappedPort::send(const Address& to, ByteView bytes, Instant send_by) {
  if (sent_) sent_(bytes, system_now());
  inner_.send(to, bytes, send_by);
}

bool TappedPort::send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) {
  if (sent_) sent_(bytes, system_now());
  return inner_.send_billed(to, bytes, send_by, ticket);
}

Result<> append_to_files(const FileAdditions& additions) {
  for (const auto& [path, text] : additions)
    if (!text.empty() && !(std::ofstream(path, std::ios::app) << text << std::flush))
      return fail("{}: {}", path.string(), last_error());
  return {};
}

bool has_room_for_traces(const std::filesystem::space_info& disk) {
  constexpr uintmax_t kReserveMax = 200'000'000;
  return disk.available >= std::min(disk.capacity / 10, kReserveMax);
}

DriveRecorder::DriveRecorder(const std::filesystem::path& folder, WallTime wall, double radio_mbps,
                             Port& direct, Port& cellular)
    : stem_(folder / fmt::format("{:%Y%m%d-%H%M%S}", fmt::gmtime(wall.time_since_epoch().count()))),
      packet_time_(from_seconds(wire::kDatagramBytesMax * 8 / (radio_mbps * 1e6))),
      direct_(
          direct, [this](ByteView datagram, Instant) { on_direct(datagram); }, nullptr),
      cellular_(
          cellular, [this](ByteView datagram, Instant at) { delays_.on_received(datagram, at); },
          [this](ByteView datagram, Instant at) { delays_.on_sent(datagram, at); }) {}

void DriveRecorder::on_direct(ByteView datagram) {
  const auto parsed = wire::parse_direct(datagram);
  if (!parsed || parsed->kind != wire::Kind::kVideo) return;
  const auto found = followed_.find(on_day(parsed->stream, {}));  // without the veil's label
  const auto header = wire::parse_packet(parsed->body);
  if (found != followed_.end() && header) found->second.trace.on_packet(*header);
}

FileAdditions DriveRecorder::collect(const std::map<CarId, std::optional<StreamId>>& watched) {
  FileAdditions additions{{stem_ + "-cellular.csv", delays_.take_rows()}};
  for (auto entry = followed_.begin(); entry != followed_.end();) {
    auto& [stream, followed] = *entry;
    // A blackout silences the offers too, and is just what the trace is for.
    const auto now = watched.find(followed.car);
    const bool over = now == watched.end() || now->second.value_or(stream) != stream;
    additions[followed.path] = followed.trace.take_rows(over);
    entry = over ? followed_.erase(entry) : std::next(entry);
  }
  for (const auto& [car, stream] : watched)
    if (stream && !followed_.contains(*stream))
      followed_.emplace(
          *stream, Followed{car, fmt::format("{}-direct-{}-car-{}.csv", stem_, ++streams_seen_, raw(car)),
                            DirectTrace(packet_time_)});
  return additions;
}

}  // namespace sidelink::node
