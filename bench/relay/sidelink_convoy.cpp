// Cars of the fleet in sidelink's own cellular protocol: real credentials, handshakes, tags and ledger
// reports. What only other cars would open, the video and the feedback in probes, is filler of the right
// size.
#include "car/path/timing.h"
#include "node/io/clock.h"
#include "relay/convoy.h"
#include "wire/attach.h"

namespace sidelink::bench {
namespace {

using wire::Kind;

constexpr size_t kCarriedBytes = 12;
constexpr size_t kPacketBytes = wire::kPayloadBytesMax + wire::kTagBytes;

// The least and the most between a sender's repeats.
constexpr std::pair<Duration, Duration> kAttachGaps{240ms, 720ms};
constexpr std::pair<Duration, Duration> kInvitationGaps{120ms, 240ms};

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
      : Convoy(setup), site_(site) {
    stream_ = make_stream_id({}, entropy_.next());
    for (size_t car = 0; car < kConvoyCars; ++car) {
      cars_[car].identity = identity_of(number_of(car), fleet);
      cars_[car].secret = wire::PairSecret::agree(cars_[car].identity.exchange_keys(), relay_key);
    }
  }

  bool connected() const override { return bound_ == kConvoyCars; }

  Instant connect() override {
    if (connected()) return kNever;
    if (node::system_now() >= retry_at_) try_to_connect();
    return std::min(retry_at_, node::system_now() + kInvitationGaps.first);
  }

  Instant close() override {
    const Instant now = node::system_now();
    Instant next = kNever;
    for (size_t position = 0; position < kConvoyCars; ++position) {
      if (!holds_count(position)) continue;
      cars_[position].closing = true;
      post_with_report(position, {{.closing = true}}, now);
      next = now + car::kLastReportGap;
    }
    return next;
  }

  bool holds_count(size_t position) const override {
    const Car& car = cars_[position];
    return car.channel && !(car.closing && car.saved_report == car.report_number);
  }

  void beat(size_t position, bool report) override {
    Car& car = cars_[position];
    const Instant now = node::system_now();
    const wire::UpMessage message{{.reply_wanted = true}};
    car.heartbeats.note(static_cast<uint16_t>(car.counter), now);
    meter().sent(Message::kHeartbeat, now);
    report ? post_with_report(position, message, now) : post(position, message, now);
  }

  void repair(const Repair& repair) override {
    const Instant now = node::system_now();
    // The relay is on this machine, so its clock is ours.
    wire::Release release{{wire::stamp(now), wire::stamp(now + kGrantLife), {id_of(repair.receiver)}},
                          ++frame_};
    const size_t second = repair.receiver % kReceiversMax + 1;
    for (uint16_t index = 0; index < repair.packets; ++index) {
      filler_.clear();
      ByteWriter header(filler_);
      wire::put_packet_header(header, {frame_, index, repair.packets, wire::stamp(now)});
      const uint64_t payload = meter().put_payload(filler_, kPacketBytes);
      meter().grant(payload, number_of(repair.receiver), now);
      if (repair.released_again) meter().grant(payload, number_of(second), now);
      ByteWriter out(begin(kSender, Kind::kUpload));
      wire::put_upload(out, release.grant, filler_);
      finish(kSender, now);
      release.packets.push_back(index);
    }
    if (repair.released_again) {
      release.grant.receivers = {id_of(second)};
      ByteWriter out(begin(kSender, Kind::kRelease));
      wire::put_release(out, release);
      finish(kSender, now);
    }
    flush();
  }

  void ask(size_t receiver) override {
    const Instant now = node::system_now();
    post(receiver, {.probe = wire::Probe{.answer_wanted = true, .feedback = stamped(now), .urgent = true}},
         now);
    meter().sent(Message::kCarried, now);
  }

 private:
  struct Car {
    std::optional<wire::Channel> channel;
    std::optional<wire::Sealer> probe_key;
    uint32_t counter = 0;
    uint16_t report_number = 0;
    uint16_t saved_report = 0;
    bool closing = false;
    Awaited heartbeats;
    Awaited reports;
    wire::Identity identity;
    std::optional<wire::PairSecret> secret;
  };

  StreamId stream_on_day() const { return on_day(stream_, day_); }
  CarId id_of(size_t position) const { return CarId{number_of(position)}; }

  wire::SeatName seat() const { return {stream_, id_of(kSender), writer_}; }

  static ByteView stamped(Instant now) {
    filler_.clear();
    ByteWriter(filler_).put(wire::stamp(now));
    filler_.resize(kCarriedBytes);
    return filler_;
  }

  // The sender attaches. Once it has, it invites the receivers that have no seat yet, and they try.
  void try_to_connect() {
    const Instant now = node::system_now();
    Car& sender = cars_[kSender];
    trying_since_ = std::min(trying_since_, now);
    const auto [gap_min, gap_max] = sender.channel ? kInvitationGaps : kAttachGaps;
    retry_at_ = now + std::clamp((now - trying_since_) / 2, gap_min, gap_max);
    if (!sender.channel) {
      const auto number = static_cast<uint32_t>(attach_names_.size() + 1);
      const Bytes datagram = sender.secret->write_attach(
          stream_, day_, site_, {id_of(kSender), writer_, number, 0, sender.identity.credential});
      attach_names_.push_back(wire::attach_name(datagram));
      send(kSender, datagram, now);
      return flush();
    }
    wire::UpMessage call{{.reply_wanted = true, .cell = wire::CellId{cell()}}};
    for (size_t position = 1; position < kConvoyCars; ++position) {
      Car& car = cars_[position];
      if (car.channel) continue;
      call.invitations.push_back({id_of(position), writer_, 0, car.identity.credential});
      if (!car.probe_key) car.probe_key.emplace(car.secret->probe_key(seat()));
      post(position, {.probe = wire::Probe{.answer_wanted = true, .trying = {{.home = site_}}}}, now);
    }
    post(kSender, call, now);
  }

  Bytes& begin(size_t position, Kind kind) {
    datagram_.clear();
    return datagram_ =
               wire::begin_cellular({kind, stream_, kNoSite, id_of(position), cars_[position].counter, day_},
                                    std::move(datagram_));
  }

  void finish(size_t position, Instant now) {
    Car& car = cars_[position];
    position == kSender ? car.channel->seal(datagram_)
                        : car.probe_key->seal(datagram_, 0, datagram_.size(), car.counter);
    ++car.counter;
    send(position, datagram_, now);
  }

  // Gives what it will be billed.
  size_t write(size_t position, wire::UpMessage& message) {
    if (position != kSender && !message.probe) message.probe.emplace();
    ByteWriter out(begin(position, message.kind()));
    wire::put_message(out, stream_on_day(), message);
    return datagram_.size() + wire::kTagBytes + kIpv4HeaderBytes;
  }

  void post(size_t position, wire::UpMessage message, Instant now) {
    size_t billed = write(position, message);
    // A report counts the datagram that it is in, whose size depends on that count.
    for (auto& report = message.heartbeat.report;
         report && report->entries[0].up != usage(position).up + billed;) {
      report->entries[0].up = usage(position).up + billed;
      billed = write(position, message);
    }
    finish(position, now);
    flush();
  }

  void post_with_report(size_t position, wire::UpMessage message, Instant now) {
    Car& car = cars_[position];
    message.heartbeat.report = {++car.report_number,
                                {{stream_on_day(), site_, {}, usage(position).up, usage(position).down}}};
    car.reports.note(car.report_number, now);
    meter().sent(Message::kReport, now);
    post(position, std::move(message), now);
  }

  void answer(const wire::Probes& probes) {
    const Instant now = node::system_now();
    wire::UpMessage message;
    for (const wire::Probe& probe : probes) {
      if (!probe.answer_wanted) continue;
      message.answers.push_back({.car = probe.car,
                                 .echo = static_cast<uint16_t>(probe.counter),
                                 .greeted = probe.trying.has_value(),
                                 .notice = probe.trying ? ByteView{} : stamped(now)});
      if (!probe.trying) meter().sent(Message::kCarried, now);
    }
    if (!message.answers.empty()) post(kSender, message, now);
  }

  void on_datagram(size_t position, ByteView bytes, Instant arrived) override {
    Car& car = cars_[position];
    const wire::CellularDatagram datagram = wire::parse_cellular(bytes).value();
    const auto [reply, probes, answered] =
        datagram.kind == Kind::kRepair ? wire::DownMessage{} : wire::parse_down_message(datagram).value();
    if (datagram.kind == Kind::kAttached) return on_attached(bytes, reply.echo);
    if (reply.greeting && !car.channel) {
      car.channel.emplace(
          wire::SessionKeys{.receive = car.secret->downlink_key(seat(), reply.greeting->salt)});
      ++bound_;
    }
    if (!car.channel || !car.channel->open(bytes, datagram.counter)) {
      ++meter().wrong;
      return;
    }
    if (datagram.kind == Kind::kRepair)
      return on_repair(position, datagram.body.subspan(wire::kPacketHeaderBytes), arrived);
    // Reports have running totals, so a busy relay saves only some, and each stands for those before it.
    while (car.saved_report < reply.saved_report)
      meter().arrived(Message::kReport, car.reports.take(++car.saved_report), arrived);
    if (datagram.kind == Kind::kReply)
      return meter().arrived(Message::kHeartbeat, car.heartbeats.take(reply.echo), arrived);
    const ByteView carried = answered ? answered->notice : probes.front().feedback;
    if (!carried.empty())
      meter().arrived(Message::kCarried, wire::unwrap(ByteReader(carried).get<wire::Stamp>(), arrived),
                      arrived);
    if (!car.closing) answer(probes);
  }

  void on_attached(ByteView datagram, uint16_t number) {
    Car& sender = cars_[kSender];
    if (sender.channel) return;
    sender.channel = sender.secret->read_attached(attach_names_.at(number - 1), datagram).value();
    ++bound_;
    trying_since_ = kNever;
    try_to_connect();
  }

  static inline thread_local Bytes filler_;
  static inline thread_local Bytes datagram_;

  size_t bound_ = 0;  // how many of the cars have keys
  SystemEntropy entropy_;
  WriterId writer_{entropy_.next()};
  SiteId site_;
  StreamId stream_{};
  Day day_ = day_of(node::Clock().wall());
  FrameNumber frame_ = 0;
  Instant trying_since_ = kNever;  // to attach, or after that to seat the receivers
  Instant retry_at_ = kLongAgo;
  std::vector<uint64_t> attach_names_;
  std::array<Car, kConvoyCars> cars_;
};

}  // namespace

wire::Identity identity_of(uint32_t car, const wire::Fleet& fleet) {
  SeededEntropy entropy(car);
  return fleet.issue(wire::Role::kCar, car, entropy);
}

std::unique_ptr<Convoy> sidelink_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet, SiteId site,
                                        const wire::PublicKey& relay_key) {
  return std::make_unique<SidelinkConvoy>(setup, fleet, site, relay_key);
}

}  // namespace sidelink::bench
