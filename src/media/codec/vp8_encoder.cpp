#include "media/codec/vp8_encoder.h"

#include <algorithm>
#include <map>

#include "media/codec/rate_control.h"
#include "media/codec/vp8_compressor.h"
#include "media/codec/vp8_reduction.h"

namespace sidelink::media {
namespace {

// Each block of 16 by 16 pixels costs about a byte before it has any detail. A small frame takes the highest
// resolution that leaves it this many bytes a block, and keeps it until it has half as many.
constexpr double kBlockBytesMin = 4;
// A change of resolution costs a key frame, so a higher one must have been affordable for this many frames,
// or be so three times over.
constexpr int kFramesBeforeEnlarging = 10;
constexpr int kReducedSpeed = 4;  // libvpx's sharpest, for which a ninth of the pixels or fewer leave time

// A reduced frame is quick to encode, and each packet of it may have to be repaired. So it is tried again
// until it fits, and once if it leaves much room. Trying a full frame again takes as long as sending it.
constexpr double kReducedAim = 0.92;
constexpr double kReducedShareMin = 0.75;
constexpr double kFullShareMax = 2;

// Frames miss their size unevenly, so the usual size is trimmed until their mean is right, over about a
// second.
constexpr double kTrimGain = 0.03;
constexpr double kTrimMax = 0.1;

bool within(double value, double least, double most) { return value >= least && value <= most; }

size_t pixels_of(PictureSize size) { return static_cast<size_t>(size.width) * size.height; }

// The encoder for one entry of kReductions.
struct Resolution {
  std::unique_ptr<Vp8Compressor> compressor;
  RateControl control;
  Picture picture;                                           // the camera's, reduced
  std::array<int, ReferencePlanner::kBuffers> quantisers{};  // of the frames in the buffers
};

}  // namespace

struct Vp8Encoder::State {
  EncoderSettings settings;
  FrameNumber number = 0;
  Duration interval{};  // between captures, smoothed
  double trim = 0;      // a share of the usual size
  Instant capture_last = kLongAgo;
  ReferencePlanner planner;
  PictureSize size{0, 0};
  std::map<size_t, Resolution> resolutions;  // by place in kReductions, made when first needed
  size_t level = 0;                          // the place in use
  int frames_with_room = 0;                  // in a row, for which a higher resolution was affordable

  Result<> start(PictureSize new_size) {
    if (Result<> checked = check_size(new_size); !checked) return checked;
    resolutions.clear();
    planner = {};
    size = new_size;
    level = 0;
    return resolution().map([](Resolution*) {});
  }

  Result<Resolution*> resolution() {
    if (const auto found = resolutions.find(level); found != resolutions.end()) return &found->second;
    const PictureSize coded = reduced(size, kReductions[level]);
    auto compressor = Vp8Compressor::create(coded, kReductions[level] >= 3 ? kReducedSpeed : settings.speed);
    if (!compressor) return fail(compressor.error());
    Resolution made{std::move(*compressor), RateControl(pixels_of(coded)),
                    level == 0 ? Picture() : Picture(coded)};
    return &resolutions.emplace(level, std::move(made)).first->second;
  }

  // A frame's usual size follows the camera's real rate, but not its jitter.
  double usual_bytes(Instant capture) {
    const Duration gap = capture - std::exchange(capture_last, capture);
    if (gap > 0us && gap <= kCaptureGapMax) interval += (gap - interval) / 16;
    return settings.bitrate_mbps * 1e6 / 8 * to_seconds(interval);
  }

  size_t level_for(double bytes) const {
    size_t found = 0;
    while (found + 1 < kReductions.size() &&
           static_cast<double>(pixels_of(reduced(size, kReductions[found]))) / 256 * kBlockBytesMin > bytes)
      ++found;
    return found;
  }

  size_t next_level(double bytes, bool small) {
    const size_t best = small ? level_for(bytes) : 0;
    frames_with_room = best < level ? frames_with_room + 1 : 0;
    const bool enlarge = frames_with_room >= kFramesBeforeEnlarging || level_for(bytes / 3) < level;
    return !small || enlarge || level_for(2 * bytes) > level ? best : level;
  }

  // Whether a frame must fit. One of a few packets must at any resolution.
  bool strict(double wanted, bool small) const {
    return small && (level > 0 || wanted <= 3 * kSmallestFrameBytes);
  }
  double bytes_max(double wanted, bool small) const {
    return strict(wanted, small) ? wanted : kFullShareMax * wanted;
  }

  Result<Bytes> compress(const Picture& picture, const ReferencePlan& plan, double bytes_wanted, bool small) {
    const Result<Resolution*> found = resolution();
    if (!found) return fail(found.error());
    Resolution& at = **found;
    const bool full = level == 0;
    if (!full) scale(picture, at.picture);

    const FrameBasis basis{number - plan.reference.value_or(number), at.quantisers[plan.buffer_read]};
    const double aim = strict(bytes_wanted, small) ? kReducedAim * bytes_wanted : bytes_wanted;
    int quantiser = at.control.quantiser_for(aim, basis);
    for (bool first = true;; first = false) {
      Result<Bytes> bytes = at.compressor->compress(full ? picture : at.picture, plan, quantiser, !full);
      if (!bytes) return bytes;
      if (!full && !plan.reference) append_full_size(*bytes, size);
      const auto made = static_cast<double>(bytes->size());
      const bool too_large = made > bytes_max(bytes_wanted, small) && quantiser < kQuantiserMax;
      const bool too_small = made < kReducedShareMin * bytes_wanted && quantiser > 0 && first && !full;
      if (too_large || too_small) {
        if (!plan.reference) at.control.learn(quantiser, basis, bytes->size());
        quantiser = corrected_quantiser(quantiser, basis, bytes->size(), aim);
        continue;
      }
      at.control.learn(quantiser, basis, bytes->size());
      if (!plan.reference) at.quantisers.fill(quantiser);
      at.quantisers[plan.buffer_written] = quantiser;
      return bytes;
    }
  }
};

Result<std::unique_ptr<Vp8Encoder>> Vp8Encoder::create(const EncoderSettings& settings, FrameNumber first) {
  if (!within(settings.bitrate_mbps, 0.01, 100))
    return fail("cannot encode at {} Mbps: the rate must be from 0.01 to 100", settings.bitrate_mbps);
  if (!within(settings.format.fps, 1, 180))
    return fail("cannot encode {} frames a second: the rate must be from 1 to 180", settings.format.fps);
  if (!within(settings.speed, 4, 16))
    return fail("the encoder's speed must be from 4 to 16, not {}", settings.speed);
  std::unique_ptr<Vp8Encoder> encoder(new Vp8Encoder(std::make_unique<State>(
      State{.settings = settings, .number = first, .interval = from_seconds(1 / settings.format.fps)})));
  if (Result<> started = encoder->state_->start(settings.format.size); !started) return fail(started.error());
  return encoder;
}

Vp8Encoder::Vp8Encoder(std::unique_ptr<State> state) : state_(std::move(state)) {}

Vp8Encoder::~Vp8Encoder() = default;

SourceInfo Vp8Encoder::info() const {
  const double nominal = state_->settings.bitrate_mbps * 1e6 / 8;
  return {.codec = Codec::kVp8,
          .floor_bytes_per_s = state_->settings.floor_share * nominal,
          .nominal_bytes_per_s = nominal};
}

Result<SourceFrame> Vp8Encoder::encode(const Picture& picture, Instant capture,
                                       const ReferenceState& receivers) {
  State& state = *state_;
  if (picture.size() != state.size)
    if (Result<> started = state.start(picture.size()); !started) return fail(started.error());
  // A gap this long begins a new stream, whose receivers hold nothing, but the sender only learns so from
  // this very frame.
  if (capture - state.capture_last > kCaptureGapMax) state.planner = {};
  const double usual = state.usual_bytes(capture);
  const double wanted =
      receivers.bytes_wanted != 0 ? static_cast<double>(receivers.bytes_wanted) : usual * (1 + state.trim);

  const size_t level = state.next_level(wanted, receivers.small);
  if (std::exchange(state.level, level) != level) state.planner.forget_buffers();
  ReferencePlan plan = state.planner.plan(state.number, receivers);
  Result<Bytes> bytes = state.compress(picture, plan, wanted, receivers.small);
  // A picture so hard that the coarsest quantiser is not enough needs a lower resolution still.
  while (bytes && receivers.small && static_cast<double>(bytes->size()) > state.bytes_max(wanted, true) &&
         state.level + 1 < kReductions.size()) {
    ++state.level;
    state.frames_with_room = 0;
    plan = state.planner.plan_key(state.number);
    bytes = state.compress(picture, plan, wanted, receivers.small);
  }
  if (!bytes) {
    state.planner = {};  // what the buffers hold is now unknown
    return fail(bytes.error());
  }
  if (receivers.bytes_wanted == 0)
    state.trim = std::clamp(state.trim + kTrimGain * (1 - static_cast<double>(bytes->size()) / usual),
                            -kTrimMax, kTrimMax);
  return SourceFrame{
      .number = state.number++, .reference = plan.reference, .capture = capture, .bytes = std::move(*bytes)};
}

}  // namespace sidelink::media
