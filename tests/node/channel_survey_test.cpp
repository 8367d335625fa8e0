#include "node/car/links/channel_survey.h"

#include <gtest/gtest.h>
#include <linux/genetlink.h>
#include <linux/nl80211.h>

#include <cstring>

namespace sidelink::node {
namespace {

// One channel of a survey, as the kernel lays it out.
Bytes survey(uint64_t active_ms, uint64_t busy_ms, bool in_use = true) {
  Bytes body(GENL_HDRLEN);
  const auto append = [&](const auto& value) {
    body.resize(body.size() + sizeof value);
    std::memcpy(&body[body.size() - sizeof value], &value, sizeof value);
  };
  const auto put = [&](uint16_t type, auto value) {
    append(nlattr{sizeof(nlattr) + sizeof value, type});
    append(value);
  };
  put(NL80211_ATTR_IFINDEX, uint32_t{3});
  append(nlattr{static_cast<uint16_t>(in_use ? 40 : 36), NL80211_ATTR_SURVEY_INFO});
  put(NL80211_SURVEY_INFO_FREQUENCY, uint32_t{5900});
  if (in_use) append(nlattr{sizeof(nlattr), NL80211_SURVEY_INFO_IN_USE});
  put(NL80211_SURVEY_INFO_TIME, active_ms);
  put(NL80211_SURVEY_INFO_TIME_BUSY, busy_ms);
  return body;
}

TEST(ChannelSurvey, GivesTheBusyShareOfTheChannelInUseSinceTheLastReading) {
  SurveyCounts counts;
  EXPECT_FALSE(counts.take(survey(5000, 4000)));
  EXPECT_FALSE(counts.take(survey(9000, 8000, false)));
  EXPECT_EQ(counts.take(survey(5100, 4025)), 0.25);
}

TEST(ChannelSurvey, CountsThatEachReadingClearsGiveTheirOwnShare) {
  SurveyCounts counts;
  counts.take(survey(90'000, 70'000));
  for (const auto& [active_ms, busy_ms] :
       {std::pair{100, 18}, {101, 23}, {103, 23}, {99, 17}, {160, 30}, {2000, 400}, {2001, 440}, {100, 20}})
    EXPECT_NEAR(counts.take(survey(active_ms, busy_ms)).value_or(-1), 0.2, 0.03) << active_ms;
}

TEST(ChannelSurvey, CountsThatStandStillOrStartAgainAreNoReading) {
  SurveyCounts counts;
  counts.take(survey(100, 0));
  EXPECT_FALSE(counts.take(survey(200, 0)));
  EXPECT_TRUE(counts.take(survey(300, 50)));
  EXPECT_FALSE(counts.take(survey(300, 50)));
  EXPECT_FALSE(counts.take(survey(20, 10)));
  EXPECT_EQ(counts.take(survey(120, 60)), 0.5);
  const Bytes whole = survey(220, 70);
  for (size_t size = 0; size < whole.size(); ++size) EXPECT_FALSE(counts.take(ByteView(whole).first(size)));
}

}  // namespace
}  // namespace sidelink::node
