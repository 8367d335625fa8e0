#include "media/codec/tile_encoder.h"

#include <algorithm>

#include "media/codec/frame_planner.h"
#include "media/codec/horizon_finder.h"
#include "media/codec/reference_store.h"
#include "media/codec/size_cache.h"
#include "media/codec/tile_format.h"
#include "media/codec/vp8_codec.h"

namespace sidelink::media {
namespace {

// At the quickest speeds libvpx hardly looks for motion, and so smears a distant car that moves.
constexpr int kHorizonSpeedMax = 8;

// A tile is at most this much sharper or coarser than the frame was planned to be, so that no seam shows.
constexpr int kQuantiserStrayMax = 4;

// Toward the floor, the tiles still to come are counted on for this share of their expected bytes, and for no
// more than this share of their sharpest key frames.
constexpr double kExpectedShareTrusted = 0.6;
constexpr double kKeyShareTrusted = 0.4;
// A picture is tried as a key frame, to see whether it is empty, if that is expected to be under this many
// floors.
constexpr double kDoubtfulFloorsMax = 3;

bool within(double value, double least, double most) { return value >= least && value <= most; }

double trusted_bytes(std::span<const TilePlan> tiles, int quantiser) {
  double sum = 0;
  for (const TilePlan& tile : tiles)
    sum +=
        std::min(kExpectedShareTrusted * tile.bytes(quantiser), kKeyShareTrusted * tile.sharpest_key_bytes());
  return sum;
}

}  // namespace

struct TileEncoder::State {
  // The frame that is being encoded.
  struct Job {
    const Picture& picture;
    const Picture* reference;
    FramePlanner::Scene scene;
    FramePlanner::Limits limits;
    SourceFrame header;
    double spent = 0;
  };

  EncoderSettings settings;
  FrameNumber number = 0;
  Budgeter budgeter;
  PictureSize size{0, 0};
  Instant capture_last = kLongAgo;
  bool fell_short =
      false;  // of the floor, so that the predictions are not to be trusted for the next picture
  ReferenceStore references;
  DifficultyMap difficulty;
  FramePlanner planner;
  HorizonFinder finder;
  SizeCache<TileCompressor> compressors;

  // Encodes a tile into the draft of the next reference. A later try replaces an earlier one.
  Result<Bytes> compress(const Job& job, TilePlan& tile, int quantiser) {
    TileCompressor& compressor = compressors.get(size_of(tile.tile));
    if (!tile.key)
      if (Result<> set = compressor.predict_from(*job.reference, tile.tile); !set) return fail(set.error());
    const int speed = tile.place == 0 ? std::min(settings.speed, kHorizonSpeedMax) : settings.speed;
    return compressor.compress(job.picture, tile.tile, {quantiser, speed, tile.key}).map([&](ByteView vp8) {
      compressor.reconstruct(references.draft(size), tile.tile);
      Bytes piece = write_piece({size, tile.tile, vp8});
      planner.learn(tile, quantiser, piece.size());
      return piece;
    });
  }

  // Encodes the first of the tiles that are left, again and again until the frame can end between its floor
  // and its limit, or until this tile can do no more about that.
  Result<Bytes> fit(const Job& job, std::span<TilePlan> left, int planned) {
    const FrameBudget& budget = job.limits.budget;
    TilePlan& tile = left.front();
    const std::span<const TilePlan> rest = left.subspan(1);
    const auto aimed = [&] {
      return std::min(quantiser_for(left, budget.aim - job.spent), tile.quantiser_max);
    };
    const double most = budget.limit - job.spent - bytes_of(rest, kQuantiserMax);
    const double least = budget.floor - job.spent - trusted_bytes(rest, planned);
    if (tile.bytes(0) < least) tile.key = true;
    int quantiser = std::min(std::clamp(aimed(), planned - kQuantiserStrayMax, planned + kQuantiserStrayMax),
                             tile.quantiser_max);
    for (bool short_before = false;;) {
      Result<Bytes> piece = compress(job, tile, quantiser);
      if (!piece) return piece;
      if (const auto bytes = static_cast<double>(piece->size());
          bytes < least && (quantiser > 0 || !tile.key)) {
        short_before = true;
        const bool sharper_will_do = quantiser > 0 && (tile.key || tile.bytes(0) >= least);
        tile.key = tile.key || !sharper_will_do;
        quantiser = sharper_will_do ? std::min(aimed(), quantiser * 3 / 4) : aimed();
      } else if (bytes > most && quantiser < tile.quantiser_max && !short_before) {
        quantiser = std::max(aimed(), quantiser + 1);
      } else {
        return piece;
      }
    }
  }

  Result<bool> is_empty(Job& job) {
    const double floor = floor_bytes(settings, size, budgeter.interval());
    if (!fell_short && difficulty.of(whole_of(size)).typical_bytes(0, true) > kDoubtfulFloorsMax * floor)
      return false;
    double bytes = 0;
    for (TilePlan& tile : planner.tiles_of(whole_of(size), job.scene, job.limits.budget)) {
      tile.key = true;
      const Result<Bytes> piece = compress(job, tile, 0);
      if (!piece) return fail(piece.error());
      bytes += static_cast<double>(piece->size());
      if (bytes >= floor) return false;
    }
    return true;
  }

  // Gives the window that was sent.
  Result<Window> send_tiles(Job& job, const PieceSink& sink) {
    const FrameBudget& budget = job.limits.budget;
    std::vector<TilePlan> tiles = planner.plan(job.scene, job.limits);
    int planned = quantiser_for(tiles, budget.aim);
    Window window;
    for (size_t next = 0; next < tiles.size();) {
      Result<Bytes> piece = fit(job, std::span(tiles).subspan(next), planned);
      if (!piece) return fail(piece.error());
      const auto bytes = static_cast<double>(piece->size());
      if (next == 0 && bytes > budget.limit) {
        if (std::vector<TilePlan> narrower = planner.plan_narrower(job.scene, job.limits);
            !narrower.empty()) {
          tiles = std::move(narrower);
          planned = quantiser_for(tiles, budget.aim);
          continue;
        }
      }
      window = next == 0 ? tiles[next].tile : joined(window, tiles[next].tile);
      job.spent += bytes;
      const std::span<const TilePlan> rest = std::span(tiles).subspan(++next);
      SourceFrame frame = job.header;
      frame.bytes = std::move(*piece);
      frame.more = !rest.empty();
      if (frame.more) frame.bytes_expected = static_cast<size_t>(job.spent + bytes_of(rest, planned));
      frame.coverage = coverage_of(window, size, planner.cause());
      sink(std::move(frame));
    }
    return window;
  }

  Result<EncodedFrame> encode(const Picture& picture, const EncodeRequest& request, const PieceSink& sink) {
    const std::optional<FrameNumber> reference = references.newest_decoded(request.receivers);
    const Picture* basis = reference ? references.find(*reference) : nullptr;
    difficulty.measure(picture, basis);
    Job job{
        picture,
        basis,
        {difficulty, size, request.horizon.value_or(finder.horizon()), !reference},
        {budgeter.next(size, request.capture, request.receivers), request.area_max, request.receivers.cause},
        {.number = number, .reference = reference, .capture = request.capture}};
    const Result<bool> empty = is_empty(job);
    if (!empty) return fail(empty.error());
    if (*empty) return EncodedFrame{.empty = true};

    ++number;
    return send_tiles(job, sink).map([&](Window window) {
      references.keep(job.header.number, reference, window);
      planner.sent(window);
      fell_short = job.spent < job.limits.budget.floor;
      const auto bytes = static_cast<size_t>(job.spent);
      budgeter.spend(bytes);
      return EncodedFrame{.coverage = coverage_of(window, size, planner.cause()), .bytes = bytes};
    });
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
  // A gap this long begins a new stream, whose receivers hold nothing, but the sender only learns so from
  // this very frame.
  const bool new_stream = request.capture - state.capture_last > kCaptureGapMax;
  if (resized || new_stream || request.receivers.key_wanted) state.references.clear();

  // The horizon hardly moves from one picture to the next, so it is sought once the pieces are on their way.
  const bool seeking = !request.horizon;
  if (seeking && resized) state.finder.learn(picture);
  Result<EncodedFrame> frame = state.encode(picture, request, sink);
  if (seeking && !resized) state.finder.learn(picture);
  if (frame && !frame->empty) state.capture_last = request.capture;
  return frame;
}

Horizon TileEncoder::horizon() const { return state_->finder.horizon(); }

}  // namespace sidelink::media
