#include "cli/console_sources.h"

#include <spdlog/spdlog.h>

#include "cli/lacking.h"
#include "cli/operator_files.h"
#include "cli/relay_troubles.h"
#include "cli/sureness.h"
#include "fleet/depot.h"
#include "ledger/query/read.h"
#include "ledger/query/silent_sites.h"

namespace sidelink::cli {
namespace {

namespace fs = std::filesystem;
using namespace ledger;

constexpr Duration kStatusPatience = 3s;

// Any thread may call it.
class Reader {
 public:
  Reader(fs::path city, fs::path identity) : city_(std::move(city)), identity_(std::move(identity)) {}

  Result<> load() {
    const std::scoped_lock lock(mutex_);
    std::vector<fs::file_time_type> written;
    std::error_code missing;
    for (const fs::path& path : {city_, identity_, city_.parent_path() / wire::kCredentialListName})
      written.push_back(fs::last_write_time(path, missing));
    if (std::exchange(written_, written) == written) return {};
    Result<node::MemberFiles> member = load_operator(city_, identity_);
    if (!member) return fail(member.error());
    if (member->identity.credential.role != wire::Role::kReader)
      return fail(
          "{}: an operator's key can change the ledger, so the console takes only a reader's; make one with "
          "`sidelink enrol reader 1`",
          identity_.string());
    member_ = std::move(*member);
    return {};
  }

  std::vector<console::SiteReport> ask_relays() {
    const node::MemberFiles member = current();
    const wire::City& city = *member.city;
    const std::vector<RelayReport> own =
        ask_all_relays(QueryClient(city, member.identity, kStatusPatience), city);
    std::vector<RelayReport> judged = own;
    add_troubles(judged, city, city_.parent_path());
    std::vector<console::SiteReport> reports;
    for (size_t i = 0; i < own.size(); ++i)
      reports.push_back({*city.find_relay(own[i].site), own[i].status ? own[i].status : judged[i].status,
                         judged[i].reason()});
    return reports;
  }

  Result<fleet::Edition> read_settings(SiteId site) {
    const node::MemberFiles member = current();
    const QueryClient client(*member.city, member.identity, kStatusPatience);
    return fleet::edition_at(client.depot(site, QueryClient::Lapsed::kRefused), fleet::Part::kSettings,
                             member.city->trust.root());
  }

  Result<std::string> read_ledger(const Filter& filter, const console::LedgerUse& use) {
    const node::MemberFiles member = current();
    const QueryClient client(*member.city, member.identity);
    const Layout layout = client.layout();
    SilentSites silent;
    const AskSite ask = silent.asking_last(client.ask());
    const Witnesses witnesses = witnesses_of(city_, member.identity.credential);
    std::string warning;
    const auto attempt = [&](const Filter& rest) -> Result<> {
      const Result<Verdict> verdict = judge_bill(witnesses, layout, ask, rest, [&](const AskSite& reading) {
        return use({layout, reading, rest, kShardThreads});
      });
      if (!verdict) return fail(verdict.error());
      return verdict->closed_alike().map([&] { warning = verdict->warning(); });
    };
    Lacking lacking(city_);
    return lacking.go_on_without(layout, ask, filter, attempt).map([&] {
      return joined(lacking.warning(), warning);
    });
  }

 private:
  node::MemberFiles current() {
    if (const Result<> loaded = load(); !loaded)
      spdlog::error("the old files stay in use: {}", loaded.error().message);
    const std::scoped_lock lock(mutex_);
    return member_;
  }

  const fs::path city_;
  const fs::path identity_;
  std::mutex mutex_;
  std::vector<fs::file_time_type> written_;
  node::MemberFiles member_;
};

}  // namespace

Result<console::Sources> console_sources(const fs::path& city, const fs::path& identity) {
  const auto reader = std::make_shared<Reader>(city, identity);
  return reader->load().map([&] {
    return console::Sources{
        std::bind_front(&Reader::ask_relays, reader), std::bind_front(&Reader::read_settings, reader),
        std::bind_front(&Reader::read_ledger, reader), [] { return node::Clock().wall(); }};
  });
}

}  // namespace sidelink::cli
