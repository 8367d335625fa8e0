#include "console/watcher.h"

#include <malloc.h>

#include "console/diagnosis.h"

namespace sidelink::console {
namespace {

using std::chrono::seconds;
using std::chrono::steady_clock;

constexpr size_t kMomentsKept = 1h / kPollEvery;
constexpr double kShareOfWork = 0.005;
// A relay with next to no cars has the time to spare.
constexpr double kCoresBusyMin = 0.1;

}  // namespace

void ReadingDebt::add(const std::vector<SiteReport>& before, const std::vector<SiteReport>& after) {
  pay(before, {});
  for (const SiteReport& report : after) {
    const auto earlier =
        std::ranges::find(before, report.site.id, [](const auto& each) { return each.site.id; });
    if (report.status && earlier != before.end() && earlier->status)
      cpu_s_ += std::max(0.0, report.status->query_cpu_s - earlier->status->query_cpu_s);
  }
}

void ReadingDebt::pay(const std::vector<SiteReport>& reports, Duration since_last) {
  cores_ = 0;
  for (const node::RelayStatus* status : statuses_of(reports))
    cores_ += std::max(status->cores_busy, kCoresBusyMin);
  cpu_s_ = std::max(0.0, cpu_s_ - kShareOfWork * cores_ * to_seconds(since_last));
}

seconds ReadingDebt::rest() const {
  return seconds(std::llround(cpu_s_ / (kShareOfWork * std::max(cores_, kCoresBusyMin))));
}

void Watcher::start() {
  poller_ = std::jthread([this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto next = steady_clock::now() + kPollEvery;
      poll_relays();
      std::unique_lock lock(mutex_);
      changed_.wait_until(lock, stop, next, [] { return false; });
    }
  });
  reader_ = std::jthread([this](const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return picture_.sites != nullptr; }) && !stop.stop_requested()) {
      lock.unlock();
      read_month();
      malloc_trim(0);  // its many threads have each had an arena
      lock.lock();
      // New settings are rare, and are shown at once.
      changed_.wait(lock, stop, [&, last = picture_.sites] {
        return picture_.settings->digest != settings_tried_ || (picture_.sites != last && debt_.rest() == 0s);
      });
    }
  });
}

Picture Watcher::picture() const {
  const std::scoped_lock lock(mutex_);
  Picture picture = picture_;
  picture.now = sources_.wall() - clock_error_;
  return picture;
}

void Watcher::follow_settings(const std::vector<SiteReport>& reports) {
  std::pair<uint32_t, uint64_t> newest;
  SiteId holder = kNoSite;
  for (const SiteReport& report : reports) {
    if (!report.status || !report.status->editions.contains("settings")) continue;
    if (const auto edition_id = report.status->editions.at("settings"); edition_id > newest) {
      newest = edition_id;
      holder = report.site.id;
    }
  }
  if (newest.first == 0 || newest.second == picture().settings->digest) return;
  Result<Settings> settings = sources_.read_settings(holder).and_then(Settings::of);
  const std::scoped_lock lock(mutex_);
  picture_.settings_error = settings ? "" : settings.error().message;
  if (settings) picture_.settings = std::make_shared<const Settings>(std::move(*settings));
}

void Watcher::poll_relays() {
  const auto sites = std::make_shared<Picture::Sites>();
  const WallTime own = sources_.wall();
  sites->reports = sources_.ask_relays();
  follow_settings(sites->reports);
  std::vector<WallTime> clocks{own};
  for (const node::RelayStatus* status : statuses_of(sites->reports))
    clocks.emplace_back(seconds(status->time_s));
  std::ranges::sort(clocks);
  sites->as_of = clocks_agree(own, clocks[clocks.size() / 2]) ? own : clocks[clocks.size() / 2];
  const std::shared_ptr<const Picture::Sites> last = picture().sites;
  for (const SiteReport& report : sites->reports) {
    std::deque<Moment>& history = sites->history[report.site.id];
    if (last && last->history.contains(report.site.id)) history = last->history.at(report.site.id);
    if (history.size() == kMomentsKept) history.pop_front();
    if (!report.status) continue;
    const Video video = recent_video(*report.status);
    history.push_back({sites->as_of, report.status->cars, video.due, frames_missed(video)});
  }
  const std::scoped_lock lock(mutex_);
  clock_error_ = own - sites->as_of;
  picture_.sites = sites;
  const steady_clock::time_point now = steady_clock::now();
  debt_.pay(sites->reports, std::chrono::duration_cast<Duration>(now - std::exchange(polled_, now)));
  picture_.month_due = sites->as_of + debt_.rest();
  changed_.notify_all();
}

void Watcher::read_month() {
  const Picture old = picture();
  const std::vector<SiteReport> before = sources_.ask_relays();
  Result<Month> month = month_source_.read(old.now, old.settings);
  const std::vector<SiteReport> after = sources_.ask_relays();
  const std::scoped_lock lock(mutex_);
  settings_tried_ = old.settings->digest;
  debt_.add(before, after);
  polled_ = steady_clock::now();
  picture_.month_due = sources_.wall() - clock_error_ + std::max(kPollEvery, debt_.rest());
  picture_.month_error = month ? "" : month.error().message;
  if (month) picture_.month = std::make_shared<const Month>(std::move(*month));
}

}  // namespace sidelink::console
