// A raw output's pictures in shared memory, for a display that checks their deadlines itself. The car lends
// each picture's slot over a socket beside the pipe, and leaves the slot alone until the display has said
// whether it showed the picture. So none is ever torn, and the car never waits: with every slot out, it drops
// the picture.
#pragma once

#include <array>
#include <filesystem>

#include "base/descriptor.h"
#include "node/car/display/screen.h"
#include "node/io/event_loop.h"

namespace sidelink::node {

inline constexpr uint32_t kSlots = 8;

// One message each way for every picture, in the machine's byte order. The first loan brings the memory.
struct Loan {
  uint32_t version = 2;
  uint32_t slot = 0;
  media::PictureSize size;
  Instant met;                  // when the car accepted this display
  Instant deadline = kLongAgo;  // or kNever, for a picture that says that the view is lost
  CarId sender{};
  Coverage coverage;
  std::array<char, 206> warning{};
  uint8_t annex_size = 0;
  std::array<uint8_t, kAnnexBytesMax> annex{};
};
struct LoanReturn {
  uint32_t slot = 0;
  uint32_t shown = 0;
  Instant at;
};
static_assert(sizeof(Loan) == 512 && sizeof(LoanReturn) == 16);

using SlotMemory = std::shared_ptr<uint8_t>;

// The car's end, for one display at a time. No call waits.
class SlotLender {
 public:
  SlotLender(std::filesystem::path pipe, media::PictureSize size) : pipe_(std::move(pipe)), size_(size) {}

  // Makes the socket unless it is there, and opens it to whoever may read the pipe. `task` must call serve().
  Result<> listen(Task& task);
  bool serve(Task& task, bool output_is_free);  // true if a display has just come
  bool has_display() const { return static_cast<bool>(display_); }
  // A free slot in which to make a picture, or null. It is not copied when it is lent, and must then be left
  // alone. No other picture gets that slot while this is held.
  std::shared_ptr<media::Picture> reserve();
  void lend(const media::Picture& picture, Loan loan, const Receipt& receipt);
  void take_returns(Task& task);

 private:
  uint32_t slot_for(const media::Picture* picture) const;  // its own, or a free one, or else kSlots

  std::filesystem::path pipe_;
  media::PictureSize size_;
  Descriptor listener_;
  Descriptor display_;
  Instant met_;
  Descriptor unsent_memory_;
  SlotMemory memory_;
  std::array<Receipt, kSlots> lent_;
  std::array<std::weak_ptr<media::Picture>, kSlots> reserved_;
};

// The display's end. It gives and takes instants on this process's clock.
class SlotBorrower {
 public:
  static Result<SlotBorrower> connect(const std::filesystem::path& pipe);

  int descriptor() const { return car_.get(); }
  Result<std::optional<Loan>> borrow();  // none if there is none yet
  media::Picture picture_of(const Loan& loan) const;
  void give_back(const Loan& loan, bool shown, Instant at) const;

 private:
  Descriptor car_;
  SlotMemory memory_;
  media::PictureSize size_;
  Instant asked_;
  Duration lead_{};  // the most that the car's clock can be ahead of ours
};

}  // namespace sidelink::node
