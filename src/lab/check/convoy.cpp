#include "lab/check/convoy.h"

#include <fmt/core.h>

#include <algorithm>

namespace sidelink::lab::check {
namespace {

using namespace record;

void lower(Instant& instant, Instant to) { instant = std::min(instant, to); }

FrameAtReceiver& delivery_for(Frame& frame, CarId receiver) {
  for (FrameAtReceiver& delivery : frame.deliveries)
    if (delivery.receiver == receiver) return delivery;
  return frame.deliveries.emplace_back(FrameAtReceiver{receiver});
}

void work_out_arrivals(const Frame& frame, FrameAtReceiver& delivery) {
  if (delivery.reception == nullptr) return;
  delivery.whole_first_sent = delivery.whole_direct = delivery.whole = delivery.reception->prompt_by;
  // Prompt packets have no times of their own on record, so a repair that beat one may have ended the wait.
  for (const auto& [packet, story] : delivery.stories)
    if (delivery.original_arrival(packet) == delivery.reception->prompt_by)
      lower(delivery.whole, std::min(story.resend_arrival, story.repair_arrival()));
  for (const Stragglers& stragglers : delivery.reception->stragglers) {
    for (uint32_t packet = stragglers.first; packet <= stragglers.last; ++packet) {
      const auto story = delivery.stories.find(packet);
      const bool helped = story != delivery.stories.end();
      const Instant direct = std::min(stragglers.arrival, helped ? story->second.resend_arrival : kNever);
      const Instant any = std::min(direct, helped ? story->second.repair_arrival() : kNever);
      delivery.whole_first_sent = std::max(delivery.whole_first_sent, stragglers.arrival);
      delivery.whole_direct = std::max(delivery.whole_direct, direct);
      delivery.whole = std::max(delivery.whole, any);
    }
  }
  delivery.decodable_direct = delivery.whole_direct;
  delivery.decodable = delivery.whole;
  if (!frame.captured->reference) return;
  const FrameAtReceiver none;
  const FrameAtReceiver& reference =
      frame.reference != nullptr ? frame.reference->delivery(delivery.receiver) : none;
  delivery.decodable_direct = std::max(delivery.decodable_direct, reference.decodable_direct);
  delivery.decodable = std::max(delivery.decodable, reference.decodable);
}

}  // namespace

Instant PacketStory::repair_arrival() const {
  Instant first = kNever;
  for (const MeteredDatagram* repair : repairs) lower(first, repair->arrival);
  return first;
}

Instant FrameAtReceiver::original_arrival(uint16_t packet) const {
  if (reception == nullptr) return kNever;
  for (const Stragglers& stragglers : reception->stragglers)
    if (stragglers.first <= packet && packet <= stragglers.last) return stragglers.arrival;
  return reception->prompt_by;
}

std::vector<uint16_t> FrameAtReceiver::missing_at(Instant at) const {
  std::vector<uint16_t> missing;
  if (reception == nullptr) return missing;
  for (const Stragglers& stragglers : reception->stragglers)
    if (stragglers.arrival > at)
      for (uint32_t packet = stragglers.first; packet <= stragglers.last; ++packet) missing.push_back(packet);
  return missing;
}

const FrameAtReceiver& Frame::delivery(CarId receiver) const {
  static const FrameAtReceiver none;
  const auto found = std::ranges::find(deliveries, receiver, &FrameAtReceiver::receiver);
  return found == deliveries.end() ? none : *found;
}

std::span<const Frame> Stream::frames_in(Instant from, Instant until) const {
  return {std::ranges::upper_bound(frames, from, {}, &Frame::capture),
          std::ranges::upper_bound(frames, until, {}, &Frame::capture)};
}

Convoy::Convoy(const RunInfo& run, uint32_t number, ConvoyRecords records)
    : run_(run), number_(number), records_(std::move(records)) {
  find_streams({});
  Beginnings beginnings = find_unwatched_ends();
  const Beginnings waits = find_yields();
  beginnings.insert(waits.begin(), waits.end());
  if (!beginnings.empty()) find_streams(beginnings);
  for (size_t i = 1; i < streams_.size(); ++i)
    streams_[i - 1].yielded = waits.contains(streams_[i].frames.front().captured);
  place_direct_messages();
  place_cellular();
  for (Stream& stream : streams_)
    for (Frame& frame : stream.frames)
      for (FrameAtReceiver& delivery : frame.deliveries) work_out_arrivals(frame, delivery);
}

void Convoy::find_streams(const Beginnings& beginnings) {
  streams_.clear();
  frames_.clear();
  streams_by_name_.clear();
  for (const CarId car : info().cars) cut_streams(car, beginnings);
  index_frames();
  place_video();
  place_shown();
  find_viewings();
}

// Where the sender broke off or took a new name, and no receiver that it already had went on watching. Gives
// the capture after the last frame of each such stream.
Convoy::Beginnings Convoy::find_unwatched_ends() const {
  Beginnings beginnings;
  for (const Stream& stream : streams_) {
    const Frame* last = nullptr;
    for (const Frame& frame : stream.frames) {
      if (frame.sent == nullptr) continue;
      const auto watched_across = [&](const Viewing& viewing) {
        if (viewing.closed <= frame.capture()) return false;
        if (viewing.first_shown <= last->deadline()) return true;
        // This receiver still waits for its first frame. A sender that gave its stream a new name may never
        // have heard of it.
        return last->sent->stream == frame.sent->stream && viewing.from <= last->capture();
      };
      // A frame or two may be left out as stale, which is no breaking off.
      if (last != nullptr &&
          (frame.capture() - last->capture() > kCaptureGapMax || last->sent->stream != frame.sent->stream) &&
          std::ranges::none_of(stream.viewings, watched_across))
        beginnings.insert((last + 1)->captured);
      last = &frame;
    }
  }
  return beginnings;
}

// A sender that gives up its place on a full channel dismisses its receivers, which ends its stream. Gives
// the first capture of each wait that follows.
Convoy::Beginnings Convoy::find_yields() const {
  Beginnings beginnings;
  for (const Stream& stream : streams_) {
    for (size_t i = 1; i < stream.frames.size(); ++i) {
      const Frame& frame = stream.frames[i];
      if (frame.sent == nullptr && stream.frames[i - 1].sent != nullptr &&
          channel_.waits(stream.sender, frame.capture()) &&
          !channel_.is_ending_its_wait(stream.sender, stream.frames[i - 1].capture(), frame.capture()))
        beginnings.insert(frame.captured);
    }
  }
  return beginnings;
}

void Convoy::cut_streams(CarId car, const Beginnings& beginnings) {
  const auto& starts = all<SourceStarted>();
  auto start_next = starts.begin();
  SourceStarted source;
  Stream* stream = nullptr;
  for (const Captured& captured : all<Captured>()) {
    if (captured.car != car) continue;
    for (; start_next != starts.end() && start_next->at <= captured.at; ++start_next) {
      if (start_next->car != car) continue;
      source = *start_next;
      stream = nullptr;
    }
    if (stream == nullptr || captured.at - stream->frames.back().capture() > kCaptureGapMax ||
        beginnings.contains(&captured))
      stream =
          &streams_.emplace_back(Stream{car, static_cast<double>(source.floor_bytes_per_s), source.chained});
    stream->frames.push_back({&captured, stream});
  }
}

void Convoy::index_frames() {
  frames_.reserve(all<Captured>().size());
  for (Stream& stream : streams_) {
    for (Frame& frame : stream.frames) {
      if (const auto& reference = frame.captured->reference)
        frame.reference = frame_at(stream.sender, *reference, frame.capture());
      frames_[{stream.sender, frame.captured->number}].push_back(&frame);
    }
  }
  for (const SizeAsked& asked : all<SizeAsked>())
    if (Frame* frame = frame_at(asked.car, asked.number, asked.at)) frame->asked = &asked;
  for (const Narrowed& narrowed : all<Narrowed>())
    if (Frame* frame = frame_at(narrowed.car, narrowed.number, narrowed.at)) frame->narrowed = &narrowed;
}

void Convoy::place_video() {
  const auto name = [this](StreamId id, Stream* stream) {
    auto& named = streams_by_name_[id];
    if (named.empty() || named.back() != stream) named.push_back(stream);
  };
  for (const DirectFrame& sent : all<DirectFrame>()) {
    Frame* frame = frame_at(sent.car, sent.number, sent.at);
    if (frame == nullptr || frame->sent != nullptr) continue;
    frame->sent = &sent;
    Stream& stream = *frame->stream;
    if (stream.first_sent == nullptr || frame < stream.first_sent) stream.first_sent = frame;
    if (stream.last_sent == nullptr || frame > stream.last_sent) stream.last_sent = frame;
    name(sent.stream, &stream);
    for (const DirectReception& reception : sent.receptions)
      delivery_for(*frame, reception.listener).reception = &reception;
  }
  // A stream that no one has joined may be known only from its offers.
  for (const DirectMessage& offer : all<DirectMessage>()) {
    if (offer.kind != DirectKind::kOffer || streams_by_name_.contains(offer.stream)) continue;
    Stream* latest = nullptr;
    for (Stream& stream : streams_)
      if (stream.sender == offer.car && stream.frames.front().capture() <= offer.at) latest = &stream;
    if (latest != nullptr) name(offer.stream, latest);
  }
}

void Convoy::place_shown() {
  for (const Shown& shown : all<Shown>())
    if (Frame* frame = frame_at(shown.sender, shown.number, shown.at))
      lower(delivery_for(*frame, shown.car).shown, shown.at);
}

void Convoy::find_viewings() {
  std::map<std::pair<CarId, CarId>, Instant> open;
  for (const Watching& watching : all<Watching>()) {
    const std::pair key{watching.car, watching.sender};
    if (watching.wanted) {
      open.try_emplace(key, watching.at);
      first_watched_.try_emplace(key, watching.at);
    } else if (const auto found = open.extract(key)) {
      open_viewings(watching.car, watching.sender, found.mapped(), watching.at);
    }
  }
  for (const auto& [key, from] : open) open_viewings(key.first, key.second, from, kNever);
}

void Convoy::open_viewings(CarId receiver, CarId sender, Instant from, Instant until) {
  for (Stream& stream : streams_) {
    if (stream.sender != sender) continue;
    const auto first = std::ranges::lower_bound(stream.frames, from, {}, &Frame::capture);
    const auto end = std::ranges::lower_bound(stream.frames, until, {}, &Frame::capture);
    if (first >= end) continue;
    Viewing viewing{receiver,
                    &stream,
                    std::max(from, stream.frames.front().capture()),
                    std::min(until, stream.frames.back().capture()),
                    {first, end},
                    kNever,
                    until};
    for (const Frame& frame : viewing.frames) {
      viewing.first_shown = frame.delivery(receiver).shown;
      if (viewing.first_shown != kNever) break;
    }
    const std::vector<Skipped>& skipped = all<Skipped>();
    for (auto each = std::ranges::lower_bound(skipped, viewing.from, {}, &Skipped::at);
         each != skipped.end() && each->at < viewing.until; ++each) {
      if (each->car == sender) viewing.skipped.push_back(each->at);
    }
    stream.viewings.push_back(viewing);
  }
}

template <typename Visit>
void Convoy::for_each_packet(StreamId id, std::span<const PacketRange> ranges, Instant at,
                             Visit visit) const {
  for (const PacketRange& range : ranges) {
    Frame* frame = frame_named(id, range.frame, at);
    if (frame == nullptr || frame->sent == nullptr) continue;
    for (uint32_t packet = range.first; packet <= range.last && packet < frame->sent->packets; ++packet)
      visit(*frame, static_cast<uint16_t>(packet));
  }
}

void Convoy::place_direct_messages() {
  for (const DirectMessage& message : all<DirectMessage>()) {
    for_each_packet(message.stream, message.packets, message.at, [&](Frame& frame, uint16_t packet) {
      if (message.kind == DirectKind::kResend) {
        for (const DirectFate& fate : message.fates)
          lower(delivery_for(frame, fate.listener).stories[packet].resend_arrival, fate.arrival);
        return;
      }
      PacketStory& story = delivery_for(frame, message.car).stories[packet];
      lower(story.asked, message.at);
      if (story.first_request == nullptr) story.first_request = &message;
      for (const DirectFate& fate : message.fates)
        if (fate.listener == frame.stream->sender) lower(story.heard, fate.arrival);
    });
  }
}

void Convoy::place_cellular() {
  for (const MeteredDatagram& datagram : all<MeteredDatagram>()) {
    Stream* stream = datagram.stream ? stream_named(*datagram.stream, datagram.at) : nullptr;
    if (stream == nullptr || !belongs_to(*stream, datagram.car, datagram.at)) {
      if (billed(datagram)) unclaimed_.push_back(&datagram);
      continue;
    }
    stream->cellular.push_back(&datagram);
    for_each_packet(*datagram.stream, datagram.packets, datagram.at, [&](Frame& frame, uint16_t packet) {
      const auto story = [&](CarId car) -> PacketStory& { return delivery_for(frame, car).stories[packet]; };
      const bool request = datagram.kind == CellularKind::kFeedback;
      if (datagram.kind == CellularKind::kRepair) story(datagram.car).repairs.push_back(&datagram);
      if (request && datagram.direction == Direction::kUp) lower(story(datagram.car).asked, datagram.at);
      for (const CarId receiver : datagram.receivers) {
        if (is_grant(datagram)) story(receiver).grants.push_back(&datagram);
        if (request && datagram.direction == Direction::kDown) lower(story(receiver).heard, datagram.arrival);
      }
    });
  }
}

Frame* Convoy::frame_at(CarId sender, FrameNumber number, Instant at) const {
  const auto found = frames_.find(std::pair{sender, number});
  if (found == frames_.end()) return nullptr;
  Frame* latest = nullptr;
  for (Frame* frame : found->second)
    if (frame->capture() <= at) latest = frame;
  return latest;
}

// A restarted sender uses its numbers again, under a new name. A request can come before its frame does.
Frame* Convoy::frame_named(StreamId id, FrameNumber number, Instant at) const {
  const Stream* stream = stream_named(id, at);
  const auto found = stream != nullptr ? frames_.find(std::pair{stream->sender, number}) : frames_.end();
  if (found == frames_.end()) return nullptr;
  Frame* named = nullptr;
  for (Frame* frame : found->second)
    if (frame->sent != nullptr && frame->sent->stream == id && (named == nullptr || frame->capture() <= at))
      named = frame;
  return named;
}

Stream* Convoy::stream_named(StreamId id, Instant at) const {
  const auto found = streams_by_name_.find(id);
  if (found == streams_by_name_.end()) return nullptr;
  Stream* latest = found->second.front();
  for (Stream* stream : found->second)
    if (stream->first_capture() <= at) latest = stream;
  return latest;
}

bool Convoy::belongs_to(const Stream& stream, CarId car, Instant at) const {
  const auto watched = first_watched_.find(std::pair{car, stream.sender});
  return car == stream.sender || (watched != first_watched_.end() && watched->second <= at);
}

const Frame* Convoy::find_frame(CarId sender, FrameNumber number, Instant at) const {
  return frame_at(sender, number, at);
}

std::vector<PacketName> Convoy::packets_of(const MeteredDatagram& datagram) const {
  std::vector<PacketName> names;
  if (!datagram.stream) return names;
  for_each_packet(*datagram.stream, datagram.packets, datagram.at, [&](const Frame& frame, uint16_t packet) {
    names.push_back({&frame, packet});
  });
  return names;
}

const CarFault* Convoy::halt_of(CarId car, Instant from, Instant until) const {
  for (const CarFault& fault : all<CarFault>()) {
    if (fault.at > until) break;
    if (fault.car == car && halts(fault) && fault.until >= from) return &fault;
  }
  return nullptr;
}

std::string Convoy::name_of(CarId car) const {
  const auto& cars = info().cars;
  return fmt::format("car {} (convoy {}, position {})", raw(car), number_,
                     std::ranges::find(cars, car) - cars.begin());
}

}  // namespace sidelink::lab::check
