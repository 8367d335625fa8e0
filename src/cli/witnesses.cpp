#include "cli/witnesses.h"

#include <fmt/format.h>
#include <unistd.h>

#include "fleet/folder_change.h"
#include "ledger/query/doubts.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::cli {

using namespace ledger;

Witnesses witnesses_of(const std::filesystem::path& city_file) {
  constexpr const char* kName = "stamps-seen";
  const std::filesystem::path folder = folder_of(city_file);
  if (std::error_code error; !std::filesystem::equivalent(folder, "/etc/sidelink", error))
    return {folder / "archive", folder / kName};
  const std::filesystem::path archives =
      "/var/lib/sidelink/archive";  // all that the package's timer can write
  return {archives, archives / kName};
}

Witness::Witness(const Witnesses& witnesses, Layout layout, Filter filter)
    : path_(witnesses.stamps),
      layout_(std::move(layout)),
      filter_(std::move(filter)),
      seen_(path_.empty() ? StampsSeen() : StampsSeen::load(path_)) {}

Result<> Witness::visit(const AskSite& ask, const Stamping& stamping) {
  if (path_.empty() || !seen_) return {};
  std::mutex mutex;
  return for_each_shard(filter_, kShardThreads, [&](Shard shard) {
    return seen_->look(layout_, shard, ask).map([&](const StampsSeen::Look& look) {
      const Result<> stamped = stamping ? stamping(look) : Result<>();
      const std::scoped_lock lock(mutex);
      if (!stamped) stamped_ = stamped;
      if (look.doubts(filter_.day_first, filter_.day_last)) lost_[shard] = look.lost;
    });
  });
}

// Several commands may run at once.
Result<> Witness::save() const {
  return fleet::lock_folder(path_.parent_path())
      .and_then([&](const Descriptor&) { return seen_->save(); })
      .and_then([&] { return stamped_; });
}

// A bill that leaves no stamp is right all the same.
Result<> Witness::look_and_stamp(const AskSite& ask) {
  if (path_.empty() || !seen_) return {};
  if (access(path_.parent_path().c_str(), W_OK) != 0) {
    const std::string cause = last_error();
    stamped_ = fail("{}: {}", path_.parent_path().string(), cause);
  }
  const Stamping note = [&](const StampsSeen::Look& look) { return seen_->note(layout_, look, ask); };
  return visit(ask, stamped_ ? note : nullptr).map([&] {
    if (const Result<> saved = save(); !saved)
      fmt::print(stderr, "sidelink: later bills cannot be checked against this one: {}\n",
                 saved.error().message);
  });
}

std::string Witness::warning() const {
  if (!seen_)
    return fmt::format("the earlier bills cannot be compared: {}. Mend that, or move the file away",
                       seen_.error().message);
  if (lost_.empty()) return {};
  return fmt::format(
      "{} shards lack the stamps that an earlier bill had, so disks were lost or put back, and no backup has "
      "what came after it. Bring those disks back if you can, or move {} away if it is another city's. {}",
      lost_.size(), path_.string(), kNameTheLastDay);
}

Result<> Witness::vouch(const AskSite& ask) {
  if (Result<> looked = look_and_stamp(ask); !looked) return looked;
  for (auto shard = lost_.begin(); shard != lost_.end();) {
    const Result<Losses> recorded = read_losses(layout_, shard->first, ask);
    if (!recorded) return fail(recorded.error());
    shard = recorded->await_a_last_day(layout_) ? lost_.erase(shard) : std::next(shard);
  }
  return warning().empty() ? Result<>() : fail("the ledger cannot be sure: {}", warning());
}

std::vector<Row> Witness::unrecorded_losses() const {
  std::vector<Row> rows;
  for (const auto& [shard, lost] : lost_) std::ranges::copy(lost.rows(), std::back_inserter(rows));
  return rows;
}

Result<> Witness::give_up_missing_stamps(const AskSite& ask) {
  return stamp_every_shard(ask,
                           [&](const StampsSeen::Look& look) { return seen_->stamp(layout_, look, ask); });
}

Result<> Witness::follow_the_operator(Day last, const AskSite& ask) {
  return stamp_every_shard(
      ask, [&](const StampsSeen::Look& look) { return seen_->stamp_once_named(layout_, look, last, ask); });
}

Result<> Witness::stamp_every_shard(const AskSite& ask, const Stamping& stamping) {
  if (!seen_) return fail("{}", warning());
  Result<> visited = visit(ask, stamping);
  return save().and_then([&] { return visited; });
}

Result<> check_before_close(const Layout& layout, const AskSite& ask, const Witnesses& witnesses,
                            const Filter& days, const std::filesystem::path& archives) {
  std::error_code error;
  return (std::filesystem::equivalent(archives, witnesses.archives, error)
              ? Result<>()
              : check_archives_restored(layout, witnesses.archives, ask, kShardThreads))
      .and_then([&] { return Witness(witnesses, layout, days).vouch(ask); });
}

}  // namespace sidelink::cli
