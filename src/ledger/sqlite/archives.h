// The archives in an operator's folder are a witness that no relay's disk can take with it: each proves that
// its days were closed, and by which statements.
#pragma once

#include <filesystem>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// Files that cannot be read prove nothing. This fails if one has a statement that the ledger lacks.
Result<> check_archives_restored(const Layout& layout, const std::filesystem::path& folder,
                                 const AskSite& ask, size_t threads, const ShardSet& left_out = {});
// This fails only if that can change the filter's bill: the ledger has other bytes for one of its days, or an
// earlier one.
Result<> check_against_archives(const Layout& layout, const Filter& filter,
                                const std::filesystem::path& folder, const AskSite& ask, size_t threads);

}  // namespace sidelink::ledger
