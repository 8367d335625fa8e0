// Runs one convoy of a scenario through one peer, in real time, and prints its counts as JSON. compare.py
// runs many of these side by side.
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/number.h"
#include "lab/scenario/file.h"
#include "node/io/clock.h"
#include "peers/stream.h"

namespace sidelink::bench {
namespace {

constexpr Duration kSetUpTime = 3s;

struct Options {
  std::string scenario;
  lab::Overrides overrides;
  uint32_t convoy = 0;
  std::string peer;
  RoutePolicy policy;
  std::vector<std::string> settings;
};

Result<Tuning> parse_tuning(const std::vector<std::string>& settings) {
  Tuning tuning;
  for (const std::string& setting : settings) {
    const size_t equals = setting.find('=');
    const std::optional<int> value = parse_number<int>(std::string_view(setting).substr(equals + 1));
    if (equals == std::string::npos || !value) return fail("--set {}: expected NAME=NUMBER", setting);
    tuning[setting.substr(0, equals)] = *value;
  }
  return tuning;
}

Result<nlohmann::json> measure(const Options& options) {
  const Result<Tuning> tuning = parse_tuning(options.settings);
  if (!tuning) return fail(tuning.error());
  const auto scenario = lab::load_scenario(options.scenario, options.overrides);
  if (!scenario) return fail(scenario.error());
  if (options.convoy >= scenario->convoy_count()) return fail("there is no convoy {}", options.convoy);
  const lab::ConvoyPlan plan = lab::plan_convoy(*scenario, options.convoy);
  const lab::Group& group = scenario->groups[plan.group];
  if (group.cars != group.receivers + 1 || group.video.keyframe_every != 0 || !group.video.file.empty())
    return fail("the peers carry generated frames that stand alone, from one sender a convoy");

  const Instant zero = node::system_now() + kSetUpTime;
  Stream stream(*scenario, plan, zero);
  Route route(*scenario, plan, options.policy);
  Road road(route, zero);
  const auto start = options.peer == "srt" ? start_srt : start_gstreamer;
  std::vector<std::unique_ptr<Peer>> sessions;
  for (uint32_t receiver = 0; receiver < group.receivers; ++receiver) {
    auto session = start(road, receiver, options.policy, *tuning,
                         [&stream, receiver](ByteView payload) { stream.deliver(receiver, payload); });
    if (!session) return fail(session.error());
    sessions.push_back(std::move(*session));
  }
  if (const auto played = stream.play(sessions); !played) return fail(played.error());
  road.stop();
  sessions.clear();

  nlohmann::json counts = stream.score(route);
  counts["datagrams"] = road.lags().size();
  counts["datagrams_lagging"] = std::ranges::count_if(road.lags(), [](Duration lag) { return lag > 1ms; });
  return counts;
}

}  // namespace
}  // namespace sidelink::bench

int main(int argc, char** argv) {
  sidelink::bench::Options options;
  CLI::App app("One stream of GStreamer or SRT through sidelink's emulated links.");
  app.add_option("scenario", options.scenario)->required();
  app.add_option("--peer", options.peer)->required()->check(CLI::IsMember({"gstreamer", "srt"}));
  app.add_option("--convoy", options.convoy);
  app.add_option("--seed", options.overrides.seed);
  app.add_option("--duration", options.overrides.duration_s);
  app.add_option("--budget-percent", options.policy.cap_percent);
  app.add_flag("--requests-over-cellular", options.policy.control_on_cellular);
  app.add_flag("--direct-resend", options.policy.resend_direct);
  app.add_option("--set", options.settings, "NAME=NUMBER: one of the peer's settings");
  CLI11_PARSE(app, argc, argv);

  prctl(PR_SET_TIMERSLACK, 1000);  // the peers' threads inherit it
  const auto counts = sidelink::bench::measure(options);
  if (!counts) {
    fmt::print(stderr, "peer_stream: {}\n", counts.error().message);
    return 2;
  }
  fmt::print("{}\n", counts->dump());
}
