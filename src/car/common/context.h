// What all the parts of one car share.
#pragma once

#include "base/random.h"
#include "base/tariff.h"
#include "car/channel/shared_channel.h"
#include "car/common/allowance.h"
#include "car/common/calendar.h"
#include "car/common/config.h"
#include "car/common/counter.h"
#include "car/common/modem_sleep.h"
#include "car/common/month_meter.h"
#include "car/common/prices.h"
#include "car/common/troubles.h"
#include "wire/cellular.h"
#include "wire/shared_time.h"

namespace sidelink::car {

struct Context {
  Config config;
  Entropy& entropy;
  WallTime wall;
  WriterId writer{};
  std::optional<wire::SharedTime> shared_time;  // as the driver last said
  wire::Trust trust;
  std::vector<wire::Concerns::Member> dealings;  // whose revocation the car must hear of
  uint32_t dealings_version = 0;                 // grows when they gain a member
  bool relays_have_records = false;
  wire::Slips slips;
  uint32_t slip_changes = 0;
  std::optional<wire::Credential> renewal;  // from a relay. It waits here until the driver has stored it
  std::optional<Pose> pose;
  bool urgent = false;           // its software says so of every view
  size_t radio_queue_bytes = 0;  // as the driver last said
  Bearers bearers;               // likewise
  // The most that the car's carrier bills beyond a whole datagram's payload, to or from any relay in its
  // reach.
  size_t own_header_bytes = config.policy.overhead_bytes;
  uint32_t offers_made = 0;
  // Where the last few streams that the car left had got to, so that rejoining one shows no frame twice.
  std::vector<std::pair<StreamId, FrameNumber>> streams_left;
  Calendar calendar;
  MonthMeter month;
  ModemSleep modem_sleep;
  Troubles troubles;
  Output output;
  Instant resends_sent_at = kLongAgo;  // the last ones, as the driver said; kNever while they are in `output`
  Counters<Counter> counters;
  SharedChannel channel{config.policy.channel, raw(writer)};
  AirGauge& air = channel.air();

  CarId id() const { return CarId{config.identity.credential.id}; }
  bool fleet_has_records() const { return relays_have_records || trust.record_count() > 0; }
  void learn(ByteView record) {
    if (!wire::is_slip(record))
      trust.apply_revocations(record);
    else if (slips.add_if_signed(record, trust))
      ++slip_changes;
  }
  size_t records_learnt() const { return trust.record_count() + slip_changes + month.words_taken(); }
  const Policy& policy() const { return config.policy; }
  SenderTrouble own_trouble() const {
    // While frames are shown, nothing hides the warning that they may be frozen.
    if (troubles.own == SenderTrouble::kRepeatedPictures && channel.trouble() == SenderTrouble::kYielding)
      return troubles.own;
    return channel.trouble() != SenderTrouble::kNone ? channel.trouble() : troubles.own;
  }
  std::optional<wire::SharedTime> shared_time_at(Instant now) const {
    if (!shared_time) return {};
    const Duration since = wire::timestamp_of(now) - shared_time->own;
    const Duration error = shared_time->error + std::chrono::abs(since) / wire::ClockBound::kDriftDivisor;
    if (error > wire::kSharedErrorMax) return {};
    return wire::SharedTime{wire::timestamp_of(now), shared_time->wall + since, error};
  }
  void send_in_gap(const Bytes& datagram, Duration wait_max, Instant now) {
    if (!channel.keep_for_gap(datagram, wait_max, now)) output.direct.push_back(datagram);
  }

  // For the ledger: exactly what the car is billed for a datagram to or from that site.
  Tariff tariff_up(SiteId site) const { return tariff(site, &PathMtu::up); }
  Tariff tariff_down(SiteId site) const { return tariff(site, &PathMtu::down); }
  Tariff tariff(SiteId site, size_t PathMtu::*mtu) const {
    const wire::Site* known = config.city ? config.city->find(site) : nullptr;
    if (known == nullptr) return Tariff::of(false, policy().overhead_bytes);
    const Bearer& bearer = bearers.to(known->address);
    return Tariff::of(!is_ipv4(known->address) || bearer.translated, policy().overhead_bytes,
                      bearers.mtu_to(known->address).*mtu);
  }

  // For the budget: the most that a datagram of that allowance's stream costs, to us or to a peer.
  Prices prices(const Allowance& stream) const {
    return {std::max(own_header_bytes, stream.peers_header_bytes), bearers.mtu_up_min()};
  }
};

}  // namespace sidelink::car
