#include "lab/world/shared_radio.h"

#include "lab/link/contention.h"
#include "lab/link/nr_channel.h"
#include "lab/scenario/keys.h"
#include "lab/world/convoy.h"
#include "wire/joining.h"

namespace sidelink::lab {
namespace {

constexpr Range kBeaconGapMs{95, 105};
constexpr size_t kBeaconPayloadBytes = 300;
constexpr double kBeaconBytes = 338;  // with the link's header
constexpr double kBeaconMbps = 6;
constexpr double kBeaconReachM = 100;  // within which it is counted as due

enum Purpose : uint8_t { kToRadio, kToSocket, kFade, kBeacon };

std::unique_ptr<Medium> medium_of(const Group& group, uint32_t convoys, Dice dice) {
  Propagation propagation(group, convoys, dice);
  if (group.direct.nr_v2x)
    return std::make_unique<NrChannel>(*group.direct.nr_v2x, std::move(propagation), dice);
  return std::make_unique<Contention>(group.direct, std::move(propagation), dice);
}

Medium::Category category_of(const DirectSpec& spec, ByteView datagram) {
  if (!spec.nr_v2x) return spec.priority && wire::is_request(datagram) ? Medium::kVoice : Medium::kBestEffort;
  if (datagram.empty()) return Medium::kSafety;
  return wire::kind_of(datagram) == wire::Kind::kVideo ? Medium::kBestEffort : Medium::kVoice;
}

}  // namespace

SharedRadio::SharedRadio(const Scenario& scenario, ConvoyRange convoys, record::Recorder& recorder)
    : scenario_(scenario),
      group_(scenario.groups[group_of(scenario, convoys.first)]),
      first_convoy_(convoys.first),
      recorder_(recorder),
      dice_(Dice(scenario.seed).of("shared radio")[convoys.first]),
      channel_(medium_of(group_, convoys.count, dice_)),
      lookahead_(std::max(1us, from_ms(group_.direct.delay_ms.low / 2))),
      queued_(channel_->propagation().cars()),
      arrival_last_(queued_.size()) {
  for (uint32_t car = 0; group_.beacons && car < queued_.size(); ++car) {
    beacons_.add(from_ms(dice_[kBeacon][car].unit() * kBeaconGapMs.mean()), car);
    channel_->reserve(car, Medium::kSafety, from_ms(kBeaconGapMs.mean()), kBeaconPayloadBytes);
  }
}

void SharedRadio::add(EmulatedConvoy& convoy) {
  for (uint32_t position = 0; is_urgent(scenario_, convoy.plan().index) && position < group_.cars; ++position)
    census_.set_urgent(static_cast<uint32_t>(convoys_.size()) * group_.cars + position);
  convoys_.push_back(&convoy);
  convoy.share(*this);
}

Duration SharedRadio::socket_delay(Dice dice) const {
  return std::max(lookahead_, from_ms(dice.within(group_.direct.delay_ms) / 2));
}

void SharedRadio::send(uint32_t convoy, uint32_t position, RunTime sent, ByteView datagram) {
  const uint32_t car = (convoy - first_convoy_) * group_.cars + position;
  if (wire::kind_of(datagram) == wire::Kind::kVideo) census_.note_video_queued(car, recorded(sent));
  queue(car, sent, datagram, datagram.size());
}

void SharedRadio::queue(uint32_t car, RunTime sent, ByteView datagram, size_t bytes) {
  const Medium::Category category = category_of(group_.direct, datagram);
  queued_[car][category].push_back({sent, Bytes(datagram.begin(), datagram.end())});
  channel_->offer(car, sent + socket_delay(dice_[kToRadio][car][sent.count()]), bytes, category);
}

// On 802.11p a beacon takes as long as at its own low rate, but needs as clear a channel as video does. On
// NR-V2X it keeps to the period of its reservation.
void SharedRadio::send_beacon() {
  const RunTime now = beacons_.next();
  const uint32_t car = beacons_.take();
  const double bytes = kBeaconBytes * group_.direct.rate_mbps / kBeaconMbps - Contention::kHeaderBytes;
  const bool slotted = group_.direct.nr_v2x.has_value();
  queue(car, now, {}, slotted ? kBeaconPayloadBytes : static_cast<size_t>(std::max(bytes, 1.0)));
  const RunTime next =
      now + from_ms(slotted ? kBeaconGapMs.mean() : dice_[kBeacon][car][now.count()].within(kBeaconGapMs));
  if (next < scenario_.duration()) beacons_.add(next, car);
}

void SharedRadio::take_census() {
  for (uint32_t car = 0; car < queued_.size(); ++car) census_.note_busy(car, channel_->busy_time(car));
  for (uint32_t car = 0; car < queued_.size(); ++car) {
    const CarPlan& plan = convoys_[car / group_.cars]->plan().cars[car % group_.cars];
    const auto add = [&](auto count) {
      count.at = recorded(census_at_);
      count.car = plan.id;
      recorder_.add(count);
    };
    if (!plan.sessions.empty() || group_.direct.station_share < 1) add(census_.air_around(car));
    if (plan.sessions.empty()) continue;
    add(census_.around(car));
    add(census_.places_around(car, recorded(census_at_)));
  }
  census_.next_slot();
  census_at_ =
      census_at_ + record::kCrowdSlot <= scenario_.duration() ? census_at_ + record::kCrowdSlot : kEndOfTime;
}

void SharedRadio::count_beacon(const Medium::Outcome& outcome, RunTime sent) {
  const auto near = [&](uint32_t car) {
    return car != outcome.from && channel_->propagation().distance_m(outcome.from, car) < kBeaconReachM;
  };
  const ConvoyPlan& plan = convoys_[outcome.from / group_.cars]->plan();
  record::Beacon beacon{recorded(sent), plan.cars[outcome.from % group_.cars].id};
  for (uint32_t car = 0; car < queued_.size(); ++car) beacon.due += near(car) ? 1 : 0;
  beacon.heard = static_cast<uint32_t>(std::ranges::count_if(outcome.heard_by, near));
  recorder_.add(beacon);
}

// The street's fades and bursts come on top. A car of another convoy meets them as often as the sender's
// nearest listener does.
void SharedRadio::deliver(const Medium::Outcome& outcome, const Queued& queued) {
  EmulatedConvoy& home = *convoys_[outcome.from / group_.cars];
  const uint32_t position = outcome.from % group_.cars;
  const bool video = wire::kind_of(queued.datagram) == wire::Kind::kVideo;
  const size_t bytes = queued.datagram.size();
  if (!outcome.dropped) census_.note_sent(outcome.from, bytes, recorded(outcome.start));
  if (video) census_.note_video(outcome.from, bytes);
  if (video) census_.note_video_known(outcome.from, bytes);
  if (const std::optional<wire::Offer> offer =
          video ? std::nullopt : wire::parse_offer(home.unveiled(queued.datagram)))
    census_.note_claim(outcome.from, offer->claim);
  const double street_loss = home.loss_chance(position, outcome.start);
  const Dice dice = dice_[outcome.from][outcome.start.count()];
  std::array<RunTime, kConvoyCarsMax> at_home{};
  std::fill_n(at_home.begin(), group_.cars, kEndOfTime);
  for (const uint32_t car : outcome.heard_by) {
    EmulatedConvoy& convoy = *convoys_[car / group_.cars];
    const uint32_t seat = car % group_.cars;
    const RunTime arrival = std::max(arrival_last_[car], outcome.end + socket_delay(dice[kToSocket][car]));
    arrival_last_[car] = arrival;
    if (&convoy == &home && home.are_linked(position, seat)) {
      const auto lost = [&](RunTime part) { return home.lost(position, seat, part); };
      if (std::ranges::none_of(outcome.earlier, lost)) at_home.at(seat) = arrival;
      if (video && !lost(outcome.start)) census_.note_video_known(car, bytes);
    } else if (!dice[kFade][car].chance(street_loss)) {
      convoy.overhear(seat, arrival, queued.datagram);
      if (video) census_.note_video_heard(outcome.from, car);
      if (video) census_.note_video_known(car, bytes);
    }
  }
  home.aired(position, queued.sent, queued.datagram, outcome.start, std::span(at_home).first(group_.cars));
}

void SharedRadio::advance(RunTime now) {
  while (next_wakeup() <= now) {
    if (census_at_ == next_wakeup()) {
      take_census();
    } else if (beacons_.next() <= channel_->next_event()) {
      send_beacon();
    } else if (const std::optional<Medium::Outcome> outcome = channel_->step()) {
      std::deque<Queued>& queue = queued_[outcome->from][outcome->category];
      const Queued& queued = queue.front();
      if (!outcome->dropped) census_.note_heard(outcome->from);
      for (const uint32_t car : outcome->heard_by) census_.note_heard(car);
      queued.datagram.empty() ? count_beacon(*outcome, queued.sent) : deliver(*outcome, queued);
      queue.pop_front();
    }
  }
}

}  // namespace sidelink::lab
