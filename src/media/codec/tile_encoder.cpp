#include "media/codec/tile_encoder.h"

#include "media/codec/frame_encoding.h"
#include "media/codec/horizon_finder.h"
#include "media/codec/reference_planner.h"
#include "media/codec/reference_store.h"

namespace sidelink::media {
namespace {

// A picture is tried as a key frame, to see whether it is empty, if that is expected to be under this many
// floors.
constexpr double kDoubtfulFloorsMax = 3;

bool within(double value, double least, double most) { return value >= least && value <= most; }

}  // namespace

struct TileEncoder::State {
  EncoderSettings settings;
  FrameNumber number = 0;
  Budgeter budgeter;
  PictureSize size{0, 0};
  bool fell_short =
      false;  // of the floor, so that the predictions are not to be trusted for the next picture
  ReferencePlanner reference_planner;
  ReferenceStore references;
  DifficultyMap difficulty;
  FramePlanner planner;
  HorizonFinder finder;
  Compressors compressors;

  Result<EncodedFrame> encode(const Picture& picture, const EncodeRequest& request, const PieceSink& sink) {
    const std::optional<FrameNumber> reference = reference_planner.choose(request.capture, request.receivers);
    const Picture* basis = reference ? references.find(*reference) : nullptr;
    difficulty.measure(picture, basis);
    const FrameBudget budget = budgeter.next(size, request.capture, request.receivers);
    FrameEncoding encoding(settings, compressors, planner, {picture, basis, references.draft(size)},
                           {difficulty, size, request.horizon.value_or(finder.horizon()), !reference},
                           {budget, request.area_max, request.receivers.cause});

    const double floor = floor_bytes(settings, size, budgeter.interval());
    if (fell_short || difficulty.of(whole_of(size)).typical_bytes(0, true) < kDoubtfulFloorsMax * floor) {
      const Result<bool> detailed = encoding.can_reach(floor);
      if (!detailed) return fail(detailed.error());
      if (!*detailed) return EncodedFrame{.empty = true};
    }

    const SourceFrame header{.number = number++, .reference = reference, .capture = request.capture};
    Result<EncodedFrame> frame = encoding.send(header, sink);
    if (!frame) return frame;
    references.keep(header.number, reference, frame->coverage.window);
    reference_planner.sent(header.number, reference, request.capture);
    budgeter.spend(frame->bytes);
    fell_short = static_cast<double>(frame->bytes) < budget.floor;
    return frame;
  }
};

Result<std::unique_ptr<TileEncoder>> TileEncoder::create(const EncoderSettings& settings, FrameNumber first) {
  if (!within(settings.bitrate_mbps, 0.01, 100))
    return fail("cannot encode at {} Mbps: the rate must be from 0.01 to 100", settings.bitrate_mbps);
  if (!within(settings.format.fps, 1, 180))
    return fail("cannot encode {} frames a second: the rate must be from 1 to 180", settings.format.fps);
  if (!within(settings.speed, 4, 16))
    return fail("the encoder's speed must be from 4 to 16, not {}", settings.speed);
  if (Result<> usable = check_size(settings.format.size); !usable) return fail(usable.error());
  return std::unique_ptr<TileEncoder>(new TileEncoder(
      std::make_unique<State>(State{.settings = settings, .number = first, .budgeter = Budgeter(settings)})));
}

TileEncoder::TileEncoder(std::unique_ptr<State> state) : state_(std::move(state)) {}

TileEncoder::~TileEncoder() = default;

SourceInfo TileEncoder::info() const {
  const EncoderSettings& settings = state_->settings;
  return {.codec = Codec::kVp8Tiles,
          .floor_bytes_per_s = floor_bytes(settings, settings.format.size, 1s),
          .nominal_bytes_per_s = settings.bitrate_mbps * 1e6 / 8};
}

Result<EncodedFrame> TileEncoder::encode(const Picture& picture, const EncodeRequest& request,
                                         const PieceSink& sink) {
  State& state = *state_;
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  if (request.horizon && !(within(request.horizon->x, 0, 1) && within(request.horizon->y, 0, 1)))
    return fail("the horizon must be within the picture, not at {}, {}", request.horizon->x,
                request.horizon->y);
  const bool resized = std::exchange(state.size, picture.size()) != picture.size();
  if (resized) state.reference_planner = {};

  // The horizon hardly moves from one picture to the next, so it is sought once the pieces are on their way.
  const bool seeking = !request.horizon;
  if (seeking && resized) state.finder.learn(picture);
  Result<EncodedFrame> frame = state.encode(picture, request, sink);
  if (seeking && !resized) state.finder.learn(picture);

  return frame;
}

Horizon TileEncoder::horizon() const { return state_->finder.horizon(); }

}  // namespace sidelink::media
