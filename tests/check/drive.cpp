#include "check/drive.h"

#include "lab/record/record_writer.h"

namespace sidelink::lab::check {
namespace {

uint64_t hash_of(FrameNumber frame) { return 1000 + frame; }

}  // namespace

Drive::Drive(Duration duration)
    : run{.mode = "sim",
          .scenario = "drive",
          .duration = duration,
          .backhaul_delay = 1ms,
          .neighbours = {{kNeighbour}, {kHome}},
          .groups = {{2ms, 28, 250'000, 25}},
          .convoys = {{0, {kSender, kReceiver, kBystander}}}} {
  for (const CarId car : run.convoys[0].cars) add(Moved{at(0s), car, kHome});
  add(SourceStarted{at(0s), kSender, 225'000});
  add(Watching{at(0s), kReceiver, kSender});
  add(DirectTotals{.car = kSender, .delay_min = 1500us});
  stream(kStream, 0, duration / kInterval);
}

void Drive::stream(StreamId name, FrameNumber first, FrameNumber last) {
  for (FrameNumber frame = first; frame <= last; ++frame) {
    const Instant capture = capture_of(frame);
    add(Captured{capture, kSender, frame, {}, 10'000, hash_of(frame)});
    add(DirectFrame{capture + 4ms, kSender, name, frame, 10, 10'320, {{kReceiver, false, capture + 10ms}}});
    show(frame, 12ms);
  }
}

void Drive::withhold(FrameNumber frame) {
  std::erase_if(all<Shown>(), [&](const Shown& shown) { return shown.number == frame; });
}

void Drive::keep_back(FrameNumber first, FrameNumber last) {
  std::erase_if(all<DirectFrame>(),
                [&](const DirectFrame& sent) { return first <= sent.number && sent.number <= last; });
  for (FrameNumber frame = first; frame <= last; ++frame) withhold(frame);
}

void Drive::resize(FrameNumber first, FrameNumber last, uint32_t bytes) {
  for (FrameNumber frame = first; frame <= last; ++frame) {
    add(SizeAsked{capture_of(frame), kSender, frame, bytes, bytes < 10'000});
    of<Captured>(frame).bytes = bytes;
    of<DirectFrame>(frame).packets = static_cast<uint16_t>((bytes + 1119) / 1120);
  }
}

void Drive::lose(FrameNumber frame, uint16_t count) {
  of<DirectFrame>(frame).receptions[0].stragglers = {{0, static_cast<uint16_t>(count - 1), kNever}};
  withhold(frame);
}

DirectMessage& Drive::ask(FrameNumber frame) {
  const Instant sent = capture_of(frame) + 14ms;
  return add(DirectMessage{
      sent, kReceiver, DirectKind::kRequest, kStream, {{frame, 0, 0}}, {{kSender, sent + 2ms}}});
}

MeteredDatagram& Drive::upload(FrameNumber frame, Duration age) {
  MeteredDatagram& datagram =
      send(capture_of(frame) + age, kSender, Direction::kUp, CellularKind::kUpload, 1000);
  datagram.packets = {{frame, 0, 0}};
  datagram.receivers = {kReceiver};
  return datagram;
}

MeteredDatagram& Drive::repair(FrameNumber frame, Duration age) {
  MeteredDatagram& datagram =
      send(capture_of(frame) + age, kReceiver, Direction::kDown, CellularKind::kRepair, 1000);
  datagram.packets = {{frame, 0, 0}};
  return datagram;
}

void Drive::show(FrameNumber frame, Duration age) {
  add(Shown{capture_of(frame) + age, kReceiver, kSender, frame, hash_of(frame)});
}

void Drive::rescue(FrameNumber frame) {
  lose(frame);
  ask(frame);
  upload(frame);
  repair(frame);
  show(frame);
}

MeteredDatagram& Drive::send(Instant when, CarId car, Direction direction, CellularKind kind,
                             uint32_t bytes) {
  return add(MeteredDatagram{when, car, kHome, direction, CellularFate::kDelivered, when + kLeg, false, bytes,
                             kind, kStream});
}

void Drive::round_trip(Instant begun) {
  for (int leg = 0; leg < 4; ++leg) {
    const bool at_sender = leg == 1 || leg == 2;
    MeteredDatagram& datagram = send(begun + leg * kLeg, at_sender ? kSender : kReceiver,
                                     leg % 2 == 0 ? Direction::kUp : Direction::kDown,
                                     leg < 2 ? CellularKind::kFeedback : CellularKind::kNotice);
    datagram.relay = kNeighbour;
    datagram.exchange = exchange_next_;
    if (at_sender) datagram.receivers = {kReceiver};
  }
  ++exchange_next_;
}

void Drive::blank_displays() {
  std::vector<Shown> shown = all<Shown>();
  std::ranges::sort(shown, {}, &Shown::at);
  for (size_t i = 0; i < shown.size(); ++i)
    if (i + 1 == shown.size() || shown[i + 1].at > shown[i].at + 200ms)
      add(Blanked{shown[i].at + 200ms, kReceiver, kSender});
}

void Drive::answer_truthfully(CarId car) {
  const auto settles = [&](const LedgerAnswer& answer) { return answer.car == car && answer.settled; };
  if (std::ranges::any_of(all<LedgerAnswer>(), settles)) return;
  LedgerAnswer answer{at(1h), car, at(1h), true};
  for (const MeteredDatagram& datagram : all<MeteredDatagram>()) {
    if (datagram.car != car || !billed(datagram)) continue;
    const bool up = datagram.direction == Direction::kUp;
    answer.rows.push_back({datagram.stream.value_or(StreamId{}), datagram.relay, up ? datagram.bytes : 0,
                           up ? 0 : datagram.bytes});
  }
  add(answer);
}

void Drive::write(const std::filesystem::path& folder) {
  Drive whole = *this;
  if (blank_on_time) whole.blank_displays();
  if (settle_ledger)
    for (const CarId car : run.convoys[0].cars) whole.answer_truthfully(car);
  ASSERT_TRUE(begin_records(folder, run));
  RecordWriter writer = RecordWriter::create(folder, "drive", run).value();
  whole.records_.for_each_list([&](const auto& list) {
    for (const auto& record : list) writer.add(record);
  });
  for (const SiteFault& fault : faults_) writer.add(fault);
  ASSERT_TRUE(writer.close());
}

Judgement Drive::judge() {
  const ScratchFolder folder;
  write(folder.path());
  auto judgement = check::judge(folder.path(), 1);
  EXPECT_TRUE(judgement) << judgement.error().message;
  return judgement.value();
}

std::vector<std::string> Drive::broken() {
  const Judgement judgement = judge();
  std::vector<std::string> clauses;
  for (const auto& detail : judgement.summary["violation_details"]) {
    const std::string promise = detail["promise"];
    clauses.push_back(promise + "." + detail["clause"].get<std::string>());
    EXPECT_GT(judgement.summary["violations"][promise], 0);
  }
  EXPECT_EQ(judgement.passed, clauses.empty());
  if (!has_all_round_trips) std::erase(clauses, "failover.path_lost");
  return clauses;
}

}  // namespace sidelink::lab::check
