#include "ledger/replica/errand.h"

#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

constexpr uint64_t kBytesAtOnce = 8 << 20;

}  // namespace

Result<> run_errand(const Errand& errand, Store& store, const AskSite& ask,
                    const std::function<void(size_t bytes)>& note) {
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
    const size_t bytes = file.size();
    if (Result<> saved = store.save_day(std::move(file)); !saved) return fail(saved.error());
    if (note) note(bytes);
    return true;
  };
  return get_files(errand.source, errand.shard, lacking, ask, save, kBytesAtOnce);
}

}  // namespace sidelink::ledger
