#include "support/trip.h"

#include "car/common/config.h"

namespace sidelink::test {

using wire::Kind;

std::optional<wire::PacketHeader> packet_in(const Datagram& datagram) {
  switch (datagram.kind()) {
    case Kind::kVideo:
    case Kind::kResend:
      return wire::parse_packet(wire::parse_direct(datagram.bytes).value().body);
    case Kind::kUpload:
      return wire::parse_upload(wire::parse_cellular(datagram.bytes).value().body).value().header;
    case Kind::kRepair:
      return wire::parse_packet(wire::parse_cellular(datagram.bytes).value().body);
    default:
      return {};
  }
}

Trip::Trip(const Plan& plan)
    : Street(plan),
      tariff{plan.policy->overhead_bytes},
      step_(plan.step),
      budget_share_(plan.policy->budget_share) {
  route = [this](const Datagram& datagram) {
    meter(datagram);
    return carry(datagram);
  };
  on_showing = [this](const Showing& showing) { showings.push_back(showing); };
  on_capture = [this](StreamId stream, size_t bytes) {
    accounts_[stream].captures.push_back(now());
    add(stream, bytes, 0);
  };
}

std::optional<Duration> Trip::carry(const Datagram& datagram) {
  Duration delay = wire::is_backhaul(datagram.kind()) ? kBackhaulDelay : kCellularDelay;
  if (datagram.path == Datagram::Path::kDirect) {
    // Each car's radio sends in order, and only packets take time worth counting.
    Instant& free_at = radio_free_at_[car_at(datagram.from)];
    free_at = std::max(free_at, now()) + (packet_in(datagram) ? packet_spacing : 0us);
    delay = free_at - now() + kDirectDelay;
  }
  if (drops(datagram) || (datagram.kind() == Kind::kVideo && loses(packet_in(datagram).value()))) return {};
  return delay + extra_delay(datagram);
}

void Trip::meter(const Datagram& datagram) {
  const Kind kind = datagram.kind();
  ++sent[kind];
  bytes_sent[kind] += datagram.bytes.size();
  if (kind == Kind::kFeedback)
    note_feedback(car_at(datagram.from), wire::parse_direct(datagram.bytes).value().body);
  const std::optional<wire::CellularDatagram> cellular = wire::parse_cellular(datagram.bytes);
  if (!cellular) return;
  add(cellular->stream, 0, tariff.billed(datagram.bytes.size()));
  if (kind == Kind::kProbeUp) {
    const ByteView feedback = wire::parse_up_message(*cellular).value().probe.value().feedback;
    if (!feedback.empty()) note_feedback(car_at(datagram.from), feedback);
  }
  const std::optional<wire::PacketHeader> packet = packet_in(datagram);
  if (!packet) return;
  if (kind == Kind::kRepair)
    repairs.push_back({car_at(datagram.to), cellular->stream, packet->frame, packet->index, now()});
  const Duration left = capture_of(cellular->stream, packet->frame) + kFrameDeadline - now();
  if (left < (kind == Kind::kUpload ? 2 : 1) * kCellularDelay)
    late_.push_back(fmt::format("a packet of frame {} was sent with {} ms left", packet->frame, to_ms(left)));
}

void Trip::note_feedback(CarId car, ByteView sealed) {
  const wire::Feedback feedback = wire::parse_feedback(sealed).value();
  for (const wire::Request& request : feedback.requests) asked.push_back({car, now(), request});
}

void Trip::add(StreamId stream, size_t video, size_t cellular) {
  std::vector<Totals>& totals = accounts_[stream].totals;
  if (totals.empty() || totals.back().at != now())
    totals.push_back(totals.empty() ? Totals{} : totals.back());
  totals.back().at = now();
  totals.back().video += static_cast<double>(video);
  totals.back().cellular += static_cast<double>(cellular);
}

FrameNumber Trip::run_to_next_frame() {
  run(next_capture() - now() - step_);
  return camera.next;
}

std::vector<FrameNumber> Trip::missed(CarId car, FrameNumber first, FrameNumber end) const {
  std::set<FrameNumber> shown;
  for (const Showing& showing : showings) {
    if (showing.car == car && showing.at <= showing.deadline) shown.insert(showing.number);
  }
  std::vector<FrameNumber> frames;
  for (FrameNumber frame = first; frame != end; ++frame) {
    if (!shown.contains(frame)) frames.push_back(frame);
  }
  return frames;
}

size_t Trip::run_counting_missed(Duration span, const std::vector<CarId>& cars) {
  const FrameNumber first = camera.next;
  run(span);
  const FrameNumber end = camera.next;
  SIDELINK_ASSERT(end != first);
  run(kFrameDeadline);
  size_t count = 0;
  for (const CarId car : cars) count += missed(car, first, end).size();
  return count;
}

std::set<FrameNumber> Trip::frames_asked(CarId car, Instant since) const {
  std::set<FrameNumber> frames;
  for (const Asked& each : asked) {
    if (each.car == car && each.at >= since) frames.insert(each.request.frame);
  }
  return frames;
}

std::vector<uint16_t> Trip::packets_repaired(CarId car, FrameNumber frame) const {
  std::vector<uint16_t> indexes;
  for (const Repair& repair : repairs) {
    if (repair.car == car && repair.frame == frame) indexes.push_back(repair.index);
  }
  std::ranges::sort(indexes);
  return indexes;
}

std::vector<std::string> Trip::violations() const {
  std::vector<std::string> found = late_;
  std::map<CarId, Instant> newest;
  for (const Showing& showing : showings) {
    const auto note = [&](const char* what) {
      found.push_back(fmt::format("car {}, frame {}: {}", raw(showing.car), showing.number, what));
    };
    if (!showing.intact) note("wrong bytes");
    if (showing.at > showing.deadline) continue;
    if (showing.deadline > showing.capture + kFrameDeadline) note("could be shown late");
    if (showing.capture <= std::exchange(newest[showing.car], showing.capture))
      note("out of order, or twice");
  }
  std::set<std::tuple<CarId, StreamId, FrameNumber, uint16_t>> repaired;
  for (const Repair& repair : repairs) {
    if (!repaired.insert({repair.car, repair.stream, repair.frame, repair.index}).second)
      found.push_back(fmt::format("car {}, frame {}: repaired twice", raw(repair.car), repair.frame));
  }
  for (const auto& [stream, account] : accounts_) check_budget(account, found);
  return found;
}

void Trip::check_budget(const Account& account, std::vector<std::string>& found) const {
  const std::vector<Totals>& totals = account.totals;
  const auto within_cap = [&](const Totals& from, const Totals& to) {
    const double share = (to.cellular - from.cellular) / (to.video - from.video);
    if (share >= budget_share_) {
      found.push_back(fmt::format("cellular was {:.4f} of video, up to {} s into its stream", share,
                                  to_seconds(to.at - totals.front().at)));
    }
    return share < budget_share_;
  };
  const auto as_of = [&](Instant at) {
    return *std::prev(std::ranges::upper_bound(totals, at, {}, &Totals::at));
  };
  for (const Totals& each : totals) {
    if (!within_cap({}, each)) return;
    // The tightest windows begin just after a capture, or end with a spend or just before a capture.
    for (const Instant begin : {each.at, each.at - 10s, each.at - 10s - 1us}) {
      const bool promised =
          keeps_floor && begin >= account.captures.front() && begin + 10s <= account.captures.back();
      if (promised && !within_cap(as_of(begin), as_of(begin + 10s))) return;
    }
  }
}

}  // namespace sidelink::test
