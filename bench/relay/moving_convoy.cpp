// A convoy whose cars begin new entries every few seconds, as real ones do at each handoff and each new
// stream. A load has one relay, so they begin them there, under another stream. The old sessions close once
// the new ones are up.
#include <list>

#include "car/path/timing.h"
#include "lab/scenario/draw.h"
#include "node/io/clock.h"
#include "relay/leg.h"

namespace sidelink::bench {
namespace {

constexpr Duration kHeardFor = 5s;  // after a stay's last receipt

class MovingConvoy final : public Convoy {
 public:
  MovingConvoy(const Setup& setup, const wire::Fleet& fleet, const wire::Site& site, const Moves& moves)
      : Convoy(setup),
        socket_(setup.socket),
        stay_mean_(moves.stay_mean),
        began_with_counts_(moves.counts_held > 0) {
    Leg::Party party{*this, {}, WriterId{entropy_.next()}, day_of(node::Clock().wall())};
    for (size_t car = 0; car < kConvoyCars; ++car) {
      party.identities[car] = identity_of(number_of(car), fleet);
      for (size_t i = 0; i < moves.counts_held; ++i) party.owed[car].push_back(draw_held(car, party, site));
    }
    current_ = &begin_stay(party, site);
  }

  bool connected() const override { return current_->leg.connected(); }
  Instant connect() override { return current_->leg.connect(); }

  Instant close() override {
    // Attaches that a busy relay has shed are in no count but the car's, so that stay needs its sessions.
    if (&stays_.back() != current_) return connect_next();
    bool holds = false;
    for (Stay& stay : stays_) holds |= close(stay);
    return holds ? node::system_now() + car::kLastReportGap : kNever;
  }

  bool holds_count(size_t position) const override {
    return std::ranges::any_of(stays_, [&](const Stay& stay) { return stay.holds_count(position); });
  }

  Usage acknowledged(size_t position) const override {
    Usage all = earlier_[position];
    for (const Stay& stay : stays_)
      all = {all.up + stay.leg.reported(position).up, all.down + stay.leg.reported(position).down};
    if (!holds_count(position)) return all;
    return began_with_counts_ ? Usage{} : earlier_[position];
  }

  uint64_t downlinks_lost(size_t position) const override {
    uint64_t all = lost_earlier_[position];
    for (const Stay& stay : stays_) all += stay.leg.downlinks_lost(position);
    return all;
  }

  void beat(size_t position, bool report) override {
    current_->leg.beat(position, report);
    if (position == kSender) move_on(node::system_now());
  }
  void repair(const Repair& repair) override { current_->leg.repair(repair); }
  void ask(size_t receiver) override { current_->leg.ask(receiver); }

 private:
  struct Stay {
    Stay(Leg::Party of, const auto& site_or_earlier_leg)
        : party(std::move(of)), leg(party, site_or_earlier_leg) {}
    bool holds_count(size_t position) const {
      return leg.holds_count(position) || !party.owed[position].empty();
    }

    Leg::Party party;
    Leg leg;
    Instant closed_last = kLongAgo;
  };

  // Of an earlier run, on one of the last three days.
  wire::ReportEntry draw_held(size_t car, const Leg::Party& party, const wire::Site& site) {
    const Day day = party.day - std::chrono::days(entropy_.next() % 3);
    const uint64_t up = 200 + entropy_.next() % 2000;
    note_held(car, up);
    earlier_[car].up += up;
    const uint64_t frames = 30 + entropy_.next() % 900;
    return {make_stream_id(day, entropy_.next()),
            site.id,
            WriterId{entropy_.next()},
            up,
            0,
            {.due = frames, .shown = frames - frames / 5, .missed_no_relay = frames / 5}};
  }

  Stay& begin_stay(Leg::Party party, const auto& site_or_earlier_leg) {
    party.stream = make_stream_id({}, entropy_.next());
    socket_.expect(party.stream, number_of(0));
    return stays_.emplace_back(std::move(party), site_or_earlier_leg);
  }

  // Says whether it has counts left.
  static bool close(Stay& stay) {
    bool holds = false;
    for (size_t position = 0; position < kConvoyCars; ++position) {
      if (!stay.holds_count(position) || !stay.leg.has_session(position)) continue;
      stay.leg.close(position);
      stay.closed_last = node::system_now();
      holds = true;
    }
    return holds;
  }

  void move_on(Instant now) {
    for (Stay& stay : stays_) {
      if (&stay == current_) break;
      if (now >= stay.closed_last + car::kLastReportGap) close(stay);
    }
    for (; &stays_.front() != current_ && now > stays_.front().closed_last + kHeardFor; stays_.pop_front()) {
      const Leg& leg = stays_.front().leg;
      for (size_t car = 0; car < kConvoyCars; ++car) {
        earlier_[car] = {earlier_[car].up + leg.reported(car).up,
                         earlier_[car].down + leg.reported(car).down};
        lost_earlier_[car] += leg.downlinks_lost(car);
      }
    }
    if (move_at_ == kNever && stay_mean_ > 0s)
      move_at_ = now + from_seconds(lab::Dice(entropy_.next()).exponential(to_seconds(stay_mean_)));
    if (now < move_at_) return;
    const Leg::Party& party = current_->party;
    if (&stays_.back() == current_)
      begin_stay({*this, {}, party.writer, party.day, false, party.frame, party.identities}, current_->leg);
    connect_next();
  }

  // A relay forgets a session that is shed before it is proved. The next attach has the count of all that.
  Instant connect_next() {
    Leg& leg = stays_.back().leg;
    if (leg.silence(node::system_now()) > 2 * car::kRoundGap) leg.give_up_sessions();
    return leg.connect();
  }

  void on_datagram(size_t position, ByteView bytes, Instant arrived) override {
    const wire::CellularDatagram datagram = wire::parse_cellular(bytes).value();
    const auto stay = std::ranges::find_if(
        stays_, [&](const Stay& each) { return same_stream(each.party.stream, datagram.stream); });
    if (stay == stays_.end()) return;
    meter().heard_first_relay(arrived);
    stay->leg.on_datagram(position, datagram, bytes, arrived);
    if (&*stay != &stays_.back() || &*stay == current_ || !stay->leg.connected()) return;
    stay->party.frame = current_->party.frame;
    std::swap(stay->party.owed, current_->party.owed);
    close(*std::exchange(current_, &*stay));
    move_at_ = kNever;
  }

  CarSocket& socket_;
  const Duration stay_mean_;
  const bool began_with_counts_;
  SeededEntropy entropy_{SystemEntropy().next()};
  std::list<Stay> stays_;  // those that close, the current one, and any that is to follow it
  Stay* current_ = nullptr;
  Instant move_at_ = kNever;
  std::array<Usage, kConvoyCars> earlier_;  // acknowledged in stays that are gone, or held at the start
  std::array<uint64_t, kConvoyCars> lost_earlier_{};
};

}  // namespace

std::unique_ptr<Convoy> moving_convoy(const Convoy::Setup& setup, const wire::Fleet& fleet,
                                      const wire::Site& site, const Moves& moves) {
  return std::make_unique<MovingConvoy>(setup, fleet, site, moves);
}

}  // namespace sidelink::bench
