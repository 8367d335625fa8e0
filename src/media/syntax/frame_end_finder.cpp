// CAVLC is read by our own quick walk, and CABAC by OpenH264's parse-only mode, which makes no pixels.
#include "media/syntax/frame_end_finder.h"

#include <wels/codec_api.h>

namespace sidelink::media {

void FrameEndFinder::Release::operator()(ISVCDecoder* parser) const {
  parser->Uninitialize();
  WelsDestroyDecoder(parser);
}

void FrameEndFinder::read_ahead(ByteView so_far, const ParameterSets& sets) {
  if (!cavlc_ && h264::is_slice(so_far[0]))
    if (const auto start = h264::parse_slice(so_far); start && sets.cover(start->pps))
      begin_slice(*start, sets);
  if (cavlc_) cavlc_->read_ahead(so_far);
}

bool FrameEndFinder::completes_picture(ByteView slice, const h264::SliceStart& start,
                                       const ParameterSets& sets) {
  const uint32_t counted = std::exchange(counted_, 0);
  if (!cavlc_) begin_slice(start, sets);
  const std::unique_ptr<h264::CavlcSlice> cavlc = std::move(cavlc_);
  if (!cavlc) return parser_completes(slice, start, sets);
  state_ = State::kLost;
  if (start.first_macroblock != 0 && start.first_macroblock != counted) return false;
  counted_ = cavlc->find_end(slice).value_or(0);
  return counted_ == cavlc->format().macroblocks;
}

void FrameEndFinder::begin_slice(const h264::SliceStart& start, const ParameterSets& sets) {
  const auto [sps, pps, vps] = sets.named_by(start.pps);
  if (const auto format = h264::parse_cavlc_format(sps, pps))
    cavlc_ = std::make_unique<h264::CavlcSlice>(*format);
}

bool FrameEndFinder::parser_completes(ByteView slice, const h264::SliceStart& start,
                                      const ParameterSets& sets) {
  const bool starts_picture = start.first_macroblock == 0;
  // Macroblocks that were counted for one picture must never help to complete another.
  if (state_ != (starts_picture ? State::kBetweenPictures : State::kInsidePicture)) state_ = State::kLost;
  if (state_ == State::kLost) {
    if (!starts_picture || h264::type_of(slice[0]) != h264::UnitType::kKeySlice) return false;
    restart();
  }
  Bytes units;
  // Only those in use: it would stumble over a garbled set that nothing names.
  if (sets_told_.insert(start.pps).second) {
    const auto [sps, pps, vps] = sets.named_by(start.pps);
    h264::append_unit(units, h264::with_known_level(sps));
    h264::append_unit(units, pps);
  }
  h264::append_unit(units, slice);
  state_ = parse(units);
  return state_ == State::kBetweenPictures;
}

void FrameEndFinder::restart() {
  ISVCDecoder* parser = nullptr;
  SIDELINK_ASSERT(WelsCreateDecoder(&parser) == 0);
  parser_.reset(parser);
  int log_level = WELS_LOG_QUIET;
  parser->SetOption(DECODER_OPTION_TRACE_LEVEL, &log_level);
  SDecodingParam settings{};
  settings.bParseOnly = true;
  settings.eEcActiveIdc = ERROR_CON_DISABLE;
  settings.sVideoProperty.eVideoBsType = VIDEO_BITSTREAM_AVC;
  SIDELINK_ASSERT(parser->Initialize(&settings) == 0);
  sets_told_.clear();
}

FrameEndFinder::State FrameEndFinder::parse(ByteView units) {
  SParserBsInfo picture{};
  const int taken = parser_->DecodeParser(units.data(), static_cast<int>(units.size()), &picture);
  if ((taken & ~dsFramePending) != 0) return State::kLost;
  // The parser only queues slices. It parses them when it is called with no data.
  const int parsed = parser_->DecodeParser(nullptr, 0, &picture);
  if (parsed == dsFramePending) return State::kInsidePicture;
  return parsed == dsErrorFree && picture.iNalNum > 0 ? State::kBetweenPictures : State::kLost;
}

}  // namespace sidelink::media
