// What a RelayService does now and then: it raises alarms, and keeps and reads its data folder.
#include <spdlog/spdlog.h>

#include "ledger/query/losses.h"
#include "ledger/query/read.h"
#include "node/relay/answered_file.h"
#include "node/relay/checked_cars.h"
#include "node/relay/relay_service.h"

namespace sidelink::node {
namespace {

constexpr Duration kAlarmsEvery = 1s;

Result<size_t> shards_in_doubt(const ledger::AskSite& own) {
  const ledger::Layout& lone = ledger::lone_layout();
  size_t count = 0;
  const auto read = [&](ledger::Shard shard) { return read_losses(lone, shard, own); };
  const auto note = [&](const ledger::Losses& losses) { count += losses.await_a_last_day(lone) ? 1 : 0; };
  return ledger::gather_shards({}, 1, read, note).map([&] { return count; });
}

}  // namespace

void RelayService::follow_month() {
  if (!month_->is_needed()) return;
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  month_->follow({member_files_, process_->core().layout(),
                  process_->core().relay().agreed_time(clock_.now()),
                  ledger.ready() && ledger.shards_without_majority == 0});
}

Instant RelayService::review_alarms() {
  follow_month();
  (void)store_->timely();  // which logs a disk that hangs
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  alarms_.review(site_, ledger, twins());
  const Instant now = clock_.now();
  const relay::Relay& relay = process_->core().relay();
  clock_monitor_.look(clock_.wall(), relay.clock_error(now), member_files_.identity.credential,
                      member_files_.city->trust, now);
  const auto counters = process_->traffic().counters;
  clock_monitor_.look_at_cars(counters[relay::Counter::kCarClocksWrong], relay.car_with_wrong_clock(), now);
  for (const Address& old : process_->take_old_version_senders()) {
    const auto site = std::ranges::find(member_files_.city->sites, old, &wire::Site::address);
    const std::string who =
        site == member_files_.city->sites.end() ? "a car" : fmt::format("relay {}", raw(site->id));
    version_monitors_[who].look(counters[relay::Counter::kOldVersion], who + " at " + to_string(old), now);
  }
  return system_now() + kAlarmsEvery;
}

void RelayService::load_checked_cars() {
  checked_cars_ = std::make_unique<CheckedCars>(config_.member.data, process_->core().relay().commons());
  data_disk_.loop().post([this, files = member_files_, now = clock_.wall()] {
    if (const size_t cars = checked_cars_->load(files.identity, files.city->trust, now); cars > 0)
      spdlog::info("{} cars' keys were checked in earlier runs", cars);
  });
}

// No answer waits for this. A failure costs only what a lost disk would, and the ledger tells of a bad disk.
DiskJob::Work RelayService::keep_admissions() {
  return [this, names = process_->take_undated_answered(), files = member_files_] {
    if (!names.empty()) std::ignore = add_answered(config_.member.data, names);
    std::ignore = checked_cars_->save(files.identity, files.city->trust);
  };
}

void RelayService::keep_city_in_use() {
  data_disk_.loop().post([this, files = member_files_] {
    keep_city(config_.member, *files.city);
    note_signed_city(config_.member.data, files);
  });
}

DiskJob::Work RelayService::renew_mark() {
  const ledger::LedgerStatus ledger = process_->core().ledger_status();
  if (!ledger.ready()) return {};
  return [this, file = ledger.counters.files_lost, commits = store_->commits()] {
    mark_keeper_.renew(config_.member.data, file, commits);
  };
}

DiskJob::Work RelayService::look_for_open_days() {
  return [this, shards = process_->core().layout().shards_of(site_)] {
    const auto day = ledger::oldest_open_day(*store_, shards);
    const auto archives = ledger::read_archives_wanted(ledger::lone_layout(), {}, ask_store(*store_, shards));
    loop_.post([this, day, archives, in_doubt = shards_in_doubt(ask_store(*store_, shards))] {
      shards_in_doubt_ = in_doubt.value_or(shards_in_doubt_);
      oldest_open_day_ = day.value_or(std::nullopt);
      if (archives) alarms_.review(*archives);
    });
  };
}

DiskJob::Work RelayService::count_cars() {
  if (!process_->core().ledger_status().ready()) return {};
  return [this, files = member_files_, layout = process_->core().layout()] {
    if (const Result<CarCensus> census = take_census(*store_, layout, files, site_, clock_.wall()))
      loop_.post([this, census] {
        census_ = *census;
        counted_cars_ = true;
      });
  };
}

DiskJob::Work RelayService::look_at_files() {
  return [this] {
    if (file_watch_.has_settled_change()) loop_.post([this] { reload(); });
  };
}

}  // namespace sidelink::node
