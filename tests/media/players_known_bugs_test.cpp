// What an RTP output still gets wrong for its player.
#include <gtest/gtest.h>

#include "media/rtp/rtp_output.h"
#include "media/syntax/h264_reordering.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

// The player that asked has gone, and one that draws no label has had its port for 0.2 s.
TEST(KnownBugOfPlayers, TheNextOnAPortGetsUnverifiedFrames) {
  RtpOutput output(Codec::kH264, 1);
  output.note_labelling_player({});
  known_bug([&] { EXPECT_TRUE(output.would_lack_label({.coverage = {.still = true}}, Instant{300ms})); });
}

TEST(KnownBugOfPlayers, AnSpsWithNoVuiIsNotMadeToSayThatNothingIsReordered) {
  const Bytes sps{0x67, 0x4d, 0x00, 0x1e, 0xf4, 0xf2};  // Main, 16 by 16, with pic_order_cnt_type 0
  known_bug([&] { EXPECT_NE(h264::without_reordering(sps), sps); });
}

}  // namespace
}  // namespace sidelink::media
