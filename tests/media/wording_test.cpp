#include "media/display/wording.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "media/display/overlay.h"
#include "media/sources/labels_file.h"
#include "scratch.h"

namespace sidelink::media {
namespace {

using testing::HasSubstr;

constexpr const char* kFont = "/usr/share/fonts/truetype/dejavu/DejaVuSans-Bold.ttf";
const std::string kWithFont = std::string("font = \"") + kFont + "\"\n";

class Labels : public testing::Test {
 protected:
  ~Labels() override { Wording::use(nullptr); }
  auto load(const std::string& text) const {
    return load_labels(scratch.write("labels.toml", bytes_of(text)));
  }
  std::string refusal(const std::string& text) const { return load(text).error().message; }

  Scratch scratch;
};

TEST_F(Labels, EachPhraseOfALineIsTranslatedAndKeepsItsNumbers) {
  const auto wording =
      load("car_ahead = '{metres} m VOOR: AUTO {car}'\nchannel_full = 'VOL'\nturned_left = 'LINKS'").value();
  EXPECT_EQ(wording->translate("CAR 17, 40 m AHEAD"), "40 m VOOR: AUTO 17");
  EXPECT_EQ(wording->translate("THIS CAR HAS TURNED LEFT. CHANNEL FULL: THIS VIEW IS ABOUT TO END"),
            "LINKS. VOL: THIS VIEW IS ABOUT TO END");
}

TEST_F(Labels, TheyAreDrawnInTheirFontOnAnyPicture) {
  const uint64_t english = pixel_hash(lost_view({320, 180}));
  Wording::use(load(kWithFont + "view_lost = 'НЕТ ИЗОБРАЖЕНИЯ'").value());
  const Picture lost = lost_view({320, 180});
  EXPECT_NE(pixel_hash(lost), english);
  EXPECT_GT(std::ranges::count(lost.bytes(), kWhite), 500);
  for (int side = 16; side < 400; side += 22) {
    Picture picture({side, 416 - side});
    draw_overlay(picture, {.caption = "CAR 1: AT THE CORNER",
                           .warning = "VIEW LOST",
                           .corner = CornerPlan{.camera = {20, 30}, .camera_heading = 90, .corner = 30}});
    EXPECT_GT(picture.row(1, 0)[0], 150) << side;
  }
}

TEST_F(Labels, WhatCouldNotBeReadOnTheScreenIsRefusedWithItsCause) {
  EXPECT_THAT(refusal("view_lost = 'KEIN BÜLD'"),
              HasSubstr("labels.toml:1: view_lost: U+00DC is not in the built-in font"));
  EXPECT_THAT(refusal(kWithFont + "view_lost = '映像なし'"), HasSubstr("the font has no U+6620"));
  EXPECT_THAT(refusal(kWithFont + "view_lost = 'אין'"), HasSubstr("cannot lay out"));
  EXPECT_THAT(refusal("view_lost = ' '"), HasSubstr("needs from 1"));
  EXPECT_THAT(refusal("car_ahead = 'AUTO {car}'"), HasSubstr("lacks {metres}"));
  EXPECT_THAT(refusal("view_lots = 'X'"), HasSubstr("view_lots"));
  for (const size_t bytes : {0, 20, 100'000}) {
    scratch.write("cut.ttf", bytes_of(read_file(kFont).value().substr(0, bytes)));
    EXPECT_THAT(refusal("font = 'cut.ttf'"), HasSubstr("not a whole")) << bytes;
  }
}

}  // namespace
}  // namespace sidelink::media
