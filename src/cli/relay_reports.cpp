#include "cli/relay_reports.h"

#include "ledger/query/aside.h"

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
  std::vector<ledger::Aside<RelayReport>> asked;
  for (const std::vector<wire::Site>* sites : {&city.sites, &city.retired}) {
    for (const wire::Site& site : *sites) {
      asked.emplace_back(true, [&client, id = site.id] {
        return RelayReport{id, client.status(id).and_then(parse_status)};
      });
    }
  }
  std::vector<RelayReport> reports(asked.size());
  std::ranges::transform(asked, reports.begin(), &ledger::Aside<RelayReport>::get);
  std::erase_if(reports, [&](const RelayReport& report) {
    return city.find(report.site) == nullptr && !(report.status && report.status->shards > 0);
  });
  return reports;
}

bool past_cover(const std::vector<RelayReport>& reports) {
  return std::ranges::any_of(
      reports, [](const RelayReport& report) { return report.status && report.status->past_cover; });
}

}  // namespace sidelink::cli
