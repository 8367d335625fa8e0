#include "console/diagnosis.h"

#include <fmt/format.h>

#include <set>

#include "fleet/amounts.h"

namespace sidelink::console {
namespace {

// Of frames missed. The second is that of the alert SiteVideoBad.
constexpr double kFairFrom = 0.05;
constexpr double kBadFrom = 0.15;
// Relays that are cut off from their cars together notice it within this time of each other.
constexpr double kTogetherWithinS = 120;
constexpr double kSessionLastsS = 20;  // after its car has fallen silent
// Fewer streams than this can leave one site's coverage together.
constexpr uint64_t kSiteCutStreamsMin = 3;
constexpr uint64_t kLostFramesMin = 30;

// In the order of kMissCauses.
constexpr std::array<std::pair<const char*, const char*>, kMissCauses.size()> kWordsOfCauses{{
    {"the radio loses more than the cellular cap can repair",
     "Look for interference, switch on `resend` or `adaptive`, or raise `budget_percent`."},
    {"the cell is too slow or too crowded for repairs to come in time",
     "Measure the cell with `sidelink measure-cell`, and take it up with the carrier."},
    {"cars have no working way to a relay", "Check the coverage, the modems and this relay."},
    {"the radio channel is full", "Lower `bitrate_mbps`, or switch on `adaptive`."},
    {"senders' cameras give no pictures, or damaged or old ones", "Read those senders' status."},
    {"repairs are switched off, or have stopped at a monthly limit", "Switch them on, or raise the limit."},
}};

double share(uint64_t part, uint64_t whole) { return static_cast<double>(part) / static_cast<double>(whole); }

Finding judge_video(const Video& video) {
  if (video.due == 0) return {Health::kIdle, "No car here has reported watching in the last half minute."};
  const uint64_t missed = frames_missed(video);
  const double missed_share = share(missed, video.due);
  const std::string figure = fmt::format("{:.1f}% of frames are missed", 100 * missed_share);
  if (missed_share < kFairFrom) return {Health::kGood, fmt::format("Video is good: {}.", figure)};
  const Health health = missed_share < kBadFrom ? Health::kFair : Health::kBad;
  const auto main =
      std::ranges::max_element(kMissCauses, {}, [&](const Cause& each) { return video.*each.count; });
  const uint64_t count = std::min(video.*main->count, missed);
  if (count == 0) return {health, figure + ", and the cars know no cause.", "Look at the worst-served cars."};
  const auto [because, advice] = kWordsOfCauses.at(main - kMissCauses.begin());
  return {health, fmt::format("{}, {:.0f}% of them because {}.", figure, 100 * share(count, missed), because),
          advice};
}

std::vector<Finding> worst_first(std::vector<Finding> findings) {
  std::ranges::stable_sort(findings, std::greater{}, &Finding::health);
  return findings;
}

}  // namespace

const char* name_of(Health health) {
  return std::array{"idle", "good", "unknown", "fair", "bad", "down"}.at(raw(health));
}

Json json_of(const std::vector<Finding>& findings) {
  Json all = Json::array();
  for (const auto& [health, what, advice] : findings)
    all.push_back({{"health", name_of(health)}, {"what", what}, {"advice", advice}});
  return all;
}

Video recent_video(const node::RelayStatus& status) {
  const auto growth = [&](const std::string& name) {
    const auto found = status.recent.growth.find(name);
    return found == status.recent.growth.end() ? 0 : found->second;
  };
  Video video{.due = growth("frames_due"),
              .shown = growth("frames_shown"),
              .rescued = growth("frames_rescued"),
              .stream_bytes = growth("stream_bytes")};
  for (const auto& [name, count] : kMissCauses) video.*count = growth(std::string("frames_missed_") + name);
  return video;
}

std::optional<Finding> find_useless_repairs(std::span<const node::RelayStatus* const> relays) {
  Video video;
  for (const node::RelayStatus* relay : relays) video += recent_video(*relay);
  const uint64_t missed = frames_missed(video);
  const uint64_t lost =
      missed - std::min(missed, video.missed_repairs_off + video.missed_camera + video.missed_full_channel);
  // A cut's frames are reported all at once as it ends. Dropped datagrams give about half of theirs this
  // cause.
  if (5 * video.missed_no_relay > 4 * lost) return {};
  if (lost < kLostFramesMin || 50 * lost <= video.due || lost <= 50 * video.rescued) return {};
  return Finding{
      Health::kBad,
      fmt::format("Repairs rescue next to nothing: {} frames in the last half minute, while {} were lost.",
                  video.rescued, lost),
      "Check whether the cells drop large datagrams, or are slow. If that cannot be mended, switch repairs "
      "off, "
      "since they buy nothing."};
}

std::optional<Finding> find_cut(std::span<const node::RelayStatus* const> relays) {
  double age_s = HUGE_VAL;
  for (const node::RelayStatus* relay : relays) {
    if (relay->cars > 0) return {};
    if (relay->recent.streams_lost + relay->recent.cars_left > 0)
      age_s = std::min(age_s, relay->recent.silence_age_s);
  }
  uint64_t lost = 0;
  uint64_t left = 0;
  for (const node::RelayStatus* relay : relays) {
    // One that has started since may have heard the goodbyes, and forgotten them.
    if (static_cast<double>(relay->uptime_s) < age_s + kSessionLastsS) return {};
    if (relay->recent.silence_age_s > age_s + kTogetherWithinS) continue;
    lost += relay->recent.streams_lost;
    left += relay->recent.cars_left;
  }
  if (lost <= 2 * left) return {};
  return Finding{
      Health::kDown,
      fmt::format("Cellular seems to be cut: the last streams fell silent together about {:.0f} min ago, "
                  "with no goodbye, and no car has been heard since.",
                  std::ceil(age_s / 60)),
      "Check the carrier, and the way from it to the relays."};
}

bool is_heard(SiteId site, std::span<const node::RelayStatus* const> relays) {
  return std::ranges::any_of(relays, [&](const node::RelayStatus* relay) {
    return std::ranges::count(relay->peers_heard, raw(site)) > 0;
  });
}

std::vector<Finding> diagnose_site(const SiteReport& report,
                                   std::span<const node::RelayStatus* const> relays) {
  if (!report.status) {
    const std::string silence = fmt::format("Its relay does not answer: {}.", report.status.error().message);
    if (relays.empty())
      return {{Health::kUnknown, silence, "No other answers either, so check this machine's way to them."}};
    if (is_heard(report.site.id, relays))
      return {{Health::kUnknown, silence + " It is running, since other relays hear it.",
               "Check its machine's load, and the way from here to its query port."}};
    return {{Health::kDown, silence + " No other relay hears it.",
             "Restart it, or check the way to it. Meanwhile its cars use its neighbours."}};
  }
  const node::RelayStatus& status = *report.status;
  std::vector<Finding> findings{judge_video(recent_video(status))};
  if (auto useless = find_useless_repairs(std::array{&status})) findings.push_back(std::move(*useless));
  if (auto cut = find_cut(std::array{&status}); cut && status.recent.streams_lost >= kSiteCutStreamsMin)
    findings.push_back(std::move(*cut));
  if (status.admitted_share < 1)
    findings.push_back({Health::kBad,
                        fmt::format("Its relay is overloaded, and serves {:.0f}% of its streams.",
                                    100 * status.admitted_share),
                        "Give it more cores, or add a site."});
  if (const std::string& trouble = status.trouble.empty() ? report.caveat : status.trouble; !trouble.empty())
    findings.push_back(
        {Health::kFair, fmt::format("Its relay is not ready: {}.", trouble), "Run `sidelink status`."});
  return worst_first(std::move(findings));
}

std::vector<Finding> diagnose_fleet(const std::vector<SiteReport>& reports) {
  const std::vector<const node::RelayStatus*> relays = statuses_of(reports);
  std::vector<Finding> findings;
  if (relays.empty())
    return {{Health::kDown, "No relay answers this console.",
             "Check the way to them, and that the console's key and city file are current."}};
  if (auto cut = find_cut(relays); cut && relays.size() == reports.size())
    findings.push_back(std::move(*cut));
  std::set<uint32_t> twins;
  for (const node::RelayStatus* relay : relays)
    twins.insert(relay->car_twins.begin(), relay->car_twins.end());
  if (auto useless = find_useless_repairs(relays)) findings.push_back(std::move(*useless));
  for (const uint32_t car : twins)
    findings.push_back({Health::kBad, fmt::format("Two cars are using the key of car {}.", car),
                        fmt::format("Run `sidelink revoke car {}`, and enrol each anew.", car)});
  const node::MonthReport* month = newest_month(relays);
  for (const node::MonthReport::Limit& each :
       month ? month->limits : std::vector<node::MonthReport::Limit>()) {
    if (each.spent >= each.limit)
      findings.push_back({Health::kBad,
                          fmt::format("Repairs have stopped for {}, at its monthly limit of {}.", each.name,
                                      fleet::text_of_bytes(static_cast<double>(each.limit))),
                          "Raise `total_limit`, or wait for the next month."});
  }
  return worst_first(std::move(findings));
}

const node::MonthReport* newest_month(std::span<const node::RelayStatus* const> relays) {
  const node::MonthReport* month = nullptr;
  const auto rank = [](const node::MonthReport& each) { return std::pair(each.began_s == 0, each.age_s); };
  for (const node::RelayStatus* relay : relays) {
    if (relay->has_limits && (month == nullptr || rank(relay->month) < rank(*month))) month = &relay->month;
  }
  return month;
}

}  // namespace sidelink::console
