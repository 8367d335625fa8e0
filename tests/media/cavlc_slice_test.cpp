#include "media/syntax/cavlc_slice.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "media/h264_camera.h"

namespace sidelink::media::h264 {
namespace {

constexpr uint32_t kMacroblocks = 16 * 9;

SliceFormat format_of(const std::vector<Units>& camera) {
  return parse_cavlc_format(camera[0][0], camera[0][1]).value();
}

// It must not matter how much of the slice had come at each look, so a few ways are tried.
std::optional<uint32_t> find_cavlc_slice_end(ByteView slice, const SliceFormat& format) {
  const std::optional<uint32_t> end = CavlcSlice(format).find_end(slice);
  for (const size_t piece : {7, 1186}) {
    CavlcSlice arriving(format);
    for (size_t size = piece; size < slice.size(); size += piece) arriving.read_ahead(slice.first(size));
    EXPECT_EQ(arriving.find_end(slice), end) << piece;
  }
  return end;
}

// Between them: every table of codes, long levels, raw macroblocks, and each optional part of a header.
TEST(CavlcSlice, EachEndsWhereTheNextBegins) {
  for (const std::string options :
       {"8x8dct=0:weightp=0", "qp=1:subme=9:psy=0:slices=3", "qp=12:ref=2:partitions=all:slice-max-mbs=7",
        "qp=34:ref=5:weightp=2:cqm=jvt:slice-max-size=300", "qp=51:no-deblock=1:slice-max-mbs=17",
        "cqm4=9,8,7,6,5,16,17,18,19,20,21,22,23,24,25,26:bframes=1:b-bias=-90:intra-refresh=1"}) {
    SCOPED_TRACE(options);
    const std::vector<Units> camera = encode_h264("cabac=0:" + options);
    const SliceFormat format = format_of(camera);
    ASSERT_EQ(format.macroblocks, kMacroblocks);
    for (const Units& frame : camera) {
      std::optional<uint32_t> end = 0;
      for (const Bytes& unit : frame) {
        if (!is_slice(unit[0])) continue;
        ASSERT_EQ(end, parse_slice(unit).value().first_macroblock);
        end = find_cavlc_slice_end(unit, format);
      }
      ASSERT_EQ(end, kMacroblocks);
    }
  }
}

TEST(CavlcSlice, OneThatIsCutShortOrRunsOnDoesNotEndThePicture) {
  const std::vector<Units> camera = encode_h264("cabac=0:qp=36");
  const SliceFormat format = format_of(camera);
  for (const size_t frame : {0, 1, 2}) {
    Bytes slice = camera[frame].back();
    for (size_t size = 1; size < slice.size(); ++size)
      ASSERT_NE(CavlcSlice(format).find_end(ByteView(slice).first(size)), kMacroblocks) << size;
    slice.push_back(0x80);
    EXPECT_EQ(find_cavlc_slice_end(slice, format), std::nullopt);
  }
}

TEST(CavlcSlice, GarbledSetsAndSlicesNeverEndBeyondThePicture) {
  const std::vector<Units> camera = encode_h264("cabac=0:slices=4:ref=3");
  SeededEntropy entropy(1);
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    Units units{camera[0][0], camera[0][1], camera[round % camera.size()].back()};
    Bytes& victim = units[round % 3];
    for (int i = 0; i < 3; ++i) victim[entropy.next() % victim.size()] ^= entropy.next();
    const std::optional<SliceFormat> format = parse_cavlc_format(units[0], units[1]);
    if (!format) continue;
    const std::optional<uint32_t> end = find_cavlc_slice_end(units[2], *format);
    EXPECT_LE(end.value_or(0), format->macroblocks);
    refused += end ? 0 : 1;
  }
  EXPECT_GT(refused, 300);
}

TEST(BitReader, DropsEscapesWhereverTheUnitWasCut) {
  Bytes unit(30, 0xff);
  const Bytes tail{0, 0, 3, 0, 0, 3, 3, 0, 3, 0x80};
  ByteWriter(unit).put_bytes(tail);
  for (size_t cut = 30; cut <= unit.size(); ++cut) {
    BitReader in(ByteView(unit).first(cut));
    in.extend(unit);
    for (int i = 1; i < 30; ++i) in.skip(8);
    EXPECT_EQ(in.get(32), 0U);
    EXPECT_EQ(in.get(24), 0x030003U);
    EXPECT_TRUE(in.finished());
  }
}

TEST(CavlcSlice, OtherFormsAreLeftAlone) {
  for (const std::string options : {"cabac=1", "cabac=0:interlaced=1", "cabac=0:qp=0"}) {
    const std::vector<Units> camera = encode_h264(options);
    EXPECT_FALSE(parse_cavlc_format(camera[0][0], camera[0][1])) << options;
  }
}

}  // namespace
}  // namespace sidelink::media::h264
