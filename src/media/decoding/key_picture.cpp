#include "media/decoding/key_picture.h"

#include "media/codec/vp8_decoder.h"
#include "media/decoding/slice_decoder.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"

namespace sidelink::media {
namespace {

constexpr PictureSize kSizeMax{1920, 1088};

Result<Picture> decode_h264(ByteView frame) {
  std::unique_ptr<SliceDecoder> decoder;
  for (const ByteView unit : h264::split_units(frame)) {
    if (h264::type_of(unit[0]) == h264::UnitType::kSps) {
      const std::optional<StreamForm> form = h264::parse_form(unit);
      if (!form || !h264::suits_openh264(*form)) return fail("this form of H.264 cannot be decoded here");
      if (const Result<> fits = check_coded_size(form->width, form->height); !fits) return fail(fits.error());
      decoder = make_openh264_decoder(form->signal, kSizeMax);
    }
    if (!decoder) continue;
    const Result<> taken = h264::is_slice(unit[0]) ? decoder->decode({unit}).map([](bool /*whole*/) {})
                                                   : decoder->add_unit(unit);
    if (!taken) return fail(taken.error());
  }
  const std::optional<TimedPicture> whole = decoder ? decoder->take() : std::nullopt;
  if (!whole) return fail("the frame has no whole picture");
  return *whole->picture;
}

}  // namespace

Result<Picture> decode_key_frame(Codec codec, ByteView frame) {
  if (codec == Codec::kH264) return decode_h264(frame);
  return Vp8Decoder().decode(frame).map([](const Picture* picture) { return *picture; });
}

}  // namespace sidelink::media
