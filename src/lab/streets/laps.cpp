#include "lab/streets/laps.h"

#include "lab/scenario/draw.h"
#include "lab/scenario/plan.h"

namespace sidelink::lab {
namespace {

constexpr double kFadesOver = 0.3;  // A link loses more and more over this share of its range beyond it.

}  // namespace

Laps::Laps(const Scenario& scenario, uint32_t convoy)
    : spec_(&scenario.groups[group_of(scenario, convoy)].corner.value()),
      seed_(Dice(scenario.seed).of("corner")[convoy].bits()),
      length_(from_seconds(spec_->every_s) / record::Scene::kStep * record::Scene::kStep) {}

const Drive& Laps::at(RunTime time) {
  if (const RunTime start = start_of(time); std::exchange(drawn_for_, start) != start) {
    drive_ = draw_corner(Dice(seed_)[start / length_].bits(), *spec_);
    drive_.ends_s = to_seconds(length_);
  }
  return drive_;
}

double Laps::hidden_share(uint32_t a, uint32_t b, RunTime time) {
  return std::clamp((at(time).range_used(actor_at(a), actor_at(b), seconds_into(time)) - 1) / kFadesOver, 0.0,
                    1.0);
}

}  // namespace sidelink::lab
