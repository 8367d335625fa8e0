// The three requests by which files travel. Each is a Question, so it goes wherever an AskSite goes.
//
//   kHave  the answer's `files` are the shard's, in the filter's days
//   kGet   the answer's `contents` are those of the first few `files`, and empty for any that the site lacks.
//          The first begins at the extent's offset. If they fill the extent, the last may be cut short
//   kPut   the home checks `content` against the one name in `files`, and syncs it before it answers
//
// A file proves itself, so any site answers the first two, in any state.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

inline constexpr size_t kFilesAskedMax = 256;
inline constexpr uint64_t kGetBytesMax = 16 << 20;

// Once it has succeeded, a majority of the shard's homes have checked and synced the file. As with rows, the
// receipt of a process that has been replaced does not count.
Result<> put_file(const Layout& layout, const FileName& name, std::shared_ptr<const Bytes> file,
                  const AskSite& ask);

// Gives `take` each of these files of one shard, whole and checked, from any home that has it.
using FileSink = std::function<Result<>(const FileName&, Bytes)>;
Result<> get_files(const Layout& layout, std::vector<FileName> names, const AskSite& ask, const FileSink& take);
Result<Bytes> get_file(const Layout& layout, const FileName& name, const AskSite& ask);

// The same from one site, in answers of that size. It leaves in `names` those that were not taken. Unless it
// fails, the site has no sound copy of those.
Result<> get_files_from(SiteId site, std::vector<FileName>& names, const AskSite& ask, const FileSink& take,
                        uint64_t bytes_at_once = kGetBytesMax);

// Tries one home after another, until `attempt` succeeds. The error has each home's reason. It is for what
// proves itself, and follows a shard that has moved. `attempt` must ask through what it is given.
Result<> try_homes(const Layout& layout, Shard shard, const AskSite& ask,
                   const std::function<Result<>(SiteId, const AskSite&)>& attempt);
// The same for one question, whose answer `take` must accept.
Result<> ask_any_home(const Layout& layout, const Question& question, const AskSite& ask,
                      const std::function<Result<>(Answer&)>& take);

// A site's side.
Result<Answer> answer_from_shelf(const Shelf& shelf, const Question& question);
Result<Answer> put_on_shelf(Shelf& shelf, const Question& question);
// The whole file. One that fails its check is set aside.
Result<Bytes> read_checked(const Shelf& shelf, const FileName& name);

}  // namespace sidelink::ledger
