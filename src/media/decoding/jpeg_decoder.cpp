// libjpeg only warns of damage, and it also warns of harmless padding. Its simpler interface, TurboJPEG,
// tells of the first warning alone, so padding would hide all the damage after it.
#include "media/decoding/jpeg_decoder.h"

#include <csetjmp>
#include <cstdio>

// These need <cstdio> first.
#include <jerror.h>
#include <jpeglib.h>

namespace sidelink::media {
namespace {

constexpr size_t kPaddingMax = 32;
constexpr size_t kRowsMax = MAX_SAMP_FACTOR * DCTSIZE;  // of a plane, in one row of blocks

// libjpeg makes a picture of half or a quarter of the size for much less work.
int divisor_for(int width, int height, PictureSize most) {
  const PictureSize fitted = fit_size(width, height, 1, most);
  for (const int divisor : {4, 2})
    if (width % (2 * divisor) == 0 && height % (2 * divisor) == 0 && width / divisor >= fitted.width &&
        height / divisor >= fitted.height)
      return divisor;
  return 1;
}

// The decoding of one file, which stops at its first fault.
class Decoding {
 public:
  explicit Decoding(ByteView jpeg) : jpeg_(jpeg) {
    state_.err = jpeg_std_error(&errors_);
    state_.client_data = this;
    errors_.error_exit = [](j_common_ptr state) { static_cast<Decoding*>(state->client_data)->stop(); };
    errors_.emit_message = [](j_common_ptr state, int level) {
      if (level < 0) static_cast<Decoding*>(state->client_data)->on_warning();
    };
  }
  Decoding(const Decoding&) = delete;
  ~Decoding() { jpeg_destroy_decompress(&state_); }

  const jpeg_decompress_struct& state() const { return state_; }

  Result<> read_header() {
    return attempt([this] {
      jpeg_create_decompress(&state_);
      jpeg_mem_src(&state_, jpeg_.data(), jpeg_.size());
      jpeg_read_header(&state_, TRUE);
    });
  }

  Result<> start(int divisor) {
    state_.scale_denom = divisor;
    state_.raw_data_out = TRUE;
    return attempt([this] { jpeg_start_decompress(&state_); });
  }

  // Each plane must have room for whole rows of blocks.
  Result<> read_planes(std::array<Bytes, Picture::kPlanes>& planes) {
    return attempt([&] {
      std::array<std::array<JSAMPROW, kRowsMax>, Picture::kPlanes> rows{};
      std::array<JSAMPARRAY, Picture::kPlanes> starts{rows[0].data(), rows[1].data(), rows[2].data()};
      for (size_t block_row = 0; block_row < state_.total_iMCU_rows; ++block_row) {
        for (int i = 0; i < state_.num_components; ++i)
          for (size_t row = 0; row < rows_of(i); ++row)
            rows[i].at(row) = &planes[i][(block_row * rows_of(i) + row) * stride_of(i)];
        jpeg_read_raw_data(&state_, starts.data(), kRowsMax);
      }
      jpeg_finish_decompress(&state_);
    });
  }

  size_t stride_of(int plane) const {
    return size_t{state_.comp_info[plane].width_in_blocks} * state_.comp_info[plane].DCT_scaled_size;
  }
  size_t rows_of(int plane) const {
    return static_cast<size_t>(state_.comp_info[plane].v_samp_factor) *
           state_.comp_info[plane].DCT_scaled_size;
  }

 private:
  // A fault jumps out of `calls`, which must therefore hold nothing that has a destructor.
  template <typename Calls>
  Result<> attempt(Calls calls) {
    if (setjmp(escape_) == 0) {
      calls();
      return {};
    }
    if (errors_.msg_code == JWRN_EXTRANEOUS_DATA) return fail("{}", kJpegHasExcess);
    std::array<char, JMSG_LENGTH_MAX> text{};
    errors_.format_message(reinterpret_cast<j_common_ptr>(&state_), text.data());
    return fail("withheld a damaged picture: {}", text.data());
  }

  [[noreturn]] void stop() { std::longjmp(escape_, 1); }

  // Many cameras pad the data before a marker, with a few bytes of anything or with many zeros. libjpeg may
  // add up the padding before several restart markers, so once there has been some, its count says nothing.
  void on_warning() {
    if (errors_.msg_code != JWRN_EXTRANEOUS_DATA) stop();
    const auto skipped = static_cast<size_t>(errors_.msg_parm.i[0]);
    const ByteView read = jpeg_.first(jpeg_.size() - std::min(jpeg_.size(), state_.src->bytes_in_buffer));
    const ByteView beyond = read.last(std::min(read.size(), skipped - std::min(skipped, kPaddingMax)));
    if (!pads_restarts_ &&
        !std::ranges::all_of(beyond, [](uint8_t byte) { return byte == 0 || byte == 0xff; }))
      stop();
    pads_restarts_ |= errors_.msg_parm.i[1] >> 3 == JPEG_RST0 >> 3;
  }

  ByteView jpeg_;
  jpeg_decompress_struct state_{};
  jpeg_error_mgr errors_{};
  std::jmp_buf escape_{};
  bool pads_restarts_ = false;
};

}  // namespace

Result<const Picture*> JpegDecoder::decode(ByteView jpeg) {
  Decoding decoding(jpeg);
  if (const Result<> header = decoding.read_header(); !header) return fail(header.error());
  const jpeg_decompress_struct& state = decoding.state();
  if (state.jpeg_color_space != JCS_YCbCr && state.jpeg_color_space != JCS_GRAYSCALE)
    return fail("a JPEG picture must be YCbCr or grey");
  RawPicture raw{.signal = {.full_range = true}};
  const Result<> started = check_coded_size(state.image_width, state.image_height).and_then([&] {
    raw.divisor =
        divisor_for(static_cast<int>(state.image_width), static_cast<int>(state.image_height), most_);
    return decoding.start(raw.divisor);
  });
  if (!started) return fail(started.error());

  for (int i = 0; i < state.num_components; ++i) {
    planes_[i].resize(decoding.stride_of(i) * decoding.rows_of(i) * state.total_iMCU_rows);
    raw.planes[i] = {planes_[i].data(), static_cast<int>(decoding.stride_of(i)),
                     static_cast<int>(state.comp_info[i].downsampled_width),
                     static_cast<int>(state.comp_info[i].downsampled_height)};
  }
  return decoding.read_planes(planes_).and_then([&] { return fitter_.fit(raw); });
}

}  // namespace sidelink::media
