#include "lab/run/closers.h"

#include <spdlog/spdlog.h>

#include "lab/world/closing_plan.h"
#include "ledger/sqlite/close.h"

namespace sidelink::lab::run {
namespace {

constexpr Duration kAnswerTimeout = 5s;
constexpr Duration kPoll = 50ms;

bool sleep_until(const RunClock& clock, RunTime time, const std::stop_token& stop) {
  while (clock.now() < time && !stop.stop_requested()) std::this_thread::sleep_for(kPoll);
  return !stop.stop_requested();
}

}  // namespace

Closers::Closers(const Scenario& scenario, const Product& product, const RunClock& clock,
                 const std::filesystem::path& archives)
    : client_(*product.city(), product.identity(wire::Role::kOperator, 1), kAnswerTimeout) {
  for (const PlannedClose& plan : planned_closes(scenario, clock.wall_at_zero)) {
    const std::filesystem::path archive = archives / fmt::format("archive-{}.db", threads_.size() + 1);
    std::error_code ignored;
    std::filesystem::remove(archive, ignored);  // an earlier run's
    threads_.emplace_back([this, &clock, plan, archive](const std::stop_token& stop) {
      const ledger::Connect connect = [&] {
        return [&stop, ask = client_.ask()](SiteId site,
                                            const ledger::Question& question) -> Result<ledger::Answer> {
          if (stop.stop_requested()) return fail("the run was stopped");
          return ask(site, question);
        };
      };
      for (RunTime next = plan.at; sleep_until(clock, next, stop); next = clock.now() + 1s) {
        ++busy_;
        const Result<bool> closed =
            close_and_archive(client_.layout(), plan.first, plan.last, archive, connect);
        --busy_;
        if (closed) {
          spdlog::info("the close that began at {:.1f} s finished at {:.1f} s", to_seconds(plan.at),
                       to_seconds(clock.now()));
          return;
        }
        spdlog::info("a close will be tried again: {}", closed.error().message);
      }
    });
  }
}

}  // namespace sidelink::lab::run
