#include "lab/link/survey.h"

#include <gtest/gtest.h>

namespace sidelink::lab {
namespace {

TEST(RadioSurvey, AReadingThatIsTakenLateIsOfAllTheTimeSinceTheLast) {
  RadioSurvey survey;
  const Dice dice(1);
  survey.read(100ms, 30ms, 0, dice);
  survey.read(500ms, 150ms, 0, dice);
  EXPECT_NEAR(survey.read(600ms, 180ms, 0, dice).value(), 0.3, 0.08);
}

}  // namespace
}  // namespace sidelink::lab
