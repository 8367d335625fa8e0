// A relay's repairs get the processor, and its quota, only as often as its bills give way.
#include <sys/resource.h>

#include <thread>

#include "base/quota.h"
#include "ledger/open_store.h"
#include "ledger/query/query.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

struct Used {
  Duration processor;
  long sleeps = 0;
};

Used used_by_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const auto span = [](timeval time) { return time.tv_sec * 1s + time.tv_usec * 1us; };
  return {span(usage.ru_utime) + span(usage.ru_stime), usage.ru_nvcsw};
}

TEST(GivingWay, ABillSleepsEveryFewMillisecondsOfItsWork) {
  const ScratchFolder folder;
  std::vector<Row> rows(50'000);
  for (uint32_t i = 0; i < rows.size(); ++i) rows[i] = to_row(entry_of(7, 1000, i, i));
  normalize(rows);
  const Question question{.shard = shard_of(CarId{7})};
  ASSERT_TRUE(OpenStore(folder.path())->save(rows).has_value());
  OpenStore store(folder.path());
  std::thread([&] {
    let_this_thread_wait_for_quota();
    while (used_by_this_thread().processor < 200ms)
      ASSERT_FALSE(answer_from(*store, question)->car_days.empty());
    const auto [processor, sleeps] = used_by_this_thread();
    EXPECT_GT(sleeps, processor / 4ms);
  }).join();
}

}  // namespace
}  // namespace sidelink::ledger
