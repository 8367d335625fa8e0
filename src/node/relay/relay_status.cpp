// What a RelayService says of itself: whether it is ready, its status and its metrics.
#include <fmt/format.h>

#include <numeric>

#include "base/version.h"
#include "node/io/usage.h"
#include "node/relay/relay_service.h"
#include "wire/city_file.h"

namespace sidelink::node {
namespace {

constexpr Duration kSampleEvery = 5s;

std::vector<uint16_t> numbers_of(const std::vector<SiteId>& sites) {
  std::vector<uint16_t> numbers(sites.size());
  std::ranges::transform(sites, numbers.begin(), raw<SiteId>);
  return numbers;
}

void add_ledger_metrics(Metrics& out, const ledger::LedgerStatus& ledger) {
  const ledger::Counters& count = ledger.counters;
  out.gauge("ledger_shards", "Shards at home here", ledger.shards);
  out.gauge("ledger_shards_caught_up", "Shards for which this relay votes and answers",
            ledger.shards_caught_up);
  out.gauge("ledger_shards_voting_early", "Shards for which it votes while it fetches their closed days",
            ledger.shards_voting_early);
  out.gauge("ledger_peers", "The other homes of its shards", ledger.peers);
  out.gauge("ledger_peers_reachable", "Those of them that it reaches", ledger.peers_reachable);
  out.gauge("ledger_entries_waiting", "Entries accepted and not yet saved", ledger.entries_waiting);
  out.gauge("ledger_shards_stalled", "Shards in which those have found no majority for 2 s",
            ledger.shards_stalled);
  out.gauge("ledger_moving", "Whether shards have yet to move to it or from it", ledger.moving);
  out.counter("ledger_shards_moved", "Shards that it has given other homes", count.shards_moved);
  out.counter("ledger_entries_saved", "Entries synced by a majority", count.entries_saved);
  out.counter("ledger_entries_expired", "Entries that found no majority in time", count.entries_expired);
  out.counter("ledger_writes_repeated", "Writes sent again for lack of a vote", count.writes_repeated);
  out.counter("ledger_entries_refused", "Entries refused because too many were waiting",
              count.entries_refused);
  out.counter("ledger_votes_superseded", "Majorities set aside because a voter restarted",
              count.votes_superseded);
  out.counter("ledger_writes_shed", "Writes dropped because the disk was behind", count.writes_shed);
  out.counter("ledger_store_failures", "Jobs that the disk failed", count.store_failures);
  out.counter("ledger_files_lost", "Times that its file was damaged, or changed under it", count.files_lost);
  out.counter("ledger_superseded", "Times that it learnt that another process had run as this site",
              count.superseded);
  out.gauge("ledger_sites_missing", "Sites without which it cannot catch up", ledger.missing.size());
  out.counter("ledger_rows_copied", "Rows fetched from other homes", count.rows_copied);
  out.counter("ledger_pulls_abandoned", "Copies broken off by the other home", count.pulls_abandoned);
  out.counter("ledger_messages_malformed", "Unreadable messages from other homes", count.messages_malformed);
  out.counter("ledger_messages_foreign", "Messages from a relay of another ledger", count.messages_foreign);
}

}  // namespace

RelayService::Sample RelayService::sample() const {
  const Traffic traffic = process_->traffic();
  return {system_now(), traffic.port.datagrams_in + traffic.port.datagrams_out,
          process_->core().ledger_status().counters.store_failures, traffic.work, traffic.hold};
}

Instant RelayService::keep_sample() {
  samples_[0] = std::exchange(samples_[1], sample());
  recent_.note(samples_[1].at, process_->traffic().counters);
  return samples_[1].at + kSampleEvery;
}

Result<> RelayService::readiness() const {
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  if (process_->stopping()) return fail("handing its cars over");
  if (!socket_->bind_error().empty()) return fail("it has no socket: {}", socket_->bind_error());
  if (const Result<> open = process_->workers_have_sockets(); !open)
    return fail("its workers have no sockets: {}", open.error().message);
  if (!is_listed_with_own_key())
    return fail("its city file names another key for it; run `sidelink apply`, or copy the newest");
  const wire::Credential& own = member_files_.identity.credential;
  if (!member_files_.city->trust.still_valid(own, own.expiry) && member_files_.city->trust.once_issued(own))
    return fail("the fleet key that signed its credential is retired; run `sidelink apply`, or copy {}",
                wire::kCredentialListName);
  if (!member_files_.city->trust.still_valid(own, clock_.wall()))
    return fail("its credential has expired, by a clock that reads {}", text_of(clock_.wall()));
  if (Result<> timely = store_->timely(); !timely) return timely;
  if (store_->damaged()) return fail("its ledger.db is damaged");
  if (ledger.counters.store_failures > samples_[0].store_failures) return fail("its disk is failing");
  if (!ledger.missing.empty())
    return fail("it cannot catch up without site {}", fmt::join(numbers_of(ledger.missing), " and site "));
  if (ledger.peers > 0 && ledger.peers_reachable == 0) return fail("it reaches no other relay");
  if (ledger.shards_voting_early > 0)
    return fail("catching up; it votes in {} of {} shards, and is fetching closed days",
                ledger.shards_caught_up + ledger.shards_voting_early, ledger.shards);
  if (!ledger.ready()) return fail("catching up");
  if (const std::vector<ledger::DayLabel> files = store_->lacking_files(); !files.empty())
    return fail("it lacks {} of its closed days' files, such as one of {}", files.size(),
                ledger::to_string(files.front().day()));
  if (ledger.shards_stalled > 0)
    return fail("its cars' bytes cannot be saved in {} shards, whose homes make no majority",
                ledger.shards_stalled);
  return {};
}

RelayStatus RelayService::status() const {
  const relay::Load load = process_->load();
  const Sample now = sample();
  const Sample& before = samples_[0];
  const double seconds = std::max(to_seconds(now.at - before.at), 1e-3);
  Duration busiest{};
  for (size_t thread = 0; thread < now.work.size(); ++thread)
    busiest = std::max(busiest, now.work[thread] - before.work[thread]);
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  const Result<> ready = readiness();
  std::map<uint16_t, std::string> twinned;
  for (const relay::Twins& pair : twins()) twinned[raw(pair.site)] = node::describe(pair);
  return {.trouble = ready ? clock_monitor_.trouble() : ready.error().message,
          .version = to_string(this_version()),
          .cars_by_version = census_.by_version,
          .cars_expiring = census_.expiring,
          .cars_by_settings = census_.by_settings,
          .settings_rank = deliveries_->settings_rank(),
          .editions = deliveries_->edition_ids(),
          .cars_counted = counted_cars_,
          .city_version = member_files_.city->version,
          .city_digest = fmt::format("{:016x}", wire::digest_of(*member_files_.city)),
          .city_records = static_cast<uint32_t>(member_files_.city->trust.record_count()),
          .reload_error = reloaded_ ? "" : reloaded_.error().message,
          .uptime_s = static_cast<uint64_t>(to_seconds(now.at - started_)),
          .time_s = clock_.wall().time_since_epoch() / 1s,
          .cars = load.cars,
          .streams = load.streams,
          .peers = ledger.peers,
          .peers_reachable = ledger.peers_reachable,
          .peers_heard = numbers_of(ledger.peers_heard),
          .shards = ledger.shards,
          .shards_caught_up = ledger.shards_caught_up,
          .entries_waiting = ledger.entries_waiting,
          .moving = ledger.moving,
          .disk_failing = ledger.counters.store_failures > before.store_failures || !store_->timely(),
          .file_damaged = store_->damaged(),
          .day_files_lacking = store_->lacking_files().size(),
          .shards_without_majority = ledger.shards_without_majority,
          .missing = numbers_of(ledger.missing),
          .past_cover = ledger.past_cover,
          .shards_stranded = ledger.shards_stranded,
          .twins = std::move(twinned),
          .has_limits = month_->is_needed(),
          .month = month_->report().value_or(MonthReport()),
          .car_twins = process_->core().relay().car_twins(clock_.now()),
          .datagrams_per_s = static_cast<double>(now.datagrams - before.datagrams) / seconds,
          .cpu_share = to_seconds(busiest) / seconds,
          .hold_ms_p99 = to_ms(now.hold.since(before.hold).quantile(0.99)),
          .resident_bytes = resident_bytes(),
          .recent = recent_.at(now.at, process_->traffic().counters),
          .admitted_share = load.open_share,
          .cores_busy = to_seconds(std::reduce(now.work.begin(), now.work.end()) -
                                   std::reduce(before.work.begin(), before.work.end())) /
                        seconds,
          .query_cpu_s = queries_ ? to_seconds(queries_->cpu_time()) : 0};
}

Metrics RelayService::metrics() const {
  const relay::Load load = process_->load();
  const Traffic traffic = process_->traffic();
  Metrics out("sidelink_relay_");
  out.catalogue(traffic.counters);
  out.port("all", traffic.port);
  out.counter("xdp_datagrams", "Datagrams in and out that passed the IP stack by",
              traffic.port.datagrams_by_xdp);
  out.member_files(member_files_, reloaded_.has_value());
  clock_monitor_.add_metrics(out);
  census_.add_metrics(out);
  deliveries_->add_metrics(out);
  month_->add_metrics(out);
  const char* twinned = "Whether two cars have used this car's key within an hour";
  const std::vector<uint32_t> car_twins = process_->core().relay().car_twins(clock_.now());
  if (car_twins.empty()) out.gauge("car_twins", twinned, 0);
  for (const uint32_t car : car_twins) out.gauge("car_twins", twinned, 1, {{"car", std::to_string(car)}});
  out.histogram("hold_seconds", "From a datagram's arrival to the send that it caused", traffic.hold);
  out.gauge("workers", "Threads that serve cars, beside the ledger's", traffic.work.size() - 1);
  for (size_t thread = 0; thread < traffic.work.size(); ++thread)
    out.counter("work_seconds", "Time spent working, and not waiting. Thread 0 has the ledger",
                to_seconds(traffic.work[thread]), {{"thread", std::to_string(thread)}});
  out.gauge("ready", "Whether /ready says so", readiness().has_value());
  out.gauge("cars", "Cars attached", load.cars);
  out.gauge("streams", "Streams with a car attached", load.streams);
  out.gauge("streams_admitted_ratio", "The share of streams that its fullest thread does not shed",
            load.open_share);
  out.gauge("cache_bytes", "Packets held for other receivers", load.cache_bytes);
  out.gauge("cell_room_ratio", "The share of large repairs that the fullest cell has room for", load.room);
  out.gauge("sites_with_twins", "Other sites of which it hears two processes", twins().size());
  for (const relay::Twins& pair : twins())
    out.gauge("twins", "Two live relays have this site's identity", 1,
              {{"site", std::to_string(raw(pair.site))}});
  out.gauge("ledger_oldest_open_day_timestamp_seconds", "When the oldest day that is not closed began",
            to_seconds(oldest_open_day_.value_or(std::chrono::floor<std::chrono::days>(clock_.wall()))
                           .time_since_epoch()));
  const char* wanted = "Cars whose late entries wait for this day's archive to be restored";
  if (alarms_.archives_wanted().empty()) out.gauge("ledger_archive_wanted", wanted, 0);
  for (const auto& [day, cars] : alarms_.archives_wanted())
    out.gauge("ledger_archive_wanted", wanted, cars.size(), {{"day", ledger::to_string(day)}});
  out.gauge("ledger_shards_in_doubt", "Shards with a loss whose last day has yet to be named",
            shards_in_doubt_);
  out.gauge("ledger_disk_stuck", "Whether a write to its disk has gone on for over 5 s", !store_->timely());
  out.counter("ledger_fetched_bytes", "Bytes fetched in bulk from other homes", errands_->bytes_fetched());
  add_ledger_metrics(out, process_->core().ledger_status());
  return out;
}

}  // namespace sidelink::node
