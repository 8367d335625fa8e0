// A convoy of the fleet, with one relay or two. With two it imitates car::SenderPath: rounds alternate,
// repairs take the first relay unless its reply is overdue, and a missing repair brings a call at once. A
// relay that stays silent is attached to again, and its counts are reported through the other.
#include "car/path/timing.h"
#include "node/io/clock.h"
#include "relay/leg.h"

namespace sidelink::bench {
namespace {

constexpr Duration kGiveUpAfter = 2 * car::kRoundGap;

class SidelinkConvoy final : public Convoy {
 public:
  SidelinkConvoy(const Setup& setup, const wire::Fleet& fleet, std::span<const wire::Site> sites)
      : Convoy(setup), party_{*this} {
    SystemEntropy entropy;
    party_.stream = make_stream_id({}, entropy.next());
    party_.writer = WriterId{entropy.next()};
    party_.day = day_of(node::Clock().wall());
    party_.has_two_legs = sites.size() > 1;
    for (size_t car = 0; car < kConvoyCars; ++car)
      party_.identities[car] = identity_of(number_of(car), fleet);
    legs_.reserve(sites.size());
    for (const wire::Site& site : sites) legs_.emplace_back(party_, site);
    route_ = &legs_.front();
    setup.socket.expect(party_.stream, setup.car_first);
  }

  bool connected() const override { return was_connected_; }

  Instant connect() override {
    Instant next = kNever;
    for (Leg& leg : legs_) next = std::min(next, leg.connect());
    return next;
  }

  Instant close() override {
    const Instant now = node::system_now();
    give_up_on_silent(now);
    if (std::exchange(closing_, true) && party_.has_two_legs) call_those_that_owe_receipts();
    Instant next = kNever;
    for (size_t position = 0; position < kConvoyCars; ++position) {
      if (!holds_count(position)) continue;
      next = now + car::kLastReportGap;
      bool sent = false;
      for (Leg& leg : legs_) {
        if (!leg.holds_count(position) && (party_.owed[position].empty() || !leg.has_session(position)))
          continue;
        leg.close(position);
        sent = true;
      }
      if (!sent) connect();
    }
    return next;
  }

  bool holds_count(size_t position) const override {
    return !party_.owed[position].empty() ||
           std::ranges::any_of(legs_, [&](const Leg& leg) { return leg.holds_count(position); });
  }

  Usage acknowledged(size_t position) const override {
    Usage all;
    for (const Leg& leg : legs_)
      all = {all.up + leg.reported(position).up, all.down + leg.reported(position).down};
    return holds_count(position) ? Usage{} : all;
  }

  uint64_t downlinks_lost(size_t position) const override {
    uint64_t all = 0;
    for (const Leg& leg : legs_) all += leg.downlinks_lost(position);
    return all;
  }

  void beat(size_t position, bool report) override {
    Leg* leg = &legs_[rounds_ % legs_.size()];
    rounds_ += position == kSender ? 1 : 0;
    if (!leg->connected()) {
      leg->connect();
      leg = route_;
    }
    if (leg->connected()) leg->beat(position, report);
  }

  void repair(const Repair& repair) override {
    if (repaired_last() >= missing_since_ || missing_since_ == kNever) missing_since_ = node::system_now();
    route_->repair(repair);
  }

  void ask(size_t receiver) override { route_->ask(receiver); }

  // A stream that has moved keeps asking, so that its next repair shows how soon it could have one.
  bool watch() override {
    if (closing_) return false;
    const Instant now = node::system_now();
    give_up_on_silent(now);
    const auto best = std::ranges::find_if(
        legs_, [&](const Leg& leg) { return leg.connected() && leg.silence(now) < car::kAnswerWait; });
    if (best != legs_.end() && std::exchange(route_, &*best) != route_) moved_at_ = now;
    const bool overdue = missing_since_ <= now - car::kAnswerWait && repaired_last() < missing_since_;
    if (overdue) missing_since_ = kNever;
    if (overdue && route_->connected()) route_->beat(kSender, false);
    const bool asks = repaired_last() < moved_at_ && now >= asked_at_ + car::kAnswerWait;
    if (asks) {
      asked_at_ = now;
      repair({});
    }
    return overdue || asks;
  }

 private:
  // A receipt may only be waiting for the ledger, so it takes a call to tell a dead relay.
  void call_those_that_owe_receipts() {
    for (Leg& leg : legs_) {
      bool owes = false;
      for (size_t position = 0; position < kConvoyCars; ++position)
        owes = owes || (holds_count(position) && leg.has_session(position));
      if (owes && leg.has_session(kSender)) leg.beat(kSender, false);
    }
  }

  void give_up_on_silent(Instant now) {
    for (Leg& leg : legs_)
      if (party_.has_two_legs && leg.silence(now) > kGiveUpAfter) leg.give_up_sessions();
  }

  void on_datagram(size_t position, ByteView bytes, Instant arrived) override {
    const wire::CellularDatagram datagram = wire::parse_cellular(bytes).value();
    Leg& leg = datagram.site == legs_.front().site() ? legs_.front() : legs_.back();
    if (&leg == &legs_.front()) meter().heard_first_relay(arrived);
    leg.on_datagram(position, datagram, bytes, arrived);
    was_connected_ = was_connected_ || leg.connected();
  }

  Leg::Party party_;
  std::vector<Leg> legs_;
  Leg* route_ = nullptr;  // of repairs
  bool was_connected_ = false;
  bool closing_ = false;
  size_t rounds_ = 0;
  Instant missing_since_ = kNever;  // when the first repair was granted, of those since the last that came
  Instant moved_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;  // since then, by watch()
};

}  // namespace

wire::Identity identity_of(uint32_t car, const wire::Fleet& fleet) {
  SeededEntropy entropy(car);
  return fleet.issue(wire::Role::kCar, car, entropy);
}

std::unique_ptr<Convoy> sidelink_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet,
                                        std::span<const wire::Site> sites) {
  return std::make_unique<SidelinkConvoy>(setup, fleet, sites);
}

}  // namespace sidelink::bench
