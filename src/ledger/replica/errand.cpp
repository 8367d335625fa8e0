#include "ledger/replica/errand.h"

#include "ledger/query/copying.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

constexpr uint64_t kBytesAtOnce = 8 << 20;

using Note = std::function<void(size_t bytes)>;

Result<> fetch_entries(const Errand& errand, Store& store, const AskSite& ask, const Note& note) {
  Question question{
      .shard = errand.shard, .filter = {errand.first, errand.first}, .want = Question::Want::kLegs};
  for (;;) {
    const Result<Answer> answer = ask(errand.source, question);
    if (!answer) return fail(answer.error());
    std::vector<Row> rows;
    size_t bytes = 0;
    for (size_t i = 0; i < answer->contents.size() && i < answer->car_days.size(); ++i) {
      std::ranges::move(legs_in(*answer, i), std::back_inserter(rows));
      bytes += answer->contents[i].size();
    }
    if (rows.empty()) return {};
    const CarId last = to_entry_key(rows.back().key).car;
    if (!std::ranges::is_sorted(rows, std::less{}, &Row::key) || last < question.filter.car_first)
      return fail("its answer is malformed");
    if (Result<> saved = store.save_copied(std::move(rows)); !saved) return saved;
    note(bytes);
    if (answer->contents.size() < kCarDaysMax || last == question.filter.car_last) return {};
    question.filter.car_first = CarId{raw(last) + 1};
  }
}

Result<> fetch_files(const Errand& errand, Store& store, const AskSite& ask, const Note& note) {
  const Result<Answer> theirs =
      ask(errand.source,
          {.shard = errand.shard, .filter = {errand.first, errand.last}, .want = Question::Want::kHave});
  if (!theirs) return fail(theirs.error());
  const Result<std::vector<DayLabel>> ours = store.day_files(errand.shard, errand.first, errand.last);
  if (!ours) return fail(ours.error());
  std::vector<StreamId> lacking;
  for (const DayLabel& label : theirs->files) {
    if (!std::ranges::binary_search(*ours, label.statement, {}, &DayLabel::statement))
      lacking.push_back(label.statement);
  }
  std::ranges::reverse(lacking);
  const FileSink save = [&](StreamId /*statement*/, Bytes file) -> Result<bool> {
    const Result<> saved = store.save_day(file);
    if (saved) note(file.size());
    // The source may not know yet that one of its files is bad.
    if (!saved && !DayFile::view(file).and_then(&DayFile::check)) return false;
    return saved.map([] { return true; });
  };
  return get_files(errand.source, errand.shard, lacking, ask, save, kBytesAtOnce);
}

}  // namespace

Result<> run_errand(const Errand& errand, Store& store, const AskSite& ask, const Note& note) {
  return errand.entries ? fetch_entries(errand, store, ask, note) : fetch_files(errand, store, ask, note);
}

}  // namespace sidelink::ledger
