#include "lab/world/emulated_car.h"

#include "car/common/config.h"
#include "lab/scenario/draw.h"
#include "lab/world/driver.h"
#include "lab/world/ledger_audit.h"

namespace sidelink::lab {
namespace {

constexpr Duration kStoreEvery = 1s;

}  // namespace

EmulatedCar::EmulatedCar(const Scenario& scenario, const ConvoyPlan& convoy, uint32_t position,
                         const Product& product, CarHost& host, record::Recorder& recorder,
                         EmulatedCarOptions options)
    : context_{scenario,          scenario.groups[convoy.group].video, convoy.cars[position], host, recorder,
               std::move(options)},
      convoy_(convoy),
      position_(position),
      product_(product),
      radio_(host, scenario.groups[convoy.group].direct),
      modem_(host, product) {
  for (const Event* event : context_.plan.faults) {
    if (event->rolls_back_a_car()) old_states_[event];
  }
}

EmulatedCar::~EmulatedCar() = default;

void EmulatedCar::roll_back(RunTime now) {
  for (auto old = old_states_.begin(); old != old_states_.end();) {
    if (old->first->at > now) {
      ++old;
      continue;
    }
    context_.options.held_entries = std::move(old->second.entries);
    spares_ = std::move(old->second.spares);
    counts_lost_ = std::move(old->second.counts_lost);
    counts_lost_.push_back({recorded(old->second.stored), context_.plan.id, recorded(now)});
    old = old_states_.erase(old);
  }
}

void EmulatedCar::start(RunTime due) {
  const RunTime now = context_.host.now();
  const Dice dice = Dice(context_.scenario.seed).of("car")[raw(context_.plan.id)][now.count()];
  seeded_ = SeededEntropy(dice.bits());
  car::Config config = product_.car_config(context_.plan.id);
  roll_back(now);
  config.held_entries = context_.options.held_entries;
  node::CarLinks links{radio_, {Address{}}, modem_};
  if (config.policy.channel.slots)
    links.reserve = [this](const car::Reservation& wanted) {
      context_.host.reserve(wanted.period, wanted.bytes);
    };
  process_.emplace(clock_, std::move(links), std::move(config),
                   context_.options.entropy != nullptr ? *context_.options.entropy : seeded_,
                   [this](const ReceivedFrame& frame) { show(frame); });
  if (!slips_.empty()) process_->change().restore({}, slips_);
  if (!month_.empty()) process_->change().month().restore(month_);
  if (!spares_.empty()) process_->change().restore_spares(spares_);
  process_->on_piece([this](const ReceivedPiece& piece) { screen_of(piece.sender).take(piece); });

  const bool at_corner = context_.scenario.groups[convoy_.group].corner.has_value();
  const bool chooses = at_corner && position_ + 1 == convoy_.cars.size();
  for (uint32_t sender = 0; sender < position_; ++sender) {
    if (std::vector<Span> spans = watch_spans(convoy_, position_, sender); chooses || !spans.empty())
      screens_.emplace_back(context_, *process_, convoy_.cars[sender].id, std::move(spans));
  }
  if (at_corner) driver_ = std::make_unique<Driver>(context_, convoy_, position_, *process_, screens_);
  if (!context_.plan.sessions.empty()) {
    auto opened = Camera::open(context_, *process_, radio_, due);
    if (opened) camera_ = std::move(*opened);
    if (!opened) error_ = opened.error();
  }
  camera_wake_ = screens_wake_ = now;
  store_wake_ = now + Duration(dice.below(kStoreEvery.count()));
}

void EmulatedCar::kill() {
  camera_.reset();
  driver_.reset();
  screens_.clear();
  process_.reset();
  refusals_ = {};
  radio_.discard_waiting();
  modem_.discard_waiting();
  paused_ = false;
}

void EmulatedCar::set_coverage(SiteId site, ModemState modem) {
  site_untold_ = site;
  modem_.set_up(modem == ModemState::kUp);
}

void EmulatedCar::receive_direct(RunTime arrival, ByteView datagram) {
  radio_.deliver(arrival, datagram);
  process_->wake();
}

// Unless it is paused, the process reads it in the next advance().
void EmulatedCar::lend_direct(RunTime arrival, ByteView datagram) {
  paused_ ? radio_.deliver(arrival, datagram) : radio_.lend(arrival, datagram);
  process_->wake();
}

void EmulatedCar::receive_cellular(RunTime arrival, SiteId /*relay*/, ByteView datagram) {
  modem_.deliver(arrival, datagram);
  process_->wake();
}

EmulatedScreen& EmulatedCar::screen_of(CarId sender) {
  const auto screen = std::ranges::find(screens_, sender, &EmulatedScreen::sender);
  SIDELINK_ASSERT(screen != screens_.end());
  return *screen;
}

void EmulatedCar::note_if_thin() {
  if (car()->path_state() == car::PathState::kThin)
    context_.recorder.add(record::SaidThin{recorded(context_.host.now()), context_.plan.id});
}

void EmulatedCar::note_bar() {
  static_assert(raw(record::Bar::kTotalUnknown) == raw(car::Bar::kPoolUnheard));
  const auto bar = static_cast<record::Bar>(car()->month().bar());
  if (std::exchange(bar_, bar) != bar)
    context_.recorder.add(record::SaidBarred{recorded(context_.host.now()), context_.plan.id, bar});
}

void EmulatedCar::show(const ReceivedFrame& frame) {
  note_if_thin();
  EmulatedScreen& screen = screen_of(frame.sender);
  if (driver_) driver_->note_frame(frame.sender);
  screen.take(frame);
  for (const EmulatedScreen& each : screens_) screens_wake_ = std::min(screens_wake_, each.next_wakeup());
}

void EmulatedCar::run_screens(RunTime now) {
  if (driver_ && driver_->next_wakeup() <= now) driver_->advance(now);
  screens_wake_ = driver_ ? driver_->next_wakeup() : kEndOfTime;
  for (EmulatedScreen& screen : screens_) {
    screen.advance(now);
    screens_wake_ = std::min(screens_wake_, screen.next_wakeup());
  }
}

void EmulatedCar::run_camera() {
  while (camera_ && camera_->next_wakeup() <= context_.host.now()) {
    if (const Result<> stepped = camera_->step(context_.host.now()); !stepped) {
      error_ = stepped.error();
      camera_.reset();
    }
  }
  note_if_thin();
  camera_wake_ = camera_ ? camera_->next_wakeup() : kEndOfTime;
}

void EmulatedCar::store_entries(RunTime now) {
  context_.options.held_entries = process_->entries_to_store();
  if (context_.options.store_entries) context_.options.store_entries(context_.options.held_entries);
  if (std::optional<Bytes> spares = process_->spares_to_store(false)) spares_ = std::move(*spares);
  slips_ = car()->slips().all();
  if (!slips_.empty()) month_ = car()->month().to_store();
  for (auto& [event, state] : old_states_) {
    if (now <= event->at - from_ms(event->ms))
      state = {context_.options.held_entries, now, counts_lost_, spares_};
  }
  store_wake_ = now + kStoreEvery;
}

void EmulatedCar::tell_site(SiteId site) {
  process_->change().set_site(site, process_->now());
  const Scenario& scenario = context_.scenario;
  const CarId id = context_.plan.id;
  if (scenario.city.cells_per_site > 1 && scenario.groups[place_of(scenario, id).group].names_cell)
    process_->change().set_cell(wire::cell_named(std::to_string(cell_of(scenario, id, site))));
}

RunTime EmulatedCar::advance() {
  if (paused_ || !process_) return kEndOfTime;
  const RunTime now = context_.host.now();
  if (const auto site = std::exchange(site_untold_, std::nullopt)) tell_site(*site);
  if (screens_wake_ <= now) run_screens(now);
  if (process_->due() <= recorded(now)) process_->run();
  if (camera_wake_ <= now) run_camera();
  if (camera_) refusals_.look(car()->counters(), context_.plan.id, recorded(now), context_.recorder);
  if (context_.scenario.limits.any()) note_bar();
  if (store_wake_ <= now) store_entries(now);
  return std::max(now + 1us,
                  std::min({process_->due().time_since_epoch(), camera_wake_, screens_wake_, store_wake_}));
}

void EmulatedCar::record_held_entries() {
  for (const LedgerEntry& entry : process_ ? car()->held_entries() : context_.options.held_entries)
    record_held(entry, recorded(context_.host.now()), context_.recorder);
  for (const record::CountsLost& span : counts_lost_) context_.recorder.add(span);
  record_kept(product_.car_config(context_.plan.id).city->trust, context_.plan.id, spares_,
              recorded(context_.host.now()), context_.recorder);
}

}  // namespace sidelink::lab
