#include "fleet/following.h"

#include <atomic>
#include <future>
#include <thread>

namespace sidelink::fleet {
namespace {

using Steady = std::chrono::steady_clock;

constexpr Duration kLookEvery = 100ms;
constexpr Duration kStalledAfter = 1500ms;
constexpr int kFailuresMax = 3;  // of a relay that has answered. One that has not is given up at once

// How one edition is spreading.
struct Spread {
  std::mutex handing;
  std::atomic<Steady::time_point> stalls_at{};
  bool begun = false;  // guarded by `handing`
};

// Whether the relay has the edition by now.
Result<bool> look(const Edition& edition, const DepotCall& call, Spread& spread, Steady::time_point until) {
  const Result<EditionIds> edition_ids = edition_ids_at(call);
  if (!edition_ids) return fail(edition_ids.error());
  if ((*edition_ids)[raw(edition.head.part)] == edition.head.id) {
    if (spread.stalls_at.load() != Steady::time_point{}) spread.stalls_at = Steady::now() + kStalledAfter;
    return true;
  }
  const std::unique_lock lock(spread.handing, std::try_to_lock);
  if (!lock || Steady::now() < spread.stalls_at.load()) return false;
  Result<bool> taken = hand_over(edition, call, [&] { return Steady::now() < until; });
  if (taken && (!*taken || !std::exchange(spread.begun, true)))
    spread.stalls_at = Steady::now() + kStalledAfter;
  return taken;
}

Result<> await(const std::function<Result<bool>()>& is_done, Steady::time_point until) {
  for (int failures = 0;; std::this_thread::sleep_for(kLookEvery)) {
    const Result<bool> has = is_done();
    if (has && *has) return {};
    if (!has && ++failures == kFailuresMax) return fail(has.error());
    if (Steady::now() >= until) return fail("it is still on its way");
  }
}

}  // namespace

std::map<SiteId, std::string> deliver(const Editions& editions, const std::map<SiteId, DepotCall>& relays,
                                      Duration patience) {
  const Steady::time_point until = Steady::now() + patience;
  std::array<Spread, kParts.size()> spreads;
  const auto follow_all = [&](const DepotCall& call) -> std::string {
    const Result<EditionIds> before = edition_ids_at(call);
    if (!before) return before.error().message;
    for (const Part part : kParts) {
      const auto& edition = editions[raw(part)];
      if (!edition || edition->head.id == (*before)[raw(part)]) continue;
      const Result<> has = await([&] { return look(*edition, call, spreads[raw(part)], until); }, until);
      if (!has) return fmt::format("it lacks the {}: {}", name_of(part), has.error().message);
    }
    const Result<> saved = await([&] { return is_saved_at(call); }, until);
    return saved ? "" : "it has not saved what it was given: " + saved.error().message;
  };
  std::map<SiteId, std::future<std::string>> outcomes;
  for (const auto& [site, call] : relays) outcomes[site] = std::async(std::launch::async, follow_all, call);
  std::map<SiteId, std::string> lacking;
  for (auto& [site, outcome] : outcomes) {
    if (std::string cause = outcome.get(); !cause.empty()) lacking[site] = std::move(cause);
  }
  return lacking;
}

}  // namespace sidelink::fleet
