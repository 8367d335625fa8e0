#include "wire/record_exchange.h"

#include "wire/direct.h"
#include "wire/fields.h"

namespace sidelink::wire {
namespace {

// However many offers a car hears, and even if they are another fleet's and lead nowhere.
constexpr Duration kAnyCloseGap = 500ms;
constexpr Duration kEachCloseGap = 2s;
constexpr Duration kOtherGap = 5s;

}  // namespace

std::optional<Bytes> RecordExchange::begin(StreamId stream, CarId peer, bool close, Instant now) {
  Instant& begun = close ? close_begun_ : other_begun_;
  if (now - begun < (close ? kAnyCloseGap : kOtherGap)) return {};
  if (close) {
    if (close_.contains(peer) && now - close_.at(peer).begun < kEachCloseGap) return {};
    close_[peer].begun = now;
    std::erase_if(close_, [&](const auto& each) { return now - each.second.begun > 2 * kOtherGap; });
  }
  begun = now;
  return question(stream, peer, true);
}

// Each round must bring a new record, so the exchange ends.
std::optional<Bytes> RecordExchange::on_datagram(ByteView datagram) {
  const std::optional<DirectDatagram> parsed = parse_direct(datagram);
  if (!parsed || datagram.size() != kRecordsDatagramBytes || parsed->receiver != self_) return {};
  ByteReader in(parsed->body);
  const auto peer = in.get<CarId>();
  const ByteView record = in.get_bytes(in.get<uint8_t>());
  bool asks = false;
  bool ask_back = false;
  if (record.empty()) get_flags(in, asks, ask_back);
  const Concerns concerns = asks ? get_concerns(in) : Concerns{};
  if (!in.ok()) return {};
  if (asks) return on_question(parsed->stream, peer, concerns, ask_back);
  if (record.empty() || !trust_.apply_revocations(record, Trust::Bearer::kAnyone)) return {};
  return question(parsed->stream, peer, true);
}

std::optional<Bytes> RecordExchange::on_question(StreamId stream, CarId peer, const Concerns& concerns,
                                                 bool ask_back) {
  if (const auto close = close_.find(peer); close != close_.end()) {
    Members& cars = close->second.cars_named = concerns.members;
    std::erase_if(cars, [&](const auto& each) { return each.role != Role::kCar || CarId{each.id} == peer; });
    cars.resize(std::min(cars.size(), kReceiversMax));
  }
  if (const std::optional<Bytes> news = trust_.news_for(concerns, Trust::Bearer::kAnyone))
    return message(stream, peer, *news);
  return ask_back ? std::optional(question(stream, peer, false)) : std::nullopt;
}

RecordExchange::Members RecordExchange::cars_named_by(CarId close_peer) const {
  return close_.contains(close_peer) ? close_.at(close_peer).cars_named : Members{};
}

Bytes RecordExchange::question(StreamId stream, CarId peer, bool ask_back) const {
  for (Concerns concerns = trust_.concerns(dealings_);; concerns.members.pop_back()) {
    Bytes rest;
    ByteWriter out(rest);
    put_flags(out, true, ask_back);
    put_concerns(out, concerns);
    if (rest.size() <= kRevocationBytesMax) return message(stream, peer, {}, rest);
  }
}

Bytes RecordExchange::message(StreamId stream, CarId peer, ByteView record, ByteView rest) const {
  Bytes datagram = begin_direct(Kind::kRecords, stream, peer);
  ByteWriter out(datagram);
  out.put(self_);
  out.put(static_cast<uint8_t>(record.size()));
  out.put_bytes(record);
  out.put_bytes(rest);
  datagram.resize(kRecordsDatagramBytes);
  return datagram;
}

}  // namespace sidelink::wire
