#include "lab/world/driver.h"

#include "node/car/display/notes.h"

namespace sidelink::lab {

Driver::Driver(const CarContext& context, const ConvoyPlan& convoy, uint32_t position, node::CarProcess& car,
               std::span<EmulatedScreen> screens)
    : context_(context),
      car_(car),
      screens_(screens),
      laps_(context.scenario, convoy.index),
      actor_(laps_.actor_at(position)) {}

// Each drive is in another place, so the car forgets the last.
void Driver::begin_lap(RunTime start) {
  lap_start_ = start;
  const Drive& drive = laps_.at(start);
  replay_.emplace(drive);
  fixes_ = {};
  view_ = {};
  if (screens_.empty()) return;
  std::vector<CarId> cars{context_.plan.id};
  for (const EmulatedScreen& screen : screens_) cars.push_back(screen.sender());
  context_.recorder.add(drive.scene(0, recorded(start), cars));
}

void Driver::take_fix(RunTime time) {
  const Drive& drive = laps_.at(lap_start_);
  const Instant at = context_.plan.clock.read(time);
  if (drive.actors[actor_].roadside) fixes_.stand_at(drive.mount_of(drive.actors[actor_]), at);
  if (const std::optional<car::Fix>& fix = replay_->new_fix(actor_)) std::ignore = fixes_.take(*fix, at);
  if (screens_.empty()) return;
  if (std::optional<car::Intent> intent = drive.intent_at(replay_->seconds()))
    std::ignore = view_.intend(std::move(*intent), fixes_, at);
}

void Driver::advance(RunTime now) {
  if (now >= context_.scenario.duration() + kFrameDeadline) {
    next_ = kEndOfTime;
    switch_ = {};
    return show(std::nullopt);
  }
  // The last drive is not followed by one of no length.
  const RunTime start = laps_.start_of(std::min(now, context_.scenario.duration() - 1us));
  if (start != lap_start_) begin_lap(start);
  const auto next_step = [&] { return lap_start_ + from_seconds(replay_->seconds()) + Replay::kStep; };
  while ((next_ = next_step()) <= now) {
    replay_->step();
    take_fix(next_);
  }
  if (fixes_.newest()) car_.change().set_pose(*fixes_.newest());
  if (!screens_.empty()) choose();
}

void Driver::choose() {
  const Instant now = car_.now();
  view_.update(fixes_, car_.core().offers(now), now);
  const auto shows = [&](const EmulatedScreen& each) {
    return each.sender() == picked_.camera && each.has_picture();
  };
  const bool has_picture = std::ranges::any_of(screens_, shows);
  show(switch_.look(view_, {picked_.camera, has_picture}, now));
  if (!context_.options.on_picture || (has_picture && picked_.camera)) return;
  const media::PictureSize size{static_cast<int>(context_.video.width),
                                static_cast<int>(context_.video.height)};
  const bool lost = picked_.camera && recorded(context_.host.now()) - picked_.at > node::kJoiningMax;
  context_.publish_at_corner(media::lost_view(size, lost ? "" : media::kNoCornerText));
}

void Driver::note_frame(CarId sender) {
  if (sender == switch_.awaited() && switch_.take_over(view_, picked_.camera, car_.now())) show(sender);
}

void Driver::show(std::optional<CarId> camera) {
  const std::optional<car::Sighting> seen = camera ? view_.sighting(*camera) : std::nullopt;
  const record::Picked picked{recorded(context_.host.now()), context_.plan.id, camera,
                              seen && seen->looks > 0};
  if (picked.camera != picked_.camera || picked.looks_right != picked_.looks_right)
    context_.recorder.add(picked_ = picked);
  for (EmulatedScreen& screen : screens_)
    screen.want(screen.sender() == camera || screen.sender() == switch_.awaited());
  if (!camera) return;
  const node::Notes notes = node::notes_for(*camera, {.corner = seen}, SenderTrouble::kNone);
  context_.corner_labels = {.caption = notes.caption, .corner = notes.corner};
}

}  // namespace sidelink::lab
