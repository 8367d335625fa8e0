#include "node/car/parts/watching.h"

#include "media/display/wording.h"
#include "node/car/display/raw_output.h"
#include "node/car/display/rtp_output.h"
#include "node/car/parts/car_status.h"
#include "node/io/ask.h"
#include "node/io/ask_disk.h"
#include "node/service/metrics.h"

namespace sidelink::node {
namespace {

Result<std::unique_ptr<Screen>> open_output(const OutputConfig& config, const std::filesystem::path& data) {
  if (config.rtp) return open_rtp_output(config, data);
  if (!config.raw.empty()) return open_raw_output(config.raw, config.raw_size);
  return std::make_unique<Screen>();
}

}  // namespace

Result<> WatchingPart::start() {
  if (car_.config.wording) media::Wording::use(car_.config.wording);
  for (const OutputConfig& output : car_.config.outputs) {
    Result<std::unique_ptr<Screen>> screen = open_output(output, car_.config.member.data);
    if (!screen) return blame(output.table, output.rtp ? "rtp" : "raw", screen.error());
    (*screen)->witness = std::make_shared<Witness>(car_.driver_record, output.name, (*screen)->traits.proof);
    outputs_.emplace_back(output.name, watches_.open(std::move(*screen)));
    ask(car_.network.loop(),
        [this] { outputs_.back().second->view.explain_absence(std::string(kNothingShownYet)); });
    if (Result<> watching = output.watch ? watch(*output.watch, output.name) : Result<>(); !watching)
      return blame(output.table, "watch", watching.error());
  }
  return {};
}

std::vector<car::HeardOffer> WatchingPart::offers() {
  return ask(car_.network.loop(), [&] {
    const Instant now = car_.process->now();
    const Pose own = car_.fixes.current(now);
    std::vector<car::HeardOffer> offers = car_.process->core().offers(now);
    for (car::HeardOffer& offer : offers)
      if (offer.pose && !agree_on_the_present(*offer.pose, own)) offer.pose.reset();
    return offers;
  });
}

Result<> WatchingPart::watch(const Target& target, std::shared_ptr<Screen> screen) {
  std::string name = target.car                  ? fmt::format("car-{}", raw(*target.car))
                     : target.aim == Aim::kAhead ? "ahead"
                                                 : "corner";
  while (std::ranges::count(car_.config.outputs, name, &OutputConfig::name) > 0) name += "-viewer";
  screen->witness = std::make_shared<Witness>(car_.driver_record, name, screen->traits.proof);
  const std::shared_ptr<Outlet> outlet = watches_.open(std::move(screen));
  await_viewers(target);
  return ask(car_.network.loop(), [&] { return show(target, outlet); });
}

Result<> WatchingPart::watch(const Target& target, const std::optional<std::string>& output, Instant asked) {
  if (target.car == car_.own) return fail("a car cannot watch itself");
  return ask(car_.network.loop(), [&]() -> Result<> {
    for (const auto& [name, outlet] : outputs_) {
      if (shown_on(*outlet) != target) continue;
      if (output.value_or(name) == name) return {};
      return fail("it is already being watched on output \"{}\"", name);
    }
    for (const auto& [name, outlet] : outputs_) {
      const std::optional<Target> shown = shown_on(*outlet);
      if (output ? name != *output : shown.has_value()) continue;
      if (Result<> free = check_unwatched(target); !free) return free;
      if (shown) stop_showing(*shown);
      const bool is_new = target.car && !car_.process->core().watch_state(*target.car);
      Result<> switched = show(target, outlet);
      if (is_new) car_.process->change().note_asked_earlier(*target.car, system_now() - asked);
      if (!switched && shown) std::ignore = show(*shown, outlet);  // too many cars are watched
      return switched;
    }
    if (output) return fail("the config file has no output \"{}\"", *output);
    return fail("none of the config file's {} [[outputs]] is free", outputs_.size());
  });
}

void WatchingPart::set_urgent(bool urgent) {
  ask(car_.network.loop(), [&] { car_.process->change().set_urgent(urgent, car_.process->now()); });
}

// A viewer's outlet comes back to be destroyed here, so that no callback follows.
bool WatchingPart::unwatch(const Target& target) {
  std::promise<void> ended;  // as it goes, after the outlet
  const std::shared_ptr<Outlet> outlet = ask(car_.network.loop(), [&] {
    std::erase_if(viewers_ending_, [](const auto& each) { return is_answered(each.second); });
    viewers_ending_.emplace_back(target, ended.get_future());
    return stop_showing(target);
  });
  return outlet != nullptr;
}

Result<> WatchingPart::intend(car::Intent intent) {
  return ask(car_.network.loop(),
             [&] { return scout_.corner.intend(std::move(intent), car_.fixes, car_.process->now()); });
}

void WatchingPart::await_viewers(const std::optional<Target>& target) {
  for (const auto& [whose, ended] : ask(car_.network.loop(), [this] { return viewers_ending_; }))
    if (target.value_or(whose) == whose) ended.wait();
}

std::string WatchingPart::name_of_output(const Screen* screen) const {
  for (const auto& [name, output] : outputs_)
    if (output->screen.get() == screen) return name;
  return "";
}

std::string WatchingPart::output_trouble() const {
  for (const OutputConfig& output : car_.config.outputs)
    if (const Result<unsigned> way = output.rtp ? way_off_cellular(*output.rtp) : 0; !way)
      return fmt::format("nothing is sent to the output \"{}\": {}", output.name, way.error().message);
  return "";
}

Result<> WatchingPart::check_unwatched(const Target& target) const {
  if (target.car == car_.own) return fail("a car cannot watch itself");
  if (car_.closing) return fail("the car is stopping");
  if (!target.car && car_.config.roadside)
    return fail("a roadside camera has no car ahead, and comes to no corner");
  if (followers_.contains(target.aim))
    return fail("the {} is already being watched", target.aim == Aim::kAhead ? "car ahead" : "corner");
  if (target.car && watches_.has(*target.car, Aim::kNumber))
    return fail("car {} is already being watched", raw(*target.car));
  return {};
}

Result<> WatchingPart::show(const Target& target, const std::shared_ptr<Outlet>& outlet) {
  if (Result<> free = check_unwatched(target); !free) return free;
  if (target.car) return watches_.add(*target.car, Aim::kNumber, outlet);
  followers_.try_emplace(target.aim, *car_.process, scout_, watches_, target.aim, outlet);
  return {};
}

std::shared_ptr<Outlet> WatchingPart::stop_showing(const Target& target) {
  if (target.car) return watches_.remove(*target.car, Aim::kNumber);
  const auto follower = followers_.extract(target.aim);
  return follower ? follower.mapped().outlet() : nullptr;
}

std::optional<Target> WatchingPart::shown_on(const Outlet& outlet) const {
  for (const auto& [aim, follower] : followers_)
    if (follower.outlet().get() == &outlet) return Target{std::nullopt, aim};
  const std::optional<CarId> car = watches_.shown_on(outlet);
  return car ? std::optional(Target{car}) : std::nullopt;
}

std::vector<std::shared_ptr<Outlet>> WatchingPart::stop_showing_all() {
  std::vector stopped{stop_showing(Target::ahead()), stop_showing(Target::corner())};
  for (const WatchStatus& watch : watches_.status()) stopped.push_back(stop_showing({watch.car}));
  return stopped;
}

void WatchingPart::report(CarStatus& status) const {
  status.watches = watches_.status();
  for (const auto& [aim, follower] : followers_)
    (aim == Aim::kAhead ? status.ahead : status.corner) = follower.status();
}

void WatchingPart::add_metrics(Metrics& out) const {
  const ViewCounters& views = watches_.counters();
  out.counter("narrow_frames_shown", "Frames shown with reduced detail", views.narrow);
  out.counter("frames_late", "Whole frames that were ready too late to show", views.late);
  out.counter("frames_undecoded", "Whole frames that could not be decoded", views.undecoded);
  out.counter("frames_untaken", "Pictures that no reader of an output took in time", views.untaken);
  out.counter("views_lost", "Times that a view was blanked", views.lost);
  out.gauge("watches", "Cars that this one has asked to watch", watches_.status().size());
}

}  // namespace sidelink::node
