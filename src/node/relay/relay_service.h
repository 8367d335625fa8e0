// A whole relay, from its config file: socket, store, ledger queries and HTTP around a RelayProcess.
// It belongs to the loop's thread.
#pragma once

#include <map>

#include "fleet/inquiry.h"
#include "ledger/service/query_server.h"
#include "node/io/loop_thread.h"
#include "node/io/udp_socket.h"
#include "node/relay/car_census.h"
#include "node/relay/deliveries.h"
#include "node/relay/disk_job.h"
#include "node/relay/errand_runner.h"
#include "node/relay/folder_mark.h"
#include "node/relay/ledger_alarms.h"
#include "node/relay/month_reader.h"
#include "node/relay/recent_counts.h"
#include "node/relay/relay_config.h"
#include "node/relay/relay_process.h"
#include "node/relay/relay_status.h"
#include "node/service/clock_monitor.h"
#include "node/service/file_watch.h"
#include "node/service/http_server.h"
#include "node/service/metrics.h"
#include "node/service/version_monitor.h"

namespace sidelink::node {

class CheckedCars;

class RelayService {
 public:
  // The loop must outlive the service, and not run again once the service is gone.
  static Result<std::unique_ptr<RelayService>> open(EventLoop& loop, RelayConfig config,
                                                    RelayMachine machine = {});

  ~RelayService();

  // Reads the city file and the identity again, off the loop, and logs the outcome. On an error the old ones
  // stay in use, with any new revocations. A relay does this by itself when one of its files has changed.
  void reload();
  void stop(std::function<void(RelayProcess::Counts)> done) { process_->stop(std::move(done)); }
  // For when that is done and the loop has stopped. It closes the ledger's file, after all that uses it, and
  // names each thing before it waits for it. Couriers and reloads are not among those.
  void close(const std::function<void(const char* what)>& awaits);

  std::string describe() const;
  const RelayProcess& process() const { return *process_; }

 private:
  struct Sample {
    Instant at;
    uint64_t datagrams = 0;
    uint64_t store_failures = 0;
    std::vector<Duration> work;  // of each thread
    Histogram hold;
  };

  RelayService(EventLoop& loop, RelayConfig config, RelayMachine machine, MemberFiles member_files,
               FileWatch file_watch);
  Result<> check_listed(const MemberFiles& member_files) const;
  Result<> start_core();
  Result<std::unique_ptr<Workers>> open_workers();
  void catch_up_on_records();
  Result<> start_servers();
  Result<> adopt(const MemberFiles& member_files);
  void finish_reload(const Result<MemberFiles>& loaded, const std::shared_ptr<const wire::City>& if_refused);
  void take_records(const std::shared_ptr<const wire::City>& city);
  void start_deliveries(const fleet::Editions& stored);
  Result<> use_delivery(const Delivered& news, const Result<wire::City>& own_file);
  void take_delivered_records(const wire::City& other);
  const wire::Site& site() const { return *member_files_.city->find_relay(site_); }
  bool is_listed_with_own_key() const;
  std::vector<relay::Twins> twins() const { return process_->core().relay().twins(clock_.now()); }

  // In relay_chores.cpp.
  Instant review_alarms();
  void follow_month();
  void load_checked_cars();
  void keep_city_in_use();
  DiskJob::Work keep_admissions();
  DiskJob::Work renew_mark();
  DiskJob::Work look_for_open_days();
  DiskJob::Work count_cars();
  DiskJob::Work look_at_files();

  // In relay_status.cpp.
  Sample sample() const;
  Instant keep_sample();
  Result<> readiness() const;
  RelayStatus status() const;
  Metrics metrics() const;

  EventLoop& loop_;
  const RelayConfig config_;
  const RelayMachine machine_;
  const Clock& clock_ = *machine_.clock;
  const Instant started_ = system_now();
  MemberFiles member_files_;
  const SiteId site_;
  Result<> reloaded_;
  Delivered delivered_;
  bool delivered_during_reload_ = false;
  size_t reloads_asked_ = 0;  // and not finished. One is under way, and the rest need only one more
  std::unique_ptr<fleet::Inquiry> inquiry_;
  std::unique_ptr<UdpSocket> socket_;
  std::optional<FilteredPort> port_;
  std::unique_ptr<ledger::Store> store_;
  std::unique_ptr<RelayProcess> process_;
  std::optional<ErrandRunner> errands_;
  std::array<Sample, 2> samples_;  // the older first
  RecentCounts recent_;
  ClockMonitor clock_monitor_;
  std::map<std::string, VersionMonitor> version_monitors_;  // one for each relay, and one for all cars
  Task sampler_;
  LedgerAlarms alarms_;
  MarkKeeper mark_keeper_;  // on the thread of `data_disk_`
  Task alarm_reviewer_;
  std::optional<std::chrono::sys_days> oldest_open_day_;
  size_t shards_in_doubt_ = 0;
  CarCensus census_;
  bool counted_cars_ = false;
  std::unique_ptr<CheckedCars> checked_cars_;  // on the thread of `data_disk_`
  std::optional<MonthReader> month_;
  std::optional<Deliveries> deliveries_;
  std::unique_ptr<ledger::QueryServer> queries_;
  std::unique_ptr<HttpServer> http_;
  FileWatch file_watch_;  // on the thread of `files_`
  LoopThread files_;      // for reloads, which a data folder that hangs must not hold up
  LoopThread data_disk_;  // for whatever touches that folder
  DiskJob admissions_keeper_;
  DiskJob marker_;
  DiskJob open_day_seeker_;
  DiskJob census_taker_;
  DiskJob file_watcher_;
};

}  // namespace sidelink::node
