// A V4L2 capture device, single-planar or multi-planar, streaming into buffers that are mapped here.
#pragma once

#include <memory>
#include <optional>

#include "base/descriptor.h"
#include "base/time.h"
#include "node/camera/v4l2_format.h"

namespace sidelink::node {

struct V4l2Buffer {
  uint32_t index = 0;
  uint32_t sequence = 0;
  std::optional<Instant> stamp;  // the driver's, on the system clock; none if it is of no use
  bool damaged = false;
  std::vector<V4l2Memory> memory;
};

class V4l2Device {
 public:
  static Result<std::unique_ptr<V4l2Device>> open(const std::string& path,
                                                  const media::PictureFormat& wanted);
  ~V4l2Device();

  int descriptor() const { return device_.get(); }
  const V4l2Mode& mode() const { return mode_; }
  const media::VideoSignal& signal() const { return signal_; }

  // The oldest that is filled, if any. Give it back when its memory has been read.
  Result<std::optional<V4l2Buffer>> dequeue();
  Result<> give_back(uint32_t index);

 private:
  explicit V4l2Device(Descriptor device) : device_(std::move(device)) {}
  bool ask(unsigned long request, void* argument) const;
  bool multi_planar() const;
  Result<> find_type();
  Result<std::vector<V4l2Mode>> list_modes(const media::PictureFormat& wanted) const;
  double rate_of(const V4l2Mode& mode, double wanted) const;
  Result<> set_mode(const V4l2Mode& mode);
  Result<> start();

  Descriptor device_;
  uint32_t type_ = 0;
  V4l2Mode mode_;
  media::VideoSignal signal_;
  std::pair<int64_t, int64_t> stamp_last_;
  std::vector<int> strides_;
  std::vector<std::vector<std::span<uint8_t>>> buffers_;
};

}  // namespace sidelink::node
