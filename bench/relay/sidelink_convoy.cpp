// Cars of the fleet in sidelink's own cellular protocol: real credentials, handshakes, tags and ledger
// reports. What only other cars would open, the video and the carried feedback, is filler of the right size.
#include "node/io/clock.h"
#include "relay/convoy.h"
#include "wire/attach.h"

namespace sidelink::bench {
namespace {

using wire::Kind;

// What is left of a frame's deadline for the relay, when an ordinary repair reaches it.
constexpr Duration kGrantLife = 20ms;
constexpr size_t kCarriedBytes = 36;

// When recent numbered messages were sent, so that each answer is counted once.
class Awaited {
 public:
  void note(uint16_t number, Instant now) { slots_[number % slots_.size()] = {number, now}; }

  Instant take(uint16_t number) {
    auto& [held, sent] = slots_[number % slots_.size()];
    return held == number ? std::exchange(sent, kLongAgo) : kLongAgo;
  }

 private:
  std::array<std::pair<uint16_t, Instant>, 16> slots_{};
};

class SidelinkConvoy final : public Convoy {
 public:
  SidelinkConvoy(const Setup& setup, const wire::Fleet& fleet, SiteId site, const wire::PublicKey& relay_key)
      : Convoy(setup), site_(site), relay_key_(relay_key) {
    stream_ = make_stream_id({}, entropy_.next());
    for (size_t car = 0; car < kConvoyCars; ++car)
      cars_[car].identity = fleet.issue(wire::Role::kCar, number_of(car), entropy_);
  }

  bool connected() const override { return std::ranges::all_of(cars_, &Car::bound); }

  void beat(size_t position, bool report) override {
    Car& car = cars_[position];
    const Instant now = node::system_now();
    expect(position, now);
    if (!car.channel) return attach(position);
    wire::UpMessage message{{.sending = position == kSender, .reply_wanted = true}};
    wire::Heartbeat& heartbeat = message.heartbeat;
    // A receiver says whose stream it is in by sending that car feedback.
    filler_.assign(kCarriedBytes, 0);
    if (!car.bound && position != kSender) message.carried = {id_of(kSender), filler_};
    if (report) {
      heartbeat.report = {++car.report_number, {{stream_on_day(), site_, {}, car.bytes_up, car.bytes_down}}};
      car.reports.note(car.report_number, now);
      meter().sent(Message::kReport, now);
    }
    car.heartbeats.note(static_cast<uint16_t>(car.channel->counter()), now);
    meter().sent(Message::kHeartbeat, now);
    post(position, message.carried ? Kind::kFeedbackUp : Kind::kHeartbeat, now,
         [&](ByteWriter& out) { wire::put_message(out, stream_on_day(), message); });
    flush(position);
  }

  void repair(const Repair& repair) override {
    const Instant now = node::system_now();
    // The relay is on this machine, so its clock is ours.
    wire::Release release{{wire::stamp(now), wire::stamp(now + kGrantLife), {id_of(repair.receiver)}},
                          ++frame_};
    for (uint16_t index = 0; index < repair.packets; ++index) {
      filler_.clear();
      ByteWriter header(filler_);
      wire::put_packet_header(header, {frame_, index, repair.packets, wire::stamp(now)});
      filler_.resize(wire::kPacketHeaderBytes + wire::kPayloadBytesMax + wire::kTagBytes);
      stamp_payload(filler_, now);
      post(kSender, Kind::kUpload, now,
           [&](ByteWriter& out) { wire::put_upload(out, release.grant, filler_); });
      release.packets.push_back(index);
    }
    if (repair.released_again) {
      const size_t second = repair.receiver % kReceiversMax + 1;
      release.grant.receivers = {id_of(second)};
      expect(second, now);
      post(kSender, Kind::kRelease, now, [&](ByteWriter& out) { wire::put_release(out, release); });
    }
    flush(kSender);
    expect(repair.receiver, now);
    meter().sent(Message::kRepair, now, repair.released_again ? 2 * repair.packets : repair.packets);
  }

  void ask(size_t receiver, bool answered) override { carry(receiver, kSender, answered); }

 private:
  struct Car {
    wire::Identity identity;
    std::optional<wire::PairSecret> secret;
    uint32_t attach_number = 0;
    uint64_t attach_name = 0;
    std::optional<wire::Channel> channel;
    uint32_t session = 0;
    bool bound = false;
    uint64_t bytes_up = 0;
    uint64_t bytes_down = 0;
    uint16_t report_number = 0;
    Awaited heartbeats;
    Awaited reports;
  };

  StreamId stream_on_day() const { return on_day(stream_, day_); }
  CarId id_of(size_t position) const { return CarId{number_of(position)}; }

  void attach(size_t position) {
    Car& car = cars_[position];
    if (!car.secret) car.secret = wire::PairSecret::agree(car.identity.exchange_keys(), relay_key_);
    const Bytes datagram = car.secret->write_attach(
        stream_, day_, site_, {id_of(position), writer_, ++car.attach_number, 0, car.identity.credential});
    car.attach_name = wire::attach_name(datagram);
    send(position, datagram, node::system_now());
    flush(position);
  }

  template <typename WriteBody>
  void post(size_t position, Kind kind, Instant now, WriteBody write_body) {
    Car& car = cars_[position];
    Bytes datagram =
        wire::begin_cellular({kind, stream_, kNoSite, car.session, car.channel->counter(), day_});
    ByteWriter out(datagram);
    write_body(out);
    car.channel->seal(datagram);
    car.bytes_up += datagram.size();
    send(position, datagram, now);
  }

  void carry(size_t from, size_t to, bool answer_wanted) {
    const Instant now = node::system_now();
    filler_.assign(kCarriedBytes, answer_wanted);
    stamp_payload(filler_, now);
    const Kind kind = from == kSender ? Kind::kNoticeUp : Kind::kFeedbackUp;
    post(from, kind, now, [&](ByteWriter& out) {
      wire::put_message(out, stream_on_day(), {{}, wire::Carried{id_of(to), filler_}});
    });
    flush(from);
    expect(to, now);
    meter().sent(Message::kCarried, now);
  }

  void on_datagram(size_t position, const node::Arrival& arrival) override {
    Car& car = cars_[position];
    const auto datagram = wire::parse_cellular(arrival.bytes);
    SIDELINK_ASSERT(datagram.has_value());
    car.bytes_down += arrival.bytes.size();
    if (datagram->kind == Kind::kAttached) return on_attached(position, arrival.bytes);
    SIDELINK_ASSERT(car.channel && car.channel->open(arrival.bytes, datagram->counter));

    if (datagram->kind == Kind::kRepair)
      return meter().arrived(Message::kRepair, payload_stamp(datagram->body), arrival.at);
    const auto [reply, carried] = wire::parse_down_message(*datagram).value();
    if (reply.saved_report)
      meter().arrived(Message::kReport, car.reports.take(*reply.saved_report), arrival.at);
    if (carried) {
      meter().arrived(Message::kCarried, payload_stamp(carried->sealed), arrival.at);
      if (carried->sealed[0] != 0) carry(position, raw(carried->peer) - number_of(kSender), false);
    } else {
      car.bound = true;
      meter().arrived(Message::kHeartbeat, car.heartbeats.take(reply.echo), arrival.at);
    }
  }

  void on_attached(size_t position, ByteView datagram) {
    Car& car = cars_[position];
    if (car.channel) return;
    car.channel = car.secret->read_attached(car.attach_name, datagram);
    if (!car.channel) return;  // it answers an attempt that has since been given up
    car.session = wire::parse_attached(wire::parse_cellular(datagram).value().body).value().session;
    beat(position, false);
  }

  SystemEntropy entropy_;
  WriterId writer_{entropy_.next()};
  SiteId site_;
  wire::PublicKey relay_key_;
  StreamId stream_{};
  Day day_ = day_of(node::Clock().wall());
  FrameNumber frame_ = 0;
  std::array<Car, kConvoyCars> cars_;
  Bytes filler_;
};

}  // namespace

std::unique_ptr<Convoy> sidelink_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet, SiteId site,
                                        const wire::PublicKey& relay_key) {
  return std::make_unique<SidelinkConvoy>(setup, fleet, site, relay_key);
}

}  // namespace sidelink::bench
