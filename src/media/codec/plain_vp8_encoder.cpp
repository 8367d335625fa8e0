#include "media/codec/plain_vp8_encoder.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "media/codec/layout.h"
#include "media/vp8/encoder.h"

namespace sidelink::media {
namespace {

// So fine that a distant car loses next to nothing more. The sender has removed the noise, so a faint change
// is a real one, such as a distant brake light. It has smoothed the blocks' edges too, and a loop filter
// would cost the player time.
constexpr vp8::Tuning kTuning{.step = 35, .speed = 16, .skips_noise = false, .filters = false};

// An inter frame in the making.
class Draft {
 public:
  void begin(vp8::Canvas& reference, PictureSize size) {
    reference_ = &reference;
    image_ = reference.image();
    coder_.emplace(kTuning, &*image_);
    size_ = size;
    canvas_.begin(size);
    sources_.begin(size);
    writer_.begin(coder_->header(size));
    const size_t count = static_cast<size_t>(grid().columns()) * grid().rows();
    levels_.resize(count);
    coded_.assign(count, false);
    rows_.assign(grid().rows(), {});
  }

  void prepare(const Picture& picture, Window window) {
    const vp8::Place first{window.x / kBlockSide, window.y / kBlockSide};
    const vp8::Place end{blocks_in(window.x + window.width), blocks_in(window.y + window.height)};
    // A new tile changes the edges of its neighbours, where their seams are smoothed.
    for (int row = std::max(0, first.row - 1); row < std::min(grid().rows(), end.row + 1); ++row) {
      const bool within = row >= first.row && row < end.row;
      update_row(picture, row, within ? first.column : 0, within ? end.column : 0);
    }
    list_rows();
  }

  // The reference is then replaced by this frame.
  Result<ByteView> finish(const Picture& picture) {
    prepare(picture, whole_of(size_));
    std::swap(canvas_, *reference_);
    return writer_.finish();
  }

 private:
  struct Row {
    int coded = 0;
    bool listed = false;  // the writer has it as it is now
  };

  const vp8::Grid& grid() const { return canvas_.grid(); }
  size_t index_of(vp8::Place place) const { return place.row * grid().columns() + place.column; }

  bool is_unchanged(const vp8::Image& source, int row) const {
    const vp8::Image coded = sources_.image();
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const int shift = plane == 0 ? 0 : 1;
      for (int y = kBlockSide * row >> shift; y < std::min(size_.height, kBlockSide * (row + 1)) >> shift;
           ++y)
        if (std::memcmp(source.planes[plane] + y * (source.stride >> shift),
                        coded.planes[plane] + y * (coded.stride >> shift), size_.width >> shift) != 0)
          return false;
    }
    return true;
  }

  // Encodes the macroblocks from `first` to `end`, and any others that were encoded from other pixels.
  void update_row(const Picture& picture, int row, int first, int end) {
    const vp8::Image source(picture);
    if (rows_[row].coded == grid().columns() && is_unchanged(source, row)) return;
    const vp8::Image coded = sources_.image();
    const vp8::Image drawn = canvas_.image();
    vp8::Pixels pixels;
    vp8::Pixels earlier;
    vp8::Levels levels;
    for (vp8::Place place{0, row}; place.column < grid().columns(); ++place.column) {
      const bool fresh = !coded_[index_of(place)];
      if (fresh && (place.column < first || place.column >= end)) continue;
      vp8::prefetch(*image_, {place.column, row + 2});
      vp8::prefetch(coded, {place.column, row + 1});
      vp8::prefetch(drawn, {place.column, row + 1});
      vp8::fetch(source, place, pixels);
      if (!fresh) {
        vp8::fetch(coded, place, earlier);
        if (vp8::absolute_error(pixels.data(), earlier.data(), pixels.size()) == 0) continue;
      }
      sources_.put(place, pixels);
      coder_->code_alone(pixels, place, reference_->grid().at(place).motion, canvas_, levels);
      if (grid().at(place).coded != 0) levels_[index_of(place)] = levels;
      coded_[index_of(place)] = true;
      rows_[row].coded += fresh;
      rows_[row].listed = false;
      if (row + 1 < grid().rows()) rows_[row + 1].listed = false;
    }
  }

  // How a row is written depends on the row above it too.
  void list_rows() {
    const int columns = grid().columns();
    for (int row = 0; row < grid().rows(); ++row) {
      if (rows_[row].listed || rows_[row].coded < columns || (row > 0 && rows_[row - 1].coded < columns))
        continue;
      writer_.begin_row(row);
      for (vp8::Place place{0, row}; place.column < columns; ++place.column)
        writer_.add(grid(), place, levels_[index_of(place)]);
      rows_[row].listed = true;
    }
  }

  vp8::Canvas* reference_ = nullptr;
  std::optional<vp8::Image> image_;  // of that
  std::optional<vp8::MacroblockCoder> coder_;
  PictureSize size_;
  vp8::Canvas canvas_;
  vp8::Canvas sources_;  // the pixels from which each macroblock was encoded
  std::vector<vp8::Levels> levels_;
  std::vector<bool> coded_;
  std::vector<Row> rows_;
  vp8::FrameWriter writer_;
};

}  // namespace

struct PlainVp8Encoder::State {
  Draft& current_draft() {
    if (!std::exchange(drafting, true)) draft.begin(reference, *size);
    return draft;
  }

  std::optional<PictureSize> size;  // of the reference, if there is one
  vp8::Canvas reference;
  bool drafting = false;
  Draft draft;
  vp8::Encoder key_encoder;
};

PlainVp8Encoder::PlainVp8Encoder() : state_(std::make_unique<State>()) {}
PlainVp8Encoder::~PlainVp8Encoder() = default;
PlainVp8Encoder::PlainVp8Encoder(PlainVp8Encoder&&) noexcept = default;
PlainVp8Encoder& PlainVp8Encoder::operator=(PlainVp8Encoder&&) noexcept = default;

void PlainVp8Encoder::prepare(const Picture& picture, Window window) {
  if (state_->size == picture.size()) state_->current_draft().prepare(picture, window);
}

Result<PlainVp8Frame> PlainVp8Encoder::encode(const Picture& picture, bool key_wanted) {
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  State& state = *state_;
  const bool key = key_wanted || state.size != picture.size();
  const Result<ByteView> vp8 = key ? state.key_encoder.encode(vp8::Image(picture), nullptr, kTuning)
                                   : state.current_draft().finish(picture);
  if (key) state.reference = state.key_encoder.reconstruct();
  state.drafting = false;
  state.size = vp8 ? std::optional(picture.size()) : std::nullopt;
  return vp8.map([&](ByteView bytes) { return PlainVp8Frame{{bytes.begin(), bytes.end()}, key}; });
}

}  // namespace sidelink::media
