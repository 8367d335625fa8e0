// What an RTP output still gets wrong for its player.
#include <gtest/gtest.h>

#include "media/rtp/rtp_output.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

// The player that asked, and wished for no disguise, has gone, and one that draws no label had its port
// before any packet bounced.
TEST(KnownBugOfPlayers, TheNextOnAPortGetsUnverifiedFramesIfNoPacketBounced) {
  RtpOutput output(Codec::kH264, 1);
  output.note_labelling_player({});
  known_bug([&] { EXPECT_TRUE(output.would_lack_label({.coverage = {.still = true}}, Instant{300ms})); });
}

}  // namespace
}  // namespace sidelink::media
