// The whole product with a stream so thin that its receivers' upkeep takes most of its budget.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "lab/check/check.h"
#include "lab/scenario/file.h"
#include "lab/sim/simulate.h"
#include "support/scratch_folder.h"

namespace sidelink::lab::sim {
namespace {

TEST(ThinStream, IsStillRescuedWithinTheCap) {
  for (int seed = 1; seed <= 5; ++seed) {
    const ScratchFolder folder;
    std::ofstream(folder / "s.toml") << fmt::format(R"(
      seed = {}
      duration_s = 12
      city.sites = 4
      [[convoys]]
      count = 1
      cars = 4
      receivers = 3
      handoff_every_s = [100, 100]
      video.bitrate_mbps = 0.7
      direct = {{fade_loss = 0.05, burst_loss = 0}}
      cellular = {{overhead_bytes = 100, leg_delay_ms = [1, 5]}})",
                                                    seed);
    ASSERT_TRUE(simulate(load_scenario(folder / "s.toml").value(), {folder / "out"}));
    const check::Judgement judgement = check::judge(folder / "out", 1).value();
    EXPECT_EQ(judgement.summary["violations"]["budget"], 0) << judgement.verdict;
    EXPECT_EQ(judgement.summary["violations"]["failover"], 0) << judgement.verdict;
    EXPECT_GE(judgement.summary["frames"]["rescued"], 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace sidelink::lab::sim
