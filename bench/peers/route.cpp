#include "peers/route.h"

namespace sidelink::bench {
namespace {

constexpr Duration kWindow = 10s;
constexpr Duration kHandshakeDelay = 2ms;

}  // namespace

uint32_t packet_of(ByteView payload) { return ByteReader(payload).get<uint32_t>(); }

void Route::Window::add(RunTime now, size_t bytes) {
  entries_.emplace_back(now, bytes);
  total_ += bytes;
}

size_t Route::Window::total(RunTime now) {
  for (; !entries_.empty() && entries_.front().first <= now - kWindow; entries_.pop_front())
    total_ -= entries_.front().second;
  return total_;
}

Route::Route(const lab::Scenario& scenario, const lab::ConvoyPlan& plan, RoutePolicy policy)
    : policy_(policy),
      overhead_bytes_(scenario.groups[plan.group].cellular.overhead_bytes),
      direct_(scenario, plan) {
  for (uint32_t position = 0; position < plan.cars.size(); ++position)
    legs_.emplace_back(scenario, plan, position);
}

RunTime Route::carry(uint32_t receiver, Side from, RunTime now, size_t bytes, const Contents& contents) {
  if (now < RunTime::zero()) return now + kHandshakeDelay;
  if (contents.kind == Kind::kControl) return carry_control(receiver, from, now, bytes);
  if (contents.kind == Kind::kVideo) return carry_video(receiver, now, bytes, contents.payload);
  const uint32_t packet = packet_of(contents.payload);
  return policy_.resend_direct ? resend(receiver, now, bytes, packet) : repair(receiver, now, bytes, packet);
}

RunTime Route::carry_video(uint32_t receiver, RunTime now, size_t bytes, ByteView payload) {
  const auto [airing, first] = airings_.try_emplace(packet_of(payload));
  if (first) {
    airing->second = direct_.transmit(0, now, bytes);
    stream_.add(now, payload.size());
  }
  const RunTime arrival = direct_.receive(0, receiver + 1, airing->second, 0).arrival;
  trips_.push_back({receiver, airing->first, Kind::kVideo, arrival});
  return arrival;
}

RunTime Route::carry_control(uint32_t receiver, Side from, RunTime now, size_t bytes) {
  const uint32_t source = from == kSender ? 0 : receiver + 1;
  const uint32_t destination = receiver + 1 - source;
  if (!policy_.control_on_cellular)
    return direct_.receive(source, destination, direct_.transmit(source, now, bytes), 0).arrival;
  if (!affords(2, now, bytes)) return lab::kEndOfTime;
  return cross_leg(destination, lab::Way::kDown, now, cross_leg(source, lab::Way::kUp, now, now, bytes),
                   bytes);
}

// Every receiver hears a resend, whoever asked for it.
RunTime Route::resend(uint32_t receiver, RunTime now, size_t bytes, uint32_t packet) {
  if (!resends_heard_.contains({receiver, packet})) {
    const lab::DirectChannel::Airing airing = direct_.transmit(0, now, bytes);
    resent_bytes_ += bytes;
    for (uint32_t listener = 0; listener + 1 < legs_.size(); ++listener) {
      const RunTime arrival = direct_.receive(0, listener + 1, airing, 0).arrival;
      if (arrival == lab::kEndOfTime) continue;
      resends_heard_.try_emplace({listener, packet}, arrival);
      trips_.push_back({listener, packet, Kind::kRepair, arrival});
    }
  }
  const auto heard = resends_heard_.find({receiver, packet});
  return heard == resends_heard_.end() ? lab::kEndOfTime : std::max(now, heard->second);
}

RunTime Route::repair(uint32_t receiver, RunTime now, size_t bytes, uint32_t packet) {
  Upload& upload = uploads_[packet];
  const bool cached = upload.arrival != lab::kEndOfTime && !upload.served[receiver];
  if (!affords(cached ? 1 : 2, now, bytes)) return lab::kEndOfTime;
  const size_t billed_before = billed_bytes_;
  if (!cached) upload = {.arrival = cross_leg(0, lab::Way::kUp, now, now, bytes)};
  upload.served[receiver] = true;
  const RunTime arrival = cross_leg(receiver + 1, lab::Way::kDown, now, std::max(now, upload.arrival), bytes);
  trips_.push_back({receiver, packet, Kind::kRepair, arrival, billed_bytes_ - billed_before});
  return arrival;
}

// The cap looks only backwards, which is easier to keep than the sliding promise that sidelink is held to.
bool Route::affords(size_t legs, RunTime now, size_t bytes) {
  const double allowed = policy_.cap_percent / 100 * static_cast<double>(stream_.total(now));
  return static_cast<double>(cellular_.total(now) + legs * (bytes + overhead_bytes_)) <= allowed;
}

RunTime Route::cross_leg(uint32_t position, lab::Way way, RunTime now, RunTime entered, size_t bytes) {
  if (entered == lab::kEndOfTime) return entered;
  cellular_.add(now, bytes + overhead_bytes_);
  billed_bytes_ += bytes + overhead_bytes_;
  lab::CellularLeg& leg = legs_[position];
  ++turn_;
  return leg.lost(way, entered, turn_) ? lab::kEndOfTime : entered + leg.delay(way, entered, turn_);
}

}  // namespace sidelink::bench
