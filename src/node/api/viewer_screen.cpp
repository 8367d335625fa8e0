#include "node/api/viewer_screen.h"

#include <absl/cleanup/cleanup.h>

#include "media/display/wording.h"
#include "node/api/calls.h"

namespace sidelink::api {
namespace {

struct Calling {
  const SidelinkFrame* frame = nullptr;
  SidelinkFrameDetails details{};
  bool* reads_details = nullptr;
  bool dropped = false;
  ByteView annex;
  bool must_dim = false;
};
thread_local Calling calling;

// H.264 that is passed through is cut wherever its packets happened to end, so no piece can be decoded alone.
bool pieces_stand_alone(Codec codec) { return codec != Codec::kH264; }

bool decodes(const SidelinkViewer& viewer, Codec codec) {
  return codec != Codec::kGenerated && (viewer.codecs >> codec_of(codec) & 1) != 0;
}

}  // namespace

ViewerScreen::ViewerScreen(const SidelinkViewer& viewer, SidelinkPieceHandler on_piece)
    : Screen({.takes = decodes(viewer, Codec::kVp8) ? Takes::kBitstream : Takes::kPictures,
              .codecs = (viewer.codecs | node::kDrawableCodecs) & ~node::bit_of(Codec::kGenerated),
              .proof =
                  viewer.on_show != nullptr ? node::Witness::Proof::kTaken : node::Witness::Proof::kNoScreen,
              .caption = false,  // The car's software draws its own.
              .pieces = on_piece != nullptr}),
      viewer_(viewer),
      on_piece_(on_piece) {}

Result<SidelinkFrameDetails> ViewerScreen::details_of(const SidelinkFrame* frame) {
  if (frame != calling.frame)
    return fail("a frame's details can be read only in the callback that was given it");
  *calling.reads_details = true;
  return calling.details;
}

Result<ByteView> ViewerScreen::annex_of(const SidelinkFrame* frame) {
  if (frame != calling.frame)
    return fail("a frame's scene can be read only in the callback that was given it");
  return calling.annex;
}

Result<bool> ViewerScreen::dimming_of(const SidelinkFrame* frame) {
  if (frame != calling.frame)
    return fail("a frame can be asked about only in the callback that was given it");
  return calling.must_dim;
}

Result<> ViewerScreen::drop(const SidelinkFrame* frame) {
  if (frame != calling.frame) return fail("a frame can be dropped only in the callback that was given it");
  calling.dropped = true;
  return {};
}

template <typename Callback>
auto ViewerScreen::call(Callback callback, const ReceivedFrame& frame, const media::Picture* picture) {
  SidelinkImage image{};
  if (picture != nullptr)
    image = {picture->width(), picture->height(), picture->bytes().data(), picture->bytes().size()};
  const SidelinkFrame out{.codec = codec_of(frame.codec),
                          .bytes = frame.bytes.data(),
                          .size = frame.bytes.size(),
                          .key = !frame.reference,
                          .image = picture != nullptr ? &image : nullptr,
                          .deadline_ns = nanoseconds_of(node::to_steady(frame.deadline))};
  calling = {
      &out, {raw(frame.sender), plain_coverage(frame.coverage), notes_.warning.c_str()}, &reads_details_};
  calling.annex = frame.annex;
  calling.must_dim = must_dim;
  const absl::Cleanup forget = [] { calling.frame = nullptr; };
  return callback(viewer_.user, &out);
}

template <typename Frame>
void ViewerScreen::give_piece(const Frame& frame, size_t index, ByteView bytes) {
  const std::pair id{frame.stream, frame.number};
  if (std::exchange(begun_, id) != id) given_.reset();
  if (given_[index] || bytes.empty()) return;
  const SidelinkPiece out{.codec = codec_of(frame.codec),
                          .bytes = bytes.data(),
                          .size = bytes.size(),
                          .index = static_cast<uint32_t>(index),
                          .key = !frame.reference,
                          .begins_frame = given_.none()};
  given_[index] = true;
  on_piece_(viewer_.user, &out);
}

void ViewerScreen::decode_piece(const ReceivedPiece& piece) {
  if (decodes(viewer_, piece.codec) && pieces_stand_alone(piece.codec))
    give_piece(piece, piece.index, piece.bytes);
}

bool ViewerScreen::decode(const ReceivedFrame& frame) {
  if (traits.pieces) {
    const ByteView bytes = frame.bytes;
    const std::span ends(frame.piece_ends.data(),
                         pieces_stand_alone(frame.codec) ? frame.piece_ends.size() : 0);
    if (ends.empty()) give_piece(frame, 0, bytes);
    for (size_t index = 0, start = 0; index < ends.size(); start = ends[index++])
      give_piece(frame, index, bytes.subspan(start, ends[index] - start));
  }
  return viewer_.on_decode == nullptr || call(viewer_.on_decode, frame);
}

std::optional<ViewTrouble> ViewerScreen::show(const ReceivedFrame& frame, const media::Picture* picture,
                                              const node::Receipt& /*later*/) {
  if (viewer_.on_show == nullptr) return node::kShown;
  const bool lacks_banner = notes_.elsewhere && passed_through && frame.codec != Codec::kGenerated;
  if (picture == nullptr && (frame.coverage.still || lacks_banner) && !reads_details_) {
    skip(frame);
    return ViewTrouble::kUnlabelled;
  }
  call(viewer_.on_show, frame, picture);
  return calling.dropped ? ViewTrouble::kSlowPlayer : node::kShown;
}

void ViewerScreen::skip(const ReceivedFrame& frame) {
  if (viewer_.on_late != nullptr) call(viewer_.on_late, frame);
}

void ViewerScreen::blank() {
  if (viewer_.on_view_lost != nullptr) viewer_.on_view_lost(viewer_.user);
}

void ViewerScreen::annotate(const node::Notes& notes) {
  const bool refused = std::exchange(notes_, notes).refusal != notes.refusal && !notes.refusal.empty();
  if (const auto wording = media::Wording::in_use()) notes_.warning = wording->translate(notes_.warning);
  if (refused && viewer_.on_refused != nullptr) viewer_.on_refused(viewer_.user, notes.refusal.c_str());
}

}  // namespace sidelink::api
