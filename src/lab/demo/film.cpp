#include "lab/demo/film.h"

#include "lab/demo/script.h"

namespace sidelink::lab::demo {
namespace {

constexpr Duration kPollEvery = 5ms;
// A frame's 50 ms are over by the time that the camera has taken this many more, even in the other
// convoy, whose camera may be up to a frame later.
constexpr FrameNumber kFramesBehind = 3;

}  // namespace

Film::Film(std::filesystem::path run_folder, const Scenario& scenario, LivePage& page)
    : folder_(std::move(run_folder)),
      fps_(scenario.groups.front().video.fps),
      page_(page),
      comparison_(fps_),
      laps_(scenario, kCornerConvoy),
      windscreen_({static_cast<int>(scenario.groups[kCornerConvoy].video.width),
                   static_cast<int>(scenario.groups[kCornerConvoy].video.height)}),
      reel_(folder_ / kFile, fps_),
      corner_reel_(folder_ / kCornerFile, fps_),
      follower_([this](const std::stop_token& stop) { follow(stop); }) {}

void Film::follow(const std::stop_token& stop) {
  const auto open = [this](std::optional<run::PictureTap>& tap, CarId car, CarId sender) {
    if (tap) return;
    if (auto opened = run::PictureTap::open(run::ViewId{car, sender}.file(folder_)))
      tap.emplace(std::move(*opened));
  };
  for (FrameNumber next = 0; !stop.stop_requested(); std::this_thread::sleep_for(kPollEvery)) {
    open(camera_, kSender, kSender);
    open(receiver_, kReceiverShown, kSender);
    open(receiver_on_both_, kReceiverOnBoth, kSenderOnBoth);
    open(corner_, kCarAtCorner, kCarAtCorner);
    for (; camera_ && camera_->newest() >= next + kFramesBehind && !stop.stop_requested(); ++next) {
      const std::optional<FrameFate> frame = read(*camera_, next);
      frame ? publish(*frame) : void(++left_out_);
      if (frame) publish_corner(from_seconds((next + kFramesBehind) / fps_));
    }
  }
}

std::optional<FrameFate> Film::read(const run::PictureTap& camera, FrameNumber number) {
  std::optional<media::Picture> captured = camera.read(number);
  if (!captured) return std::nullopt;
  FrameFate frame{std::move(*captured)};
  if (receiver_) {
    frame.shown = receiver_->read(number);
    frame.repaired = receiver_->repaired(number);
  }
  if (receiver_on_both_) frame.shown_on_both = receiver_on_both_->read(number);
  // A picture that the receiver's tap may have overwritten must not pass for a missed frame.
  if (camera.newest() >= number + run::PictureTap::kPicturesKept - 1) return std::nullopt;
  return frame;
}

void Film::publish(const FrameFate& frame) {
  const auto picture = std::make_shared<const media::Picture>(comparison_.add(frame));
  page_.show(LivePage::kViews, picture);
  page_.show("views", comparison_.figures());
  if (!reel_.add(picture)) ++left_out_;
}

// The screen is the car's own, and what lies before its windscreen is drawn here.
void Film::publish_corner(RunTime time) {
  const std::optional<FrameNumber> newest = corner_ ? corner_->newest() : std::nullopt;
  const std::optional<media::Picture> screen = newest ? corner_->read(*newest) : std::nullopt;
  if (!screen) return;
  const Drive& drive = laps_.at(time);
  const double seconds = laps_.seconds_into(time);
  const std::string when =
      seconds < drive.enters_s ? fmt::format("{:.1f} s to the corner", drive.enters_s - seconds) : "";
  const auto picture = std::make_shared<const media::Picture>(side_by_side(
      {{"Windscreen", when, &windscreen_.draw(drive, 0, seconds)}, {"Corner view", "", &*screen}}));
  page_.show(LivePage::kCorner, picture);
  corner_reel_.add(picture);
}

Result<uint64_t> Film::finish() {
  follower_ = {};
  return reel_.finish().and_then([this] { return corner_reel_.finish(); }).map([this] { return left_out_; });
}

}  // namespace sidelink::lab::demo
