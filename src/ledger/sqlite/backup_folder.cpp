#include "ledger/sqlite/backup_folder.h"

#include <fcntl.h>
#include <fmt/chrono.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include "ledger/sqlite/backup_file.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCheckedWithinDays = 30;  // by a daily backup, which reads that share of the old files

std::string name_for(WallTime time) {
  return fmt::format("backup-{:%Y%m%dT%H%M%S}Z.db", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

std::optional<WallTime> time_of(const fs::path& backup) {
  std::tm time{};
  const std::string name = backup.filename();
  if (strptime(name.c_str(), "backup-%Y%m%dT%H%M%SZ.db", &time) == nullptr) return std::nullopt;
  const WallTime made{std::chrono::seconds(timegm(&time))};
  return name_for(made) == name ? std::optional(made) : std::nullopt;
}

std::optional<fs::path> newest_in(const fs::path& folder) {
  std::vector<fs::path> backups = files_in(folder);
  std::erase_if(backups, [](const fs::path& each) { return !time_of(each); });
  return backups.empty() ? std::nullopt : std::optional(backups.back());
}

}  // namespace

Result<fs::path> backup_at(const fs::path& path) {
  if (std::error_code error; !fs::is_directory(path, error)) return path;
  const std::optional<fs::path> newest = newest_in(path);
  if (!newest) return fail("{}: it is a folder with no finished backup; name a file", path.string());
  return *newest;
}

// A backup's name comes after every other's, whatever the clock says.
Result<std::unique_ptr<BackupFolder>> BackupFolder::open(const fs::path& folder, const FleetMark& fleet,
                                                         WallTime now) {
  if (const std::error_code error = make_lasting_folder(folder))
    return fail("{}: {}", folder.string(), error.message());
  if (std::error_code error; fs::exists(Folder::file_in(folder), error))
    return fail("{}: it has a ledger.db, as a relay's folder does; give backups a folder of their own",
                folder.string());
  Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock) return fail("{}: {}", folder.string(), last_error());
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    return fail("{}: another backup is being made there", folder.string());
  for (const fs::path& each : files_in(folder)) {
    const std::string name = each.filename();
    const size_t end = name.find(".partial-");
    if (std::error_code error; end != std::string::npos && time_of(name.substr(0, end)))
      fs::remove(each, error);
  }
  const std::optional<fs::path> newest = newest_in(folder);
  const WallTime named = newest ? std::max(now, time_of(*newest).value() + 1s) : now;
  std::unique_ptr<BackupFolder> place(new BackupFolder(folder / name_for(named), fleet, now));
  place->lock_ = std::move(lock);
  if (!newest) return place;
  const Result<FleetMark> mark = on_file(*newest, [&] {
    return Result<FleetMark>(place->earlier_.emplace(*newest, Database::Access::kRead).fleet());
  });
  if (!mark) spdlog::warn("{}; the open days are fetched anew", mark.error().message);
  if (mark && are_of_two_fleets(*mark, fleet))
    return fail("{}: it has another fleet's backups", folder.string());
  return place;
}

Page BackupFolder::list_earlier(const Listing& listing) {
  const std::scoped_lock lock(mutex_);
  if (!earlier_) return {};
  return on_file({}, [&] { return Result<Page>(earlier_->list(listing)); }).value_or(Page());
}

std::vector<Row> BackupFolder::earlier_rows(const KeyRange& range) {
  return list_earlier({range, Level::kEntry, SIZE_MAX}).rows;
}

bool BackupFolder::had_entries_of(Shard shard, Day day) {
  return !list_earlier({branch(car_day_key(shard, Section::kEntries, day), Level::kDay), Level::kDay, 1})
              .summaries.empty();
}

// They are found in the folder and not in the last backup, so a run that was stopped has not worked in vain.
Result<std::vector<DayLabel>> BackupFolder::files(Shard shard) {
  days_.remove_drafts(shard);
  std::vector<DayLabel> labels;
  for (const fs::path& path : days_.list(shard)) {
    const Result<DayFile> file = open_day_file(path);
    const auto check_if_due = [&](const DayFile& opened) {
      const uint64_t turn = mix(raw(opened.label().statement) + shard) % kCheckedWithinDays;
      return turn == today_.time_since_epoch().count() % kCheckedWithinDays ? opened.check() : Result<>();
    };
    const Result<> sound = file.and_then(check_if_due);
    if (!sound && is_want_of_means(sound.error()))
      return fail("{}: {}", path.string(), sound.error().message);
    if (!sound) {
      spdlog::warn("{}: {}; it is set aside, and fetched again", path.string(), sound.error().message);
      DayFolder::set_aside(path);
    } else if (are_of_two_fleets(file->fleet(), fleet_)) {
      return fail("{}: it is another fleet's", path.string());
    } else if (days_.path_of(file->label()) == path) {
      labels.push_back(file->label());
    }
  }
  std::ranges::sort(labels, {}, &DayLabel::statement);
  // A run that was killed may not have synced their names.
  return (labels.empty() ? Result<>() : days_.sync(labels.back())).map([&] { return std::move(labels); });
}

void BackupFolder::keep(const DayLabel& label) {
  const std::scoped_lock lock(mutex_);
  kept_.push_back(label);
}

Result<> BackupFolder::add(Bytes file) {
  mark_day_file(file, fleet_);
  return DayFile::of(std::move(file)).and_then([&](const DayFile& marked) {
    return days_.write(marked).map([&] {
      ++added_;
      keep(marked.label());
    });
  });
}

std::vector<DayLabel> BackupFolder::take_files() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(kept_, {});
}

}  // namespace sidelink::ledger
