#include "lab/demo/director.h"

#include "car/sending/budget.h"
#include "lab/demo/ledger_view.h"
#include "node/io/ask.h"

namespace sidelink::lab::demo {
namespace {

struct Stop {
  RunTime at;
  const char* button;
};
// So that the video shows each fault with nobody at the buttons.
constexpr std::array kTour{Stop{2s, "jam"}, Stop{6s, "handoff"}, Stop{9s, "kill"}, Stop{16s, "burst"}};

constexpr Duration kJamLasts = 2s;
constexpr double kJamLevel = 0.05;
constexpr Duration kBurstLasts = 2s;
constexpr double kBurstLevel = 0.9;
constexpr Duration kDeathLasts = 5s;

// A handoff lasts until the last car has followed, which takes about this long.
constexpr Duration kHandoffLasts = 1500ms;

constexpr Duration kEndNotice = 900ms;  // cut_short() rounds up to a whole second
constexpr Duration kPressPatience = 1s;
constexpr Duration kDoubleClick = 700ms;
constexpr size_t kSpendKept = 1min / run::kReportEvery;
constexpr size_t kFaultsKept = 50;

const char* name_of(run::RelayState state) {
  constexpr std::array kNames{"down", "starting", "paused", "running"};
  return kNames.at(static_cast<size_t>(state));
}

void append(nlohmann::json& list, nlohmann::json item, size_t kept) {
  if (list.size() == kept) list.erase(0);
  list.push_back(std::move(item));
}

}  // namespace

Director::Director(node::EventLoop& loop, run::Supervisor& run, const Scenario& scenario,
                   const Settings& settings, LivePage& page)
    : run_(run),
      scenario_(scenario),
      page_(page),
      unwatched_end_(std::chrono::seconds(settings.duration_s)),
      ledger_view_(start_ledger_view(run.product(), page)),
      task_(loop, [this] { return cycle(); }) {
  page_.set_buttons([this, &loop](const std::string& button) {
    return node::ask(loop, kPressPatience, [this, button] { return press_once(button); })
        .value_or(fail("the run did not answer"));
  });
}

Director::~Director() { page_.set_buttons({}); }

Instant Director::cycle() {
  run::Progress progress = run_.progress();
  if (const RunTime now = progress.now.value_or(0s); now > 0s && now < progress.end) {
    // A stop is refused if a visitor has just done the same, or the run is about to end. That is no harm.
    if (tour_next_ < kTour.size() && now >= kTour[tour_next_].at)
      std::ignore = press(kTour[tour_next_++].button);
    if (now >= unwatched_end_ - kEndNotice && !page_.watched()) std::ignore = finish();
    note_spend({now, progress.cars});
  }
  // The relays are about to be shut down, which is no fault of theirs.
  if (progress.now >= progress.end) ledger_view_.request_stop();
  show(std::move(progress));
  return node::system_now() + run::kReportEvery;
}

// The second half of a double click would kill the next relay too.
Result<> Director::press_once(const std::string& button) {
  const Instant now = node::system_now();
  if (button == pressed_ && now - pressed_at_ < kDoubleClick) return {};
  return press(button).map([&] {
    pressed_ = button;
    pressed_at_ = now;
  });
}

Result<> Director::press(const std::string& button) {
  if (button == "jam") return black_out(kJamLasts, kJamLevel);
  if (button == "burst") return black_out(kBurstLasts, kBurstLevel);
  if (button == "handoff") return hand_off();
  if (button == "kill") return kill_relay();
  if (button == "finish") return finish();
  return fail("there is no button {}", button);
}

// Every tab learns of it from the state, which says so before the press is answered.
Result<> Director::finish() {
  return run_.cut_short().map([this] { page_.show("finishing", true); });
}

// Blacks out the links of the cars that are shown. It does so at every site, because the convoy may be
// between two.
Result<> Director::black_out(Duration span, double level) {
  for (uint32_t site = 0; site < scenario_.city.sites; ++site)
    if (Result<> begun =
            run_.black_out(static_cast<SiteId>(site), span, level, raw(kReceiverShown) - raw(kSender));
        !begun)
      return begun;
  note(fmt::format("direct link loses {:.0f}%", 100 * level), span);
  return {};
}

Result<> Director::hand_off() {
  const auto next = static_cast<SiteId>((raw(site_) + 1) % scenario_.city.sites);
  for (uint32_t convoy = 0; convoy < scenario_.convoy_count(); ++convoy)
    if (Result<> moved = run_.hand_off(convoy, next); !moved) return moved;
  site_ = next;
  note("handoff", kHandoffLasts);
  return {};
}

// The convoy's own. If that is dead already, the one that took the most of its cars.
Result<> Director::kill_relay() {
  const run::RelayView victim =
      std::ranges::max(run_.progress().sites, {}, [this](const run::RelayView& relay) {
        return std::tuple(relay.state == run::RelayState::kRunning, relay.site == site_, relay.cars);
      });
  if (victim.state != run::RelayState::kRunning) return fail("no relay is running");
  return run_.kill_relay(victim.site, kDeathLasts).map([&] {
    note(fmt::format("relay {} is killed", raw(victim.site)), kDeathLasts);
  });
}

// `what` is in the words of the report.
void Director::note(std::string what, Duration span) {
  const RunTime now = run_.progress().now.value_or(0s);
  append(faults_, {{"what", std::move(what)}, {"at_s", to_seconds(now)}, {"until_s", to_seconds(now + span)}},
         kFaultsKept);
}

// Each of the two convoys has one stream, and the cap is each stream's own.
void Director::note_spend(Spend spend) {
  const RunTime now = spend.at;
  window_.push_back(std::move(spend));
  while (window_.size() > 2 && window_[1].at <= now - car::kBudgetWindow) window_.pop_front();
  const auto bytes = [&](uint32_t group, const char* counter) {
    const std::string name = run::name_in_group(group, counter);
    return window_.back().counts[name] - window_.front().counts[name];
  };
  const auto share = [&](uint32_t group) {
    return static_cast<double>(bytes(group, "cellular_bytes")) /
           static_cast<double>(std::max<uint64_t>(bytes(group, "stream_bytes"), 1));
  };
  uint32_t worst = 0;
  for (uint32_t group = 1; group < kCornerConvoy; ++group)
    if (share(group) > share(worst)) worst = group;
  append(spend_,
         {{"at_s", to_seconds(now)},
          {"stream_bytes", bytes(worst, "stream_bytes")},
          {"cellular_bytes", bytes(worst, "cellular_bytes")}},
         kSpendKept);
}

void Director::show(run::Progress progress) {
  nlohmann::json relays = nlohmann::json::array();
  for (const run::RelayView& relay : progress.sites)
    relays.push_back({{"site", relay.site}, {"state", name_of(relay.state)}, {"cars", relay.cars}});
  page_.show("run", {{"now_s", to_seconds(progress.now.value_or(0s))},
                     {"end_s", to_seconds(progress.end)},
                     {"cap", scenario_.policy.budget_percent / 100},
                     {"site", site_},
                     {"lag_ms", to_ms(progress.lag_p99)},
                     {"relays", relays},
                     {"repairs", progress.relays["repairs"]},
                     {"spend", spend_},
                     {"faults", faults_}});
}

}  // namespace sidelink::lab::demo
