#include "media/codec/plain_vp8_encoder.h"

#include <algorithm>
#include <future>
#include <optional>
#include <utility>

#include "media/codec/layout.h"
#include "media/codec/settings.h"
#include "media/codec/side_thread.h"
#include "media/vp8/encoder.h"

namespace sidelink::media {
namespace {

// So fine that a distant car loses next to nothing more. The sender has removed the noise, so a faint change
// is a real one, such as a distant brake light. It has smoothed the blocks' edges too, and a loop filter
// would cost the player time.
constexpr int kStep = 30;

// An inter frame in the making. It takes its own copy of the pixels, so that another thread can encode them
// while the caller decodes the next tile.
class Draft {
 public:
  explicit Draft(int threads) : threads_(threads) {}
  ~Draft() { settle(); }

  void begin(vp8::Canvas& reference, PictureSize size, int step) {
    reference_ = &reference;
    image_ = reference.image();
    coder_.emplace(step, &*image_);
    size_ = size;
    canvas_.begin(size);
    sources_.begin(size);
    writer_.begin(coder_->header(size));
    const size_t count = static_cast<size_t>(grid().columns()) * grid().rows();
    levels_.resize(count);
    stages_.assign(count, Stage::kUnseen);
    rows_.assign(grid().rows(), {});
  }

  void prepare(const Picture& picture, Window window) {
    take(picture, window);
    if (threads_ < 2) return code_taken();
    if (!side_thread_) side_thread_.emplace();
    aside_ = std::async(std::launch::deferred, [this] { code_taken(); });
    side_thread_->offer([aside = aside_] { aside.wait(); });
  }

  // The reference is then replaced by this frame.
  Result<ByteView> finish(const Picture& picture) {
    take(picture, whole_of(size_));
    code_taken();
    std::swap(canvas_, *reference_);
    return writer_.finish();
  }

  // Waits until no other thread is using the reference.
  void settle() {
    if (aside_.valid()) std::exchange(aside_, {}).wait();
  }

 private:
  enum class Stage : uint8_t { kUnseen, kTaken, kCoded };
  struct Row {
    int seen = 0;         // macroblocks
    bool listed = false;  // the writer has it as it is now
  };

  const vp8::Grid& grid() const { return canvas_.grid(); }
  size_t index_of(vp8::Place place) const { return place.row * grid().columns() + place.column; }
  bool is_whole(int row) const { return rows_[row].seen == grid().columns(); }

  bool is_unchanged(const vp8::Image& source, int row) const {
    const vp8::Image taken = sources_.image();
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const int shift = plane == 0 ? 0 : 1;
      for (int y = kBlockSide * row >> shift; y < std::min(size_.height, kBlockSide * (row + 1)) >> shift;
           ++y)
        if (std::memcmp(source.planes[plane] + y * (source.stride >> shift),
                        taken.planes[plane] + y * (taken.stride >> shift), size_.width >> shift) != 0)
          return false;
    }
    return true;
  }

  // Copies the window's macroblocks, and any near it that have changed, as they do where a seam is smoothed.
  void take(const Picture& picture, Window window) {
    const vp8::Image source(picture);
    const vp8::Place first{window.x / kBlockSide, window.y / kBlockSide};
    const vp8::Place end{blocks_in(window.x + window.width), blocks_in(window.y + window.height)};
    std::vector<int> changed;
    for (int row = std::max(0, first.row - 1); row < std::min(grid().rows(), end.row + 1); ++row)
      if (!is_whole(row) || !is_unchanged(source, row)) changed.push_back(row);
    settle();

    const vp8::Image taken = sources_.image();
    vp8::Pixels pixels;
    vp8::Pixels earlier;
    for (const int row : changed) {
      for (vp8::Place place{0, row}; place.column < grid().columns(); ++place.column) {
        const bool unseen = stages_[index_of(place)] == Stage::kUnseen;
        if (unseen &&
            (row < first.row || row >= end.row || place.column < first.column || place.column >= end.column))
          continue;
        vp8::prefetch(taken, {place.column, row + 1});
        vp8::fetch(source, place, pixels);
        if (!unseen) {
          vp8::fetch(taken, place, earlier);
          if (vp8::absolute_error(pixels.data(), earlier.data(), pixels.size()) == 0) continue;
        }
        sources_.put(place, pixels);
        stages_[index_of(place)] = Stage::kTaken;
        rows_[row].seen += unseen;
        // How a row is written depends on the row above it too.
        rows_[row].listed = false;
        if (row + 1 < grid().rows()) rows_[row + 1].listed = false;
      }
    }
  }

  void code_taken() {
    const vp8::Image taken = sources_.image();
    const vp8::Image drawn = canvas_.image();
    vp8::Pixels pixels;
    vp8::Levels levels;
    for (int row = 0; row < grid().rows(); ++row) {
      if (rows_[row].listed) continue;
      for (vp8::Place place{0, row}; place.column < grid().columns(); ++place.column) {
        if (stages_[index_of(place)] != Stage::kTaken) continue;
        vp8::prefetch(*image_, {place.column, row + 2});
        vp8::prefetch(taken, {place.column, row + 1});
        vp8::prefetch(drawn, {place.column, row + 1});
        vp8::fetch(taken, place, pixels);
        coder_->code_alone(pixels, place, reference_->grid().at(place).motion, canvas_, levels);
        if (grid().at(place).coded != 0) levels_[index_of(place)] = levels;
        stages_[index_of(place)] = Stage::kCoded;
      }
      if (!is_whole(row) || (row > 0 && !is_whole(row - 1))) continue;
      writer_.begin_row(row);
      for (vp8::Place place{0, row}; place.column < grid().columns(); ++place.column)
        writer_.add(grid(), place, levels_[index_of(place)]);
      rows_[row].listed = true;
    }
  }

  int threads_;
  vp8::Canvas* reference_ = nullptr;
  std::optional<vp8::Image> image_;  // of that
  std::optional<vp8::MacroblockCoder> coder_;
  PictureSize size_;
  vp8::Canvas sources_;  // the pixels that were taken
  vp8::Canvas canvas_;
  std::vector<vp8::Levels> levels_;
  std::vector<Stage> stages_;
  std::vector<Row> rows_;
  vp8::FrameWriter writer_;
  std::shared_future<void> aside_;  // code_taken(), done by whichever thread first waits for it
  std::optional<SideThread> side_thread_;
};

}  // namespace

struct PlainVp8Encoder::State {
  explicit State(int threads) : draft(threads) {}

  Draft& current_draft() {
    if (!std::exchange(drafting, true)) draft.begin(reference, *size, step);
    return draft;
  }

  std::optional<PictureSize> size;  // of the reference, if there is one
  vp8::Canvas reference;
  bool drafting = false;
  int step = kStep;
  Draft draft;
  vp8::Encoder key_encoder;
};

PlainVp8Encoder::PlainVp8Encoder() : PlainVp8Encoder(std::min(cores_allowed(), 2)) {}
PlainVp8Encoder::PlainVp8Encoder(int threads) : state_(std::make_unique<State>(threads)) {}
PlainVp8Encoder::~PlainVp8Encoder() = default;
PlainVp8Encoder::PlainVp8Encoder(PlainVp8Encoder&&) noexcept = default;
PlainVp8Encoder& PlainVp8Encoder::operator=(PlainVp8Encoder&&) noexcept = default;

void PlainVp8Encoder::set_dimmed(bool dimmed) {
  const int step = dimmed ? kStep / 2 : kStep;
  if (std::exchange(state_->step, step) == step) return;
  state_->draft.settle();
  state_->drafting = false;
}

void PlainVp8Encoder::prepare(const Picture& picture, Window window) {
  if (state_->size == picture.size()) state_->current_draft().prepare(picture, window);
}

Result<PlainVp8Frame> PlainVp8Encoder::encode(const Picture& picture, bool key_wanted) {
  if (Result<> usable = check_size(picture.size()); !usable) return fail(usable.error());
  State& state = *state_;
  const bool key = key_wanted || state.size != picture.size();
  const Result<ByteView> vp8 = key ? state.key_encoder.encode(vp8::Image(picture), nullptr, state.step)
                                   : state.current_draft().finish(picture);
  state.draft.settle();
  if (key) state.reference = state.key_encoder.canvas();
  state.drafting = false;
  state.size = vp8 ? std::optional(picture.size()) : std::nullopt;
  return vp8.map([&](ByteView bytes) { return PlainVp8Frame{{bytes.begin(), bytes.end()}, key}; });
}

}  // namespace sidelink::media
