#include "car/car.h"

#include <list>

#include "car/dealings.h"
#include "car/fleet_settings.h"
#include "car/receiving/watch.h"
#include "car/sending/piece_order.h"
#include "car/sending/sender.h"
#include "car/usage/depositor.h"
#include "car/usage/frame_counter.h"
#include "car/usage/wait_counter.h"
#include "wire/renewal.h"

namespace sidelink::car {

struct Car::Parts {
  Context context;
  UsageLog usage{context};
  FrameCounter frames{context, usage};
  WaitCounter waits{usage};
  Depositor depositor{context, usage};
  RelayLink link{context, usage};
  OfferBoard offers{context};
  OfferBoard repeated_offers{context, true};
  std::optional<SourceInfo> source;
  PieceOrder piece_order;
  std::optional<Sender> sender;
  std::list<Watch> watches;
  uint64_t stream_bytes_counted = 0;
  Instant ticked_at;
  Instant radio_dead_since = kNever;
  // This is empty when the credentials in use must be checked again.
  std::optional<size_t> trust_version_enforced;
  Instant dealings_reviewed_at = kLongAgo;
  const Policy own_policy = context.policy();
  wire::Settings settings_given;
  wire::Settings settings;  // in force
  uint32_t slip_changes_followed = 0;
  std::vector<wire::FleetKey> slips_checked_under = context.trust.keys();
  std::optional<Position> asked_for_sites_at;

  // It is whole before any part that reads it is made.
  static Context context_of(Config config, Entropy& entropy, WallTime wall) {
    const wire::Trust trust = config.city->trust;
    return {std::move(config), entropy, wall, WriterId{entropy.next()}, std::nullopt, trust};
  }

  Parts(Config config, Entropy& entropy, WallTime wall)
      : context(context_of(std::move(config), entropy, wall)) {
    review_headers();
  }

  void review_headers() { context.own_header_bytes = link.header_bytes_max(); }

  Watch* find_watch(CarId car) {
    const auto found = std::ranges::find(watches, car, &Watch::sender);
    return found == watches.end() ? nullptr : &*found;
  }

  Receiver* find_receiver(CarId car) {
    Watch* watch = find_watch(car);
    return watch == nullptr ? nullptr : watch->receiver();
  }

  // A sender that is waiting for a receiver names any relay that is open.
  void note_serving(StreamId stream, const PathStatus& path) {
    if (path.relay && path.state != PathState::kWaiting) usage.note_serving(stream, *path.relay);
  }

  // A frame that waited for its first receiver goes out later than it was given.
  void count_stream_bytes(Instant now) {
    const uint64_t sent = context.counters[Counter::kStreamBytes];
    if (sender && sent > stream_bytes_counted) {
      if (sender->receiver_count() > 0) note_serving(sender->stream(), sender->path().status(now));
      usage.count_video(sender->stream(), {.stream_bytes = sent - stream_bytes_counted});
    }
    stream_bytes_counted = sent;
  }

  void note_joined(const Watch& watch, Instant at) {
    if (const Receiver* receiver = watch.receiver()) {
      note_serving(receiver->stream(), receiver->path().status(at));
      waits.note_joined(watch.sender(), receiver->stream(), receiver->newest_frame(), receiver->ended(),
                        receiver->last_heard(), at);
    }
  }

  void tick_watch(Watch& watch, Instant now) {
    const size_t handed_before = context.output.frames.size();
    watch.tick(now);
    waits.note_tick(watch.sender(), watch.next_wakeup(), now);
    const Receiver* receiver = watch.receiver();
    note_joined(watch, now);
    if (receiver != nullptr && frames.wants_circumstances(watch.sender(), now))
      frames.note_circumstances(watch.sender(), receiver->circumstances(now), now);
    if (receiver != nullptr && !receiver->needed_a_repair()) frames.note_repairs_needless(watch.sender());
    for (const ReceivedFrame& frame : std::span(context.output.frames).subspan(handed_before))
      frames.note_handed_over(frame, now);
    receiver != nullptr ? frames.note_newest(watch.sender(), receiver->stream(), receiver->newest_frame())
                        : frames.note_silent(watch.sender());
  }

  absl::InlinedVector<StreamId, 1 + kWatchesMax> streams() const {
    absl::InlinedVector<StreamId, 1 + kWatchesMax> all;
    if (sender && sender->begun()) all.push_back(sender->stream());
    for (const Watch& watch : watches) {
      if (watch.receiver() != nullptr) all.push_back(watch.receiver()->stream());
    }
    return all;
  }

  // One car that hears us well is enough to keep a deposit.
  void tick_depositor(Instant now) {
    std::optional<double> least;
    const auto add_link = [&](Instant heard, double loss) {
      least = std::min(least.value_or(1), now - heard > kBlindAfter ? 1 : loss);
    };
    if (sender) {
      const auto& watchers = sender->audience().watchers();
      const bool all_know_pleas = std::ranges::all_of(watchers, &Watcher::since_0_7);
      for (const Watcher& each : watchers) {
        add_link(each.last_direct, each.state.burst_loss);
        if (all_know_pleas)
          depositor.plead_if_unheard({sender->stream(), each.car, each.last_direct, each.state.unreachable},
                                     now);
      }
    }
    for (const Watch& watch : watches) {
      if (const Receiver* receiver = watch.receiver(); receiver != nullptr && !receiver->ended())
        add_link(receiver->last_in_range(), receiver->burst_loss());
    }
    depositor.tick(streams(), least.value_or(0), now);
  }

  // The path that is doing worst, of all the car's streams.
  PathStatus worst_path() const {
    PathStatus worst = sender ? sender->path().status(ticked_at) : PathStatus{};
    for (const Watch& watch : watches) {
      const PathStatus status = watch.receiver() ? watch.receiver()->path().status(ticked_at) : PathStatus{};
      if (status.state > worst.state) worst = status;
    }
    return worst;
  }

  void end_stream(Instant now) {
    if (sender) sender->end(now);
    sender.reset();
  }

  Sender& open_stream() {
    if (!sender) sender.emplace(context, link, *source);
    return *sender;
  }

  // A stream that has had to give up its place on the channel ends, and the next one waits.
  void note_picture(Instant capture, Instant now) {
    context.channel.note_picture(capture, now);
    if (sender && sender->begun() && context.channel.standing() == wire::Standing::kWaiting) end_stream(now);
  }

  void send_piece(const SourceFrame& piece, uint8_t index, Instant now) {
    if (index == 0) note_picture(piece.capture, now);
    if (index == 0 && sender && !(sender->continues(piece.capture) && sender->follows(piece.number)))
      end_stream(now);
    usage.advance(now);
    open_stream().send_piece(piece, index, now);
    count_stream_bytes(now);
    // No timer wakes a thin sender.
    if (sender->path().thin()) tick_depositor(now);
  }

  // Sends the pieces that were held back for their turn on the channel, once it has come.
  void send_held_pieces(Instant now, bool at_once = false) {
    while (const std::optional<SharedChannel::Piece> held = context.channel.take_piece(now, at_once))
      through_channel(now, [&] { send_piece(held->frame, held->index, now); });
  }

  // Whatever the work sends on the direct link waits for its moment on the channel.
  template <typename Work>
  void through_channel(Instant now, Work work) {
    const size_t before = context.output.direct.size();
    work();
    context.channel.pass(context.output.direct, before, now);
    for (const Bytes& datagram : std::span(context.output.direct).subspan(before))
      count_airtime(datagram, now);
  }

  void count_airtime(ByteView datagram, Instant now) {
    context.air.note_datagram(datagram.size(), now);
  }

  void on_offer(ByteView datagram, Instant arrived) {
    absl::InlinedVector<CarId, kWatchesMax> watched;
    absl::InlinedVector<StreamId, kWatchesMax> live;
    for (const Watch& watch : watches) {
      watched.push_back(watch.sender());
      if (watch.is_live(arrived)) live.push_back(watch.receiver()->stream());
    }
    const std::optional<CarId> car = offers.on_offer(datagram, arrived, watched, live);
    Watch* watch = car ? find_watch(*car) : nullptr;
    if (watch == nullptr) return;
    watch->note_offer();
    const wire::Offer& offer = offers.find(*car)->offer;
    // After a pause, a stream's last frames and the next stream's offer may be read with no tick between.
    if (const Receiver* old = watch->receiver(); old != nullptr && old->stream() != offer.stream) {
      note_joined(*watch, arrived);
      frames.note_newest(*car, old->stream(), old->newest_frame());
    }
    waits.note_offer(*car, offer, arrived);
  }

  void on_direct(ByteView datagram, Instant arrived, Instant now);

  void note_peers_runs() {
    if (sender) {
      for (const Watcher& each : sender->audience().watchers())
        usage.spares().note_run(each.car, each.writer);
    }
    for (const Watch& watch : watches) {
      const OfferBoard::Entry* heard = offers.find(watch.sender());
      if (heard != nullptr && watch.receiver() != nullptr &&
          watch.receiver()->stream() == heard->offer.stream)
        usage.spares().note_run(watch.sender(), heard->offer.writer);
    }
  }

  // A stream's cars have agreed on how it is paid for, so settings change only between streams.
  void follow_settings(Instant now) {
    if (slip_changes_followed == context.slip_changes) return;
    const auto is_live = [&](const Watch& each) {
      const OfferBoard::Entry* offered = offers.find(each.sender());  // a restart may end one unannounced
      return each.receiver() != nullptr && !each.receiver()->ended() &&
             (offered == nullptr || offered->offer.stream == each.receiver()->stream());
    };
    if ((source && sender && (sender->watched() || sender->awaits_rejoins(now))) ||
        std::ranges::any_of(watches, is_live))
      return;
    slip_changes_followed = context.slip_changes;
    const wire::Settings next =
        without_pinned(context.slips.settings_of(context.id()).value_or(wire::Settings()), own_policy);
    if (std::exchange(settings_given, next) == next) return;
    end_stream(now);
    settings = next;
    context.config.policy = with_settings(own_policy, settings);
    if (source) declare_source();
  }

  void declare_source() {
    settings = fitted_to(*source, settings_given, own_policy, {context.own_header_bytes});
    context.config.policy = with_settings(own_policy, settings);
    context.channel.set_source(source->nominal_bytes_per_s, context.policy().adaptive,
                               least_bytes_per_s({context.own_header_bytes}, context.policy()), source->keeps_true);
    context.channel.expect_bytes_per_s(source->full_bytes_per_s());
  }

  void review_slips() {
    constexpr double kAskAgainMetres = 3000;
    if (context.pose &&
        (!asked_for_sites_at ||
         offset_between(*asked_for_sites_at, context.pose->position()).length() > kAskAgainMetres)) {
      asked_for_sites_at = context.pose->position();
      ++context.dealings_version;
    }
    if (std::exchange(slips_checked_under, context.trust.keys()) == context.trust.keys()) return;
    ++context.slip_changes;
    for (const Bytes& slip : std::exchange(context.slips, {}).all()) context.learn(slip);
  }

  void enforce_trust(Instant now) {
    if (now - dealings_reviewed_at >= kTryGap) {
      dealings_reviewed_at = now;
      review_dealings(context, sender, watches, offers, link, now);
      note_peers_runs();
      review_slips();
    }
    if (trust_version_enforced == context.trust.record_count()) return;
    trust_version_enforced = context.trust.record_count();
    offers.drop_invalid();
    repeated_offers.drop_invalid();
    link.sessions().drop_untrusted();
    if (sender) sender->drop_invalid(now);
    for (Watch& watch : watches) watch.drop_invalid(now);
  }
};

Car::Car(Config config, Entropy& entropy, WallTime wall, Instant now)
    : parts_(std::make_unique<Parts>(std::move(config), entropy, wall)) {
  parts_->context.channel.note_listening(now);
}

Car::~Car() = default;

void Car::set_wall_time(WallTime wall) {
  if (std::exchange(parts_->context.wall, wall) != wall) parts_->trust_version_enforced.reset();
}

void Car::set_city(std::shared_ptr<const wire::City> city, Instant now) {
  parts_->context.trust.catch_up_with(city->trust);
  parts_->context.config.city = std::move(city);
  parts_->review_headers();
  parts_->trust_version_enforced.reset();
  parts_->enforce_trust(now);
}

void Car::set_identity(const wire::Identity& identity) {
  SIDELINK_ASSERT(identity.credential.id == parts_->context.config.identity.credential.id);
  parts_->context.config.identity = identity;
  std::optional<wire::Credential>& renewal = parts_->context.renewal;
  if (renewal &&
      (!wire::same_keys(*renewal, identity.credential) || !wire::supersedes(*renewal, identity.credential)))
    renewal.reset();
}

void Car::set_site(SiteId site, Instant /*now*/) {
  parts_->usage.set_home(site);
  parts_->link.set_home(site);
  parts_->review_headers();
}

void Car::set_cell(wire::CellId cell) { parts_->link.set_cell(cell); }

void Car::set_bearers(const Bearers& bearers) {
  parts_->context.bearers = bearers;
  parts_->review_headers();
}

void Car::set_pose(const Pose& pose) { parts_->context.pose = pose; }
const std::optional<Pose>& Car::pose() const { return parts_->context.pose; }
void Car::set_modem_up(bool up, Instant /*now*/) { parts_->link.set_modem_up(up); }

void Car::note_clock_broken(Instant now) {
  parts_->context.channel.drop_pieces();
  parts_->end_stream(now);
  for (Watch& watch : parts_->watches) watch.start_over(now);
  parts_->context.output.frames.clear();
  parts_->context.output.pieces.clear();
}

void Car::start_streaming(const SourceInfo& source) {
  parts_->follow_settings(parts_->ticked_at);
  parts_->source = source;
  parts_->declare_source();
}

void Car::stop_streaming(Instant now) {
  parts_->send_held_pieces(now, true);
  parts_->source.reset();
  if (!parts_->sender) return;
  parts_->sender->stop();
  if (now >= parts_->sender->ends_at()) parts_->end_stream(now);
}

void Car::set_shared_time(std::optional<wire::SharedTime> time) {
  parts_->context.shared_time = time && time->error <= wire::kSharedErrorMax ? time : std::nullopt;
}

void Car::set_radio_queue(size_t bytes) { parts_->context.radio_queue_bytes = bytes; }

void Car::set_channel_busy(double share, Instant now) { parts_->context.air.note_reading(share, now); }

void Car::note_unaired(size_t video_bytes, bool dead, Instant now) {
  Parts& parts = *parts_;
  parts.radio_dead_since = dead ? std::min(parts.radio_dead_since, now) : kNever;
  if (!parts.sender || !parts.sender->begun()) return;
  parts.sender->note_unaired(video_bytes, dead);
  if (dead && now - parts.radio_dead_since > kCaptureGapMax) parts.end_stream(now);
}

void Car::note_waiting_video(size_t bytes, Instant now) {
  Parts& parts = *parts_;
  if (!parts.sender) return;
  parts.through_channel(now, [&] { parts.sender->note_waiting_video(bytes, now); });
  parts.count_stream_bytes(now);
}

bool Car::key_wanted(Instant now) const {
  const std::optional<Sender>& sender = parts_->sender;
  return receiver_count() > 0 && (!sender->continues(now) || sender->key_wanted(now));
}

ReferenceState Car::references(Instant capture) {
  if (parts_->context.channel.in_late_turn(capture)) parts_->context.radio_queue_bytes = 0;
  std::optional<Sender>& sender = parts_->sender;
  if (sender && sender->continues(capture)) return sender->references(capture);
  // A stream's first picture has its full size, and must not be held against the last stream's share.
  parts_->context.channel.note_asked(0);
  return {};
}

Result<> Car::send_frame(const SourceFrame& frame, Instant now) {
  const Result<uint8_t> index = parts_->piece_order.admit(frame, parts_->source.has_value(), now);
  if (!index) return fail(index.error());

  Parts& parts = *parts_;
  SharedChannel& channel = parts.context.channel;
  channel.note_piece(frame);
  if ((watched() || channel.holds_pieces()) && channel.hold(frame, *index, now)) return {};
  parts.through_channel(now, [&] { parts.send_piece(frame, *index, now); });
  return {};
}

bool Car::mark_would_be_lost(Instant now) {
  return parts_->sender && parts_->sender->mark_would_be_lost(now);
}

bool Car::watched() const { return parts_->sender && (parts_->sender->begun() || parts_->sender->watched()); }

void Car::skip_frame(Instant now) {
  if (!parts_->source) return;
  parts_->send_held_pieces(now, true);
  parts_->note_picture(now, now);
  parts_->through_channel(now, [&] { parts_->open_stream().skip_frame(now); });
}

Result<> Car::watch(CarId sender, Instant now) {
  if (sender == parts_->context.id()) return fail("car {} cannot watch itself", raw(sender));
  if (parts_->find_watch(sender) != nullptr) return {};
  if (parts_->watches.size() == kWatchesMax) return fail("a car can watch at most {} others", kWatchesMax);
  parts_->watches.emplace_back(parts_->context, parts_->link, parts_->offers, sender);
  const OfferBoard::Entry* heard = parts_->offers.find(sender);
  parts_->waits.note_asking(sender, heard != nullptr ? &heard->offer : nullptr, now);
  return {};
}

void Car::note_asked_earlier(CarId sender, Duration by) {
  if (parts_->find_watch(sender) != nullptr) parts_->waits.note_asked_earlier(sender, by);
}

void Car::unwatch(CarId sender, Instant now) {
  parts_->frames.forget(sender);
  parts_->waits.forget(sender, now);
  if (Watch* watch = parts_->find_watch(sender)) {
    watch->stop(now);
    watch->withdraw(now);
  }
  parts_->watches.remove_if([&](const Watch& watch) { return watch.sender() == sender; });
}

void Car::note_decode_time(CarId sender, Duration spent) {
  if (Receiver* receiver = parts_->find_receiver(sender)) receiver->note_decode_time(spent);
}

void Car::note_outcome(const FrameOutcome& outcome) { parts_->frames.note_outcome(outcome); }

void Car::ask_for_key_frame(CarId sender) {
  if (Receiver* receiver = parts_->find_receiver(sender)) receiver->ask_for_key_frame();
}

void Car::note_decode_failed(CarId sender) {
  if (Receiver* receiver = parts_->find_receiver(sender)) receiver->note_decode_failed();
}

void Car::Parts::on_direct(ByteView datagram, Instant arrived, Instant now) {
  usage.advance(now);
  const std::optional<wire::DirectDatagram> parsed = wire::parse_direct(datagram);
  if (!parsed)
    return context.counters.add(wire::is_old_version(datagram) ? Counter::kOldVersion : Counter::kMalformed);
  const bool ours = sender && sender->stream() == parsed->stream;
  context.channel.overhear(*parsed, arrived);
  switch (parsed->kind) {
    case wire::Kind::kOffer:
      return on_offer(datagram, arrived);
    case wire::Kind::kRepeatedOffer:
      repeated_offers.on_offer(parsed->body, arrived);
      return;
    case wire::Kind::kHail:
      if (ours) sender->on_hail();
      return;
    case wire::Kind::kRecords:
      offers.on_records(datagram, now);
      return enforce_trust(now);
    case wire::Kind::kDeposit:
      return depositor.on_deposit(parsed->stream, parsed->body, now);
    case wire::Kind::kJoin:
      if (ours && offers.is_outdated(parsed->receiver, now))
        return context.counters.add(Counter::kOldVersion);
      if (ours) sender->on_join(*parsed, arrived, now);
      return;
    case wire::Kind::kFeedback:
      offers.on_viewer(parsed->stream, parsed->receiver, now);
      if (ours) sender->on_direct_feedback(parsed->receiver, parsed->body, arrived, now);
      for (Watch& watch : watches) {
        if (Receiver* receiver = watch.receiver();
            receiver != nullptr && receiver->stream() == parsed->stream)
          receiver->on_companion(parsed->receiver, parsed->body, arrived, now);
      }
      return;
    case wire::Kind::kWelcome:
    case wire::Kind::kNotice:
      if (parsed->receiver != context.id()) return;
      [[fallthrough]];
    default:
      if (ours && parsed->kind == wire::Kind::kResend) sender->on_resend(parsed->body);
      for (Watch& watch : watches) {
        if (!watch.on_direct(*parsed, arrived, now)) continue;
        // After a pause, offers that follow it may be read with no tick between.
        if (parsed->kind == wire::Kind::kWelcome) note_joined(watch, arrived);
        return;
      }
  }
}

void Car::on_direct(ByteView datagram, Instant arrived, Instant now) {
  parts_->count_airtime(datagram, now);
  parts_->through_channel(now, [&] { parts_->on_direct(datagram, arrived, now); });
}

void Car::on_cellular(ByteView datagram, Instant arrived, Instant now) {
  Parts& parts = *parts_;
  parts.usage.advance(now);
  const std::optional<RelayLink::Delivery> delivery = parts.link.on_datagram(datagram, arrived);
  if (!delivery) return;
  if (parts.sender) parts.sender->on_cellular(*delivery, now);
  for (Watch& watch : parts.watches) {
    Receiver* receiver = watch.receiver();
    if (receiver != nullptr) receiver->on_cellular(*delivery, now);
  }
}

void Car::tick(Instant now) {
  Parts& parts = *parts_;
  parts.ticked_at = now;
  parts.usage.advance(now);
  parts.enforce_trust(now);
  parts.follow_settings(now);
  parts.send_held_pieces(now);
  if (parts.sender && now >= parts.sender->ends_at()) parts.end_stream(now);
  parts.link.tick(now);
  parts.through_channel(now, [&] {
    if (parts.sender) parts.sender->tick(now);
    parts.count_stream_bytes(now);
    for (Watch& watch : parts.watches) parts.tick_watch(watch, now);
    parts.tick_depositor(now);
  });
}

Instant Car::next_wakeup() const {
  Instant next = std::min(parts_->link.next_wakeup(), parts_->context.channel.next_wakeup());
  next = std::min(next, parts_->depositor.next_wakeup());
  if (parts_->sender) next = std::min(next, parts_->sender->next_wakeup());
  for (const Watch& watch : parts_->watches) next = std::min(next, watch.next_wakeup());
  return next;
}

Output& Car::output() { return parts_->context.output; }

// An uplink that a stuck modem has held is billed in later windows than those that paid for it.
void Car::settle(const Charge& charge, bool left, Instant now) {
  parts_->usage.settle(charge, left);
  std::optional<Sender>& sender = parts_->sender;
  if (left && now - charge.paid_at > 2 * kFrameDeadline && sender &&
      same_stream(sender->stream(), charge.stream))
    sender->pay_again(static_cast<int64_t>(charge.bytes));
}

std::vector<HeardOffer> Car::offers(Instant now) const { return parts_->offers.list(now); }

std::optional<WatchState> Car::watch_state(CarId sender) const {
  const Watch* watch = parts_->find_watch(sender);
  return watch == nullptr ? std::nullopt : std::optional(watch->state());
}

std::optional<StreamId> Car::own_stream() const {
  return parts_->sender ? std::optional(parts_->sender->stream()) : std::nullopt;
}

size_t Car::receiver_count() const { return parts_->sender ? parts_->sender->receiver_count() : 0; }

ChannelStatus Car::channel(Instant now) const {
  ChannelStatus status = parts_->context.channel.status(now);
  status.load = parts_->context.air.load();
  status.load_is_read = parts_->context.air.has_readings(now);
  return status;
}

bool Car::below_floor() const { return parts_->sender && parts_->sender->below_floor(); }

PathState Car::path_state() const { return parts_->worst_path().state; }
std::optional<SiteId> Car::relay() const { return parts_->worst_path().relay; }

SharedClockState Car::shared_clock_state() const {
  if (!parts_->context.policy().shared_clock) return SharedClockState::kOff;
  if (!parts_->context.shared_time) return SharedClockState::kUnsynchronised;
  SharedClockState worst = SharedClockState::kIdle;
  for (const Watch& watch : parts_->watches) {
    if (watch.receiver()) worst = std::max(worst, watch.receiver()->shared_clock_state());
  }
  return worst;
}

std::vector<LedgerEntry> Car::held_entries() const { return parts_->usage.held(); }
std::vector<LedgerEntry> Car::entries_to_store() { return parts_->usage.to_store(); }

void Car::restore(const std::vector<LedgerEntry>& entries, const std::vector<Bytes>& revocations) {
  parts_->usage.restore(entries);
  for (const Bytes& record : revocations) parts_->context.trust.apply_revocations(record);
  for (const Bytes& record : revocations) {
    if (wire::is_slip(record)) parts_->context.learn(record);
  }
  parts_->follow_settings(parts_->ticked_at);
}

const wire::Slips& Car::slips() const { return parts_->context.slips; }
uint32_t Car::slip_changes() const { return parts_->context.slip_changes; }
const wire::Settings& Car::settings() const { return parts_->settings; }

std::optional<Bytes> Car::spares_to_store(bool last, Instant now) {
  return parts_->usage.spares().to_store(last, now);
}

void Car::restore_spares(ByteView stored) { parts_->usage.spares().restore(stored); }

bool Car::closed() const { return parts_->link.closed(); }
std::optional<RoundTripSample> Car::last_round_trip() const {
  return parts_->link.sessions().round_trip().last();
}

std::optional<std::chrono::seconds> Car::clock_error() const { return parts_->context.calendar.error(); }

const std::optional<wire::Credential>& Car::renewal() const { return parts_->context.renewal; }
WriterId Car::writer() const { return parts_->context.writer; }
const wire::Trust& Car::trust() const { return parts_->context.trust; }
Troubles& Car::troubles() { return parts_->context.troubles; }

const Counters<Counter>& Car::counters() const { return parts_->context.counters; }

}  // namespace sidelink::car
