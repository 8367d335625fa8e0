#include "cli/relay_reports.h"

#include <future>

namespace sidelink::cli {
namespace {

Result<node::RelayStatus> parse_status(const std::string& text) {
  try {
    return nlohmann::json::parse(text).get<node::RelayStatus>();
  } catch (const nlohmann::json::exception& error) {
    return fail("its answer was not understood: {}", error.what());
  }
}

}  // namespace

std::vector<RelayReport> ask_all_relays(const ledger::QueryClient& client, const wire::City& city) {
  std::vector<std::future<RelayReport>> asked;
  asked.reserve(city.sites.size());
  for (const wire::Site& site : city.sites) {
    asked.push_back(std::async(std::launch::async, [&client, id = site.id] {
      return RelayReport{id, client.status(id).and_then(parse_status)};
    }));
  }
  std::vector<RelayReport> reports(asked.size());
  std::ranges::transform(asked, reports.begin(), &std::future<RelayReport>::get);
  return reports;
}

bool past_cover(const std::vector<RelayReport>& reports) {
  return std::ranges::any_of(
      reports, [](const RelayReport& report) { return report.status && report.status->past_cover; });
}

}  // namespace sidelink::cli
