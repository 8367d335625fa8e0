// The three requests by which the files of closed days travel. Each is a Question, so it goes wherever an
// AskSite goes.
//
//   kHave  the answer's `files` are the shard's, in the filter's days
//   kGet   the answer's `contents` are the files of the first few statements in the filter's `closed`, and
//          empty for any that the site lacks. The first begins at the extent's offset. If they fill the
//          extent, the last may be cut short
//   kPut   the home checks `content`, which is the file of the filter's one statement, and syncs it
//
// A file proves itself, so any site answers the first two, in any state.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

inline constexpr uint64_t kDayFileBytesMax = uint64_t{1} << 30;
inline constexpr size_t kFilesAskedMax = 256;
inline constexpr uint64_t kGetBytesMax = 16 << 20;

// Once it has succeeded, the file's rows are as safe as an acknowledged entry.
Result<> put_file(const Layout& layout, Shard shard, StreamId statement, Bytes file, const AskSite& ask);

// Says whether the bytes, which nothing has checked, were what it wanted.
using FileSink = std::function<Result<bool>(StreamId statement, Bytes)>;
// Asks one site for the files, in answers of that size, and leaves in `statements` those that were not taken.
Result<> get_files(SiteId site, Shard shard, std::vector<StreamId>& statements, const AskSite& ask,
                   const FileSink& take, uint64_t bytes_at_once);

// Tries one home after another, until `attempt` succeeds. The error has each home's reason. It is for what
// proves itself, and follows a shard that has moved. `attempt` must ask through what it is given.
Result<> try_homes(const Layout& layout, Shard shard, const AskSite& ask,
                   const std::function<Result<>(SiteId, const AskSite&)>& attempt);
// The same for one question, whose answer `take` must accept.
Result<> ask_any_home(const Layout& layout, const Question& question, const AskSite& ask,
                      const std::function<Result<>(Answer&)>& take);

// A site's answer to kHave or kGet.
Result<Answer> show_files(const RowSource& store, const Question& question);

}  // namespace sidelink::ledger
