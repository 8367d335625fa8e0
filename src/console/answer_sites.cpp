// What the relays say now.
#include <fmt/format.h>

#include "console/answers.h"
#include "console/diagnosis.h"

namespace sidelink::console {
namespace {

constexpr uint64_t kFramesEnough = 300;  // ten seconds of one view
constexpr std::chrono::seconds kOldAfter = 3 * kPollEvery;

// Relays count frames only.
Json frame_figures(const Video& video) {
  const Json all = video_figures(video);
  Json figures;
  for (const char* key :
       {"frames_due", "frames_missed", "missed_share", "frames_rescued", "main_cause", "main_cause_share"})
    figures[key] = all.at(key);
  for (const auto& [name, count] : kMissCauses) figures["missed_by_cause"][name] = video.*count;
  return figures;
}

Sureness sureness_of_sites(const Picture& picture) {
  Sureness sureness{picture.sites->as_of};
  if (picture.now - sureness.as_of > kOldAfter)
    sureness.doubts.emplace_back("The relays were last asked a while ago.");
  return sureness;
}

Json row_of(const Picture& picture, const SiteReport& report) {
  const wire::Site& site = report.site;
  const node::RelayStatus status = report.status.value_or(node::RelayStatus());
  const auto known = [&](const auto& value) { return report.status ? Json(value) : Json(); };
  const std::vector<Finding> findings = diagnose_site(report, statuses_of(picture.sites->reports));
  const Video video = recent_video(status);
  Sureness sureness = sureness_of_sites(picture);
  if (!report.status) sureness.doubts.emplace_back("Its relay does not answer.");
  if (video.due > 0 && video.due < kFramesEnough)
    sureness.doubts.push_back(fmt::format("Only {} frames were due.", video.due));
  Json row{{"site", raw(site.id)},
           {"name", name_of_site(picture, site.id)},
           {"metro", site.metro},
           {"latitude", site.position ? Json(site.position->latitude) : Json()},
           {"longitude", site.position ? Json(site.position->longitude) : Json()},
           {"health", name_of(findings.front().health)},
           {"why", findings.front().what},
           {"cars", known(status.cars)},
           {"streams", known(status.streams)},
           {"cpu_share", known(status.cpu_share)},
           {"hold_ms_p99", known(status.hold_ms_p99)},
           {"release", known(status.version)}};
  row = joined(joined(row, frame_figures(video)), sureness.json());
  row["detail"] = {{"findings", json_of(findings)}, {"neighbours", site.neighbours}};
  return row;
}

}  // namespace

Json name_of_site(const Picture& picture, SiteId site) {
  if (site == kNoSite) return {};
  for (const SiteReport& report : picture.sites->reports) {
    if (report.site.id == site && !report.site.name.empty()) return report.site.name;
  }
  return fmt::format("Site {}", raw(site));
}

Answer answer_sites(const Asked& asked) {
  if (const Result<> read = asked.query.finish(); !read) return bad_request(read.error());
  const std::vector<SiteReport>& reports = asked.picture.sites->reports;
  Json rows = Json::array();
  for (const SiteReport& report : reports) rows.push_back(row_of(asked.picture, report));
  Video video;
  const std::vector<const node::RelayStatus*> relays = statuses_of(reports);
  for (const node::RelayStatus* relay : relays) {
    video += recent_video(*relay);
  }
  Sureness sureness = sureness_of_sites(asked.picture);
  if (relays.size() < reports.size())
    sureness.doubts.push_back(fmt::format("Of {} relays, {} answered.", reports.size(), relays.size()));
  return joined(sureness.json(), {{"findings", json_of(diagnose_fleet(reports))},
                                  {"total", frame_figures(video)},
                                  {"rows", std::move(rows)}});
}

Answer answer_site(const Asked& asked) {
  if (const Result<> read = asked.query.finish(); !read) return bad_request(read.error());
  const Picture::Sites& sites = *asked.picture.sites;
  const auto report = std::ranges::find(sites.reports, asked.number,
                                        [](const auto& each) -> uint32_t { return raw(each.site.id); });
  if (report == sites.reports.end())
    return refusal(404, fmt::format("the city has no site {}", asked.number));
  Json history = Json::array();
  for (const auto& [at, cars, due, missed] : sites.history.at(report->site.id))
    history.push_back({{"at", text_of(at)}, {"cars", cars}, {"frames_due", due}, {"frames_missed", missed}});
  return joined(row_of(asked.picture, *report), {{"history", std::move(history)}});
}

}  // namespace sidelink::console
