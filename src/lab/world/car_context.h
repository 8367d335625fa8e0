// What the parts of one lab car share.
#pragma once

#include <functional>
#include <map>

#include "base/ledger_entry.h"
#include "base/random.h"
#include "lab/record/recorder.h"
#include "lab/scenario/plan.h"
#include "lab/scenario/wall_clocks.h"
#include "lab/world/interfaces.h"
#include "media/display/overlay.h"

namespace sidelink::lab {

struct EmulatedCarOptions {
  WallTime wall_at_start = kSimulatedMidnight;
  Entropy* entropy = nullptr;  // none: seeded
  bool virtual_time = false;   // the clock stands still while a real clip is encoded and decoded

  // For a car whose process may be killed: what it last stored, and how to store it.
  std::vector<LedgerEntry> held_entries;
  std::function<void(const std::vector<LedgerEntry>&)> store_entries;

  // For real clips. A car's own frames come as a loss-free decoder gives them, with the car as their sender.
  std::function<void(CarId car, CarId sender, FrameNumber, const media::Picture&, bool repaired)> on_picture;
};

struct CarContext {
  const Scenario& scenario;
  const VideoSpec& video;
  const CarPlan& plan;
  CarHost& host;
  record::Recorder& recorder;
  EmulatedCarOptions options;
  mutable std::map<CarId, media::SteadyMarking> markings{};  // by sender
  // At a corner, all that the viewer shows goes to one screen, of which it counts as the sender.
  mutable media::Overlay corner_labels{};
  mutable FrameNumber corner_pictures = 0;

  // Whether the codec takes the scenario's times. Otherwise it takes what it really does.
  bool charges_codec() const { return video.file.empty() || options.virtual_time; }
  // In real time the codec shares its thread with the network, so it cannot wait for rows.
  Duration readout() const { return from_ms(charges_codec() ? video.readout_ms : 0); }
  // Hands a picture whose pixels have been checked to whoever looks on, marked as a driver would see it.
  // The demo's page shows four abreast, so the words are larger.
  void publish(CarId sender, FrameNumber number, media::Picture& picture, const Coverage& coverage,
               bool repaired) const {
    if (!options.on_picture) return;
    const Instant now = clock_now();
    media::Overlay overlay = corner_labels.corner ? corner_labels : media::Overlay{.enlargement = 2};
    overlay.coverage = markings[sender].of(coverage, now);
    media::draw_overlay(picture, overlay);
    markings[sender].note_shown(now, now);
    overlay.corner ? publish_at_corner(picture)
                   : options.on_picture(plan.id, sender, number, picture, repaired);
  }
  void publish_at_corner(const media::Picture& picture) const {
    options.on_picture(plan.id, plan.id, corner_pictures++, picture, false);
  }
  Instant clock_now() const { return plan.clock.read(host.now()); }
};

}  // namespace sidelink::lab
