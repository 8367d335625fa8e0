#include "ledger/query/day_copies.h"

#include "ledger/query/copying.h"
#include "ledger/query/day_lines.h"
#include "ledger/query/in_flight.h"
#include "ledger/query/packing.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

constexpr uint64_t kBytesAtOnce = 4 << 20;  // a relay gives the link a minute for each answer
// Of the shards' largest statements. That is about 50,000 cars' days, which take 500 MB while they are
// packed.
constexpr uint64_t kWeightAtOnce = 300'000;

uint64_t stated_weight(const Proposal& statement) { return statement.manifest.value_or(Manifest{}).weight; }

class FileCopier {
 public:
  FileCopier(const Layout& layout, Shard shard, const AskSite& ask, const RowSink& take, BackupPlace* place)
      : layout_(layout), shard_(shard), ask_(ask), take_(take), place_(place) {}

  // It leaves in `wanted` those of which it has found no file.
  Result<> run(std::vector<Proposal>& wanted) {
    if (place_ != nullptr) {
      const Result<std::vector<DayLabel>> held = place_->files(shard_);
      if (!held) return fail(held.error());
      std::erase_if(wanted, [&](const Proposal& each) { return keep_if_held(*held, each); });
    }
    if (wanted.empty()) return {};
    static InFlight in_memory(kWeightAtOnce);
    return in_memory.hold_during(stated_weight(std::ranges::max(wanted, {}, stated_weight)), [&] {
      if (place_ != nullptr) std::erase_if(wanted, [&](const Proposal& each) { return rebuild(each); });
      fetch(wanted);
      return stored_;
    });
  }

 private:
  bool keep_if_held(std::span<const DayLabel> held, const Proposal& statement) const {
    const auto its = std::ranges::equal_range(held, statement.id(), {}, &DayLabel::statement);
    const auto found =
        std::ranges::find_if(its, [&](const DayLabel& label) { return proves(label, statement); });
    if (found != its.end()) place_->keep(*found);
    return found != its.end();
  }

  // Cars in turn, so that the day's entries are never all unpacked at once.
  std::vector<Row> guess_rows(const Proposal& statement, std::span<const ListedCarDay> listed) const {
    std::vector<Row> rows;
    for (const ListedCarDay& each : listed) {
      const CarId car = to_entry_key(each.key).car;
      const RowKey entries = car_day_key(shard_, Section::kEntries, statement.day, car);
      std::ranges::move(pack(car, statement.id(), place_->earlier_rows(branch(entries, Level::kCar))),
                        std::back_inserter(rows));
    }
    normalize(rows);
    return rows;
  }

  bool rebuild(const Proposal& statement) {
    if (!stored_ || !place_->had_entries_of(shard_, statement.day)) return false;
    Question question{layout_.fingerprint(), shard_, {statement.day, statement.day}};
    question.filter.closed = {statement.id()};
    std::vector<Row> guessed;
    const EarlierRows earlier = [&](const RowKey& car_day) {
      const auto rows = std::ranges::equal_range(
          guessed, car_day, std::less{}, [](const Row& row) { return branch(row.key, Level::kCar).first; });
      return std::vector(rows.begin(), rows.end());
    };
    std::vector<Row> rows;
    for (const Section section : kPackedSections) {
      question.filter.section = section;
      const Result<std::vector<ListedCarDay>> listed = list_with_digests(layout_, question, ask_);
      if (listed && section == Section::kStatements) guessed = guess_rows(statement, *listed);
      if (!listed || !copy_rows(layout_, question, *listed, ask_, earlier, append_to(rows))) return false;
    }
    return is_whole(statement, rows) && store(statement, pack_day(shard_, statement.id(), rows));
  }

  void fetch(std::vector<Proposal>& wanted) {
    std::vector<StreamId> ids(wanted.size());
    std::ranges::transform(wanted, ids.begin(), &Proposal::id);
    const FileSink take = [&](StreamId id, Bytes file) {
      const bool taken = store(*std::ranges::find(wanted, id, &Proposal::id), std::move(file));
      return stored_.map([&] { return taken; });
    };
    std::ignore = try_homes(layout_, shard_, ask_, [&](SiteId home, const AskSite& ask_home) -> Result<> {
      if (stored_) std::ignore = get_files(home, shard_, ids, ask_home, take, kBytesAtOnce);
      return ids.empty() || !stored_ ? Result<>() : fail("it lacks a file");
    });
    std::erase_if(wanted, [&](const Proposal& each) { return std::ranges::count(ids, each.id()) == 0; });
  }

  // Says whether that was the statement's file.
  bool store(const Proposal& statement, Bytes bytes) {
    const Result<DayFile> file = DayFile::view(bytes);
    if (!file || file->label().shard != shard_ || !proves(file->label(), statement) || !file->check())
      return false;
    stored_ = place_ != nullptr ? place_->add(std::move(bytes)) : file->rows().and_then(take_);
    return true;
  }

  const Layout& layout_;
  const Shard shard_;
  const AskSite& ask_;
  const RowSink& take_;
  BackupPlace* const place_;
  Result<> stored_;
};

}  // namespace

Result<std::set<Day>> copy_day_files(const Layout& layout, const Question& question, const ClosedDays& days,
                                     const AskSite& ask, const RowSink& take, BackupPlace* place) {
  std::set<Day> filed;
  const Filter& filter = question.filter;
  if (filter.car || filter.sliced()) return filed;
  std::vector<Proposal> wanted = days.decided();
  for (const Proposal& each : wanted) filed.insert(each.day);
  for (const Proposal& each : wanted) {
    if (!has_closers_manifest(each)) filed.erase(each.day);
  }
  std::erase_if(wanted,
                [](const Proposal& each) { return !has_closers_manifest(each) || stated_weight(each) == 0; });
  return FileCopier(layout, question.shard, ask, take, place).run(wanted).map([&] {
    for (const Proposal& each : wanted) filed.erase(each.day);
    return std::move(filed);
  });
}

}  // namespace sidelink::ledger
