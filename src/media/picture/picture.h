// An uncompressed picture in I420: a plane of brightness, then two of colour at half the width and height.
#pragma once

#include <array>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/coverage.h"
#include "base/hash.h"
#include "base/result.h"

namespace sidelink::media {

struct PictureSize {
  int width = 1280;  // both even
  int height = 720;
  bool operator==(const PictureSize&) const = default;
};

// Refuses a size that is odd, tiny or huge.
Result<> check_size(PictureSize size);

struct PictureFormat {
  PictureSize size;
  double fps = 30;
};

// A picture as its camera gave it. Evidence of life goes by this, so that no size or conversion changes it.
struct Original {
  int pixels = 0;
  std::array<uint64_t, 45> band_hashes{};  // from the top
};

class Picture {
 public:
  static constexpr int kPlanes = 3;

  Picture() = default;
  explicit Picture(PictureSize size);  // black
  // Uses another's memory, which must outlive it. A copy has memory of its own.
  static Picture borrow(PictureSize size, uint8_t* i420);
  static size_t bytes_in(PictureSize size) { return static_cast<size_t>(size.width) * size.height * 3 / 2; }

  Picture(const Picture& other) { *this = other; }
  Picture& operator=(const Picture& other);
  Picture(Picture&& other) noexcept { *this = std::move(other); }
  Picture& operator=(Picture&& other) noexcept;

  PictureSize size() const { return size_; }
  int width(int plane = 0) const { return plane == 0 ? size_.width : size_.width / 2; }
  int height(int plane = 0) const { return plane == 0 ? size_.height : size_.height / 2; }

  // Rows and planes follow each other with no padding.
  uint8_t* row(int plane, int y) { return bytes_.data() + offset(plane, y); }
  const uint8_t* row(int plane, int y) const { return bytes_.data() + offset(plane, y); }
  std::span<uint8_t> bytes() { return bytes_; }
  ByteView bytes() const { return bytes_; }

  std::shared_ptr<const Original> original;  // none if this is it

 private:
  size_t offset(int plane, int y) const {
    const size_t area = static_cast<size_t>(size_.width) * size_.height;
    return (plane == 0 ? 0 : area + (plane - 1) * area / 4) + static_cast<size_t>(y) * width(plane);
  }

  PictureSize size_{0, 0};
  Bytes owned_;
  std::span<uint8_t> bytes_;  // those, unless it is borrowed
};

// Fills `to`, whatever its size.
void scale(const Picture& from, Picture& to);

// Peak signal to noise over all three planes of two pictures of one size; 128 dB if they are the same.
double psnr_db(const Picture& a, const Picture& b);
double psnr_db(const Picture& a, const Picture& b, Window window);  // within that window only

inline uint64_t pixel_hash(const Picture& picture) { return content_hash(picture.bytes()); }

}  // namespace sidelink::media
