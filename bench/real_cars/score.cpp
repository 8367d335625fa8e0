#include "real_cars/score.h"

#include <cmath>
#include <set>

namespace sidelink::bench {
namespace {

class Sums {
 public:
  void add(const std::string& name, double value = 1) {
    sums_[name][0] += value;
    sums_[name][1] += 1;
  }
  nlohmann::json json() const { return sums_; }

 private:
  std::map<std::string, std::array<double, 2>> sums_;
};

double psnr_db(const std::vector<uint8_t>& a, const std::vector<uint8_t>& b) {
  double squares = 1;
  for (size_t i = 0; i < a.size(); ++i) squares += (a[i] - b[i]) * (a[i] - b[i]);
  return 10 * std::log10(255.0 * 255 * static_cast<double>(a.size()) / squares);
}

// They end where those of `sim` do, which counts the camera's time apart and has no relay's hold.
void add_stages(const Convoy& convoy, size_t receiver, int64_t frame, RunTime shown, Sums& sums) {
  const Passage& passage = convoy.passages.at(frame);
  const Passage::AtReceiver& heard = passage.receivers[receiver];
  if (heard.arrivals.empty()) return;
  const auto [last, whole] =
      *std::ranges::max_element(heard.arrivals, {}, [](const auto& arrival) { return arrival.second; });
  const auto add = [&](const std::string& way, std::initializer_list<std::pair<const char*, RunTime>> ends) {
    if (!std::ranges::is_sorted(ends, {}, [](const auto& end) { return end.second; })) return;
    for (RunTime reached = convoy.capture(frame); const auto& [stage, end] : ends)
      sums.add(fmt::format("{} {}", way, stage), to_ms(end - std::exchange(reached, end)));
  };
  if (heard.packets == passage.packets && heard.heard_last == whole)
    return add("whole", {{"encoding", passage.sent_first}, {"radio", whole}, {"decoding", shown}});
  const auto repair = heard.repairs.find(last);
  if (repair == heard.repairs.end()) return;
  add("repaired", {{"encoding", passage.sent_first},
                   {"noticing", repair->second.asked},
                   {"request", repair->second.heard},
                   {"granting", repair->second.granted},
                   {"uplink", repair->second.at_relay},
                   {"relay", repair->second.relayed},
                   {"downlink", whole},
                   {"decoding", shown}});
}

// As far as the street can see it.
std::string why_missed(const Convoy& convoy, size_t receiver, int64_t frame) {
  if (convoy.capture(frame) - convoy.capture(0) < 1s) return "in the first second";
  const auto passage = convoy.passages.find(frame);
  if (passage == convoy.passages.end()) return "unsent";
  const Passage::AtReceiver& heard = passage->second.receivers[receiver];
  if (heard.packets >= passage->second.packets) return "undamaged";
  const auto in_time = [&](const auto& each) {
    return each.second - convoy.capture(frame) <= kFrameDeadline;
  };
  if (std::cmp_equal(std::ranges::count_if(heard.arrivals, in_time), passage->second.packets))
    return "whole just too late";
  const auto any = [&](RunTime Passage::Repair::*step) {
    return std::ranges::any_of(heard.repairs, [&](const auto& each) {
      return each.second.*step <= convoy.capture(frame) + kFrameDeadline;
    });
  };
  return any(&Passage::Repair::granted) ? "granted"
         : any(&Passage::Repair::asked) ? "refused"
                                        : "not asked for";
}

}  // namespace

nlohmann::json score(const Convoy& convoy, std::deque<Display>& displays, const Film& film,
                     int64_t first_tick) {
  Sums sums;
  for (const auto& [frame, passage] : convoy.passages) {
    sums.add("first_packet_ms", to_ms(passage.sent_first - convoy.capture(frame)));
    sums.add("last_packet_ms", to_ms(passage.sent_last - convoy.capture(frame)));
    sums.add("packets", static_cast<double>(passage.packets));
    sums.add("frame_bytes", static_cast<double>(passage.bytes));
    for (size_t receiver = 0; receiver < displays.size(); ++receiver)
      sums.add("damaged", passage.receivers[receiver].packets < passage.packets ? 1 : 0);
  }
  sums.add("billed_bytes", static_cast<double>(convoy.billed_bytes));

  std::vector<uint8_t> original(film.bytes());
  for (size_t receiver = 0; receiver < displays.size(); ++receiver) {
    sums.add("due", static_cast<double>(convoy.frame_count()));
    for (int64_t frame = 0; frame < convoy.frame_count(); ++frame)
      if (!convoy.passages.contains(frame)) sums.add("unsent");
    int64_t last = -1;
    std::set<int64_t> in_time;
    Duration oldest{};
    for (const Sighting& sighting : displays[receiver].finish()) {
      const RunTime shown = sighting.begun - convoy.zero;
      const int64_t newest = convoy.newest_frame(shown);
      const int64_t frame = newest - (first_tick + newest - sighting.tick_told) % Film::kTicksTold;
      if (frame < 0 || frame >= convoy.frame_count()) continue;
      if (frame <= std::exchange(last, frame) || !convoy.passages.contains(frame)) {
        sums.add("misplaced");
      } else if (shown - convoy.capture(frame) > kFrameDeadline) {
        sums.add("late");
      } else {
        sums.add("shown");
        in_time.insert(frame);
        oldest = std::max(oldest, shown - convoy.capture(frame));
        if (sighting.at - convoy.zero - convoy.capture(frame) > kFrameDeadline) sums.add("ended_late");
        sums.add("pipe_ms", to_ms(sighting.at - sighting.begun));
        film.expose(first_tick + frame, original.data());
        sums.add("psnr_db", psnr_db(sample_of(film, original.data()), sighting.sample));
        add_stages(convoy, receiver, frame, shown, sums);
      }
    }
    sums.add("oldest_ms", to_ms(oldest));
    for (int64_t frame = 0; frame < convoy.frame_count(); ++frame)
      if (!in_time.contains(frame)) sums.add("missed " + why_missed(convoy, receiver, frame));
  }
  return sums.json();
}

}  // namespace sidelink::bench
