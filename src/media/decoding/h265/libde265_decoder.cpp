// libde265 says nothing of a missing slice. So each new picture's memory is strewn with a pattern, and the
// picture is whole once the decoder has written over all of it.
#include <libde265/de265.h>

#include <cstring>

#include "media/decoding/slice_decoder.h"

namespace sidelink::media {
namespace {

constexpr uint64_t kUnwritten = 0x9b17'e243'd86c'05fa;
constexpr int kBlockSide = 16;  // a slice is whole blocks of at least this size
constexpr int kAlignment = 64;
constexpr int kStepsMax = 8;
constexpr int kReorderedMax = 16;

int planes_of(const de265_image* image) {
  return de265_get_chroma_format(image) == de265_chroma_mono ? 1 : Picture::kPlanes;
}

int sample_bytes(int bits) { return bits > 8 ? 2 : 1; }

// Calls `visit` with where each block's first sample is, from the bottom row up, for as long as it says to.
template <typename Visit>
bool each_block(const RawPlane& luma, Visit visit) {
  for (int y = (luma.height - 1) / kBlockSide * kBlockSide; y >= 0; y -= kBlockSide)
    for (int x = 0; x < luma.width; x += kBlockSide)
      if (!visit(y * luma.stride + x * sample_bytes(luma.bits))) return false;
  return true;
}

class Libde265Decoder final : public SliceDecoder {
 public:
  Libde265Decoder(const VideoSignal& signal, PictureSize most) : signal_(signal), fitter_(most) {
    SIDELINK_ASSERT(decoder_ != nullptr);
    de265_set_parameter_bool(decoder_, DE265_DECODER_PARAM_SUPPRESS_FAULTY_PICTURES, 1);
    de265_image_allocation allocation{allocate, release};
    de265_set_image_allocation_functions(decoder_, &allocation, this);
  }

  ~Libde265Decoder() override { de265_free_decoder(decoder_); }

  Result<> add_unit(ByteView unit) override { return push(unit, {}); }

  Result<bool> decode(const Slice& slice) override {
    if (slice.first) luma_ = {};
    // libde265 takes a picture's memory from us only while its SAO filter is off, and runs that filter only
    // at the end of the picture.
    de265_set_parameter_bool(decoder_, DE265_DECODER_PARAM_DISABLE_SAO, 1);
    if (const Result<> pushed = push(slice.unit, slice.capture); !pushed) return fail(pushed.error());
    if (luma_.samples == nullptr) return fail("a slice cannot be decoded");
    if (!all_written()) return false;
    de265_set_parameter_bool(decoder_, DE265_DECODER_PARAM_DISABLE_SAO, 0);
    de265_push_end_of_frame(decoder_);
    if (const Result<> done = run(); !done) return fail(done.error());
    ++held_;
    while (const de265_image* image = de265_peek_next_picture(decoder_)) {
      RawPicture raw{.signal = signal_};
      for (int i = 0; i < planes_of(image); ++i) {
        RawPlane& plane = raw.planes[i];
        plane = {.width = de265_get_image_width(image, i),
                 .height = de265_get_image_height(image, i),
                 .bits = de265_get_bits_per_pixel(image, i)};
        plane.samples = de265_get_image_plane(image, i, &plane.stride);
      }
      const Result<const Picture*> picture = fitter_.fit(raw);
      if (!picture) return fail(picture.error());
      newest_ = {*picture, Instant{Duration{de265_get_image_PTS(image)}}};
      held_max_ = std::min(held_max_, --held_);
      de265_release_next_picture(decoder_);
    }
    // libde265 keeps back a picture whose reference is missing, and a steady number of others if there are
    // B-frames.
    if (held_ > held_max_) return fail("the camera left out a frame");
    return true;
  }

  std::optional<TimedPicture> take() override { return std::exchange(newest_, std::nullopt); }

 private:
  Result<> push(ByteView unit, Instant capture) {
    de265_push_NAL(decoder_, unit.data(), static_cast<int>(unit.size()), capture.time_since_epoch().count(),
                   nullptr);
    return run();
  }

  // Until it wants more. Inside a picture it never says so.
  Result<> run() {
    de265_error error = DE265_OK;
    for (int step = 0, more = 1; step < kStepsMax && more != 0 && error == DE265_OK; ++step)
      error = de265_decode(decoder_, &more);
    if (error == DE265_OK || error == DE265_ERROR_WAITING_FOR_INPUT_DATA) error = de265_get_warning(decoder_);
    if (error == DE265_OK) return {};
    return fail("a slice cannot be decoded: {}", de265_get_error_text(error));
  }

  bool all_written() const {
    return each_block(luma_, [this](int at) {
      return std::memcmp(luma_.samples + at, &kUnwritten, sizeof kUnwritten) != 0;
    });
  }

  static int allocate(de265_decoder_context*, de265_image_spec* spec, de265_image* image, void* self) {
    if (!check_coded_size(spec->width, spec->height)) return 0;
    const de265_chroma chroma = de265_get_chroma_format(image);
    std::array<int, Picture::kPlanes> strides{};
    std::array<size_t, Picture::kPlanes + 1> starts{};
    for (int i = 0; i < Picture::kPlanes; ++i) {
      const int width = spec->width / (i > 0 && chroma != de265_chroma_444 ? 2 : 1);
      const int height = spec->height / (i > 0 && chroma <= de265_chroma_420 ? 2 : 1);
      strides[i] = (width / kAlignment + 2) * kAlignment * sample_bytes(de265_get_bits_per_pixel(image, i));
      starts[i + 1] = starts[i] + static_cast<size_t>(strides[i]) * (height + 2);
    }
    auto* memory = static_cast<uint8_t*>(std::aligned_alloc(kAlignment, starts.back()));
    if (memory == nullptr) return 0;
    for (int i = 0; i < Picture::kPlanes; ++i)
      de265_set_image_plane(image, i, memory + starts[i], strides[i], i == 0 ? memory : nullptr);
    const RawPlane made{.samples = memory,
                        .stride = strides[0],
                        .width = spec->width,
                        .height = spec->height,
                        .bits = de265_get_bits_per_pixel(image, 0)};
    each_block(made, [memory](int at) { return std::memcpy(memory + at, &kUnwritten, sizeof kUnwritten); });
    // libde265 may go on to allocate a stand-in for a missing reference, so only its first allocation is the
    // picture that it decodes.
    RawPlane& luma = static_cast<Libde265Decoder*>(self)->luma_;
    if (luma.samples == nullptr) luma = made;
    return 1;
  }

  static void release(de265_decoder_context*, de265_image* image, void* self) {
    void* memory = de265_get_image_plane_user_data(image, 0);
    if (RawPlane& luma = static_cast<Libde265Decoder*>(self)->luma_; luma.samples == memory) luma = {};
    std::free(memory);
  }

  VideoSignal signal_;
  PictureFitter fitter_;
  de265_decoder_context* decoder_ = de265_new_decoder();
  RawPlane luma_;  // of the picture under way
  int held_ = 0;   // pictures decoded and not yet given
  int held_max_ = kReorderedMax;
  std::optional<TimedPicture> newest_;
};

}  // namespace

bool decodes_h265() { return true; }

Result<std::unique_ptr<SliceDecoder>> make_h265_decoder(const VideoSignal& signal, PictureSize most) {
  return std::make_unique<Libde265Decoder>(signal, most);
}

}  // namespace sidelink::media
