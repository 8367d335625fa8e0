// The whole product on a radio with slots.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

double missed_on_clean_air(int streams, const std::string& radio) {
  const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
    duration_s = 10
    video = {{built_in = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5}}
    direct = {{delay_ms = [0.3, 0.9], reorder_share = 0, fade_loss = 0, burst_loss = 0, nr_v2x = {{{}}}}}
    convoys = [{{count = 6, channel = {}, start_s = [0, 1]}}])",
                                                                          radio, streams)),
                                                1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary["frames"]["missed_share"];
}

TEST(NrV2x, ALoneStreamsOwnMessagesKeepOutOfItsSlots) {
  EXPECT_LT(missed_on_clean_air(1, ""), 0.005);
  EXPECT_GT(missed_on_clean_air(1, "described = false"), 0.01);
}

TEST(NrV2x, ReservationsKeepStreamsApart) {
  EXPECT_LT(missed_on_clean_air(3, ""), missed_on_clean_air(3, "described = false") / 2);
}

TEST(NrV2x, PromisesHoldWhileRadiosLoseTheirTiming) {
  EXPECT_GT(missed_on_clean_air(1, "timing_lost_share = 0.05, timing_lost_s = [0.2, 1]"), 0.02);
}

}  // namespace
}  // namespace sidelink::lab::sim
