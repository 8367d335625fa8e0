#include "cli/relay_troubles.h"

#include <fmt/format.h>

#include <set>

#include "fleet/publishing.h"
#include "wire/city_file.h"

namespace sidelink::cli {
namespace {

// Empty if it has the operator's.
std::string how_city_differs(const node::RelayStatus& status, const wire::City& city,
                             const std::string& digest) {
  if (status.city_digest == digest) return {};
  const char* how = "it has a different city file of the same version";
  if (status.city_version < city.version) how = "it has an older city file";
  if (status.city_version > city.version || status.city_records > city.trust.record_count())
    how = "it has a newer city file than yours; copy that back before you change anything";
  return status.reload_error.empty() ? how
                                     : fmt::format("{}, and refused a reload: {}", how, status.reload_error);
}

// For each part but the city, which is judged by the one in use: its highest version, and the digests that
// editions of that version have.
using NewestEditions = std::map<std::string, std::pair<uint32_t, std::set<uint64_t>>>;

// The fleet's folder counts too, since the relays may all have lost what it applied.
NewestEditions newest_editions(const std::vector<RelayReport>& reports, const wire::City& city,
                               const std::filesystem::path& folder) {
  NewestEditions newest;
  const auto note = [&](const std::string& part, uint32_t version, uint64_t digest) {
    auto& known = newest[part];
    if (version > known.first) known = {version, {}};
    if (version == known.first) known.second.insert(digest);
  };
  for (const RelayReport& report : reports) {
    if (!report.status) continue;
    for (const auto& [part, edition_id] : report.status->editions)
      note(part, edition_id.first, edition_id.second);
  }
  for (const fleet::Part part : fleet::kParts) {
    const auto last = fleet::last_applied(folder, part).value_or(nullptr);
    if (last && last->head.root == city.trust.root().key)
      note(std::string(name_of(part)), last->head.id.version, last->head.id.digest);
  }
  newest.erase("city");
  return newest;
}

std::string how_editions_differ(const node::RelayStatus& status, const NewestEditions& newest) {
  for (const auto& [part, edition_id] : status.editions) {
    const auto found = newest.find(part);
    if (found == newest.end()) continue;
    if (edition_id.first < found->second.first)
      return fmt::format("it lacks version {} of the {}; `sidelink apply` delivers it, or says why not",
                         found->second.first, part);
    if (found->second.second.size() > 1)
      return fmt::format(
          "two folders have each made a version {} of the {}; run `sidelink apply --overwrite` in the right "
          "one",
          edition_id.first, part);
  }
  return {};
}

}  // namespace

void add_troubles(std::vector<RelayReport>& reports, const wire::City& city,
                  const std::filesystem::path& folder) {
  std::map<uint16_t, std::string> twins;
  for (const RelayReport& report : reports) {
    if (report.status) twins.insert(report.status->twins.begin(), report.status->twins.end());
  }
  const std::string digest = fmt::format("{:016x}", wire::digest_of(city));
  const auto newest = newest_editions(reports, city, folder);
  for (RelayReport& report : reports) {
    const auto twin = twins.find(raw(report.site));
    if (twin != twins.end() && !report.status) report.status = fail("{}; {}", report.reason(), twin->second);
    if (!report.status) continue;
    std::string& trouble = report.status->trouble;
    if (twin != twins.end()) trouble = twin->second;
    if (trouble.empty()) trouble = how_city_differs(*report.status, city, digest);
    if (trouble.empty()) trouble = how_editions_differ(*report.status, newest);
    if (trouble.empty() && report.status->shards_without_majority > 0)
      trouble = fmt::format("it reaches too few other relays to save entries of {} of its shards",
                            report.status->shards_without_majority);
    if (trouble.empty() && report.status->moving) trouble = "shards are still moving to it or from it";
  }
}

}  // namespace sidelink::cli
