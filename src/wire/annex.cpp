#include "wire/annex.h"

#include <bit>

#include "wire/fields.h"
#include "wire/joining.h"

namespace sidelink::wire {

Bytes encode_annex(const Annex& annex) {
  Bytes bytes;
  if (!annex.pose && !annex.camera && annex.own.empty()) return bytes;
  ByteWriter out(bytes);
  put_flags(out, annex.pose.has_value(), annex.camera.has_value());
  if (std::optional<Pose> pose = annex.pose) {
    pose->at = {};
    put_pose(out, *pose);
  }
  if (annex.camera)
    for (const float number : *annex.camera) out.put(std::bit_cast<uint32_t>(number));
  out.put_varint(annex.own.size());
  out.put_bytes(annex.own);
  return bytes;
}

Annex parse_annex(ByteView bytes) {
  ByteReader in(bytes);
  Annex annex;
  bool has_pose = false;
  bool has_camera = false;
  get_flags(in, has_pose, has_camera);
  if (has_pose) annex.pose = get_pose(in);
  if (has_camera) {
    float* number = annex.camera.emplace().data();
    for (const CameraField& field : kCameraFields) {
      for (size_t i = 0; i < field.count; ++i, ++number) {
        *number = std::bit_cast<float>(in.get<uint32_t>());
        if (!(field.min <= *number && *number <= field.max)) in.reject();
      }
    }
  }
  const ByteView own = in.get_bytes(in.get_varint());
  annex.own.assign(own.begin(), own.end());
  return in.ok() && own.size() <= kOwnBytesMax ? annex : Annex{};
}

Bytes without_camera(ByteView bytes) {
  Annex annex = parse_annex(bytes);
  annex.camera.reset();
  return encode_annex(annex);
}

Bytes without_pose(ByteView bytes) {
  Annex annex = parse_annex(bytes);
  annex.pose.reset();
  return encode_annex(annex);
}

}  // namespace sidelink::wire
