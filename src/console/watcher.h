// Keeps the console's picture of the fleet. No page's request waits for a relay, and ten open pages cost the
// relays what one does.
//
//   one thread   asks each relay for its status every 10 s, and for the settings when those change
//   another      reads the month, and then rests for as long as the relays' CPU time for that demands
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "console/month.h"

namespace sidelink::console {

inline constexpr std::chrono::seconds kPollEvery = 10s;

struct Moment {
  WallTime at{};
  uint64_t cars = 0;
  uint64_t frames_due = 0;
  uint64_t frames_missed = 0;
};

// What it points to never changes.
struct Picture {
  struct Sites {
    WallTime as_of{};
    std::vector<SiteReport> reports;
    std::map<SiteId, std::deque<Moment>> history;  // of the last hour
  };

  WallTime now{};                      // by most relays' clocks
  std::shared_ptr<const Sites> sites;  // none until the first answers have come, and likewise the month
  std::shared_ptr<const Month> month;
  std::shared_ptr<const Settings> settings = std::make_shared<const Settings>();
  std::string settings_error;
  std::string month_error;  // of the last reading
  WallTime month_due{};     // when the next begins
};

// The CPU time that readings have cost the relays. It is paid off by half a percent of their work as that is
// done, since a rest that was fixed in a busy moment would be too short.
class ReadingDebt {
 public:
  void add(const std::vector<SiteReport>& before, const std::vector<SiteReport>& after);
  void pay(const std::vector<SiteReport>& reports, Duration since_last);
  std::chrono::seconds rest() const;  // if they go on working as they last did

 private:
  double cpu_s_ = 0;
  double cores_ = 0;
};

class Watcher {
 public:
  explicit Watcher(const Sources& sources) : sources_(sources), month_source_(sources) {}

  void start();
  Picture picture() const;

  // One round of each thread's work.
  void poll_relays();
  void read_month();

 private:
  void follow_settings(const std::vector<SiteReport>& reports);

  const Sources& sources_;
  MonthSource month_source_;
  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  Picture picture_;
  std::chrono::seconds clock_error_{};
  uint64_t settings_tried_ = 0;  // the digest of those that the last reading went by
  ReadingDebt debt_;
  std::chrono::steady_clock::time_point polled_ = std::chrono::steady_clock::now();
  std::jthread poller_;
  std::jthread reader_;
};

}  // namespace sidelink::console
