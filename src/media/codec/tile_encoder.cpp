#include "media/codec/tile_encoder.h"

#include "media/codec/frame_encoding.h"
#include "media/codec/reference_planner.h"
#include "media/codec/reference_store.h"

namespace sidelink::media {
namespace {

// A picture is tried as a key frame, to see whether it is empty, if that is expected to be under so many
// floors. A test pattern's can be a fifth of what is expected.
constexpr double kDoubtfulFloorsMax = 8;
// A picture whose sharpest key frame proves to be this many times the floor vouches for the pictures after
// it, while they are expected to be much like it.
constexpr double kVouchingFloorsMin = 1.5;
constexpr double kLikenessMin = 0.8;

bool within(double value, double least, double most) { return value >= least && value <= most; }

}  // namespace

struct TileEncoder::State {
  EncoderSettings settings;
  FrameNumber number = 0;
  Budgeter budgeter;
  PictureSize size{0, 0};
  double vouched_for = 0;  // the expected size of the sharpest key frame of a picture that vouches, or 0
  ReferencePlanner reference_planner;
  ReferenceStore references;
  DifficultyMap difficulty;

  HorizonFinder finder;
  EncodingTools tools;

  Result<bool> is_empty(FrameEncoding& encoding, Readout& readout) {
    // A picture is not withheld for being smaller or rarer than the settings said, even if it misses the
    // floor.
    const double floor =
        std::min(to_seconds(budgeter.interval()), 1 / settings.format.fps) *
        std::min(floor_bytes_per_s(settings, size), floor_bytes_per_s(settings, settings.format.size));
    const auto expected = [&] { return difficulty.of(whole_of(size)).typical_bytes(0, true); };
    const double guessed = expected();
    if (within(guessed, kLikenessMin * vouched_for, vouched_for / kLikenessMin)) return false;
    vouched_for = 0;
    if (guessed > kDoubtfulFloorsMax * floor) return false;
    if (Result<> whole = readout.await_all(); !whole) return fail(whole.error());
    const double bytes = encoding.sharpest_key_bytes(kVouchingFloorsMin * floor);
    if (bytes >= kVouchingFloorsMin * floor) vouched_for = expected();
    return bytes < floor;
  }

  Result<EncodedFrame> encode(const Picture& picture, const EncodeRequest& request, const PieceSink& sink) {
    const bool resized = std::exchange(size, picture.size()) != picture.size();
    if (resized) reference_planner = {};
    const std::optional<FrameNumber> reference = reference_planner.choose(request.capture, request.receivers);
    const Reference* basis = reference ? references.find(*reference) : nullptr;
    Readout readout(picture, basis != nullptr ? &basis->picture : nullptr, request.await_rows, difficulty);
    const bool by_rows = static_cast<bool>(request.await_rows);
    if (Result<> begun = readout.await(by_rows && !resized ? 0 : size.height); !begun) {
      size = {0, 0};
      return fail(begun.error());
    }
    const FrameBudget budget = budgeter.next(size, request.capture, request.receivers);
    const Window band =
        band_of(size, request.horizon ? HorizonRows{request.horizon->y, request.horizon->y} : finder.rows());
    FrameEncoding encoding(
        tools, {picture, basis, number - reference.value_or(number), references.draft(size), readout},
        {difficulty, size, band, !reference, by_rows},
        {budget, request.area_max, request.receivers.cause, request.receivers.whole_wanted});

    const Result<bool> empty = is_empty(encoding, readout);
    if (!empty) return fail(empty.error());
    if (*empty) return EncodedFrame{.empty = true};
    if (budgeter.skips(request.receivers)) return readout.await_all().map([] { return EncodedFrame{}; });

    const SourceFrame header{.number = number, .reference = reference, .capture = request.capture};
    Result<EncodedFrame> frame = encoding.send(header, sink);
    budgeter.spend(encoding.bytes_sent(), tools.planner.grade());
    if (encoding.bytes_sent() > 0) ++number;
    if (!frame || frame->bytes == 0) return frame;
    references.keep(header.number, reference);
    reference_planner.sent(header.number, reference, request.capture);
    if (static_cast<double>(frame->bytes) < budget.floor) vouched_for = 0;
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
  if (Result<> able = blocks::check_processor(); !able) return fail(able.error());
  if (Result<> usable = check_size(settings.format.size); !usable) return fail(usable.error());
  auto state = std::make_unique<State>(State{.settings = settings,
                                             .number = first,
                                             .budgeter = Budgeter(settings),
                                             .tools = {.speed = settings.speed}});
  if (settings.threads > 1)
    state->tools.side_thread = std::make_unique<SideThread>(SideThread::Cores::kOneHalf);
  return std::unique_ptr<TileEncoder>(new TileEncoder(std::move(state)));
}

TileEncoder::TileEncoder(std::unique_ptr<State> state) : state_(std::move(state)) {}

TileEncoder::~TileEncoder() = default;

SourceInfo TileEncoder::info() const {
  const EncoderSettings& settings = state_->settings;
  return {.codec = Codec::kTiles,
          .floor_bytes_per_s = floor_bytes_per_s(settings, settings.format.size),
          .nominal_bytes_per_s = settings.bitrate_mbps * 1e6 / 8,
          .keeps_true = true};
}

Result<EncodedFrame> TileEncoder::encode(const Picture& picture, const EncodeRequest& request,
                                         const PieceSink& sink) {
  State& state = *state_;
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  if (request.horizon && !(within(request.horizon->x, 0, 1) && within(request.horizon->y, 0, 1)))
    return fail("the horizon must be within the picture, not at {}, {}", request.horizon->x,
                request.horizon->y);

  // The horizon hardly moves from one picture to the next, so it is sought once the pieces are on their way.
  Result<EncodedFrame> frame = state.encode(picture, request, sink);
  if (frame && !request.horizon) state.finder.learn(picture);
  return frame;
}

HorizonFinder& TileEncoder::finder() { return state_->finder; }

}  // namespace sidelink::media
