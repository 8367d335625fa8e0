#include "lab/check/repair_path.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

constexpr size_t kEasyPacketsMax = 2;

constexpr Duration kSilenceMin = 200ms;  // a shorter one is a fade, or the gap between two frames

// The delay that the car last met in that direction, as the meter saw it.
Duration last_delay(const Stream& stream, CarId car, Direction direction, Instant at) {
  auto next = std::ranges::upper_bound(stream.cellular, at, {}, &MeteredDatagram::at);
  while (next != stream.cellular.begin()) {
    const MeteredDatagram& datagram = **--next;
    if (datagram.car == car && datagram.direction == direction && datagram.arrival != kNever)
      return datagram.arrival - datagram.at;
  }
  return kFrameDeadline;
}

// When datagrams of the sender's reached the receiver on the direct link, in order.
std::vector<Instant> find_heard(const Convoy& convoy, const Viewing& viewing) {
  std::vector<Instant> heard;
  for (const Frame& frame : viewing.stream->frames) {
    const DirectReception* reception = frame.delivery(viewing.receiver).reception;
    if (reception == nullptr) continue;
    size_t listed = 0;
    for (const Stragglers& stragglers : reception->stragglers) {
      listed += stragglers.last - stragglers.first + 1;
      heard.push_back(stragglers.arrival);
    }
    if (listed < frame.sent->packets) heard.push_back(reception->prompt_by);
  }
  for (const DirectMessage& message : convoy.all<DirectMessage>())
    for (const DirectFate& fate : message.fates)
      if (message.kind != DirectKind::kFeedback && message.car == viewing.stream->sender &&
          fate.listener == viewing.receiver)
        heard.push_back(fate.arrival);
  std::erase(heard, kNever);
  for (Instant& at : heard) at = std::max(at, viewing.stream->first_capture());
  std::ranges::sort(heard);
  return heard;
}

}  // namespace

Instant rest_arrived(const Convoy& convoy, const Frame& frame, CarId receiver) {
  const GroupInfo& group = convoy.group();
  const DirectReception& reception = *frame.delivery(receiver).reception;
  Instant last = std::max(reception.prompt_by, frame.capture() + group.capture_time + group.encode_time);
  for (const Stragglers& stragglers : reception.stragglers)
    if (convoy.channel().is_shared() && stragglers.arrival <= frame.deadline())
      last = std::max(last, stragglers.arrival);
  return last;
}

std::vector<Barred> bars_of(const Convoy& convoy, CarId car) {
  std::vector<Barred> bars;
  for (const SaidBarred& said : convoy.all<SaidBarred>()) {
    if (said.car != car) continue;
    if (!bars.empty()) bars.back().until = std::min(bars.back().until, said.at);
    if (said.bar != Bar::kNone) bars.push_back({{said.at, kNever}, said.bar});
  }
  return bars;
}

RepairPath::RepairPath(const Convoy& convoy, const Viewing& viewing, const SiteFaults& faults, Bars bars)
    : convoy_(convoy), viewing_(viewing), faults_(faults) {
  find_round_trips();
  for (const SiteFault& fault : faults.injected()) changes_.insert({fault.at, fault.until});
  for (const CarFault& fault : convoy.all<CarFault>())
    if (breaks_path(fault)) changes_.insert({fault.at, fault.until});
  for (const Moved& moved : convoy.all<Moved>())
    if (is_end(moved.car)) changes_.insert(moved.at);
  for (const CarId car : {viewing.receiver, viewing.stream->sender})
    if (bars == Bars::kBreak) std::ranges::copy(bars_of(convoy, car), std::back_inserter(barred_));
  for (const Interval& span : barred_) changes_.insert({span.from, span.until});
  changes_.insert(kNever);
}

// A Feedback seen on its way up, and down to the sender; then a Notice that echoes it, up and down.
void RepairPath::find_round_trips() {
  const Stream& stream = *viewing_.stream;
  const CarId receiver = viewing_.receiver;
  struct Progress {
    Instant begun;
    Instant arrived;
    int legs = 0;
    SiteId relay{};
  };
  absl::flat_hash_map<uint32_t, Progress> exchanges;
  for (const MeteredDatagram* datagram : stream.cellular) {
    const bool feedback = datagram->kind == CellularKind::kFeedback;
    if ((!feedback && datagram->kind != CellularKind::kNotice) || !datagram->exchange ||
        datagram->fate != CellularFate::kDelivered || faults_.too_slow(datagram->relay, datagram->at))
      continue;
    const int leg = (feedback ? 0 : 2) + (datagram->direction == Direction::kUp ? 0 : 1);
    const bool at_sender = leg == 1 || leg == 2;
    if (datagram->car != (at_sender ? stream.sender : receiver)) continue;
    const std::optional<uint16_t> exchange = at_sender ? datagram->exchange_of(receiver) : datagram->exchange;
    if (!exchange) continue;
    Progress& progress = exchanges[*exchange];
    if (leg == 0) progress = {datagram->at};
    // A relay passes a Feedback on until it is answered, and a later copy may be the first to arrive.
    if (leg == 1 && progress.legs == 2) progress.arrived = std::min(progress.arrived, datagram->arrival);
    // A Notice that left before the Feedback came answers its copy on the direct link.
    if (leg != progress.legs || (leg == 2 && datagram->at < progress.arrived)) continue;
    progress.arrived = datagram->arrival;
    if (leg == 2) progress.relay = datagram->relay;
    if (++progress.legs == 4) trips_.push_back({{progress.begun, datagram->arrival}, progress.relay});
  }
}

Instant RepairPath::joined() const {
  const Stream& stream = *viewing_.stream;
  Instant first = viewing_.first_shown;
  for (const Frame& frame : viewing_.frames) {
    if (frame.capture() >= first) break;
    for (const auto& [packet, story] : frame.delivery(viewing_.receiver).stories)
      first = std::min(first, story.asked);
  }
  for (const MeteredDatagram* datagram : stream.cellular) {
    if (datagram->car == viewing_.receiver && datagram->direction == Direction::kUp &&
        datagram->at >= viewing_.from)
      return std::min(first, datagram->at);
  }
  return first;
}

Instant RepairPath::first_heard() const {
  if (viewing_.stream->first_sent == nullptr) return joined();
  const std::vector<Instant> heard = find_heard(convoy_, viewing_);
  const auto first =
      std::ranges::upper_bound(heard, std::max(viewing_.from, viewing_.stream->first_capture()));
  return std::min(joined(), first == heard.end() ? kNever : *first);
}

Instant RepairPath::first_round_trip(Instant from) const {
  Instant first = kNever;
  for (const Interval& trip : trips_)
    if (trip.from >= from) first = std::min(first, trip.until);
  return first;
}

Instant RepairPath::first_way_past(const SiteFault& fault, Instant from) const {
  Instant first = kNever;
  for (const Trip& trip : trips_) {
    if (trip.from >= (trip.relay == fault.site ? fault.until : from)) first = std::min(first, trip.until);
  }
  for (const MeteredDatagram* datagram : viewing_.stream->cellular) {
    // A repair that left the relay within a deadline of the loss may have been granted before the loss.
    const bool ours = datagram->car == viewing_.receiver && !faults_.too_slow(datagram->relay, datagram->at);
    if (datagram->kind == CellularKind::kRepair && (ours || datagram->relay == fault.site) &&
        datagram->at > from + kFrameDeadline)
      first = std::min(first, datagram->arrival);
  }
  return first;
}

bool RepairPath::breaks_path(const CarFault& fault) const {
  return is_end(fault.car) && (fault.trouble == CarTrouble::kKilled || fault.trouble == CarTrouble::kPaused ||
                               fault.trouble == CarTrouble::kUplinkStalled);
}

bool RepairPath::exists(Instant at) const {
  const auto broken = [&](const CarFault& fault) { return breaks_path(fault) && in_force(fault, at); };
  return std::ranges::none_of(convoy_.all<CarFault>(), broken) &&
         std::ranges::none_of(barred_, [&](const Interval& span) { return span.covers(at); }) &&
         faults_.path_exists(site_of(convoy_, viewing_.receiver, at),
                             site_of(convoy_, viewing_.stream->sender, at), at);
}

bool RepairPath::has_break(Interval span) const {
  return !std::all_of(changes_.lower_bound(span.from), changes_.lower_bound(span.until),
                      [this](Instant at) { return exists(at); });
}

Duration RepairPath::longest_existence(Interval span, std::span<const Interval> breaks) const {
  std::set<Instant> changes = changes_;
  for (const Interval& each : breaks) changes.insert({each.from, each.until});
  Duration existed{};
  Duration longest{};
  for (Instant at = span.from; at < span.until;) {
    const Instant next = std::min(span.until, *changes.upper_bound(at));
    if (!exists(at) || std::ranges::any_of(breaks, [&](const Interval& each) { return each.covers(at); })) {
      existed = {};
    } else {
      existed += next - at;
    }
    longest = std::max(longest, existed);
    at = next;
  }
  return longest;
}

std::vector<Interval> RepairPath::find_unaffordable() const {
  const Stream& stream = *viewing_.stream;
  const GroupInfo& group = convoy_.group();
  std::vector<Interval> spans;
  if (group.video_bytes_per_s == 0) return spans;
  std::vector<Instant> heard = find_heard(convoy_, viewing_);
  heard.push_back(kNever);
  for (size_t i = 0; i + 1 < heard.size(); ++i) {
    if (heard[i + 1] < heard[i] + kSilenceMin) continue;
    const auto receivers = std::ranges::count_if(stream.viewings, [&](const Viewing& viewing) {
      return viewing.from <= heard[i] && heard[i] < viewing.closed;
    });
    double video = 0;
    for (const Frame& frame : stream.frames_in(stream.first_capture() - 1us, heard[i])) {
      video += convoy_.channel().fair_frame_bytes(stream.sender, frame.capture(), frame.bytes_sent(),
                                                  group.frame_bytes(), group.fps);
    }
    if (convoy_.run().budget_share * video < kBytesToReachARelay * static_cast<double>(receivers))
      spans.push_back({heard[i], heard[i + 1]});
  }
  return spans;
}

// A sender calls a relay at most once when it is only trying it. So it has moved there if that relay answered
// it in the span, while sound, and then gets its next two calls.
bool RepairPath::has_moved_to(SiteId relay, Interval span) const {
  const Stream& stream = *viewing_.stream;
  bool answered = false;
  int calls = 0;
  for (const MeteredDatagram* datagram : stream.cellular) {
    if (datagram->car != stream.sender || datagram->at < span.from) continue;
    if (datagram->at < span.until) {
      answered = answered || (datagram->relay == relay && datagram->direction == Direction::kDown &&
                              datagram->arrival != kNever && faults_.sound(relay, datagram->at));
    } else if (datagram->direction == Direction::kUp && datagram->kind == CellularKind::kHeartbeat) {
      if (datagram->relay != relay || ++calls == 2) break;
    }
  }
  return answered && calls == 2;
}

std::vector<Interval> RepairPath::find_second_failures(const SiteFault& first, Interval span) const {
  std::vector<Interval> moments;
  for (const SiteFault& fault : faults_.injected()) {
    if (fault.site != first.site && span.covers(fault.at) && fails_relay(fault) &&
        faults_.sound(fault.site, fault.at - 1us) && !faults_.sound(fault.site, fault.at) &&
        has_moved_to(fault.site, {span.from, fault.at}))
      moments.push_back({fault.at, fault.at + 1us});
  }
  return moments;
}

bool RepairPath::rescued(const Frame& frame) const {
  const FrameAtReceiver& delivery = frame.delivery(viewing_.receiver);
  return delivery.whole_direct > frame.deadline() && delivery.shown != kNever;
}

bool RepairPath::easy_chance(const Frame& frame) const {
  const Stream& stream = *viewing_.stream;
  const FrameAtReceiver& delivery = frame.delivery(viewing_.receiver);
  if (delivery.reception == nullptr || delivery.whole_direct <= frame.deadline() || delivery.in_burst())
    return false;
  const size_t lost = delivery.missing_at(frame.deadline()).size();
  if (lost > kEasyPacketsMax ||
      (frame.reference != nullptr && frame.reference->delivery(viewing_.receiver).shown == kNever))
    return false;
  const Instant at = frame.capture();
  const double upload_bits = 8 * share_of(lost * frame.sent->bytes, frame.sent->packets);
  // A request that left in time may have had to wait for a shared channel. One that was lost excuses nothing.
  const Instant ask_by = rest_arrived(convoy_, frame, viewing_.receiver) + kAskWithin;
  Instant heard = ask_by;
  for (const auto& [packet, story] : delivery.stories) {
    const DirectMessage* request = story.first_request;
    if (!convoy_.channel().is_shared() || request == nullptr || request->at > ask_by) continue;
    for (const DirectFate& fate : request->fates)
      if (fate.listener == stream.sender && fate.arrival != kNever) heard = std::max(heard, fate.arrival);
  }
  const Instant arrival = heard + convoy_.run().backhaul_delay +
                          from_seconds(upload_bits / 1e6 / convoy_.run().cell_uplink_mbps) +
                          last_delay(stream, stream.sender, Direction::kUp, at) +
                          last_delay(stream, viewing_.receiver, Direction::kDown, at);
  return arrival <= frame.deadline() && exists(at) && !below_floor(stream, at, kFailoverWithin);
}

}  // namespace sidelink::lab::check
