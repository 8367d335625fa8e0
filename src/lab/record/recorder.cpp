#include "lab/record/recorder.h"

#include <algorithm>

#include "lab/record/meter.h"

namespace sidelink::lab::record {

Recorder::Recorder(RecordWriter writer, const RunInfo& run) : writer_(std::move(writer)) {
  for (const ConvoyInfo& convoy : run.convoys)
    overhead_by_convoy_.push_back(run.groups[convoy.group].overhead_bytes);
}

void Recorder::direct(Instant sent, CarId from, ByteView datagram, std::span<const DirectFate> fates) {
  Radio& radio = radios_[from];
  radio.totals.carried += fates.size();
  for (const DirectFate& fate : fates) {
    radio.totals.lost += fate.arrival == kNever ? 1 : 0;
    radio.totals.delay_min = std::min(radio.totals.delay_min, fate.arrival - sent);
  }
  DirectReading reading = read_direct(datagram);
  if (reading.video) {
    const VideoPacket& packet = *reading.video;
    const FrameFold::Place place = radio.fold.place_of(packet);
    if (place == FrameFold::Place::kNewFrame) {
      finish_frame(radio);
      radio.fold.begin(sent, from, packet);
    }
    if (place != FrameFold::Place::kSentBefore) {
      radio.fold.add(packet, fates);
      radio.totals.video_bytes += datagram.size();
      return;
    }
    reading.kind = DirectKind::kResend;
    reading.packets.push_back({packet.frame, packet.index, packet.index});
  }
  if (reading.standing && std::exchange(radio.standing, *reading.standing) != *reading.standing)
    writer_.add(Claimed{sent, from, *reading.standing});
  radio.totals.other_bytes += datagram.size();
  if (reading.kind)
    writer_.add(DirectMessage{sent,
                              from,
                              *reading.kind,
                              reading.stream,
                              std::move(reading.packets),
                              {fates.begin(), fates.end()},
                              reading.to});
}

void Recorder::cellular(const CellularTrip& leg, ByteView datagram) {
  MeteredDatagram record{
      leg.sent,     leg.car,
      leg.relay,    leg.direction,
      leg.fate,     leg.fate == CellularFate::kDelivered ? leg.arrival : kNever,
      leg.in_spike, static_cast<uint32_t>(datagram.size() + overhead_by_convoy_[writer_.convoy_of(leg.car)])};
  read_cellular(datagram, record);
  writer_.add(record);
}

Result<> Recorder::close() {
  std::vector<CarId> cars;
  for (const auto& [car, radio] : radios_) cars.push_back(car);
  std::ranges::sort(cars);
  for (const CarId car : cars) {
    Radio& radio = radios_[car];
    finish_frame(radio);
    radio.totals.car = car;
    writer_.add(radio.totals);
  }
  radios_.clear();
  return writer_.close();
}

void Recorder::finish_frame(Radio& radio) {
  if (const DirectFrame* frame = radio.fold.finish()) writer_.add(*frame);
}

Result<std::unique_ptr<Recorder>> Recorder::open(const std::filesystem::path& folder, const std::string& name,
                                                 const RunInfo& run, Pace pace) {
  auto writer = RecordWriter::create(folder, name, run, pace);
  if (!writer) return fail(writer.error());
  return std::make_unique<Recorder>(std::move(*writer), run);
}

}  // namespace sidelink::lab::record
