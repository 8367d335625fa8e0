#include "cli/witnesses.h"

#include <fmt/format.h>
#include <unistd.h>

#include "base/parallel.h"
#include "fleet/folder_change.h"
#include "ledger/query/aside.h"
#include "ledger/query/doubts.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::cli {

using namespace ledger;

namespace {

namespace fs = std::filesystem;

Result<> can_write_beside(const fs::path& file) {
  // A running relay has its folder's lock for good, and would take the stamps with it when its disk goes.
  if (Folder::is_in_use(file.parent_path()))
    return fail("{} is a relay's data folder; use a copy of the city file that lies elsewhere",
                file.parent_path().string());
  if (access(file.parent_path().c_str(), W_OK) == 0) return {};
  const std::string cause = last_error();
  return fail("{}: {}", file.parent_path().string(), cause);
}

// A loss that one car's bill shows must be remembered as each shard shows it now, since another may follow.
void add_other_losses(const StampsSeen& seen, const Layout& layout, const AskSite& ask,
                      std::vector<StampsSeen::Look>& looks) {
  const Filter others{.left_out = ShardSet().set(looks.front().shard)};
  const auto read = [&](Shard shard) -> Result<StampsSeen::Look> {
    return seen.look(layout, shard, ask).value_or(StampsSeen::Look{.days = ClosedDays(), .lost = Losses()});
  };
  std::ignore = gather_shards(others, kShardThreads, read, [&](StampsSeen::Look& look) {
    if (!look.lost.rows().empty()) looks.push_back(std::move(look));
  });
}

bool doubts_a_closed_day(const StampsSeen::Look& look, const Filter& filter) {
  return std::ranges::any_of(look.days.standing(filter.day_first, filter.day_last),
                             [&](const Proposal& each) { return look.doubts(each.day, each.day); });
}

}  // namespace

Witnesses witnesses_of(const fs::path& city_file, const wire::Credential& asker) {
  constexpr int kLinksMax = 40;
  const fs::path of_the_package = "/var/lib/sidelink/archive";  // all that its timer can write
  Witnesses all;
  if (asker.role == wire::Role::kReader) all.reader = asker.id;
  fs::path path = city_file;
  std::error_code error;
  for (int links = 0; links <= kLinksMax && !error; ++links) {
    const fs::path folder = fs::weakly_canonical(folder_of(path), error);
    const bool packaged = fs::equivalent(folder, "/etc/sidelink", error);
    const fs::path stamps = (packaged ? of_the_package : folder) / "stamps-seen";
    if (std::ranges::count(all.stamps, stamps) == 0) {
      all.stamps.push_back(stamps);
      all.archives.push_back(packaged ? of_the_package : folder / "archive");
    }
    path = folder / fs::read_symlink(path, error);
  }
  return all;
}

Result<> Witnesses::check_archives(const Layout& layout, const Filter& filter, const AskSite& ask) const {
  return for_each_index(archives.size(), 1, [&](size_t index) {
    return check_against_archives(layout, filter, archives[index], ask, kShardThreads);
  });
}

Layout for_a_glance(Layout layout) {
  layout.patience.lasts = std::min<Duration>(layout.patience.lasts, 3s);
  return layout;
}

Witness::Witness(const Witnesses& witnesses, Layout layout, Filter filter)
    : layout_(std::move(layout)),
      elsewhere_(for_a_glance(layout_)),
      filter_(std::move(filter)),
      reader_(witnesses.reader) {
  for (const fs::path& path : witnesses.stamps)
    files_.push_back({path, StampsSeen::load(path, witnesses.reader)});
}

// No shard is stamped until all have been looked at, since one can put the others in doubt. A stamp vouches
// for the statements of its look, so the other shards must be read after those.
Result<Witness::Looks> Witness::look(File& file, const AskSite& ask, bool for_a_stamp) const {
  Looks looks;
  if (!file.seen) return looks;
  std::optional<Aside<bool>> lost_elsewhere;
  const auto look_elsewhere = [&] {
    if (!filter_.car || lost_elsewhere) return;
    lost_elsewhere.emplace(layout_.asks_at_once, [&] {
      return file.seen->shows_a_loss_elsewhere(elsewhere_, shard_of(*filter_.car), ask, kShardThreads);
    });
  };
  const auto look_at_all = [&](const std::function<void()>& have_days) {
    looks.clear();
    return gather_shards(
        filter_, kShardThreads, [&](Shard shard) { return file.seen->look(layout_, shard, ask, have_days); },
        [&](StampsSeen::Look& look) { looks.push_back(std::move(look)); });
  };
  // Without a stamp to make, most looks need not read the days.
  const auto look_where_needed = [&] {
    look_elsewhere();
    bool needed = false;
    const auto glance = [&](Shard shard) { return file.seen->is_worth_a_look(layout_, shard, ask); };
    return gather_shards(filter_, kShardThreads, glance, [&](bool worth) { needed |= worth; }).and_then([&] {
      return needed ? look_at_all({}) : Result<>();
    });
  };
  Result<> looked = for_a_stamp ? look_at_all(look_elsewhere) : look_where_needed();
  if (looked && ((lost_elsewhere && lost_elsewhere->get()) ||
                 std::ranges::any_of(looks, &StampsSeen::Look::unnoticed))) {
    file.seen->doubt_every_shard();
    looked = look_at_all({});
  }
  for (const StampsSeen::Look& look : looks) {
    file.shows_a_loss |= !look.lost.rows().empty();
    if (!look.doubts(filter_.day_first, filter_.day_last)) continue;
    file.lost[look.shard] = look.lost;
    file.on_record[look.shard] = look.on_record;
  }
  return looked.map([&] { return std::move(looks); });
}

Result<> Witness::look(const AskSite& ask) {
  for (File& file : files_) {
    if (const Result<Looks> looks = look(file, ask, false); !looks) return fail(looks.error());
  }
  return {};
}

// It stamps as many as it can. Several commands may run at once.
Result<> Witness::stamp(File& file, const Looks& looks, const Stamping& stamping, const AskSite& ask) const {
  if (!file.seen) return {};
  if (Result<> writable = can_write_beside(file.seen->path()); !writable) return writable;
  std::vector<Result<>> stamped(looks.size());
  std::vector<Aside<Result<>>> begun;
  begun.reserve(looks.size());
  for (const StampsSeen::Look& look : looks)
    begun.emplace_back(true, [&] { return stamping(*file.seen, look); });
  std::ranges::transform(begun, stamped.begin(), &Aside<Result<>>::get);
  Result<> all = fleet::lock_folder(file.seen->path().parent_path()).and_then([&](const Descriptor&) {
    const Result<bool> lost = file.seen->compare_with_the_file(layout_, ask, kShardThreads);
    file.overtaken = lost == true;
    return file.seen->save().and_then([&] { return lost.map([](bool) {}); });
  });
  for (const Result<>& each : stamped) all = all ? each : all;
  return all;
}

Result<> Witness::look_to_stamp(const AskSite& ask) {
  for (File& file : files_) {
    // Other commands may have left stamps during the reading.
    if (file.seen && !file.shows_a_loss) file.seen = StampsSeen::load(file.path, reader_);
    Result<Looks> looks = look(file, ask);
    if (!looks) return fail(looks.error());
    if (filter_.car && !looks->empty() && !looks->front().lost.rows().empty())
      add_other_losses(*file.seen, layout_, ask, *looks);
    // A day that was closed after the loss in one shard may have been so in this car's too.
    for (const StampsSeen::Look& other : *looks) {
      if (!filter_.car || !doubts_a_closed_day(other, filter_)) continue;
      file.lost[other.shard] = other.lost;
      file.on_record[other.shard] = other.on_record;
    }
    file.to_stamp = std::move(*looks);
  }
  return {};
}

// A bill that leaves no stamp is right all the same.
Result<> Witness::stamp(const AskSite& ask) {
  const auto note = [&](StampsSeen& seen, const StampsSeen::Look& look) {
    return seen.note(layout_, look, ask);
  };
  std::vector<Error> errors;
  for (File& file : files_) {
    if (!file.to_stamp) continue;
    if (const Result<> stamped = stamp(file, *file.to_stamp, note, ask); !stamped)
      errors.push_back(stamped.error());
    if (file.overtaken)
      return fail(
          "the ledger cannot be sure: disks were lost or put back while this command ran; run it again");
  }
  if (errors.empty() || errors.size() < files_.size()) return {};
  stamped_ = fail(errors.front());
  fmt::print(stderr, "sidelink: later bills cannot be checked against this one: {}\n",
             errors.front().message);
  return {};
}

std::string Witness::warning(bool only_unrecorded) const {
  for (const File& file : files_) {
    if (!file.seen)
      return fmt::format(
          "the earlier bills cannot be compared: {}. Mend that, or move the file away, and then run "
          "`sidelink "
          "ledger doubt` if disks may have been lost or put back",
          file.seen.error().message);
    if (file.lost.size() > (only_unrecorded ? file.on_record.count() : 0))
      return fmt::format(
          "the relays lack the stamps that an earlier bill had, so disks were lost or put back, and no "
          "backup has what came after it. That puts {} shards in doubt. Bring those disks back if you can, "
          "or move {} away if it is another city's. {}",
          file.lost.size(), file.path.string(), kNameTheLastDay);
  }
  return {};
}

std::vector<Row> Witness::unrecorded_losses() const {
  std::vector<Row> rows;
  for (const File& file : files_) {
    for (const auto& [shard, lost] : file.lost) {
      if (!file.on_record[shard]) std::ranges::copy(lost.rows(), std::back_inserter(rows));
    }
  }
  normalize(rows);
  return rows;
}

Result<> Witness::give_up_missing_stamps(const AskSite& ask) {
  return stamp_every_shard(
      ask, [&](StampsSeen& seen, const StampsSeen::Look& look) { return seen.stamp(layout_, look, ask); });
}

Result<> Witness::follow_the_operator(Day last, const AskSite& ask) {
  return stamp_every_shard(ask, [&](StampsSeen& seen, const StampsSeen::Look& look) {
    return seen.stamp_once_named(layout_, look, last, ask);
  });
}

Result<> Witness::stamp_every_shard(const AskSite& ask, const Stamping& stamping) {
  for (File& file : files_) {
    if (!file.seen) return fail("{}", warning());
    const Result<Looks> looks = look(file, ask);
    if (!looks) return fail(looks.error());
    if (file.lost.empty() && !can_write_beside(file.seen->path())) continue;
    if (Result<> stamped = stamp(file, *looks, stamping, ask); !stamped) return stamped;
  }
  return {};
}

}  // namespace sidelink::cli
