#include "cli/witnesses.h"

#include <fmt/format.h>

#include "ledger/billing/statement.h"
#include "ledger/service/query_client.h"
#include "ledger/sqlite/folder.h"
#include "node/io/clock.h"

namespace sidelink::cli {

using namespace ledger;

Witnesses witnesses_of(const std::filesystem::path& city_file) {
  constexpr const char* kName = "bills-seen.txt";
  const std::filesystem::path folder = folder_of(city_file);
  if (folder != "/etc/sidelink") return {folder / "archive", folder / kName};
  const std::filesystem::path archives =
      "/var/lib/sidelink/archive";  // all that the package's timer can write
  return {archives, archives / kName};
}

Result<> EarlierBills::read(const Layout& layout, const AskSite& ask, size_t threads, bool added) {
  if (path_.empty()) return {};
  return (added ? Result<>() : seen_.read_totals(layout, filter_, ask, threads)).and_then([&] {
    return seen_.read_streams(earlier_, day_of(node::Clock().wall()), layout, filter_, ask, threads);
  });
}

std::string EarlierBills::shortfall(const Doubts& doubts) const {
  const auto lacking = seen_.shortfall(earlier_, filter_, doubts.moved_on);
  if (!lacking) return {};
  return fmt::format(
      "the relays lack at least {} bytes that an earlier bill had, from {} on. Disks were lost or put back, "
      "so "
      "restore a later backup. If there is none, or {} is another city's, move that file away",
      lacking->bytes, to_string(lacking->first), path_.string());
}

// The bill is right all the same.
void EarlierBills::note_as_sure() const {
  if (path_.empty()) return;
  if (const Result<> saved = seen_.save(path_); !saved)
    fmt::print(stderr, "sidelink: later bills cannot be checked against this one: {}\n",
               saved.error().message);
}

Result<std::string> find_shortfall(const Layout& layout, const AskSite& ask, const Witnesses& witnesses,
                                   const Filter& filter) {
  EarlierBills earlier(witnesses.bills_seen, filter);
  if (!earlier.any()) return {};
  const auto read = [&] { return earlier.read(layout, ask, QueryClient::kThreads, false); };
  return read_with_doubts(layout, filter, ask, QueryClient::kThreads, read).map([&](const Doubts& doubts) {
    return doubts.warning().empty() && !doubts.half_closed ? earlier.shortfall(doubts) : std::string();
  });
}

}  // namespace sidelink::cli
